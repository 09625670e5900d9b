//! The parts of messages that a connection has yet to see acknowledged, as one run of packets. Sizes are on the wire.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_design::part::Part;

use super::part_queue::{PartQueue, Queued, Span};

/// Only the first packet of a part needs more than the connection's own record.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct SendQueue {
    /// A copy of the part that was last [looked up](Self::packet), which it still holds.
    recent: Span,
    last_bytes: u16,
    /// The size of all packets but the last of each part.
    full_bytes: u16,
    /// All the packets and bytes that it has been given.
    pub packets: u32,
    pub bytes: u64,
    parts: PartQueue<Sizes, 1>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(C, packed(4))]
struct Sizes {
    /// Of all earlier parts, and of its own last packet.
    before: u64,
    last: u16,
}

#[derive(Clone, Copy)]
pub struct Packet {
    pub sequence: u32,
    pub bytes: u32,
    /// Whether it ends its part.
    pub is_last: bool,
}

impl SendQueue {
    #[inline(always)]
    pub fn new(part @ Part { first, packets, full_bytes, last_bytes, .. }: Part) -> Self {
        let span = Span { first, start: 0, packets };
        let parts = PartQueue::new(Queued { span, notes: Sizes { before: 0, last: last_bytes } });
        Self { recent: span, last_bytes, full_bytes, packets, bytes: part.bytes(), parts }
    }

    pub fn push(&mut self, part @ Part { first, packets, last_bytes, .. }: Part) {
        let span = Span { first, start: self.packets, packets };
        self.parts.push(Queued { span, notes: Sizes { before: self.bytes, last: last_bytes } });
        (self.bytes, self.packets) = (self.bytes + part.bytes(), self.packets + packets);
    }

    /// Whether its first part ends by a packet number.
    #[inline(always)]
    pub fn has_part_before(&self, end: u32) -> bool {
        self.parts.oldest.span.end() <= end
    }

    /// Whether a `packet` is of its first part, and that is the one that was last looked up.
    #[inline(always)]
    pub fn is_in_oldest_part(&self, packet: u32) -> bool {
        self.recent.first == self.parts.oldest.span.first && self.recent.has_number(packet)
    }

    /// All of its first part but the last packet.
    #[inline(always)]
    pub fn inner_of_oldest(&self) -> Span {
        Span { packets: self.parts.oldest.span.packets - 1, ..self.parts.oldest.span }
    }

    /// Returns the sequence numbers of the first part, and whether it has others. Only then is that one taken out.
    #[inline]
    pub fn pop(&mut self) -> (Range<u32>, bool) {
        let Span { first, packets, .. } = self.parts.oldest.span;
        let has_more = self.parts.pop();
        if self.recent.first == first {
            (self.recent, self.last_bytes) = (self.parts.oldest.span, self.parts.oldest.notes.last);
        }
        (first..first + packets, has_more)
    }

    pub fn firsts(&self) -> impl Iterator<Item = u32> {
        self.parts.iter().map(|part| part.span.first)
    }

    /// The number of the packet with a `sequence` number, if it holds that.
    #[inline(always)]
    pub fn number_of(&mut self, sequence: u32) -> Option<u32> {
        self.recent
            .number_of(sequence)
            .or_else(|| self.parts.with_sequence(sequence).span.number_of(sequence))
    }

    /// The same if it is of the part that was last looked up, and otherwise any number.
    #[inline(always)]
    pub fn likely_number_of(&self, sequence: u32) -> u32 {
        sequence.wrapping_sub(self.recent.first).wrapping_add(self.recent.start)
    }

    /// How many *inner* packets there are from one on: those of the part that was last looked up, but for its last.
    #[inline(always)]
    pub fn inner_packets_from(&self, packet: u32) -> u32 {
        (self.recent.packets - 1).saturating_sub(packet.wrapping_sub(self.recent.start))
    }

    #[inline(always)]
    pub fn full_bytes(&self) -> u32 {
        self.full_bytes.into()
    }

    /// One that is known to be an inner one.
    #[inline(always)]
    pub fn inner_packet(&self, packet: u32) -> Packet {
        let Span { first, start, .. } = self.recent;
        Packet { sequence: first + (packet - start), bytes: self.full_bytes(), is_last: false }
    }

    /// One that it holds.
    #[inline(always)]
    pub fn packet(&mut self, packet: u32) -> Packet {
        if !self.recent.has_number(packet) {
            std::hint::cold_path();
            let Queued { span, notes } = *self.parts.with_number(packet);
            (self.recent, self.last_bytes) = (span, notes.last);
        }
        let is_last = packet + 1 == self.recent.end();
        let bytes = if is_last { self.last_bytes } else { self.full_bytes };
        Packet { sequence: self.recent.first + (packet - self.recent.start), bytes: bytes.into(), is_last }
    }

    /// The size of a packet that it has been given, if it still holds it and it is not full.
    #[inline]
    pub fn short_bytes(&self, packet: u32) -> Option<u32> {
        let part = (packet >= self.parts.oldest.span.start).then(|| self.parts.with_number(packet))?;
        let is_short = packet + 1 == part.span.end() && part.notes.last < self.full_bytes;
        is_short.then_some(part.notes.last.into())
    }

    /// The size of a packet for each bit of a `map` that begins at `start`. It holds them all.
    #[inline]
    pub fn bytes_in_map(&self, start: u32, mut map: u64) -> u64 {
        let mut bytes = u64::from(map.count_ones() * self.full_bytes());
        while map != 0 {
            let Queued { span, notes } = self.parts.with_number(start + map.trailing_zeros());
            let last = span.end() - 1 - start;
            bytes -= (map.unbounded_shr(last) & 1) * u64::from(self.full_bytes - notes.last);
            map &= (u64::MAX << 1).unbounded_shl(last);
        }
        bytes
    }

    /// One past the last packet of the part that has a `packet`.
    pub fn end_of_part(&self, packet: u32) -> u32 {
        self.parts.with_number(packet).span.end()
    }

    /// The size of all the packets before one that it holds, or before its end.
    #[inline(always)]
    pub fn bytes_before(&self, packet: u32) -> u64 {
        if packet == self.packets {
            return self.bytes;
        }
        let part = self.parts.with_number(packet);
        part.notes.before + u64::from(packet - part.span.start) * u64::from(self.full_bytes)
    }
}
