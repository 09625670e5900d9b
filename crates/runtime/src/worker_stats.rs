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
}

impl WorkerStats {
    /// Adds what other workers did at the same time.
    pub fn merge(&mut self, other: Self) {
        self.activity.merge(other.activity);
        self.time.merge(other.time);
    }

    /// Adds what was done in another epoch, and so in other rounds.
    pub fn append(&mut self, other: Self) {
        let gvt_rounds = self.activity.gvt_rounds + other.activity.gvt_rounds;
        self.merge(other);
        self.activity.gvt_rounds = gvt_rounds;
    }
}
