//! Passive events, such as credits: those that nearly always only change a counter.
//!
//! They wait in buckets of their own, in a third of the room, and are never sorted. When their bucket's batch
//! begins, each that the model [can defer](Model::can_defer) is held back, and it is [absorbed](Model::absorb)
//! when the batch ends. A handler that needs to know exactly [catches up](warpsim_model::Context::catch_up)
//! first. A passive event that can't be deferred is *promoted*: it goes into the calendar, like any other.
//!
//! Only safe events send passive events this way, so none is ever cancelled.

use warpsim_model::{Deferred, Effects, Envelope, Event, Key, LpId, Model, Time};

use super::calendar::{Buckets, RING};
use super::{Lp, Turn};
use crate::Totals;

/// A block's pending passive events.
pub(super) struct PassiveQueue {
    buckets: Option<Buckets<u32>>,
    /// The first bucket of the ring. A bucket is `1 << shift` picoseconds long.
    first: u64,
    shift: u32,
}

impl PassiveQueue {
    pub fn new() -> Self {
        Self { buckets: None, first: 0, shift: 0 }
    }

    /// Adds events, and shows `reject` those that are outside the ring.
    #[inline]
    pub fn extend(&mut self, events: &[Envelope<u32>], mut reject: impl FnMut(&Envelope<u32>)) {
        if events.is_empty() {
            return;
        }
        let (first, shift, buckets) = (self.first, self.shift, self.buckets.get_or_insert_with(Buckets::new));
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

    /// Takes out the events before `limit`, which `read` is shown in no order.
    #[inline]
    fn take_before(
        &mut self,
        limit: Key,
        later: &mut Vec<Envelope<u32>>,
        mut read: impl FnMut(&Envelope<u32>),
    ) {
        let last = limit.time().0 >> self.shift;
        while let Some(buckets) = &mut self.buckets
            && let Some(bucket) = buckets.first_from(self.first)
            && Key::at(Time(bucket << self.shift)) < limit
        {
            if bucket < last {
                buckets.take(bucket, |_, page| page.iter().for_each(&mut read));
                continue;
            }
            buckets.take(bucket, |_, page| {
                page.iter().for_each(|envelope| {
                    if envelope.key < limit { read(envelope) } else { later.push(*envelope) }
                });
            });
            later.drain(..).for_each(|envelope| buckets.push(bucket, &envelope));
            break;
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
        if !self.worker.effects.fast_path.defers {
            return;
        }
        self.follow_calendar();
        let (model, block, worker) = (self.model, &mut *self.block, &mut *self.worker);
        let (first_lp, lps, deferred) =
            (block.ids.start, &mut block.lps[..], &mut worker.effects.fast_path.deferred);
        block.passive.take_before(limit, &mut worker.spare_passive, |envelope| {
            let lp = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize];
            if !lp.has_history() & model.can_defer(&lp.process.state, envelope.event) {
                let next = std::mem::replace(&mut lp.hints.deferred, deferred.len() as u32);
                deferred.push(Deferred { envelope: *envelope, next, is_pending: true });
            } else {
                block.calendar.push(envelope.map(M::Event::from_passive));
            }
        });
    }

    /// Ends a batch: makes the events that were held back happen.
    #[inline(never)]
    pub(super) fn absorb_deferred_events(&mut self) {
        let (model, first_lp, lps) = (self.model, self.block.ids.start, &mut self.block.lps[..]);
        let (deferred, mut totals) = (&mut self.worker.effects.fast_path.deferred, self.worker.ledger.totals);
        for Deferred { envelope, is_pending, .. } in deferred.iter() {
            let lp = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize];
            lp.hints.deferred = Deferred::END;
            totals.count_passive::<M::Event>(envelope);
            if *is_pending {
                model.absorb(&mut lp.process.state, envelope.event);
            }
        }
        let events = deferred.len();
        deferred.clear();
        self.worker.ledger.totals = totals;
        self.note_safe(events);
    }

    /// Makes an LP's state exact as of `key`, and promotes what is deferred beyond that.
    pub(super) fn stop_deferring(&mut self, id: LpId, key: Key) {
        let (index, block, worker) = (self.block.index(id), &mut *self.block, &mut *self.worker);
        let lp = &mut block.lps[index];
        Deferred::for_each(&mut worker.effects.fast_path.deferred, lp.hints.deferred, |deferred| {
            if deferred.envelope.key < key {
                deferred.is_pending = false;
                self.model.absorb(&mut lp.process.state, deferred.envelope.event);
            } else {
                block.calendar.push(promote(deferred, &mut worker.ledger.totals));
            }
        });
    }

    /// Promotes all passive events before `limit`, so that they may run on speculation.
    pub(super) fn promote_passive_events(&mut self, limit: Key) {
        let block = &mut *self.block;
        block.passive.take_before(limit, &mut self.worker.spare_passive, |envelope| {
            block.calendar.push(envelope.map(M::Event::from_passive));
        });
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
    Deferred::for_each(&mut effects.fast_path.deferred, lp.hints.deferred, |deferred| {
        if !model.can_defer(&lp.process.state, deferred.envelope.event) {
            soonest = soonest.min(deferred.envelope.key.time());
            effects.sends.push(promote(deferred, totals));
        }
    });
    soonest
}

/// It will be counted when it runs, and when its batch ends too, so it is taken off the totals once.
fn promote<E: Event>(deferred: &mut Deferred, totals: &mut Totals) -> Envelope<E> {
    deferred.is_pending = false;
    totals.uncount_passive::<E>(&deferred.envelope);
    deferred.envelope.map(E::from_passive)
}
