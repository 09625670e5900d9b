//! A block's pending events: a calendar queue that tunes itself.
//!
//! The coming stretch of time is cut into [`RING`] equal buckets, and an event is dropped unsorted into its bucket.
//! Credits have buckets of their own. Whatever falls outside the ring, far ahead or in the past after a rollback, goes
//! to a B-tree, so no pattern of times costs more than a logarithm. An event takes more room there, so the ring goes back
//! if many fall behind it.
//!
//! Events leave in one of two ways. A [quantum](super::quantum) takes a bucket as it is. Otherwise the bucket is *opened*:
//! it is sorted into the *current* list, from which events are taken one by one.

mod census;
pub(super) mod sorting;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;

use census::Census;
use sorting::{Sorter, time_digits};
use warpsim_model::kernel::{Buckets, Envelope, Key, Quantum, RING, as_event, copy_fresh};
use warpsim_model::{Credit, Event, Time};

/// The most events that one insertion may move, and that one removal may move or look through.
const MOST_MOVED: usize = 64;
const MOST_SEARCHED: usize = 1024;
/// The ring may go back once so many events have fallen behind it. It is a power of two.
const FEW_BEHIND: usize = 256;
/// A bucket of so few events may always be opened.
const FEW_OPENED: usize = 4;
/// There is always room kept for so many more events.
const LEAST_SPARE: usize = 256;
/// Quanta take part of one bucket so often at most. After that it is quicker to open it.
const MOST_CUTS: u32 = 4;
/// Warming buckets up pays by following their chains side by side, so it takes at least so many.
const LEAST_WARMED: u64 = 5;

/// A worker's memory for opening the buckets of the block in hand. It stays in the cache, where a block's own would not.
pub(crate) struct Room<E>(Box<(Sorter, Vec<Envelope<E>>)>);

impl<E> Default for Room<E> {
    fn default() -> Self {
        Self(Box::default())
    }
}

pub(crate) struct Calendar<E: Copy> {
    /// Events before `next_bucket`, sorted, with the earliest last.
    current: Vec<Envelope<E>>,
    /// The first bucket of the ring.
    next_bucket: u64,
    /// How often quanta have taken part of that bucket.
    cuts: u32,
    /// A bucket is `1 << shift` picoseconds long.
    shift: u32,
    events: Buckets<E>,
    credits: Buckets<Credit>,
    outliers: BTreeMap<Key, Envelope<E>>,
    first_outlier: Key,
    /// How many have become outliers by falling behind the ring, since that last went back or had a bucket opened.
    behind: usize,
    /// About the time of the last event taken.
    now: u64,
    /// Events before this time were safe in the block's last turn.
    pub horizon: Time,
    census: Census,
    /// The model's, which a bucket had better not exceed.
    pub least_delay: Time,
    sorting: Box<(Sorter, Vec<Envelope<E>>)>,
}

/// What [`Calendar::take_quantum`] found.
pub(crate) enum Taken {
    /// All the events before this key, which are of one bucket.
    Quantum(Key),
    /// No event is due.
    Nothing,
    /// The next events must be taken one by one.
    Open,
}

impl<E: Event> Calendar<E> {
    pub fn new(now: Time) -> Self {
        let shift = 10;
        Self {
            current: Vec::new(),
            next_bucket: now.0 >> shift,
            cuts: 0,
            shift,
            events: Buckets::default(),
            credits: Buckets::default(),
            outliers: BTreeMap::new(),
            first_outlier: Key::MAX,
            behind: 0,
            now: now.0,
            horizon: now,
            census: Census::new(0),
            least_delay: Time::ZERO,
            sorting: Box::default(),
        }
    }

    /// An empty calendar that is tuned as this one is, for events from `earliest` on.
    pub fn empty_like(&self, earliest: Time) -> Self {
        let now = Time(self.now).min(earliest);
        Self { shift: self.shift, next_bucket: now.0 >> self.shift, ..Self::new(now) }
    }

    #[inline(always)]
    pub fn push(&mut self, envelope: &Envelope<E>) {
        self.count_delay(envelope.key, 1);
        match self.bucket_of(envelope.key) {
            bucket if self.held().contains(&bucket) => self.events.push(bucket, &copy_fresh(envelope)),
            _ => self.file_outside(*envelope),
        }
    }

    #[inline]
    pub fn extend(&mut self, envelopes: &[Envelope<E>]) {
        // Of many, a sample will do. A prime step does not fall in with what handlers send by turns.
        let step = if envelopes.len() < 32 { 1 } else { 13 };
        // A block that has run ahead may have to go back, and the ring should still reach them then.
        let from = self.now.min(self.horizon.0);
        for envelope in envelopes.iter().step_by(step) {
            self.census.count(envelope.key.time().0.saturating_sub(from), step as u32);
        }
        self.file(envelopes);
    }

    /// Tells the census of an event that stands for so many.
    #[inline(always)]
    pub fn count_delay(&mut self, key: Key, events: u32) {
        // A straggler's delay says how long buckets should be once the block has gone back.
        let time = key.time().0;
        self.census.count(time.checked_sub(self.now).unwrap_or(time.saturating_sub(self.horizon.0)), events);
    }

    /// Adds events, and leaves it to the caller to [count](Self::count_delay) them.
    #[inline(always)]
    pub fn file(&mut self, envelopes: &[Envelope<E>]) {
        let (shift, mut first) = (self.shift, self.next_bucket);
        for envelope in envelopes {
            let bucket = envelope.key.time().0 >> shift;
            if bucket >= first && bucket - first < RING {
                self.events.push(bucket, envelope);
            } else {
                self.file_outside(*envelope);
                first = self.next_bucket;
            }
        }
    }

    /// The same for credits that will never be cancelled.
    #[inline(always)]
    pub fn file_credits(&mut self, credits: &[Envelope<Credit>]) {
        let (shift, mut first) = (self.shift, self.next_bucket);
        for credit in credits {
            let bucket = credit.key.time().0 >> shift;
            if bucket >= first && bucket - first < RING {
                self.credits.push(bucket, credit);
            } else {
                self.file_outside(as_event(credit));
                first = self.next_bucket;
            }
        }
    }

    #[inline(never)]
    fn file_outside(&mut self, envelope: Envelope<E>) {
        let is_behind = self.bucket_of(envelope.key) < self.next_bucket;
        if is_behind {
            self.census.early += 1;
            let start = self.current.len().saturating_sub(MOST_MOVED);
            let place = start + self.current[start..].partition_point(|other| other.key > envelope.key);
            if place > start || self.current.len() < MOST_MOVED {
                return self.current.insert(place, envelope);
            }
        }
        self.first_outlier = self.first_outlier.min(envelope.key);
        self.outliers.insert(envelope.key, envelope);
        self.behind += usize::from(is_behind);
        if is_behind && self.behind >= FEW_BEHIND && self.behind.is_power_of_two() {
            self.rewind();
        }
    }

    /// Moves the ring back to the earliest event, unless that would displace more events than have fallen behind.
    #[cold]
    fn rewind(&mut self) {
        let earliest = self.current.last().map_or(Key::MAX, |envelope| envelope.key).min(self.first_outlier);
        let (first, held) = (self.bucket_of(earliest), self.held());
        let dropped = first.saturating_add(RING).max(held.start)..held.end;
        if self.current.len() + self.count_filed(dropped.clone()) > self.behind {
            return;
        }
        let mut moved = take(&mut self.current);
        for bucket in dropped {
            self.events.take_into(bucket, &mut moved);
            self.credits.take(bucket, |page| moved.extend(page.iter().map(as_event)));
        }
        // No more than have fallen behind, which pay for it.
        for _ in 0..take(&mut self.behind) {
            moved.extend(self.remove_outlier(self.first_outlier));
        }
        (self.next_bucket, self.cuts, self.now) =
            (first, 0, self.now.min(earliest.time().min(self.horizon).0));
        self.file(&moved);
    }

    /// Moves what the first bucket has before `horizon` to two empty lists, in no order.
    #[inline]
    pub fn take_quantum(
        &mut self,
        horizon: Key,
        events: &mut Vec<Envelope<E>>,
        credits: &mut Vec<Envelope<Credit>>,
    ) -> Taken {
        if !self.current.is_empty() || self.cuts >= MOST_CUTS {
            return Taken::Open;
        }
        self.tune_if_due();
        let first =
            self.first_filed().map_or(Key::MAX, |bucket| self.start_of(bucket)).min(self.first_outlier);
        if first >= horizon {
            return Taken::Nothing;
        }
        let bucket = self.bucket_of(first);
        let end = Key::at(self.start_of(bucket).time().saturating_add(Time(1 << self.shift)));
        let limit = end.min(horizon);
        if bucket >= self.next_bucket {
            self.cuts = if bucket == self.next_bucket && limit < end { self.cuts + 1 } else { 0 };
            self.next_bucket = bucket + u64::from(limit == end);
            take_before(&mut self.events, bucket, (limit < end).then_some(limit), events);
            take_before(&mut self.credits, bucket, (limit < end).then_some(limit), credits);
        }
        while self.first_outlier < limit {
            events.extend(self.remove_outlier(self.first_outlier));
        }
        self.now = self.start_of(bucket).time().0.midpoint(limit.time().0);
        Taken::Quantum(limit)
    }

    /// Takes back the events of the quantum that was just taken, to be taken one by one.
    pub fn put_back(&mut self, events: &mut Vec<Envelope<E>>) {
        let is_cut = |envelope: &Envelope<E>| self.bucket_of(envelope.key) >= self.next_bucket;
        if events.first().is_some_and(is_cut) {
            self.file(events);
            self.cuts = MOST_CUTS;
        } else {
            let tickets =
                self.sorting.0.sort(events, |envelope, bits| time_digits(envelope, self.shift, 2 * bits));
            self.current.extend(tickets.iter().rev().map(|ticket| events[ticket.place as usize]));
        }
        events.clear();
    }

    /// Lends the buckets to the quantum that was just taken, or takes them back. Returns when the ring ends.
    #[inline]
    pub fn swap_buckets(&mut self, quantum: &mut Quantum<E>) -> Time {
        std::mem::swap(&mut self.events, &mut quantum.events);
        std::mem::swap(&mut self.credits, &mut quantum.credits);
        quantum.shift = self.shift;
        Time(self.held().end.saturating_mul(1 << self.shift))
    }

    /// Whether handlers may file what is due after `limit` straight into the ring.
    #[inline]
    pub fn is_filed_after(&self, limit: Key) -> bool {
        self.bucket_of(limit) >= self.next_bucket
    }

    /// Takes the earliest event, if it is before `limit`.
    #[inline(always)]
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

    /// Whether the next bucket is yet to be opened, and would then take more than so many bytes beside its pages.
    #[inline]
    pub fn is_crowded(&self, bytes: u64) -> bool {
        // An event is copied to the room for sorting, which grows by doubling, and then to the current list.
        let most = FEW_OPENED.max(bytes as usize / (4 * size_of::<Envelope<E>>()));
        self.current.is_empty()
            && self.first_filed().is_some_and(|bucket| self.count_filed(bucket..bucket + 1) > most)
    }

    /// Frees the room that is more than a turn of so much `work` needs.
    #[inline]
    pub fn trim(&mut self, work: usize) {
        let events = LEAST_SPARE + 4 * work;
        self.events.trim(events);
        self.credits.trim(events);
        if self.current.capacity() > 4 * (events + self.current.len()) {
            self.current.shrink_to(events);
        }
    }

    /// Some of the next events, the earliest last. They begin with the very next, if [`Self::has_before`] has just
    /// said that there is one.
    #[inline]
    pub fn upcoming(&self) -> &[Envelope<E>] {
        &self.current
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
        self.cuts = 0;
        // A bucket is opened only when it is needed, since what arrives for it later is slower to file.
        if self.current.is_empty()
            && let Some(bucket) = self.first_filed()
            && self.start_of(bucket) < limit.min(self.first_outlier.next())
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
        (self.next_bucket, self.behind) = (bucket + 1, 0);
        let (sorter, unsorted) = &mut *self.sorting;
        self.events.take_into(bucket, unsorted);
        self.credits.take(bucket, |page| unsorted.extend(page.iter().map(as_event)));
        let tickets = sorter.sort(unsorted, |envelope, bits| time_digits(envelope, self.shift, 2 * bits));
        self.current.extend(tickets.iter().rev().map(|ticket| unsorted[ticket.place as usize]));
        unsorted.clear();
    }

    /// The first bucket of the ring that has anything.
    #[inline]
    fn first_filed(&self) -> Option<u64> {
        match (self.events.first_from(self.next_bucket), self.credits.first_from(self.next_bucket)) {
            (Some(events), Some(credits)) => Some(events.min(credits)),
            (events, credits) => events.or(credits),
        }
    }

    /// Brings what is due before `horizon` into the cache.
    pub fn warm_up(&self, horizon: Key) {
        let due = self.next_bucket..self.bucket_of(horizon).saturating_add(1);
        if due.end.saturating_sub(due.start) >= LEAST_WARMED {
            self.events.warm_up(due.clone());
            self.credits.warm_up(due);
        }
    }

    /// Borrows a worker's room at the start of a turn, or gives it back at the end.
    #[inline]
    pub fn swap_room(&mut self, room: &mut Room<E>) {
        std::mem::swap(&mut self.sorting, &mut room.0);
    }

    /// A bucket is `1 << shift` picoseconds long.
    #[inline]
    pub fn shift(&self) -> u32 {
        self.shift
    }

    /// The key of the earliest event.
    pub fn earliest(&self) -> Key {
        fn least<E: Copy>(buckets: &Buckets<E>, bucket: u64) -> Key {
            let of_page = |least, page: &[Envelope<E>]| page.iter().fold(least, |least, e| e.key.min(least));
            buckets.pages(bucket).fold(Key::MAX, of_page)
        }
        let filed = self.current.last().map(|envelope| envelope.key).or_else(|| {
            self.first_filed().map(|bucket| least(&self.events, bucket).min(least(&self.credits, bucket)))
        });
        filed.unwrap_or(Key::MAX).min(self.first_outlier)
    }

    /// Removes the event at `key`, and says whether there was one.
    pub fn remove(&mut self, key: Key) -> bool {
        let bucket = self.bucket_of(key);
        let mut crowd = Vec::new();
        if self.held().contains(&bucket) {
            if self.events.pages(bucket).flatten().nth(MOST_SEARCHED).is_some() {
                self.events.take(bucket, |page| crowd.extend_from_slice(page));
            } else if self.events.remove(bucket, key) {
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
    pub fn events(&self) -> Vec<Envelope<E>> {
        let mut all = Vec::with_capacity(self.len());
        all.extend(self.current.iter().chain(self.outliers.values()));
        for bucket in 0..RING {
            self.events.pages(bucket).for_each(|page| all.extend_from_slice(page));
            self.credits.pages(bucket).for_each(|page| all.extend(page.iter().map(as_event)));
        }
        all
    }

    pub fn len(&self) -> usize {
        self.current.len() + self.count_filed(0..RING) + self.outliers.len()
    }

    fn count_filed(&self, buckets: Range<u64>) -> usize {
        let count = |bucket| {
            self.events.pages(bucket).flatten().count() + self.credits.pages(bucket).flatten().count()
        };
        buckets.map(count).sum()
    }

    #[inline]
    fn tune_if_due(&mut self) {
        if self.census.is_complete() {
            self.tune();
        }
    }

    /// Refiles everything if another length of bucket would do better, or if the ring has run ahead of the events.
    #[cold]
    fn tune(&mut self) {
        let pending = self.len();
        let census = std::mem::replace(&mut self.census, Census::new(pending));
        let shift = census.best_shift(self.shift, self.least_delay, pending);
        let has_run_ahead = census.has_many_early() && self.next_bucket > (self.now >> self.shift) + 1;
        if shift == self.shift && !has_run_ahead {
            return;
        }
        let now = Time(self.now).min(self.earliest().time());
        let (current, outliers) = (take(&mut self.current), take(&mut self.outliers));
        let (mut events, mut credits) = (take(&mut self.events), take(&mut self.credits));
        (self.shift, self.next_bucket, self.now, self.first_outlier) =
            (shift, now.0 >> shift, now.0, Key::MAX);
        // The old room is freed on the way, so that the events are never there twice.
        self.file(&current);
        outliers.into_values().for_each(|envelope| self.file(&[envelope]));
        for bucket in 0..RING {
            events.take(bucket, |page| self.file(page));
            credits.take(bucket, |page| self.file_credits(page));
            events.trim(0);
            credits.trim(0);
        }
    }

    #[inline]
    fn bucket_of(&self, key: Key) -> u64 {
        key.time().0 >> self.shift
    }

    #[inline]
    fn start_of(&self, bucket: u64) -> Key {
        Key::at(Time(bucket << self.shift))
    }

    #[inline]
    fn held(&self) -> Range<u64> {
        self.next_bucket..self.next_bucket.saturating_add(RING)
    }
}

/// Moves a bucket's events to the empty list `taken`, but for those at or after the `limit`, if there is one.
#[inline]
fn take_before<E: Copy>(
    buckets: &mut Buckets<E>,
    bucket: u64,
    limit: Option<Key>,
    taken: &mut Vec<Envelope<E>>,
) {
    buckets.take_into(bucket, taken);
    if let Some(limit) = limit {
        // Those that are due gather at the front, with no branch for each event.
        let mut due = 0;
        for place in 0..taken.len() {
            let is_due = taken[place].key < limit;
            taken.swap(due, place);
            due += usize::from(is_due);
        }
        taken[due..].iter().for_each(|envelope| buckets.push(bucket, envelope));
        taken.truncate(due);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::{LpId, Portable, Random};

    use super::*;

    #[derive(Clone, Copy, Debug, Hash, serde::Serialize, serde::Deserialize, Portable)]
    struct Tick;
    impl Event for Tick {}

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
                    calendar.push(&Envelope { key, to: LpId(0), event: Tick });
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
            assert_eq!(calendar.events().len(), expected.len());
        }
    }
}
