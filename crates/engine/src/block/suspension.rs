//! Suspending an LP that finds an event impossible.
//!
//! The event may only seem so, because an earlier one has yet to come. So the LP keeps whatever comes
//! after that *trigger* without running it, until a [rollback](super::rollback) wakes it. If nothing
//! before the trigger is left to run, the bug is real, and the run halts.

use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Impossible, LpId, Model};

use super::history::History;
use super::page::{Before, Status};
use super::{Block, Bug, Suspension, Turn};
use crate::Diagnostic;
use crate::panics::has_new_panic;

impl<M: Model> Turn<'_, M> {
    /// Freezes an LP at an event that it found impossible. A safe event has no `before`, since nothing can undo it.
    ///
    /// What the handler sent is dropped now. What it changed is undone when a rollback wakes the LP, and
    /// shown in the diagnostic if none does.
    #[cold]
    pub(super) fn suspend(
        &mut self,
        envelope: Envelope<M::Event>,
        before: Option<Before>,
        reason: Impossible,
    ) {
        self.worker.effects.clear();
        self.record(envelope, Status::Failed, before.unwrap_or(Before::NOTHING));
        let state = &self.block.lps[self.block.index(envelope.to)].process.state;
        let diagnostic =
            has_new_panic().then(|| Diagnostic::of_event(self.model, &envelope, state, &reason).into());
        self.block.suspended.insert((envelope.key, envelope.to), Suspension { envelope, reason, diagnostic });
        self.worker.activity.suspensions += 1;
    }

    /// For a block whose LPs have all gone back to before the long window in which any of them failed.
    pub(super) fn forget_failures(&mut self) {
        self.block.suspended.clear();
        (self.block.bug, self.block.history) = (None, History::new());
    }

    /// Makes the run halt in its first round, before any event. Of all blocks' failures, that of the
    /// lowest LP is the first, as in a sequential run.
    pub(super) fn fail_to_start(&mut self, lp: LpId, diagnostic: Box<Diagnostic>) {
        // An event at time zero has a zero-delay depth, so its key is above all of these.
        let trigger = Key::from_bits(u128::from(lp.0) + 1);
        self.worker.last_real = self.worker.last_real.max(trigger);
        self.worker.failed_start = Some(diagnostic.clone());
        self.block.bug = Some((trigger, Ok(diagnostic)));
    }
}

impl<M: Model> Block<M> {
    /// The earliest key at which one of its LPs has failed.
    #[inline]
    pub(super) fn first_trigger(&self) -> Key {
        let suspended = self.suspended.first_key_value().map_or(Key::MAX, |(&(trigger, _), _)| trigger);
        self.bug.as_ref().map_or(suspended, |&(trigger, _)| trigger.min(suspended))
    }

    /// Describes the real bug at `trigger`, if its LP is in this block.
    pub fn diagnose(&self, model: &M, trigger: Key) -> Option<Bug> {
        if let Some((_, bug)) = self.bug.as_ref().filter(|&&(failed, _)| failed == trigger) {
            return Some(bug.clone());
        }
        let Suspension { envelope, reason, diagnostic } =
            self.suspended.values().next().filter(|first| first.envelope.key == trigger)?;
        let state = &self.lps[self.index(envelope.to)].process.state;
        Some(Ok(diagnostic
            .clone()
            .unwrap_or_else(|| Diagnostic::of_event(model, envelope, state, reason).into())))
    }
}
