//! Where the packets of a part lie on their connection, and a cache of that.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use crate::ethernet::frame::Handle;
use crate::ids::EndpointId;

const MOST_PLACES: usize = 4096;
/// A shorter part has too few frames to repay a place.
const LEAST_PACKETS: u32 = 8;

/// The packets of a [part](super::part) of a message.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
pub struct Span {
    /// The sequence number and the packet number of the first.
    pub first: u32,
    pub start: u32,
    pub packets: u32,
    pub connection: Handle,
    /// Whether the message was created in the measuring window.
    pub is_measured: bool,
}

impl Span {
    #[inline(always)]
    pub fn has(&self, sequence: u32) -> bool {
        sequence.wrapping_sub(self.first) < self.packets
    }

    #[inline(always)]
    pub fn packet_number(&self, sequence: u32) -> u32 {
        self.start + (sequence - self.first)
    }
}

/// For an endpoint with many peers: the part that each last sent a frame about. A peer's place follows from its number,
/// so a frame finds its connection with one read of memory, where the directory's own tables may take several in a row.
///
/// It changes no result, so it is neither saved nor shown.
#[derive(Default, Portable)]
pub struct SpanCache(Box<[(EndpointId, Span)]>);

impl SpanCache {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    fn place(&self, peer: EndpointId) -> usize {
        ((u64::from(peer.0.wrapping_mul(0x9e37_79b1)) * self.0.len() as u64) >> u32::BITS) as usize
    }

    #[inline(always)]
    pub fn get(&self, peer: EndpointId, sequence: u32) -> Option<&Span> {
        let (owner, span) = self.0.get(self.place(peer))?;
        (*owner == peer && span.has(sequence)).then_some(span)
    }

    /// Notes a peer's part, in a directory that hashes so many `peers`.
    #[inline]
    pub fn put(&mut self, peer: EndpointId, span: Span, peers: usize) {
        if span.packets < LEAST_PACKETS {
            return;
        }
        if self.0.len() < MOST_PLACES.min(2 * peers) {
            self.0 =
                vec![(peer, Span::default()); (2 * peers + 2).next_power_of_two().min(MOST_PLACES)].into();
        }
        if let Some(place) = self.0.get_mut(self.place(peer)) {
            *place = (peer, span);
        }
    }

    /// Forgets the part that has a packet.
    #[inline]
    pub fn forget(&mut self, peer: EndpointId, sequence: u32) {
        if self.get(peer, sequence).is_some() {
            self.0[self.place(peer)].1 = Span::default();
        }
    }

    /// Gives back its memory if it is far too large for so many `peers`.
    #[inline]
    pub fn shrink_for(&mut self, peers: usize) {
        if self.0.len() > 16 * peers {
            *self = Self::default();
        }
    }
}

impl fmt::Debug for SpanCache {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("SpanCache")
    }
}
