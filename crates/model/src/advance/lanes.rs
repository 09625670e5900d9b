//! Dealing a switch's packets out to its outputs, so that each output can take its own in one go.

use super::packets::{Packet, PacketRoom, packet_of};
use crate::kernel::{Arrival, Stub, sort_few};
use crate::{Packets, Time};

/// A worker's memory for [`Lanes`].
#[derive(Default)]
pub(super) struct LaneRoom {
    /// The lane of each packet.
    of_packets: Vec<u16>,
    /// A bit for each lane that has packets. The others' spans are empty.
    used: Vec<u64>,
    spans: Vec<[u32; 2]>,
    stubs: Vec<Stub>,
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
        let Self { arrivals, stubs, base, room } = self;
        let (arrivals, base, PacketRoom { lanes: room, .. }) = (*arrivals, *base, room.as_mut()?);
        room.clear(lanes, stubs.len());
        let (used, spans) = (&mut room.used[..], &mut room.spans[..lanes]);
        for (&stub, noted) in stubs.iter().zip(&mut room.of_packets) {
            *noted = lane_of(packet_of(stub, arrivals, base))?;
            let lane = usize::from(*noted);
            spans[lane][1] += 1;
            used[lane / 64] |= 1 << (lane % 64);
        }
        room.fill(&*std::mem::take(stubs), arrivals, base);
        Some(Lanes { arrivals, base, room })
    }
}

impl LaneRoom {
    #[inline]
    fn clear(&mut self, lanes: usize, packets: usize) {
        each_bit(&self.used, |lane| self.spans[lane] = [0; 2]);
        self.used.clear();
        self.used.resize(lanes.div_ceil(64), 0);
        if self.spans.len() < lanes || self.stubs.len() < packets {
            std::hint::cold_path();
            self.spans.resize(self.spans.len().max(lanes), [0; 2]);
            self.stubs.resize(self.stubs.len().max(packets), Stub::default());
            self.of_packets.resize(self.stubs.len(), 0);
        }
    }

    /// Each span ends at the count of its packets so far.
    #[inline]
    fn fill(&mut self, stubs: &[Stub], arrivals: &[Arrival], base: Time) {
        let (spans, dealt, mut start) = (&mut self.spans[..], &mut self.stubs[..], 0);
        each_bit(&self.used, |lane| start += std::mem::replace(&mut spans[lane], [start; 2])[1]);
        for (&stub, &lane) in stubs.iter().zip(&self.of_packets) {
            let [_, end] = &mut spans[usize::from(lane)];
            dealt[*end as usize] = stub.with_turn(&arrivals[stub.place() as usize], base);
            *end += 1;
        }
    }
}

#[inline(always)]
fn each_bit(words: &[u64], mut visit: impl FnMut(usize)) {
    for (nth, &(mut word)) in words.iter().enumerate() {
        while word != 0 {
            visit(64 * nth + word.trailing_zeros() as usize);
            word &= word - 1;
        }
    }
}

impl<'a> Lanes<'a> {
    /// A bit for each lane that has packets, 64 to a word.
    #[inline(always)]
    pub fn used(&self) -> &[u64] {
        &self.room.used
    }

    /// A lane's packets in their order.
    #[inline(always)]
    pub fn packets(&mut self, lane: usize) -> impl ExactSizeIterator<Item = Packet<'a>> + use<'a, '_> {
        let (arrivals, base, [start, end]) = (self.arrivals, self.base, self.room.spans[lane]);
        let stubs = &mut self.room.stubs[start as usize..end as usize];
        if stubs.len() > 1 {
            sort_few(stubs);
        }
        stubs.iter().map(move |&stub| packet_of(stub, arrivals, base))
    }
}
