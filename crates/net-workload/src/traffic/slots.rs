//! Telling the ranks of one endpoint apart. Each has a *slot* there, which the tags of its timers and messages end in.

/// How many of a tag's lowest bits have the slot. There are none if no endpoint has several ranks.
#[derive(Clone, Copy, Debug)]
pub struct Slots(u32);

/// A timer with this bit is a message between two ranks of the endpoint.
pub const LOCAL: u32 = 1 << 31;

impl Slots {
    /// The most ranks that an endpoint can have.
    pub const MOST: u32 = 256;

    pub fn new(ranks: u32) -> Self {
        Self(ranks.next_power_of_two().ilog2())
    }

    pub fn are_several(self) -> bool {
        self.0 > 0
    }

    /// How many different tags a rank has.
    pub fn tags(self) -> u64 {
        if self.are_several() { (LOCAL >> self.0).into() } else { 1 << 32 }
    }

    /// The one of those that stands for any tag.
    pub fn wrap(self, tag: u32) -> u32 {
        tag & (self.tags() - 1) as u32
    }

    pub fn join(self, tag: u32, slot: u32) -> u32 {
        self.wrap(tag) << self.0 | slot
    }

    /// The rank's own tag, and its slot.
    pub fn split(self, tag: u32) -> (u32, usize) {
        (tag >> self.0, (tag & ((1 << self.0) - 1)) as usize)
    }
}
