//! Where a group keeps its frames. Time is cut into *steps*, each as long as a full packet, so a link brings one such packet
//! in a step at most. A *row* has what comes in one step, with a place for each NIC.

use std::ops::Range;

use warpsim_model::{Portable, Time};
use warpsim_net_topology::divisor::Divisor;

use super::ticket::{Ticket, Tickets};
use super::vector::WIDTH;

/// A time in a group is a number of picoseconds since its origin.
pub const NEVER: i32 = i32::MAX;

/// The places of the rows for data, and of those for acknowledgements.
pub const DATA: usize = 0;
pub const ACKS: usize = 1;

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

/// A ring of rows.
#[derive(Portable)]
pub struct Rows {
    /// By step, and then by chunk.
    tickets: Box<[Tickets]>,
    chunks: usize,
    mask: usize,
}

impl Rows {
    pub fn new(steps: usize, nics: usize) -> Self {
        let (steps, chunks) = (steps.next_power_of_two(), nics.div_ceil(WIDTH));
        Self { tickets: vec![Tickets::NONE; steps * chunks].into(), chunks, mask: steps - 1 }
    }

    #[inline(always)]
    pub fn row(&mut self, step: usize) -> &mut [Tickets] {
        &mut self.tickets[(step & self.mask) * self.chunks..][..self.chunks]
    }

    /// Those of the chunk of the `nth` NIC.
    #[inline(always)]
    pub fn of(&mut self, step: usize, nth: usize) -> &mut Tickets {
        &mut self.tickets[(step & self.mask) * self.chunks + nth / WIDTH]
    }

    /// The rows of so many steps from the `first` on.
    #[inline(always)]
    pub fn rows<const COUNT: usize>(&mut self, first: usize) -> [&mut [Tickets]; COUNT] {
        let starts: [_; COUNT] = std::array::from_fn(|nth| ((first + nth) & self.mask) * self.chunks);
        self.tickets
            .get_disjoint_mut(starts.map(|start| start..start + self.chunks))
            .expect("it has more rows")
    }

    /// Takes out all of a NIC's frames, in no order.
    pub fn drain(&mut self, nth: usize) -> Vec<Ticket> {
        let tickets = self.tickets[nth / WIDTH..].iter_mut().step_by(self.chunks);
        tickets.filter(|tickets| tickets.time_of(nth) != NEVER).map(|tickets| tickets.take(nth)).collect()
    }
}
