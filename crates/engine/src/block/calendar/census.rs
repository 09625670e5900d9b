//! Choosing the length of a calendar's buckets from how far ahead events have lately been scheduled.

use warpsim_model::Time;
use warpsim_model::kernel::RING;

/// Long buckets of more pending events than this would take much room to sort.
const MANY: usize = 1 << 15;
/// An event that falls before the ring takes about as long as so many more that do not.
const EARLY_WEIGHT: usize = 7;

pub(super) struct Census {
    /// By the number of bits in the delay.
    delays: [u64; 65],
    /// How many fell before the first bucket of the ring.
    early: u64,
    least: usize,
    /// How many more to count before the length of a bucket is reconsidered.
    remaining: usize,
}

impl Census {
    /// A census that counts at `least` so many delays, and more in proportion if it must pay for refiling many `events`.
    pub fn new(least: usize, events: usize) -> Self {
        Self { delays: [0; 65], early: 0, least, remaining: least + least * events / 32 }
    }

    /// The one that follows this.
    pub fn next(&self, events: usize) -> Self {
        Self::new(self.least, events)
    }

    /// Counts a delay that stands for so many `events`.
    #[inline(always)]
    pub fn count(&mut self, delay: u64, events: u32) {
        self.delays[(u64::BITS - delay.leading_zeros()) as usize] += u64::from(events);
        self.remaining = self.remaining.saturating_sub(events as usize);
    }

    /// Notes that an event fell before the first bucket. That costs so much that it brings the census nearer its end.
    #[inline]
    pub fn count_early(&mut self) {
        (self.early, self.remaining) = (self.early + 1, self.remaining.saturating_sub(EARLY_WEIGHT));
    }

    #[inline]
    pub fn is_complete(&self) -> bool {
        self.remaining == 0
    }

    /// Whether many events came before the ring.
    pub fn has_many_early(&self) -> bool {
        self.early > self.delays.iter().sum::<u64>() / 4
    }

    /// The longest bucket with which nearly as many delays as possible land in the ring, as a power of two. It
    /// prefers the model's `least_delay`, and keeps the `current` length if that is nearly as good. Otherwise it
    /// takes the shortest but one, if very many events are `pending`. The shortest may leave some of them outside the ring.
    pub fn best_length(&self, current: Time, least_delay: Time, pending: usize) -> Time {
        match self.best_shift(current.0.ilog2(), least_delay, pending) {
            shift if Some(shift) == least_delay.0.checked_ilog2() => least_delay,
            shift => Time(1 << shift),
        }
    }

    fn best_shift(&self, current: u32, least_delay: Time, pending: usize) -> u32 {
        let hits =
            |shift: u32| self.delays[shift as usize + 1..][..RING.ilog2() as usize].iter().sum::<u64>();
        let shifts = 0..=u64::BITS - RING.ilog2();
        let (all, most) = (self.delays.iter().sum::<u64>(), shifts.clone().map(hits).max().unwrap_or(0));
        let good = shifts.filter(|&shift| most > all / 32 && hits(shift) + all / 32 >= most);
        let best = good.clone().next_back().unwrap_or(current);
        match least_delay.0.checked_ilog2() {
            Some(shift) if shift <= best && hits(shift) + all / 8 >= most => shift,
            _ if pending > MANY => good.take(2).last().unwrap_or(current),
            _ if current.abs_diff(best) <= 1 && hits(current) + all / 16 >= most => current,
            _ => best,
        }
    }
}
