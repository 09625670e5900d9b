//! The parts of messages that a connection has yet to see acknowledged, as one run of packets. Sizes are on the wire.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::part::Part;
use crate::containers::capacity::ReleaseSpare;

/// Only the first packet of a part needs more than the connection's own record.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct SendQueue {
    /// A copy of the part that was last [looked up](Self::packet).
    recent: Queued,
    /// All the packets and bytes that it has been given.
    pub packets: u32,
    pub bytes: u64,
    /// It has no packets if the queue is empty.
    oldest: Queued,
    later: VecDeque<Queued>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Queued {
    bytes_before: u64,
    /// The sequence number and the packet number of its first packet.
    first: u32,
    start: u32,
    packets: u32,
    full_bytes: u16,
    last_bytes: u16,
}

impl Queued {
    #[inline(always)]
    fn has(&self, packet: u32) -> bool {
        packet.wrapping_sub(self.start) < self.packets
    }
}

#[derive(Clone, Copy)]
pub struct Packet {
    pub sequence: u32,
    pub bytes: u32,
    /// Whether it ends its part.
    pub is_last: bool,
}

impl SendQueue {
    pub fn push(&mut self, Part { first, packets, full_bytes, last_bytes, .. }: Part) {
        let part =
            Queued { bytes_before: self.bytes, first, start: self.packets, packets, full_bytes, last_bytes };
        match self.is_empty() {
            true => (self.oldest, self.recent) = (part, part),
            false => self.later.push_back(part),
        }
        self.bytes += u64::from(packets - 1) * u64::from(full_bytes) + u64::from(last_bytes);
        self.packets += packets;
    }

    /// Whether its first part ends by a packet number. It must have one.
    #[inline(always)]
    pub fn has_part_before(&self, end: u32) -> bool {
        self.oldest.start + self.oldest.packets <= end
    }

    /// Takes out the first part, and returns its sequence numbers.
    pub fn pop(&mut self) -> Range<u32> {
        let part = std::mem::replace(&mut self.oldest, self.later.pop_front().unwrap_or_default());
        self.later.release_spare();
        part.first..part.first + part.packets
    }

    pub fn is_empty(&self) -> bool {
        self.oldest.packets == 0
    }

    #[inline(always)]
    fn part_of(&self, packet: u32) -> &Queued {
        if self.oldest.has(packet) { &self.oldest } else { self.search(packet) }
    }

    #[inline(never)]
    fn search(&self, packet: u32) -> &Queued {
        let newest = self.later.back().filter(|part| part.has(packet));
        newest.unwrap_or_else(|| &self.later[self.later.partition_point(|part| part.start <= packet) - 1])
    }

    /// How many *inner* packets there are from one on: those of the part that was last looked up, but for its last.
    #[inline(always)]
    pub fn inner_packets_from(&self, packet: u32) -> u32 {
        (self.recent.packets - 1).saturating_sub(packet.wrapping_sub(self.recent.start))
    }

    #[inline(always)]
    pub fn full_bytes(&self) -> u32 {
        self.recent.full_bytes.into()
    }

    /// One that is known to be an inner one.
    #[inline(always)]
    pub fn inner_packet(&self, packet: u32) -> Packet {
        let Queued { first, start, full_bytes, .. } = self.recent;
        Packet { sequence: first + (packet - start), bytes: full_bytes.into(), is_last: false }
    }

    /// One that it holds.
    #[inline(always)]
    pub fn packet(&mut self, packet: u32) -> Packet {
        if self.inner_packets_from(packet) > 0 {
            return self.inner_packet(packet);
        }
        std::hint::cold_path();
        if !self.recent.has(packet) {
            self.recent = *self.part_of(packet);
        }
        let Queued { first, start, packets, full_bytes, last_bytes, .. } = self.recent;
        let is_last = packet + 1 == start + packets;
        let bytes = if is_last { last_bytes } else { full_bytes };
        Packet { sequence: first + (packet - start), bytes: bytes.into(), is_last }
    }

    /// The size of a packet that it has been given, if it still holds it and it is not full.
    pub fn short_bytes(&self, packet: u32) -> Option<u32> {
        let part = (packet >= self.oldest.start).then(|| self.part_of(packet))?;
        let is_short = packet + 1 == part.start + part.packets && part.last_bytes < part.full_bytes;
        is_short.then_some(part.last_bytes.into())
    }

    /// The size of all the packets before one that it holds, or before its end.
    #[inline(always)]
    pub fn bytes_before(&self, packet: u32) -> u64 {
        if packet == self.packets {
            return self.bytes;
        }
        let part = self.part_of(packet);
        part.bytes_before + u64::from(packet - part.start) * u64::from(part.full_bytes)
    }
}
