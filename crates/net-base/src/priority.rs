//! Priority classes in a network of credit routers.
//!
//! Each `traffic.class` that the scenario uses has its own copy of every virtual channel, with its own buffers and
//! credits. A packet needs no field for its class, because the low bits of its channel's number say which copy it is in.

use crate::ids::{Channel, EntryId};

/// A class's rank among those that the scenario uses. The lowest is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub u8);

impl Priority {
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// Its channel on an endpoint's link, which has only one for each class.
    #[inline]
    pub fn endpoint_channel(self) -> Channel {
        Channel(self.0)
    }
}

pub struct Priorities {
    /// The `traffic.class` of each priority.
    classes: Vec<u8>,
    by_entry: Vec<Priority>,
    /// How many bits of a channel's number hold the priority.
    bits: u32,
}

impl Priorities {
    /// Ranks the classes of the traffic entries.
    pub fn new(of_entries: &[u8]) -> Self {
        let mut classes = if of_entries.is_empty() { vec![0] } else { of_entries.to_vec() };
        classes.sort_unstable();
        classes.dedup();
        let by_entry = of_entries.iter().map(|&class| rank(&classes, class)).collect();
        Self { bits: classes.len().next_power_of_two().ilog2(), classes, by_entry }
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.classes.len()
    }

    /// Whether any packet can have priority over another.
    #[inline]
    pub fn are_several(&self) -> bool {
        self.bits > 0
    }

    #[inline]
    pub fn highest_first(&self) -> impl Iterator<Item = Priority> + use<> {
        (0..self.count() as u8).rev().map(Priority)
    }

    #[inline]
    pub fn highest(&self) -> Priority {
        Priority(self.count() as u8 - 1)
    }

    #[inline]
    pub fn of_entry(&self, entry: EntryId) -> Priority {
        self.by_entry[entry.index()]
    }

    /// Of a `traffic.class` that the scenario uses.
    pub fn of_class(&self, class: u8) -> Priority {
        rank(&self.classes, class)
    }

    pub fn class(&self, priority: Priority) -> u8 {
        self.classes[priority.index()]
    }

    #[inline]
    pub fn of_channel(&self, channel: Channel) -> Priority {
        Priority(channel.0 & ((1 << self.bits) - 1))
    }

    /// A class's own copy of the channel that routing has chosen.
    #[inline]
    pub fn copy_of(&self, channel: Channel, priority: Priority) -> Channel {
        Channel(channel.0 << self.bits | priority.0)
    }

    /// The highest channel that routing may choose, so that all copies of it have a number.
    pub fn last_channel(&self) -> Channel {
        Channel(u8::MAX >> self.bits)
    }

    /// What a designer calls one of those copies.
    pub fn name(&self, copy: Channel) -> String {
        let channel = Channel(copy.0 >> self.bits);
        match self.are_several() {
            true => format!("class {}, {channel:?}", self.classes[self.of_channel(copy).index()]),
            false => format!("{channel:?}"),
        }
    }
}

fn rank(classes: &[u8], class: u8) -> Priority {
    Priority(classes.partition_point(|&lower| lower < class) as u8)
}
