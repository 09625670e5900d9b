//! What hosts have told a leader of the run's past. It may need the word of all, and some may keep coming and going, so that
//! they are never there together.
//!
//! The word of a host that has left stays good while most hosts have been followers since before it spoke. Every commit
//! that it may have recorded since then was recorded by one of those too, which has not restarted.

use std::collections::BTreeMap;
use std::time::Duration;

use warpsim_catalog::RunId;
use warpsim_model::Time;

use crate::attendance::Attendance;
use crate::context::Context;
use crate::followers::Followers;
use crate::host_names::name_some;
use crate::message::Status;
use crate::past::{Knowledge, Memory};
use crate::{Config, HostId, timeouts};

/// Why there is no answer yet.
pub(crate) enum Holdup {
    /// One is on its way.
    Pending,
    /// What must happen first, in words for the user.
    Until(String),
}

#[derive(Default)]
pub(super) struct Witnesses(BTreeMap<HostId, Word>);

struct Word {
    at: Duration,
    floor: Time,
    knowledge: Knowledge,
    take_over_age: Option<Duration>,
    commit_age: Option<Duration>,
}

/// Some voters whose word is good.
#[derive(Default)]
pub(crate) struct Heard<'w> {
    pub hosts: BTreeMap<HostId, &'w Knowledge>,
    /// The latest commit that any of them knows of, unless it is a member. The plan has the members' own.
    pub floor: Time,
    /// What they remember together.
    pub memory: Memory,
    /// If they are all that can be heard: for how long any has had `--take-over`, with no commit since.
    pub take_over_age: Option<Duration>,
}

impl Witnesses {
    pub fn note(&mut self, now: Duration, host: HostId, status: &Status) {
        let Status { floor, take_over_age, commit_age, .. } = *status;
        self.0.insert(
            host,
            Word { at: now, floor, take_over_age, commit_age, knowledge: status.knowledge.clone() },
        );
    }

    /// The hosts that count in the epoch, and with `outsiders`, all other hosts whose word is good. What any listed one remembers counts
    /// in either case.
    pub fn heard(
        &self,
        attendance: &Attendance,
        outsiders: bool,
        followers: &Followers,
        cx: &Context,
    ) -> Heard<'_> {
        let mut arrivals =
            Vec::from_iter(cx.config.hosts().filter_map(|host| Some(followers.get(&host)?.arrived)));
        arrivals.sort_unstable();
        let steady_since = arrivals.get(cx.config.host_count() / 2);
        let good = self.0.iter().filter(|(host, word)| {
            followers.contains_key(host) || steady_since.is_some_and(|&since| word.at > since)
        });
        let listed =
            good.clone().filter(|(host, _)| cx.config.roster.voters.contains(host)).map(|(_, word)| word);
        let mut memory = Memory::of_all(listed.clone().map(|word| &word.knowledge.memory));
        if let Some((run, commit)) = cx.me.voter.knowledge.synced.zip(cx.me.last_commit) {
            memory.note_commit(run, commit.time);
        }
        let is_outsider = |host: &HostId| !attendance.counts(*host);
        let counted = good.filter(|(host, _)| outsiders || !is_outsider(host));
        let floors = counted
            .clone()
            .map(|(host, word)| if is_outsider(host) { word.floor } else { word.knowledge.launchers_commit });
        // The flag gives up only what was committed before it was given, so the next commit uses it up.
        let age = |word: &Word, then: Option<Duration>| Some(then? + (cx.now - word.at));
        let commit_age =
            self.0.values().filter_map(|word| age(word, word.commit_age)).min().unwrap_or(Duration::MAX);
        let take_overs = listed.filter_map(|word| age(word, word.take_over_age));
        let counted = counted.filter(|(host, _)| cx.config.is_voter(**host));
        Heard {
            take_over_age: take_overs.filter(|&age| outsiders && age < commit_age).max(),
            floor: floors.max().unwrap_or_default(),
            hosts: counted.map(|(&host, word)| (host, &word.knowledge)).collect(),
            memory,
        }
    }
}

impl Heard<'_> {
    pub fn are_all(&self, config: &Config) -> bool {
        self.hosts.len() == config.host_count()
    }

    /// Whether most of the listed hosts have caught up in this run, and have not restarted since.
    pub fn have_most_caught_up(&self, run: RunId, config: &Config) -> bool {
        config.is_majority(self.hosts.values().filter(|it| it.caught_up.contains(&run)).count())
    }

    /// Those that have synced this id.
    pub fn that_have_synced(&self, run: RunId) -> Self {
        let hosts = self.hosts.iter().filter(|(_, it)| it.synced == Some(run));
        Self {
            hosts: hosts.map(|(&host, &it)| (host, it)).collect(),
            take_over_age: self.take_over_age,
            ..Self::default()
        }
    }

    /// The listed hosts that a run which has just started has yet to hear. Any authority may have been rolled back, or be new to
    /// the run, so any of them may know of a later commit. A few hosts that have outlived the last start do not make up for them.
    pub fn unheard_at_start(&self, listeners: usize, config: &Config) -> Vec<HostId> {
        let is_starting = self.count_listened() * 2 < listeners;
        config.hosts().filter(|host| is_starting && !self.hosts.contains_key(host)).collect()
    }

    fn count_listened(&self) -> usize {
        self.hosts.values().filter(|it| it.has_listened).count()
    }

    /// Gives those their time. If the run's age is that of an earlier start, it counts from when this leader `began` to wait.
    pub fn check_listened(&self, unheard: &[HostId], began: Duration, cx: &Context) -> Result<(), Holdup> {
        let waited = if self.count_listened() == 0 { cx.out.age } else { cx.now - began };
        if unheard.is_empty()
            || waited >= timeouts::LISTENING
            || self.take_over_age >= Some(timeouts::TAKE_OVER)
        {
            return Ok(());
        }
        let (names, limit) = (name_some(unheard), timeouts::LISTENING.as_secs());
        Err(Holdup::Until(format!(
            "all listed hosts have answered, or have had {limit} s to ({names} may know of a later commit)"
        )))
    }

    /// Lets `--take-over` end a wait, once hosts that are merely slow have had their time.
    pub fn unless_taken_over(&self, wait: Result<(), String>, cx: &Context) -> Result<(), Holdup> {
        let Err(what) = wait else { return Ok(()) };
        if self.take_over_age.is_none() {
            let advice = "or --take-over is given, which gives up any commit that is out of sight";
            Err(Holdup::Until(format!("{what}, {advice}")))
        } else if self.are_all(cx.config) || self.take_over_age >= Some(timeouts::TAKE_OVER) {
            Ok(())
        } else {
            let limit = timeouts::TAKE_OVER.as_secs();
            Err(Holdup::Until(format!("all hosts are here, or --take-over has waited {limit} s for them")))
        }
    }
}
