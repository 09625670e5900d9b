//! What the whole run did in some rounds of GVT, as the [window](super) measures it.

use crate::gvt::Report;

/// About how many rounds make up a measurement.
pub(super) const RECENT: f64 = 8.0;

/// Totals over some rounds. Times are in nanoseconds, and virtual time is in picoseconds.
#[derive(Clone, Copy, Default)]
pub(super) struct Period {
    pub rounds: f64,
    pub time: f64,
    /// How far GVT moved.
    pub advance: f64,
    /// These three are of the mean worker.
    pub waited: f64,
    pub committed: f64,
    pub rolled_back: f64,
    /// What the busiest worker of each round committed.
    pub busiest: f64,
}

impl Period {
    /// All that came before a report, which follows the one that gave these totals.
    #[inline]
    pub fn up_to(&self, run: &Report) -> Self {
        let share = 1.0 / f64::from(run.pace.workers.max(1));
        Self {
            rounds: self.rounds + 1.0,
            time: run.pace.elapsed as f64,
            advance: run.gvt().time().0 as f64,
            waited: run.pace.waited as f64 * share,
            committed: run.committed as f64 * share,
            rolled_back: run.rolled_back as f64 * share,
            busiest: self.busiest + run.pace.busiest as f64,
        }
    }

    /// The part of it that came after `start`.
    #[inline]
    pub fn since(self, start: Self) -> Self {
        self.add_weighted(start, -1.0)
    }

    /// Adds `other` times `weight` to each total.
    #[inline]
    pub fn add_weighted(self, other: Self, weight: f64) -> Self {
        Self {
            rounds: self.rounds + other.rounds * weight,
            time: self.time + other.time * weight,
            advance: self.advance + other.advance * weight,
            waited: self.waited + other.waited * weight,
            committed: self.committed + other.committed * weight,
            rolled_back: self.rolled_back + other.rolled_back * weight,
            busiest: self.busiest + other.busiest * weight,
        }
    }

    /// How far GVT moved in a round.
    pub fn stride(&self) -> f64 {
        self.advance / self.rounds.max(1.0)
    }

    /// How far GVT moved in a nanosecond. It is never zero, and nor is the density.
    pub fn speed(&self) -> f64 {
        self.advance.max(1.0) / self.time.max(1.0)
    }

    /// How many times as fast the run went as in the `other` period, at least. If the traffic has changed between them,
    /// GVT's speed flatters the thinner period, and the rate of events the denser.
    pub fn least_gain_over(&self, other: &Self) -> f64 {
        self.speed() / other.speed() * (self.density() / other.density()).min(1.0)
    }

    /// A worker's committed events in a picosecond of virtual time.
    pub fn density(&self) -> f64 {
        self.committed.max(1.0) / self.advance.max(1.0)
    }
}
