//! Stopping at a signal, with a checkpoint. Stopping without one is always safe; this only saves work.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use warpsim_catalog::CheckpointId;
use warpsim_cluster::Status;
use warpsim_model::Time;
use warpsim_recovery::{Announcement, timeouts};

use crate::console;
use crate::display::Display;
use crate::failure::{Failure, While, stopped_by_signal};
use crate::slurm;

/// How long a run waits for its last commit. There is a limit so that `kill` always works in the end.
pub const LAST_COMMIT_TIMEOUT: Duration = Duration::from_secs(60);

/// For how long a signal waits at most while what the hosts said before it is read.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);

/// What a run says when a signal makes it take its last checkpoint.
pub const STOPPING: &str = "Taking a checkpoint, and then stopping. Press Ctrl-C again to stop at once.";

/// A signal that asks for a checkpoint and an exit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StopSignal {
    /// The job's time is nearly up.
    Warning,
    /// The job is being ended: pre-empted, timed out, cancelled or interrupted with Ctrl-C.
    Termination,
}

/// The stop signals that this process has received. They are caught, so none of them ends it.
#[derive(Clone, Default)]
pub struct StopSignals {
    /// One flag for each [`StopSignal`].
    received: [Arc<AtomicBool>; 2],
    /// How many times Ctrl-C has been pressed.
    interrupts: Arc<AtomicU32>,
    catches_interrupts: Arc<AtomicBool>,
    /// Whether the `preempted` line has been printed.
    is_answered: Arc<AtomicBool>,
    /// Whether a host that was started by hand has had a SIGTERM.
    is_to_leave: Arc<AtomicBool>,
}

impl StopSignals {
    /// Catches SIGUSR1 and SIGTERM. Every process of a run may get them, and all are needed for its last checkpoint.
    pub fn catch() -> Result<Self, Failure> {
        let signals = Self::default();
        for (number, signal) in [(SIGUSR1, StopSignal::Warning), (SIGTERM, StopSignal::Termination)] {
            signal_hook::flag::register(number, signals.received[signal as usize].clone())
                .while_("catching signals")?;
        }
        Ok(signals)
    }

    /// Catches SIGTERM, which asks one host to hand over and leave.
    pub fn catch_request_to_leave() -> Result<Self, Failure> {
        let signals = Self::default();
        signal_hook::flag::register(SIGTERM, signals.is_to_leave.clone()).while_("catching signals")?;
        Ok(signals)
    }

    /// Until the guard is dropped, the process ends once a request to leave has waited for as long as a hand-over may take.
    pub fn leave_if_start_hangs(&self) -> impl Sized + use<> {
        let (is_to_leave, (guard, dropped)) = (self.is_to_leave.clone(), mpsc::channel::<()>());
        // A process that can't have another thread can still be killed.
        _ = thread::Builder::new().stack_size(128 << 10).spawn(move || {
            let lasts = |wait| dropped.recv_timeout(wait) == Err(mpsc::RecvTimeoutError::Timeout);
            while lasts(timeouts::WAIT_NOTICE / 10) {
                if is_to_leave.load(Relaxed) && lasts(timeouts::HAND_OVER) {
                    console::warn("This host leaves without handing over, since it has yet to start.");
                    std::process::exit(1);
                }
            }
        });
        guard
    }

    pub fn take_request_to_leave(&self) -> bool {
        self.is_to_leave.swap(false, Relaxed)
    }

    /// From now on Ctrl-C asks for a checkpoint, as SIGTERM does. A second one makes the stop
    /// [urgent](Self::is_urgent), and a third ends the process.
    pub fn catch_interrupt(&self) -> Result<(), Failure> {
        if self.catches_interrupts.swap(true, Relaxed) {
            return Ok(());
        }
        let signals = self.clone();
        crate::outlet::heed(move || {
            signals
                .strongest()
                .map(|_| if signals.is_urgent() { Duration::ZERO } else { LAST_COMMIT_TIMEOUT })
        });
        let signals = self.clone();
        on_interrupt(move || {
            signals.record(StopSignal::Termination);
            if signals.interrupts.fetch_add(1, Relaxed) >= 2 {
                _ = emulate_default_handler(SIGINT);
            }
        })
    }

    /// Whether the user does not want to wait for a checkpoint.
    pub fn is_urgent(&self) -> bool {
        self.interrupts.load(Relaxed) >= 2
    }

    /// Prints the `preempted` line, if a signal has come and has not had one yet.
    pub fn answer(&self, display: &Display, saved: Option<Time>) {
        if self.strongest().is_some() && !self.is_answered.swap(true, Relaxed) {
            display.preempted(saved);
        }
    }

    /// Puts a Slurm job back in the queue, if it has stopped because its time was nearly up. Slurm itself requeues a
    /// job that it has pre-empted, and one that was cancelled must stay so.
    pub fn requeue_if_warned(&self) {
        if self.strongest() == Some(StopSignal::Warning) {
            slurm::requeue();
        }
    }

    /// Counts a signal as received, because other processes of the run have received it.
    pub fn record(&self, signal: StopSignal) {
        self.received[signal as usize].store(true, Relaxed);
    }

    /// The more urgent of the signals that have been received.
    pub fn strongest(&self) -> Option<StopSignal> {
        [StopSignal::Termination, StopSignal::Warning]
            .into_iter()
            .find(|&signal| self.received[signal as usize].load(Relaxed))
    }
}

/// For a process that can't take a checkpoint: Ctrl-C prints `explanation`, and ends it as usual.
pub fn explain_interrupt(explanation: &'static str) -> Result<(), Failure> {
    on_interrupt(move || {
        console::warn(&format!("\n{explanation}"));
        _ = emulate_default_handler(SIGINT);
    })
}

/// For a worker. A terminal sends Ctrl-C to it too, but its host decides when it stops.
pub fn ignore_interrupt() -> Result<(), Failure> {
    signal_hook::flag::register(SIGINT, Arc::default()).while_("catching signals").map(drop)
}

fn on_interrupt(action: impl Fn() + Send + 'static) -> Result<(), Failure> {
    let mut signals = Signals::new([SIGINT]).while_("catching signals")?;
    let listen = move || signals.forever().for_each(|_| action());
    warpsim_runtime::start_thread(thread::Builder::new().stack_size(64 << 10), listen)
        .while_("catching signals")
}

/// Follows a run from a signal to the commit that it can stop at.
pub struct Preemption {
    pub signals: StopSignals,
    has_started: bool,
    /// Since when a signal has [waited](Self::must_catch_up).
    catching_up_since: Option<Instant>,
    signalled_at: Option<Instant>,
    /// The virtual time that the last commit must reach: the progress at the signal. A checkpoint that was already
    /// under way falls short of it, and so does one that a new epoch has gone back to.
    reached: Time,
    /// The last commit since the signal.
    saved: Option<CheckpointId>,
    is_stopping: bool,
}

/// What hosts are asked to do as the run stops.
pub enum StopAction {
    /// Take checkpoints one after another, starting now.
    Checkpoint,
    Exit,
}

impl Preemption {
    pub fn new(signals: StopSignals) -> Self {
        Self {
            signals,
            has_started: false,
            catching_up_since: None,
            signalled_at: None,
            reached: Time::ZERO,
            saved: None,
            is_stopping: false,
        }
    }

    /// Whether a status is not to be shown. A run that is stopping takes one checkpoint after another, so only the
    /// first of those that fall short is announced.
    pub fn withholds(&self, status: &Status) -> bool {
        let Status::Announcement(Announcement::Commit(commit)) = status else { return false };
        self.saved.is_some() && commit.time() < self.reached
    }

    /// Takes note of a status that the user is shown.
    pub fn observe(&mut self, status: &Status) {
        match status {
            Status::Announcement(Announcement::Started { last_commit, .. }) => {
                (self.has_started, self.reached) = (true, self.reached.max(*last_commit))
            }
            Status::Progress(progress) if self.signals.strongest().is_none() => self.reached = progress.time,
            // It may have piled up before the signal.
            Status::Progress(progress) if self.signalled_at.is_none() => {
                self.reached = self.reached.max(progress.time)
            }
            Status::Announcement(Announcement::Commit(commit)) if self.signalled_at.is_some() => {
                self.saved = Some(commit.checkpoint)
            }
            _ => {}
        }
    }

    /// Whether [`Self::poll`] is to wait, given that more statuses are queued. They pile up while nobody reads the output, and
    /// a commit among them does not save the work up to the signal.
    pub fn must_catch_up(&mut self) -> bool {
        self.signals.strongest().is_some()
            && self.signalled_at.is_none()
            && !self.signals.is_urgent()
            && self.catching_up_since.get_or_insert_with(Instant::now).elapsed() < BACKLOG_TIMEOUT
    }

    /// What the hosts are to do now. Each action is returned once.
    pub fn poll(&mut self) -> Option<StopAction> {
        self.signals.strongest().filter(|_| !self.is_stopping)?;
        match self.signalled_at {
            None if self.has_started => {
                self.signalled_at = Some(Instant::now());
                Some(StopAction::Checkpoint)
            }
            Some(_) if self.awaits_commit() => None,
            _ => {
                self.is_stopping = true;
                Some(StopAction::Exit)
            }
        }
    }

    /// Whether the run has asked for its last commit, and still has time to wait for it.
    pub fn awaits_commit(&self) -> bool {
        self.signalled_at.is_some_and(|at| at.elapsed() < LAST_COMMIT_TIMEOUT)
            && self.last_commit().is_none()
            && !self.signals.is_urgent()
    }

    /// Whether the hosts have been asked for a last checkpoint.
    pub fn wants_checkpoint(&self) -> bool {
        self.signalled_at.is_some()
    }

    /// The commit that saves the work up to the signal, once there is one.
    fn last_commit(&self) -> Option<Time> {
        self.saved.map(|saved| saved.time).filter(|&time| time >= self.reached)
    }

    /// Prints the `preempted` line, and returns the error to exit with.
    pub fn conclude(&self, display: &Display) -> Failure {
        let saved = self.last_commit();
        self.signals.answer(display, saved);
        stopped_by_signal(saved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::statuses::{commit, progress, resumed, started};

    /// A run that had reached 200 ps when the signal came.
    fn signalled() -> Preemption {
        let mut preemption = Preemption::new(StopSignals::default());
        assert!(!stops_after(&mut preemption, [started(0), progress(200)]));
        preemption.signals.record(StopSignal::Warning);
        assert!(matches!(preemption.poll(), Some(StopAction::Checkpoint)));
        preemption
    }

    fn stops_after(preemption: &mut Preemption, statuses: impl IntoIterator<Item = Status>) -> bool {
        statuses.into_iter().any(|status| {
            preemption.observe(&status);
            matches!(preemption.poll(), Some(StopAction::Exit))
        })
    }

    #[test]
    fn a_checkpoint_that_was_under_way_at_the_signal_is_not_the_last() {
        let mut preemption = signalled();
        assert!(!stops_after(&mut preemption, [commit(100), progress(300)]));
        assert!(stops_after(&mut preemption, [commit(200)]));
        assert_eq!(preemption.last_commit(), Some(Time(200)));
    }

    #[test]
    fn a_resumed_line_that_waited_for_the_authority_does_not_set_the_run_back() {
        assert!(!stops_after(&mut signalled(), [resumed(0), commit(100)]));
    }

    #[test]
    fn a_second_ctrl_c_does_not_wait_for_the_checkpoint() {
        let mut preemption = signalled();
        assert!(preemption.poll().is_none());
        preemption.signals.interrupts.store(2, Relaxed);
        assert!(matches!(preemption.poll(), Some(StopAction::Exit)));
    }

    #[test]
    fn a_run_that_stops_waiting_does_not_name_a_commit_that_falls_short() {
        let mut preemption = signalled();
        preemption.signals.interrupts.store(2, Relaxed);
        assert!(stops_after(&mut preemption, [commit(100)]));
        assert_eq!(preemption.last_commit(), None);
    }

    #[test]
    fn work_that_a_new_epoch_threw_away_is_done_again_before_the_run_stops() {
        let mut preemption = signalled();
        assert!(!stops_after(&mut preemption, [commit(100), started(100), resumed(100), progress(120)]));
        assert!(preemption.withholds(&commit(150)), "one commit that falls short has been announced");
        assert!(!preemption.withholds(&commit(200)) && stops_after(&mut preemption, [commit(200)]));
    }

    #[test]
    fn a_started_line_that_is_replayed_after_a_reconnect_does_not_set_the_run_back() {
        assert!(!stops_after(&mut signalled(), [started(0), commit(100)]));
    }

    #[test]
    fn a_checkpoint_that_was_resumed_from_but_never_announced_is_followed_by_one_that_is() {
        assert!(!stops_after(&mut signalled(), [commit(100), started(150), resumed(150)]));
    }
}
