//! Whether a few of a stream's flows are overloaded, though too few for its backlog to show it.
//!
//! Whatever holds them back, be it a link, a window, grants or timeouts, their wait is put to the [test of overload](judge). While
//! that is undecided the load is run again, twice as long each time, until chance is less than the search's error.

use warpsim_network::overload::{Chance, Reading, Verdict, judge};

use super::waits::Wait;

/// Up to so many flows are too few for their chance delays to cancel out, which can hide an overload of 7% from a usual run.
const FEW_FLOWS: f64 = 8.0;
/// A flow at its limit hardly ever waits for less than so many standard deviations of its random walk.
const LEAST_WALKS: f64 = 0.2;
/// A run is long enough to judge a single flow once a standard deviation is this share of the error.
const NOISE_OF_A_VERDICT: f64 = 0.65;

/// The longest wait by one measure, in runs that are each twice as long as the one before.
pub(super) struct Tail {
    readings: Vec<Reading>,
    sources: f64,
    /// The picoseconds of a step of one source's random walk.
    step: f64,
    /// The share by which the search may be wrong.
    error: f64,
}

impl Tail {
    pub fn new(sources: f64, step: f64, error: f64) -> Self {
        Self { readings: vec![Reading { age: 0.0, wait: 0.0 }], sources, step, error }
    }

    /// Adds a run of this `length`, and judges the last three.
    pub fn add(&mut self, length: f64, Wait { picoseconds: wait, flows }: Wait) -> Verdict {
        self.readings.push(Reading { age: length, wait });
        let (runs, walk) = (self.readings.len() - 1, (length * self.step).sqrt());
        let readings = &self.readings[if runs == 1 { 0 } else { runs.max(3) - 2 }..];
        let are_few_near_their_limit = flows <= FEW_FLOWS && wait >= LEAST_WALKS * walk;
        let is_last = runs >= 3 && walk <= NOISE_OF_A_VERDICT * self.error * length;
        // At the very limit, chance adds about a third of the error to a single flow's wait in such a run.
        let tolerance = if are_few_near_their_limit { self.error / 3.0 } else { self.error };
        let chance = Chance::of_longest(self.sources, self.step);
        let chance = if is_last { Chance::NONE } else { Chance { noise: 0.0, ..chance } };
        // An overload has grown from the start. A flow that a timeout has stalled in one of the runs has not.
        let from_the_start = judge(&[&self.readings[..1], readings].concat(), chance, tolerance);
        match judge(readings, chance, tolerance).min(from_the_start.max(Verdict::Undecided)) {
            Verdict::Overloaded if runs >= 3 => Verdict::Overloaded,
            _ if is_last => Verdict::Carried,
            Verdict::Carried if !are_few_near_their_limit => Verdict::Carried,
            _ => Verdict::Undecided,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The microseconds are those of 512 slow ports, of which each gets about 50 messages in the first run.
    fn verdict(length: f64, waits: &[f64]) -> Option<Verdict> {
        let mut tail = Tail::new(512.0, 6.66, 0.02);
        let runs = waits.iter().copied().zip([1.0, 2.0, 4.0, 8.0].map(|times| times * length));
        runs.map(|(picoseconds, length)| tail.add(length, Wait { picoseconds, flows: 30.0 })).max()
    }

    #[test]
    fn queues_that_are_still_filling_at_nine_tenths_of_the_limit_are_no_overload() {
        assert_eq!(verdict(360.0, &[177.0, 240.0, 326.0]), Some(Verdict::Undecided));
        // Growth that is only just beyond chance takes a fourth run at the same pace.
        assert_eq!(verdict(313.0, &[218.0, 349.0, 568.0]), Some(Verdict::Undecided));
        assert_eq!(verdict(313.0, &[218.0, 349.0, 568.0, 1006.0]), Some(Verdict::Overloaded));
    }

    #[test]
    fn nor_is_a_flow_that_a_timeout_stalls_from_the_second_run_on() {
        assert_eq!(verdict(847.0, &[55.0, 1977.0, 3456.0]), Some(Verdict::Undecided));
    }
}
