//! The promises, checked against all that hosts announce.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use warpsim_engine::Totals;
use warpsim_model::Time;
use warpsim_recovery::{Announcement, CheckpointId, Commit, HostId, Plan, Round};

#[derive(Default)]
pub struct Promises {
    pub seed: u64,
    pub hosts: usize,
    /// The latest commit that anyone has announced.
    pub announced: Time,
    pub plans: Vec<Arc<Plan>>,
    /// Who has synced each parcel.
    pub synced: BTreeMap<(CheckpointId, u32), BTreeSet<HostId>>,
    /// Who has synced each commit's record.
    pub recorded: BTreeMap<CheckpointId, BTreeSet<HostId>>,
    /// Whether the run has ended at the time that it was to stop at.
    pub has_stopped: bool,
    /// Set when every host that could have known of a commit has lost its memory or is away.
    pub amnesia: bool,
    by_host: BTreeMap<HostId, Time>,
    /// What had been announced when each roll call began.
    floors: BTreeMap<Round, Time>,
    /// The latest commit that was announced in each epoch.
    by_epoch: BTreeMap<Round, Time>,
}

/// Each rank has one event and rank 0 has the rest, so the sum is right only if all are counted once.
pub fn totals(time: Time, rank: u32, of: u32) -> Totals {
    Totals { real: if rank == 0 { time.0 + 100 - u64::from(of - 1) } else { 1 }, ..Totals::default() }
}

impl Promises {
    pub fn roll_called(&mut self, round: Round) {
        self.floors.entry(round).or_insert(self.announced);
    }

    /// The latest commit announced so far in this epoch or in one before it. Later ones can't count:
    /// a host may be paused with a line half printed, and be left out of them.
    fn announced_up_to(&self, plan: &Plan) -> Time {
        let earlier = self.plans.iter().take_while(|other| other.round != plan.round && !self.amnesia);
        let rounds = earlier.map(|other| other.round).chain([plan.round]);
        rounds.filter_map(|round| self.by_epoch.get(&round).copied()).max().unwrap_or(Time::ZERO)
    }

    fn check_copies(&self, commit: &Commit) {
        let (seed, time) = (self.seed, commit.time());
        let plan = self.plans.iter().find(|plan| plan.round == commit.checkpoint.round).unwrap();
        for rank in 0..plan.crews().count() as u32 {
            let copies = self.synced.get(&(commit.checkpoint, rank)).map_or(0, BTreeSet::len);
            assert!(copies >= self.hosts.min(3), "seed {seed}: {time} has {copies} copies");
        }
    }

    /// The commit that a run stops at is as durable as any, but may be announced again and again.
    pub fn check_stop(&mut self, commit: Commit, until: Option<Time>) {
        let (seed, time) = (self.seed, commit.time());
        assert_eq!(Some(time), until.map(|until| until.max(self.announced)), "seed {seed}");
        assert_eq!(commit.totals, totals(time, 0, 1), "seed {seed}: wrong totals");
        self.check_copies(&commit);
        let records = self.recorded.get(&commit.checkpoint).map_or(0, BTreeSet::len);
        assert!(records >= self.hosts.min(3), "seed {seed}: {time} has {records} records");
        self.announced = time;
    }

    pub fn check(&mut self, host: HostId, plan: &Plan, announcement: &Announcement) {
        let seed = self.seed;
        let floor = if self.amnesia { Time::ZERO } else { self.floors[&plan.round] };
        match *announcement {
            Announcement::Commit(ref commit) => {
                let time = commit.time();
                assert_eq!(commit.totals, totals(time, 0, 1), "seed {seed}: wrong totals");
                assert!(time > floor, "seed {seed}: {host} announced {time} after {floor} was");
                let before = self.by_host.insert(host, time);
                assert!(self.amnesia || before < Some(time), "seed {seed}: {host} went back to {time}");
                self.check_copies(commit);
                self.announced = self.announced.max(time);
                let latest = self.by_epoch.entry(plan.round).or_default();
                *latest = time.max(*latest);
            }
            Announcement::Resumed(time) => {
                let floor = floor.max(self.announced_up_to(plan));
                assert!(time >= floor, "seed {seed}: {host} resumed from {time} after {floor} was announced");
            }
            _ => {}
        }
    }
}
