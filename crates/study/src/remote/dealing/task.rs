//! A run that has been dealt, and its attempts: one, or two in a [race](super::races).

use std::path::PathBuf;
use std::thread::Thread;
use std::time::Duration;

use warpsim_runtime::Job;

use super::copies::Copying;
use super::races::Racing;
use crate::child::ChildProgress;
use crate::remote::protocol::{Assignment, Ending};
use crate::scheduler::{Demand, Resources};

pub(super) struct Task {
    /// Its place in the plan.
    pub index: usize,
    pub demand: Demand,
    /// Unless it is only booked.
    pub work: Option<Work>,
    /// The earlier one first. There is none once it has its ending.
    pub attempts: Vec<Attempt>,
    /// With the machine. A run whose machine is lost counts as stopped.
    pub ending: Option<(usize, Ending)>,
    pub is_preempted: bool,
    /// Whether its files are on their way.
    pub is_arriving: bool,
    /// It is unparked at the end.
    pub starter: Thread,
    pub copying: Copying,
    pub racing: Racing,
}

pub(super) struct Work {
    pub assignment: Assignment,
    /// Its folder in the study's, and the job that this is for.
    pub folder: PathBuf,
    pub job: Job,
}

/// Its times are on the board's clock.
pub(super) struct Attempt {
    /// That of its ticket.
    pub number: u64,
    pub host: usize,
    pub resources: Resources,
    pub dealt_at: Duration,
    pub progress: ChildProgress,
    /// When it was first seen at work, and how much was done by then.
    pub began: Option<(Duration, f64)>,
    /// When its last checkpoint was first heard of.
    pub committed_at: Duration,
}

impl Task {
    pub fn may_be_challenged(&self) -> bool {
        self.attempts.len() == 1 && !self.is_preempted && !self.is_arriving
    }

    /// The attempt that is furthest on.
    pub fn leader(&self) -> Option<&Attempt> {
        self.attempts.iter().rev().max_by_key(|attempt| attempt.progress.time)
    }
}

impl Attempt {
    pub fn new(number: u64, host: usize, resources: Resources, now: Duration) -> Self {
        let progress = ChildProgress::default();
        Self { number, host, resources, dealt_at: now, progress, began: None, committed_at: now }
    }

    pub fn note(&mut self, progress: ChildProgress, now: Duration) {
        if progress.committed != self.progress.committed {
            self.committed_at = now;
        }
        if progress.share > 0.0 {
            self.began.get_or_insert((now, progress.share));
        }
        self.progress = progress;
    }

    /// The seconds that it will yet take at its pace so far. If that is not known, it is as many as it has taken.
    pub fn seconds_left(&self, now: Duration) -> f64 {
        match self.began.filter(|&(_, share)| self.progress.share > share) {
            Some((at, share)) => {
                (now - at).as_secs_f64() * (1.0 - self.progress.share) / (self.progress.share - share)
            }
            None => (now - self.dealt_at).as_secs_f64(),
        }
    }
}
