//! How often a run has lately had to go back, and the interval between checkpoints that suits that.

use std::collections::VecDeque;
use std::time::Duration;

/// So many failures are remembered. Fewer would follow chance, and more would be slow to notice a change.
const REMEMBERED: usize = 6;

/// Every host keeps one, since any may come to lead.
#[derive(Default)]
pub(crate) struct FailureRate {
    /// When the host's first epoch began, or a failure that no longer counts; and then each later failure.
    times: VecDeque<Duration>,
}

impl FailureRate {
    /// Notes that an epoch has begun, perhaps after a failure.
    pub fn note_epoch(&mut self, now: Duration, follows_failure: bool) {
        if follows_failure || self.times.is_empty() {
            self.times.push_back(now);
            self.times.drain(..self.times.len().saturating_sub(REMEMBERED + 1));
        }
    }

    /// The mean time between the latest failures. It grows while there is none.
    pub fn mean_time(&self, now: Duration) -> Option<Duration> {
        (now - *self.times.front()?).checked_div(self.times.len() as u32 - 1)
    }

    /// Young's interval, at which checkpoints of this `cost` take as much time as the work that failures undo. There is
    /// none before the first failure.
    pub fn best_interval(&self, now: Duration, cost: Duration) -> Option<Duration> {
        let between_failures = self.mean_time(now)?;
        Duration::try_from_secs_f64((2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_burst_of_failures_shortens_the_interval_however_long_the_calm_before_it() {
        let mut rate = FailureRate::default();
        [0, 500].into_iter().for_each(|time| rate.note_epoch(time * SECOND, false));
        assert_eq!(rate.best_interval(900 * SECOND, SECOND), None);
        (0..=6).for_each(|count| rate.note_epoch((1000 + 8 * count) * SECOND, true));
        assert_eq!(rate.best_interval(1048 * SECOND, SECOND), Some(4 * SECOND));
        assert_eq!(rate.best_interval(2200 * SECOND, SECOND), Some(20 * SECOND));
    }
}
