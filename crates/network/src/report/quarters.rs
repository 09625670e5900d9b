//! The trend of a stream. The part of the measuring window in which it offers its full load is cut into quarters,
//! and its messages are counted in each.

use std::ops::Range;

use warpsim_model::{Max, Sum, Time, statistics};

use super::window::Window;
use crate::traffic::OfferedLoad;

/// A difference between two quarters counts if it is so many standard errors.
const STANDARD_ERRORS: f64 = 2.0;
/// Fewer messages in a quarter than this show no trend.
pub const FEWEST_MESSAGES: u64 = 10;

/// Where the quarters of one entry begin and end. They are all empty unless it is a stream.
#[derive(Clone, Copy, Default)]
pub struct Quarters {
    pub edges: [Time; 5],
}

impl Quarters {
    pub fn new(load: Option<&OfferedLoad>, window: Window) -> Self {
        let Some(OfferedLoad { period, .. }) = load else { return Self::default() };
        let start = period.start.max(window.from());
        let length = period.end.min(window.end()).saturating_sub(start);
        Self { edges: [0, 1, 2, 3, 4].map(|quarters| start + Time((length.0 * quarters).div_ceil(4))) }
    }

    /// All four.
    #[inline]
    pub fn period(&self) -> Range<Time> {
        self.edges[0]..self.edges[4]
    }

    /// The one that a time falls in, if any.
    #[inline]
    pub fn containing(&self, time: Time) -> Option<usize> {
        self.period().contains(&time).then(|| self.edges[1..4].iter().filter(|&&edge| edge <= time).count())
    }
}

statistics! {
    /// What became of a stream's messages in one quarter. Those that failed are left out.
    pub struct QuarterTally => Quarter {
        pub(super) created: Sum,
        /// The sum of the latencies of those that were created in it.
        picoseconds: Sum<u128>,
        /// The sum of their squares, in whole nanoseconds so that it can't overflow.
        squares: Sum<u128>,
        /// Whenever they were created.
        pub(super) delivered: Sum,
        /// The longest latency of those that were delivered in it.
        pub(super) slowest: Max<Time>,
    }
}

impl QuarterTally {
    #[inline]
    pub fn add_created(&mut self, latency: Time) {
        self.created += 1;
        self.picoseconds += u128::from(latency.0);
        self.squares += u128::from(latency.0 / 1000).pow(2);
    }

    #[inline]
    pub fn add_delivered(&mut self, latency: Time) {
        self.delivered += 1;
        self.slowest.record(latency);
    }
}

impl Quarter {
    /// How many more messages are under way at its end than at its start.
    pub fn growth(&self) -> f64 {
        self.created as f64 - self.delivered as f64
    }

    /// The mean latency of the messages that were created in it.
    pub fn mean(&self) -> f64 {
        self.picoseconds as f64 / self.created as f64
    }

    /// Successive messages of a source meet the same queues, so each of the `sources` counts as one sample.
    fn variance_of_mean(&self, sources: u32) -> f64 {
        let variance = 1e6 * self.squares as f64 / self.created as f64 - self.mean() * self.mean();
        variance.max(0.0) / self.created.min(sources.into()) as f64
    }

    /// Of the difference between its mean and that of `earlier`.
    pub fn standard_error(&self, earlier: &Self, sources: u32) -> f64 {
        (self.variance_of_mean(sources) + earlier.variance_of_mean(sources)).sqrt()
    }

    /// Whether its mean is above that of `earlier` by `margin`, and by more than chance explains.
    pub fn exceeds(&self, earlier: &Self, margin: f64, sources: u32) -> bool {
        let chance = STANDARD_ERRORS * self.standard_error(earlier, sources);
        self.created.min(earlier.created) >= FEWEST_MESSAGES
            && self.mean() - earlier.mean() > margin.max(chance)
    }
}
