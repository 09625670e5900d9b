//! The priority queue of the [sequential](crate::sequential) engine.
//!
//! A heap of millions of events would miss the cache at every level, so events wait unsorted until their *tick* of about
//! a nanosecond comes. Those of the next few microseconds are on a timing wheel, and later ones in a map.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use serde::Serialize;
use warpsim_model::kernel::Envelope;
use warpsim_model::{Time, prefetch_at};

use crate::order::{Earliest, compare, sort_twins};

pub(super) const TICK_PS: u64 = 1024;
/// The ticks in one turn of the wheel.
const SLOTS: usize = 4096;
/// A slot's list is put aside when it has so many events, so that it is never copied to grow. No longer one is used again.
const PAGE: usize = 128;
/// The most empty lists that are kept, besides those that were emptied last.
const SPARE: usize = 512;

pub(super) struct EventQueue<E> {
    tick: u64,
    /// What had come for this tick when it began, the earliest last; and what has come since.
    sorted: Vec<Envelope<E>>,
    since: BinaryHeap<Earliest<E>>,
    /// By tick, modulo [`SLOTS`]: the events that were due within a turn when they came. There is a bit for each slot
    /// that has any.
    wheel: Box<[Vec<Envelope<E>>; SLOTS]>,
    occupied: [u64; SLOTS / 64],
    /// By slot: the lists that it has filled before.
    full: Box<[Vec<Vec<Envelope<E>>>; SLOTS]>,
    /// By tick: all other events.
    later: BTreeMap<u64, Vec<Envelope<E>>>,
    /// Empty lists. The last is used first, since it is still in the cache.
    spare: Vec<Vec<Envelope<E>>>,
}

impl<E: Serialize> EventQueue<E> {
    pub fn new() -> Self {
        Self {
            tick: 0,
            sorted: Vec::new(),
            since: BinaryHeap::new(),
            wheel: Box::new([const { Vec::new() }; SLOTS]),
            occupied: [0; SLOTS / 64],
            full: Box::new([const { Vec::new() }; SLOTS]),
            later: BTreeMap::new(),
            spare: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn push(&mut self, envelope: Envelope<E>) {
        let tick = envelope.key.time().0 / TICK_PS;
        if !(self.tick + 1..self.tick + SLOTS as u64).contains(&tick) {
            return self.push_off_wheel(tick, envelope);
        }
        let slot = tick as usize % SLOTS;
        let list = &mut self.wheel[slot];
        if list.is_empty() {
            *list = self.spare.pop().unwrap_or_default();
            self.occupied[slot / 64] |= 1 << (slot % 64);
        } else if list.len() == PAGE {
            self.full[slot].push(std::mem::replace(list, self.spare.pop().unwrap_or_default()));
            self.spare.last().inspect(|next| prefetch_at(next.as_ptr()));
        }
        list.push(envelope);
        prefetch_at(list.as_ptr_range().end.wrapping_add(2));
    }

    #[inline(never)]
    fn push_off_wheel(&mut self, tick: u64, envelope: Envelope<E>) {
        if tick == self.tick {
            self.since.push(Earliest(envelope));
        } else {
            assert!(tick > self.tick, "time went backwards");
            self.later.entry(tick).or_default().push(envelope);
        }
    }

    /// Takes the earliest event.
    #[inline(always)]
    pub fn pop(&mut self) -> Option<Envelope<E>> {
        if !self.since.is_empty() {
            return self.pop_from_either();
        }
        if self.sorted.is_empty() {
            self.begin_next_tick();
        }
        self.sorted.pop()
    }

    #[inline(never)]
    fn pop_from_either(&mut self) -> Option<Envelope<E>> {
        let Earliest(rival) = self.since.peek()?;
        self.sorted.pop_if(|first| compare(first, rival).is_lt()).or_else(|| Some(self.since.pop()?.0))
    }

    /// Sorts the events of the next tick that has any.
    #[inline(never)]
    fn begin_next_tick(&mut self) {
        let Some(tick) = self.next_tick() else { return };
        let (last, earlier) = self.take_tick(tick);
        let emptied = std::mem::replace(&mut self.sorted, last);
        self.recycle([emptied]);
        for mut list in earlier {
            self.sorted.append(&mut list);
            self.recycle([list]);
        }
        self.sorted.sort_unstable_by_key(|envelope| Reverse(envelope.key));
        sort_twins(&mut self.sorted);
    }

    /// Takes all events before `end`, in no particular order. That is where a later tick begins, and no event may come
    /// for a time before it afterwards.
    pub fn take_before(&mut self, end: Time) -> Vec<Vec<Envelope<E>>> {
        let since = self.since.drain().map(|it| it.0).collect();
        let mut lists = vec![std::mem::take(&mut self.sorted), since];
        while let Some(tick) = self.next_tick().filter(|&tick| tick < end.0 / TICK_PS) {
            let (last, earlier) = self.take_tick(tick);
            lists.extend(earlier.into_iter().chain([last]));
        }
        lists
    }

    /// Takes back lists whose events are no longer needed.
    pub fn recycle(&mut self, lists: impl IntoIterator<Item = Vec<Envelope<E>>>) {
        self.spare.truncate(SPARE);
        for mut list in lists.into_iter().filter(|list| (1..=PAGE).contains(&list.capacity())) {
            list.clear();
            self.spare.push(list);
        }
    }

    /// Moves on to the next tick that has events, and returns their lists: one, and any others.
    #[inline(always)]
    fn take_tick(&mut self, tick: u64) -> (Vec<Envelope<E>>, Vec<Vec<Envelope<E>>>) {
        // No event on the wheel is earlier, so whatever is in this slot is of this tick, and not of another turn.
        let slot = tick as usize % SLOTS;
        self.occupied[slot / 64] &= !(1 << (slot % 64));
        self.tick = tick;
        let (mut one, mut others) =
            (std::mem::take(&mut self.wheel[slot]), std::mem::take(&mut self.full[slot]));
        if let Some(later) = self.later.first_entry().filter(|entry| *entry.key() == tick) {
            others.extend(Some(std::mem::replace(&mut one, later.remove())).filter(|list| !list.is_empty()));
        }
        (one, others)
    }

    fn next_tick(&self) -> Option<u64> {
        self.next_on_wheel().into_iter().chain(self.later.keys().next().copied()).min()
    }

    fn next_on_wheel(&self) -> Option<u64> {
        let mut tick = self.tick + 1;
        while tick < self.tick + SLOTS as u64 {
            match self.occupied[tick as usize % SLOTS / 64] >> (tick % 64) {
                0 => tick += 64 - tick % 64,
                bits => return Some(tick + u64::from(bits.trailing_zeros())),
            }
        }
        None
    }

    /// For speed only: an event that will probably be taken after so many others.
    #[inline(always)]
    pub fn ahead(&self, places: usize) -> Option<&Envelope<E>> {
        self.sorted.iter().nth_back(places)
    }

    /// All its events, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Envelope<E>> {
        let lists = self.wheel.iter().chain(self.full.iter().flatten()).chain(self.later.values());
        lists.chain([&self.sorted]).flatten().chain(self.since.iter().map(|it| &it.0))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::kernel::Key;
    use warpsim_model::{LpId, Random};

    use super::*;

    #[test]
    fn it_agrees_with_an_ordered_set_whether_events_are_dense_or_many_turns_apart() {
        let mut random = Random::new(1, 0);
        for pending in [1, 3, 50, 5000] {
            let (mut queue, mut set, mut now) = (EventQueue::new(), BTreeSet::new(), 0);
            for _ in 0..50_000 {
                while set.len() < pending {
                    let turn = SLOTS as u64 * TICK_PS;
                    let delay = match random.below(3) {
                        0 => turn - 2 * TICK_PS + random.below(4 * TICK_PS),
                        _ => random.bits() >> (39 + random.below(25)),
                    };
                    let key = Key::at(Time(now + delay));
                    if set.insert(key) {
                        queue.push(Envelope { key, to: LpId(0), event: () });
                    }
                }
                let key = queue.pop().unwrap().key;
                assert!(Some(key) == set.pop_first());
                now = key.time().0;
            }
            assert_eq!(queue.iter().count(), set.len());
        }
    }
}
