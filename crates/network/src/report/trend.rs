//! Whether waits grow with the time at which they begin, for traffic whose length is not known beforehand.
//!
//! Under an overload that growth is steady, so a least-squares line through the waits rises from zero to twice their mean.

use warpsim_model::{Keyed, Max, Sum, Time, statistics};

/// Fewer waits show no trend.
pub const FEWEST: f64 = 100.0;
/// Queues count as growing if this share more is offered than carried. Latency then grows by the same share of
/// the time that passes.
pub const LEAST_GROWTH: f64 = 0.01;
/// The line must rise by so many times their mean.
const LEAST_RISE: f64 = 1.3;
/// And by so many standard errors.
const DEVIATIONS: f64 = 5.0;
/// A queue that is not overloaded may gain so many standard deviations of a random walk, in one busy period.
const WALKS: f64 = 2.0;
/// Waits that grow faster than this are those of a burst, which is meant to come all at once.
pub const STEEPEST: f64 = 20.0;
/// But what goes on for so many times the quickest one's latency is no burst.
const LONGEST_BURST: f64 = 100.0;
/// A few waits that begin long after the rest would flatten the line, so up to this share may be left out.
pub const STRAGGLERS: f64 = 0.1;

/// What is known of each wait. Times are in whole nanoseconds.
const ONE: usize = 0;
const TIME: usize = 1;
const SIZE: usize = 2;
const WAIT: usize = 3;

statistics! {
    pub struct TrendTally => Trend {
        /// By the binary logarithm of the time from the traffic's beginning to theirs.
        octaves: Keyed<u8, WaitsTally>,
    }
}

statistics! {
    pub struct WaitsTally => Waits {
        /// The sum of the products of each two things that are known.
        products: [[Sum<u128>; 4]; 4],
        /// From the first beginning to the end of time.
        since_first: Max<Time>,
        last: Max<Time>,
        /// The end of time, less the shortest wait.
        after_quickest: Max<Time>,
        longest: Max<Time>,
    }
}

impl TrendTally {
    /// Adds something of this `size`, which began at some `time` after its traffic did.
    pub fn add(&mut self, time: Time, size: u64, wait: Time) {
        let waits = self.octaves.at(time.0.max(1).ilog2() as u8);
        let known = [1, time.0 / 1000, size, wait.0 / 1000].map(u128::from);
        for (row, one) in waits.products.iter_mut().zip(known) {
            row.iter_mut().zip(known).for_each(|(sum, other)| *sum += one * other);
        }
        waits.since_first.record(Time::MAX - time);
        waits.last.record(time);
        waits.after_quickest.record(Time::MAX - wait);
        waits.longest.record(wait);
    }
}

impl Trend {
    /// By how many picoseconds the waits grew, if they did so as under an overload. What grows with the size is no queue, up to
    /// the `slowest` service, in nanoseconds for each byte. An overload that ends before the time `measured_from` does not count.
    pub fn rise(&self, slowest: f64, measured_from: Time) -> Option<f64> {
        let all = Vec::from_iter(self.octaves.values());
        let fewest = (1.0 - STRAGGLERS) * Sample(&all).count();
        let beginnings = (1..=all.len()).rev().map(|end| Sample(&all[..end]));
        beginnings
            .take_while(|sample| sample.count() >= fewest && sample.most(|it| it.last) >= measured_from)
            .find_map(|sample| sample.rise(slowest))
    }
}

struct Sample<'a>(&'a [&'a Waits]);

impl Sample<'_> {
    fn sum(&self, one: usize, other: usize) -> f64 {
        self.0.iter().map(|waits| waits.products[one][other] as f64).sum()
    }

    fn count(&self) -> f64 {
        self.sum(ONE, ONE)
    }

    fn mean(&self, of: usize) -> f64 {
        self.sum(ONE, of) / self.count()
    }

    fn covariance(&self, one: usize, other: usize) -> f64 {
        self.sum(one, other) / self.count() - self.mean(one) * self.mean(other)
    }

    fn most(&self, of: fn(&Waits) -> Time) -> Time {
        self.0.iter().map(|waits| of(waits)).max().unwrap_or_default()
    }

    /// How much longer each byte makes a wait, whenever that begins. If sizes simply follow the time, they get the blame.
    fn pace(&self, slowest: f64) -> f64 {
        let (times, sizes, both) =
            (self.covariance(TIME, TIME), self.covariance(SIZE, SIZE), self.covariance(TIME, SIZE));
        let pace = (self.covariance(SIZE, WAIT) * times - self.covariance(TIME, WAIT) * both)
            / (sizes * times - both * both);
        if sizes <= 1e-9 * self.mean(SIZE) * self.mean(SIZE) {
            0.0
        } else if both * both > 0.99 * sizes * times {
            slowest
        } else {
            pace.clamp(0.0, slowest)
        }
    }

    fn rise(&self, slowest: f64) -> Option<f64> {
        let (count, pace) = (self.count(), self.pace(slowest));
        let with_queueing = |other| self.covariance(other, WAIT) - pace * self.covariance(other, SIZE);
        let (covariance, times) = (with_queueing(TIME), self.covariance(TIME, TIME));
        let slope = covariance / times;
        let correlation = covariance / (times * (with_queueing(WAIT) - pace * with_queueing(SIZE))).sqrt();
        let span =
            self.most(|it| it.last).saturating_sub(Time::MAX - self.most(|it| it.since_first)).0 as f64;
        let rise = (slope * span).min(self.most(|it| it.longest).0 as f64);
        let quickest = Time::MAX - self.most(|it| it.after_quickest);
        let is_burst = slope >= STEEPEST && span < LONGEST_BURST * quickest.0 as f64;
        let is_clear = count >= FEWEST && correlation * count.sqrt() >= DEVIATIONS;
        // Each step of the walk is as long as its size.
        let walk = self.sum(SIZE, SIZE).sqrt() / self.sum(ONE, SIZE);
        (is_clear
            && slope >= LEAST_GROWTH.max(WALKS * walk)
            && !is_burst
            && rise >= LEAST_RISE * 1000.0 * (self.mean(WAIT) - pace * self.mean(SIZE)))
        .then_some(rise)
    }
}
