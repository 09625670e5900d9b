//! The frames of one kind that are on their way to one NIC: first over their senders' links, and then over its own.

use warpsim_model::{Header, Inlet, Portable, Time};

use warpsim_net_design::wire::frame::Frame;

const LEAST_ROOM: usize = 4;

#[derive(Clone, Copy, Default, Portable)]
#[repr(C, align(16))]
pub struct Slot {
    pub header: Header,
    /// When it comes to the switch; or once it has left that, to the NIC.
    pub time: Time,
    /// Its port at the switch.
    pub input: u16,
}

impl Slot {
    #[inline(always)]
    pub fn frame(&self) -> Frame {
        Frame::read(self.input, &self.header)
    }

    /// Whether it comes to the switch before an `other`.
    #[inline(always)]
    pub fn precedes(&self, other: &Self) -> bool {
        if self.time == other.time {
            std::hint::cold_path();
            return Inlet::turn(self.time, self.input) < Inlet::turn(self.time, other.input);
        }
        self.time < other.time
    }
}

/// A ring, in which a frame stays in its slot all the way. Both of its stretches are in order.
///
/// ```text
///  taken ── on the downlink ──▶ left ── waiting, or on an uplink ──▶ sent
/// ```
#[derive(Portable)]
pub struct Track {
    /// Its length is a power of two.
    slots: Box<[Slot]>,
    /// How many frames the NIC has taken, how many have left the switch, and how many have been put in.
    pub taken: usize,
    pub left: usize,
    pub sent: usize,
    /// The class of the frames that NICs may put in, if they may put in any.
    pub class: Option<u8>,
    /// Whether a NIC may do so at present. Only one can, or its frames would not be in order.
    pub is_claimed: bool,
}

/// A track's slots, by the numbers of their frames.
pub struct Slots<'a>(&'a mut [Slot]);

impl Slots<'_> {
    #[inline(always)]
    pub fn at(&mut self, number: usize) -> &mut Slot {
        &mut self.0[number & (self.0.len() - 1)]
    }

    /// The time of a frame, or never if that is the `end`.
    #[inline(always)]
    pub fn time(&mut self, number: usize, end: usize) -> Time {
        std::hint::select_unpredictable(number < end, self.at(number).time, Time::MAX)
    }
}

impl Track {
    pub fn new(class: Option<u8>) -> Self {
        let slots = [Slot::default(); LEAST_ROOM].into();
        Self { slots, taken: 0, left: 0, sent: 0, class, is_claimed: false }
    }

    #[inline(always)]
    pub fn slots(&mut self) -> Slots<'_> {
        assert!(!self.slots.is_empty());
        Slots(&mut self.slots)
    }

    #[inline(always)]
    pub fn at(&self, number: usize) -> &Slot {
        &self.slots[number & self.slots.len().wrapping_sub(1)]
    }

    /// How many frames can have been put in when it is full.
    #[inline(always)]
    pub fn end_of_room(&self) -> usize {
        self.taken + self.slots.len()
    }

    /// Says whether it was full.
    #[inline(always)]
    pub fn make_room(&mut self) -> bool {
        let is_full = self.sent == self.end_of_room();
        if is_full {
            self.grow();
        }
        is_full
    }

    #[cold]
    fn grow(&mut self) {
        self.slots = self.slots.repeat(2).into();
    }

    /// Claims it for frames of a `class` that will come to the switch from a `time` on, if it can be.
    #[inline(always)]
    pub fn claim(&mut self, class: u8, time: Time) -> bool {
        let is_in_order = self.left == self.sent || self.at(self.sent - 1).time < time;
        let is_free = self.class == Some(class) && !self.is_claimed && is_in_order;
        self.is_claimed |= is_free;
        is_free
    }

    /// Puts in a frame that comes to the switch, in its turn.
    #[inline]
    pub fn insert_at_switch(&mut self, slot: Slot) {
        let place = (self.left..self.sent).rfind(|&number| !slot.precedes(self.at(number)));
        self.insert(place.map_or(self.left, |number| number + 1), slot);
    }

    /// The same for one that comes to the NIC.
    #[inline]
    pub fn insert_at_nic(&mut self, slot: Slot) {
        let place = (self.taken..self.left).rfind(|&number| self.at(number).time < slot.time);
        self.insert(place.map_or(self.taken, |number| number + 1), slot);
        self.left += 1;
    }

    /// Those before the `place` keep their numbers.
    #[inline]
    pub fn insert(&mut self, place: usize, slot: Slot) {
        self.make_room();
        let (sent, mut slots) = (self.sent, self.slots());
        for number in (place..sent).rev() {
            *slots.at(number + 1) = *slots.at(number);
        }
        *slots.at(place) = slot;
        self.sent += 1;
    }

    /// Takes out the first so many of those that have not left the switch.
    pub fn remove_at_switch(&mut self, count: usize) {
        for number in (self.taken..self.left).rev() {
            *self.slots().at(number + count) = *self.at(number);
        }
        (self.taken, self.left) = (self.taken + count, self.left + count);
    }
}

/// A track of data and one of control packets for each of a group's NICs. The last two are the *outbox*, which has what a NIC has
/// just sent that none of the others can take.
#[derive(Portable)]
pub struct Tracks {
    pub data: Vec<Track>,
    pub control: Vec<Track>,
}

impl Tracks {
    #[inline(always)]
    pub fn outbox(&self) -> usize {
        self.data.len() - 1
    }

    #[inline(always)]
    pub fn of(&mut self, nth: usize) -> [&mut Track; 2] {
        [&mut self.data[nth], &mut self.control[nth]]
    }
}
