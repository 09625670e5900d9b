//! The parts that a connection has at either end, as one run of packets. Its first needs no allocation.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

/// So many parts after the first need only one allocation. Behind rails, each GPU of a server has one for the same peer.
const FEW: usize = 8;
/// A ring may always keep room for so many.
const SMALL: usize = 16;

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
    later: Option<Box<Ring<T>>>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
struct Ring<T> {
    front: u32,
    len: u32,
    /// Its length is a power of two.
    room: Room<T>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Room<T> {
    Few([Queued<T>; FEW]),
    Many(Box<[Queued<T>]>),
}

impl<T: Copy> PartQueue<T> {
    #[inline(always)]
    pub fn new(oldest: Queued<T>) -> Self {
        Self { oldest, later: None }
    }

    #[inline]
    pub fn push(&mut self, part: Queued<T>) {
        match &mut self.later {
            Some(later) => later.push(part),
            none => *none = Some(Box::new(Ring { front: 0, len: 1, room: Room::Few([part; FEW]) })),
        }
    }

    /// Drops the oldest, unless it is the only one. Says whether it has.
    #[inline(always)]
    pub fn pop(&mut self) -> bool {
        let Some(later) = self.later.as_mut().filter(|later| later.len > 0) else { return false };
        self.oldest = later.pop();
        true
    }

    #[inline(always)]
    pub fn newest(&self) -> &Queued<T> {
        let later = self.later.as_ref().filter(|later| later.len > 0);
        later.map_or(&self.oldest, |later| later.at(later.len - 1))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Queued<T>> {
        let later = self.later.iter().flat_map(|later| (0..later.len).map(|place| later.at(place)));
        std::iter::once(&self.oldest).chain(later)
    }

    /// The part with a packet that it has.
    #[inline(always)]
    pub fn with_number(&self, packet: u32) -> &Queued<T> {
        match &self.later {
            Some(later) if !self.oldest.span.has_number(packet) => {
                later.at(later.count_before(|span| span.start <= packet) - 1)
            }
            _ => &self.oldest,
        }
    }

    /// The only part that can have the packet with a `sequence` number.
    #[inline(always)]
    pub fn with_sequence(&mut self, sequence: u32) -> &mut Queued<T> {
        match &mut self.later {
            Some(later) if self.oldest.span.number_of(sequence).is_none() => {
                let place = later.count_before(|span| span.first <= sequence).checked_sub(1);
                place.map_or(&mut self.oldest, |place| later.at_mut(place))
            }
            _ => &mut self.oldest,
        }
    }
}

impl<T: Copy> Ring<T> {
    #[inline(always)]
    fn room(&self) -> &[Queued<T>] {
        match &self.room {
            Room::Few(room) => room,
            Room::Many(room) => room,
        }
    }

    #[inline(always)]
    fn at(&self, place: u32) -> &Queued<T> {
        let room = self.room();
        &room[self.front.wrapping_add(place) as usize & (room.len() - 1)]
    }

    #[inline(always)]
    fn at_mut(&mut self, place: u32) -> &mut Queued<T> {
        let room: &mut [_] = match &mut self.room {
            Room::Few(room) => room,
            Room::Many(room) => room,
        };
        &mut room[self.front.wrapping_add(place) as usize & (room.len() - 1)]
    }

    #[inline]
    fn push(&mut self, part: Queued<T>) {
        if self.len as usize == self.room().len() {
            self.resize(2 * self.len);
        }
        *self.at_mut(self.len) = part;
        self.len += 1;
    }

    #[inline]
    fn pop(&mut self) -> Queued<T> {
        let (first, room) = (*self.at(0), self.room().len());
        (self.front, self.len) = (self.front.wrapping_add(1), self.len - 1);
        if room > SMALL && self.len as usize <= room / 4 {
            self.resize(room as u32 / 2);
        }
        first
    }

    #[cold]
    fn resize(&mut self, room: u32) {
        (self.room, self.front) = (Room::Many((0..room).map(|place| *self.at(place)).collect()), 0);
    }

    /// Where the parts that are `before` something end. That is near the front, however long the backlog is.
    #[inline(never)]
    fn count_before(&self, before: impl Fn(Span) -> bool) -> u32 {
        let is_before = |place| place < self.len && before(self.at(place).span);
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
}
