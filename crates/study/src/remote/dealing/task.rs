//! A run that has been dealt, and its attempts: one, or two in a [race](super::races). All times are on the board's clock.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::thread::Thread;
use std::time::Duration;

use warpsim_model::Time;
use warpsim_runtime::Job;

use crate::child::ChildProgress;
use crate::point::Demand;
use crate::remote::protocol::{Assignment, Ending, Keeper};
use crate::scheduler::Resources;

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
    /// Whether its files are on their way.
    pub is_arriving: bool,
    /// The copies that it was given to start from, and whether a keeper has since been asked for one that it did not get.
    pub given: Vec<(Time, Keeper)>,
    pub has_called_in: bool,
}

/// How its races have gone.
#[derive(Default)]
pub(super) struct Racing {
    /// When it was last looked at, and how far each attempt was. A challenger is first looked at once it has made a step.
    pub last_look: Option<(Duration, [Time; 2])>,
    pub races: u32,
    pub ended_at: Duration,
}

/// Where a run has failed, and how many of those machines were sound.
pub(super) struct Failures {
    pub hosts: BTreeSet<usize>,
    pub sound: usize,
    pub since: Duration,
}

/// How a run has fared on machines that were lost under it.
#[derive(Default)]
pub(super) struct Losses {
    /// The latest checkpoint that any attempt has reported.
    pub furthest: Time,
    /// How many machines it has lost since, and when the first.
    pub count: u32,
    pub since: Duration,
    /// Those of them that have not called since. It may be that only their links broke.
    pub away: BTreeSet<usize>,
}

/// How far the copying of its checkpoints has got.
#[derive(Default)]
pub(super) struct Copying {
    /// The machine that is making a copy, and when the checkpoint was taken.
    pub under_way: Option<(usize, Duration)>,
    /// When that of the last copy was.
    pub taken_at: Option<Duration>,
    /// When that copy was done.
    pub ended_at: Option<Duration>,
    pub not_before: Duration,
    pub bytes: Option<u64>,
    /// Whether the next is to be made at once, as before a race.
    pub is_urgent: bool,
}

impl Copying {
    /// Whether the last has just reached no shelf.
    pub fn has_failed(&self, now: Duration) -> bool {
        now < self.not_before
    }

    /// Takes note that a machine no longer has the run.
    pub fn forget(&mut self, host: usize) {
        self.under_way.take_if(|(copier, _)| *copier == host);
    }
}

impl Task {
    pub fn may_be_challenged(&self) -> bool {
        self.attempts.len() == 1 && !self.is_preempted
    }

    /// The attempt that is furthest on.
    pub fn leader(&self) -> Option<&Attempt> {
        self.attempts.iter().rev().max_by_key(|attempt| attempt.progress.time)
    }
}

impl Attempt {
    pub fn new(number: u64, host: usize, resources: Resources, now: Duration) -> Self {
        let (progress, began, is_arriving, given, has_called_in) = Default::default();
        Self {
            number,
            host,
            resources,
            dealt_at: now,
            progress,
            began,
            committed_at: now,
            is_arriving,
            given,
            has_called_in,
        }
    }

    pub fn note(&mut self, progress: ChildProgress, now: Duration) {
        if progress.committed != self.progress.committed {
            self.committed_at = now;
        }
        if progress.share > 0.0 {
            self.began.get_or_insert((now, progress.share));
        }
        let time = self.progress.time.max(progress.time);
        self.progress = progress;
        self.progress.time = time;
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
