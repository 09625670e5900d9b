//! Dealing a switch's packets out to its outputs, so that each output can take its own in one go.
//!
//! A *lane* has two *tracks*, such as one for data and one for control, which are sorted apart.

use std::ops::Range;

use super::packets::{Packet, PacketRoom, packet_of};
use crate::kernel::{Arrival, Stub, sort_tracks};
use crate::{Packets, Time};

/// A track has room for so many packets. That is an odd number of cache lines, so that tracks fall into all sets of the cache.
const ROOM: usize = 24;

/// A worker's memory for [`Lanes`]. A lane's tracks are numbered twice its own number, and one more.
#[derive(Default)]
pub(super) struct LaneRoom {
    /// By track.
    counts: Vec<u32>,
    stubs: Vec<[Stub; ROOM]>,
    /// The tracks that have packets, and a bit for each of their lanes.
    listed: Vec<u32>,
    used: Vec<u64>,
    /// The packets for which their tracks had no room, by the numbers of those; and then all of such tracks' packets.
    overflow: Vec<(usize, Stub)>,
    long: Vec<Stub>,
    /// Each of those tracks, and where its packets begin.
    long_starts: Vec<(usize, usize)>,
}

/// Packets that have been [dealt out](Packets::deal).
pub struct Lanes<'a> {
    arrivals: &'a [Arrival],
    base: Time,
    counts: &'a [[u32; 2]],
    stubs: &'a [[[Stub; ROOM]; 2]],
    room: &'a LaneRoom,
}

/// The packets of one of a lane's tracks, in their order.
#[derive(Clone, Copy)]
pub struct Track<'a> {
    arrivals: &'a [Arrival],
    base: Time,
    stubs: &'a [Stub],
}

impl Packets<'_> {
    /// Takes them all, and puts each into one of so many `lanes`, in its first track or else its second. If any has no lane, it
    /// takes none.
    #[inline(always)]
    pub fn deal(
        &mut self,
        lanes: usize,
        mut lane_of: impl FnMut(Packet) -> Option<(u16, bool)>,
    ) -> Option<Lanes<'_>> {
        let (arrivals, base, PacketRoom { lanes: room, length, .. }) =
            (self.arrivals, self.base, &mut **self.room.as_mut()?);
        room.clear(lanes);
        let (counts, stubs) = (&mut room.counts[..2 * lanes], &mut room.stubs[..2 * lanes]);
        let (listed, mut tracks) = (&mut room.listed[..], 0);
        for &stub in &*self.stubs {
            let (packet, stub) = (packet_of(stub, arrivals, base), stub.with_turn(arrivals, base));
            let (lane, is_second) = lane_of(packet)?;
            let track = 2 * usize::from(lane) + usize::from(is_second);
            let count = counts[track];
            (counts[track], listed[tracks]) = (count + 1, track as u32);
            tracks += usize::from(count == 0);
            match stubs[track].get_mut(count as usize) {
                Some(place) => *place = stub,
                None => overflow(&mut room.overflow, track, stub),
            }
        }
        room.sort(tracks, *length);
        self.stubs = &mut [];
        let (counts, stubs) = (&room.counts.as_chunks().0[..lanes], &room.stubs.as_chunks().0[..lanes]);
        Some(Lanes { arrivals, base, counts, stubs, room })
    }
}

#[cold]
#[inline(never)]
fn overflow(list: &mut Vec<(usize, Stub)>, track: usize, stub: Stub) {
    list.push((track, stub));
}

impl LaneRoom {
    #[inline]
    fn clear(&mut self, lanes: usize) {
        if self.counts.len() < 2 * lanes {
            self.grow(2 * lanes);
        }
        self.counts[..2 * lanes].fill(0);
        self.used.clear();
        (0..lanes.div_ceil(64)).for_each(|_| self.used.push(0));
        self.overflow.clear();
    }

    #[cold]
    fn grow(&mut self, tracks: usize) {
        self.counts.resize(tracks, 0);
        self.stubs.resize(tracks, Default::default());
        self.listed.resize(tracks + 1, 0);
    }

    /// Marks the lanes of so many `tracks` that are listed, and sorts those that have several packets. Their bucket has this `length`.
    #[inline]
    fn sort(&mut self, tracks: usize, length: Time) {
        let (listed, counts, used, mut several) =
            (&mut self.listed[..tracks], &self.counts[..], &mut self.used[..], 0);
        for nth in 0..tracks {
            let track = listed[nth];
            used[track as usize / 128] |= 1 << (track / 2 % 64);
            listed[several] = track;
            several += usize::from(counts[track as usize] > 1);
        }
        if several > 0 {
            sort_tracks(&mut self.stubs, counts, &listed[..several], length);
        }
        if !self.overflow.is_empty() {
            self.join_long_tracks();
        }
    }

    #[cold]
    fn join_long_tracks(&mut self) {
        self.overflow.sort_unstable();
        self.long.clear();
        self.long_starts.clear();
        for rest in self.overflow.chunk_by(|one, next| one.0 == next.0) {
            let (track, start) = (rest[0].0, self.long.len());
            self.long.extend(self.stubs[track].iter().chain(rest.iter().map(|(_, stub)| stub)));
            // It has two runs, which this merges.
            self.long[start..].sort();
            self.long_starts.push((track, start));
        }
    }

    #[cold]
    fn long_track(&self, track: usize) -> &[Stub] {
        let (_, start) = self.long_starts[self.long_starts.partition_point(|&(other, _)| other < track)];
        &self.long[start..][..self.counts[track] as usize]
    }
}

impl<'a> Lanes<'a> {
    /// A bit for each lane that has packets, 64 to a word.
    #[inline(always)]
    pub fn used(&self) -> &[u64] {
        &self.room.used
    }

    /// The packets of a lane's two tracks.
    #[inline(always)]
    pub fn packets(&self, lane: usize) -> [Track<'a>; 2] {
        let Self { arrivals, base, counts, stubs, room } = *self;
        let track = |nth: usize| {
            let stubs = stubs[lane][nth].get(..counts[lane][nth] as usize);
            Track { arrivals, base, stubs: stubs.unwrap_or_else(|| room.long_track(2 * lane + nth)) }
        };
        [track(0), track(1)]
    }
}

impl<'a> Track<'a> {
    /// Whether it has none.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.stubs.is_empty()
    }

    /// Looks at the `nth`.
    #[inline(always)]
    pub fn get(&self, nth: usize) -> Option<Packet<'a>> {
        self.stubs.get(nth).map(|&stub| packet_of(stub, self.arrivals, self.base))
    }

    /// When that comes.
    #[inline(always)]
    pub fn time_of(&self, nth: usize) -> Option<Time> {
        self.stubs.get(nth).map(|stub| stub.time(self.base))
    }

    /// What compares as the `nth` does with any other packet of its call, in either track. If there is none, it is above them all.
    #[inline(always)]
    pub fn rank_of(&self, nth: usize) -> Stub {
        self.stubs.get(nth).copied().unwrap_or(Stub::LAST)
    }

    /// Those at some `places`.
    #[inline(always)]
    pub fn among(self, places: Range<usize>) -> Self {
        Self { stubs: &self.stubs[places], ..self }
    }
}

impl<'a> Iterator for Track<'a> {
    type Item = Packet<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Packet<'a>> {
        self.stubs.split_off_first().map(|&stub| packet_of(stub, self.arrivals, self.base))
    }

    #[inline(always)]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.stubs.len(), Some(self.stubs.len()))
    }
}

impl ExactSizeIterator for Track<'_> {
    #[inline(always)]
    fn len(&self) -> usize {
        self.stubs.len()
    }
}
