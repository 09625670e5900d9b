//! The wall time that another way of sharing the work would have saved so far.

use std::time::Duration;

#[derive(Clone, Copy, Default)]
pub(crate) struct Regret {
    /// It never falls below zero, so a long time in which the present partition was best does not delay a move once it
    /// no longer is.
    pub total: Duration,
    /// The share of the wall time that would have been saved lately.
    pub gain: f64,
}

impl Regret {
    /// Notes that this share of a `span` would have been saved, or lost if it is negative.
    pub fn add(&mut self, gain: f64, span: Duration) {
        let total = self.total.as_secs_f64() + gain * span.as_secs_f64();
        *self = Self { total: Duration::try_from_secs_f64(total).unwrap_or_default(), gain };
    }

    /// Whether the time that would have been saved has reached the `price` of a move, and is still growing.
    pub fn is_worth(&self, price: Duration) -> bool {
        self.gain > 0.0 && self.total >= price
    }
}
