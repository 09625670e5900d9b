//! Whether a run or its machine is to blame for a failure. A machine may be, as when its disk is full, so the run is tried on
//! others first.

use std::collections::BTreeSet;
use std::time::Duration;

use miette::miette;

use super::board::Board;
use super::member::{Link, Member};
use super::settings::LONGEST_OUTAGE;
use super::task::Failures;
use crate::child::Setback;
use crate::console::warn;
use crate::failure::Failure;
use crate::remote::protocol::RunName;

/// A run has failed once it has done so on all machines, or on this many sound ones.
const SOUND_HOSTS_TRIED: usize = 3;
/// Or on this many, if every machine has just failed a run.
const SUSPECTS_TRIED: usize = 10;
/// A run may be what kills its machines, as by its memory. Once it has lost the first of these numbers of them with no new
/// checkpoint, it gets a steady machine to itself, and with the second it has failed.
const LOSSES: [u32; 2] = [3, 10];
/// A machine is steady if it has answered for this long, or since before those losses.
const STEADY: Duration = Duration::from_secs(30);

impl Board {
    /// Whether a machine on which a run has not failed passes a `test`.
    fn any_untried(&self, failures: &Failures, test: impl Fn(&Member) -> bool) -> bool {
        self.members.iter().enumerate().any(|(host, member)| test(member) && !failures.hosts.contains(&host))
    }

    /// Whether such a machine answers, or may yet come back or join.
    pub fn has_untried(&self, failures: &Failures) -> bool {
        let is_recent = |time: Duration| self.now - time < LONGEST_OUTAGE;
        self.settings.is_listening && is_recent(failures.since)
            || self
                .any_untried(failures, |it| it.link.is_some() || !it.has_another_build && is_recent(it.heard))
    }

    /// Whether a run has failed on all machines that take runs now, and waits for another, or waits for its copy. Other runs may go before it.
    pub fn awaits_a_host(&self, run: &RunName) -> bool {
        self.awaits_a_keeper(run)
            || self.failures.get(run).is_some_and(|failures| {
                !self.any_untried(failures, |it| it.link.is_some() && !it.is_resting(self.now))
                    && self.has_untried(failures)
            })
    }

    /// Whether the study has had room for a run's files, and other runs take some of it now.
    pub fn may_have_room_soon(&self) -> bool {
        self.tasks.len() > 1 && self.members.iter().any(|member| member.has_finished_a_run)
    }

    pub fn is_under_suspicion(&self, run: &RunName) -> bool {
        self.losses.get(run).is_some_and(|losses| losses.count >= LOSSES[0])
    }

    /// Whether a run that is under suspicion must keep off a machine, since that may be what keeps failing.
    pub fn is_too_unsteady(&self, link: &Link, run: &RunName) -> bool {
        let Some(losses) = self.losses.get(run).filter(|_| self.is_under_suspicion(run)) else {
            return false;
        };
        let is_steady = |link: &Link| link.since < losses.since || self.now - link.since > STEADY;
        !is_steady(link) && self.links().any(|(_, other)| is_steady(other) && !other.is_leaving)
    }

    /// For a run whose last attempt was lost with its machine.
    pub fn note_loss(&mut self, run: &RunName, host: usize) {
        let losses = self.losses.entry(run.clone()).or_default();
        if losses.count == 0 {
            losses.since = self.now;
        }
        losses.count += 1;
        losses.away.insert(host);
    }

    /// A machine that calls again was not lost for the runs that it is still `computing`. For one that it has finished the
    /// loss counts, or a link that can't carry its files would be tried for ever.
    pub fn note_return(&mut self, host: usize, computing: &[RunName]) {
        for (run, losses) in &mut self.losses {
            losses.count -= u32::from(losses.away.remove(&host) && computing.contains(run));
        }
    }

    /// What becomes of a run after such a loss.
    pub fn judge_loss(&self, run: &RunName) -> Setback {
        match self.losses.get(run).map_or(0, |losses| losses.count) {
            count if count >= LOSSES[1] => Setback::Failed(format!(
                "its machine was lost {count} times in a row before the run got any further; it may need more memory than they have"
            )),
            count if count >= LOSSES[0] => Setback::KeepsLosingHosts,
            _ => Setback::HostFailed,
        }
    }

    pub fn judge_failure(&mut self, run: &RunName, host: usize, why: &str) -> Setback {
        let others = || self.links().filter(|link| link.0 != host).map(|(other, _)| &self.members[other]);
        let (member, is_any_sound) = (&self.members[host], others().any(|other| !other.is_suspect()));
        // Among a thousand machines, three new ones may well be unfit.
        let is_proven = member.has_finished_a_run || !others().any(|other| other.has_finished_a_run);
        let is_short = Failure::Other(miette!("{why}")).shortage().is_some()
            || member
                .link
                .as_ref()
                .zip(self.tasks.get(run))
                .is_some_and(|(link, it)| !link.can_hold(it.demand));
        let (was_suspect, name) = (member.is_suspect(), member.name.clone());
        self.members[host].note_failure(self.now, is_any_sound);
        let first = Failures { hosts: BTreeSet::new(), sound: 0, since: self.now };
        let mut failures = self.failures.remove(run).unwrap_or(first);
        failures.sound += usize::from(failures.hosts.insert(host) && !was_suspect && is_proven && !is_short);
        if failures.sound >= SOUND_HOSTS_TRIED
            || failures.hosts.len() >= SUSPECTS_TRIED && !is_any_sound
            || !self.has_untried(&failures)
        {
            return Setback::Failed(format!("on {name}: {why}"));
        }
        self.failures.insert(run.clone(), failures);
        if !was_suspect {
            warn(&format!("A run failed on {name}, and is tried elsewhere: {why}"));
        }
        Setback::HostFailed
    }
}
