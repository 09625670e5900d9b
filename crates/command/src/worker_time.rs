//! Where a run's time went, and what its user could do about it.

use serde::{Deserialize, Serialize};
use warpsim_engine::worker::Activity;
use warpsim_runtime::TimeBreakdown;

/// A run shorter than this is not worth advice.
const BRIEF_S: f64 = 1.0;
/// Below this share of useful work, a run has too many workers.
const POOR: f64 = 0.2;
/// The share that advice aims for.
const FAIR: f64 = 0.5;

/// Seconds of workers' wall time, added up over all of them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerTime {
    start: f64,
    useful_events: f64,
    rolled_back_events: f64,
    state_saving: f64,
    messaging: f64,
    gvt: f64,
    checkpoints: f64,
    idle: f64,
}

impl WorkerTime {
    /// Speculative time is divided by the share of speculative events that were undone.
    pub fn new(time: TimeBreakdown, activity: Activity) -> Self {
        let undone = (activity.rolled_back as f64 / activity.speculated.max(1) as f64).min(1.0);
        Self {
            start: time.start.as_secs_f64(),
            useful_events: time.safe.as_secs_f64() + time.speculative.as_secs_f64() * (1.0 - undone),
            rolled_back_events: time.speculative.as_secs_f64() * undone,
            state_saving: time.state_saving.as_secs_f64(),
            messaging: time.messaging.as_secs_f64(),
            gvt: time.gvt.as_secs_f64(),
            checkpoints: time.checkpoints.as_secs_f64(),
            idle: time.idle.as_secs_f64(),
        }
    }

    fn parts(&self) -> [(&'static str, f64); 8] {
        [
            ("useful events", self.useful_events),
            ("rolled back", self.rolled_back_events),
            ("saving state", self.state_saving),
            ("messaging", self.messaging),
            ("GVT", self.gvt),
            ("checkpoints", self.checkpoints),
            ("start", self.start),
            ("idle", self.idle),
        ]
    }

    fn total(&self) -> f64 {
        self.parts().iter().map(|(_, seconds)| seconds).sum()
    }

    /// A line for the terminal, unless there were no workers.
    pub fn shares(&self) -> Option<String> {
        let total = Some(self.total()).filter(|&total| total > 0.0)?;
        let shares = self.parts().map(|(name, seconds)| format!("{:.0}% {name}", 100.0 * seconds / total));
        Some(format!("Workers' time: {}", shares.join(", ")))
    }

    /// There is some if the run had too many `workers`.
    pub fn advice(&self, workers: usize) -> Option<String> {
        let useful = self.useful_events / self.total();
        (workers > 1 && useful < POOR && self.total() / workers as f64 >= BRIEF_S).then(|| {
            let fewer = (workers as f64 * useful / FAIR).ceil().max(1.0);
            format!(
                "This run has too many workers for its size, or for the cores that are free. \
                 Try --workers {fewer}, which should cost far less and may be no slower."
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_and_mostly_idle_run_is_told_to_use_fewer_workers() {
        let advice =
            |useful_events, idle| WorkerTime { useful_events, idle, ..WorkerTime::default() }.advice(100);
        assert!(advice(50.0, 950.0).unwrap().contains("--workers 10,"));
        assert_eq!(advice(600.0, 400.0), None);
        assert_eq!(advice(0.5, 9.5), None);
    }
}
