//! Dealing a switch's packets out to its outputs, so that each output can take its own in one go.

use std::cmp::Reverse;

use super::packets::{Packet, packet_of};
use crate::kernel::{Arrival, Stub, sort_few};
use crate::{Packets, Time};

/// A lane has room for so many packets. It is then three cache lines long, so that lanes fall into different sets.
const ROOM: usize = 23;

#[derive(Clone, Default)]
#[repr(C, align(64))]
struct Lane {
    count: usize,
    stubs: [Stub; ROOM],
}

/// A worker's memory for [`Lanes`].
#[derive(Default)]
pub(super) struct LaneRoom {
    lanes: Vec<Lane>,
    /// A bit for each lane that has had packets. The others' counts are zero.
    used: Vec<u64>,
    /// The packets for which their lanes had no room, and then all of one such lane's.
    overflow: Vec<(Reverse<u16>, Stub)>,
    long_lane: Vec<Stub>,
}

/// Packets that have been [dealt out](Packets::deal).
pub struct Lanes<'a> {
    arrivals: &'a [Arrival],
    base: Time,
    room: &'a mut LaneRoom,
}

impl Packets<'_> {
    /// Takes them all, and puts each into one of so many `lanes`. If any has no lane, it takes none.
    #[inline(always)]
    pub fn deal(
        &mut self,
        lanes: usize,
        mut lane_of: impl FnMut(Packet) -> Option<u16>,
    ) -> Option<Lanes<'_>> {
        let (arrivals, base, room) = (self.arrivals, self.base, &mut self.room.as_mut()?.lanes);
        room.clear(lanes);
        let (used, lanes) = (&mut room.used[..], &mut room.lanes[..lanes]);
        for &stub in &*self.stubs {
            let packet @ (time, port, _) = packet_of(stub, arrivals, base);
            let (number, stub) = (lane_of(packet)?, stub.with_turn(time, port));
            let Lane { count, stubs } = &mut lanes[usize::from(number)];
            match stubs.get_mut(*count) {
                Some(place) => *place = stub,
                None => overflow(&mut room.overflow, number, stub),
            }
            *count += 1;
            used[usize::from(number / 64)] |= 1 << (number % 64);
        }
        if !room.overflow.is_empty() {
            room.overflow.sort_unstable_by_key(|&(lane, _)| lane);
        }
        self.stubs = &mut [];
        Some(Lanes { arrivals, base, room })
    }
}

#[cold]
#[inline(never)]
fn overflow(list: &mut Vec<(Reverse<u16>, Stub)>, lane: u16, stub: Stub) {
    list.push((Reverse(lane), stub));
}

impl LaneRoom {
    #[inline]
    fn clear(&mut self, lanes: usize) {
        for (nth, word) in self.used.iter_mut().enumerate() {
            while *word != 0 {
                self.lanes[64 * nth + word.trailing_zeros() as usize].count = 0;
                *word &= *word - 1;
            }
        }
        self.used.resize(lanes.div_ceil(64), 0);
        self.overflow.clear();
        if self.lanes.len() < lanes {
            self.lanes.resize(lanes, Lane::default());
        }
    }

    #[cold]
    fn long_lane(&mut self, lane: usize) -> &mut [Stub] {
        let start = self.overflow.partition_point(|&(Reverse(other), _)| usize::from(other) > lane);
        let Lane { count, stubs } = &self.lanes[lane];
        self.long_lane.clear();
        self.long_lane.extend(stubs);
        self.long_lane.extend(self.overflow[start..][..count - ROOM].iter().map(|&(_, stub)| stub));
        &mut self.long_lane
    }
}

impl Lanes<'_> {
    /// A bit for each lane that has packets, 64 to a word.
    #[inline(always)]
    pub fn used(&self) -> &[u64] {
        &self.room.used
    }

    /// A lane's packets, in their order.
    #[inline(always)]
    pub fn packets(&mut self, lane: usize) -> Packets<'_> {
        let stubs = match self.room.lanes[lane].count {
            count @ ..=ROOM => &mut self.room.lanes[lane].stubs[..count],
            _ => self.room.long_lane(lane),
        };
        if stubs.len() > 1 {
            sort_few(stubs);
        }
        Packets { arrivals: self.arrivals, stubs, base: self.base, room: None }
    }
}
