//! A queue of frames. Its room is a power of two, so it finds an end in a third of the instructions that a `VecDeque` takes.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use warpsim_model::{Portable, in_bulk, prefetch_at};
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

    pub fn remove_last(&mut self) {
        self.tail = self.tail.wrapping_sub(1);
    }

    #[inline(always)]
    pub fn push(&mut self, frame: &Frame) {
        if self.len() as usize == self.room.len() {
            self.refit();
        }
        self.room[self.place(self.tail)] = *frame;
        self.tail = self.tail.wrapping_add(1);
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Frame> {
        (0..self.len()).map(|nth| &self.room[self.place(self.head.wrapping_add(nth))])
    }

    /// Gives back memory if at most an eighth is in use.
    #[inline(always)]
    pub fn release_spare(&mut self) {
        if self.room.len() > SPARE_ROOM + 8 * self.len() as usize {
            self.refit();
        }
    }

    #[cold]
    #[inline(never)]
    fn refit(&mut self) {
        *self = Self::with_room(self.iter().copied());
    }

    /// It has room for one more at least.
    fn with_room(frames: impl ExactSizeIterator<Item = Frame>) -> Self {
        let (count, room) = (frames.len(), LEAST_ROOM.max((frames.len() + 1).next_power_of_two()));
        let room = frames.chain(std::iter::repeat_n(Frame::new_zeroed(), room - count)).collect();
        Self { room, head: 0, tail: count as u32 }
    }

    /// Prefetches a few lines from each of its ends on.
    #[inline(always)]
    pub fn prefetch(&self) {
        let (start, mask) = (self.room.as_ptr(), self.room.len().wrapping_sub(1));
        // Half of them are taken from further on, since the room may wrap round.
        for number in [self.head, self.head.wrapping_add(4), self.tail, self.tail.wrapping_add(4)] {
            let frame = start.wrapping_add(number as usize & mask);
            [0, 64, 128].into_iter().for_each(|offset| prefetch_at(frame.wrapping_byte_add(offset)));
        }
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
        Ok(if frames.is_empty() { Self::default() } else { Self::with_room(frames.into_iter()) })
    }
}
