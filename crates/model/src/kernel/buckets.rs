//! The buckets of a block's calendar: a ring of unsorted [lists](super::lists).
//!
//! A bucket has lists for each of two *stages*: the block's [switches](crate::Model::is_switch), and its other LPs.
//! A stage has one list of envelopes, and one for each kind of [narrow](super::narrow) event.

use std::num::NonZero;
use std::ops::Range;

use super::lists::{FILED, Lists, TRAP, UNFILED};
use super::{Arrival, Narrow, Refund, copy_fresh};
use crate::{Envelope, Event, Key, Time};

/// How many stages there are.
pub const STAGES: usize = 2;
/// How many buckets the ring holds. Bucket `b` shares its place with bucket `b + RING`.
pub const RING: u64 = (FILED / STAGES) as u64;

const WORDS: usize = FILED / 64;
const _: () = assert!(WORDS == u16::BITS as usize);

/// The number of a stage's lists in a bucket.
#[inline(always)]
pub fn list_of(bucket: u64, stage: usize) -> usize {
    (bucket % RING) as usize * STAGES + stage % STAGES
}

/// The numbers of both stages' lists in some buckets.
#[inline]
pub fn lists_of(buckets: Range<u64>) -> impl Iterator<Item = usize> + Clone {
    buckets.take(RING as usize).flat_map(|bucket| (0..STAGES).map(move |stage| list_of(bucket, stage)))
}

/// The ring.
pub struct Buckets<E: Copy> {
    /// Events of any kind.
    pub events: Lists<Envelope<E>, 16>,
    /// Packets.
    pub arrivals: Lists<Arrival, 48>,
    /// Credits.
    pub refunds: Lists<Refund, 84>,
    occupied: Box<Occupied>,
}

/// Which numbers have anything in one of their lists.
#[derive(Default)]
struct Occupied {
    /// A bit for each of the `words` that is not zero.
    summary: u16,
    words: [u64; WORDS],
}

impl Occupied {
    #[inline]
    fn set(&mut self, list: usize, is_occupied: bool) {
        if let Some(word) = self.words.get_mut(list / 64) {
            *word = *word & !(1 << (list % 64)) | u64::from(is_occupied) << (list % 64);
            self.summary = self.summary & !(1 << (list / 64)) | u16::from(*word != 0) << (list / 64);
        }
    }
}

/// What one or both stages of a bucket held.
pub struct Contents<E> {
    /// Events of any kind.
    pub events: Vec<Envelope<E>>,
    /// Packets.
    pub arrivals: Vec<Arrival>,
    /// Credits.
    pub refunds: Vec<Refund>,
}

impl<E> Contents<E> {
    /// Whether there is nothing of any kind.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.events.len() | self.arrivals.len() | self.refunds.len() == 0
    }
}

impl<E> Default for Contents<E> {
    fn default() -> Self {
        Self { events: Vec::new(), arrivals: Vec::new(), refunds: Vec::new() }
    }
}

/// An envelope or a narrow event, each of which has its own lists.
pub trait Item<E: Copy>: Copy {
    /// See [`Buckets::push_amended`].
    fn push(
        buckets: &mut Buckets<E>,
        list: usize,
        item: impl FnOnce() -> Self,
        amend: impl FnOnce(&mut Self),
    );
}

macro_rules! item {
    ($item:ty, $lists:ident) => {
        impl<E: Copy> Item<E> for $item {
            #[inline(always)]
            fn push(
                buckets: &mut Buckets<E>,
                list: usize,
                item: impl FnOnce() -> Self,
                amend: impl FnOnce(&mut Self),
            ) {
                if buckets.$lists.write(list, item, amend) {
                    make_room(&mut buckets.$lists, list, &mut buckets.occupied);
                }
            }
        }
    };
}

#[cold]
#[inline(never)]
fn make_room<T: Copy, const PAGE: usize>(
    lists: &mut Lists<T, PAGE>,
    list: usize,
    occupied: &mut Box<Occupied>,
) {
    if lists.make_room(list) {
        occupied.set(list, true);
    }
}

item!(Envelope<E>, events);
item!(Arrival, arrivals);
item!(Refund, refunds);

impl<E: Copy> Default for Buckets<E> {
    fn default() -> Self {
        let (events, arrivals, refunds) = Default::default();
        Self { events, arrivals, refunds, occupied: Box::default() }
    }
}

impl<E: Copy> Buckets<E> {
    /// Adds an item to its list of this number. It is made last, so that it is written straight to its place.
    #[inline(always)]
    pub fn push<T: Item<E>>(&mut self, list: usize, item: impl FnOnce() -> T) {
        self.push_amended(list, item, |_| {});
    }

    /// The same, and then amends it in its place. The compiler would take a copy that is amended first apart.
    #[inline(always)]
    pub(crate) fn push_amended<T: Item<E>>(
        &mut self,
        list: usize,
        item: impl FnOnce() -> T,
        amend: impl FnOnce(&mut T),
    ) {
        T::push(self, list, item, amend);
    }

    /// Follows a write of an envelope that has returned true. It returns the envelope if that went to the trap.
    #[inline(always)]
    pub(crate) fn follow_write(&mut self, list: usize) -> Option<Envelope<E>> {
        if list == TRAP {
            return Some(copy_fresh(self.events.take_trapped()));
        }
        make_room(&mut self.events, list, &mut self.occupied);
        None
    }

    /// The first bucket with anything among the [`RING`] that begin with `start`.
    #[inline]
    pub fn first_from(&self, start: u64) -> Option<u64> {
        let (Occupied { summary, words }, list) = (&*self.occupied, list_of(start, 0));
        let (word, ahead) = (list / 64, words[list / 64] >> (list % 64));
        let lists = match NonZero::new(ahead) {
            Some(ahead) => ahead.trailing_zeros() as usize,
            None => {
                let skipped = NonZero::new(summary.rotate_right(word as u32 + 1))?.trailing_zeros() as usize;
                let within = words[(word + 1 + skipped) % WORDS].trailing_zeros() as usize;
                64 * (1 + skipped) + within - list % 64
            }
        };
        start.checked_add((lists / STAGES) as u64)
    }

    /// Whether any list of this number has anything.
    #[inline]
    pub fn is_occupied(&self, list: usize) -> bool {
        self.occupied.words[list / 64] >> (list % 64) & 1 == 1
    }

    /// Whether a quantum has sent anything that it did not file.
    #[inline]
    pub fn has_unfiled(&self) -> bool {
        !self.are_empty(UNFILED)
    }

    #[inline]
    fn are_empty(&self, list: usize) -> bool {
        self.events.is_empty(list) && self.arrivals.is_empty(list) && self.refunds.is_empty(list)
    }

    /// Empties the lists of one number onto the ends of the `contents`.
    #[inline(always)]
    pub fn take(&mut self, list: usize, contents: &mut Contents<E>) {
        self.events.take_into(list, &mut contents.events);
        self.arrivals.take_into(list, &mut contents.arrivals);
        self.refunds.take_into(list, &mut contents.refunds);
        self.occupied.set(list, false);
    }

    /// How many items the lists of one number have.
    pub fn count(&self, list: usize) -> usize {
        self.events.pages(list).map(<[_]>::len).sum::<usize>()
            + self.arrivals.pages(list).map(<[_]>::len).sum::<usize>()
            + self.refunds.pages(list).map(<[_]>::len).sum::<usize>()
    }

    /// Moves the narrow events of one number, which have this `base`, to its list of envelopes.
    pub fn widen(&mut self, list: usize, base: Time)
    where
        E: Event,
    {
        let mut envelopes = Vec::new();
        self.arrivals.take(list, |page| envelopes.extend(page.iter().map(|arrival| arrival.widen(base))));
        self.refunds.take(list, |page| envelopes.extend(page.iter().map(|refund| refund.widen(base))));
        envelopes.into_iter().for_each(|envelope| self.push(list, || envelope));
    }

    /// Removes an envelope at `key` from a list, if there is one.
    pub fn remove(&mut self, list: usize, key: Key) -> Option<Envelope<E>> {
        let found = self.events.remove(list, |envelope| envelope.key == key);
        self.occupied.set(list, !self.are_empty(list));
        found
    }

    /// Brings some buckets into the cache.
    pub fn warm_up(&self, buckets: Range<u64>) {
        let lists = lists_of(buckets).filter(|&list| self.is_occupied(list));
        self.events.warm_up(lists.clone());
        self.arrivals.warm_up(lists.clone());
        self.refunds.warm_up(lists);
    }

    /// Starts to fetch the room for the next few items of some buckets.
    #[inline(never)]
    pub fn prefetch_room(&mut self, buckets: Range<u64>) {
        for list in lists_of(buckets.clone()).step_by(2 * STAGES).chain([UNFILED]) {
            self.events.prefetch_cursor(list);
            self.arrivals.prefetch_cursor(list);
            self.refunds.prefetch_cursor(list);
        }
        self.events.prefetch_spare();
        self.arrivals.prefetch_spare();
        self.refunds.prefetch_spare();
        for list in lists_of(buckets).filter(|&list| self.is_occupied(list)) {
            self.events.prefetch_room(list);
            self.arrivals.prefetch_room(list);
            self.refunds.prefetch_room(list);
        }
    }

    /// Keeps empty pages for so many items of each kind at most.
    #[inline]
    pub fn trim(&mut self, items: usize) {
        self.events.trim(items);
        self.arrivals.trim(items);
        self.refunds.trim(items);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{LpId, Random};

    #[test]
    fn the_trap_gets_no_page_whoever_pushes_to_it() {
        let mut buckets = Buckets::default();
        (0..40).for_each(|_| buckets.push(TRAP, || Envelope { key: Key::ZERO, to: LpId(0), event: () }));
        assert!(buckets.events.is_empty(TRAP));
    }

    #[test]
    fn the_first_bucket_is_found_from_anywhere_in_the_ring() {
        let (mut random, mut buckets) = (Random::new(1, 0), Buckets::default());
        let (mut start, mut expected) = (0, BTreeSet::new());
        for _ in 0..50_000 {
            if random.chance(0.4) {
                let (bucket, stage) = (start + random.below(RING), random.below(2) as usize);
                buckets.push(list_of(bucket, stage), || Envelope { key: Key::ZERO, to: LpId(0), event: () });
                expected.insert((bucket, stage));
            } else if let Some((bucket, stage)) = expected.pop_first() {
                buckets.take(list_of(bucket, stage), &mut Contents::default());
                start += random.below(bucket - start + 1);
            }
            assert_eq!(buckets.first_from(start), expected.first().map(|&(bucket, _)| bucket));
        }
    }
}
