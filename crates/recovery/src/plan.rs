//! An epoch's plan: who works, from which checkpoint, and where copies go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use warpsim_engine::Profile;
use warpsim_engine::partition::{Partition, Shape};
use warpsim_model::{Segment, Time};

use crate::{Commit, Config, Epoch, HostId, Label, PieceLocation, Stock, locate_rows};

/// On how many machines a parcel is kept.
pub(crate) const COPIES: usize = 3;

/// Names one roll call, and the epoch that comes of it. Unlike an [`Epoch`], it is unique even
/// among hosts that can't hear each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Round(pub u64);

/// What some hosts do together, until the next failure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Its name.
    pub round: Round,
    /// Its number.
    pub epoch: Epoch,
    /// The run's name.
    pub run: Round,
    /// Who made it, and will publish.
    pub leader: HostId,
    /// Who takes part, by rank.
    pub members: Vec<Share>,
    /// Whether the members are sure to know of every announced commit, which announcing more needs.
    pub quorate: bool,
    /// Whether no commit can have been announced, or be now, without a member's knowing. A quorum is, and
    /// so is half of the hosts, if they have caught up.
    pub is_informed: bool,
    /// Whether every member has just started, or has only worked in such plans, with no quorum.
    pub is_cold: bool,
    /// The checkpoint to load; with none, work begins at zero.
    pub origin: Option<Origin>,
    /// The latest commit that any member can read.
    pub latest: Option<Commit>,
    /// The time of the last commit, which is past `latest` if its records are damaged. Only later ones are news.
    pub recorded: Time,
    /// Set when a handler has run away.
    pub caution: Option<Caution>,
    /// How many times the run has had to go back.
    pub recoveries: u32,
    /// How many times work has been moved, with no failure.
    pub moves: u32,
    /// The hosts that have no work because they are slow.
    pub relieved: Vec<HostId>,
    /// The measured load to divide the LPs by, in place of the model's own weights.
    pub profile: Option<Arc<Profile>>,
}

/// One host's part in a [`Plan`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    /// Which host.
    pub host: HostId,
    /// The first host on its machine.
    pub machine: HostId,
    /// How many workers it runs. With none, it is there only for the quorum and the copies.
    pub workers: u32,
}

/// A whole checkpoint, and where to get it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// Its record.
    pub commit: Commit,
    /// Its parcels by rank, each with those who hold it. The shared store is not listed.
    pub parcels: Vec<(Label, Vec<HostId>)>,
    /// Where the pieces are that its record lists.
    pub rows: Vec<PieceLocation>,
}

/// Work without speculation, and stop at a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caution {
    /// The checkpoint's time. No event at or after it may run.
    pub until: Time,
}

impl Origin {
    /// The latest recorded checkpoint of which every parcel and every piece is somewhere.
    pub(crate) fn latest_whole(stocks: &[(Option<HostId>, &Stock)]) -> Option<Self> {
        let mut holders: BTreeMap<_, BTreeMap<Label, Vec<HostId>>> = BTreeMap::new();
        let mut commits = BTreeMap::new();
        for (host, stock) in stocks {
            commits.extend(stock.commits.iter().map(|commit| (commit.checkpoint, commit)));
            for label in &stock.parcels {
                holders.entry(label.checkpoint).or_default().entry(*label).or_default().extend(host);
            }
        }
        let pieces = Vec::from_iter(stocks.iter().map(|(host, stock)| (*host, stock.rows.as_slice())));
        commits.into_values().rev().find_map(|commit| {
            let parcels: Vec<_> = holders.remove(&commit.checkpoint)?.into_iter().collect();
            let count = parcels.len() as u32;
            let whole = (0..).zip(&parcels).all(|(rank, (label, _))| label.rank == rank && label.of == count);
            let rows = locate_rows(&commit.rows, &pieces)?;
            whole.then_some(Self { commit: commit.clone(), parcels, rows })
        })
    }
}

impl Plan {
    /// A host's place among the members.
    pub fn rank_of(&self, host: HostId) -> Option<usize> {
        self.members.binary_search_by_key(&host, |share| share.host).ok()
    }

    /// The members that run workers. Their places here are the ranks of partitions and parcels.
    pub fn crews(&self) -> impl Iterator<Item = &Share> {
        self.members.iter().filter(|share| share.workers > 0)
    }

    /// Which LPs each crew has.
    pub fn partition(&self, layout: &[Segment]) -> Partition {
        match &self.profile {
            Some(profile) => Partition::by_load(layout, &self.shape(), profile),
            None => Partition::new(layout, &self.shape()),
        }
    }

    /// How many workers each crew has.
    pub fn shape(&self) -> Shape {
        Shape { workers: self.crews().map(|share| share.workers as usize).collect() }
    }

    /// Takes the work from the hosts that are `relieved`, and leaves them out altogether if commits can do without.
    pub(crate) fn spare(&mut self, relieved: Vec<HostId>, config: &Config) {
        let slow = |host| relieved.contains(&host);
        self.members.iter_mut().filter(|share| slow(share.host)).for_each(|share| share.workers = 0);
        let mut without = Self { members: self.crews().copied().collect(), ..self.clone() };
        if without.members.len() >= config.majority() && without.may_announce(config) {
            for (_, holders) in without.origin.iter_mut().flat_map(|origin| &mut origin.parcels) {
                if !holders.iter().all(|&holder| slow(holder)) {
                    holders.retain(|&holder| !slow(holder));
                }
            }
            *self = without;
        }
        self.relieved = relieved;
    }

    /// The time at which work begins.
    pub fn start(&self) -> Time {
        self.origin.as_ref().map_or(Time::ZERO, |origin| origin.commit.time())
    }

    /// How many events had happened by then.
    pub fn events_at_start(&self) -> u64 {
        self.origin.as_ref().map_or(0, |origin| origin.commit.totals.events())
    }

    /// The time of the last commit, if its checkpoint or its record is lost. The workers must cut one there.
    pub fn lost(&self) -> Option<Time> {
        (self.recorded > self.start()).then_some(self.recorded)
    }

    /// The time to stop at. A run that is already past `until` takes its last commit afresh, since nobody
    /// can tell whether that one ever had all its copies.
    pub fn stop(&self, until: Option<Time>) -> Option<Time> {
        until.map(|until| until.max(self.recorded))
    }

    /// Whether its commits may be announced: it is a quorum, and its parcels get as many copies as
    /// they would if no host were away.
    pub(crate) fn may_announce(&self, config: &Config) -> bool {
        let here = BTreeSet::from_iter(self.members.iter().map(|share| share.machine));
        let all = BTreeSet::from_iter(&config.machines);
        let has_copies =
            here.len() >= all.len().min(COPIES) && self.members.len() >= config.hosts().min(COPIES);
        self.quorate && (config.shared_store || has_copies)
    }

    /// The others who get a copy of this member's parcels.
    pub fn replicas(&self, host: HostId) -> Vec<HostId> {
        self.further_holders(&[host])
    }

    /// The copies of the origin that this member must make, because others were lost.
    pub fn repairs(&self, host: HostId) -> Vec<(Label, HostId)> {
        let parcels = self.origin.iter().flat_map(|origin| &origin.parcels);
        parcels
            .filter(|(_, holders)| holders.first() == Some(&host))
            .flat_map(|(label, holders)| self.further_holders(holders).into_iter().map(|to| (*label, to)))
            .collect()
    }

    /// The members next in line after the first holder, on other machines as far as there are any.
    pub fn further_holders(&self, holders: &[HostId]) -> Vec<HostId> {
        let ranks = holders.iter().filter_map(|&host| self.rank_of(host));
        let mut chosen: Vec<Share> = ranks.map(|rank| self.members[rank]).collect();
        let given = chosen.len();
        let (before, after) = self.members.split_at(self.rank_of(holders[0]).unwrap_or(0));
        for identity in [|share: &Share| share.machine, |share: &Share| share.host] {
            for share in after.iter().chain(before) {
                if chosen.len() < COPIES && chosen.iter().all(|other| identity(other) != identity(share)) {
                    chosen.push(*share);
                }
            }
        }
        chosen[given..].iter().map(|share| share.host).collect()
    }
}

#[cfg(test)]
impl Plan {
    /// A run's first plan, among these hosts, each with its machine. Host 0 leads.
    pub(crate) fn first_among(hosts: impl Iterator<Item = (u32, u32)>) -> Self {
        let share = |(host, machine)| Share { host: HostId(host), machine: HostId(machine), workers: 1 };
        Self {
            round: Round(1),
            epoch: Epoch(1),
            run: Round(1),
            leader: HostId(0),
            members: hosts.map(share).collect(),
            quorate: true,
            is_informed: true,
            is_cold: false,
            origin: None,
            latest: None,
            recorded: Time::ZERO,
            caution: None,
            recoveries: 0,
            moves: 0,
            relieved: Vec::new(),
            profile: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_on(machines: &[u32]) -> Plan {
        Plan::first_among((0..).zip(machines.iter().copied()))
    }

    #[test]
    fn copies_go_to_other_machines_while_there_are_any() {
        assert_eq!(plan_on(&[0, 0, 2, 2, 4, 4]).replicas(HostId(2)), [HostId(4), HostId(0)]);
        assert_eq!(plan_on(&[0, 0, 2]).replicas(HostId(0)), [HostId(2), HostId(1)]);
        assert_eq!(plan_on(&[0, 0]).replicas(HostId(1)), [HostId(0)]);
    }
}
