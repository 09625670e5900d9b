//! Panics in a model's code.
//!
//! One in a handler, or in another method that every engine calls alike, is an impossible state. A *hook* is any other
//! code of the model's, such as `anticipate` or an event's `Hash`. Engines differ in when they call those, so a
//! panic in one is no verdict on the design: it ends the run with a [`HookPanic`]. Nor is any other, which is an [`EnginePanic`].
//! If a wrong guess may be to blame for either, that work is undone first, and done again without guessing.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Once, OnceLock};

use warpsim_model::{Impossible, impossible, kernel};

thread_local! {
    static IN_MODEL: Cell<bool> = const { Cell::new(false) };
    /// The place and the message of the model's last panic.
    static LAST_PANIC: Cell<Option<(String, String)>> = const { Cell::new(None) };
    /// The hook out of which a panic is unwinding.
    static PANICKED_HOOK: Cell<Option<&'static str>> = const { Cell::new(None) };
    /// Whether one is unwinding out of a [`handler`].
    static HAS_HANDLER_PANICKED: Cell<bool> = const { Cell::new(false) };
    /// How many panics there have been, and how many when a failure was last [described](describe).
    static PANICS: Cell<u64> = const { Cell::new(0) };
    static DESCRIBED: Cell<u64> = const { Cell::new(0) };
    static IS_DESCRIBING: Cell<bool> = const { Cell::new(false) };
}

static ON_POISONED_LOCK: OnceLock<fn() -> !> = OnceLock::new();

/// A panic in a hook, as the user is told of it.
#[derive(Debug, thiserror::Error)]
#[error("{0}. That is a fault in the model's code and no verdict on the design, and nothing was published")]
pub struct HookPanic(String);

/// A panic outside any handler or hook, as the user is told of it.
#[derive(Debug, thiserror::Error)]
#[error("{0}. That is a bug in the program and no verdict on the design")]
pub struct EnginePanic(String);

/// Runs the hook that is called `name`.
#[inline(always)]
pub(crate) fn hook<T>(name: &'static str, call: impl FnOnce() -> T) -> T {
    blame_on_panic(move || PANICKED_HOOK.set(Some(name)), call)
}

/// Runs a handler, in a loop that [`catch_in_loop`] runs.
#[inline(always)]
pub(crate) fn handler<T>(call: impl FnOnce() -> T) -> T {
    blame_on_panic(|| HAS_HANDLER_PANICKED.set(true), call)
}

/// It costs nothing unless the call panics.
#[inline(always)]
fn blame_on_panic<T>(blame: impl Fn(), call: impl FnOnce() -> T) -> T {
    struct Blame<F: Fn()>(F);
    impl<F: Fn()> Drop for Blame<F> {
        fn drop(&mut self) {
            self.0();
        }
    }
    let blame = Blame(blame);
    let value = call();
    std::mem::forget(blame);
    value
}

/// Runs a loop of the engine's, and returns the failure of a [`handler`] in it. After a panic elsewhere in it there is nothing.
#[inline(always)]
pub(crate) fn catch_in_loop(run: impl FnOnce() -> Result<(), Impossible>) -> Option<Result<(), Impossible>> {
    catch_quietly(run).map(Some).unwrap_or_else(|panic| {
        let is_handlers = HAS_HANDLER_PANICKED.take();
        if PANICKED_HOOK.get().is_some() {
            panic::resume_unwind(panic);
        }
        Some(Err(reason_for_panic("the handler"))).filter(|_| is_handlers)
    })
}

/// Leaves all calls up to the nearest [`attempt`], with no message.
#[cold]
pub(crate) fn give_up() -> ! {
    PANICKED_HOOK.set(Some("a guess"));
    panic::resume_unwind(Box::new(()))
}

/// Whether the panic that has just been caught may not happen in the reference: it is that of decoding a narrow event, or
/// that of a hook which `may_see_guesses`.
pub(crate) fn is_panic_in_doubt(may_see_guesses: bool) -> bool {
    let is_in_doubt = kernel::has_decoding_panicked() || may_see_guesses && PANICKED_HOOK.get().is_some();
    if is_in_doubt {
        forget_blame();
    }
    is_in_doubt
}

#[cold]
fn forget_blame() {
    _ = (PANICKED_HOOK.take(), HAS_HANDLER_PANICKED.take());
    _ = (kernel::has_tally_panicked(), kernel::has_decoding_panicked());
}

/// Runs an engine, and stops any panic that comes out of it. The engine must not be used again after one.
pub fn catch_engine_panics<T>(run: impl FnOnce() -> T) -> Result<T, EnginePanic> {
    silence_model_panics();
    panic::catch_unwind(AssertUnwindSafe(run))
        .map_err(|_| EnginePanic(reason_for_panic("the engine").to_string()))
}

/// Runs an engine, and stops a panic in a hook. The engine must not be used again after one.
pub fn catch_hook_panics<T>(run: impl FnOnce() -> T) -> Result<T, HookPanic> {
    silence_model_panics();
    panic::catch_unwind(AssertUnwindSafe(run)).map_err(|panic| match PANICKED_HOOK.take() {
        Some(name) => HookPanic(reason_for_panic(name).to_string()),
        None => panic::resume_unwind(panic),
    })
}

/// Runs a model's estimate, in which a panic or a limit is as in a handler.
pub fn catch_estimate_panics<T>(estimate: impl FnOnce() -> Result<T, Impossible>) -> Result<T, Impossible> {
    silence_model_panics();
    catch("the estimate", estimate)?
}

/// Runs code of the model's, which is called `name` in the reason if it panics. A panic in a [`hook`] is let through.
#[inline(always)]
pub(crate) fn catch<T>(name: &'static str, call: impl FnOnce() -> T) -> Result<T, Impossible> {
    catch_quietly(call).map_err(|panic| match PANICKED_HOOK.get() {
        Some(_) => panic::resume_unwind(panic),
        None => reason_for_panic(name),
    })
}

#[inline(always)]
fn catch_quietly<T>(call: impl FnOnce() -> T) -> std::thread::Result<T> {
    let was_in_model = IN_MODEL.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(call));
    IN_MODEL.set(was_in_model);
    result
}

#[cold]
fn reason_for_panic(name: &str) -> Impossible {
    let name = if kernel::has_tally_panicked() { "`tally`" } else { name };
    forget_blame();
    match LAST_PANIC.take() {
        Some((_, message)) if Impossible::is_limit(&message) => impossible!("{message}"),
        Some((place, message)) => impossible!("{name} panicked{place}: {message}"),
        None => impossible!("{name} panicked"),
    }
}

/// Runs code of the model's on a state that may be inconsistent. If it panics, there is no value.
pub(crate) fn attempt<T>(call: impl FnOnce() -> Option<T>) -> Option<T> {
    catch_quietly(call).inspect_err(|_| forget_blame()).ok().flatten()
}

/// Has `leave` called if the model panics at a poisoned lock, after an earlier panic in this process. That one may have
/// been speculative, or have come later in virtual time, and no rollback can undo what it did to the lock.
pub fn on_poisoned_lock(leave: fn() -> !) {
    _ = ON_POISONED_LOCK.set(leave);
}

/// Describes the last failure. A lock that this failure has poisoned itself is no reason to [leave](on_poisoned_lock),
/// since a sequential run finds it so too.
pub(crate) fn describe<T>(print: impl FnOnce() -> T) -> T {
    IS_DESCRIBING.set(true);
    let description = print();
    IS_DESCRIBING.set(false);
    DESCRIBED.set(PANICS.get());
    description
}

/// Whether there has been a panic since a failure was last [described](describe).
pub(crate) fn has_new_panic() -> bool {
    PANICS.get() > DESCRIBED.get()
}

fn mind_poison(message: &str) {
    let panics = PANICS.replace(PANICS.get() + 1);
    let earlier = if IS_DESCRIBING.get() { DESCRIBED.get() } else { panics };
    let is_poisoned = ["PoisonError", "previously been poisoned"].iter().any(|words| message.contains(words));
    if earlier > 0 && is_poisoned {
        ON_POISONED_LOCK.get().inspect(|leave| leave());
    }
}

/// Keeps the model's panics off the terminal, since most are speculative. Other panics print as usual.
pub(crate) fn silence_model_panics() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IN_MODEL.get() {
                previous(info);
            }
            let place =
                info.location().map(|at| format!(" at {}:{}", at.file(), at.line())).unwrap_or_default();
            let message = info.payload_as_str().unwrap_or("no message");
            mind_poison(message);
            LAST_PANIC.set(Some((place, message.to_owned())));
        }));
    });
}
