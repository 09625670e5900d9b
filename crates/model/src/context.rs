//! What a handler can see and do.

use serde::{Deserialize, Serialize};

use crate::{Deferred, Envelope, Event, FastPath, Hints, Key, LpId, Model, Portable, Random, Time};

/// A handler's view of the simulation: the time, its own identity, and the means to act.
pub struct Context<'a, M: Model> {
    me: LpId,
    key: Key,
    counters: &'a mut Counters,
    hints: &'a Hints,
    effects: &'a mut Effects<M>,
}

impl<'a, M: Model> Context<'a, M> {
    /// For engines: the context of the event at `key`, or of the LP's start at [`Key::ZERO`].
    #[inline]
    pub fn new(me: LpId, key: Key, counters: &'a mut Counters, effects: &'a mut Effects<M>) -> Self {
        Self::with_hints(me, key, counters, &Hints::NONE, effects)
    }

    /// For engines: the same, while the [`FastPath`] is on.
    #[inline(always)]
    pub fn with_hints(
        me: LpId,
        key: Key,
        counters: &'a mut Counters,
        hints: &'a Hints,
        effects: &'a mut Effects<M>,
    ) -> Self {
        Self { me, key, counters, hints, effects }
    }

    /// The LP at which the event happens.
    #[inline]
    pub fn me(&self) -> LpId {
        self.me
    }

    /// The event's time.
    #[inline]
    pub fn now(&self) -> Time {
        self.key.time()
    }

    /// The LP that sent the event.
    #[inline(always)]
    pub fn sender(&self) -> LpId {
        self.key.sender()
    }

    /// This LP's own random numbers.
    #[inline]
    pub fn random(&mut self) -> &mut Random {
        &mut self.counters.random
    }

    /// Makes `event` happen at `to`, `delay` from now.
    ///
    /// With no delay, it happens at this same time, after all events that were scheduled for this
    /// time from an earlier one.
    #[inline(always)]
    pub fn send(&mut self, to: LpId, delay: Time, event: M::Event) {
        let Some(key) = self.routine_key(to, delay) else { return self.send_with_care(to, delay, event) };
        let fast_path = &mut self.effects.fast_path;
        let list = usize::from(fast_path.block.holds(to));
        match event.to_passive().filter(|_| fast_path.defers) {
            Some(event) => fast_path.passive[list].push(Envelope { key, to, event }),
            None => fast_path.events[list].push(Envelope { key, to, event }),
        }
    }

    /// Issues the next key, if the send may take the fast path.
    #[inline(always)]
    fn routine_key(&mut self, to: LpId, delay: Time) -> Option<Key> {
        let (fast_path, count) = (&self.effects.fast_path, self.counters.issued);
        if to.0 >= self.effects.lps || delay < fast_path.lookaheads[self.hints.neighbours.closeness(to)] {
            return None;
        }
        let key = Key::routine(self.key.time(), delay, fast_path.times, self.me, count)?;
        self.counters.issued = count + 1;
        Some(key)
    }

    #[inline(always)]
    fn send_with_care(&mut self, to: LpId, delay: Time, event: M::Event) {
        std::hint::cold_path();
        let key = self.counters.issue_key(self.key, delay, [self.me, to], self.effects.lps);
        self.effects.needs_attention = true;
        self.effects.sends.push(Envelope { key, to, event });
    }

    /// Makes `event` happen at this LP, `delay` from now.
    #[inline(always)]
    pub fn schedule(&mut self, delay: Time, event: M::Event) {
        let (fast_path, count) = (&mut self.effects.fast_path, self.counters.issued);
        let Some(key) = Key::routine(self.key.time(), delay, fast_path.times, self.me, count) else {
            return self.send_with_care(self.me, delay, event);
        };
        self.counters.issued = count + 1;
        fast_path.events[1].push(Envelope { key, to: self.me, event });
    }

    /// As [`Self::schedule`], for an event that may be due after the run has ended, such as a fault.
    /// It leaves the keys of the events that the LP sends alone, so that if it never happens, the run is the
    /// very run that it would have been without it.
    pub fn plan(&mut self, delay: Time, event: M::Event) {
        let key = self.key.planned_successor(delay, self.me, self.counters.issued / ONE_PLAN);
        let issued = self.counters.issued.checked_add(ONE_PLAN);
        self.counters.issued = issued.expect("an LP may plan 16 million events at most: schedule the rest");
        self.effects.needs_attention = true;
        self.effects.sends.push(Envelope { key, to: self.me, event });
    }

    /// Notes a measurement. It reaches [`Model::tally`] only if this event is committed.
    #[inline]
    pub fn observe(&mut self, observation: M::Observation) {
        self.effects.needs_attention = true;
        self.effects.observations.push(observation);
    }

    /// Has `absorb` make every [passive](Event::to_passive) event happen that is earlier than this one, and that the
    /// engine has deferred. It must do what [`Model::absorb`] does. In a sequential run there are none.
    #[inline]
    pub fn catch_up(&mut self, mut absorb: impl FnMut(u32)) {
        if self.hints.deferred == Deferred::NONE {
            return;
        }
        (self.effects.needs_attention, self.effects.fast_path.has_caught_up) = (true, true);
        self.effects.fast_path.deferred.take_if(self.hints.deferred, |envelope| {
            let is_overdue = envelope.key < self.key;
            if is_overdue {
                absorb(envelope.event);
            }
            is_overdue
        });
    }
}

/// For engines: the part of an LP's state that the [`Context`] keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
pub struct Counters {
    random: Random,
    /// The count of the LP's sends, and above it that of its plans, in units of [`ONE_PLAN`].
    issued: u64,
}

/// More than the most events that a [`Key`] lets one LP send.
const ONE_PLAN: u64 = 1 << 40;

impl Counters {
    /// The counters of an LP that has yet to start.
    pub fn new(seed: u64, lp: LpId) -> Self {
        Self { random: Random::new(seed, lp.0.into()), issued: 0 }
    }

    /// The key of the next event that `from` sends, in a model of so many `lps`.
    #[inline(never)]
    fn issue_key(&mut self, cause: Key, delay: Time, [from, to]: [LpId; 2], lps: u32) -> Key {
        assert!(to.0 < lps, "an event was sent to LP {}, which does not exist", to.0);
        let key = cause.successor(delay, from, self.issued % ONE_PLAN);
        self.issued += 1;
        key
    }

    /// How many events the LP has sent. The count wraps round.
    pub fn sent(&self) -> u32 {
        self.issued as u32
    }
}

/// For engines: what a handler did besides changing its state.
pub struct Effects<M: Model> {
    /// The events it sent, in order.
    pub sends: Vec<Envelope<M::Event>>,
    /// What it observed, in order.
    pub observations: Vec<M::Observation>,
    /// It is off unless the engine turns it on.
    pub fast_path: FastPath<M::Event>,
    /// Set by all that a handler does outside the fast path.
    pub needs_attention: bool,
    lps: u32,
}

impl<M: Model> Effects<M> {
    /// No effects yet, in a model of `lps` LPs.
    pub fn new(lps: u32) -> Self {
        Self {
            sends: Vec::new(),
            observations: Vec::new(),
            fast_path: FastPath::default(),
            needs_attention: false,
            lps,
        }
    }

    /// Forgets them all.
    #[inline]
    pub fn clear(&mut self) {
        self.sends.clear();
        self.observations.clear();
    }
}
