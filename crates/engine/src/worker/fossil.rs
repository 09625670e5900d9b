//! Committing what speculation got right, and keeping the rest within the memory limit.

use warpsim_model::{Key, Model, Output, Time};

use super::Worker;
use crate::Ledger;

impl<M: Model> Worker<'_, M> {
    /// Commits the events that nothing can undo any more.
    pub(super) fn collect_fossils(&mut self) {
        if !self.history.is_empty() {
            self.discarded = Output::default();
            self.commit_before(self.horizon.min(self.earliest_pending()));
        }
    }

    /// Commits the events before `bound` that belong to the run, and frees what only they needed.
    pub(super) fn commit_before(&mut self, bound: Key) {
        while let Some(id) = self.stale.pop() {
            self.refresh(id);
        }
        self.history.commit(bound, &mut self.last_real, self.model, &mut self.ledger);
    }

    /// At the memory limit, undoes the further half of the speculation, if nearer work waits for room.
    /// The sends in doubt go in any case, since there is no room to run their causes again.
    pub(super) fn shed_load(&mut self) {
        if !self.is_short_of_memory() {
            return;
        }
        let furthest = self.history.open_events().map(|envelope| envelope.key).max().unwrap_or(Key::ZERO);
        let midpoint = Key::at(Time(self.horizon.time().0.midpoint(furthest.time().0))).max(self.horizon);
        if self.earliest_pending() < midpoint {
            self.roll_all_back(midpoint);
        }
        self.cancel_doubts();
        self.collect_fossils();
    }

    /// Leaves every LP as it was just after the run's `last` event, and closes the ledger.
    pub(super) fn finish(&mut self, last: Key) -> Ledger<M::Statistics> {
        // What comes after the end never happens, so nobody needs to hear that it was undone.
        self.roll_all_back(last.next());
        self.commit_before(last.next());
        assert!(self.history.is_empty(), "the run ended with events uncommitted");
        let states = self.reach.worker.clone().zip(self.lps.iter().map(|lp| &lp.process.state));
        self.ledger.finish(self.model, states, last.time());
        std::mem::take(&mut self.ledger)
    }
}
