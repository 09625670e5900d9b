//! A queue of frames. Its room is a power of two, so it finds an end in a third of the instructions that a `VecDeque` takes.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use warpsim_model::{Portable, Track, in_bulk, prefetch_at};
use warpsim_net_design::wire::frame::Frame;
use zerocopy::FromZeros;

/// The least room that it takes, and the room that it may keep however few it holds.
const LEAST_ROOM: usize = 4;
const SPARE_ROOM: usize = 16;

#[derive(Clone, Default, Portable)]
pub struct Ring {
    room: Box<[Frame]>,
    /// How many have left and how many have come. Both wrap round.
    head: u32,
    tail: u32,
}

impl Ring {
    #[inline(always)]
    pub fn len(&self) -> u32 {
        self.tail.wrapping_sub(self.head)
    }

    #[inline(always)]
    fn place(&self, number: u32) -> usize {
        number as usize & self.room.len().wrapping_sub(1)
    }

    /// Of a ring that is not empty, as are the next four.
    #[inline(always)]
    pub fn first(&self) -> &Frame {
        &self.room[self.place(self.head)]
    }

    #[inline(always)]
    pub fn first_mut(&mut self) -> &mut Frame {
        &mut self.room[self.place(self.head)]
    }

    pub fn last(&self) -> &Frame {
        &self.room[self.place(self.tail.wrapping_sub(1))]
    }

    #[inline(always)]
    pub fn remove_first(&mut self) {
        self.head = self.head.wrapping_add(1);
    }

    /// Removes the first so many. An empty ring begins again at the start of its room, so short queues keep to a few cache lines.
    #[inline(always)]
    pub fn remove_some(&mut self, count: u32) {
        let head = self.head.wrapping_add(count);
        (self.head, self.tail) =
            std::hint::select_unpredictable(head == self.tail, (0, 0), (head, self.tail));
    }

    pub fn remove_last(&mut self) {
        self.tail = self.tail.wrapping_sub(1);
    }

    #[inline(always)]
    pub fn push(&mut self, frame: &Frame) {
        if self.len() as usize == self.room.len() {
            self.refit(1);
        }
        self.room[self.place(self.tail)] = *frame;
        self.tail = self.tail.wrapping_add(1);
    }

    /// Adds some data packets, and returns the sum of their payloads.
    #[inline(always)]
    pub fn extend(&mut self, frames: Track) -> u32 {
        if self.len() as usize + frames.len() > self.room.len() {
            self.refit(frames.len());
        }
        let (mask, mut tail, room) = (self.room.len().wrapping_sub(1), self.tail, &mut self.room[..]);
        let mut payloads = 0;
        for (_, input, header) in frames {
            room[tail as usize & mask].refill((input, header));
            (tail, payloads) = (tail.wrapping_add(1), payloads + Frame::read(0, header).payload());
        }
        self.tail = tail;
        payloads
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Frame> {
        let (room, head) = (&self.room[..], self.head as usize);
        (head..head + self.len() as usize).map(move |number| &room[number & room.len().wrapping_sub(1)])
    }

    /// Gives back memory if at most an eighth is in use.
    #[inline(always)]
    pub fn release_spare(&mut self) {
        if self.room.len() > SPARE_ROOM + 8 * self.len() as usize {
            self.refit(1);
        }
    }

    #[cold]
    #[inline(never)]
    fn refit(&mut self, more: usize) {
        *self = Self::with_room(self.iter().copied(), more);
    }

    /// It has room for so many `more` at least.
    fn with_room(frames: impl ExactSizeIterator<Item = Frame>, more: usize) -> Self {
        let (count, room) = (frames.len(), LEAST_ROOM.max((frames.len() + more).next_power_of_two()));
        let room = frames.chain(std::iter::repeat_n(Frame::new_zeroed(), room - count)).collect();
        Self { room, head: 0, tail: count as u32 }
    }

    /// Prefetches a few lines from each of its ends on.
    #[inline(always)]
    pub fn prefetch(&self) {
        let (start, mask) = (self.room.as_ptr(), self.room.len().wrapping_sub(1));
        let place_of = |number: u32| start.wrapping_add(number as usize & mask);
        // Reads go frame by frame, since the room may wrap round.
        (0..6).for_each(|nth| prefetch_at(place_of(self.head.wrapping_add(nth))));
        [0, 64, 128]
            .into_iter()
            .for_each(|offset| prefetch_at(place_of(self.tail).wrapping_byte_add(offset)));
    }
}

/// Only its frames are saved, since its room depends on when that was last looked at.
impl Serialize for Ring {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (wrapped, front) = self.room.split_at(self.place(self.head).min(self.room.len()));
        match (self.len() as usize).checked_sub(front.len()) {
            None | Some(0) => in_bulk::serialize(&front[..self.len() as usize], serializer),
            Some(more) => in_bulk::serialize(&[front, &wrapped[..more]].concat(), serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Ring {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let frames: Vec<Frame> = in_bulk::deserialize(deserializer)?;
        Ok(if frames.is_empty() { Self::default() } else { Self::with_room(frames.into_iter(), 1) })
    }
}
