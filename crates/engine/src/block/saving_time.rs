//! Measuring the time that snapshots take, so that it is not mistaken for useful work.

use std::time::{Duration, Instant};

/// A snapshot smaller than this takes little longer than reading the clock would.
const WORTH_TIMING: usize = 128;

/// Adds up the time of snapshots, once a model has shown that its states are large enough to matter.
#[derive(Default)]
pub(crate) struct SavingTime {
    /// The engine has no clock of its own. Nothing that it does depends on this one.
    pub clock: Option<fn() -> Instant>,
    pub total: Duration,
    is_worth_timing: bool,
}

impl SavingTime {
    /// Runs `save`, which returns the size of the snapshot that it takes.
    #[inline]
    pub fn measure(&mut self, save: impl FnOnce() -> usize) -> usize {
        let started = self.clock.filter(|_| self.is_worth_timing).map(|clock| (clock, clock()));
        let bytes = save();
        if let Some((clock, start)) = started {
            self.total += clock() - start;
        }
        self.is_worth_timing |= bytes >= WORTH_TIMING;
        bytes
    }
}
