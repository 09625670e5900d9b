//! Stopping at a signal, with a checkpoint. Stopping without one is always safe; this only saves work.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use miette::miette;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use warpsim_cluster::Item;
use warpsim_model::Time;
use warpsim_recovery::Announcement;

use crate::display::{self, Display};
use crate::failure::{Failure, While};
use crate::slurm;

/// How long a run waits for its last commit. Slurm may be less patient, but `kill` must work.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

/// What a run says when a signal makes it take its last checkpoint.
pub(crate) const STOPPING: &str =
    "Taking a checkpoint, and then stopping. Press Ctrl-C again to stop at once.";

/// A signal that asks for a checkpoint and an exit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// The job's time is nearly up.
    Warning,
    /// The job is being ended: pre-empted, timed out, cancelled or interrupted with Ctrl-C.
    Termination,
}

/// The notices that this process has been given, none of which ends it.
#[derive(Clone, Default)]
pub(crate) struct Notices {
    given: [Arc<AtomicBool>; 2],
    /// How many times Ctrl-C has been pressed.
    interrupts: Arc<AtomicU32>,
}

impl Notices {
    /// For a process that a whole run or sweep dies with.
    pub fn for_whole() -> Result<Self, Failure> {
        Self::catch(&[(SIGUSR1, Notice::Warning), (SIGTERM, Notice::Termination)])
    }

    /// For a process that a run can do without. SIGTERM is meant for it alone, except in a Slurm job,
    /// where every process gets it.
    pub fn for_part() -> Result<Self, Failure> {
        if slurm::is_in_job() { Self::for_whole() } else { Self::catch(&[(SIGUSR1, Notice::Warning)]) }
    }

    fn catch(signals: &[(i32, Notice)]) -> Result<Self, Failure> {
        let notices = Self::default();
        for &(signal, notice) in signals {
            signal_hook::flag::register(signal, notices.given[notice as usize].clone())
                .while_("catching signals")?;
        }
        Ok(notices)
    }

    /// From now on Ctrl-C asks for a checkpoint, as SIGTERM does. A second one makes the stop
    /// [urgent](Self::is_urgent), and a third ends the process.
    pub fn catch_interrupt(&self) -> Result<(), Failure> {
        let notices = self.clone();
        on_interrupt(move || {
            notices.serve(Notice::Termination);
            if notices.interrupts.fetch_add(1, Relaxed) >= 2 {
                _ = emulate_default_handler(SIGINT);
            }
        })
    }

    /// Whether the user does not want to wait for a checkpoint.
    pub fn is_urgent(&self) -> bool {
        self.interrupts.load(Relaxed) >= 2
    }

    /// Takes one that other processes of the run have been given.
    pub fn serve(&self, notice: Notice) {
        self.given[notice as usize].store(true, Relaxed);
    }

    pub fn gravest(&self) -> Option<Notice> {
        [Notice::Termination, Notice::Warning]
            .into_iter()
            .find(|&notice| self.given[notice as usize].load(Relaxed))
    }
}

/// For a process that can't take a checkpoint: Ctrl-C prints `explanation`, and ends it as usual.
pub(crate) fn explain_interrupt(explanation: &'static str) -> Result<(), Failure> {
    on_interrupt(move || {
        display::warn(&format!("\n{explanation}"));
        _ = emulate_default_handler(SIGINT);
    })
}

/// For a worker. A terminal sends Ctrl-C to it too, but its host decides when it stops.
pub(crate) fn ignore_interrupt() -> Result<(), Failure> {
    signal_hook::flag::register(SIGINT, Arc::default()).while_("catching signals").map(drop)
}

fn on_interrupt(action: impl Fn() + Send + 'static) -> Result<(), Failure> {
    let mut signals = Signals::new([SIGINT]).while_("catching signals")?;
    let listener = thread::Builder::new().stack_size(64 << 10);
    listener.spawn(move || signals.forever().for_each(|_| action())).while_("catching signals").map(drop)
}

/// Follows a run from a notice to the commit that it can stop at.
pub(crate) struct Preemption {
    pub notices: Notices,
    has_started: bool,
    noticed: Option<Instant>,
    /// How far the run was last heard to have got before the notice, or where it has resumed since.
    /// A checkpoint that was under way is older.
    reached: Time,
    /// The last commit since the notice.
    saved: Option<Time>,
    is_stopping: bool,
}

pub(crate) enum Order {
    Hurry,
    Stop,
}

impl Preemption {
    pub fn new(notices: Notices) -> Self {
        Self {
            notices,
            has_started: false,
            noticed: None,
            reached: Time::ZERO,
            saved: None,
            is_stopping: false,
        }
    }

    pub fn observe(&mut self, item: &Item) {
        match item {
            Item::Announcement(Announcement::Started { .. }) => self.has_started = true,
            // What a new epoch has thrown away is not worth doing again before stopping.
            Item::Announcement(Announcement::Resumed(time) | Announcement::Recomputing { to: time, .. }) => {
                self.reached = *time
            }
            Item::Progress(progress) if self.noticed.is_none() => self.reached = progress.time,
            Item::Announcement(Announcement::Commit(commit)) if self.noticed.is_some() => {
                self.saved = Some(commit.time())
            }
            _ => {}
        }
    }

    /// What the hosts are to do now. Each order is given once.
    pub fn poll(&mut self) -> Option<Order> {
        self.notices.gravest().filter(|_| !self.is_stopping)?;
        let may_wait = |noticed: Instant| noticed.elapsed() < PATIENCE && !self.notices.is_urgent();
        match self.noticed {
            None if self.has_started => {
                self.noticed = Some(Instant::now());
                Some(Order::Hurry)
            }
            Some(noticed) if self.saved < Some(self.reached) && may_wait(noticed) => None,
            _ => {
                self.is_stopping = true;
                Some(Order::Stop)
            }
        }
    }

    /// Tells how the run has stopped.
    pub fn conclude(&self, display: &Display) -> Failure {
        display.preempted(self.saved);
        let place =
            self.saved.map_or("with no new checkpoint".into(), |time| format!("with a checkpoint at {time}"));
        Failure::Other(miette!("stopped by a signal, {place}; run again to resume"))
    }
}

#[cfg(test)]
mod tests {
    use warpsim_runtime::Progress;

    use super::*;

    #[test]
    fn a_checkpoint_that_was_under_way_at_the_notice_is_not_the_last() {
        let mut preemption = Preemption { has_started: true, ..Preemption::new(Notices::default()) };
        let progress = Progress { time: Time(200), committed: 0, processed: 0, rolled_back: 0 };
        preemption.observe(&Item::Progress(progress));
        preemption.notices.serve(Notice::Warning);
        assert!(matches!(preemption.poll(), Some(Order::Hurry)));
        preemption.saved = Some(Time(100));
        assert!(preemption.poll().is_none());
        preemption.saved = Some(Time(200));
        assert!(matches!(preemption.poll(), Some(Order::Stop)));
    }

    #[test]
    fn a_second_ctrl_c_does_not_wait_for_the_checkpoint() {
        let mut preemption = Preemption { has_started: true, ..Preemption::new(Notices::default()) };
        preemption.notices.serve(Notice::Termination);
        assert!(matches!(preemption.poll(), Some(Order::Hurry)));
        assert!(preemption.poll().is_none());
        preemption.notices.interrupts.store(2, Relaxed);
        assert!(matches!(preemption.poll(), Some(Order::Stop)));
    }

    /// The order once a new epoch has resumed, if the run had reached 200 ps and committed 100 ps.
    fn order_on_resuming_from(time: Time) -> Option<Order> {
        let (reached, saved, noticed) = (Time(200), Some(Time(100)), Some(Instant::now()));
        let mut preemption = Preemption { reached, saved, noticed, ..Preemption::new(Notices::default()) };
        preemption.notices.serve(Notice::Warning);
        let (leader, roster) = (warpsim_recovery::HostId(0), Arc::default());
        preemption.observe(&Item::Announcement(Announcement::Started { leader, roster }));
        preemption.observe(&Item::Announcement(Announcement::Resumed(time)));
        preemption.poll()
    }

    #[test]
    fn work_that_a_new_epoch_threw_away_is_not_done_again() {
        assert!(matches!(order_on_resuming_from(Time(100)), Some(Order::Stop)));
    }

    #[test]
    fn a_checkpoint_that_was_resumed_from_but_never_announced_is_followed_by_one_that_is() {
        assert!(order_on_resuming_from(Time(150)).is_none());
    }
}
