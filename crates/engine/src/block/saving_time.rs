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
    /// The time and the bytes of the large ones that were timed, and the bytes of those that are yet to be charged at that pace.
    large_time: Duration,
    large_bytes: u64,
    uncharged: u64,
}

impl SavingTime {
    /// Runs `save`, which returns the size of the snapshot that it takes.
    #[inline(always)]
    pub fn measure(&mut self, save: impl FnOnce() -> usize) -> usize {
        let started = self.clock.filter(|_| self.skipped >= self.to_skip).map(|clock| (clock, clock()));
        let bytes = save();
        match started {
            Some((clock, start)) => self.note_sample(clock, start, bytes),
            None if bytes < SMALL => self.skipped = self.skipped.saturating_add(1),
            None => self.note_untimed(bytes),
        }
        bytes
    }

    /// Takes note of a large snapshot among small ones. Until the pace is known, all are timed.
    #[cold]
    fn note_untimed(&mut self, bytes: usize) {
        (self.uncharged, self.to_skip) = (self.uncharged + bytes as u64, 0);
        self.charge_by_bytes();
    }

    fn charge_by_bytes(&mut self) {
        if self.large_bytes > 0 {
            self.total +=
                self.large_time.mul_f64(std::mem::take(&mut self.uncharged) as f64 / self.large_bytes as f64);
        }
    }

    #[cold]
    fn note_sample(&mut self, clock: fn() -> Instant, start: Instant, bytes: usize) {
        let end = clock();
        let time = (end - start).saturating_sub(clock() - end);
        // A small snapshot that took long was interrupted, and stands for no others.
        let typical = time.min(Duration::from_micros(2));
        self.total += time + typical * std::mem::take(&mut self.skipped);
        if bytes >= SMALL {
            (self.large_time, self.large_bytes) = (self.large_time + time, self.large_bytes + bytes as u64);
            self.charge_by_bytes();
        }
        self.to_skip = if bytes < SMALL && self.uncharged == 0 { SAMPLE - 1 } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::LazyLock;

    use super::*;

    #[test]
    fn large_snapshots_among_small_ones_are_counted_in_full() {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        thread_local!(static SAVED: Cell<u64> = const { Cell::new(0) });
        // By this clock a byte takes a nanosecond.
        let clock = || *START + Duration::from_nanos(SAVED.get());
        let mut time = SavingTime { clock: Some(clock), ..SavingTime::default() };
        for nth in 1..10_000 {
            let bytes = if nth % 20 == 0 { 1 << 20 } else { 100 };
            time.measure(|| (SAVED.set(SAVED.get() + bytes as u64), bytes).1);
        }
        let share = time.total.as_nanos() as f64 / SAVED.get() as f64;
        assert!((0.99..1.01).contains(&share), "{share}");
    }
}
