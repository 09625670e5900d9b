//! A block's pending events: a calendar queue that tunes itself.
//!
//! The coming stretch of time is cut into [`RING`] equal buckets, and an event is dropped unsorted into its bucket.
//! Packets and credits are kept there in their [narrow](Narrow) forms. Whatever falls outside the ring, far ahead or in the past after a rollback, goes
//! to a B-tree, so no pattern of times costs more than a logarithm. An event takes more room there, so the ring goes back
//! if many fall behind it.
//!
//! Events leave in one of two ways. [Quanta](quanta) take a bucket as it is. Otherwise the bucket is *opened*:
//! it is sorted into the *current* list, from which events are taken one by one.

mod census;
pub(super) mod quanta;
pub(super) mod sorting;
mod tuning;

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;

use census::Census;
use sorting::Sorter;
use warpsim_model::kernel::{
    Arrival, Buckets, Contents, Envelope, Item, Key, LONGEST_NARROW, Narrow, Places, RING, Refund, STAGES,
    Spacing, copy_fresh, list_of, lists_of,
};
use warpsim_model::{Event, LpId, Time};

use crate::order::{compare, sort_twins};
use crate::round::options::Tuning;

/// The most events that one insertion may move, and that one removal may move or look through.
const MOST_MOVED: usize = 64;
const MOST_SEARCHED: usize = 1024;
/// The ring may go back once so many events have fallen behind it. It is a power of two.
const FEW_BEHIND: usize = 256;
/// A bucket of so few events may always be opened.
const FEW_OPENED: usize = 4;
/// There is always room kept for so many more events.
const LEAST_SPARE: usize = 256;
/// Most of what a turn files for later goes to so many buckets after its horizon, for each that it covers, and in all.
const OFTEN_FILLED: [u64; 2] = [8, 64];

/// A worker's memory for opening the buckets of the block in hand. It stays in the cache, where a block's own would not.
/// So do its empty pages for packets and credits, which are those of some buckets that stay empty.
pub(crate) struct Room<E: Copy>(Box<(Sorter, Contents<E>)>, Buckets<E>);

impl<E: Copy> Default for Room<E> {
    fn default() -> Self {
        Self(Box::default(), Buckets::default())
    }
}

pub(crate) struct Calendar<E: Copy> {
    /// Events before `next_bucket`, sorted, with the earliest last.
    current: Vec<Envelope<E>>,
    /// The first bucket of the ring, and when it begins.
    next_bucket: u64,
    base: Time,
    /// When the bucket of the quantum in hand ends.
    end: Time,
    /// How often quanta have taken part of that bucket.
    cuts: u32,
    spacing: Spacing,
    /// What moves a time within a bucket to the top of a word.
    time_scale: u64,
    /// Whether the spacing comes from a census.
    is_tuned: bool,
    buckets: Buckets<E>,
    places: Places,
    /// Each has a serial number, since a wrong guess may give two events one key.
    outliers: BTreeMap<(Key, u64), Envelope<E>>,
    last_serial: u64,
    first_outlier: Key,
    /// How many have become outliers by falling behind the ring, since that last went back or had a bucket opened.
    behind: usize,
    /// About the time of the last event taken.
    now: u64,
    /// Events before this time were safe in the block's last turn.
    pub horizon: Time,
    census: Census,
    /// No more than the model's, except on downlinks. A bucket had better be just so long.
    least_delay: Time,
    sorting: Box<(Sorter, Contents<E>)>,
}

impl<E: Event> Calendar<E> {
    pub fn new(now: Time) -> Self {
        Self::spaced(Spacing::new(Time(1 << 10)), now)
    }

    fn spaced(spacing: Spacing, now: Time) -> Self {
        let mut calendar = Self {
            current: Vec::new(),
            next_bucket: 0,
            base: Time::ZERO,
            end: Time::ZERO,
            cuts: 0,
            spacing,
            time_scale: 0,
            is_tuned: false,
            buckets: Buckets::default(),
            places: Places::default(),
            outliers: BTreeMap::new(),
            last_serial: 0,
            first_outlier: Key::MAX,
            behind: 0,
            now: now.0,
            horizon: now,
            census: Census::new(Tuning::default().census, 0),
            least_delay: Time::ZERO,
            sorting: Box::default(),
        };
        calendar.space(spacing, now);
        calendar
    }

    /// Makes the ring begin with this bucket.
    #[inline]
    fn move_to(&mut self, bucket: u64) {
        (self.next_bucket, self.base) = (bucket, self.spacing.start_of(bucket));
    }

    #[inline(always)]
    pub fn push(&mut self, envelope: &Envelope<E>) {
        let is_harmless = envelope.key.is_on_link() || envelope.event.as_alarm().is_some();
        self.count_delay(envelope.key.time(), is_harmless, 1);
        match self.bucket_of(envelope.key) {
            bucket if self.held().contains(&bucket) => {
                self.buckets.push(self.list_for(bucket, envelope.to), || copy_fresh(envelope))
            }
            _ => self.file_outside(*envelope),
        }
    }

    #[inline]
    pub fn extend(&mut self, envelopes: &[Envelope<E>]) {
        // Of many, a sample will do. A prime step does not fall in with what handlers send by turns.
        let step = if envelopes.len() < 32 { 1 } else { 13 };
        envelopes.iter().step_by(step).for_each(|envelope| self.count_mail(envelope.key.time(), step));
        self.file(envelopes);
    }

    /// The same for narrow events that have this `base`. They all take much the same time, so one stands for all.
    #[inline]
    pub fn extend_narrow(&mut self, base: Time, items: &[impl Narrow + Item<E>]) {
        if let Some(item) = items.get(items.len() / 2) {
            self.count_mail(item.address().time(base), items.len());
            self.file_narrow(base, items);
        }
    }

    /// Adds events, and leaves it to the caller to [count](Self::count_delay) them.
    #[inline(always)]
    pub fn file(&mut self, envelopes: &[Envelope<E>]) {
        for envelope in envelopes {
            let bucket = self.bucket_of(envelope.key);
            if !self.held().contains(&bucket) {
                self.file_outside(*envelope);
                continue;
            }
            let (list, may_narrow) = (self.list_for(bucket, envelope.to), self.holds_narrow());
            if may_narrow && let Some(arrival) = Arrival::of(envelope) {
                self.buckets.push(list, || arrival);
            } else if may_narrow && let Some(refund) = Refund::of(envelope) {
                self.buckets.push(list, || refund);
            } else {
                self.buckets.push(list, || *envelope);
            }
        }
    }

    #[inline(always)]
    fn file_narrow<T: Narrow + Item<E>>(&mut self, base: Time, items: &[T]) {
        let mut rest = items.iter();
        loop {
            let outside = {
                let mut file = self.narrow_filer::<T>(base);
                rest.find(|item| !file(item))
            };
            let Some(item) = outside else { return };
            self.file_in_envelope(item, base);
        }
    }

    /// What adds a narrow event that has this `base`, or else says that the ring can't hold it so.
    #[inline(always)]
    pub fn narrow_filer<T: Narrow + Item<E>>(&mut self, base: Time) -> impl FnMut(&T) -> bool {
        let reach = if self.holds_narrow() { self.end_of_ring() - self.base } else { Time::ZERO };
        let (start, spacing, stage_of, buckets) =
            (self.base, self.spacing, self.places.stages(), &mut self.buckets);
        #[inline(always)]
        move |item| {
            let time = item.address().time(base);
            let is_inside = time.0.wrapping_sub(start.0) < reach.0;
            if is_inside {
                buckets.push(list_of(spacing.place_of(time), stage_of(item.address().to())), || *item);
            }
            is_inside
        }
    }

    #[inline(never)]
    fn file_in_envelope(&mut self, item: &impl Narrow, base: Time) {
        self.file(&[item.widen(base)]);
    }

    /// [Files](Self::file) all the `contents`, whose narrow events have this `base`, and leaves them empty.
    #[inline]
    pub fn file_all(&mut self, base: Time, contents: &mut Contents<E>) {
        self.file(contents.events.drain(..).as_slice());
        self.file_narrow(base, contents.arrivals.drain(..).as_slice());
        self.file_narrow(base, contents.refunds.drain(..).as_slice());
    }

    #[inline(never)]
    fn file_outside(&mut self, envelope: Envelope<E>) {
        let is_behind = self.bucket_of(envelope.key) < self.next_bucket;
        if is_behind {
            self.census.count_early();
            let start = self.current.len().saturating_sub(MOST_MOVED);
            let place =
                start + self.current[start..].partition_point(|other| compare(other, &envelope).is_gt());
            if place > start || self.current.len() < MOST_MOVED {
                return self.current.insert(place, envelope);
            }
        }
        self.add_outlier(envelope);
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
        let contents = &mut Contents::default();
        for bucket in dropped {
            lists_of(bucket..bucket + 1).for_each(|list| self.buckets.take(list, contents));
            moved.append(widen_all(contents, self.start_of(bucket).time()));
        }
        // No more than have fallen behind, which pay for it.
        for _ in 0..take(&mut self.behind) {
            moved.extend(self.remove_outlier(self.first_outlier));
        }
        (self.cuts, self.now) = (0, self.now.min(earliest.time().min(self.horizon).0));
        self.move_to(first);
        self.file(&moved);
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
        let most = || FEW_OPENED.max(bytes as usize / (4 * size_of::<Envelope<E>>()));
        self.current.is_empty()
            && self.first_filed().is_some_and(|bucket| self.count_filed(bucket..bucket + 1) > most())
    }

    /// Frees the room that is more than a turn of so much `work` needs.
    #[inline]
    pub fn trim(&mut self, work: usize) {
        let events = LEAST_SPARE + 4 * work;
        self.buckets.trim(events);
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
        self.current.last().is_some_and(|first| first.key < limit && first.key < self.first_outlier)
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
            self.move_to(self.next_bucket.max(self.bucket_of(key) + 1));
            let later = self.current.partition_point(|other| other.key > key);
            while let Some(outlier) = self.remove_outlier(key) {
                self.current.push(outlier);
            }
            sort_twins(&mut self.current[later..]);
        }
        self.is_ready(limit)
    }

    /// Makes `bucket` the current one.
    fn open(&mut self, bucket: u64) {
        let base = self.start_of(bucket).time();
        (self.next_bucket, self.base, self.behind) = (bucket + 1, self.spacing.end_after(base), 0);
        let (sorter, contents) = &mut *self.sorting;
        for list in lists_of(bucket..bucket + 1) {
            if self.buckets.is_occupied(list) {
                self.buckets.take(list, contents);
            }
        }
        let unsorted = widen_all(contents, base);
        let ranks = unsorted.iter().map(|envelope| (envelope.key.time().0 - base.0) * self.time_scale);
        let tickets = sorter.sort(ranks, std::iter::empty(), |place| unsorted[place as usize].key);
        self.current.extend(tickets.iter().rev().map(|ticket| unsorted[ticket.place as usize]));
        sort_twins(&mut self.current);
        unsorted.clear();
    }

    /// The first bucket of the ring that has anything.
    #[inline]
    fn first_filed(&self) -> Option<u64> {
        self.buckets.first_from(self.next_bucket)
    }

    /// Brings what is due before `horizon` into the cache.
    pub fn warm_up(&mut self, horizon: Key) {
        self.places.warm_up();
        let last = self.spacing.bucket_of(horizon.time().saturating_sub(Time(1)));
        let due = self.next_bucket..last.saturating_add(1);
        let filled = due.end.saturating_sub(due.start).saturating_mul(OFTEN_FILLED[0]).min(OFTEN_FILLED[1]);
        self.buckets.prefetch_room(last..due.end.saturating_add(filled));
        self.buckets.warm_up(due);
    }

    /// Borrows a worker's room at the start of a turn, or gives it back at the end.
    #[inline]
    pub fn swap_room(&mut self, room: &mut Room<E>) {
        std::mem::swap(&mut self.sorting, &mut room.0);
        self.buckets.arrivals.swap_spare(&mut room.1.arrivals);
        self.buckets.refunds.swap_spare(&mut room.1.refunds);
    }

    /// A key that is no later than the earliest event's. If that event's bucket begins at `least` or later, its start will do.
    pub fn floor(&self, least: Key) -> Key {
        match self.first_filed().map(|bucket| self.start_of(bucket)) {
            Some(start) if start >= least && self.current.is_empty() => start.min(self.first_outlier),
            _ => self.earliest(),
        }
    }

    /// The key of the earliest event.
    pub fn earliest(&self) -> Key {
        fn least<'a, T: Narrow + 'a>(pages: impl Iterator<Item = &'a [T]>, base: Time, known: Key) -> Key {
            pages
                .flatten()
                .fold(known, |least, item| if item.is_from(least, base) { least } else { item.key(base) })
        }
        let buckets = &self.buckets;
        let of_bucket = |bucket: u64| {
            let mut known = Key::MAX;
            for list in
                (0..STAGES).map(|stage| list_of(bucket, stage)).filter(|&list| buckets.is_occupied(list))
            {
                known = buckets.events.pages(list).flatten().fold(known, |least, e| e.key.min(least));
                if !(buckets.arrivals.is_empty(list) && buckets.refunds.is_empty(list)) {
                    let base = self.start_of(bucket).time();
                    known = least(
                        buckets.refunds.pages(list),
                        base,
                        least(buckets.arrivals.pages(list), base, known),
                    );
                }
            }
            known
        };
        let filed =
            self.current.last().map(|envelope| envelope.key).or_else(|| self.first_filed().map(of_bucket));
        filed.unwrap_or(Key::MAX).min(self.first_outlier)
    }

    /// Removes an event at `key` for the LP `to` that `is_meant`, and says whether there was one.
    pub fn remove(&mut self, to: LpId, key: Key, is_meant: impl Fn(&Envelope<E>) -> bool) -> bool {
        let mut others = Vec::new();
        let is_found = loop {
            match self.take_any(to, key) {
                Some(other) if !is_meant(&other) => others.push(other),
                found => break found.is_some(),
            }
        };
        self.file(&others);
        is_found
    }

    fn take_any(&mut self, to: LpId, key: Key) -> Option<Envelope<E>> {
        let bucket = self.bucket_of(key);
        let mut crowd = Vec::new();
        if self.held().contains(&bucket) {
            let (list, base) = (self.list_for(bucket, to), self.start_of(bucket).time());
            let buckets = &mut self.buckets;
            if key.is_on_link() {
                buckets.widen(list, base);
            }
            if buckets.events.pages(list).flatten().nth(MOST_SEARCHED).is_some() {
                let contents = &mut Contents::default();
                buckets.take(list, contents);
                crowd = take(widen_all(contents, base));
            } else if let found @ Some(_) = buckets.remove(list, key) {
                return found;
            }
        } else if let Ok(place) = self.current.binary_search_by(|other| key.cmp(&other.key)) {
            if self.current.len() - place <= MOST_SEARCHED {
                return Some(self.current.remove(place));
            }
            crowd.append(&mut self.current);
        }
        // Searching a crowd once for each of its events would take quadratic time.
        crowd.into_iter().for_each(|envelope| self.add_outlier(envelope));
        self.remove_outlier(key)
    }

    fn add_outlier(&mut self, envelope: Envelope<E>) {
        (self.first_outlier, self.last_serial) = (self.first_outlier.min(envelope.key), self.last_serial + 1);
        self.outliers.insert((envelope.key, self.last_serial), envelope);
    }

    fn remove_outlier(&mut self, key: Key) -> Option<Envelope<E>> {
        let (_, envelope) = self.outliers.extract_if((key, 0)..=(key, u64::MAX), |_, _| true).next()?;
        self.first_outlier = self.outliers.first_key_value().map_or(Key::MAX, |(&(key, _), _)| key);
        Some(envelope)
    }

    /// All the events, in no order.
    pub fn events(&self) -> Vec<Envelope<E>> {
        let mut all = Vec::with_capacity(self.len());
        self.copy_events(|_| true, &mut all);
        all
    }

    /// Adds those whose LPs are `wanted` to a list.
    #[inline(always)]
    pub fn copy_events(&self, wanted: impl Fn(LpId) -> bool + Copy, all: &mut Vec<Envelope<E>>) {
        all.extend(self.current.iter().chain(self.outliers.values()).filter(|it| wanted(it.to)));
        let buckets = &self.buckets;
        for (bucket, stage) in self.filed().flat_map(|bucket| (0..STAGES).map(move |stage| (bucket, stage))) {
            let (list, base) = (list_of(bucket, stage), self.start_of(bucket).time());
            all.extend(buckets.events.pages(list).flatten().filter(|it| wanted(it.to)));
            let arrivals = buckets.arrivals.pages(list).flatten().filter(|it| wanted(it.address().to()));
            all.extend(arrivals.map(|arrival| arrival.widen(base)));
            let refunds = buckets.refunds.pages(list).flatten().filter(|it| wanted(it.address().to()));
            all.extend(refunds.map(|refund| refund.widen(base)));
        }
    }

    pub fn len(&self) -> usize {
        let filed = self.filed().map(|bucket| self.count_filed(bucket % RING..bucket % RING + 1));
        self.current.len() + filed.sum::<usize>() + self.outliers.len()
    }

    /// The buckets that have anything.
    fn filed(&self) -> impl Iterator<Item = u64> {
        std::iter::successors(self.first_filed(), |bucket| self.buckets.first_from(bucket.checked_add(1)?))
            .take_while(|bucket| self.held().contains(bucket))
    }

    fn count_filed(&self, buckets: Range<u64>) -> usize {
        let lists = lists_of(buckets).filter(|&list| self.buckets.is_occupied(list));
        lists.map(|list| self.buckets.count(list)).sum()
    }

    #[inline(always)]
    fn list_for(&self, bucket: u64, to: LpId) -> usize {
        list_of(bucket, self.places.stage(to))
    }

    #[inline(always)]
    fn holds_narrow(&self) -> bool {
        self.spacing.length() <= LONGEST_NARROW
    }

    #[inline]
    fn bucket_of(&self, key: Key) -> u64 {
        self.spacing.bucket_of(key.time())
    }

    #[inline]
    fn start_of(&self, bucket: u64) -> Key {
        Key::at(if bucket == self.next_bucket { self.base } else { self.spacing.start_of(bucket) })
    }

    /// The ring holds all times from its base until this one.
    #[inline]
    fn end_of_ring(&self) -> Time {
        self.base.saturating_add(self.spacing.ring_length())
    }

    #[inline]
    fn held(&self) -> Range<u64> {
        self.next_bucket..self.next_bucket.saturating_add(RING)
    }
}

/// All that a bucket held, in envelopes.
#[inline]
fn widen_all<E: Event>(contents: &mut Contents<E>, base: Time) -> &mut Vec<Envelope<E>> {
    if !(contents.arrivals.is_empty() && contents.refunds.is_empty()) {
        contents.events.extend(contents.arrivals.drain(..).map(|arrival| arrival.widen(base)));
        contents.events.extend(contents.refunds.drain(..).map(|refund| refund.widen(base)));
    }
    &mut contents.events
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::{Portable, Random};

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
                    assert_eq!(calendar.remove(LpId(0), key, |_| true), expected.remove(&key), "seed {seed}");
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
