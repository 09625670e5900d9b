//! Running one handler, as every engine does it: a panic is one more impossible state.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use serde::{Deserialize, Serialize};
use warpsim_model::{
    Context, Counters, Effects, Envelope, Impossible, Key, LpId, Model, Segment, Time, impossible,
};

use crate::breadcrumb::{Breadcrumb, Call};

/// One LP's whole state.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Process<M: Model> {
    pub counters: Counters,
    pub state: M::Lp,
}

impl<M: Model> Process<M> {
    pub fn start(model: &M, id: LpId, effects: &mut Effects<M>) -> Self {
        let mut counters = Counters::new(model.seed(), id);
        let state = model.start(&mut Context::new(id, Key::ZERO, &mut counters, effects));
        Self { counters, state }
    }

    /// Appends the model's state to `bytes`, for a rollback. Numbers of fixed width take three times the
    /// room of a checkpoint's, but much less time.
    #[inline]
    pub fn take_snapshot(&self, bytes: &mut Vec<u8>) -> Result<(), serde_bare::error::Error> {
        serde_bare::to_writer(bytes, &self.state)
    }

    /// Goes back to the snapshot at the start of `bytes`.
    #[inline]
    pub fn restore(&mut self, bytes: &[u8]) -> Result<(), serde_bare::error::Error> {
        self.state = serde_bare::from_slice(bytes)?;
        Ok(())
    }

    /// Runs the handler. If it fails, the state stays as the handler left it.
    #[inline(always)]
    pub fn handle(
        &mut self,
        model: &M,
        envelope: &Envelope<M::Event>,
        effects: &mut Effects<M>,
    ) -> Result<(), Impossible> {
        let mut cx = Context::new(envelope.to, envelope.key, &mut self.counters, effects);
        IN_HANDLER.set(true);
        let handler = AssertUnwindSafe(
            #[inline(always)]
            || model.handle(&mut self.state, envelope.event, &mut cx),
        );
        let result = Breadcrumb::around(
            envelope.key,
            envelope.to,
            #[inline(always)]
            || panic::catch_unwind(handler),
        );
        IN_HANDLER.set(false);
        result
            .unwrap_or_else(|_| Err(LAST_PANIC.take().unwrap_or_else(|| impossible!("the handler panicked"))))
    }
}

thread_local! {
    static IN_HANDLER: Cell<bool> = const { Cell::new(false) };
    static LAST_PANIC: Cell<Option<Impossible>> = const { Cell::new(None) };
}

/// Runs other code of the model's on data that may be unsound. If it panics, there is no value.
pub(crate) fn attempt<T>(call: impl FnOnce() -> Option<T>) -> Option<T> {
    IN_HANDLER.set(true);
    let value = panic::catch_unwind(AssertUnwindSafe(call));
    IN_HANDLER.set(false);
    LAST_PANIC.take();
    value.ok().flatten()
}

/// Keeps handlers' panics off the terminal, since most are speculative. Other panics print as usual.
pub(crate) fn silence_handler_panics() {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IN_HANDLER.get() {
                return previous(info);
            }
            let place =
                info.location().map(|at| format!(" at {}:{}", at.file(), at.line())).unwrap_or_default();
            let message = info.payload_as_str().unwrap_or("no message");
            LAST_PANIC.set(Some(impossible!("the handler panicked{place}: {message}")));
        }));
    });
}

/// The complaint about an event that crosses a seam faster than the layout promised.
pub(crate) fn too_fast<M: Model>(
    model: &M,
    sent: &Envelope<M::Event>,
    delay: Time,
    lookahead: Time,
) -> Impossible {
    let to = model.name(sent.to);
    impossible!("{:?} reaches {to} in {delay}, but the model's layout promises {lookahead}", sent.event)
}

/// How many LPs a layout has.
pub fn count_lps(layout: &[Segment]) -> u32 {
    let lps: u64 = layout.iter().map(|segment| u64::from(segment.lps)).sum();
    assert!(lps <= LpId::LIMIT.into(), "a model may have {} LPs at most", LpId::LIMIT);
    lps as u32
}

/// A real bug: an impossible state that the design reaches without any speculation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnostic {
    /// Where it happened, by the model's name for the LP.
    pub lp: String,
    /// When.
    pub time_ps: u64,
    /// The event that the LP could not accept.
    pub event: String,
    /// The LP that sent it.
    pub sender: String,
    /// The handler's own words.
    pub reason: String,
    /// The LP's state at the point where the handler stopped.
    pub state: String,
}

impl Diagnostic {
    /// For a call that never returned. How it failed can vary with the machine, so that is left out.
    pub fn of_runaway<M: Model>(model: &M, call: Call) -> Self {
        let lost = "(lost with its process)";
        Self {
            lp: model.name(call.lp),
            time_ps: call.key.time().0,
            event: lost.into(),
            sender: model.name(call.key.sender()),
            reason: "the handler did not return: it looped, aborted or kept allocating".into(),
            state: lost.into(),
        }
    }

    pub(crate) fn new<M: Model>(
        model: &M,
        envelope: &Envelope<M::Event>,
        state: &M::Lp,
        reason: &Impossible,
    ) -> Self {
        Self {
            lp: model.name(envelope.to),
            time_ps: envelope.key.time().0,
            event: format!("{:?}", envelope.event),
            sender: model.name(envelope.key.sender()),
            reason: reason.to_string(),
            state: format!("{state:?}"),
        }
    }
}
