//! Dealing a model's LPs out to hosts, their workers, and the workers' blocks.
//!
//! Shares are cut at the seams with the longest lookahead that still leave them fair. A host has one range of LPs,
//! or else is [dealt](dealing) several, which it divides as if they were one. The hosts' ranges may also be
//! [given](Partition::given), by a leader that has measured the run.

mod dealing;
mod grid;
mod outlook;
mod profile;
mod scaling;
mod seams;
mod traffic;

use std::collections::BTreeSet;
use std::ops::Range;

use dealing::Deal;
pub use grid::Grid;
pub use outlook::Outlook;
pub use profile::{Load, Profile};
pub use scaling::{Scaling, round_trips_in_a_round};
use seams::{Seams, interior};
use serde::{Deserialize, Serialize};
pub use traffic::Traffic;
use warpsim_catalog::{Owners, at_places};
use warpsim_model::{Segment, Time};

/// How much worse than the fairest split a host's share may be, for the sake of longer lookahead.
/// Rounds between hosts take milliseconds, so a lot of balance is worth giving up for fewer.
const HOST_SLACK: f64 = 2.0;
/// The same for a worker's share. On a lone host, rounds take microseconds. In a cluster, workers sleep between
/// them, and the network has a use for the cores that are left idle.
const WORKER_SLACK: f64 = 1.3;
const WORKER_SLACK_IN_A_CLUSTER: f64 = 2.1;

/// With half as many blocks as this for each worker, stealing still evens out a round.
const AMPLE_BLOCKS: u64 = 8;

/// The processes of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterShape {
    /// How many workers each host has, by rank. Each has one at least.
    pub workers: Vec<usize>,
    /// How fast each host's workers are, as a percentage of the usual speed. A host that is left out has the usual.
    pub speeds: Vec<usize>,
}

impl ClusterShape {
    /// `workers` in all, spread evenly over `hosts`.
    pub fn even(hosts: usize, workers: usize) -> Self {
        Self {
            workers: (0..hosts)
                .map(|host| (workers / hosts + usize::from(host < workers % hosts)).max(1))
                .collect(),
            speeds: Vec::new(),
        }
    }

    /// How much work each host can do in a given time.
    pub fn capacities(&self) -> Vec<usize> {
        let speeds = self.speeds.iter().chain(std::iter::repeat(&100));
        self.workers.iter().zip(speeds).map(|(workers, &speed)| workers * speed.max(1)).collect()
    }

    /// How many hosts there are.
    pub fn hosts(&self) -> usize {
        self.workers.len()
    }
}

/// Which LPs each host has.
pub struct Partition {
    shape: ClusterShape,
    seams: Seams,
    deal: Deal,
    owners: Owners,
}

/// How one host's LPs are divided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostPlan {
    /// The host's rank.
    pub rank: usize,
    /// Which host has each LP of the model.
    pub owners: Owners,
    /// How many workers the host with the fewest has.
    pub fewest_workers: usize,
    /// How many workers all hosts have together.
    pub all_workers: usize,
    /// For each of this host's workers, the LPs of each block that it starts with. All of them together are ascending.
    pub blocks: Vec<Vec<Range<u32>>>,
    /// The weight that suits a block.
    pub block_weight: u64,
    /// About how many events a round between hosts has, or zero if that is unknown. All hosts must agree on it.
    pub events_in_a_round: f64,
    /// The least delay between two of those blocks.
    pub block_lookahead: Time,
    /// The least delay between two hosts. On a lone host it is the most that `block_lookahead` may become as blocks change.
    pub host_lookahead: Time,
}

impl Partition {
    /// Divides the layout among the hosts, in proportion to their capacities. It is dealt if that loses no locality.
    pub fn new(layout: &[Segment], shape: &ClusterShape) -> Self {
        Self::divide(layout, shape, None)
    }

    /// Likewise, by a measured load. No balance is worth shorter lookahead between hosts, so they keep theirs.
    pub fn by_load(layout: &[Segment], shape: &ClusterShape, profile: &Profile) -> Self {
        Self::divide(layout, shape, Some(profile))
    }

    /// Takes these `owners`, whose ranges must end at seams. Each host divides its LPs by the `profile`, if there is one.
    pub fn given(
        layout: &[Segment],
        shape: &ClusterShape,
        owners: &Owners,
        profile: Option<&Profile>,
    ) -> Self {
        let (mut seams, mut deal) = (Seams::new(layout), Deal::new());
        profile.inspect(|profile| seams.weigh(profile));
        for (lps, rank) in owners.iter() {
            // Segments with no LPs put several seams in one place, and the longest of them holds.
            let here =
                seams.lps.partition_point(|&lp| lp < lps.end)..seams.lps.partition_point(|&lp| lp <= lps.end);
            let end = here.max_by_key(|&seam| (seam == layout.len(), seams.lookahead[seam]));
            let start = deal.last().map_or(0, |(range, _)| range.end);
            deal.push((start..end.expect("a host's range ends at a seam"), rank));
        }
        Self { shape: shape.clone(), seams, deal, owners: owners.clone() }
    }

    fn divide(layout: &[Segment], shape: &ClusterShape, profile: Option<&Profile>) -> Self {
        let (mut seams, all, capacities) = (Seams::new(layout), 0..layout.len(), shape.capacities());
        let mut cuts = seams.split(all.clone(), &shape.workers, HOST_SLACK, Time::ZERO);
        let mut least = seams.least_lookahead(&cuts);
        if let Some(profile) = profile {
            seams.weigh(profile);
            cuts = seams.split(all, &capacities, HOST_SLACK, least.unwrap_or(Time::ZERO));
            least = seams.least_lookahead(&cuts).into_iter().chain(least).min();
        }
        let may_deal = |least| profile.is_some() || seams.is_worth_dealing(shape.hosts(), least);
        let deal: Deal = match least.filter(|&least| may_deal(least) && seams.has_groups(least)) {
            Some(least) => seams.deal(&capacities, least),
            None => cuts.windows(2).map(|ends| ends[0]..ends[1]).zip(0..).collect(),
        };
        let owners =
            Owners::new(shape.hosts(), deal.iter().map(|(range, rank)| (seams.lps[range.end], *rank)));
        Self { shape: shape.clone(), seams, deal, owners }
    }

    /// Which host has each LP.
    pub fn owners(&self) -> &Owners {
        &self.owners
    }

    /// How many times as long as with fair shares the busiest host is expected to take.
    pub fn unevenness(&self) -> f64 {
        let (capacities, mut shares) = (self.shape.capacities(), vec![0.0; self.shape.hosts()]);
        self.deal.iter().for_each(|(segments, rank)| shares[*rank] += self.seams.share_of(segments.clone()));
        let times = shares.iter().zip(&capacities).map(|(share, &capacity)| share / capacity as f64);
        times.fold(0.0, f64::max) * capacities.iter().sum::<usize>() as f64
    }

    /// Cuts the hosts' ranges into about `count` pieces, at no shorter seams than they have, and before each of the LPs
    /// in `cuts`. Each piece has the rank of its host, and its share of the load.
    pub fn pieces(&self, count: usize, cuts: &BTreeSet<u32>) -> Vec<(Range<u32>, usize, f64)> {
        let (seams, least, mut pieces) = (&self.seams, self.between_hosts().unwrap_or(Time::MAX), Vec::new());
        for (segments, rank) in &self.deal {
            let parts = (seams.share_of(segments.clone()) * count as f64).round().max(1.0) as usize;
            let mut ends = seams.split_at(segments, &vec![1; parts], least);
            ends.extend(interior(segments).filter(|&seam| cuts.contains(&seams.lps[seam])));
            ends.sort_unstable();
            let piece =
                |it: &[usize]| (seams.lps[it[0]]..seams.lps[it[1]], *rank, seams.share_of(it[0]..it[1]));
            pieces.extend(ends.windows(2).map(piece).filter(|(lps, ..)| !lps.is_empty()));
        }
        pieces
    }

    /// The least delay between two workers.
    pub fn lookahead(&self) -> Time {
        let within = (0..self.shape.hosts()).filter_map(|rank| {
            let seams = self.seams_of(rank);
            seams.least_lookahead(&self.worker_cuts(&seams, rank))
        });
        within.chain(self.between_hosts()).min().unwrap_or(Time::MAX)
    }

    /// The least delay between two hosts, if two have any LPs.
    pub fn between_hosts(&self) -> Option<Time> {
        let cuts = [0].into_iter().chain(self.deal.iter().map(|(range, _)| range.end));
        self.seams.least_lookahead(&Vec::from_iter(cuts))
    }

    /// One host's segments, as a layout of their own.
    fn seams_of(&self, rank: usize) -> Seams {
        self.seams
            .select(self.deal.iter().filter(|(_, owner)| *owner == rank).map(|(range, _)| range.clone()))
    }

    fn worker_cuts(&self, seams: &Seams, rank: usize) -> Vec<usize> {
        let shares = vec![1; self.shape.workers[rank]];
        let slack = if self.shape.hosts() > 1 { WORKER_SLACK_IN_A_CLUSTER } else { WORKER_SLACK };
        seams.split(0..seams.lps.len() - 1, &shares, slack, Time::ZERO)
    }

    /// Divides one host's LPs among its workers, and those into blocks of about `block_weight`.
    ///
    /// If all seams are alike, a turn seldom comes back to an LP, so a block need not fit in the cache. A lone
    /// host with blocks to spare then makes them twice as heavy, which saves turns and mail.
    pub fn plan(&self, rank: usize, block_weight: u64) -> HostPlan {
        let seams = &self.seams_of(rank);
        let mine = 0..seams.lps.len() - 1;
        let workers = self.worker_cuts(seams, rank);
        let longest = || interior(&mine).map(|seam| seams.lookahead[seam]).max();
        let near = seams.least_lookahead(&workers).or_else(longest);
        let far =
            if self.shape.hosts() == 1 { longest() } else { self.between_hosts() }.unwrap_or(Time::ZERO);
        let lps = self.owners.lps_of(rank);
        // A block ends where one of the host's ranges does.
        let near = near.filter(|&near| lps.len() < 2 || near < far);
        // With infinite lookahead the whole run would be one round, with no checkpoint inside it.
        let finite = |lookahead| if lookahead == Time::MAX { self.seams.longest_finite() } else { lookahead };
        let (near, far) = match (self.shape.hosts(), longest()) {
            // A model of one segment has nothing to wait for, and the stride keeps its rounds short.
            (1, None) => (Time::MAX, Time::MAX),
            _ => (finite(near.unwrap_or(far)), finite(far)),
        };
        let is_ample = seams.weight[mine.end] / (workers.len() as u64 - 1) / AMPLE_BLOCKS >= block_weight;
        let is_flat = interior(&mine).all(|seam| seams.lookahead[seam] == near);
        let block_weight = block_weight << u8::from(self.shape.hosts() == 1 && is_ample && is_flat);
        let blocks = workers.windows(2).map(|share| {
            let places = seams.blocks(share[0]..share[1], near, block_weight);
            places.windows(2).flat_map(|ends| at_places(&lps, ends[0]..ends[1])).collect()
        });
        let fewest_workers = self.shape.workers.iter().copied().min().unwrap_or(1);
        HostPlan {
            rank,
            owners: self.owners.clone(),
            fewest_workers,
            all_workers: self.shape.workers.iter().sum(),
            blocks: blocks.collect(),
            block_weight,
            events_in_a_round: 0.0,
            block_lookahead: near,
            host_lookahead: far,
        }
    }
}

impl HostPlan {
    /// How many hosts the run has.
    pub fn host_count(&self) -> usize {
        self.owners.hosts()
    }

    /// Who talks to whom, and by how many channels.
    pub fn grid(&self) -> Grid {
        let (grid, is_dealt) = (
            Grid::for_load(self.host_count(), self.fewest_workers, self.events_in_a_round),
            self.owners.iter().count() > self.host_count(),
        );
        if is_dealt { grid.for_workers(self.fewest_workers) } else { grid }
    }

    /// Whether there are other hosts to talk to.
    pub fn has_peers(&self) -> bool {
        self.host_count() > 1
    }

    /// How many workers the host has.
    pub fn workers(&self) -> usize {
        self.blocks.len()
    }

    /// The LPs of the host, ascending.
    pub fn lps(&self) -> Vec<Range<u32>> {
        self.owners.lps_of(self.rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCAL: Time = Time::from_ns(50);
    const GLOBAL: Time = Time::from_ns(500);

    /// The main job's layout: 460 groups of 32 routers, each with 16 endpoints.
    fn dragonfly() -> Vec<Segment> {
        let segment =
            |i| Segment { lps: 17, weight: 250, lookahead: if i % 32 == 31 { GLOBAL } else { LOCAL } };
        (0..460 * 32).map(segment).collect()
    }

    fn lps_by_worker(plan: &HostPlan) -> Vec<usize> {
        plan.blocks.iter().map(|blocks| blocks.iter().map(Range::len).sum()).collect()
    }

    #[test]
    fn a_lone_host_with_one_segment_has_no_limit_to_its_lookahead() {
        let layout = [Segment { lps: 65, weight: 900, lookahead: Time::ZERO }];
        let plan = Partition::new(&layout, &ClusterShape::even(1, 4)).plan(0, 8000);
        assert_eq!((plan.block_lookahead, plan.host_lookahead), (Time::MAX, Time::MAX));
    }

    #[test]
    fn a_few_workers_get_whole_groups_as_their_blocks() {
        let plan = Partition::new(&dragonfly(), &ClusterShape::even(1, 32)).plan(0, 8000);
        assert_eq!((plan.block_lookahead, plan.host_lookahead), (GLOBAL, GLOBAL));
        assert!(plan.blocks.iter().all(|blocks| (14..=15).contains(&blocks.len())));
    }

    #[test]
    fn hosts_get_whole_groups_even_when_their_workers_cannot() {
        let plan = Partition::new(&dragonfly(), &ClusterShape::even(100, 1600)).plan(0, 8000);
        assert_eq!((plan.block_lookahead, plan.host_lookahead), (LOCAL, GLOBAL));
        assert_eq!(lps_by_worker(&plan), [170; 16]);
    }

    #[test]
    fn in_a_cluster_some_workers_stay_idle_so_that_the_rest_have_whole_groups() {
        let partition = Partition::new(&dragonfly(), &ClusterShape::even(100, 800));
        assert!((0..100).all(|host| partition.plan(host, 8000).block_lookahead == GLOBAL));
    }

    #[test]
    fn a_busy_tenth_is_spread_over_most_workers_but_hosts_keep_whole_groups() {
        let loads = Vec::from_iter((0..460 * 32 * 17).map(|lp| u32::from(lp < 46 * 32 * 17)));
        let by_load = |shape| Partition::by_load(&dragonfly(), &shape, &Profile::of_lps(&loads, 1000));
        let workers = by_load(ClusterShape::even(1, 32)).plan(0, 8000).blocks;
        assert_eq!(workers.partition_point(|blocks| blocks[blocks.len() - 1].end <= 46 * 32 * 17), 26);
        assert_eq!(by_load(ClusterShape::even(100, 800)).plan(0, 8000).host_lookahead, GLOBAL);
    }

    #[test]
    fn blocks_are_twice_as_heavy_only_if_all_seams_are_alike_and_workers_have_many() {
        let flat = Vec::from_iter(dragonfly().into_iter().map(|it| Segment { lookahead: LOCAL, ..it }));
        let weight = |layout: &[Segment], workers| {
            Partition::new(layout, &ClusterShape::even(1, workers)).plan(0, 8000).block_weight
        };
        assert_eq!([weight(&flat, 32), weight(&flat, 64), weight(&dragonfly(), 32)], [16_000, 8000, 8000]);
    }

    #[test]
    fn more_workers_than_segments_leaves_some_with_nothing() {
        let plan = Partition::new(&dragonfly()[..3], &ClusterShape::even(1, 100)).plan(0, 8000);
        let sizes = Vec::from_iter(lps_by_worker(&plan).into_iter().filter(|&lps| lps > 0));
        assert_eq!(sizes, [17, 17, 17]);
    }
}
