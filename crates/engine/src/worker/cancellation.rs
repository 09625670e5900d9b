//! On trial: lazy cancellation, and holding risky sends to other workers back until they are safe.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use warpsim_model::{Envelope, Key, LpId, Model, Time};

use super::page::{Fate, Mark, Sent};
use super::{Place, Worker, trial};
use crate::wire;

/// An undone event's key, and something that it sent.
type Withheld<E> = (Key, Envelope<E>);

pub(super) struct Cancellation<E> {
    pub is_lazy: bool,
    pub holds: bool,
    /// By sender: what stands until its cause runs again, or is cancelled itself.
    pub withheld: HashMap<LpId, Vec<Withheld<E>>, BuildHasherDefault<Spread>>,
    /// The event that is being run.
    pub running: (Key, LpId),
    held: Vec<Held<E>>,
    bytes: [Vec<u8>; 2],
}

struct Held<E> {
    cause: Mark,
    /// GVT must not pass this, or the receiver's horizon would pass the event.
    floor: Key,
    port: u32,
    envelope: Envelope<E>,
}

#[derive(Default)]
pub(super) struct Spread(u64);

impl Hasher for Spread {
    fn write(&mut self, _: &[u8]) {
        unreachable!("an LP's number is one word")
    }

    fn write_u32(&mut self, word: u32) {
        self.0 = warpsim_model::mix(word.into());
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl<E> Cancellation<E> {
    pub fn new() -> Self {
        Self {
            is_lazy: trial::has("lazy"),
            holds: trial::has("hold"),
            withheld: HashMap::default(),
            running: (Key::ZERO, LpId(0)),
            held: Vec::new(),
            bytes: Default::default(),
        }
    }

    /// How far GVT may go, with a cut to come at `barrier`.
    pub fn floor(&self, barrier: Key) -> Key {
        let floor = self.held.iter().map(|held| held.floor).min();
        floor.map_or(Key::MAX, |floor| floor.min(Key::from_bits(barrier.to_bits() - 1)))
    }
}

fn anti<E>(envelope: &Envelope<E>) -> Sent {
    Sent { key: envelope.key, to: envelope.to, real: false }
}

impl<M: Model> Worker<'_, M> {
    /// Drops the running event's sends that still stand from before, and cancels what it has not repeated.
    pub(super) fn reconcile(&mut self) {
        let Cancellation { withheld, running: (key, id), bytes, .. } = &mut self.cancellation;
        let (key, id) = (*key, *id);
        let Some(withheld) = withheld.get_mut(&id) else { return };
        self.effects.sends.retain(|sent| {
            let Some(place) = withheld.iter().rposition(|(_, old)| old.key == sent.key) else { return true };
            let (_, old) = withheld.remove(place);
            for (envelope, bytes) in [sent, &old].into_iter().zip(bytes.iter_mut()) {
                bytes.clear();
                wire::append(&(envelope.to, envelope.event), bytes);
            }
            let differs = bytes[0] != bytes[1];
            self.cancelled.extend(differs.then(|| anti(&old)));
            self.activity.spared += u64::from(!differs);
            differs
        });
        self.give_up(id, key);
        self.cancel_sends();
    }

    /// Cancels what an LP's undone event at `key` sent.
    pub(super) fn give_up(&mut self, id: LpId, key: Key) {
        let Some(withheld) = self.cancellation.withheld.get_mut(&id) else { return };
        self.cancelled.extend(withheld.extract_if(.., |(cause, _)| *cause == key).map(|(_, old)| anti(&old)));
        if withheld.is_empty() {
            self.cancellation.withheld.remove(&id);
        }
    }

    pub(super) fn give_all_up(&mut self) {
        while !self.cancellation.withheld.is_empty() {
            let withheld = self.cancellation.withheld.drain().flat_map(|(_, withheld)| withheld);
            self.cancelled.extend(withheld.map(|(_, old)| anti(&old)));
            self.cancel_sends();
        }
    }

    /// Keeps what a speculative event sent to other workers.
    pub(super) fn hold_back(&mut self, cause: &Envelope<M::Event>) {
        self.effects.sends.retain(|sent| {
            let Place::Port(port) = self.directory.find(sent.to) else { return true };
            let lookahead =
                if self.reach.host.contains(&sent.to.0) { self.reach.near } else { self.reach.far };
            let floor = Key::at(Time(sent.key.time().0 - lookahead.0)).max(cause.key);
            let cause = self.lps[self.reach.index(cause.to)].mark;
            self.cancellation.held.push(Held { cause, floor, port, envelope: *sent });
            false
        });
    }

    /// Sends what the events before `bound` held back.
    pub(super) fn release(&mut self, bound: Key) {
        self.cancellation.held.retain(|Held { cause, port, envelope, .. }| {
            let step = self.history.step(*cause).expect("the cause is not yet a fossil");
            if step.fate != Fate::Undone && step.envelope.key < bound {
                self.outbox.push_event(*port as usize, envelope);
                self.sent.note(envelope.key, !self.reach.host.contains(&envelope.to.0));
                self.pace.should_flush = true;
            }
            step.fate != Fate::Undone && step.envelope.key >= bound
        });
    }
}
