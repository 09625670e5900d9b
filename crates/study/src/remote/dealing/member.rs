//! What a study knows of one machine.

use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::console::warn;
use crate::point::Demand;
use crate::remote::protocol::{Keeper, Order, RunName};
use crate::remote::wire::Wire;
use crate::scheduler::{Resources, Scheduler};

/// A machine that is silent for this long is given up. That doubles each time until it finishes a run, since a slow
/// machine must get on in the end.
const SILENCE: Duration = Duration::from_secs(15);
/// After a failure it gets no run for a while, if others are sound. That doubles, from the first of these to the second.
const RESTS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(60)];

#[derive(Default)]
pub(super) struct Member {
    /// For the user.
    pub name: String,
    /// For as long as it answers.
    pub link: Option<Link>,
    /// When it last did, on the board's clock.
    pub heard: Duration,
    pub has_ever_answered: bool,
    pub has_another_build: bool,
    pub failed_logins: u32,
    pub has_finished_a_run: bool,
    /// How many runs have failed there, and how often it has fallen silent, since it last finished one.
    failures: u32,
    silences: u32,
    rests_until: Duration,
    /// The last thing that the user was told of it, which is not repeated.
    notice: String,
}

pub(super) struct Link {
    pub wire: Arc<Wire>,
    pub scheduler: Scheduler,
    /// When it began.
    pub since: Duration,
    /// The runs that take its cores: those that it was dealt, and those that it has gone on with by itself.
    pub runs: HashMap<RunName, Resources>,
    /// The runs that have a folder there.
    pub folders: BTreeSet<RunName>,
    /// Those that another study has dealt it.
    pub foreign: Vec<RunName>,
    /// Where other machines reach its shelf.
    pub shelf: Option<Keeper>,
    /// Members that have the same one fail together.
    pub machine: Site,
    pub is_leaving: bool,
    /// Whether its messages wait for the study's disk, which is no silence of its own.
    pub awaits_disk: bool,
}

#[derive(Clone, PartialEq)]
pub(super) enum Site {
    Listed(String),
    At(IpAddr),
    /// Each that joins from the study's own machine counts by itself, as a trial on one machine needs.
    Own(usize),
}

impl Link {
    pub fn free_cores(&self) -> usize {
        self.scheduler.all.cores.saturating_sub(self.runs.values().map(|run| run.cores).sum())
    }

    /// Whether a run would be within its limits, if it had the machine to itself.
    pub fn can_hold(&self, demand: Demand) -> bool {
        self.scheduler.fit_demand(demand, 1, &[]).is_some_and(|it| it.times_in(self.scheduler.all) > 0)
    }

    /// What a run gets there, if it fits. It is one of so many that the machine may expect.
    pub fn fit(&self, demand: Demand, share: usize) -> Option<Resources> {
        let taken = || Vec::from_iter(self.runs.values().copied());
        (!self.is_leaving && self.free_cores() > 0)
            .then(|| self.scheduler.fit_demand(demand, share, &taken()))?
    }
}

impl Member {
    pub fn named(name: String) -> Self {
        Self { name, ..Self::default() }
    }

    pub fn send(&self, order: &Order) {
        self.link.iter().for_each(|link| link.wire.send(order));
    }

    /// Whether the last run that ended there failed.
    pub fn is_suspect(&self) -> bool {
        self.failures > 0
    }

    pub fn is_resting(&self, now: Duration) -> bool {
        now < self.rests_until
    }

    pub fn longest_silence(&self) -> Duration {
        SILENCE * (1 << self.silences.min(8))
    }

    pub fn note_silence(&mut self) {
        self.silences += 1;
    }

    pub fn note_failure(&mut self, now: Duration, may_rest: bool) {
        if may_rest {
            self.rests_until = now + RESTS[1].min(RESTS[0] * (1 << self.failures.min(16)));
        }
        self.failures += 1;
    }

    /// A machine that has finished a run is treated like one that has never failed.
    pub fn note_success(&mut self) {
        (self.failures, self.silences, self.has_finished_a_run) = (0, 0, true);
        self.notice.clear();
    }

    pub fn note_answer(&mut self) {
        self.has_ever_answered = true;
        if !self.notice.is_empty() {
            self.tell(format!("{} answers now", self.name));
        }
    }

    pub fn tell(&mut self, notice: String) {
        if notice != self.notice {
            warn(&notice);
            self.notice = notice;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_finishes_a_run_is_given_up_as_soon_as_at_first() {
        let mut member = Member { silences: 2, ..Member::default() };
        assert_eq!(member.longest_silence(), 4 * SILENCE);
        member.note_success();
        assert_eq!(member.longest_silence(), SILENCE);
    }
}
