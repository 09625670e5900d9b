//! What a rank tells itself or another, in the 32 bits of a timer's tag.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::operation::OpId;

/// Something that serves one operation at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub enum Resource {
    Cpu(u16),
    Nic(u16),
    /// The port on its server's scale-up switch.
    ScaleUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signal {
    /// The time has come for the next of the operations that wait for nothing else.
    Due,
    /// Operations queue for this, and it is free.
    Free(Resource),
    /// A computation's time is over, or a message's source may know that it has been taken.
    Finish(OpId),
    /// Something that the operation waits for has happened at another rank.
    Input(OpId),
    /// A send to this rank has started. This gives messages their order.
    Sent(OpId),
}

impl Signal {
    pub fn tag(self) -> u32 {
        let (kind, number) = match self {
            Self::Due => (0, 0),
            Self::Free(Resource::Cpu(cpu)) => (1, cpu.into()),
            Self::Free(Resource::Nic(nic)) => (2, nic.into()),
            Self::Finish(op) => (3, op.0),
            Self::Input(op) => (4, op.0),
            Self::Sent(op) => (5, op.0),
            Self::Free(Resource::ScaleUp) => (6, 0),
        };
        kind << OpId::BITS | number
    }

    pub fn from_tag(tag: u32) -> Self {
        let op = OpId(tag % (1 << OpId::BITS));
        match tag >> OpId::BITS {
            0 => Self::Due,
            1 => Self::Free(Resource::Cpu(tag as u16)),
            2 => Self::Free(Resource::Nic(tag as u16)),
            3 => Self::Finish(op),
            4 => Self::Input(op),
            5 => Self::Sent(op),
            _ => Self::Free(Resource::ScaleUp),
        }
    }
}
