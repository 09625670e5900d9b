//! When a way of running that has lost time is tried again.

/// A loss is paid off with one part in so many of the time that follows. A way that never wins costs no more than that.
const BACKOFF: f64 = 64.0;

/// The account of one way, in any unit of time.
#[derive(Clone, Copy, Default)]
pub(in crate::worker) struct Backoff {
    debt: f64,
}

impl Backoff {
    /// That of a way whose trial has lost so much.
    pub fn after(loss: f64) -> Self {
        Self { debt: loss }
    }

    /// One that is over once this much time has passed, if not before.
    pub fn at_most(self, time: f64) -> Self {
        Self { debt: self.debt.min(time / BACKOFF) }
    }

    /// Adds what the way has gained, or lost. Gains make up for later losses only up to `most_saved`.
    pub fn add(&mut self, gain: f64, most_saved: f64) {
        self.debt = (self.debt - gain).max(-most_saved);
    }

    /// Takes note of time that was spent in another way.
    #[inline]
    pub fn wait(&mut self, time: f64) {
        if !self.is_over() {
            self.debt = (self.debt - time / BACKOFF).max(0.0);
        }
    }

    #[inline]
    pub fn is_over(self) -> bool {
        self.debt <= 0.0
    }
}
