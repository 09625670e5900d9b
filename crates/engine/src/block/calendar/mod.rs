//! A block's pending events: a calendar queue that tunes itself.
//!
//! The coming stretch of time is cut into [`RING`] equal buckets. An event is dropped unsorted into its
//! bucket, and a bucket is sorted, in about linear time, when it becomes the *current* one. Whatever falls outside the
//! calendar, far ahead or in the past after a rollback, goes to a B-tree, so no pattern of times costs
//! more than a logarithm.

mod buckets;
mod sorting;

use std::collections::BTreeMap;
use std::ops::Range;

pub(super) use buckets::{Buckets, RING, SparePages};
use warpsim_model::{Envelope, Key, Time};

/// The most events that one insertion may move, and that one removal may move or look through.
const MOST_MOVED: usize = 64;
const MOST_SEARCHED: usize = 1024;

/// A block keeps its own list of current events if that is longer than this.
const MOST_COPIED: usize = 512;

/// A worker's memory for the calendar of the block in hand. It stays in the cache, where a block's own would not.
pub(super) struct Room<E> {
    pages: SparePages<E>,
    /// It is empty, unless it is lent.
    list: Vec<Envelope<E>>,
    is_list_lent: bool,
}

impl<E> Default for Room<E> {
    fn default() -> Self {
        Self { pages: Vec::new(), list: Vec::new(), is_list_lent: false }
    }
}

pub(super) struct Calendar<E> {
    /// Events before `next_bucket`, sorted, with the earliest last.
    current: Vec<Envelope<E>>,
    /// The first bucket that `buckets` holds.
    next_bucket: u64,
    /// A bucket is `1 << shift` picoseconds long.
    shift: u32,
    buckets: Buckets<E>,
    outliers: BTreeMap<Key, Envelope<E>>,
    first_outlier: Key,
    /// The time of the last event taken.
    now: u64,
    census: Census,
}

/// How far ahead events have lately been scheduled.
struct Census {
    /// By the number of bits in the delay.
    delays: [u32; 65],
    /// How many fell before the next bucket.
    early: u32,
    /// How many more to count before the length of a bucket is reconsidered.
    remaining: usize,
}

impl Census {
    /// A census long enough to pay for refiling `events`.
    fn new(events: usize) -> Self {
        Self { delays: [0; 65], early: 0, remaining: 1024 + 2 * events }
    }
}

impl<E: Copy + 'static> Calendar<E> {
    pub fn new(now: Time) -> Self {
        let shift = 10;
        Self {
            current: Vec::new(),
            next_bucket: now.0 >> shift,
            shift,
            buckets: Buckets::new(),
            outliers: BTreeMap::new(),
            first_outlier: Key::MAX,
            now: now.0,
            census: Census::new(0),
        }
    }

    #[inline]
    pub fn push(&mut self, envelope: Envelope<E>) {
        self.count_delay(&envelope, 1);
        self.census.remaining = self.census.remaining.saturating_sub(1);
        self.file(&[envelope]);
    }

    #[inline]
    pub fn extend(&mut self, envelopes: &[Envelope<E>]) {
        // Of many, a sample will do. A prime step does not fall in with what handlers send by turns.
        let step = if envelopes.len() < 32 { 1 } else { 13 };
        envelopes.iter().step_by(step).for_each(|envelope| self.count_delay(envelope, step as u32));
        self.census.remaining = self.census.remaining.saturating_sub(envelopes.len());
        self.file(envelopes);
    }

    #[inline(always)]
    fn count_delay(&mut self, envelope: &Envelope<E>, weight: u32) {
        let delay = envelope.key.time().0.saturating_sub(self.now);
        self.census.delays[(u64::BITS - delay.leading_zeros()) as usize] += weight;
    }

    #[inline(always)]
    fn file(&mut self, envelopes: &[Envelope<E>]) {
        let (shift, first) = (self.shift, self.next_bucket);
        for envelope in envelopes {
            let bucket = envelope.key.time().0 >> shift;
            if bucket >= first && bucket - first < RING {
                self.buckets.push(bucket, envelope);
            } else {
                self.file_outside(*envelope);
            }
        }
    }

    #[inline(never)]
    fn file_outside(&mut self, envelope: Envelope<E>) {
        if self.bucket_of(envelope.key) < self.next_bucket {
            self.census.early += 1;
            let start = self.current.len().saturating_sub(MOST_MOVED);
            let place = start + self.current[start..].partition_point(|other| other.key > envelope.key);
            if place > start || self.current.len() < MOST_MOVED {
                return self.current.insert(place, envelope);
            }
        }
        self.first_outlier = self.first_outlier.min(envelope.key);
        self.outliers.insert(envelope.key, envelope);
    }

    /// Takes the earliest event, if it is before `limit`.
    #[inline]
    pub fn pop_before(&mut self, limit: Key) -> Option<Envelope<E>> {
        if !self.has_before(limit) {
            return None;
        }
        self.current.pop().inspect(|envelope| self.now = envelope.key.time().0)
    }

    /// Whether there is an event before `limit`.
    #[inline]
    pub fn has_before(&mut self, limit: Key) -> bool {
        self.is_ready(limit) || self.make_ready(limit)
    }

    /// The next few events before `limit`, the earliest last. There is one at least, if
    /// [`Self::has_before`] has just said so.
    #[inline]
    pub fn due(&self, limit: Key) -> &[Envelope<E>] {
        let limit = limit.min(self.first_outlier);
        match self.current.first() {
            Some(last) if last.key < limit => &self.current,
            _ => &self.current[self.current.partition_point(|envelope| envelope.key >= limit)..],
        }
    }

    /// Takes so many of the events that are [due](Self::due).
    #[inline]
    pub fn consume(&mut self, events: usize) {
        let left = self.current.len() - events;
        // What they sent is yet to be pushed, and the census measures its delays from here.
        self.now = self.current.get(left + events / 2).map_or(self.now, |middle| middle.key.time().0);
        self.current.truncate(left);
    }

    /// Whether the current list's first event is the earliest of all, and before `limit`.
    #[inline]
    fn is_ready(&self, limit: Key) -> bool {
        self.current.last().is_some_and(|first| first.key < limit.min(self.first_outlier))
    }

    /// Puts the earliest event first in the current list, if it is before `limit`.
    #[inline(never)]
    fn make_ready(&mut self, limit: Key) -> bool {
        self.tune_if_due();
        // A bucket is opened only when it is needed, since what arrives for it later is slower to file.
        if self.current.is_empty()
            && let Some(bucket) = self.buckets.first_from(self.next_bucket)
            && Key::at(Time(bucket << self.shift)) < limit.min(self.first_outlier.next())
        {
            self.open(bucket);
        }
        let key = self.first_outlier;
        if key < limit && !self.is_ready(limit) {
            self.next_bucket = self.next_bucket.max(self.bucket_of(key) + 1);
            let outlier = self.remove_outlier(key);
            self.current.extend(outlier);
        }
        self.is_ready(limit)
    }

    /// Makes `bucket` the current one.
    fn open(&mut self, bucket: u64) {
        self.next_bucket = bucket + 1;
        sorting::sort(&mut self.buckets, bucket, self.shift, &mut self.current);
    }

    /// Where the first bucket ends that has an event, if it has one before `limit`. It opens no bucket.
    #[inline]
    pub fn first_bucket(&self, limit: Key) -> Option<Key> {
        let filed = match self.current.last() {
            Some(first) => (first.key < limit).then(|| self.bucket_of(first.key)),
            None => self.buckets.first_from(self.next_bucket).filter(|&bucket| {
                let is_due = || self.buckets.events(bucket).any(|envelope| envelope.key < limit);
                end_of(bucket, self.shift) <= limit
                    || (Key::at(Time(bucket << self.shift)) < limit && is_due())
            }),
        };
        let outlier = (self.first_outlier < limit).then(|| self.bucket_of(self.first_outlier));
        filed.into_iter().chain(outlier).min().map(|bucket| end_of(bucket, self.shift))
    }

    /// Borrows a worker's room at the start of a turn.
    #[inline]
    pub fn borrow_room(&mut self, room: &mut Room<E>) {
        self.buckets.swap_spare_pages(&mut room.pages);
        room.is_list_lent = self.current.len() <= MOST_COPIED;
        if room.is_list_lent {
            room.list.append(&mut self.current);
            std::mem::swap(&mut self.current, &mut room.list);
        }
    }

    /// Gives it back at the end.
    #[inline]
    pub fn return_room(&mut self, room: &mut Room<E>) {
        self.buckets.swap_spare_pages(&mut room.pages);
        if room.is_list_lent && self.current.len() <= MOST_COPIED {
            room.list.append(&mut self.current);
            std::mem::swap(&mut self.current, &mut room.list);
        }
    }

    /// A bucket is `1 << shift` picoseconds long.
    pub fn shift(&self) -> u32 {
        self.shift
    }

    #[inline]
    pub fn tune_if_due(&mut self) {
        if self.census.remaining == 0 {
            self.tune();
        }
    }

    /// The key of the earliest event.
    pub fn earliest(&self) -> Key {
        let filed = self.current.last().map(|envelope| envelope.key).or_else(|| {
            let bucket = self.buckets.first_from(self.next_bucket)?;
            self.buckets.events(bucket).map(|envelope| envelope.key).min()
        });
        filed.unwrap_or(Key::MAX).min(self.first_outlier)
    }

    /// Removes the event at `key`, and says whether there was one.
    pub fn remove(&mut self, key: Key) -> bool {
        let bucket = self.bucket_of(key);
        let mut crowd = Vec::new();
        if self.held().contains(&bucket) {
            if self.buckets.size(bucket) > MOST_SEARCHED {
                self.buckets.take(bucket, |_, page| crowd.extend_from_slice(page));
            } else if self.buckets.remove(bucket, key) {
                return true;
            }
        } else if let Ok(place) = self.current.binary_search_by(|other| key.cmp(&other.key)) {
            if self.current.len() - place <= MOST_SEARCHED {
                self.current.remove(place);
                return true;
            }
            crowd.append(&mut self.current);
        }
        // Searching a crowd once for each of its events would take quadratic time.
        self.outliers.extend(crowd.into_iter().map(|envelope| (envelope.key, envelope)));
        self.remove_outlier(key).is_some()
    }

    fn remove_outlier(&mut self, key: Key) -> Option<Envelope<E>> {
        let envelope = self.outliers.remove(&key);
        self.first_outlier = self.outliers.first_key_value().map_or(Key::MAX, |(&key, _)| key);
        envelope
    }

    /// All the events, in no order.
    pub fn events(&self) -> impl Iterator<Item = &Envelope<E>> {
        self.current
            .iter()
            .chain((0..RING).flat_map(|bucket| self.buckets.events(bucket)))
            .chain(self.outliers.values())
    }

    /// Chooses the longest bucket with which nearly as many delays as possible land in the calendar.
    #[cold]
    fn tune(&mut self) {
        let events = self.current.len()
            + (0..RING).map(|bucket| self.buckets.size(bucket)).sum::<usize>()
            + self.outliers.len();
        let Census { delays, early, .. } = std::mem::replace(&mut self.census, Census::new(events));
        let hits = |shift: u32| delays[shift as usize + 1..][..RING.ilog2() as usize].iter().sum::<u32>();
        let shifts = 0..=u64::BITS - RING.ilog2();
        let (all, most) = (delays.iter().sum::<u32>(), shifts.clone().map(hits).max().unwrap_or(0));
        let best =
            shifts.rev().find(|&shift| most > 0 && hits(shift) + all / 32 >= most).unwrap_or(self.shift);

        let good_enough = self.shift.abs_diff(best) <= 1 && hits(self.shift) + all / 16 >= most;
        let left_behind = early > all / 4 && self.next_bucket > (self.now >> self.shift) + 1;
        if good_enough && !left_behind {
            return;
        }
        let events: Vec<_> = self.events().copied().collect();
        let now = Time(self.now).min(self.earliest().time());
        (0..RING).for_each(|bucket| self.buckets.take(bucket, |_, _| {}));
        self.current.clear();
        (self.outliers, self.first_outlier) = (BTreeMap::new(), Key::MAX);
        (self.shift, self.next_bucket, self.now, self.census) =
            (best, now.0 >> best, now.0, Census::new(events.len()));
        self.file(&events);
    }

    #[inline]
    fn bucket_of(&self, key: Key) -> u64 {
        key.time().0 >> self.shift
    }

    #[inline]
    fn held(&self) -> Range<u64> {
        self.next_bucket..self.next_bucket.saturating_add(RING)
    }
}

/// The first key after a bucket.
#[inline]
pub(super) fn end_of(bucket: u64, shift: u32) -> Key {
    Key::at(Time((bucket << shift).saturating_add(1 << shift)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::{LpId, Random};

    use super::*;

    #[test]
    fn behaves_as_a_sorted_set_whatever_the_pattern_of_times() {
        for seed in 0..60 {
            let mut random = Random::new(seed, 0);
            let (mut calendar, mut expected) = (Calendar::new(Time::ZERO), BTreeSet::new());
            let (mut now, mut spread, mut pushes) = (0, 1, 0.5);
            let mut recent = Vec::new();
            for step in 0..60_000 {
                if step % 6000 == 0 {
                    (spread, pushes) = (1 << random.below(30), 0.3 + 0.6 * random.fraction());
                }
                let time = (now + random.below(spread)).saturating_sub(random.below(spread / 8 + 1));
                let key = Key::from_bits(u128::from(time) << 64 | u128::from(random.bits()));
                if random.chance(pushes) {
                    calendar.push(Envelope { key, to: LpId(0), event: () });
                    expected.insert(key);
                    recent.push(key);
                } else if random.chance(0.1) && !recent.is_empty() {
                    let key = recent[recent.len() - 1 - random.below(recent.len().min(3000) as u64) as usize];
                    assert_eq!(calendar.remove(key), expected.remove(&key), "seed {seed}");
                } else {
                    assert_eq!(
                        calendar.earliest(),
                        expected.first().copied().unwrap_or(Key::MAX),
                        "seed {seed}"
                    );
                    let limit = if random.chance(0.8) { Key::MAX } else { key };
                    let first = expected.first().copied().filter(|&first| first < limit);
                    assert_eq!(calendar.pop_before(limit).map(|envelope| envelope.key), first, "seed {seed}");
                    if let Some(first) = first {
                        expected.remove(&first);
                        now = first.time().0;
                    }
                }
            }
            assert_eq!(calendar.events().count(), expected.len());
        }
    }
}
