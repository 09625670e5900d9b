//! Undoing events, and cancelling what they sent.

use warpsim_model::{Key, LpId, Model};

use super::page::{Fate, Sent};
use super::{Place, Worker};
use crate::Malformed;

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
    pub(super) fn handle_anti_message(&mut self, block: usize, to: LpId, key: Key) -> Result<(), Malformed> {
        let found = self.annihilate(block, to, key);
        self.cancel_sends();
        if found { Ok(()) } else { Err(Malformed::Unmatched(key)) }
    }

    /// Removes an event, undoing it first if it has run. Returns false if there is none.
    fn annihilate(&mut self, block: usize, to: LpId, key: Key) -> bool {
        self.blocks[block].calendar.remove(key) || {
            let cancelled = self.cancelled.len();
            self.roll_back(block, to, key, Cause::AntiMessage);
            self.activity.cascades += u64::from(self.cancelled.len() > cancelled);
            self.blocks[block].calendar.remove(key)
        }
    }

    /// Undoes an LP's events from `key` on, and makes them pending again. If its suspension is among
    /// them, the LP wakes. What they sent is left for [`Self::cancel_sends`].
    pub(super) fn roll_back(&mut self, block: usize, id: LpId, key: Key, cause: Cause) {
        let (lp, mut undone) = (&mut self.lps[self.reach.index(id)], 0);
        while let Some((envelope, fate)) = self.history.undo_from(key, lp, &mut self.cancelled) {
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

    /// Cancels what undone events sent, and follows the cascade through this worker's LPs. The earliest
    /// sends go first, so that a receiver rolls back once and finds the rest still pending.
    pub(super) fn cancel_sends(&mut self) {
        while let Some(Sent { key, to, .. }) = self.cancelled.pop() {
            self.activity.anti_messages += 1;
            match self.directory.find(to) {
                Place::Block(block) => {
                    let found = self.annihilate(block as usize, to, key);
                    assert!(found, "the anti-message for {key:?} found no event");
                }
                Place::Port(port) => {
                    self.outbox.push_anti(port as usize, to, key);
                    self.sent.note(key, !self.reach.host.contains(&to.0));
                    self.pace.should_flush = true;
                }
            }
        }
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
