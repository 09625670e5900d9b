//! Statistics for each of very many intervals of time, of which only the latest are still added to.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::{self, Debug};
use std::marker::PhantomData;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Keyed, Sealed, Statistics};
use crate::Time;

/// At least this many intervals are open before any is packed.
const OPEN_INTERVALS: usize = 256;

/// Like a [`Keyed`] whose keys are times, for a long run: older intervals are packed into a few bytes each.
/// An interval can still be added to after that. Its parts are merged when the series is read.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Series<S: Statistics> {
    open: Keyed<Time, S>,
    /// Each chunk is a list of starts and their statistics, in the order of time.
    chunks: Vec<Bytes>,
    /// Their size.
    packed_bytes: usize,
    /// The latest start that it has packed itself, and that has been packed by it or by any series that it has merged.
    packed_until: Time,
    last_packed: Time,
    /// How many extra intervals are kept unpacked, because the model has often added to intervals that were already
    /// packed.
    extra_room: usize,
    #[serde(skip)]
    found: Found,
}

/// The interval that [`Series::containing`] last found. It is empty if there is none, or if it may have moved.
#[derive(Default)]
struct Found {
    start: Time,
    end: Time,
    length: Time,
    /// Among the open intervals.
    place: usize,
}

impl<S: Statistics> Series<S> {
    /// The statistics of the interval that begins at `start`, to add to.
    #[inline]
    pub fn at(&mut self, start: Time) -> &mut S {
        let place = self.place_of(start);
        self.open.at_place(place)
    }

    /// The same for the interval that holds `time`, where one begins at each multiple of `length`.
    #[inline(always)]
    pub fn containing(&mut self, time: Time, length: Time) -> &mut S {
        self.start_and_containing(time, length).1
    }

    /// The same, with the interval's start.
    #[inline(always)]
    pub fn start_and_containing(&mut self, time: Time, length: Time) -> (Time, &mut S) {
        if self.found.length != length || !(self.found.start.0..self.found.end.0).contains(&time.0) {
            std::hint::cold_path();
            self.find(time, length);
        }
        (self.found.start, self.open.at_place(self.found.place))
    }

    #[inline(never)]
    fn find(&mut self, time: Time, length: Time) {
        let start = Time(time.0 - time.0 % length.0);
        self.found = Found { start, end: start.saturating_add(length), length, place: self.place_of(start) };
    }

    #[inline]
    fn place_of(&mut self, start: Time) -> usize {
        if self.open.key_count() >= OPEN_INTERVALS + self.extra_room {
            self.pack_older_half();
        }
        self.open.place_of(start)
    }

    #[cold]
    fn pack_older_half(&mut self) {
        self.found = Found::default();
        let mut older = Vec::from_iter(std::mem::take(&mut self.open).into_entries());
        if older.partition_point(|(start, _)| *start <= self.packed_until) > older.len() / 8 {
            self.extra_room += older.len();
        }
        older.drain(older.len() / 2..).for_each(|(start, value)| *self.open.at(start) = value);
        self.pack(older.into_iter());
    }

    fn pack(&mut self, entries: impl Iterator<Item = (Time, S)>) {
        let mut chunk = Vec::new();
        for entry in entries {
            self.packed_until = self.packed_until.max(entry.0);
            pack(&entry, &mut chunk);
        }
        self.last_packed = self.last_packed.max(self.packed_until);
        self.packed_bytes += chunk.len();
        self.chunks.extend((!chunk.is_empty()).then(|| chunk.into_boxed_slice().into()));
    }

    pub(super) fn packed_bytes(&self) -> usize {
        self.packed_bytes
    }

    pub(super) fn take_packed(&mut self) -> Chunks {
        self.packed_bytes = 0;
        Chunks::new(self.chunks.drain(..))
    }
}

impl<S: Statistics> Sealed for Series<S> {}

impl<S: Statistics> Statistics for Series<S> {
    type Total = Intervals<S>;

    fn merge(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
        self.packed_bytes += other.packed_bytes;
        self.last_packed = self.last_packed.max(other.last_packed);
        other.open.into_entries().for_each(|(start, part)| self.at(start).merge(part));
    }

    fn total(mut self) -> Intervals<S> {
        let open = std::mem::take(&mut self.open);
        self.pack(open.into_entries());
        Intervals { chunks: self.chunks, last_start: self.last_packed, statistics: PhantomData }
    }
}

/// What a [`Series`] has added up to. It stays packed, and is cheap to clone.
#[derive(Default)]
pub struct Intervals<S> {
    chunks: Vec<Bytes>,
    last_start: Time,
    statistics: PhantomData<fn() -> S>,
}

impl<S: Statistics> Intervals<S> {
    /// The start of the last interval, or zero if there is none.
    pub fn last_start(&self) -> Time {
        self.last_start
    }

    /// The start and the total of each interval that was used, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Time, S::Total)> {
        self.parts().map(|(start, part)| (start, part.total()))
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = (Time, S)> {
        let mut unread = Chunks::new(self.chunks.iter().cloned());
        std::iter::from_fn(move || unread.next_before(None))
    }

    pub(super) fn into_chunks(self) -> Vec<Bytes> {
        self.chunks
    }
}

/// Some chunks, read as one. It holds the unread part of each, with the start at its front.
#[derive(Default)]
pub(super) struct Chunks(BinaryHeap<(Reverse<Time>, Bytes)>);

impl Chunks {
    fn new(chunks: impl Iterator<Item = Bytes>) -> Self {
        let mut all = Self::default();
        chunks.for_each(|chunk| all.add(chunk));
        all
    }

    pub fn add(&mut self, chunk: Bytes) {
        self.0.extend(first_start(&chunk).map(|start| (Reverse(start), chunk)));
    }

    /// The earliest interval, with its parts merged, unless it begins at or after the `bound`.
    pub fn next_before<S: Statistics>(&mut self, bound: Option<Time>) -> Option<(Time, S)> {
        let start = self.0.peek()?.0.0;
        if bound.is_some_and(|bound| start >= bound) {
            return None;
        }
        let mut sum = S::default();
        while self.0.peek().is_some_and(|&(Reverse(next), _)| next == start) {
            let (_, unread) = self.0.pop()?;
            let ((_, part), rest): ((Time, S), _) =
                postcard::take_from_bytes(&unread).expect("it was packed here");
            sum.merge(part);
            self.add(unread.slice_ref(rest));
        }
        Some((start, sum))
    }
}

pub(super) fn pack<S: Statistics>(interval: &(Time, S), chunk: &mut Vec<u8>) {
    postcard::to_io(interval, chunk).expect("statistics can be serialised");
}

/// For engines only: the start of the first interval in a chunk of a series.
pub fn first_start(chunk: &[u8]) -> Option<Time> {
    postcard::from_bytes(chunk).ok()
}

impl<S> Clone for Intervals<S> {
    fn clone(&self) -> Self {
        Self { chunks: self.chunks.clone(), ..*self }
    }
}

impl<S: Statistics> Debug for Intervals<S> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Random, Sum};

    #[test]
    fn it_adds_up_to_the_same_as_a_map_however_it_is_split_and_packed() {
        let (mut random, mut expected) = (Random::new(1, 0), Keyed::<Time, Sum>::default());
        let mut parts: [Series<Sum>; 3] = Default::default();
        for now in 0..60_000 {
            let start = Time(now + random.below(if now < 30_000 { 10 } else { 10_000 }));
            *expected.at(start) += now;
            *parts[random.below(3) as usize].at(start) += now;
        }
        let mut whole = Series::<Sum>::default();
        for part in parts {
            whole.merge(postcard::from_bytes(&postcard::to_stdvec(&part).unwrap()).unwrap());
        }
        let (whole, expected) = (whole.total(), expected.total());
        assert_eq!(Some(&whole.last_start()), expected.keys().next_back());
        assert!(whole.iter().eq(expected));
    }

    #[test]
    fn an_interval_is_found_again_after_others_have_been_packed() {
        let mut series = Series::<Sum>::default();
        for start in 1..1000 {
            *series.containing(Time(5), Time(10)) += 1;
            *series.at(Time(10 * start)) += 1;
        }
        assert!(series.total().iter().all(|(start, sum)| sum == if start == Time::ZERO { 999 } else { 1 }));
    }

    #[test]
    fn few_intervals_stay_open_in_a_series_that_merges_one_long_stretch_after_another() {
        let mut whole = Series::<Sum>::default();
        for first in (0..100_000).step_by(1000) {
            let mut stretch = Series::<Sum>::default();
            (first..first + 1000).for_each(|now| *stretch.at(Time(now)) += 1);
            whole.merge(stretch);
        }
        assert!(whole.open.key_count() <= OPEN_INTERVALS, "{}", whole.open.key_count());
    }

    #[test]
    fn only_the_latest_intervals_stay_open() {
        let mut series = Series::<Sum>::default();
        (0..100_000).for_each(|now| *series.at(Time(now)) += 1);
        assert!(series.open.key_count() <= OPEN_INTERVALS);
    }
}
