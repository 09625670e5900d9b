//! Measuring the time that snapshots take, so that it is not mistaken for useful work.

use std::time::{Duration, Instant};

/// Reading the clock takes about as long as a small snapshot, so only one in so many of those is timed.
const SAMPLE: u32 = 61;
const SMALL: usize = 8 << 10;

/// Adds up the time of snapshots.
#[derive(Default)]
pub(crate) struct SavingTime {
    pub clock: Option<fn() -> Instant>,
    pub total: Duration,
    /// How many snapshots were not timed since the last that was, and how many are not to be.
    skipped: u32,
    to_skip: u32,
}

impl SavingTime {
    /// Runs `save`, which returns the size of the snapshot that it takes.
    #[inline(always)]
    pub fn measure(&mut self, save: impl FnOnce() -> usize) -> usize {
        let started = self.clock.filter(|_| self.skipped >= self.to_skip).map(|clock| (clock, clock()));
        let bytes = save();
        match started {
            Some((clock, start)) => self.note_sample(clock, start, bytes),
            None => self.skipped = self.skipped.saturating_add(1),
        }
        bytes
    }

    #[cold]
    fn note_sample(&mut self, clock: fn() -> Instant, start: Instant, bytes: usize) {
        let end = clock();
        let time = (end - start).saturating_sub(clock() - end);
        // A small snapshot that took long was interrupted, and stands for no others.
        let typical = time.min(Duration::from_micros(2));
        self.total += time + typical * std::mem::take(&mut self.skipped);
        self.to_skip = if bytes < SMALL { SAMPLE - 1 } else { 0 };
    }
}
