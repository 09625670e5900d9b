//! Running the events that lookahead proves safe. Nearly all of most runs' time is spent here.
//!
//! Events run in *streaks*: a tight loop over a sorted list, whose effects pile up and are put on their
//! way together afterwards. That keeps each loop small, and spares the processor reading back whole what
//! a handler has just written piece by piece. A streak ends where an event needs more care.

use warpsim_model::{Envelope, Event, Impossible, Model, Time};

use super::{Turn, Workspace};
use crate::fetch::fetch_ahead;

/// Whether an event may have to be undone.
#[derive(Clone, Copy)]
pub(super) enum Certainty {
    Safe,
    Speculative,
}

/// Why a streak ended.
enum Break {
    /// It ran out of events, or one that it sent may be next.
    Exhausted,
    /// The next event is for an LP that has speculated.
    History,
    /// The next is a maintenance event. No straggler can undo it, but the end of the run still can.
    PastTheEnd,
    /// The next event's handler failed.
    Failed(Impossible),
}

impl<M: Model> Turn<'_, M> {
    /// Runs and commits a stretch of the block's safe events. Returns true if there are no more.
    pub fn run_safe_events(&mut self) -> bool {
        let (horizon, mut budget) = (self.plan.horizon, self.pool.tuning.safe_stretch);
        while budget > 0 {
            if !self.block.calendar.has_before(horizon) {
                return true;
            }
            let (events, end) = self.run_streak(budget);
            self.worker.activity.processed += events as u64;
            self.worker.work += events;
            self.block.saving_debt = self.block.saving_debt.saturating_sub(events);
            self.commit_sends();
            budget = budget.saturating_sub(events.max(1));
            match end {
                Break::PastTheEnd if events == 0 => return true,
                Break::Exhausted | Break::PastTheEnd => {}
                Break::History => self.run_after_history(),
                Break::Failed(reason) => {
                    let envelope = self.block.calendar.pop_before(horizon);
                    self.worker.activity.processed += 1;
                    self.suspend(envelope.expect("the event that failed is still the first"), None, reason);
                }
            }
        }
        false
    }

    /// Runs and counts `budget` events at most, and says how many. Their sends are left in the pile.
    #[inline(never)]
    fn run_streak(&mut self, budget: usize) -> (usize, Break) {
        let Workspace { effects, ledger, last_real, .. } = self.worker;
        let (model, lookaheads, first) = (self.model, &self.pool.lookaheads, self.block.ids.start);
        let (lps, due) = (&mut self.block.lps[..], self.block.calendar.due(self.plan.horizon));
        let mut left = &due[due.len().saturating_sub(budget)..];
        let (all, mut totals, mut soonest_sent) = (left.len(), ledger.totals, Time::MAX);
        let end = loop {
            let Some((envelope, later)) = left.split_last() else { break Break::Exhausted };
            if envelope.key.time() >= soonest_sent {
                break Break::Exhausted;
            }
            if envelope.key > *last_real {
                if envelope.event.is_maintenance() {
                    break Break::PastTheEnd;
                }
                *last_real = envelope.key;
            }
            fetch_ahead(model, later, lps, first);
            let lp = &mut lps[(envelope.to.0 - first) as usize];
            if lp.has_history() {
                break Break::History;
            }
            let ran = lp.process.execute(model, lookaheads, envelope, effects, &mut ledger.output);
            effects.observations.clear();
            match ran {
                Ok(soonest) => soonest_sent = soonest_sent.min(soonest),
                Err(reason) => break Break::Failed(reason),
            }
            totals.count(envelope);
            left = later;
        };
        let events = all - left.len();
        self.block.calendar.consume(events);
        ledger.totals = totals;
        (events, end)
    }

    /// Runs the next event, once its LP is rid of its history.
    fn run_after_history(&mut self) {
        let Some(envelope) = self.block.calendar.pop_before(self.plan.horizon) else { return };
        self.worker.work += 1;
        if !self.settle(envelope) {
            return;
        }
        match self.execute(&envelope, Certainty::Safe) {
            Ok(()) => {
                self.worker.ledger.totals.count(&envelope);
                self.worker.effects.observations.clear();
                self.note_real_sends();
                self.confirm_or_cancel(&envelope);
                self.dispatch();
            }
            Err(reason) => self.suspend(envelope, None, reason),
        }
    }

    /// Runs one event, outside any streak. A safe event's observations are tallied for good.
    #[inline]
    pub(super) fn execute(
        &mut self,
        envelope: &Envelope<M::Event>,
        certainty: Certainty,
    ) -> Result<(), Impossible> {
        let (index, Workspace { effects, ledger, discarded, activity, .. }) =
            (self.block.index(envelope.to), &mut *self.worker);
        activity.processed += 1;
        let output = match certainty {
            Certainty::Safe => &mut ledger.output,
            Certainty::Speculative => discarded,
        };
        self.block.lps[index]
            .process
            .execute(self.model, &self.pool.lookaheads, envelope, effects, output)
            .map(drop)
    }

    /// Puts what committed events sent on its way.
    #[inline]
    pub(super) fn commit_sends(&mut self) {
        self.note_real_sends();
        self.dispatch();
    }

    #[inline]
    fn note_real_sends(&mut self) {
        let Workspace { effects, last_real, .. } = self.worker;
        for sent in &effects.sends {
            if sent.key.time() >= last_real.time() && !sent.event.is_maintenance() {
                *last_real = sent.key.max(*last_real);
            }
        }
    }
}
