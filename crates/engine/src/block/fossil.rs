//! Committing what speculation got right, and keeping the rest within the memory limit.

use warpsim_model::kernel::Key;
use warpsim_model::{Model, Output, Time};

use super::Turn;

impl<M: Model> Turn<'_, M> {
    /// Commits the events that nothing can undo any more, and makes room if the rest take too much.
    pub fn collect_fossils(&mut self) {
        if self.block.history.is_empty() && !self.block.is_short_of_memory() {
            return;
        }
        if self.block.is_settling {
            // An idle LP may have run so far ahead that waiting for it would take thousands of rounds.
            self.roll_all_back(self.plan.horizon);
            self.cancel_unconfirmed();
        }
        self.commit_final_events();
        let keeps_snapshots = self.plan.runs_ahead() && !self.block.is_short_of_memory();
        if !keeps_snapshots || self.block.history.is_sweep_due() {
            self.free_pages(keeps_snapshots);
        }
        if self.block.is_short_of_memory() {
            self.shed_load();
        }
    }

    fn commit_final_events(&mut self) {
        self.commit_steps(self.plan.horizon.min(self.block.calendar.earliest()));
    }

    /// Commits the events before `bound` that belong to the run, and frees all that only they needed.
    pub(super) fn commit_before(&mut self, bound: Key) {
        self.commit_steps(bound);
        self.free_pages(false);
    }

    fn commit_steps(&mut self, bound: Key) {
        let (history, worker) = (&mut self.block.history, &mut *self.worker);
        let before = history.open_steps();
        history.commit(bound, &mut worker.last_real, self.model, &mut worker.ledger);
        worker.work += (before - history.open_steps()) / 4;
    }

    fn free_pages(&mut self, keeps_snapshots: bool) {
        while let Some(id) = self.block.stale.pop() {
            self.coast_forward(id);
        }
        let quota = self.block.quota;
        self.block.history.sweep(if keeps_snapshots { quota.kept } else { 0 }, quota.spare);
        let worker = &mut *self.worker;
        if worker.discarded.rows().cell_count() > 0 || worker.work >= worker.discarded_at + quota.discarded {
            (worker.discarded, worker.discarded_at) = (Output::default(), worker.work);
        }
    }

    /// Undoes the further half of the speculation, if nearer work waits for room. The unconfirmed sends go in
    /// any case, since there is no room to run their causes again.
    fn shed_load(&mut self) {
        let (horizon, history) = (self.plan.horizon, &self.block.history);
        let furthest = history.open_events().map(|envelope| envelope.key).max().unwrap_or(Key::ZERO);
        let midpoint = Key::at(Time(horizon.time().0.midpoint(furthest.time().0))).max(horizon);
        if self.block.calendar.earliest() < midpoint {
            self.roll_all_back(midpoint);
        }
        self.free_all_that_is_undone();
    }

    /// Gives up the history if a crowded bucket is due, which would otherwise have to be opened.
    #[cold]
    pub(super) fn give_way_to_crowd(&mut self) {
        let earliest = self.block.calendar.earliest();
        if earliest < self.plan.horizon {
            self.roll_all_back(earliest);
            self.free_all_that_is_undone();
        }
    }

    fn free_all_that_is_undone(&mut self) {
        self.cancel_unconfirmed();
        self.commit_final_events();
        self.free_pages(false);
    }
}
