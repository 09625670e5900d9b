//! How long a launched host goes on after a stop signal. It can't tell whether the whole job is ending or
//! only its own part, so it tells its launcher, which hears from all hosts.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use warpsim_cluster::StopHandle;

use super::protocol::HostMessage;
use super::subscribers::Subscribers;
use crate::failure::Failure;
use crate::preemption::{LAST_COMMIT_TIMEOUT, StopSignals};

/// How long the launcher gets to answer that the whole run is stopping.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct GracePeriod {
    signals: StopSignals,
    /// When the first signal was seen.
    start: OnceLock<Instant>,
    is_extended: AtomicBool,
}

impl GracePeriod {
    pub fn new() -> Result<Self, Failure> {
        Ok(Self {
            signals: StopSignals::for_part_of_run()?,
            start: OnceLock::new(),
            is_extended: false.into(),
        })
    }

    /// The launcher wants a last checkpoint, and will stop the host when it has it.
    pub fn extend(&self) {
        self.is_extended.store(true, Relaxed);
    }

    /// Begins the period if a signal has come, and ends the process when the period is over.
    pub fn poll(&self, launchers: &Subscribers, stop_handle: &StopHandle) {
        let Some(signal) = self.signals.strongest() else { return };
        let start = self.start.get_or_init(|| {
            // The checkpoint is begun without asking, since the launcher may have been killed already.
            stop_handle.prepare_to_stop();
            launchers.broadcast(&HostMessage::Signalled(signal));
            Instant::now()
        });
        let extension = if self.is_extended.load(Relaxed) { LAST_COMMIT_TIMEOUT } else { Duration::ZERO };
        if start.elapsed() > ANSWER_TIMEOUT + extension {
            // To the other hosts this is a failure like any other, as if the signal had killed it.
            std::process::exit(1);
        }
    }
}
