//! Where workers' time goes.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::Work;

/// The wall time of some workers, added up by what they were doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBreakdown {
    /// Building their LPs, or loading them from a checkpoint.
    pub start: Duration,
    /// Running safe events.
    pub safe: Duration,
    /// Running events on speculation, with the undoing that goes with it.
    pub speculative: Duration,
    /// Saving LPs' states, so that speculation can be undone.
    pub state_saving: Duration,
    /// Filing mail, acting on its anti-messages, and exchanging frames with other hosts.
    pub messaging: Duration,
    /// Taking part in rounds, and collecting fossils.
    pub gvt: Duration,
    /// Saving their state at cuts, and their ledgers at the end.
    pub checkpoints: Duration,
    /// Waiting for others.
    pub idle: Duration,
}

impl TimeBreakdown {
    /// Adds the time of other workers.
    pub fn merge(&mut self, other: Self) {
        self.start += other.start;
        self.safe += other.safe;
        self.speculative += other.speculative;
        self.state_saving += other.state_saving;
        self.messaging += other.messaging;
        self.gvt += other.gvt;
        self.checkpoints += other.checkpoints;
        self.idle += other.idle;
    }

    pub(crate) fn of_work(&mut self, work: Work) -> &mut Duration {
        match work {
            Work::Messaging => &mut self.messaging,
            Work::SafeEvents => &mut self.safe,
            Work::Fossils => &mut self.gvt,
            Work::Speculation => &mut self.speculative,
            Work::Starting => &mut self.start,
            Work::Saving => &mut self.checkpoints,
        }
    }
}

/// Cuts time into laps.
pub(crate) struct Stopwatch(Instant);

impl Stopwatch {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// When the last lap ended.
    pub fn last(&self) -> Instant {
        self.0
    }

    /// The time since the last lap.
    #[inline]
    pub fn lap(&mut self) -> Duration {
        let last = std::mem::replace(&mut self.0, Instant::now());
        self.0 - last
    }
}
