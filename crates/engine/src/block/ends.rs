//! Starting a block's LPs, and finishing them.
//!
//! The reference does both in the order of the LPs, and stops at the first failure. Workers do them all at once, and so may meet
//! a later LP that aborts or never returns. The run is then tried again [cautiously](crate::worker::Options::is_cautious).

use warpsim_model::kernel::{Call, Key};
use warpsim_model::{LpId, Model, Output};

use super::lp::Lp;
use super::{Turn, Workspace};
use crate::execution::Process;
use crate::lookahead::Lookaheads;

impl<M: Model> Turn<'_, M> {
    /// Builds the LPs, at time zero.
    pub fn start(&mut self) {
        if self.setup.is_cautious && self.worker.failed_start.is_none() {
            self.try_earlier_starts();
        }
        // A worker starts its blocks in order. Those after a failure might meet a lock that it has poisoned.
        if let Some(diagnostic) = self.worker.failed_start.clone() {
            return self.fail_to_start(LpId(self.block.ids.start), diagnostic);
        }
        self.block.lps.reserve_exact(self.block.ids.len());
        let mut snapshot = Vec::new();
        for id in self.block.ids.clone().map(LpId) {
            let Workspace { effects, ledger, .. } = self.worker;
            match Process::start(
                id,
                &self.setup.lookaheads,
                &mut Call { model: self.model, effects, output: &mut ledger.output },
            ) {
                Ok(process) => {
                    // `start` may have taken memory from the model, which is private to this process. A copy is in
                    // the heap that all workers share.
                    snapshot.clear();
                    process.take_snapshot(&mut snapshot);
                    drop(process);
                    self.block.lps.push(Lp::new(Process::restore(&snapshot)));
                }
                Err(diagnostic) => return self.fail_to_start(id, diagnostic),
            }
            self.commit_sends();
        }
    }

    /// Starts the other workers' LPs that come before the block's, only to see whether one fails.
    fn try_earlier_starts(&mut self) {
        let Workspace { started, failed_start, effects, .. } = self.worker;
        let mut earlier = std::mem::replace(started, self.block.ids.end)..self.block.ids.start;
        if earlier.is_empty() {
            return;
        }
        let lookaheads = Lookaheads::new(&self.model.layout(), earlier.clone());
        *failed_start = earlier.find_map(|id| {
            let call = &mut Call { model: self.model, effects, output: &mut Output::default() };
            let failure = Process::start(LpId(id), &lookaheads, call).err();
            effects.clear();
            failure
        });
    }

    /// Leaves every LP as it was just after the run's `last` event, and adds what those from the `first` on know to the ledger.
    pub fn finish(&mut self, last: Key, first: u32) {
        // What comes after the end never happens, so nobody needs to hear that it was undone.
        self.roll_all_back(last.next());
        self.commit_before(last.next());
        assert!(self.block.history.is_empty(), "the run ended with events uncommitted");
        // That may have been a wake-up.
        self.worker.ledger.totals.end = self.worker.ledger.totals.end.max(last.time());
        let states = self.block.ids.clone().zip(self.block.lps.iter().map(|lp| &lp.process.state));
        self.worker.ledger.finish(self.model, states.filter(|&(id, _)| id >= first), last.time());
    }

    /// The same in a cautious run, if the `next` LP to be finished is the block's.
    pub fn finish_in_turn(&mut self, last: Key, next: u32) {
        if self.block.ids.contains(&next) {
            self.finish(last, next);
            if self.worker.ledger.failure.is_none() {
                self.output.report.finished = self.block.ids.end;
            }
        }
    }
}
