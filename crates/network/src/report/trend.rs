//! Whether waits grow with the time at which they begin, for traffic whose length is not known beforehand.
//!
//! Under an overload that growth is steady, so a least-squares line through all waits rises from zero to twice their mean.

use warpsim_model::{Max, Sum, Time, statistics};

/// Fewer waits show no trend.
const FEWEST: f64 = 100.0;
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
const STEEPEST: f64 = 20.0;
/// But what goes on for so many times the quickest one's latency is no burst.
const LONGEST_BURST: f64 = 100.0;

statistics! {
    /// Sums over some waits and their beginnings, in whole nanoseconds.
    pub struct TrendTally => Trend {
        count: Sum,
        times: Sum<u128>,
        waits: Sum<u128>,
        times_squared: Sum<u128>,
        waits_squared: Sum<u128>,
        products: Sum<u128>,
        /// From the first beginning to the end of time.
        since_first: Max<Time>,
        last: Max<Time>,
        /// The end of time, less the shortest latency.
        after_quickest: Max<Time>,
        longest: Max<Time>,
    }
}

impl TrendTally {
    /// Adds something that may need so long for its `own` service, which is no wait.
    pub fn add(&mut self, since: Time, until: Time, own: Time) {
        let wait = (until - since).saturating_sub(own);
        self.after_quickest.record(Time::MAX - (until - since));
        self.longest.record(wait);
        let [time, wait] = [since, wait].map(|time| u128::from(time.0 / 1000));
        self.count += 1;
        self.times += time;
        self.waits += wait;
        self.times_squared += time * time;
        self.waits_squared += wait * wait;
        self.products += time * wait;
        self.since_first.record(Time::MAX - since);
        self.last.record(since);
    }
}

impl Trend {
    /// When the first wait began.
    pub fn first(&self) -> Time {
        Time::MAX - self.since_first
    }

    /// By how many picoseconds the waits grew from the first to the last, if they did so as under an overload.
    pub fn rise(&self) -> Option<f64> {
        let count = self.count as f64;
        let [time, wait, time_squared, wait_squared, product] =
            [self.times, self.waits, self.times_squared, self.waits_squared, self.products]
                .map(|sum| sum as f64 / count);
        let (covariance, variance) = (product - time * wait, time_squared - time * time);
        let (slope, correlation) =
            (covariance / variance, covariance / (variance * (wait_squared - wait * wait)).sqrt());
        let span = self.last.saturating_sub(self.first()).0 as f64;
        let rise = (slope * span).min(self.longest.0 as f64);
        let is_burst = slope >= STEEPEST && span < LONGEST_BURST * (Time::MAX - self.after_quickest).0 as f64;
        let is_clear = count >= FEWEST && correlation * count.sqrt() >= DEVIATIONS;
        (is_clear
            && slope >= LEAST_GROWTH.max(WALKS / count.sqrt())
            && !is_burst
            && rise >= LEAST_RISE * 1000.0 * wait)
            .then_some(rise)
    }
}
