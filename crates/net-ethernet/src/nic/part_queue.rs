//! The parts that a connection has at either end, as one run of packets. Its first needs no allocation.

use std::fmt;

use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use warpsim_model::Portable;

/// So many later parts need only one allocation. Behind rails, each GPU of a server has one for the same peer.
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

/// It is never empty. Its second part lies in it too if `NEAR` is 1.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[serde(bound = "T: Copy + Serialize + DeserializeOwned, [Queued<T>; NEAR]: Serialize + DeserializeOwned")]
#[repr(C)]
pub struct PartQueue<T: Copy, const NEAR: usize> {
    pub oldest: Queued<T>,
    /// It has no packets while there is no second part.
    second: [Queued<T>; NEAR],
    later: Option<Box<Ring<T>>>,
}

/// It is never empty either. Only the parts that it has are saved and shown.
#[derive(Portable)]
#[repr(C)]
struct Ring<T> {
    front: u32,
    len: u32,
    /// Its length is a power of two.
    room: Room<T>,
}

#[derive(Portable)]
enum Room<T> {
    Few([Queued<T>; FEW]),
    Many(Box<[Queued<T>]>),
}

impl<T: Copy, const NEAR: usize> PartQueue<T, NEAR> {
    #[inline(always)]
    pub fn new(oldest: Queued<T>) -> Self {
        Self { oldest, second: [Queued { span: Span::default(), ..oldest }; NEAR], later: None }
    }

    #[inline(always)]
    fn second(&self) -> Option<&Queued<T>> {
        self.second.first().filter(|second| second.span.packets > 0)
    }

    #[inline]
    pub fn push(&mut self, part: Queued<T>) {
        match (self.second.first_mut(), &mut self.later) {
            (Some(second), _) if second.span.packets == 0 => *second = part,
            (_, Some(later)) => later.push(part),
            (_, none) => *none = Some(Box::new(Ring::of(part))),
        }
    }

    /// Drops the oldest, unless it is the only one. Says whether it has.
    #[inline(always)]
    pub fn pop(&mut self) -> bool {
        let mut next = self.later.as_mut().map(|later| later.pop());
        self.later.take_if(|later| later.len == 0);
        if let Some(second) = self.second.first_mut().filter(|second| second.span.packets > 0) {
            next =
                Some(std::mem::replace(second, next.unwrap_or(Queued { span: Span::default(), ..*second })));
        }
        next.map(|next| self.oldest = next).is_some()
    }

    #[inline(always)]
    pub fn newest(&self) -> &Queued<T> {
        self.later.as_ref().map(|later| later.at(later.len - 1)).or(self.second()).unwrap_or(&self.oldest)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Queued<T>> {
        std::iter::once(&self.oldest)
            .chain(self.second())
            .chain(self.later.iter().flat_map(|later| later.iter()))
    }

    /// The part with a packet that it has.
    #[inline(always)]
    pub fn with_number(&self, packet: u32) -> &Queued<T> {
        if self.oldest.span.has_number(packet) {
            return &self.oldest;
        }
        let second = self.second().filter(|second| second.span.has_number(packet));
        let later =
            || self.later.as_ref().map(|later| later.at(later.count_before(|span| span.start <= packet) - 1));
        second.or_else(later).unwrap_or(&self.oldest)
    }

    /// The only part that can have the packet with a `sequence` number.
    #[inline(always)]
    pub fn with_sequence(&mut self, sequence: u32) -> &mut Queued<T> {
        match (self.second.first_mut(), &mut self.later) {
            _ if self.oldest.span.number_of(sequence).is_some() => &mut self.oldest,
            (Some(second), _) if second.span.number_of(sequence).is_some() => second,
            (_, Some(later)) => {
                let place = later.count_before(|span| span.first <= sequence).checked_sub(1);
                place.map_or(&mut self.oldest, |place| later.at_mut(place))
            }
            (_, None) => &mut self.oldest,
        }
    }
}

impl<T: Copy + Serialize> Serialize for Ring<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, T: Copy + Deserialize<'de>> Deserialize<'de> for Ring<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut parts = Vec::deserialize(deserializer)?.into_iter();
        let mut ring = Self::of(parts.next().ok_or_else(|| de::Error::custom("a ring of parts is empty"))?);
        parts.for_each(|part| ring.push(part));
        Ok(ring)
    }
}

impl<T: Copy + fmt::Debug> fmt::Debug for Ring<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl<T: Copy> Ring<T> {
    #[inline]
    fn of(part: Queued<T>) -> Self {
        Self { front: 0, len: 1, room: Room::Few([part; FEW]) }
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = &Queued<T>> {
        (0..self.len).map(|place| self.at(place))
    }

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

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use warpsim_model::Random;

    use super::*;

    fn follows_a_plain_queue<const NEAR: usize>() {
        let part =
            |nth: u32| Queued { span: Span { first: 10 * nth, start: 3 * nth, packets: 3 }, notes: nth };
        let (mut random, mut queue) = (Random::new(1, 0), PartQueue::<u32, NEAR>::new(part(0)));
        let mut plain = VecDeque::from([0]);
        for step in 0..6000 {
            if random.chance(if step / 300 % 2 == 0 { 0.6 } else { 0.3 }) {
                plain.push_back(queue.newest().notes + 1);
                queue.push(part(queue.newest().notes + 1));
            } else {
                assert_eq!(queue.pop(), plain.len() > 1 && plain.pop_front().is_some());
            }
            assert!(queue.iter().map(|it| it.notes).eq(plain.iter().copied()));
            for &nth in &plain {
                assert_eq!(
                    [queue.with_number(3 * nth + 2).notes, queue.with_sequence(10 * nth + 1).notes],
                    [nth; 2]
                );
            }
        }
    }

    #[test]
    fn parts_keep_their_order_and_are_found_as_the_queue_grows_and_shrinks() {
        follows_a_plain_queue::<0>();
        follows_a_plain_queue::<1>();
    }
}
