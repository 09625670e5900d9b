//! What undone events sent, for as long as [lazy cancellation](super::cancellation) lets it stand.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Event, LpId};

use crate::wire;

/// A send's key, and a serial number, since a wrong guess may give two sends one key.
type SendId = (Key, u64);

/// The sends that are unconfirmed.
pub(super) struct LazyCancellation<E> {
    pub sends: BTreeMap<SendId, Envelope<E>>,
    /// Their senders, their causes and their keys. Some may have been settled already.
    pub causes: BTreeSet<(LpId, Key, SendId)>,
    /// Those that were not repeated, and are yet to be cancelled.
    pub refuted: Vec<Envelope<E>>,
    last_serial: u64,
    /// Room for comparing two events.
    bytes: [Vec<u8>; 2],
}

impl<E: Event> LazyCancellation<E> {
    pub fn new() -> Self {
        Self {
            sends: BTreeMap::new(),
            causes: BTreeSet::new(),
            refuted: Vec::new(),
            last_serial: 0,
            bytes: Default::default(),
        }
    }

    /// The memory that it holds, and that the sends hold in someone's queue.
    pub fn footprint(&self) -> usize {
        let trees = self.sends.len() * size_of::<(SendId, Envelope<E>)>()
            + self.causes.len() * size_of::<(LpId, Key, SendId)>();
        // A B-tree's nodes may be only half full.
        2 * trees + self.sends.len() * size_of::<Envelope<E>>()
    }

    /// Takes what an undone event sent.
    pub fn add<'a>(&mut self, cause: &Envelope<E>, sends: impl Iterator<Item = &'a Envelope<E>>) {
        for sent in sends {
            self.last_serial += 1;
            let id = (sent.key, self.last_serial);
            self.sends.insert(id, *sent);
            self.causes.insert((cause.to, cause.key, id));
        }
    }

    /// Whether any of an LP's sends may be unconfirmed.
    pub fn has_sends_of(&self, lp: LpId) -> bool {
        self.causes.range((lp, Key::ZERO, (Key::ZERO, 0))..).next().is_some_and(|&(sender, ..)| sender == lp)
    }

    /// Whether a send is the same as one that stands. Another one with its key is refuted, whatever its
    /// cause, since only events on links are told apart by more than their keys.
    pub fn confirm(&mut self, sent: &Envelope<E>) -> bool {
        let ids = (sent.key, 0)..=(sent.key, u64::MAX);
        let Some((_, old)) = self.sends.extract_if(ids, |_, _| true).next() else { return false };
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
        let causes = (lp, cause, (Key::ZERO, 0))..=(lp, cause, (Key::MAX, u64::MAX));
        let ids = self.causes.extract_if(causes, |_| true);
        self.refuted.extend(ids.filter_map(|(.., id)| self.sends.remove(&id)));
    }
}
