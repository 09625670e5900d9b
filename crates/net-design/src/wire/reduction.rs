//! The events of reductions.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_base::ids::PortId;
use warpsim_net_workload::reduction::{Contribution, TreeId};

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
