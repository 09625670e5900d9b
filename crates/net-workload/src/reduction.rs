//! What a job asks of switches that reduce.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable};

use crate::ids::{EndpointId, EntryId};

/// Ranks that reduce together.
#[derive(PartialEq)]
pub struct Group {
    pub entry: EntryId,
    /// By rank.
    pub endpoints: Vec<EndpointId>,
}

/// A group's place among those that reduce in the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub struct TreeId(pub u32);

/// One rank's part in one reduction.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Contribution {
    pub tree: TreeId,
    /// It tells apart the reductions that are under way in the tree together.
    pub tag: u32,
    /// Among those of the tree.
    pub rank: u32,
    pub vector: Bytes,
    /// What ranks put in, and what they have afterwards.
    pub portions: [Portion; 2],
    /// That of the message by which the rank's pattern gets the result.
    pub result_tag: u32,
}

/// Who has which bytes of a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub enum Portion {
    Whole,
    OwnBlock,
    /// The first rank has it all.
    AtRoot,
}

impl Portion {
    pub fn of(self, vector: Bytes, rank: u32, ranks: u32) -> Range<u64> {
        let edge = |rank: u32| (u128::from(vector.0) * u128::from(rank) / u128::from(ranks)) as u64;
        match self {
            Self::OwnBlock => edge(rank)..edge(rank + 1),
            Self::AtRoot if rank > 0 => 0..0,
            Self::Whole | Self::AtRoot => 0..vector.0,
        }
    }
}
