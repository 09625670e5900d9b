//! What a handler changes besides its LP's state.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Neighbours, Quantum};
use crate::{Envelope, Impossible, Key, LpId, Model, Portable, Random, Time};

/// What a handler did besides changing its state.
pub struct Effects<M: Model> {
    /// The events that it sent, in order, but for those that went straight into the lanes of a [`Quantum`].
    pub sends: Vec<Envelope<M::Event>>,
    /// While the engine [advances](crate::Advance) LPs: the end of their stretch of time, and otherwise zero.
    pub advancing_until: Time,
    /// Whether such a call is running. It is many events at once, so it notes when each of the `sends` was made, and whether any
    /// is due before that end.
    pub is_advancing: bool,
    pub departures: Vec<Time>,
    pub is_interrupted: bool,
    /// What it observed, in order, if that is to be kept.
    pub observations: Vec<M::Observation>,
    /// Whether observations are kept, besides being tallied at once.
    pub keeps_observations: bool,
    /// Whether they are those of the sequential run, to which all others are held.
    pub is_reference: bool,
    /// It takes no sends unless the engine opens it.
    pub quantum: Quantum<M::Event>,
    pub(crate) lps: u32,
}

impl<M: Model> Effects<M> {
    /// No effects yet, in a model of `lps` LPs.
    pub fn new(lps: u32) -> Self {
        let (sends, observations) = (Vec::new(), Vec::new());
        Self {
            sends,
            advancing_until: Time::ZERO,
            is_advancing: false,
            departures: Vec::new(),
            is_interrupted: false,
            observations,
            keeps_observations: false,
            is_reference: false,
            quantum: Quantum::default(),
            lps,
        }
    }

    /// Takes a send that is not routine, and that is made `now`.
    #[inline]
    pub(crate) fn send(&mut self, now: Time, envelope: Envelope<M::Event>) {
        self.quantum.needs_attention = true;
        self.sends.push(envelope);
        if self.is_advancing {
            self.departures.push(now);
            self.is_interrupted |= envelope.key.time() < self.advancing_until;
        }
    }

    /// Forgets them all.
    #[inline]
    pub fn clear(&mut self) {
        self.sends.clear();
        self.observations.clear();
    }

    /// Also frees their memory, and leaves the same bytes after any call that was made outside a quantum.
    pub fn wipe(&mut self) {
        (self.sends, self.observations) = (Vec::new(), Vec::new());
        self.quantum.needs_attention = false;
        self.quantum.buckets.events.wipe_landing();
    }
}

/// The part of an LP's state that its [`Context`](crate::Context) keeps.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable,
)]
#[repr(C)]
pub struct Counters {
    pub(crate) random: Random,
    /// The count of the LP's sends.
    pub(crate) issued: u64,
    pub(crate) neighbours: Neighbours,
    planned: u32,
    /// One more than the highest number under which it has planned an event.
    numbered: u32,
}

impl Counters {
    /// The counters of an LP that has yet to start.
    pub fn new(seed: u64, lp: LpId, neighbours: Neighbours) -> Self {
        Self { random: Random::new(seed, lp.0.into()), issued: 0, neighbours, planned: 0, numbered: 0 }
    }

    /// The key of the event that `sender` has just sent, `delay` after its `cause`.
    #[inline]
    pub(crate) fn last_key(&self, cause: Key, delay: Time, sender: LpId) -> Key {
        cause.successor(delay, sender, self.issued - 1)
    }

    /// The key of the next event that it plans.
    pub(crate) fn issue_planned_key(&mut self, cause: Key, delay: Time, sender: LpId) -> Key {
        if self.planned >= 1 << 24 {
            Impossible::limit(format_args!("{} planned events at one LP", 1 << 24)).raise();
        }
        self.planned += 1;
        cause.planned_successor(delay, sender, u64::from(self.planned - 1))
    }

    /// Takes note of the number of a planned event, and says whether it is above all earlier ones.
    pub(crate) fn note_number(&mut self, number: u32) -> bool {
        let is_highest = number >= self.numbered;
        self.numbered = self.numbered.max(number + 1);
        is_highest
    }

    /// Makes these the counters of an LP that started with `new` ones in place of the `old`. It returns false if that
    /// would have changed the random numbers that it has drawn since, or the keys of the events that it has sent.
    pub fn rebase(&mut self, old: &Self, new: &Self) -> bool {
        fn rebase<T: Copy + PartialEq>(now: &mut T, old: T, new: T) -> bool {
            let is_unused = *now == old;
            *now = if is_unused { new } else { *now };
            is_unused || old == new
        }
        rebase(&mut self.random, old.random, new.random)
            && rebase(&mut self.issued, old.issued, new.issued)
            && rebase(&mut self.planned, old.planned, new.planned)
            && rebase(&mut self.numbered, old.numbered, new.numbered)
    }

    /// Whether the LP has drawn as many random numbers as with the `other` counters.
    pub fn has_drawn_as(&self, other: &Self) -> bool {
        self.random == other.random
    }

    /// How many events the LP has sent. The count wraps round.
    pub fn sent(&self) -> u32 {
        self.issued as u32
    }
}
