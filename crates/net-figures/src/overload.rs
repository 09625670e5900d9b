//! The test of overload, which the warnings and `warpsim saturate` share.
//!
//! A queue that is offered more than it serves falls behind in proportion to time. One at its very limit is a random walk, and
//! falls behind with the square root of time. Below the limit its wait levels off. The test tells these apart from a few
//! readings of a wait. `journal/one-test-of-overload.md` says how often it is wrong.

/// A wait may grow by so many times what it is expected to at the very limit, and still be chance.
const MARGIN: f64 = 2.0;
/// The longest wait is taken for noise while it grows by less than so many standard deviations of one random walk.
const WALKS: f64 = 1.5;
/// A single step up is a burst or a timeout. An overload adds at least this share of its part between any two readings.
const EVENNESS: f64 = 0.25;
/// The longest wait of fewer queues than this varies as much as that of so many.
const FEWEST_QUEUES: f64 = 8.0;

/// What readings say of a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// Nothing shows an overload.
    Carried,
    /// The wait grew, but as a load that is only just carried might make it. A longer run can tell.
    Undecided,
    /// It grew evenly, and beyond chance.
    Overloaded,
}

/// A wait at some time.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The picoseconds for which the load had been offered by then.
    pub age: f64,
    /// In picoseconds.
    pub wait: f64,
}

/// What chance can add to a wait, for each unit by which the square root of its age grows.
#[derive(Clone, Copy, Debug)]
pub struct Chance {
    /// Less than this is noise.
    pub noise: f64,
    /// More than this is beyond queues at their limit.
    pub reach: f64,
}

impl Chance {
    /// For a run so long that the tolerance covers it.
    pub const NONE: Self = Self { noise: 0.0, reach: 0.0 };

    /// For a best guess: what a queue at its limit gains on average, if it walks in `step`s of so many picoseconds.
    pub fn even(step: f64) -> Self {
        let mean = (std::f64::consts::FRAC_2_PI * step).sqrt();
        Self { noise: mean, reach: mean }
    }

    /// For the mean wait of so many `queues`, each of which walks in such `step`s.
    pub fn of_mean(queues: f64, step: f64) -> Self {
        let noise = MARGIN * (step / queues).sqrt();
        Self { noise, reach: MARGIN * Self::even(step).reach + noise }
    }

    /// For their longest wait. The highest of n normal draws is about the square root of 2 ln n.
    pub fn of_longest(queues: f64, step: f64) -> Self {
        let reach = MARGIN * (2.0 * queues.max(FEWEST_QUEUES).ln() * step).sqrt();
        Self { noise: WALKS * step.sqrt(), reach }
    }
}

/// Judges `readings`, which are in order of age. An overload of less than the share `tolerance` counts as carried.
pub fn judge(readings: &[Reading], chance: Chance, tolerance: f64) -> Verdict {
    let [first, .., last] = readings else { return Verdict::Undecided };
    let slope = |from: &Reading, to: &Reading| (to.wait - from.wait) / (to.age - from.age);
    let walked = (last.wait - first.wait) / (last.age.sqrt() - first.age.sqrt());
    let is_even = readings.windows(2).all(|pair| slope(&pair[0], &pair[1]) > EVENNESS * slope(first, last));
    match slope(first, last) > tolerance && walked > chance.noise.min(chance.reach) {
        false => Verdict::Carried,
        true if is_even && walked > chance.reach => Verdict::Overloaded,
        true => Verdict::Undecided,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(wait: fn(f64) -> f64) -> Verdict {
        let readings = [1e3, 5e3, 1e4].map(|age| Reading { age, wait: wait(age) });
        judge(&readings, Chance::of_longest(64.0, 1.0), 0.01)
    }

    #[test]
    fn only_growth_in_proportion_to_time_is_an_overload() {
        assert_eq!(verdict(|age| 0.1 * age), Verdict::Overloaded);
        assert_eq!(verdict(|age| 3.0 * age.sqrt()), Verdict::Undecided);
        assert_eq!(verdict(|age| if age > 6e3 { 5e3 } else { 1.0 }), Verdict::Undecided);
        assert_eq!(verdict(|age| 0.005 * age), Verdict::Carried);
        assert_eq!(verdict(|_| 5e3), Verdict::Carried);
    }
}
