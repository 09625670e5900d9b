//! Undoing events.

use warpsim_model::{Key, LpId, Model};

use super::page::Fate;
use super::{Place, Worker};

/// Why an LP is rolled back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// An event came that is earlier than some that it ran.
    Straggler,
    /// An event that it ran was cancelled.
    AntiMessage,
    /// The worker chose to: for memory, for a cut, or because the run may have ended.
    Caution,
}

impl<M: Model> Worker<'_, M> {
    /// Undoes an LP's events from `key` on, and makes them pending again. If its suspension is among
    /// them, the LP wakes. What they sent is left [in doubt](super::cancellation).
    pub(super) fn roll_back(&mut self, block: usize, id: LpId, key: Key, cause: Cause) {
        let (lp, mut undone) = (&mut self.lps[self.reach.index(id)], 0);
        while let Some((envelope, fate, sends)) = self.history.undo_from(key, lp) {
            self.doubts.cast(&envelope, sends);
            self.blocks[block].calendar.push(envelope);
            undone += 1;
            self.activity.rolled_back += u64::from(fate != Fate::Deferred);
            if fate == Fate::Failed {
                self.suspended.remove(&(envelope.key, id));
                self.activity.woken_by_straggler += u64::from(cause == Cause::Straggler);
                self.activity.woken_by_anti_message += u64::from(cause == Cause::AntiMessage);
            }
        }
        self.stale.extend((undone > 0).then_some(id));
        self.pace.work += undone;
        self.window.note_undone(undone);
    }

    /// Brings an LP's state into line with its rollbacks, if it has had any.
    pub(super) fn refresh(&mut self, id: LpId) {
        let work = self.history.refresh(self.model, &mut self.lps[self.reach.index(id)], &mut self.effects);
        self.note_waste(work);
    }

    /// [Rolls back](Self::roll_back) every event from `key` on.
    pub(super) fn roll_all_back(&mut self, key: Key) {
        let late = self.history.open_events().filter(|envelope| envelope.key >= key);
        for id in late.map(|envelope| envelope.to).collect::<Vec<_>>() {
            let Place::Block(block) = self.directory.find(id) else {
                unreachable!("the LP is this worker's")
            };
            self.roll_back(block as usize, id, key, Cause::Caution);
        }
    }
}
