//! What a host remembers of its earlier epochs, for the account at the end of the run.

use std::sync::{Mutex, MutexGuard, PoisonError};

use warpsim_recovery::Plan;
use warpsim_runtime::Effort;

#[derive(Default)]
pub(crate) struct Career(Mutex<Record>);

#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    /// What this host's workers did in the epochs that are over.
    pub effort: Effort,
    /// The events of all hosts that moves of work have kept, since the last failure.
    pub kept_events: u64,
    /// The last plan's count of recoveries, and the events that it started from.
    last_start: Option<(u32, u64)>,
}

impl Career {
    pub fn begin_epoch(&self, plan: &Plan) {
        let (mut record, events) = (self.lock(), plan.events_at_start());
        record.kept_events = match record.last_start.replace((plan.recoveries, events)) {
            Some((recoveries, before)) if recoveries == plan.recoveries => {
                record.kept_events + events.saturating_sub(before)
            }
            _ => 0,
        };
    }

    pub fn end_epoch(&self, effort: Effort) {
        self.lock().effort.append(effort);
    }

    pub fn record(&self) -> Record {
        *self.lock()
    }

    fn lock(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
