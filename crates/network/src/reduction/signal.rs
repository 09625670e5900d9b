//! The events of reductions.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable};

use crate::ids::PortId;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Signal {
    /// A rank's host has handed its part over.
    Join(Contribution),
    /// All of a packet has come, and at a switch it has been through the delay.
    Arrival(Piece),
    /// A lane may send again.
    Turn(PortId),
    /// A lost packet has timed out.
    Resend(Piece),
}

/// A group's place among those that reduce in the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub struct TreeId(pub u32);

/// One rank's part in one reduction.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Contribution {
    pub(crate) tree: TreeId,
    /// It tells apart the reductions that are under way in the tree together.
    pub(crate) tag: u32,
    /// Among those of the tree.
    pub(crate) rank: u32,
    pub(crate) vector: Bytes,
    /// What ranks put in, and what they have afterwards.
    pub(crate) portions: [Portion; 2],
    /// That of the message by which the rank's pattern gets the result.
    pub(crate) result_tag: u32,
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

/// A packet on one link of a tree. It stands for one `mtu` of the vector, and may carry less of it, or none.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Piece {
    pub tree: TreeId,
    pub tag: u32,
    /// Its place in the vector.
    pub index: u32,
    /// Whose it is, on an endpoint's link.
    pub rank: u32,
    /// The bytes that it stands for, and those that it carries.
    pub whole: u32,
    pub payload: u32,
    /// On the way up: the payload that its sender wants back.
    pub wanted: u32,
    /// How often this link has lost it.
    pub retries: u16,
    /// At the device that has it.
    pub port: PortId,
}

/// What tells a [`Piece`] from all others that a device sends, or from all that it gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Portable)]
pub struct PieceId {
    pub tree: TreeId,
    pub tag: u32,
    pub index: u32,
    pub rank: u32,
    pub port: PortId,
}

impl Piece {
    pub fn id(self) -> PieceId {
        let Self { tree, tag, index, rank, port, .. } = self;
        PieceId { tree, tag, index, rank, port }
    }
}
