//! What a checkpoint really costs the run.
//!
//! Workers pause only briefly for one. But packing and copying it take their cores and their network, by an amount
//! that depends on the machines. So the leader compares how fast events are committed before it and during it.

use std::collections::VecDeque;
use std::time::Duration;

use crate::participant::Reading;

/// The rate before a checkpoint is taken from this many readings at most, since a run's pace changes.
const READINGS: usize = 10;

/// A run's rate of events varies by about `1 / NOISE` anyway, so a smaller slowdown can't be measured.
const NOISE: u32 = 4;

#[derive(Default)]
pub(crate) struct SlowdownMeter {
    /// The latest readings since the last checkpoint was over.
    undisturbed: VecDeque<Reading>,
    is_disturbed: bool,
    /// The wall time that a checkpoint has lately cost.
    lost: Option<Duration>,
}

impl SlowdownMeter {
    /// Notes that a checkpoint has been asked for.
    pub fn begin(&mut self) {
        self.is_disturbed = true;
    }

    /// Takes the latest reading, which it may have had before. `over_at` is when the checkpoint that was last
    /// asked for was recorded, if it has been.
    pub fn note(&mut self, reading: Reading, over_at: Option<Duration>) {
        if self.is_disturbed && over_at.is_some_and(|over_at| reading.0 > over_at) {
            // One measurement is noisy, so each counts for half.
            let lost = self.lost_until(reading);
            self.lost = lost.map(|lost| (lost + self.lost.unwrap_or(lost)) / 2).or(self.lost);
            (self.undisturbed, self.is_disturbed) = Default::default();
        }
        if !self.is_disturbed && self.undisturbed.back() != Some(&reading) {
            self.undisturbed.push_back(reading);
            self.undisturbed.drain(..self.undisturbed.len().saturating_sub(READINGS));
        }
    }

    /// The time since the last undisturbed reading, less what the events since then would have taken before it.
    fn lost_until(&self, (now, committed): Reading) -> Option<Duration> {
        let (&(first, at_first), &(last, at_last)) = self.undisturbed.front().zip(self.undisturbed.back())?;
        let events = |from: u64, to: u64| to.saturating_sub(from) as f64;
        let needed = (last - first).as_secs_f64() * events(at_last, committed) / events(at_first, at_last);
        Some((now - last).saturating_sub(Duration::try_from_secs_f64(needed).ok()?).max((now - last) / NOISE))
    }

    pub fn measured(&self) -> Option<Duration> {
        self.lost
    }

    /// What a checkpoint costs, as far as is known. One that is still being measured may have cost all of its time.
    pub fn cost(&self, now: Duration) -> Duration {
        let unmeasured = self.undisturbed.back().filter(|_| self.is_disturbed).map(|&(last, _)| now - last);
        unmeasured.max(self.lost).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cost of a checkpoint that takes a second, in which the run goes at this percentage of its speed.
    fn cost_at(percent: u64) -> u128 {
        let (mut meter, tenths) = (SlowdownMeter::default(), |count| Duration::from_millis(100 * count));
        (0..=20).for_each(|step| meter.note((tenths(step), 100 * step), None));
        meter.begin();
        (1..10).for_each(|step| meter.note((tenths(20 + step), 2000 + percent * step), None));
        meter.note((tenths(30), 2000 + percent * 10), Some(tenths(29)));
        meter.cost(tenths(99)).as_millis()
    }

    #[test]
    fn a_checkpoint_costs_the_time_by_which_it_holds_the_run_back_and_at_least_a_quarter_of_its_time() {
        assert_eq!([0, 50, 100, 150].map(cost_at), [1000, 500, 250, 250]);
    }
}
