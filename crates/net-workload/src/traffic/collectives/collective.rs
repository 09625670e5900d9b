//! A collective operation, as the [phases](crate::traffic::collectives::phase) that its algorithm takes.
//!
//! It is never expanded whole: a rank asks for its own next step, which costs the same in a group of any size.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use warpsim_model::{Bytes, Portable, Time};

use crate::host_costs::HostCosts;
use crate::reduction::Portion;
use crate::traffic::collectives::axes;
use crate::traffic::collectives::in_network;
use crate::traffic::collectives::phase::Direction::{FromRoot, ToRoot};
use crate::traffic::collectives::phase::Order::{FurthestFirst, NearestFirst};
use crate::traffic::collectives::phase::Share::{MostToFurthest, MostToNearest, Whole};
use crate::traffic::collectives::phase::{Exchange, Phase, surplus};
use crate::traffic::collectives::rail_trees::RailTrees;
use crate::traffic::collectives::step::{Among, Step};

/// A vector is shared among no more rings than leave each with blocks of this size. Smaller ones only add messages.
const SMALLEST_BLOCK: Bytes = Bytes(4 << 10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema, Portable)]
#[serde(rename_all = "kebab-case")]
pub enum Operation {
    /// Every rank gets the sum of all ranks' vectors.
    Allreduce,
    /// Every rank gets all ranks' blocks.
    Allgather,
    /// Every rank gets one block of the sum.
    ReduceScatter,
    /// Every rank sends each other a block of its vector.
    Alltoall,
    /// Every rank gets the first rank's vector.
    Broadcast,
    /// The first rank gets the sum.
    Reduce,
    /// The first rank gets all ranks' blocks.
    Gather,
    /// Every rank gets one block of the first rank's vector.
    Scatter,
    /// Every rank gets the sum of its own and all earlier ranks' vectors.
    Scan,
    /// No rank goes on until all have come.
    Barrier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema, Portable)]
#[serde(rename_all = "kebab-case")]
pub enum Algorithm {
    /// A block at a time to the next rank.
    Ring,
    /// A ring through each NIC of the group's servers, on its rail, with a share of the vector.
    MultiRing,
    /// Swaps with partners ever further away, in a group that is a power of two.
    RecursiveDoubling,
    /// Swaps of ever less with partners ever nearer, in a group that is a power of two.
    RecursiveHalving,
    /// Recursive halving and then doubling: the furthest partner gets the most.
    HalvingDoubling,
    /// The same, but the nearest partner gets the most.
    Rabenseifner,
    /// Steps of 1, 2, 4… ranks, in a group of any size.
    Bruck,
    /// A block to each other rank in turn.
    Pairwise,
    /// All blocks at once.
    Direct,
    /// The whole vector along a binomial tree.
    Binomial,
    /// The whole vector along a binary tree.
    Tree,
    /// Each half of the vector along a binary tree of its own, in chunks.
    DoubleTree,
    /// Within each server, and between the endpoints that have the same place in their servers.
    Hierarchical,
    /// The switches add up and copy the packets, along a tree. It needs `router.reduction`.
    InNetwork,
    /// In chunks: within each server, and along two binary trees on each rail.
    RailTree,
    /// The scale-up switch of one server adds up and copies the vector. It needs `servers.scale_up.reduction`.
    Nvls,
    /// The same in each of several servers, with two binary trees on each rail.
    NvlsTree,
    /// Both ways along all axes of a torus, mesh or HyperX at once, in a group that fills a box.
    Axes,
}

/// How a [GPU library](crate::traffic::job::library::gpu) moves its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
#[serde(rename_all = "kebab-case")]
pub enum Protocol {
    /// The full rate, and the slowest hops.
    Simple,
    Ll128,
    /// The quickest hops, but half of its bytes are flags.
    Ll,
    /// An all-to-all whose messages the GPUs post themselves, as kernels for experts do.
    Device,
}

impl Operation {
    pub const ALL: [Self; 10] = {
        use Operation::*;
        [Allreduce, Allgather, ReduceScatter, Alltoall, Broadcast, Reduce, Gather, Scatter, Scan, Barrier]
    };

    /// The algorithms that it has. The first suits a group of any size.
    pub fn algorithms(self) -> &'static [Algorithm] {
        use Algorithm::*;
        match self {
            Self::Allreduce => &[
                Ring,
                MultiRing,
                RecursiveDoubling,
                HalvingDoubling,
                Rabenseifner,
                Bruck,
                Direct,
                Binomial,
                Tree,
                DoubleTree,
                Hierarchical,
                InNetwork,
                RailTree,
                Nvls,
                NvlsTree,
                Axes,
            ],
            Self::Allgather => {
                &[Ring, MultiRing, RecursiveDoubling, Bruck, Pairwise, Direct, Hierarchical, InNetwork, Axes]
            }
            Self::ReduceScatter => {
                &[Ring, MultiRing, RecursiveHalving, Bruck, Pairwise, Direct, Hierarchical, InNetwork, Axes]
            }
            Self::Alltoall => &[Direct, Pairwise, Bruck, Hierarchical],
            Self::Broadcast | Self::Reduce => &[Binomial, Tree, MultiRing, Hierarchical, InNetwork],
            Self::Gather | Self::Scatter => &[Direct, Binomial],
            Self::Scan => &[Bruck],
            Self::Barrier => &[Bruck, Binomial, Tree, InNetwork],
        }
    }
}

impl Algorithm {
    /// Whether it is made for servers, and so takes the ranks server by server under any library.
    pub fn knows_servers(self) -> bool {
        use Algorithm::*;
        matches!(self, MultiRing | Hierarchical | InNetwork | RailTree | Nvls | NvlsTree)
    }

    pub fn suits(self, ranks: u32) -> bool {
        use Algorithm::*;
        !matches!(self, RecursiveDoubling | RecursiveHalving | HalvingDoubling | Rabenseifner)
            || ranks.is_power_of_two()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub struct Collective {
    pub operation: Operation,
    /// One of the operation's, which suits the group or is folded to fit it.
    pub algorithm: Algorithm,
    /// That of a library which has costs.
    pub protocol: Option<Protocol>,
    /// All that is reduced, gathered or scattered, or that one rank sends in an all-to-all.
    pub vector: Bytes,
    pub ranks: u32,
    pub spread: Spread,
}

/// How the groups that do a collective lie in servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub struct Spread {
    /// Whether the ranks take their places by a [`Seating`](crate::traffic::collectives::seating::Seating), and not by their numbers.
    pub is_seated: bool,
    /// Each run of so many of those places is in one server.
    pub per_server: u32,
    /// The most servers that a group has, and the most [rings](crate::traffic::collectives::rings) that one can have.
    pub servers: u32,
    pub rings: u32,
    /// The box of chips that each fills, if any.
    pub axes: axes::Axes,
}

impl Collective {
    /// How many rings share the vector at most. Each takes the [steps](Self::step) of [`Self::shared_among`] them.
    pub fn rings(&self) -> u32 {
        match self.algorithm {
            Algorithm::MultiRing => {
                (self.block().0 / SMALLEST_BLOCK.0).clamp(1, self.spread.rings.into()) as u32
            }
            Algorithm::Axes => self.spread.axes.lanes(),
            _ => 1,
        }
    }

    /// What one of so many rings does.
    pub fn shared_among(mut self, rings: u32, number: u32) -> Self {
        self.spread.axes.lane = number as u8;
        let (vector, spread) =
            (Bytes(self.vector.0.div_ceil(rings.into())), Spread { rings: 1, ..self.spread });
        Self { vector, spread, ..self }
    }

    pub fn in_network(&self) -> Option<in_network::InNetwork> {
        let Self { operation, vector, ranks, spread, .. } = *self;
        let portions = match operation {
            Operation::Allgather => [Portion::OwnBlock, Portion::Whole],
            Operation::ReduceScatter => [Portion::Whole, Portion::OwnBlock],
            Operation::Broadcast => [Portion::AtRoot, Portion::Whole],
            Operation::Reduce => [Portion::Whole, Portion::AtRoot],
            _ => [Portion::Whole, Portion::Whole],
        };
        let stages = || in_network::InNetwork::new(portions, vector, ranks, spread.per_server);
        (self.algorithm == Algorithm::InNetwork).then(stages)
    }

    fn rail_trees(&self) -> Option<RailTrees> {
        let switch_reduces = matches!(self.algorithm, Algorithm::Nvls | Algorithm::NvlsTree);
        (switch_reduces || self.algorithm == Algorithm::RailTree)
            .then(|| RailTrees::new(self.vector, self.ranks, self.spread.per_server, switch_reduces))
    }

    /// An all-to-all of tokens, whose messages the GPUs post themselves.
    pub fn posted_by_gpus(self) -> Self {
        Self { protocol: self.protocol.map(|_| Protocol::Device), ..self }
    }

    pub fn phases(&self) -> SmallVec<[(Among, Phase); 4]> {
        use Algorithm::*;
        use Among::*;
        use Exchange::{Binary, BruckAlltoall, Butterfly, Chain, Fold, Star};
        use Operation::*;
        let phase = |among, exchange, reduces| {
            let ranks = match among {
                All => self.ranks,
                Survivors => self.ranks - surplus(self.ranks),
                Server => self.spread.per_server,
                Rail | Leaders | Axis { .. } => self.ranks / self.spread.per_server,
            };
            // Each rail has only its own share of a vector that the servers reduce or gather.
            let rails = if among == Rail && self.operation != Alltoall { self.spread.per_server } else { 1 };
            (among, Phase { exchange, ranks, vector: Bytes(self.vector.0.div_ceil(rails.into())), reduces })
        };
        let (reduce, copy) = (|among, how| phase(among, how, true), |among, how| phase(among, how, false));
        let there_and_back = |there, back| smallvec![reduce(All, there), copy(All, back)];
        let (ring, direct) = (Exchange::Ring, Exchange::Direct);
        let (up, down) = (Exchange::Binomial(ToRoot), Exchange::Binomial(FromRoot));
        // As in MPICH, the ranks beyond a power of two leave their vectors to neighbours, and get the sum at the end.
        let by_halves = |phases: &[(Among, Phase)]| match surplus(self.ranks) {
            0 => phases.into(),
            _ => [&[reduce(All, Fold(ToRoot))], phases, &[copy(All, Fold(FromRoot))]].concat().into(),
        };
        let only = match (self.operation, self.algorithm) {
            (_, InNetwork) => Exchange::InNetwork(self.in_network().expect("that is its algorithm")),
            (_, Axes) => {
                let phases = self.spread.axes.phases(self.vector);
                let is_wanted =
                    |phase: &Phase| self.operation != if phase.reduces { Allgather } else { ReduceScatter };
                return phases
                    .filter(|(_, phase)| is_wanted(phase))
                    .map(|(stride, phase)| (Axis { stride }, phase))
                    .collect();
            }
            (_, RailTree | Nvls | NvlsTree) => {
                Exchange::RailTrees(self.rail_trees().expect("that is its algorithm"))
            }
            (Allreduce, Hierarchical) => {
                return [reduce(Server, ring), reduce(Rail, ring), copy(Rail, ring), copy(Server, ring)]
                    .into();
            }
            (Allgather, Hierarchical) => return smallvec![copy(Rail, ring), copy(Server, ring)],
            (ReduceScatter, Hierarchical) => return smallvec![reduce(Server, ring), reduce(Rail, ring)],
            (Alltoall, Hierarchical) => return smallvec![copy(Server, direct), copy(Rail, direct)],
            (Broadcast, Hierarchical) => return smallvec![copy(Leaders, down), copy(Server, down)],
            (_, Hierarchical) => return smallvec![reduce(Server, up), reduce(Leaders, up)],
            (Allreduce, Ring | MultiRing) => return there_and_back(ring, ring),
            (Allreduce, Direct) => return there_and_back(direct, direct),
            (Allreduce | Barrier, Binomial) => return there_and_back(up, down),
            (Allreduce | Barrier, Tree) => return there_and_back(Binary(ToRoot), Binary(FromRoot)),
            (_, HalvingDoubling) => {
                return there_and_back(
                    Butterfly(FurthestFirst, MostToFurthest),
                    Butterfly(NearestFirst, MostToFurthest),
                );
            }
            (_, Rabenseifner) => {
                return by_halves(&[
                    reduce(Survivors, Butterfly(NearestFirst, MostToNearest)),
                    copy(Survivors, Butterfly(FurthestFirst, MostToNearest)),
                ]);
            }
            (Allreduce, RecursiveDoubling) => {
                return by_halves(&[reduce(Survivors, Butterfly(NearestFirst, Whole))]);
            }
            (_, RecursiveDoubling) => Butterfly(NearestFirst, MostToFurthest),
            (_, RecursiveHalving) => Butterfly(FurthestFirst, MostToFurthest),
            (Allreduce, Bruck) => {
                return there_and_back(Exchange::Bruck(FurthestFirst), Exchange::Bruck(NearestFirst));
            }
            (Scan, _) => Exchange::Prefix,
            (Gather, Binomial) => Exchange::Subtrees(ToRoot),
            (Scatter, Binomial) => Exchange::Subtrees(FromRoot),
            (Allgather | Barrier, Bruck) => Exchange::Bruck(NearestFirst),
            (ReduceScatter, Bruck) => Exchange::Bruck(FurthestFirst),
            (_, Bruck) => BruckAlltoall,
            (Broadcast, Binomial) => down,
            (_, Binomial) => up,
            (Broadcast, Tree) => Binary(FromRoot),
            (_, DoubleTree) => Exchange::DoubleTree,
            (_, Tree) => Binary(ToRoot),
            (Gather, Direct) => Star(ToRoot),
            (Scatter, Direct) => Star(FromRoot),
            (_, Direct) => direct,
            (_, Pairwise) => Exchange::Pairwise,
            (Broadcast, MultiRing) => Chain(FromRoot),
            (Reduce, MultiRing) => Chain(ToRoot),
            (_, Ring | MultiRing) => ring,
        };
        smallvec![phase(All, only, matches!(self.operation, Allreduce | ReduceScatter | Reduce | Scan))]
    }

    /// Those of all its rings together, at most. Each has a tag.
    pub fn steps(&self) -> u32 {
        self.phases().iter().map(|(_, phase)| phase.steps()).sum::<u32>().saturating_mul(self.rings())
    }

    /// What the rank at a `place` in the group does in a step, unless the collective has ended before that.
    pub fn step(&self, place: u32, mut step: u32) -> Option<Step> {
        for (among, phase) in self.phases() {
            if step >= phase.steps() {
                step -= phase.steps();
                continue;
            }
            let Spread { per_server, servers, .. } = self.spread;
            return Some(Step::new((among, phase), step, place, [self.ranks, per_server, servers]));
        }
        None
    }

    /// How many messages of which size the group sends, and whether they stay within servers.
    pub fn messages(&self) -> impl Iterator<Item = (f64, Bytes, bool)> {
        let (rings, Spread { per_server, servers, .. }) = (self.rings(), self.spread);
        let of_phases = self.shared_among(rings, 0).phases().into_iter().flat_map(move |(among, phase)| {
            let teams = f64::from(if among == Among::Leaders { 1 } else { self.ranks / phase.ranks * rings });
            let local = match rings {
                _ if let Exchange::InNetwork(stages) = phase.exchange => {
                    let [within, through_switches] = stages.messages();
                    within / (within + through_switches).max(1.0)
                }
                _ if self.algorithm == Algorithm::Axes => 0.0,
                1 => f64::from(among == Among::Server || per_server == self.ranks),
                _ => 1.0 - f64::from(servers) / f64::from(self.ranks),
            };
            let parts = [(local, true), (1.0 - local, false)].into_iter().filter(|part| part.0 > 0.0);
            phase.messages().flat_map(move |(count, size)| {
                parts.clone().map(move |(share, is_local)| (teams * count * share, size, is_local))
            })
        });
        of_phases.chain(self.rail_trees().into_iter().flat_map(|trees| trees.messages()))
    }

    /// Whether its messages go in [slices].
    pub fn is_sliced(&self) -> bool {
        self.algorithm == Algorithm::DoubleTree
    }

    /// What each rank puts in.
    pub fn input(&self) -> Bytes {
        if matches!(self.operation, Operation::Allgather | Operation::Gather) {
            self.block()
        } else {
            self.vector
        }
    }

    pub fn block(&self) -> Bytes {
        Bytes(self.vector.0.div_ceil(self.ranks.into()))
    }

    /// How long a rank takes to get its temporary buffer and to copy its data into place, as the usual MPI
    /// libraries do. Copies that they make at the end are counted here too.
    pub fn preparation(&self, costs: &HostCosts) -> Time {
        use Algorithm::*;
        use Operation::*;
        let (none, block, whole) = (Bytes::ZERO, self.block(), self.vector);
        let (temporary, copied) = match (self.operation, self.algorithm) {
            _ if self.ranks == 1 || matches!(self.algorithm, InNetwork | Nvls) => (none, none),
            (Allreduce, Ring | MultiRing | Hierarchical | RailTree | NvlsTree | Axes) => (block, whole),
            (Allreduce | Reduce | ReduceScatter | Scan, _) => (whole, whole),
            (Allgather | Alltoall, Bruck) => (whole, whole * 2),
            (Allgather | Alltoall | Gather | Scatter, _) => (none, block),
            (Broadcast | Barrier, _) => (none, none),
        };
        // Halving receives no more than half of the vector, and its later steps use the same pages.
        let halves = matches!(self.algorithm, Rabenseifner | HalvingDoubling);
        costs
            .allocating(temporary, Bytes(temporary.0 >> u32::from(halves)))
            .saturating_add(costs.copying(copied))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::Operation::*;
    use super::*;

    fn every_collective() -> impl Iterator<Item = Collective> {
        let groups = [(1, 1), (2, 1), (3, 3), (6, 2), (7, 1), (8, 4), (15, 3), (16, 16), (32, 4)];
        let of = move |(operation, algorithm)| {
            groups.map(|(ranks, per_server)| Collective {
                operation,
                algorithm,
                protocol: None,
                vector: Bytes(99_999),
                ranks,
                spread: Spread {
                    is_seated: false,
                    per_server,
                    servers: ranks / per_server,
                    rings: 1,
                    axes: Default::default(),
                },
            })
        };
        let pairs =
            Operation::ALL.into_iter().flat_map(|it| it.algorithms().iter().map(move |&how| (it, how)));
        let is_folded = |it: &Collective| {
            it.operation == Allreduce
                && matches!(it.algorithm, Algorithm::RecursiveDoubling | Algorithm::Rabenseifner)
        };
        pairs.flat_map(of).filter(move |it| {
            (it.algorithm.suits(it.ranks) || is_folded(it)) && it.algorithm != Algorithm::Axes
        })
    }

    #[test]
    fn each_step_receives_what_is_sent_in_it_and_every_rank_hears_from_all_that_it_must() {
        for collective in every_collective() {
            let ranks = collective.ranks as usize;
            let (mut heard, mut sent) = (Vec::from_iter((0..ranks).map(|rank| BTreeSet::from([rank]))), 0);
            for number in 0..collective.steps() {
                let steps =
                    Vec::from_iter((0..collective.ranks).map(|at| collective.step(at, number).unwrap()));
                let (before, mut received) = (heard.clone(), vec![0; ranks]);
                for (rank, (step, known)) in steps.iter().zip(before).enumerate() {
                    if let Some(rails) = step.in_network().map(|stages| stages.rails as usize) {
                        heard.iter_mut().skip(rank % rails).step_by(rails).for_each(|it| it.extend(&known));
                        received[rank] += 1;
                        sent += step.size.0;
                    }
                    for (peer, size) in step.messages() {
                        let is_known = steps[peer as usize].senders().any(|sender| sender as usize == rank);
                        assert!(is_known || collective.rail_trees().is_some(), "{rank} in {collective:?}");
                        received[peer as usize] += 1;
                        heard[peer as usize].extend(&known);
                        sent += size.0;
                    }
                }
                assert!(steps.iter().map(Step::receives).eq(received), "step {number} of {collective:?}");
            }
            assert!(collective.step(0, collective.steps()).is_none());
            let is_whole = match collective.operation {
                Broadcast | Scatter => heard.iter().all(|known| known.contains(&0)),
                Scan => heard.iter().enumerate().all(|(rank, known)| known.iter().copied().eq(0..=rank)),
                Reduce | Gather => heard[0].len() == ranks,
                _ => heard.iter().all(|known| known.len() == ranks),
            };
            assert!(is_whole, "{collective:?}");
            let forecast: f64 = collective.messages().map(|(count, size, _)| count * size.0 as f64).sum();
            assert_eq!(forecast.round(), sent as f64, "{collective:?}");
        }
    }
}
