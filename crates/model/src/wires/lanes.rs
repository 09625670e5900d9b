//! Dealing a switch's packets out to its outputs, so that each output can take its own in one go.
//!
//! A *lane* has two *tracks*, such as one for data and one for control, which are sorted apart.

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
    /// The packets for which their tracks had no room, by the numbers of those; and then all of one lane's.
    overflow: Vec<(usize, Stub)>,
    long: [Vec<Stub>; 2],
}

/// Packets that have been [dealt out](Packets::deal).
pub struct Lanes<'a> {
    arrivals: &'a [Arrival],
    base: Time,
    room: &'a mut LaneRoom,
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
        Some(Lanes { arrivals, base, room })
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
            self.overflow.sort_unstable();
        }
    }

    #[cold]
    fn long_lane(&mut self, lane: usize) -> [&mut [Stub]; 2] {
        for (track, long) in (2 * lane..).zip(&mut self.long) {
            let rest = &self.overflow[self.overflow.partition_point(|&(other, _)| other < track)..];
            long.clear();
            long.extend(
                self.stubs[track]
                    .iter()
                    .chain(rest.iter().map(|(_, stub)| stub))
                    .take(self.counts[track] as usize),
            );
            // It has two runs, which this merges.
            long.sort();
        }
        self.long.each_mut().map(Vec::as_mut_slice)
    }
}

impl Lanes<'_> {
    /// A bit for each lane that has packets, 64 to a word.
    #[inline(always)]
    pub fn used(&self) -> &[u64] {
        &self.room.used
    }

    /// The packets of a lane's two tracks, each in their order.
    #[inline(always)]
    pub fn packets(&mut self, lane: usize) -> [Packets<'_>; 2] {
        let (arrivals, base) = (self.arrivals, self.base);
        let counts = self.room.counts.as_chunks::<2>().0[lane].map(|count| count as usize);
        let [first, second] = if counts[0].max(counts[1]) <= ROOM {
            let [first, second] = &mut self.room.stubs.as_chunks_mut().0[lane];
            [&mut first[..counts[0]], &mut second[..counts[1]]]
        } else {
            self.room.long_lane(lane)
        };
        [
            Packets { arrivals, stubs: first, base, room: None },
            Packets { arrivals, stubs: second, base, room: None },
        ]
    }
}
