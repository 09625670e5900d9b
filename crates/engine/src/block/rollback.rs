//! Undoing events.

use warpsim_model::kernel::{Call, Key};
use warpsim_model::{LpId, Model};

use super::page::Status;
use super::{Turn, Workspace};

/// Why an LP is rolled back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// An event came that is earlier than some that it ran.
    Straggler,
    /// An event that it ran was cancelled.
    AntiMessage,
    /// The engine chose to: for memory, for a cut, or because the run may have ended.
    Caution,
}

impl<M: Model> Turn<'_, M> {
    /// Undoes an LP's events from `key` on, and makes them pending again. If its suspension is among
    /// them, the LP wakes. What they sent is left [unconfirmed](super::cancellation).
    pub(super) fn roll_back(&mut self, id: LpId, key: Key, cause: Cause) {
        let (index, block, activity) = (self.block.index(id), &mut *self.block, &mut self.worker.activity);
        let mut undone = 0;
        while let Some((envelope, status, sends)) = block.history.undo_from(key, &mut block.lps[index]) {
            block.unconfirmed.add(&envelope, sends.iter());
            block.calendar.push(&envelope);
            undone += 1;
            activity.rolled_back += u64::from(status != Status::Deferred && !envelope.key.is_wake_up());
            if status == Status::Failed {
                block.suspended.remove(&(envelope.key, id));
                activity.woken_by_straggler += u64::from(cause == Cause::Straggler);
                activity.woken_by_anti_message += u64::from(cause == Cause::AntiMessage);
            }
        }
        activity.corrected += u64::from(undone > 0 && cause != Cause::Caution);
        block.lps[index].was_undone |= undone > 0;
        block.stale.extend((undone > 0).then_some(id));
        self.worker.work += undone;
    }

    /// Brings an LP's state into line with its rollbacks, if it has had any.
    pub(super) fn coast_forward(&mut self, id: LpId) {
        let (index, block) = (self.block.index(id), &mut *self.block);
        let Workspace { effects, discarded, work, .. } = self.worker;
        let scratch = &mut Call { model: self.model, effects, output: discarded };
        *work += block.history.coast_forward(&mut block.lps[index], scratch, self.enter_home);
    }

    /// [Rolls back](Self::roll_back) every event from `key` on.
    pub(super) fn roll_all_back(&mut self, key: Key) {
        let late = self.block.history.open_events().filter(|envelope| envelope.key >= key);
        for id in late.map(|envelope| envelope.to).collect::<Vec<_>>() {
            self.roll_back(id, key, Cause::Caution);
        }
    }

    /// Undoes and cancels all that was done at or after `key`, where a checkpoint is to be cut.
    pub fn prepare_cut(&mut self, key: Key) {
        self.roll_all_back(key);
        self.cancel_unconfirmed();
    }
}
