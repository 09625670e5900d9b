//! Running the events that lookahead proves safe. Nearly all of most runs' time is spent here.
//!
//! Events run in *streaks*: a tight loop over a sorted list, whose effects pile up and are put on their
//! way together afterwards. That keeps each loop small, and spares the processor reading back whole what
//! a handler has just written piece by piece. A streak ends where an event needs more care.

use warpsim_model::{Envelope, Event, Impossible, Model, Time};

use super::Worker;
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

impl<M: Model> Worker<'_, M> {
    /// Runs and commits a stretch of a block's safe events. Returns true if there are no more.
    pub(super) fn run_safe_events(&mut self, block: usize) -> bool {
        let mut budget = self.options.tuning.safe_stretch;
        while budget > 0 {
            if !self.blocks[block].calendar.has_before(self.horizon) {
                return true;
            }
            let (events, end) = self.run_streak(block, budget);
            self.activity.processed += events as u64;
            self.note_safe(events);
            self.commit_sends(block);
            budget = budget.saturating_sub(events.max(1));
            match end {
                Break::PastTheEnd if events == 0 => return true,
                Break::Exhausted | Break::PastTheEnd => {}
                Break::History => self.run_after_history(block),
                Break::Failed(reason) => {
                    let envelope = self.blocks[block].calendar.pop_before(self.horizon);
                    self.activity.processed += 1;
                    self.suspend(envelope.expect("the event that failed is still the first"), None, reason);
                }
            }
        }
        false
    }

    /// Runs and counts `budget` events at most, and says how many. Their sends are left in the pile.
    #[inline(never)]
    fn run_streak(&mut self, block: usize, budget: usize) -> (usize, Break) {
        let Self { model, reach, lookaheads, lps, effects, ledger, .. } = self;
        let block = &mut self.blocks[block];
        let due = block.calendar.due(self.horizon);
        let mut left = &due[due.len().saturating_sub(budget)..];
        let (all, mut totals, mut soonest_sent) = (left.len(), ledger.totals, Time::MAX);
        let end = loop {
            let Some((envelope, later)) = left.split_last() else { break Break::Exhausted };
            if envelope.key.time() >= soonest_sent {
                break Break::Exhausted;
            }
            if envelope.key > self.last_real {
                if envelope.event.is_maintenance() {
                    break Break::PastTheEnd;
                }
                self.last_real = envelope.key;
            }
            fetch_ahead(*model, later, lps, reach.worker.start);
            let lp = &mut lps[reach.index(envelope.to)];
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
        block.calendar.consume(events);
        self.ledger.totals = totals;
        (events, end)
    }

    /// Runs a block's next event, once its LP is rid of its history.
    fn run_after_history(&mut self, block: usize) {
        let Some(envelope) = self.blocks[block].calendar.pop_before(self.horizon) else { return };
        self.note_safe(1);
        if !self.settle(block, envelope) {
            return;
        }
        match self.execute(&envelope, Certainty::Safe) {
            Ok(()) => {
                self.ledger.totals.count(&envelope);
                self.effects.observations.clear();
                self.note_real_sends();
                self.resolve_doubts(&envelope);
                self.dispatch(block);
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
        self.activity.processed += 1;
        let output = match certainty {
            Certainty::Safe => &mut self.ledger.output,
            Certainty::Speculative => &mut self.discarded,
        };
        let lp = &mut self.lps[self.reach.index(envelope.to)];
        lp.process.execute(self.model, &self.lookaheads, envelope, &mut self.effects, output).map(drop)
    }

    fn note_safe(&mut self, events: usize) {
        self.pace.work += events;
        self.window.note_safe(events);
    }

    /// Puts what committed events sent on its way.
    #[inline]
    pub(super) fn commit_sends(&mut self, block: usize) {
        self.note_real_sends();
        self.dispatch(block);
    }

    #[inline]
    fn note_real_sends(&mut self) {
        for sent in &self.effects.sends {
            if sent.key.time() >= self.last_real.time() && !sent.event.is_maintenance() {
                self.last_real = self.last_real.max(sent.key);
            }
        }
    }
}
