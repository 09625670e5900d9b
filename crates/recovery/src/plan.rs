//! An epoch's plan: who works, from which checkpoint, and where copies go.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use warpsim_balance::Sharing;
use warpsim_catalog::Totals;
use warpsim_catalog::{CheckpointFileId, Commit, CommitDelta, EpochId, Inventory, locate_rows};
use warpsim_model::{Segment, Time};
use warpsim_partition::Partition;

use crate::{Config, HostId, Location, RosterVersion, Token};

/// Hosts whose [stolen time](Config::stolen) differs by less than this many percent are equally good.
const STOLEN_GRAIN: u32 = 4;
/// A host is *contended* if it loses this percentage of its time to other VMs, and this many times what the median host does.
const CONTENDED: (u32, u32) = (10, 4);

/// What some hosts do together, until the next failure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Its name.
    pub epoch: EpochId,
    /// Who made it, and will publish.
    pub leader: HostId,
    /// The roster that it was made for. A member begins only once it has that, or a later one.
    pub roster: RosterVersion,
    /// Who takes part, in the order of the hosts file.
    pub members: Vec<Member>,
    /// The addresses of the guests that take part or hold files.
    pub guests: BTreeMap<HostId, String>,
    /// The checkpoint to load. With none, work begins at zero.
    pub origin: Option<Origin>,
    /// What it may prune in a shared store.
    pub token: Token,
    /// The latest commit whose record can be read.
    pub latest: Option<Commit>,
    /// The time and the totals of the latest commit that a record or etcd tells of.
    pub latest_totals: Option<(Time, Totals)>,
    /// The time of the latest commit that is known of. Nothing earlier may be announced.
    pub floor: Time,
    /// Set when a handler has run away: work without speculation, and stop at a checkpoint of this time.
    pub conservative_until: Option<Time>,
    /// How many times the run has had to go back.
    pub recoveries: u32,
    /// How many times work has been moved, with no failure.
    pub moves: u32,
    /// The hosts that have no work because they are slow.
    pub evicted: Vec<HostId>,
    /// How the work is shared among the members.
    pub sharing: Arc<Sharing>,
}

/// One host's part in a [`Plan`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// Which host.
    pub host: HostId,
    /// Its [`Config::incarnation`].
    pub incarnation: u64,
    /// Where it is.
    pub location: Location,
    /// Whether the roster lists it.
    pub is_listed: bool,
    /// How many workers it runs at once. With none, it is there only to keep copies.
    pub workers: u32,
    /// Its [`Config::stolen`].
    pub stolen: u32,
    /// The other hosts that get a copy of its files. There are none with a shared store.
    pub replicas: Vec<HostId>,
    /// Whether the epoch ends without it: it works, is a replica, or is the [witness](Plan::witness) of a shared store.
    pub is_needed: bool,
}

/// A whole checkpoint, and where to get its files. Only the [keeper](crate::keeper) says where its rows are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// Its record.
    pub commit: Commit,
    /// Its files by rank, each with the hosts that hold it. The shared store is not listed.
    pub files: Vec<(CheckpointFileId, Vec<HostId>)>,
}

/// What one plan passes on to the next, even under another leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    pub recoveries: u32,
    pub moves: u32,
    pub members: usize,
    pub leader: HostId,
}

impl Origin {
    /// The latest recorded checkpoint of which every file is somewhere. The shared store has no host.
    pub(crate) fn latest_whole(inventories: &[(Option<HostId>, &Inventory)]) -> Option<Self> {
        let mut holders: BTreeMap<_, BTreeMap<CheckpointFileId, Vec<HostId>>> = BTreeMap::new();
        let mut commits = BTreeMap::new();
        for (host, inventory) in inventories {
            let whole = inventory.commits.iter().filter(|commit| !commit.is_abridged());
            commits.extend(whole.map(|commit| (commit.checkpoint, commit)));
            for file in &inventory.files {
                holders.entry(file.checkpoint).or_default().entry(*file).or_default().extend(host);
            }
        }
        let pieces = Vec::from_iter(inventories.iter().map(|(host, inventory)| (*host, &inventory.rows[..])));
        commits.into_values().rev().find_map(|commit| {
            let files = Vec::from_iter(holders.remove(&commit.checkpoint)?);
            let count = files.len() as u32;
            let is_whole = (0..).zip(&files).all(|(rank, (file, _))| file.rank == rank && file.of == count);
            (is_whole && locate_rows(&commit.rows, &pieces).is_some())
                .then(|| Self { commit: commit.clone(), files })
        })
    }
}

impl Plan {
    /// A host's part, if it has one.
    pub fn member(&self, host: HostId) -> Option<&Member> {
        self.position(host).map(|position| &self.members[position])
    }

    pub(crate) fn position(&self, host: HostId) -> Option<usize> {
        self.members.binary_search_by_key(&host, |member| member.host).ok()
    }

    /// The members that run workers. Their places here are the ranks of partitions and of files.
    pub fn working(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.workers > 0)
    }

    /// The members that have no work only because the others are enough.
    pub fn spares(&self) -> impl Iterator<Item = HostId> {
        let idle = self.members.iter().filter(|member| member.workers == 0);
        idle.map(|member| member.host).filter(|host| !self.evicted.contains(host))
    }

    /// How many hosts are better left without work, because every round would wait for them. They are a fifth at most.
    pub(crate) fn contended_count(&self) -> usize {
        let mut stolen = Vec::from_iter(self.working().map(|member| member.stolen));
        stolen.sort_unstable();
        let least = stolen
            .get(stolen.len() / 2)
            .map_or(0, |median| median.saturating_mul(CONTENDED.1))
            .max(CONTENDED.0);
        let contended = self.working().filter(|member| member.stolen >= least && member.host != self.leader);
        contended.count().min(stolen.len() / 5)
    }

    /// Leaves work only to the leader and to the others that lose least time to other VMs. If a spare `gives_cores`, its workers go to a
    /// host that works on the same machine. That is only between listed hosts, since a guest counts all of its machine's cores as its own.
    pub(crate) fn set_spares_aside(&mut self, gives_cores: bool) {
        let most_working = self.sharing.most_working.unwrap_or(usize::MAX);
        let mut others = Vec::from_iter(
            self.members.iter_mut().filter(|member| member.workers > 0 && member.host != self.leader),
        );
        others.sort_by_key(|member| member.stolen / STOLEN_GRAIN);
        let spares = others.into_iter().skip(most_working.saturating_sub(1));
        let freed = Vec::from_iter(
            spares.map(|spare| (spare.is_listed, spare.location.machine, std::mem::take(&mut spare.workers))),
        );
        for (_, machine, workers) in freed.into_iter().filter(|&(is_listed, ..)| gives_cores && is_listed) {
            let neighbours = self.members.iter_mut().filter(|member| {
                member.is_listed && member.workers > 0 && member.location.machine == machine
            });
            neighbours
                .min_by_key(|member| member.workers)
                .into_iter()
                .for_each(|heir| heir.workers += workers);
        }
    }

    /// How many spares would add a machine to those that work.
    pub(crate) fn spare_machines(&self) -> usize {
        let is_idle = |machine| self.working().all(|member| member.location.machine != machine);
        self.spares()
            .filter(|&spare| self.member(spare).is_some_and(|spare| is_idle(spare.location.machine)))
            .count()
    }

    /// Which LPs each working member has.
    pub fn partition(&self, layout: &[Segment]) -> Partition {
        self.sharing.partition(layout, &self.workers())
    }

    /// Each working member, and how many workers it has.
    pub(crate) fn workers(&self) -> Vec<(HostId, usize)> {
        self.working().map(|member| (member.host, member.workers as usize)).collect()
    }

    /// The whole record of one of this epoch's commits.
    pub(crate) fn record_of(&self, commit: &CommitDelta) -> Commit {
        commit.after(self.origin.as_ref().map(|origin| &origin.commit))
    }

    /// The time at which work begins.
    pub fn start(&self) -> Time {
        self.origin.as_ref().map_or(Time::ZERO, |origin| origin.commit.time())
    }

    /// The time of the last commit, if its checkpoint is lost. The workers must take one there again.
    pub fn lost(&self) -> Option<Time> {
        (self.floor > self.start()).then_some(self.floor)
    }

    /// The time to stop at. A run that is already past `until` takes its last commit afresh, since nobody
    /// can tell whether that one still has all its copies.
    pub fn stop(&self, until: Option<Time>) -> Option<Time> {
        until.map(|until| until.max(self.floor))
    }

    pub(crate) fn history(&self) -> History {
        let Self { recoveries, moves, leader, .. } = *self;
        History { recoveries, moves, leader, members: self.members.len() }
    }

    /// Whether a host may be running that has no part in it.
    pub(crate) fn may_have_outsiders(&self, config: &Config) -> bool {
        config.votes(self.members.iter().map(|member| member.host)) < config.size
    }

    /// Whether the epoch ends without this host.
    pub fn needs(&self, host: HostId) -> bool {
        self.member(host).is_some_and(|member| member.is_needed)
    }

    /// Why this host can't begin it, if it can't.
    pub(crate) fn flaw(&self, config: &Config) -> Option<String> {
        let members = self.members.iter().map(|member| member.host);
        if !members.clone().is_sorted_by(|a, b| a < b)
            || self.working().all(|member| member.host != self.leader)
        {
            return Some("it is ill-formed".into());
        }
        let replicas = self.members.iter().flat_map(|member| &member.replicas);
        let holders = self.origin.iter().flat_map(|origin| &origin.files).flat_map(|(_, hosts)| hosts);
        let mut named = members.chain(replicas.chain(holders).copied());
        let unknown =
            named.find(|host| !config.locations.contains_key(host) && !self.guests.contains_key(host))?;
        Some(format!("it names {unknown}, which is not on the roster"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The workers of the only host that works, of two on one machine with four each.
    fn workers_of_leader(are_listed: [bool; 2]) -> u32 {
        let member = |(host, is_listed)| Member {
            host: HostId(host),
            incarnation: 0,
            location: Location { machine: HostId(0), rack: None },
            is_listed,
            workers: 4,
            stolen: 0,
            replicas: Vec::new(),
            is_needed: true,
        };
        let (epoch, roster, guests, origin, token, latest, latest_totals) = Default::default();
        let (floor, conservative_until, recoveries, moves, evicted) = Default::default();
        let mut plan = Plan {
            leader: HostId(0),
            members: (0..).zip(are_listed).map(member).collect(),
            sharing: Sharing::among(1, Default::default()).into(),
            epoch,
            roster,
            guests,
            origin,
            token,
            latest,
            latest_totals,
            floor,
            conservative_until,
            recoveries,
            moves,
            evicted,
        };
        plan.set_spares_aside(true);
        plan.working().map(|member| member.workers).sum()
    }

    #[test]
    fn only_listed_hosts_give_and_take_the_cores_of_spares() {
        assert_eq!([[true, true], [true, false], [false, true]].map(workers_of_leader), [8, 4, 4]);
    }
}
