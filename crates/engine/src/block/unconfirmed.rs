//! What undone events sent, for as long as [lazy cancellation](super::cancellation) lets it stand.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Event, LpId};

use crate::wire;

/// The sends that are unconfirmed.
pub(super) struct LazyCancellation<E> {
    pub sends: BTreeMap<Key, Envelope<E>>,
    /// Their senders, their causes and their keys. Some may have been settled already.
    pub causes: BTreeSet<(LpId, Key, Key)>,
    /// Those that were not repeated, and are yet to be cancelled.
    pub refuted: Vec<Envelope<E>>,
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
    pub fn has_sends_of(&self, lp: LpId) -> bool {
        self.causes.range((lp, Key::ZERO, Key::ZERO)..).next().is_some_and(|&(sender, ..)| sender == lp)
    }

    /// Whether a send is the same as one that stands. Another one with its key is refuted, whatever its
    /// cause, since two events must never have one key.
    pub fn confirm(&mut self, sent: &Envelope<E>) -> bool {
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
    pub fn refute(&mut self, lp: LpId, cause: Key) {
        let keys = self.causes.extract_if((lp, cause, Key::ZERO)..=(lp, cause, Key::MAX), |_| true);
        self.refuted.extend(keys.filter_map(|(.., key)| self.sends.remove(&key)));
    }
}
