//! Whether an overload lasts, told from the backlogs of two runs, of which the later has had twice the warm-up.

use serde::{Deserialize, Serialize};

/// Growth counts if it is so many standard deviations of what timeouts do to a backlog.
const DEVIATIONS: f64 = 2.0;

/// The messages that had not arrived at a run's first stop.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    pub of_stream: f64,
    pub of_bursts: u64,
    /// Whether packets were lost after that.
    pub goes_on_losing: bool,
}

impl Backlog {
    /// Whether the bursts would drain at this pace, in a warm-up that is so many `times` as long. If not, the stream starves
    /// them, or they are stuck.
    pub fn will_drain(self, earlier: Self, times: f64) -> bool {
        earlier.of_bursts.saturating_sub(self.of_bursts) as f64 * 2.0 * (times - 1.0) >= self.of_bursts as f64
    }

    /// Whether the stream's has grown with no burst to blame. While packets are lost it comes in lumps, each of up to the
    /// messages of one `stall`, and their number varies by its square root.
    pub fn has_grown(self, earlier: Self, stall: f64) -> bool {
        let lump = if self.goes_on_losing { stall } else { 0.0 };
        let chance = DEVIATIONS * (lump * (self.of_stream + earlier.of_stream)).sqrt();
        earlier.of_bursts == 0 && self.of_stream - earlier.of_stream >= chance
    }
}
