//! What workers have done so far. They report it as they go, since an epoch may end by killing them.

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::Activity;

use crate::TimeBreakdown;

/// The counts and times of some workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStats {
    /// What they did.
    pub activity: Activity,
    /// Where their time went.
    pub time: TimeBreakdown,
    /// The most memory that any one of them had, in bytes.
    pub peak_rss: u64,
    /// Their peaks added up, in the epoch in which that came to most.
    pub total_rss: u64,
}

impl WorkerStats {
    /// Adds what other workers did at the same time.
    pub fn merge(&mut self, other: Self) {
        self.activity.merge(other.activity);
        self.time.merge(other.time);
        self.peak_rss = self.peak_rss.max(other.peak_rss);
        self.total_rss += other.total_rss;
    }

    /// Adds what was done in another epoch, and so in other rounds.
    pub fn append(&mut self, other: Self) {
        let gvt_rounds = self.activity.gvt_rounds + other.activity.gvt_rounds;
        let total_rss = self.total_rss.max(other.total_rss);
        self.merge(other);
        (self.activity.gvt_rounds, self.total_rss) = (gvt_rounds, total_rss);
    }
}
