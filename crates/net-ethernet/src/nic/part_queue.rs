//! The parts that a connection has at either end, as one run of packets. Its first needs no allocation.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_base::containers::capacity::ReleaseSpare;

/// The packets of a part.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
pub struct Span {
    /// The sequence number and the packet number of the first.
    pub first: u32,
    pub start: u32,
    pub packets: u32,
}

impl Span {
    /// The number of the packet with a `sequence` number, if it has that.
    #[inline(always)]
    pub fn number_of(self, sequence: u32) -> Option<u32> {
        let nth = sequence.wrapping_sub(self.first);
        (nth < self.packets).then(|| self.start + nth)
    }

    #[inline(always)]
    pub fn has_number(self, packet: u32) -> bool {
        packet.wrapping_sub(self.start) < self.packets
    }

    /// One past the number of its last packet.
    #[inline(always)]
    pub fn end(self) -> u32 {
        self.start + self.packets
    }
}

/// A part, with what one end notes of it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Queued<T> {
    pub span: Span,
    pub notes: T,
}

/// It is never empty.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct PartQueue<T> {
    pub oldest: Queued<T>,
    #[expect(
        clippy::box_collection,
        reason = "most connections have none, and it saves a receiver's a cache line"
    )]
    later: Option<Box<VecDeque<Queued<T>>>>,
}

impl<T> PartQueue<T> {
    #[inline(always)]
    pub fn new(oldest: Queued<T>) -> Self {
        Self { oldest, later: None }
    }

    pub fn push(&mut self, part: Queued<T>) {
        self.later.get_or_insert_default().push_back(part);
    }

    /// Drops the oldest, unless it is the only one. Says whether it has.
    #[inline(always)]
    pub fn pop(&mut self) -> bool {
        let Some(later) = &mut self.later else { return false };
        let Some(next) = later.pop_front() else { return false };
        later.release_spare();
        self.oldest = next;
        true
    }

    #[inline(always)]
    pub fn newest(&self) -> &Queued<T> {
        self.later.as_ref().and_then(|later| later.back()).unwrap_or(&self.oldest)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Queued<T>> {
        std::iter::once(&self.oldest).chain(self.later.iter().flat_map(|later| later.iter()))
    }

    /// The part with a packet that it has.
    #[inline(always)]
    pub fn with_number(&self, packet: u32) -> &Queued<T> {
        match &self.later {
            Some(later) if !self.oldest.span.has_number(packet) => {
                &later[count_before(later, |span| span.start <= packet) - 1]
            }
            _ => &self.oldest,
        }
    }

    /// The only part that can have the packet with a `sequence` number.
    #[inline(always)]
    pub fn with_sequence(&mut self, sequence: u32) -> &mut Queued<T> {
        match &mut self.later {
            Some(later) if self.oldest.span.number_of(sequence).is_none() => {
                let place = count_before(later, |span| span.first <= sequence).checked_sub(1);
                place.map_or(&mut self.oldest, |place| &mut later[place])
            }
            _ => &mut self.oldest,
        }
    }
}

/// Where the parts that are `before` something end. That is near the front, however long the backlog is.
#[inline(never)]
fn count_before<T>(parts: &VecDeque<Queued<T>>, before: impl Fn(Span) -> bool) -> usize {
    let is_before = |place| parts.get(place).is_some_and(|part: &Queued<T>| before(part.span));
    let (mut low, mut high) = (0, 0);
    while is_before(high) {
        (low, high) = (high + 1, 2 * high + 1);
    }
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if is_before(middle) { (middle + 1, high) } else { (low, middle) };
    }
    low
}
