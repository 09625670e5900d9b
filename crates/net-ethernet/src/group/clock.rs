//! A group's time, which fits in 32 bits. It is cut into *steps*, each as long as a full packet, so a link brings one such packet
//! in a step at most.

use std::ops::Range;

use warpsim_model::{Portable, Time};
use warpsim_net_topology::divisor::Divisor;

/// A time in a group is a number of picoseconds since its origin.
pub const NEVER: i32 = i32::MAX;

#[derive(Clone, Copy, Portable)]
pub struct Clock {
    origin: Time,
    step: Divisor,
}

/// A step, or the part of it that lies in one call.
#[derive(Clone, Copy)]
pub struct Step {
    pub number: usize,
    /// When the whole step begins, and when this part ends.
    pub start: i32,
    pub end: i32,
}

impl Clock {
    /// A group ends when it is this old, and nothing in it takes a quarter as long. So no sum of times overflows.
    pub const LIFE: Time = Time(1 << 30);

    pub fn new(origin: Time, step: Time) -> Self {
        Self { origin, step: Divisor::new(step.0 as u32) }
    }

    /// All times before its origin are alike, and so are all that are out of its reach.
    #[inline(always)]
    pub fn read(self, time: Time) -> i32 {
        time.0.checked_sub(self.origin.0).map_or(-1, |since| since.min(NEVER as u64) as i32)
    }

    /// The same for a time that may be a little before its origin.
    #[inline(always)]
    pub fn read_past(self, time: Time) -> i32 {
        (time.0.wrapping_sub(self.origin.0) as i32).max(-(Self::LIFE.0 as i32) / 2)
    }

    #[inline(always)]
    pub fn time(self, reading: i32) -> Time {
        Time(self.origin.0.wrapping_add_signed(reading.into()))
    }

    #[inline(always)]
    pub fn step_length(self) -> i32 {
        self.step.get() as i32
    }

    /// How many whole steps there are in so long a time.
    #[inline(always)]
    pub fn step_of(self, reading: i32) -> usize {
        self.step.split(reading as u32).0 as usize
    }

    #[inline(always)]
    pub fn steps(self, times: &Range<Time>) -> impl Iterator<Item = Step> + Clone + use<> {
        let (end, length) = (self.read(times.end), self.step_length());
        let numbers = self.step_of(self.read(times.start))..self.step_of(end - 1) + 1;
        numbers.map(move |number| {
            let start = number as i32 * length;
            Step { number, start, end: end.min(start + length) }
        })
    }
}
