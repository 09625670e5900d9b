//! The textbook permutations, as BookSim has them. A rank that would send to itself sends nothing.

use std::marker::PhantomData;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random};

use crate::ids::EndpointId;
use crate::scenario::key_set::{KeySet, NoKeys};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::rank_grid;
use crate::traffic::stream::{Destinations, Stream};

pub type Classic<F> = Stream<Partners<F>>;

/// Says whom each rank sends to.
pub trait Formula: Send + Sync {
    const ABOUT: &str;
    type Keys: KeySet;

    fn partners(given: Self::Keys, entry: &Blueprint) -> Result<Vec<u32>, Invalid>;
}

pub struct Partners<F>(Vec<u32>, PhantomData<F>);

impl<F: Formula> Destinations for Partners<F> {
    type Keys = F::Keys;

    fn new(given: F::Keys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let (partners, count) = (F::partners(given, entry)?, entry.members.count);
        if partners.iter().copied().eq(0..count) {
            let problem = format!("each of the {count} endpoints would send to itself");
            return Err(entry.keys.invalid(
                "endpoints",
                problem,
                "use 4 or more, and for a tornado a dimension of 3 or more",
            ));
        }
        Ok(Self(partners, PhantomData))
    }

    #[inline]
    fn draw(&self, rank: u32, members: &Members, _: &mut Random) -> EndpointId {
        members.at(self.0[rank as usize])
    }

    fn sends(&self, rank: u32, _: &Members) -> bool {
        self.0[rank as usize] != rank
    }
}

pub struct Transpose;

impl Formula for Transpose {
    const ABOUT: &str = "In a square of endpoints, the one at (x, y) sends to the one at (y, x).";
    type Keys = NoKeys;

    fn partners(_: NoKeys, entry: &Blueprint) -> Result<Vec<u32>, Invalid> {
        let side = entry.members.count.isqrt();
        each_of(side * side, "a square", entry, |rank| rank % side * side + rank / side)
    }
}

pub struct BitComplement;

impl Formula for BitComplement {
    const ABOUT: &str = "The i-th endpoint sends to the i-th from the last.";
    type Keys = NoKeys;

    fn partners(_: NoKeys, entry: &Blueprint) -> Result<Vec<u32>, Invalid> {
        Ok((0..entry.members.count).rev().collect())
    }
}

pub struct BitReverse;

impl Formula for BitReverse {
    const ABOUT: &str =
        "Among a power of two, the i-th endpoint sends to the one that has the bits of i backwards.";
    type Keys = NoKeys;

    fn partners(_: NoKeys, entry: &Blueprint) -> Result<Vec<u32>, Invalid> {
        by_bits(entry, |rank, bits| rank.reverse_bits() >> (u32::BITS - bits))
    }
}

pub struct PerfectShuffle;

impl Formula for PerfectShuffle {
    const ABOUT: &str =
        "Among a power of two, the i-th endpoint sends to the one that has the bits of i rotated left.";
    type Keys = NoKeys;

    fn partners(_: NoKeys, entry: &Blueprint) -> Result<Vec<u32>, Invalid> {
        by_bits(entry, |rank, bits| (rank << 1 | rank >> (bits - 1)) % (1 << bits))
    }
}

#[derive(Deserialize, JsonSchema)]
pub struct Tornado {
    /// The grid that the endpoints are on, with equally many at each point. Default: the topology's `dimensions` if all
    /// endpoints take part, and otherwise one ring.
    dimensions: Option<Vec<u64>>,
}

impl Formula for Tornado {
    const ABOUT: &str = "Each endpoint sends just under half way round each dimension of a grid.";
    type Keys = Self;

    fn partners(given: Self, entry: &Blueprint) -> Result<Vec<u32>, Invalid> {
        let count = entry.members.count;
        let lengths = given.dimensions.or_else(|| entry.lattice().map(Vec::from));
        let (dimensions, points) = rank_grid::new(&lengths.unwrap_or(vec![count.into()]), entry)?;
        let each = count / points;
        each_of(each * points, "a multiple of the grid's points", entry, |rank| {
            dimensions.iter().fold(rank / each, |point, it| it.ahead(point, (it.ranks - 1) / 2)) * each
                + rank % each
        })
    }
}

fn by_bits(entry: &Blueprint, partner: fn(u32, u32) -> u32) -> Result<Vec<u32>, Invalid> {
    let bits = entry.members.count.ilog2();
    each_of(1 << bits, "a power of two", entry, |rank| partner(rank, bits))
}

/// The partners of the entry's ranks, if there are just so many. `shape` says what is special about that number.
fn each_of(
    count: u32,
    shape: &str,
    entry: &Blueprint,
    partner: impl Fn(u32) -> u32,
) -> Result<Vec<u32>, Invalid> {
    if count != entry.members.count {
        let problem = format!("{} take part, which is not {shape}", entry.members.count);
        return Err(entry.keys.invalid("endpoints", problem, format!("use {{ count = {count} }}")));
    }
    Ok((0..count).map(partner).collect())
}
