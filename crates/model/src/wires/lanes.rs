//! Dealing a switch's packets out to its outputs, so that each output can take its own in one go.
//!
//! A *lane* has two *tracks*, such as one for data and one for control, which are sorted apart.

use super::packets::{Packet, packet_of};
use crate::kernel::{Arrival, Stub, sort_track};
use crate::{Packets, Time};

/// A track has room for so many packets. It is odd, so that tracks fall into different sets of the cache.
const ROOM: usize = 17;
/// With more lanes than this for each packet, it is quicker to mark those that have any than to look at all.
const SPARSE: usize = 1;

/// A worker's memory for [`Lanes`].
#[derive(Default)]
pub(super) struct LaneRoom {
    /// By lane and track.
    counts: Vec<[u32; 2]>,
    stubs: Vec<[[Stub; ROOM]; 2]>,
    /// A bit for each lane that has packets.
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
        let (arrivals, base, room) = (self.arrivals, self.base, &mut self.room.as_mut()?.lanes);
        room.clear(lanes);
        let (counts, stubs) =
            (room.counts[..lanes].as_flattened_mut(), room.stubs[..lanes].as_flattened_mut());
        let is_sparse = lanes > SPARSE * self.stubs.len();
        for &stub in &*self.stubs {
            let (lane, is_second) = lane_of(packet_of(stub, arrivals, base))?;
            let track = 2 * usize::from(lane) + usize::from(is_second);
            let count = counts[track];
            counts[track] = count + 1;
            match stubs[track].get_mut(count as usize) {
                Some(place) => *place = stub,
                None => overflow(&mut room.overflow, track, stub),
            }
            if is_sparse {
                room.used[track / 128] |= 1 << (track / 2 % 64);
            }
        }
        if !is_sparse {
            room.mark_used(lanes);
        }
        if !room.overflow.is_empty() {
            room.overflow.sort_unstable();
        }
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
        if self.counts.len() < lanes {
            self.counts.resize(lanes, [0; 2]);
            self.stubs.resize(lanes, Default::default());
        }
        self.counts[..lanes].fill([0; 2]);
        self.used.clear();
        self.used.resize(lanes.div_ceil(64), 0);
        self.overflow.clear();
    }

    #[inline]
    fn mark_used(&mut self, lanes: usize) {
        for (word, counts) in self.used.iter_mut().zip(self.counts[..lanes].chunks(64)) {
            *word = counts.iter().rfold(0, |word, &counts| word << 1 | u64::from(counts != [0; 2]));
        }
    }

    #[cold]
    fn long_lane(&mut self, lane: usize) -> [&mut [Stub]; 2] {
        for (nth, long) in self.long.iter_mut().enumerate() {
            let (count, track) = (self.counts[lane][nth] as usize, 2 * lane + nth);
            let rest = &self.overflow[self.overflow.partition_point(|&(other, _)| other < track)..];
            long.clear();
            long.extend(self.stubs[lane][nth].iter().chain(rest.iter().map(|(_, stub)| stub)).take(count));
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
        let (arrivals, base, counts) =
            (self.arrivals, self.base, self.room.counts[lane].map(|count| count as usize));
        let [first, second] = if counts[0].max(counts[1]) <= ROOM {
            let [first, second] = &mut self.room.stubs[lane];
            [&mut first[..counts[0]], &mut second[..counts[1]]]
        } else {
            self.room.long_lane(lane)
        };
        sort_track(first, arrivals, base);
        sort_track(second, arrivals, base);
        [
            Packets { arrivals, stubs: first, base, room: None },
            Packets { arrivals, stubs: second, base, room: None },
        ]
    }
}
