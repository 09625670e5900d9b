//! Turns a panic in a model's code into an impossible state.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use warpsim_model::{Impossible, Time, impossible};

thread_local! {
    static IN_MODEL: Cell<bool> = const { Cell::new(false) };
    /// The place and the message of the model's last panic.
    static LAST_PANIC: Cell<Option<(String, String)>> = const { Cell::new(None) };
}

/// Runs code of the model's, which is called `name` in the reason if it panics.
#[inline(always)]
pub(crate) fn catch<T>(name: &'static str, call: impl FnOnce() -> T) -> Result<T, Impossible> {
    let was_in_model = IN_MODEL.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(call));
    IN_MODEL.set(was_in_model);
    result.map_err(|_| reason_for_panic(name))
}

#[cold]
fn reason_for_panic(name: &str) -> Impossible {
    match LAST_PANIC.take() {
        Some((_, message)) if message == Time::OVERFLOW => impossible!("{message}"),
        Some((place, message)) => impossible!("{name} panicked{place}: {message}"),
        None => impossible!("{name} panicked"),
    }
}

/// Runs code of the model's on data that may be unsound. If it panics, there is no value.
pub(crate) fn attempt<T>(call: impl FnOnce() -> Option<T>) -> Option<T> {
    catch("the model", call).ok().flatten()
}

/// Keeps the model's panics off the terminal, since most are speculative. Other panics print as usual.
pub(crate) fn silence_model_panics() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IN_MODEL.get() {
                return previous(info);
            }
            let place =
                info.location().map(|at| format!(" at {}:{}", at.file(), at.line())).unwrap_or_default();
            LAST_PANIC.set(Some((place, info.payload_as_str().unwrap_or("no message").to_owned())));
        }));
    });
}
