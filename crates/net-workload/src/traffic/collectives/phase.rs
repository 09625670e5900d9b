//! The exchanges that collectives are made of. Each is a few steps, which any rank can work out by formula.

use warpsim_model::{Bytes, Time};

use crate::host_costs::HostCosts;
use crate::traffic::collectives::double_tree::DoubleTree;
use crate::traffic::collectives::in_network::InNetwork;
use crate::traffic::collectives::part::Part;
use crate::traffic::collectives::rail_trees::RailTrees;

/// A chain has so many chunks for each rank, so that filling it takes little of its time, unless they would be too small.
const CHUNKS_PER_RANK: u64 = 8;
const SMALLEST_CHUNK: Bytes = Bytes(8 << 10);

/// Who sends what to whom, among p ranks with a vector of n bytes. A *block* is n/p, rounded up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exchange {
    /// p − 1 times a block to the next rank.
    Ring,
    /// The same, to the rank before.
    RingBackwards,
    /// For k = 1 to p − 1: a block to rank r + k.
    Pairwise,
    /// A block to every other rank, all in one step.
    Direct,
    /// For each power of two d below p: a swap with rank r xor d.
    Butterfly(Order, Share),
    /// For d = 1, 2, 4… below p: min(d, p − d) blocks to rank r − d. Furthest first, all of that runs backwards.
    Bruck(Order),
    /// For d = 1, 2, 4… below p: the blocks whose numbers have that bit, packed together, to rank r + d.
    BruckAlltoall,
    /// The vector, along a binomial tree: for d = 1, 2, 4… ranks r below d are joined to r + d.
    Binomial(Direction),
    /// Along the same tree, the blocks of all the ranks that lie beyond each link.
    Subtrees(Direction),
    /// For d = 1, 2, 4… below p: the vector to rank r + d, if there is one.
    Prefix,
    /// The vector, along a binary tree, a level at a time: rank r is joined to 2r + 1 and 2r + 2.
    Binary(Direction),
    /// A block between rank 0 and every other, all in one step.
    Star(Direction),
    /// The vector, in chunks that follow each other round the ring, starting or ending at rank 0.
    Chain(Direction),
    /// The vector, within as many of the first pairs as there are ranks beyond a power of two. The second of each is its root.
    Fold(Direction),
    /// Each half of the vector, in chunks, up and down a tree of its own.
    DoubleTree,
    InNetwork(InNetwork),
    RailTrees(RailTrees),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    NearestFirst,
    FurthestFirst,
}

/// What is swapped with a partner at distance d.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// n.
    Whole,
    /// d blocks.
    MostToFurthest,
    /// n/2d.
    MostToNearest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    FromRoot,
    ToRoot,
}

#[derive(Clone, Copy, Debug)]
pub struct Phase {
    pub exchange: Exchange,
    pub ranks: u32,
    pub vector: Bytes,
    /// Whether what is received is added to the rank's own data.
    pub reduces: bool,
}

/// How many ranks there are beyond a power of two.
pub fn surplus(ranks: u32) -> u32 {
    ranks - (1 << ranks.ilog2())
}

impl Phase {
    pub fn steps(&self) -> u32 {
        match self.exchange {
            Exchange::Ring | Exchange::RingBackwards | Exchange::Pairwise => self.ranks - 1,
            Exchange::Direct | Exchange::Star(_) | Exchange::Fold(_) => (self.ranks > 1).into(),
            Exchange::Binary(_) => self.ranks.ilog2(),
            Exchange::DoubleTree => self.trees().steps(),
            Exchange::InNetwork(stages) => stages.steps(),
            Exchange::RailTrees(trees) => trees.steps(),
            Exchange::Chain(_) => self.ranks.checked_sub(2).map_or(0, |later| later + self.chunks()),
            _ => self.ranks.next_power_of_two().ilog2(),
        }
    }

    fn trees(&self) -> DoubleTree {
        DoubleTree::new(self.ranks, self.vector)
    }

    /// In a chain: how many links come before the one that a rank sends on.
    pub fn chain_link(&self, rank: u32) -> Option<u32> {
        let Exchange::Chain(direction) = self.exchange else { return None };
        Some(if direction == Direction::FromRoot { rank } else { (rank + self.ranks - 1) % self.ranks })
    }

    /// Of a chain.
    fn chunks(&self) -> u32 {
        (self.vector.0 / SMALLEST_CHUNK.0).clamp(1, CHUNKS_PER_RANK * u64::from(self.ranks)) as u32
    }

    /// The power of two that a step goes by: a distance, or the width of the upper of two levels of a tree.
    pub fn power(&self, step: u32) -> u32 {
        match self.exchange {
            Exchange::Butterfly(Order::FurthestFirst, _)
            | Exchange::Bruck(Order::FurthestFirst)
            | Exchange::Binomial(Direction::ToRoot)
            | Exchange::Subtrees(Direction::ToRoot)
            | Exchange::Binary(Direction::ToRoot) => 1 << (self.steps() - 1 - step),
            _ => 1 << step,
        }
    }

    /// Of the largest message in a step.
    pub fn size(&self, step: u32) -> Bytes {
        self.size_at(0, step)
    }

    /// Of each of a rank's messages in a step. It is at least a byte.
    pub fn size_at(&self, rank: u32, step: u32) -> Bytes {
        let p = self.ranks;
        let blocks = match self.exchange {
            Exchange::DoubleTree => {
                return Bytes(self.vector.0.div_ceil(2 * u64::from(self.trees().chunks)).max(1));
            }
            Exchange::InNetwork(stages) => return stages.size,
            Exchange::RailTrees(trees) => return trees.size,
            Exchange::Chain(_) => return Bytes(self.vector.0.div_ceil(self.chunks().into()).max(1)),
            Exchange::Ring
            | Exchange::RingBackwards
            | Exchange::Pairwise
            | Exchange::Direct
            | Exchange::Star(_) => 1,
            Exchange::Butterfly(_, Share::Whole)
            | Exchange::Binomial(_)
            | Exchange::Binary(_)
            | Exchange::Fold(_)
            | Exchange::Prefix => p,
            Exchange::Subtrees(_) => {
                let d = self.power(step);
                (p - d).saturating_sub(rank % d).div_ceil(2 * d)
            }
            Exchange::Butterfly(_, Share::MostToFurthest) => self.power(step),
            Exchange::Butterfly(_, Share::MostToNearest) => p / 2 / self.power(step),
            Exchange::Bruck(_) => self.power(step).min(p - self.power(step)),
            Exchange::BruckAlltoall => {
                let d = self.power(step);
                p / (2 * d) * d + (p % (2 * d)).saturating_sub(d)
            }
        };
        Bytes((u128::from(self.vector.0) * u128::from(blocks)).div_ceil(p.into()).max(1) as u64)
    }

    /// How long a rank works on what it has received in a step.
    pub fn work(&self, received: Bytes, costs: &HostCosts) -> Time {
        match self.exchange {
            _ if self.reduces => costs.reducing(received),
            Exchange::BruckAlltoall => costs.copying(received),
            _ => Time::ZERO,
        }
    }

    pub fn part(&self, rank: u32, step: u32) -> Part {
        let p = self.ranks;
        let pass = |ahead: u32| Part::new(((rank + ahead) % p, 1), ((rank + p - ahead) % p, 1));
        match self.exchange {
            Exchange::Ring => pass(1),
            Exchange::RingBackwards => pass(p - 1),
            Exchange::Pairwise => pass(step + 1),
            Exchange::Direct => Part::new((rank + 1, p - 1), (rank + 1, p - 1)),
            Exchange::Butterfly(..) => Part::new((rank ^ self.power(step), 1), (rank ^ self.power(step), 1)),
            Exchange::Bruck(Order::NearestFirst) => pass(p - self.power(step)),
            Exchange::Bruck(Order::FurthestFirst) | Exchange::BruckAlltoall => pass(self.power(step)),
            Exchange::Prefix => {
                let d = self.power(step);
                Part::new((rank + d, (rank + d < p).into()), (rank.saturating_sub(d), (rank >= d).into()))
            }
            Exchange::Fold(_) if rank >= 2 * surplus(p) => Part::default(),
            Exchange::Fold(direction) => {
                direction.part(rank.is_multiple_of(2).then_some(rank + 1), rank & !1, rank % 2)
            }
            Exchange::Binomial(direction) | Exchange::Subtrees(direction) => {
                let d = self.power(step);
                let children = u32::from(rank < d && rank + d < p);
                direction.part((d..2 * d).contains(&rank).then(|| rank - d), rank + d, children)
            }
            Exchange::Binary(direction) => {
                let (upper, own) = (self.power(step).ilog2(), (rank + 1).ilog2());
                let children = if own == upper { p.saturating_sub(2 * rank + 1).min(2) } else { 0 };
                direction.part((own == upper + 1).then(|| (rank - 1) / 2), 2 * rank + 1, children)
            }
            Exchange::Star(direction) => {
                direction.part((rank > 0).then_some(0), 1, if rank == 0 { p - 1 } else { 0 })
            }
            Exchange::DoubleTree => self.trees().part(rank, step),
            Exchange::InNetwork(stages) => stages.part(rank, step),
            Exchange::RailTrees(trees) => trees.part(rank, step),
            Exchange::Chain(_) => {
                let link = self.chain_link(rank).unwrap_or_default();
                // Chunk c crosses link l in step l + c.
                let carries = |link: u32| link < p - 1 && (link..link + self.chunks()).contains(&step);
                let receives = link.checked_sub(1).is_some_and(carries).into();
                Part::new(((rank + 1) % p, carries(link).into()), (rank + p - 1, receives))
            }
        }
    }

    /// The most that a rank sends or receives in a step, summed over the steps.
    pub fn busiest(&self) -> f64 {
        let messages = match self.exchange {
            Exchange::Direct | Exchange::Star(_) => self.ranks - 1,
            Exchange::Binary(_) => (self.ranks - 1).min(2),
            Exchange::DoubleTree => 2 * (self.ranks - 1).min(2),
            _ => 1,
        };
        let bytes = match self.steps() {
            // Only those that go by powers of two differ from each other.
            steps @ ..=u32::BITS => (0..steps).map(|step| self.size(step).0 as f64).sum(),
            steps => f64::from(steps) * self.size(0).0 as f64,
        };
        f64::from(messages) * bytes
    }

    /// How many messages of which size all ranks send together.
    pub fn messages(&self) -> impl Iterator<Item = (f64, Bytes)> + use<> {
        let (phase, p) = (*self, f64::from(self.ranks));
        let (distinct, each) = match self.exchange {
            Exchange::Ring | Exchange::RingBackwards | Exchange::Pairwise | Exchange::Direct => {
                (self.steps().min(1), p * (p - 1.0))
            }
            Exchange::Binomial(_) | Exchange::Binary(_) | Exchange::Star(_) => (self.steps().min(1), p - 1.0),
            Exchange::DoubleTree => (self.steps().min(1), 4.0 * f64::from(self.trees().chunks) * (p - 1.0)),
            Exchange::Fold(_) => (1, surplus(self.ranks).into()),
            Exchange::Chain(_) => (self.steps().min(1), f64::from(self.chunks()) * (p - 1.0)),
            Exchange::InNetwork(stages) => (1, stages.messages().iter().sum()),
            // They have several sizes, and list their own.
            Exchange::RailTrees(_) => (0, 0.0),
            _ => (self.steps(), p),
        };
        (0..distinct).flat_map(move |step| {
            // Only some links of a tree have its largest subtrees.
            let (largest, all) = match phase.exchange {
                Exchange::Prefix => (p - f64::from(phase.power(step)), 0.0),
                Exchange::Subtrees(_) => {
                    let (d, beyond) = (phase.power(step), phase.ranks - phase.power(step));
                    (f64::from(d.min((beyond - 1) % (2 * d) + 1)), f64::from(d.min(beyond)))
                }
                _ => (each, 0.0),
            };
            let others = (all > largest).then(|| (all - largest, phase.size_at(largest as u32, step)));
            std::iter::once((largest, phase.size(step))).chain(others)
        })
    }
}

impl Direction {
    /// The part of a rank that is joined in this step to a parent, or to some consecutive children.
    fn part(self, parent: Option<u32>, first_child: u32, children: u32) -> Part {
        let (parents, children) = ((parent.unwrap_or(0), parent.is_some().into()), (first_child, children));
        match self {
            Self::FromRoot => Part::new(children, parents),
            Self::ToRoot => Part::new(parents, children),
        }
    }
}
