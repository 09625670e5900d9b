//! From a frame's peer and sequence number to its connection, and its packet number there.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::span::{Span, SpanCache};
use crate::containers::capacity::ReleaseSpare;
use crate::containers::flat_map::FlatMap;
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
#[derive(Debug, Serialize, Deserialize, Portable)]
pub enum Entries<T> {
    /// In an all-to-all a peer has no more, and then needs no allocation.
    One(Entry<T>),
    Any(VecDeque<Entry<T>>),
}

impl<T> Entries<T> {
    const NONE: Self = Self::Any(VecDeque::new());

    #[inline(always)]
    fn len(&self) -> usize {
        if let Self::Any(all) = self { all.len() } else { 1 }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry<T>> {
        (0..self.len()).map(|place| &self[place])
    }

    /// The place of the one that has a packet.
    #[inline(always)]
    fn place_of(&self, sequence: u32) -> Option<usize> {
        match self {
            Self::One(only) => only.span.has(sequence).then_some(0),
            Self::Any(all) if all.front()?.span.has(sequence) => Some(0),
            Self::Any(all) => {
                let place = all.partition_point(|entry| entry.span.first <= sequence).checked_sub(1)?;
                all[place].span.has(sequence).then_some(place)
            }
        }
    }

    #[inline]
    fn push(&mut self, entry: Entry<T>) {
        if let Self::Any(all) = self {
            if all.capacity() == 0 {
                all.reserve_exact(1);
            }
            all.push_back(entry);
        } else if let Self::One(first) = std::mem::replace(self, Self::NONE) {
            *self = Self::Any([first, entry].into());
        }
    }

    #[inline]
    fn remove(&mut self, place: usize) {
        let Self::Any(all) = self else { return *self = Self::NONE };
        _ = if place == 0 { all.pop_front() } else { all.remove(place) };
        all.release_spare();
    }
}

impl<T> Index<usize> for Entries<T> {
    type Output = Entry<T>;

    #[inline(always)]
    fn index(&self, place: usize) -> &Entry<T> {
        match self {
            Self::One(only) => only,
            Self::Any(all) => &all[place],
        }
    }
}

impl<T> IndexMut<usize> for Entries<T> {
    #[inline(always)]
    fn index_mut(&mut self, place: usize) -> &mut Entry<T> {
        match self {
            Self::One(only) => only,
            Self::Any(all) => &mut all[place],
        }
    }
}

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
    /// By the peer's number. None of these is empty.
    others: FlatMap<Entries<T>>,
}

impl<T> Default for Directory<T> {
    fn default() -> Self {
        Self {
            recent: (EndpointId(0), Span::default()),
            nearest: (EndpointId(0), Entries::NONE),
            others: FlatMap::default(),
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
        if self.nearest.1.len() == 0 && self.others.get(peer.0.into()).is_none() {
            self.nearest.0 = peer;
        }
        let entry = Entry { span, is_open: true, notes };
        if self.nearest.0 == peer {
            return self.nearest.1.push(entry);
        }
        match self.others.entry(peer.0.into(), || Entries::NONE) {
            new if new.len() == 0 => *new = Entries::One(entry),
            entries => entries.push(entry),
        }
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
        let entries =
            if self.nearest.0 == peer { &mut self.nearest.1 } else { self.others.get_mut(peer.0.into())? };
        entries.place_of(sequence).map(|place| (entries, place))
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
        (0..count).for_each(|_| entries.remove(place));
        if entries.len() == 0 && self.nearest.0 != peer {
            self.others.remove(peer.0.into());
            self.cache.shrink_for(self.others.len());
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (EndpointId, &Entries<T>)> {
        let others = self.others.iter().map(|(peer, entries)| (EndpointId(peer as u32), entries));
        std::iter::once((self.nearest.0, &self.nearest.1)).chain(others)
    }

    /// The number of a frame's packet, if that is of the part that was last looked up.
    #[inline(always)]
    pub fn recent_packet_number(&self, frame: &Frame) -> Option<u32> {
        let (peer, span) = &self.recent;
        (*peer == frame.source() && span.has(frame.sequence)).then(|| span.packet_number(frame.sequence))
    }

    #[inline(always)]
    pub fn prefetch(&self, peer: EndpointId) {
        self.others.prefetch(peer.0.into());
    }

    /// The connection of one of many peers, if it has a single part. That reads only what has been [prefetched](Self::prefetch).
    #[inline(always)]
    pub fn sole_connection(&self, peer: EndpointId) -> Option<Handle> {
        if let Entries::One(only) = self.others.get(peer.0.into())? {
            Some(only.span.connection)
        } else {
            None
        }
    }

    /// Whether it has many peers, and their parts are too short for its cache.
    #[inline(always)]
    pub fn has_many_short_parts(&self) -> bool {
        self.cache.is_empty() && self.others.len() > 0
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
