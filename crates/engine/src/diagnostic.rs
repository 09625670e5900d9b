//! What a designer is told when a run halts.

use serde::{Deserialize, Serialize};
use warpsim_model::kernel::Envelope;
use warpsim_model::{Impossible, LpId, Model, Time};

use crate::current_event::CurrentEvent;
use crate::panics::{attempt, describe};

/// Stands in a diagnostic for what a failure outside any event does not have.
const NONE: &str = "(none)";

/// Why a run halted: a failure of the model's that happens without any speculation. It depends on the
/// scenario alone.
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
    /// Whether the run met a limit of the simulator, such as the end of virtual time, and not a bug of the design.
    pub fn is_limit(&self) -> bool {
        Impossible::is_limit(&self.reason)
    }

    pub(crate) fn is_outside_events(&self) -> bool {
        self.sender == NONE
    }

    pub(crate) fn of_event<M: Model>(
        model: &M,
        envelope: &Envelope<M::Event>,
        state: &M::Lp,
        reason: &Impossible,
    ) -> Self {
        let print = || Self {
            lp: show(|| model.name(envelope.to)),
            time_ps: envelope.key.time().0,
            event: show(|| format!("{:?}", envelope.event)),
            sender: show(|| model.name(envelope.key.sender(model))),
            reason: reason.to_string(),
            state: show(|| format!("{state:?}")),
        };
        // If this ends the process, the event is passed again without speculation.
        CurrentEvent::around(envelope.key, envelope.to, || describe(print))
    }

    pub(crate) fn of_start<M: Model>(model: &M, lp: LpId, reason: &Impossible) -> Self {
        Self {
            lp: describe(|| show(|| model.name(lp))),
            ..Self::between_events("(the start of the run)", Time::ZERO, reason)
        }
    }

    pub(crate) fn of_finish<M: Model>(
        model: &M,
        lp: LpId,
        state: &M::Lp,
        end: Time,
        reason: &Impossible,
    ) -> Self {
        let (lp, state) = describe(|| (show(|| model.name(lp)), show(|| format!("{state:?}"))));
        Self { lp, state, ..Self::of_conclusion(end, reason) }
    }

    pub(crate) fn of_conclusion(end: Time, reason: &Impossible) -> Self {
        Self::between_events("(the end of the run)", end, reason)
    }

    pub(crate) fn between_events(occasion: &str, time: Time, reason: &Impossible) -> Self {
        Self {
            lp: "the model".into(),
            time_ps: time.0,
            event: occasion.into(),
            sender: NONE.into(),
            reason: reason.to_string(),
            state: NONE.into(),
        }
    }
}

/// A handler may leave a state half changed, so that even printing it panics.
pub(crate) fn show(print: impl FnOnce() -> String) -> String {
    attempt(|| Some(print())).unwrap_or_else(|| "(it can't be shown, because printing it panics)".into())
}
