//! What a handler can see and do.

use std::cell::Cell;
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::kernel::{
    Counters, Effects, LazyKey, STAGES, TRAP, UNFILED, credit_event, packet_event, stage_of,
};
use crate::{
    Credit, Envelope, Event, Header, Key, LpId, Model, Moment, Output, PORTS, Portable, Random, Time, Wires,
};

/// A handler's view of the simulation: the time, its own identity, and the means to act.
pub struct Context<'a, M: Model> {
    me: LpId,
    pub(crate) key: Key,
    pub(crate) counters: &'a mut Counters,
    pub(crate) model: &'a M,
    pub(crate) effects: &'a mut Effects<M>,
    output: &'a mut Output<M::Statistics>,
}

/// One LP's way to another, by which it [sends](Context::send_over) a little faster. It belongs in the state of the LP
/// that [made](Context::link_to) it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoBytes, FromBytes, Immutable, Portable)]
#[repr(transparent)]
pub struct Link(u32);

impl Link {
    /// Above the LP is a bit for its [stage](crate::kernel::Places), and then two for the link's [class](crate::kernel::Neighbours::class).
    const STAGE_SHIFT: u32 = u32::BITS - 3;
    const CLASS_SHIFT: u32 = u32::BITS - 2;

    /// The LP that it leads to.
    #[inline(always)]
    pub fn lp(self) -> LpId {
        LpId(self.0 % LpId::LIMIT)
    }

    /// Its class times [`STAGES`], plus its stage.
    #[inline(always)]
    pub(crate) fn kind(self) -> usize {
        (self.0 >> Self::STAGE_SHIFT) as usize
    }

    #[inline(always)]
    pub(crate) fn stage(self) -> usize {
        self.kind() % STAGES
    }
}

/// What an engine brings to every call of a handler.
pub struct Call<'a, M: Model> {
    /// The model.
    pub model: &'a M,
    /// Takes what the handler sends.
    pub effects: &'a mut Effects<M>,
    /// Takes what it observes. An engine that speculates gives one that it throws away.
    pub output: &'a mut Output<M::Statistics>,
}

/// The context of the event at `key`, or of the LP's start at [`Key::ZERO`].
#[inline(always)]
pub fn context<'a, M: Model>(
    call: &'a mut Call<M>,
    me: LpId,
    key: Key,
    counters: &'a mut Counters,
) -> Context<'a, M> {
    Context { me, key, counters, model: call.model, effects: call.effects, output: call.output }
}

impl<M: Model> Context<'_, M> {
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

    /// The LP that sent the event. A call of [`Advance`](crate::Advance) has none.
    #[inline(always)]
    pub fn sender(&self) -> LpId {
        assert!(!self.effects.is_advancing, "`advance` has no sender: ask `Model::far_end`");
        self.key.sender(self.model)
    }

    /// Whether this LP sent the event to itself. It is quicker than asking for the [sender](Self::sender).
    #[inline(always)]
    pub fn is_own(&self) -> bool {
        !self.key.is_on_link() && self.key.owner(self.model) == self.me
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
        // Elsewhere the stage makes no difference, and asking for it would miss the cache.
        let is_staged = self.effects.quantum.block.holds(to);
        self.send_over(self.link(to, is_staged), delay, || event);
    }

    /// The same `delay`, or a picosecond in place of none once 4,000 events in a row have taken no time. A run ends
    /// with status 1 if more than 4,095 do, so use it where such a chain can be that long, and is sure to end.
    #[inline(always)]
    pub fn within_step_limit(&self, delay: Time) -> Time {
        if delay == Time::ZERO && self.key.is_nearly_too_deep() {
            std::hint::cold_path();
            return Time(1);
        }
        delay
    }

    /// Works out once what [`Self::send`] does each time, for an LP that is sent many events.
    #[inline(always)]
    pub fn link_to(&self, to: LpId) -> Link {
        self.link(to, true)
    }

    #[inline(always)]
    fn link(&self, to: LpId, is_staged: bool) -> Link {
        assert!(to.0 < self.effects.lps, "an event was sent to LP {}, which does not exist", { to.0 });
        let (class, stage) = (
            self.counters.neighbours.class(self.model, self.me, to),
            if is_staged { stage_of(self.model, to) } else { 0 },
        );
        Link((class as u32) << Link::CLASS_SHIFT | (stage as u32) << Link::STAGE_SHIFT | to.0)
    }

    /// As [`Self::send`], to the LP that a link leads to. The `event` is made last, so that it is written straight to its place.
    #[inline(always)]
    pub fn send_over(&mut self, link: Link, delay: Time, event: impl FnOnce() -> M::Event) {
        let is_routine = self.effects.quantum.is_routine(delay, link);
        self.post((link.lp(), link.stage()), delay, event, is_routine);
    }

    /// Makes `event` happen at this LP, `delay` from now.
    #[inline(always)]
    pub fn schedule(&mut self, delay: Time, event: M::Event) {
        let (time, quantum) = (Time(self.now().0.wrapping_add(delay.0)), &mut self.effects.quantum);
        if let Some(number) = event.as_alarm()
            && time < quantum.alarms_before
            && time > self.key.time()
            && quantum.alarm.is_none()
            && Key::is_routine(self.counters.issued)
        {
            let key = Key::routine(time, self.me, self.counters.issued);
            quantum.alarm = Some(Envelope { key, to: self.me, event: number });
            self.counters.issued += 1;
            return;
        }
        let is_routine = quantum.is_routine_at(time);
        self.post((self.me, stage_of(self.model, self.me)), delay, || event, is_routine);
    }

    /// Has the handler called with `event` at a later `time`, at which the LP has work of its own to do.
    ///
    /// Such a *wake-up* keeps the run going, but is not counted and is no part of the digest. An LP that is being
    /// [advanced](crate::Advance) past that time gets none, and which others it gets depends on how its calls were split. So one
    /// that finds nothing due must change nothing. And once an LP has asked for one, it must have work at that time or
    /// later, or else ask for a later one however it is run: the last of all ends the run.
    ///
    /// An LP may ask for several at one time. They come in the order of their events' serialised bytes.
    #[inline(always)]
    pub fn wake_at(&mut self, time: Time, event: M::Event) {
        assert!(time > self.now(), "a wake-up must be later than the event that asks for it");
        if time < self.effects.advancing_until {
            return;
        }
        let envelope = Envelope { key: Key::wake_up(time, self.me), to: self.me, event };
        let quantum = &mut self.effects.quantum;
        if !quantum.is_routine_at(time) {
            return self.effects.send(self.key.time(), envelope);
        }
        let list = quantum.list_for((self.me, stage_of(self.model, self.me)), time);
        quantum.buckets.push(select_unpredictable(time < quantum.filed_before, list, UNFILED), || envelope);
    }

    /// Moves the clock of a call of [`Advance`](crate::Advance) to the time of a packet, or of some work.
    #[inline(always)]
    pub fn set_time(&mut self, time: Time) {
        self.key = self.key.moved_to(time);
    }

    /// Whether such a call has sent an event that is due before the engine's stretch of time ends.
    #[inline(always)]
    pub fn is_interrupted(&self) -> bool {
        self.effects.is_interrupted
    }

    /// Whether this is the sequential run. A handler that has a shortcut of its own then takes the long way, to the same state.
    #[doc(hidden)]
    #[inline(always)]
    pub fn is_reference(&self) -> bool {
        self.effects.is_reference
    }

    /// What a [hop](crate::FastPaths::hop) is given.
    #[inline(always)]
    pub fn wires(&mut self) -> Wires<'_, M> {
        crate::kernel::wires(self.key, self.effects)
    }

    /// The event's place among those of its instant.
    #[inline(always)]
    pub fn moment(&self) -> Moment<'_> {
        Moment { now: LazyKey::of(self.key), early: &self.effects.quantum.early }
    }

    /// As [`Wires::send_packet`], for any port and any delay.
    #[inline(always)]
    pub fn send_packet(
        &mut self,
        link: Link,
        port: u16,
        delay: Time,
        header: &Header,
        amend: impl FnOnce(&mut Header),
    ) {
        if port < PORTS && delay > Time::ZERO {
            return self.wires().send_packet(link, port, delay, header, amend);
        }
        std::hint::cold_path();
        let mut header = *header;
        amend(&mut header);
        self.send_unusual_packet(link, delay, packet_event(port, &header));
    }

    #[inline(never)]
    fn send_unusual_packet(&mut self, link: Link, delay: Time, event: M::Event) {
        self.send_over(link, self.within_step_limit(delay), || event);
    }

    /// As [`Self::send_over`], for [a credit](crate::Event::from_credit) that can't be [numbered](Wires::return_credit).
    #[inline]
    pub fn send_credit(&mut self, link: Link, delay: Time, credit: Credit) {
        self.send_over(link, delay, || credit_event(credit));
    }

    /// The key that it writes is right only for a send that is [routine](crate::kernel::Quantum). Any other is mended afterwards.
    #[inline(always)]
    fn post(
        &mut self,
        (to, stage): (LpId, usize),
        delay: Time,
        event: impl FnOnce() -> M::Event,
        is_routine: bool,
    ) {
        let count = self.counters.issued;
        self.counters.issued = count + 1;
        let key = Key::routine(Time(self.key.time().0.wrapping_add(delay.0)), self.me, count);
        let key = self.in_tie_order(key, to);
        let quantum = &mut self.effects.quantum;
        let list = if is_routine && Key::is_routine(count) {
            let list = quantum.list_for((to, stage), key.time());
            select_unpredictable(key.time() < quantum.filed_before, list, UNFILED)
        } else {
            std::hint::cold_path();
            TRAP
        };
        if quantum.buckets.events.write(list, || Envelope { key, to, event: event() }, |_| {}) {
            std::hint::cold_path();
            self.follow_up(list);
        }
    }

    /// The `key` of an event that it sends `to` an LP, as the model would have it.
    #[inline(always)]
    fn in_tie_order(&self, key: Key, to: LpId) -> Key {
        match self.model.tie_order() {
            None => key,
            Some(order) => {
                std::hint::cold_path();
                key.in_order(order, [self.me, to], self.key)
            }
        }
    }

    /// Follows a write that has filled a page, or that was not routine.
    #[inline(never)]
    fn follow_up(&mut self, list: usize) {
        let Some(Envelope { key, to, event }) = self.effects.quantum.buckets.follow_write(list) else {
            return;
        };
        let delay = Time(key.time().0.wrapping_sub(self.now().0));
        let is_right =
            delay.0 as i64 > 0 && self.now().0 as i64 >= 0 && Key::is_routine(self.counters.issued);
        let key = if is_right {
            key
        } else {
            self.in_tie_order(self.counters.last_key(self.key, delay, self.me), to)
        };
        self.effects.send(self.now(), Envelope { key, to, event });
    }

    /// As [`Self::schedule`], for an event that may be due after the run has ended, such as a fault.
    /// It leaves the keys of the events that the LP sends alone, so that if it never happens, the run is the
    /// very run that it would have been without it.
    pub fn plan(&mut self, delay: Time, event: M::Event) {
        let key = self.counters.issue_planned_key(self.key, delay, self.me);
        let key = self.in_tie_order(key, self.me);
        self.effects.send(self.now(), Envelope { key, to: self.me, event });
    }

    /// As [`Self::plan`], with a `number` below 2²⁶ that the LP uses only once. The event's key then does not depend on
    /// what else the LP plans either. Those that are due at one time happen in the order of their numbers.
    ///
    /// [`Model::start`] may use numbers in any order. A handler's must be above all that its LP has used, since nothing
    /// else could show that no two events have one key. The run halts if it is not, or if two events would have one key.
    pub fn plan_numbered(&mut self, number: u32, delay: Time, event: M::Event) {
        let key = self.in_tie_order(self.key.numbered_successor(delay, self.me, number), self.me);
        let is_new_in_start =
            || self.key == Key::ZERO && self.effects.sends.iter().all(|sent| sent.key != key);
        assert!(
            self.counters.note_number(number) || is_new_in_start(),
            "`plan_numbered` was given {number}, but the LP has used that number or, in a handler, a higher one"
        );
        self.effects.send(self.now(), Envelope { key, to: self.me, event });
    }

    /// Notes a measurement. It counts, by way of [`Model::tally`], only if this event is committed.
    #[inline(always)]
    pub fn observe(&mut self, observation: M::Observation) {
        let blame = BlameTally;
        self.model.tally(observation, self.output);
        std::mem::forget(blame);
        if self.effects.keeps_observations {
            std::hint::cold_path();
            self.effects.observations.push(observation);
        }
    }
}

thread_local! {
    static TALLY_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// It is dropped only by a panic, and so costs nothing otherwise.
struct BlameTally;

impl Drop for BlameTally {
    fn drop(&mut self) {
        TALLY_PANICKED.set(true);
    }
}

/// Whether the panic that has just come out of a handler began in [`Model::tally`].
pub fn has_tally_panicked() -> bool {
    TALLY_PANICKED.take()
}
