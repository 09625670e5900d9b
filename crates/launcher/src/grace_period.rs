//! How long a launched host goes on after a stop signal. It can't tell whether the whole job is ending or
//! only its own part, so it tells its launcher, which hears from all hosts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use signal_hook::consts::{SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;
use warpsim_cluster::StopHandle;

use super::protocol::HostMessage;
use super::subscribers::Subscribers;
use crate::failure::{Failure, While};
use crate::preemption::{LAST_COMMIT_TIMEOUT, StopSignals};

/// How long the launcher gets to answer that the whole run is stopping.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

/// With no such answer in this time, the host begins to hand over.
const LEAVE_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct GracePeriod {
    /// Set once the host runs.
    pub stop_handle: OnceLock<StopHandle>,
    is_extended: AtomicBool,
    is_leaving: AtomicBool,
}

impl GracePeriod {
    /// Catches the signals. A thread of its own follows them, so that they also end a host that is stuck in starting.
    pub fn watch(launchers: Arc<Subscribers>) -> Result<Arc<Self>, Failure> {
        let (signals, period) = (StopSignals::catch()?, Arc::<Self>::default());
        let (watched, arrivals) =
            (period.clone(), Signals::new([SIGUSR1, SIGTERM]).while_("catching signals")?);
        thread::spawn(move || watched.follow(&signals, arrivals, &launchers));
        Ok(period)
    }

    /// The launcher wants a last checkpoint, and will stop the host when it has it.
    pub fn extend(&self) {
        self.is_extended.store(true, Relaxed);
    }

    /// That launcher has been succeeded.
    pub fn withdraw_extension(&self) {
        self.is_extended.store(false, Relaxed);
    }

    /// A host that the others are seeing off, or that has given up its work, gets the time that it takes to hand over.
    pub fn note_hand_over(&self) {
        self.is_extended.fetch_or(self.is_leaving.load(Relaxed), Relaxed);
    }

    /// Begins the period when a signal comes, and ends the process when the period is over.
    fn follow(&self, signals: &StopSignals, mut arrivals: Signals, launchers: &Subscribers) {
        let signal = loop {
            match signals.strongest() {
                Some(signal) => break signal,
                None => arrivals.wait().for_each(drop),
            }
        };
        // The checkpoint is begun without asking, since the launcher may have been killed already.
        self.stop_handle.get().into_iter().for_each(StopHandle::prepare_to_stop);
        launchers.broadcast(&HostMessage::Signalled(signal));
        thread::sleep(LEAVE_AFTER);
        if !self.is_extended.load(Relaxed) {
            self.is_leaving.store(true, Relaxed);
            self.stop_handle.get().into_iter().for_each(StopHandle::leave);
        }
        thread::sleep(ANSWER_TIMEOUT - LEAVE_AFTER);
        if self.is_extended.load(Relaxed) {
            thread::sleep(LAST_COMMIT_TIMEOUT);
        }
        // To the other hosts this is a failure like any other, as if the signal had killed it.
        std::process::exit(1);
    }
}
