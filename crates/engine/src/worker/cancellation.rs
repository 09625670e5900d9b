//! Cancelling what undone events sent, lazily.
//!
//! An event that runs again after a rollback mostly sends just what it sent before. So those sends stand,
//! *in doubt*, until it has run again or is cancelled itself, and only what it does not repeat is
//! cancelled. GVT needs no word of them: their cause is pending, and so holds it back.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::{Envelope, Event, Key, LpId, Model};

use super::rollback::Cause;
use super::{Place, Worker};
use crate::{Malformed, wire};

/// The sends that are in doubt.
pub(super) struct Doubts<E> {
    sends: BTreeMap<Key, Envelope<E>>,
    /// Their senders, their causes and their keys. Some may have been settled already.
    causes: BTreeSet<(LpId, Key, Key)>,
    /// Those that were not repeated, and are yet to be cancelled.
    refuted: Vec<Envelope<E>>,
    /// Room for comparing two events.
    bytes: [Vec<u8>; 2],
}

impl<E: Event> Doubts<E> {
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
        self.sends.len() * (size_of::<Key>() + 2 * size_of::<Envelope<E>>())
            + self.causes.len() * size_of::<(LpId, Key, Key)>()
    }

    /// Casts doubt on what an undone event sent.
    pub fn cast(&mut self, cause: &Envelope<E>, sends: &[Envelope<E>]) {
        for sent in sends {
            self.sends.insert(sent.key, *sent);
            self.causes.insert((cause.to, cause.key, sent.key));
        }
    }

    /// Whether any of an LP's sends may be in doubt.
    pub fn concern(&self, lp: LpId) -> bool {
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

    /// Refutes whatever is still in doubt of what an LP's event at `cause` sent.
    fn refute(&mut self, lp: LpId, cause: Key) {
        let keys = self.causes.extract_if((lp, cause, Key::ZERO)..=(lp, cause, Key::MAX), |_| true);
        self.refuted.extend(keys.filter_map(|(.., key)| self.sends.remove(&key)));
    }
}

impl<M: Model> Worker<'_, M> {
    /// Compares what an event has just sent with what is in doubt. It drops the sends that stand already,
    /// and cancels those that the event has not repeated.
    #[inline]
    pub(super) fn resolve_doubts(&mut self, envelope: &Envelope<M::Event>) {
        if !self.doubts.causes.is_empty() {
            let sends = self.effects.sends.len();
            self.effects.sends.retain(|sent| !self.doubts.confirm(sent));
            self.activity.spared += (sends - self.effects.sends.len()) as u64;
            self.doubts.refute(envelope.to, envelope.key);
            self.cancel_refuted();
        }
    }

    /// Cancels all that is in doubt, without waiting for its causes to run again.
    pub(super) fn cancel_doubts(&mut self) {
        while let Some((_, sent)) = self.doubts.sends.pop_first() {
            self.doubts.refuted.push(sent);
            self.cancel_refuted();
        }
        self.doubts.causes.clear();
    }

    pub(super) fn handle_anti_message(&mut self, block: usize, to: LpId, key: Key) -> Result<(), Malformed> {
        let found = self.annihilate(block, to, key);
        self.cancel_refuted();
        if found { Ok(()) } else { Err(Malformed::Unmatched(key)) }
    }

    /// Removes an event, undoing it first if it has run, and refutes what it sent. Returns false if there
    /// is none.
    fn annihilate(&mut self, block: usize, to: LpId, key: Key) -> bool {
        let found = self.blocks[block].calendar.remove(key) || {
            self.roll_back(block, to, key, Cause::AntiMessage);
            self.blocks[block].calendar.remove(key)
        };
        let refuted = self.doubts.refuted.len();
        self.doubts.refute(to, key);
        self.activity.cascades += u64::from(self.doubts.refuted.len() > refuted);
        found
    }

    /// Sends anti-messages, and follows the cascade through this worker's LPs.
    fn cancel_refuted(&mut self) {
        while let Some(Envelope { key, to, .. }) = self.doubts.refuted.pop() {
            self.activity.anti_messages += 1;
            match self.directory.find(to) {
                Place::Block(block) => {
                    let found = self.annihilate(block as usize, to, key);
                    assert!(found, "the anti-message for {key:?} found no event");
                }
                Place::Port(port) => {
                    self.outbox.push_anti(port as usize, to, key);
                    self.member.note_sent(key, to);
                    self.pace.should_flush = true;
                }
            }
        }
    }
}
