//! Passive events, such as credits: those that nearly always only change a counter.
//!
//! They wait in buckets of their own, in a third of the room, and are never sorted. When their bucket's batch
//! begins, each that the model [can defer](Model::can_defer) is held back, and it is [absorbed](Model::absorb)
//! when the batch ends. A handler that needs to know exactly [catches up](warpsim_model::Context::catch_up)
//! first. A passive event that can't be deferred is *promoted*: it goes into the calendar, like any other.
//!
//! Only safe events send passive events this way, so none is ever cancelled. In thin rounds they do not, since
//! a second queue would then cost more than it saves.

use warpsim_model::{Deferred, Effects, Envelope, Event, Key, LpId, Model, Time};

use super::calendar::{Buckets, RING};
use super::{Lp, Turn};
use crate::Totals;
use crate::panics::hook;

/// A block's pending passive events.
pub(super) struct PassiveQueue {
    pub buckets: Option<Buckets<u32>>,
    /// The first bucket of the ring. A bucket is `1 << shift` picoseconds long.
    first: u64,
    shift: u32,
}

impl PassiveQueue {
    /// A model with no passive events needs no buckets.
    pub fn new(is_used: bool) -> Self {
        Self { buckets: is_used.then(Buckets::new), first: 0, shift: 0 }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.buckets.as_ref().is_none_or(Buckets::is_empty)
    }

    /// Adds events, and shows `reject` those that are outside the ring.
    #[inline]
    pub fn extend(&mut self, events: &[Envelope<u32>], mut reject: impl FnMut(&Envelope<u32>)) {
        let (first, shift, Some(buckets)) = (self.first, self.shift, &mut self.buckets) else {
            return events.iter().for_each(reject);
        };
        for envelope in events {
            let bucket = envelope.key.time().0 >> shift;
            if bucket >= first && bucket - first < RING {
                buckets.push(bucket, envelope)
            } else {
                reject(envelope)
            }
        }
    }

    /// Where the first bucket ends that has an event, if it has one before `limit`.
    #[inline]
    pub fn first_bucket(&self, limit: Key) -> Option<Key> {
        let buckets = self.buckets.as_ref()?;
        let bucket = buckets.first_from(self.first)?;
        let end = super::calendar::end_of(bucket, self.shift);
        let is_due = || buckets.events(bucket).any(|envelope| envelope.key < limit);
        (end <= limit || (Key::at(Time(bucket << self.shift)) < limit && is_due())).then_some(end)
    }

    /// Moves the events before `limit` to `due`, in no order.
    #[inline]
    fn take_before(&mut self, limit: Key, due: &mut Vec<Envelope<u32>>) {
        let last = limit.time().0 >> self.shift;
        while let Some(buckets) = &mut self.buckets
            && let Some(bucket) = buckets.first_from(self.first)
            && Key::at(Time(bucket << self.shift)) < limit
        {
            let start = due.len();
            buckets.take(bucket, |_, page| due.extend_from_slice(page));
            if bucket == last {
                due.extract_if(start.., |envelope| envelope.key >= limit)
                    .for_each(|late| buckets.push(bucket, &late));
                break;
            }
        }
        self.first = self.first.max(last);
    }

    pub fn earliest(&self) -> Key {
        let events =
            self.buckets.as_ref().and_then(|buckets| Some(buckets.events(buckets.first_from(self.first)?)));
        events.into_iter().flatten().map(|envelope| envelope.key).min().unwrap_or(Key::MAX)
    }

    /// All the events, in no order.
    pub fn events(&self) -> impl Iterator<Item = &Envelope<u32>> {
        self.buckets.iter().flat_map(|buckets| (0..RING).flat_map(|bucket| buckets.events(bucket)))
    }
}

impl<M: Model> Turn<'_, M> {
    /// Holds back the passive events before `limit`, or else promotes them.
    #[inline(never)]
    pub(super) fn defer_passive_events(&mut self, limit: Key) {
        self.follow_calendar();
        let (block, Deferred { events, links }) =
            (&mut *self.block, &mut self.worker.effects.fast_path.deferred);
        block.passive.take_before(limit, events);
        let (model, first_lp, lps) = (self.model, block.ids.start, &mut block.lps[..]);
        let index = |envelope: &Envelope<u32>| envelope.to.0.wrapping_sub(first_lp) as usize;
        // With no branch in this loop, the processor waits for many LPs at once.
        let link = |(envelope, place)| std::mem::replace(&mut lps[index(envelope)].hints.deferred, place);
        links.extend(events.iter().zip(0..u32::MAX).map(link));
        for (envelope, link) in events.iter().zip(links) {
            let lp = &lps[index(envelope)];
            if lp.has_history() || !hook("`can_defer`", || model.can_defer(&lp.process.state, envelope.event))
            {
                std::hint::cold_path();
                *link += Deferred::TAKEN;
                block.calendar.push(promote(envelope, &mut self.worker.ledger.totals));
            }
        }
    }

    /// Ends a batch: makes the events that were held back happen, and counts them.
    #[inline(never)]
    pub(super) fn absorb_deferred_events(&mut self) {
        let (model, first_lp, lps) = (self.model, self.block.ids.start, &mut self.block.lps[..]);
        let Deferred { events, links } = &mut self.worker.effects.fast_path.deferred;
        let mut totals = self.worker.ledger.totals;
        for (envelope, &link) in events.iter().zip(&*links) {
            let lp = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize];
            lp.hints.deferred = Deferred::NONE;
            if link < Deferred::TAKEN {
                hook("`absorb`", || model.absorb(&mut lp.process.state, envelope.event));
            }
            totals.count_passive(envelope);
        }
        self.worker.ledger.totals = totals;
        let count = events.len();
        events.clear();
        links.clear();
        self.note_safe(count);
    }

    /// Makes an LP's state exact as of `key`, and promotes what is deferred beyond that.
    pub(super) fn stop_deferring(&mut self, id: LpId, key: Key) {
        let (index, block, worker) = (self.block.index(id), &mut *self.block, &mut *self.worker);
        let lp = &mut block.lps[index];
        worker.effects.fast_path.deferred.take_if(lp.hints.deferred, |envelope| {
            if envelope.key < key {
                hook("`absorb`", || self.model.absorb(&mut lp.process.state, envelope.event));
            } else {
                block.calendar.push(promote(envelope, &mut worker.ledger.totals));
            }
            true
        });
    }

    /// Promotes all passive events before `limit`, so that they may run on speculation.
    pub(super) fn promote_passive_events(&mut self, limit: Key) {
        let (block, events) = (&mut *self.block, &mut self.worker.effects.fast_path.deferred.events);
        block.passive.take_before(limit, events);
        events.drain(..).for_each(|envelope| block.calendar.push(envelope.map(M::Event::from_passive)));
    }

    /// Keeps the buckets as long as the calendar's. When those change, what is in these is promoted.
    fn follow_calendar(&mut self) {
        let shift = self.block.calendar.shift();
        if self.block.passive.shift != shift {
            self.promote_passive_events(Key::MAX);
            (self.block.passive.first, self.block.passive.shift) = (0, shift);
        }
    }
}

/// After a handler has caught up: promotes those of its LP's events that can no longer be deferred, by way of
/// its sends. Returns when the first of those is due.
pub(super) fn reconsider_deferred<M: Model>(
    model: &M,
    lp: &Lp<M>,
    effects: &mut Effects<M>,
    totals: &mut Totals,
) -> Time {
    let mut soonest = Time::MAX;
    effects.fast_path.deferred.take_if(lp.hints.deferred, |envelope| {
        let is_awaited = !hook("`can_defer`", || model.can_defer(&lp.process.state, envelope.event));
        if is_awaited {
            soonest = soonest.min(envelope.key.time());
            effects.sends.push(promote(envelope, totals));
        }
        is_awaited
    });
    soonest
}

/// It will be counted when it runs, and when its batch ends too, so it is taken off the totals once.
fn promote<E: Event>(envelope: &Envelope<u32>, totals: &mut Totals) -> Envelope<E> {
    let promoted = envelope.map(E::from_passive);
    totals.uncount(&promoted);
    promoted
}
