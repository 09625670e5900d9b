//! Lazy cancellation of what undone events sent.
//!
//! An event that runs again after a rollback mostly sends just what it sent before. So those sends stand,
//! *unconfirmed*, until it has run again or is cancelled itself, and only what it does not repeat is
//! cancelled. GVT needs no word of them: their cause is pending, and so holds it back.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::{Envelope, Event, Key, LpId, Model};

use super::Turn;
use super::rollback::Cause;
use crate::worker::AntiMessage;
use crate::{Malformed, wire};

/// The sends that are unconfirmed.
pub(super) struct LazyCancellation<E> {
    sends: BTreeMap<Key, Envelope<E>>,
    /// Their senders, their causes and their keys. Some may have been settled already.
    causes: BTreeSet<(LpId, Key, Key)>,
    /// Those that were not repeated, and are yet to be cancelled.
    refuted: Vec<Envelope<E>>,
    /// Room for comparing two events.
    bytes: [Vec<u8>; 2],
}

impl<E: Event> LazyCancellation<E> {
    pub fn new() -> Self {
        Self {
            sends: BTreeMap::new(),
            causes: BTreeSet::new(),
            refuted: Vec::new(),
            bytes: Default::default(),
        }
    }

    /// The memory that it holds, and that the sends hold in someone's queue.
    pub fn footprint(&self) -> usize {
        let trees = self.sends.len() * size_of::<(Key, Envelope<E>)>()
            + self.causes.len() * size_of::<(LpId, Key, Key)>();
        // A B-tree's nodes may be only half full.
        2 * trees + self.sends.len() * size_of::<Envelope<E>>()
    }

    /// Takes what an undone event sent.
    pub fn add<'a>(&mut self, cause: &Envelope<E>, sends: impl Iterator<Item = &'a Envelope<E>>) {
        for sent in sends {
            self.sends.insert(sent.key, *sent);
            self.causes.insert((cause.to, cause.key, sent.key));
        }
    }

    /// Whether any of an LP's sends may be unconfirmed.
    fn has_sends_of(&self, lp: LpId) -> bool {
        self.causes.range((lp, Key::ZERO, Key::ZERO)..).next().is_some_and(|&(sender, ..)| sender == lp)
    }

    /// Whether a send is the same as one that stands. Another one with its key is refuted, whatever its
    /// cause, since two events must never have one key.
    fn confirm(&mut self, sent: &Envelope<E>) -> bool {
        let Some(old) = self.sends.remove(&sent.key) else { return false };
        for (envelope, bytes) in [sent, &old].into_iter().zip(&mut self.bytes) {
            bytes.clear();
            wire::append(&(envelope.to, envelope.event), bytes);
        }
        let is_same = self.bytes[0] == self.bytes[1];
        self.refuted.extend((!is_same).then_some(old));
        is_same
    }

    /// Refutes whatever is still unconfirmed of what an LP's event at `cause` sent.
    fn refute(&mut self, lp: LpId, cause: Key) {
        let keys = self.causes.extract_if((lp, cause, Key::ZERO)..=(lp, cause, Key::MAX), |_| true);
        self.refuted.extend(keys.filter_map(|(.., key)| self.sends.remove(&key)));
    }
}

impl<M: Model> Turn<'_, M> {
    /// Compares what an event has just sent with what is unconfirmed. It drops the sends that stand already,
    /// and cancels those that the event has not repeated.
    #[inline]
    pub(super) fn confirm_or_cancel(&mut self, envelope: &Envelope<M::Event>) {
        let (index, block) = (self.block.index(envelope.to), &mut *self.block);
        let (unconfirmed, sends) = (&mut block.unconfirmed, &mut self.worker.effects.sends);
        if block.lps[index].was_undone {
            let all = sends.len();
            sends.retain(|sent| !unconfirmed.confirm(sent));
            self.worker.activity.spared += (all - sends.len()) as u64;
            unconfirmed.refute(envelope.to, envelope.key);
            block.lps[index].was_undone = unconfirmed.has_sends_of(envelope.to);
            self.cancel_refuted();
        }
    }

    /// Cancels all that is unconfirmed, without waiting for its causes to run again.
    pub(super) fn cancel_unconfirmed(&mut self) {
        while let Some((_, sent)) = self.block.unconfirmed.sends.pop_first() {
            self.block.unconfirmed.refuted.push(sent);
            self.cancel_refuted();
        }
        self.block.unconfirmed.causes.clear();
    }

    pub(super) fn handle_anti_message(
        &mut self,
        AntiMessage { to, key }: AntiMessage,
    ) -> Result<(), Malformed> {
        let found = self.annihilate(to, key);
        self.cancel_refuted();
        if found { Ok(()) } else { Err(Malformed::Unmatched(key)) }
    }

    /// Removes an event, undoing it first if it has run, and refutes what it sent. Returns false if there
    /// is none.
    fn annihilate(&mut self, to: LpId, key: Key) -> bool {
        let found = self.block.calendar.remove(key) || {
            self.roll_back(to, key, Cause::AntiMessage);
            self.block.calendar.remove(key)
        };
        let unconfirmed = &mut self.block.unconfirmed;
        let refuted = unconfirmed.refuted.len();
        unconfirmed.refute(to, key);
        self.worker.activity.cascades += u64::from(unconfirmed.refuted.len() > refuted);
        found
    }

    /// Sends anti-messages, and follows the cascade through this block's LPs.
    fn cancel_refuted(&mut self) {
        while let Some(Envelope { key, to, .. }) = self.block.unconfirmed.refuted.pop() {
            self.worker.activity.anti_messages += 1;
            if self.block.ids.contains(&to.0) {
                assert!(self.annihilate(to, key), "the anti-message for {key:?} found no event");
            } else {
                self.send_anti_message(to, key);
            }
        }
    }
}
