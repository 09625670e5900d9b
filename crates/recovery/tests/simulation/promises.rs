//! The promises, checked against all that hosts announce.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::Totals;
use warpsim_catalog::{CheckpointId, CommitDelta, EpochId};
use warpsim_model::Time;
use warpsim_recovery::{Announcement, HostId, Location, Plan, RunState};

#[derive(Default)]
pub struct Promises {
    pub locations: Vec<Location>,
    /// The hosts that the run does not count on for copies.
    pub unlisted: BTreeSet<HostId>,
    pub has_store: bool,
    /// The latest commit that anyone has announced, and when.
    pub announced: Time,
    pub announced_at: Duration,
    /// The latest that another start of the run has announced, on other machines.
    pub elsewhere: Time,
    pub plans: Vec<Arc<Plan>>,
    pub notices: Vec<String>,
    /// Who has synced each file, by rank, and each record. The shared store has no host.
    pub files: BTreeMap<(CheckpointId, u32), BTreeSet<Option<HostId>>>,
    pub records: BTreeMap<CheckpointId, BTreeSet<Option<HostId>>>,
    /// Whether the run has ended at the time that it was to stop at.
    pub has_stopped: bool,
    /// The checkpoints that etcd has accepted, each with its manifest.
    accepted: BTreeMap<CheckpointId, Vec<Vec<HostId>>>,
    /// Those whose copies have been checked, as the first host announced them.
    pub checked: BTreeSet<CheckpointId>,
    by_host: BTreeMap<HostId, Time>,
    /// The latest commit that was announced in each epoch.
    by_epoch: BTreeMap<EpochId, Time>,
    /// What had been announced when each view change began.
    floors: BTreeMap<EpochId, Time>,
}

/// Each rank has one event and rank 0 has the rest, so the sum is right only if all are counted once.
pub fn totals(time: Time, rank: u32, of: u32) -> Totals {
    Totals { real: if rank == 0 { time.0 + 1000 - u64::from(of - 1) } else { 1 }, ..Totals::default() }
}

impl Promises {
    pub fn note_view_change(&mut self, epoch: EpochId) {
        self.floors.entry(epoch).or_insert(self.announced);
    }

    /// Forgets what has been announced, and returns the last of it.
    pub fn begin_another_run(&mut self) -> Time {
        (self.by_host, self.by_epoch, self.floors) = Default::default();
        std::mem::take(&mut self.announced)
    }

    fn plan_of(&self, epoch: EpochId) -> Arc<Plan> {
        self.plans.iter().rfind(|plan| plan.epoch == epoch).unwrap().clone()
    }

    /// Whatever etcd accepts is about to be announced, so it must not be behind anything that has been.
    pub fn note_etcd(&mut self, state: &RunState) {
        let Some(commit) = &state.commit else { return };
        if self.accepted.insert(commit.checkpoint, state.manifest.clone()).is_none() {
            assert!(commit.time() >= self.announced, "etcd took {} after {}", commit.time(), self.announced);
        }
    }

    /// Each commit is later than those before it. Only the one that a run stops at may be announced again.
    pub fn check_commit_line(
        &mut self,
        now: Duration,
        host: HostId,
        commit: &CommitDelta,
        until: Option<Time>,
    ) {
        let (time, epoch) = (commit.time(), commit.checkpoint.epoch);
        let floor = self.floors[&epoch].max(self.by_host.insert(host, time).unwrap_or_default());
        let may_repeat = until.is_some_and(|until| time >= until);
        assert!(time > floor || time == floor && may_repeat, "{host} announced {time} after {floor}");
        let leads = self.plans.iter().any(|plan| plan.epoch == epoch && plan.leader == host);
        assert!(!leads || time >= self.elsewhere, "{host} printed {time} after {}", self.elsewhere);
        let latest = self.by_epoch.entry(epoch).or_default();
        *latest = time.max(*latest);
        if time > self.announced {
            (self.announced, self.announced_at) = (time, now);
        }
    }

    /// Holds a line against all that any host has printed.
    pub fn check_not_late(&self, host: HostId, time: Time) {
        let latest = self.announced.max(self.elsewhere);
        assert!(time >= latest, "{host} printed {time} after {latest}");
    }

    /// Takes any other announcement, from a host that may be working in an epoch.
    pub fn check_line(&mut self, host: HostId, epoch: Option<EpochId>, announcement: Announcement) {
        match announcement {
            Announcement::Resumed(time) => {
                let (epoch, own) = (epoch.expect("it works"), self.by_host.get(&host).copied());
                let floor = self.floors[&epoch].max(self.announced_up_to(epoch)).max(own.unwrap_or_default());
                assert!(time >= floor, "{host} resumed from {time} after {floor} was announced");
            }
            Announcement::Notice(text) => self.notices.push(text),
            Announcement::Moving(why) => self.notices.push(format!("{why:?}")),
            _ => {}
        }
    }

    /// The latest commit announced so far in this epoch or in one before it. Later epochs can't count: a host
    /// may be paused just before it prints a line, and be left out of them.
    fn announced_up_to(&self, epoch: EpochId) -> Time {
        let earlier = self.plans.iter().map(|plan| plan.epoch).take_while(|&other| other != epoch);
        earlier
            .chain([epoch])
            .filter_map(|epoch| self.by_epoch.get(&epoch).copied())
            .max()
            .unwrap_or_default()
    }

    /// A checkpoint that has all its copies and records by now may have been committed, though its line comes after the edit.
    pub fn before_edit(&mut self) {
        let has_copies = |id: CheckpointId| {
            (0..self.plan_of(id.epoch).working().count() as u32)
                .all(|rank| self.is_durable(self.files.get(&(id, rank))))
        };
        let durable =
            self.records.iter().filter(|&(&id, holders)| self.is_durable(Some(holders)) && has_copies(id));
        let durable = Vec::from_iter(durable.map(|(&id, _)| id));
        self.checked.extend(durable);
    }

    pub fn check_commit(&mut self, commit: &CommitDelta, has_etcd: bool) {
        let (id, time) = (commit.checkpoint, commit.time());
        assert_eq!(commit.totals, totals(time, 0, 1), "wrong totals at {time}");
        assert!(!has_etcd || self.accepted.contains_key(&id), "etcd never took {time}");
        if !self.checked.insert(id) {
            return;
        }
        let plan = self.plan_of(id.epoch);
        for rank in 0..plan.working().count() {
            let holders = self.files.get(&(id, rank as u32));
            assert!(self.is_durable(holders), "a file of {time} is only on {holders:?}");
            let mut listed =
                self.accepted.get(&id).and_then(|manifest| manifest.get(rank)).into_iter().flatten();
            assert!(
                listed.all(|host| holders.unwrap().contains(&Some(*host))),
                "the manifest of {time} is wrong"
            );
        }
        assert!(
            self.is_durable(self.records.get(&id)),
            "{time} is only recorded on {:?}",
            self.records.get(&id)
        );
    }

    /// In the store, or else far enough apart on listed hosts.
    pub fn is_durable(&self, holders: Option<&BTreeSet<Option<HostId>>>) -> bool {
        let listed = (0..self.locations.len() as u32).map(HostId).filter(|it| !self.unlisted.contains(it));
        holders.is_some_and(|holders| match self.has_store {
            true => holders.contains(&None),
            false => self.is_spread_among(holders, &listed.collect()),
        })
    }

    /// On three machines of these hosts in two racks, as far as they have this many.
    pub fn is_spread_among(&self, holders: &BTreeSet<Option<HostId>>, hosts: &BTreeSet<HostId>) -> bool {
        let held = hosts.iter().filter(|&&host| holders.contains(&Some(host)));
        let held = Vec::from_iter(held.map(|host| self.locations[host.index()]));
        let all = Vec::from_iter(hosts.iter().map(|host| self.locations[host.index()]));
        let spans = |part: fn(&Location) -> Option<HostId>, least: usize| {
            let count = |locations: &[Location]| BTreeSet::from_iter(locations.iter().map(part)).len();
            count(&held) >= count(&all).min(least)
        };
        held.len() >= all.len().min(3) && spans(|at| Some(at.machine), 3) && spans(|at| at.rack, 2)
    }
}
