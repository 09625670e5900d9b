//! Whether an overload lasts, told from the backlogs of two runs, of which the later has had twice the warm-up.

use serde::{Deserialize, Serialize};

/// Growth counts if it is so many standard deviations of what timeouts do to a backlog.
const DEVIATIONS: f64 = 2.0;

/// The messages that had not arrived at a run's first stop.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Backlog {
    pub of_stream: f64,
    pub of_bursts: u64,
    /// How many pile up at a source that waits for one timeout, if the run outlasts timeouts and goes on losing packets.
    pub stall: f64,
    /// Whether the stream's went on to grow as under an overload, but by no more than such stalls explain.
    pub is_in_doubt: bool,
}

impl Backlog {
    /// Whether the bursts would drain at this pace, in a warm-up that is so many `times` as long. If not, the stream starves
    /// them, or they are stuck.
    pub fn will_drain(self, earlier: Self, times: f64) -> bool {
        earlier.of_bursts.saturating_sub(self.of_bursts) as f64 * 2.0 * (times - 1.0) >= self.of_bursts as f64
    }

    /// Whether the stream's has grown, with neither a burst nor timeouts to blame.
    pub fn has_grown(self, earlier: Self) -> bool {
        earlier.of_bursts == 0
            && self.of_stream - earlier.of_stream >= self.chance([earlier.of_stream, self.of_stream])
    }

    /// By how much two of the stream's `backlogs` may differ through timeouts alone. They are made of stalls, whose number
    /// varies by its square root.
    pub fn chance(self, backlogs: [f64; 2]) -> f64 {
        DEVIATIONS * (self.stall * (backlogs[0] + backlogs[1])).sqrt()
    }
}
