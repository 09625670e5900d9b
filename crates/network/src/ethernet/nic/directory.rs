//! From a frame's peer and sequence number to its connection, and its packet number there.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::span::{Span, SpanCache};
use crate::containers::capacity::ReleaseSpare;
use crate::containers::portable_map::PortableMap;
use crate::ethernet::frame::{Frame, Handle};
use crate::ids::EndpointId;

/// A part, with whatever else one end notes of it.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Entry<T> {
    pub span: Span,
    /// Whether its packets are still wanted.
    pub is_open: bool,
    pub notes: T,
}

/// A peer's entries, in the order of their sequence numbers.
pub type Entries<T> = VecDeque<Entry<T>>;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Directory<T> {
    /// A copy of the last that was [looked up](Self::look_up), which is all that most frames need.
    recent: (EndpointId, Span),
    /// The same for each of many peers.
    #[serde(skip)]
    cache: SpanCache,
    /// Most endpoints talk to one peer at a time, and that one's entries are found without hashing.
    nearest: (EndpointId, Entries<T>),
    /// None of these is empty.
    others: Box<PortableMap<EndpointId, Entries<T>>>,
}

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self {
            recent: (EndpointId(0), Span::default()),
            nearest: (EndpointId(0), VecDeque::new()),
            others: Box::default(),
            cache: SpanCache::default(),
        }
    }
}

impl<T> Directory<T> {
    /// Adds an entry that is later than all the peer's others.
    pub fn push(&mut self, peer: EndpointId, span: Span, notes: T) {
        if self.recent.1.packets == 0 {
            self.recent = (peer, span);
        }
        if self.nearest.1.is_empty() && self.others.get(peer).is_none() {
            self.nearest.0 = peer;
        }
        let entries =
            if self.nearest.0 == peer { &mut self.nearest.1 } else { self.others.entry(peer, VecDeque::new) };
        if entries.capacity() == 0 {
            entries.reserve_exact(1);
        }
        entries.push_back(Entry { span, is_open: true, notes });
    }

    /// The open part that has a packet.
    #[inline(always)]
    pub fn look_up(&mut self, peer: EndpointId, sequence: u32) -> Option<&Span> {
        let is_recent = self.recent.0 == peer && self.recent.1.has(sequence);
        (is_recent || self.make_recent(peer, sequence)).then_some(&self.recent.1)
    }

    #[inline(never)]
    fn make_recent(&mut self, peer: EndpointId, sequence: u32) -> bool {
        if let Some(&span) = self.cache.get(peer, sequence) {
            self.recent = (peer, span);
            return true;
        }
        let entry = self.find(peer, sequence).map(|(entries, place)| &entries[place]);
        let Some(&Entry { span, is_open: true, .. }) = entry else { return false };
        self.recent = (peer, span);
        self.cache.put(peer, span, self.others.len());
        true
    }

    /// The peer's entries, and the place among them of the one that has a packet.
    #[inline(always)]
    pub fn find(&mut self, peer: EndpointId, sequence: u32) -> Option<(&mut Entries<T>, usize)> {
        let entries = if self.nearest.0 == peer { &mut self.nearest.1 } else { self.others.get_mut(peer)? };
        if entries.front()?.span.has(sequence) {
            return Some((entries, 0));
        }
        let place = entries.partition_point(|entry| entry.span.first <= sequence).checked_sub(1)?;
        entries[place].span.has(sequence).then_some((entries, place))
    }

    /// As [`Self::find`], for a part whose packets are no longer wanted.
    pub fn close(&mut self, peer: EndpointId, sequence: u32) -> Option<(&mut Entries<T>, usize)> {
        if self.recent.0 == peer && self.recent.1.has(sequence) {
            self.recent.1 = Span::default();
        }
        self.cache.forget(peer, sequence);
        let (entries, place) = self.find(peer, sequence)?;
        entries[place].is_open = false;
        Some((entries, place))
    }

    /// Removes so many entries, from the one that has a packet on.
    pub fn remove(&mut self, peer: EndpointId, sequence: u32, count: usize) {
        let Some((entries, place)) = self.close(peer, sequence) else { return };
        for _ in 0..count {
            if place == 0 {
                entries.pop_front()
            } else {
                entries.remove(place)
            };
        }
        entries.release_spare();
        if entries.is_empty() && self.nearest.0 != peer {
            self.others.remove(peer);
            self.cache.shrink_for(self.others.len());
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (EndpointId, &Entries<T>)> {
        let others = self.others.iter().map(|(&peer, entries)| (peer, entries));
        std::iter::once((self.nearest.0, &self.nearest.1)).chain(others)
    }

    /// The number of a frame's packet, if that is of the part that was last looked up.
    #[inline(always)]
    pub fn recent_packet_number(&self, frame: &Frame) -> Option<u32> {
        let (peer, span) = &self.recent;
        (*peer == frame.source() && span.has(frame.sequence)).then(|| span.packet_number(frame.sequence))
    }

    /// The connection that a frame is probably for, or the next frame if none is given.
    #[inline(always)]
    pub fn likely_connection(&self, frame: Option<&Frame>) -> Handle {
        frame
            .and_then(|frame| self.cache.get(frame.source(), frame.sequence))
            .unwrap_or(&self.recent.1)
            .connection
    }
}
