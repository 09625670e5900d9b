//! What a rank tells itself or another, in the 32 bits of a timer's tag.

use super::operation::OpId;

/// Timers from this tag on are no signals, but messages between two ranks of one endpoint.
pub const LOCAL_MESSAGES: u32 = 6 << OpId::BITS;
/// The timer at which a trace begins that follows another entry.
pub const BEGINNING: u32 = 7 << OpId::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signal {
    /// The time has come for the next of the operations that wait for nothing else.
    Due,
    /// What a waiting operation needs may be free.
    Free,
    /// All else that was due at this moment has happened, so the computations that became ready in it may start.
    Settled,
    /// A computation's time is over, or a message's source may know that it has been taken.
    Finish(OpId),
    /// Something that the operation waits for has happened at another rank.
    Input(OpId),
    /// A send to this rank has started. This gives messages their order.
    Sent(OpId),
}

impl Signal {
    /// The `slot` is that of the rank which it is for.
    pub fn tag(self, slot: u32) -> u32 {
        let (kind, number) = match self {
            Self::Due => (0, slot),
            Self::Free => (1, slot),
            Self::Settled => (2, slot),
            Self::Finish(op) => (3, op.0),
            Self::Input(op) => (4, op.0),
            Self::Sent(op) => (5, op.0),
        };
        kind << OpId::BITS | number
    }

    pub fn from_tag(tag: u32) -> Self {
        let op = OpId(tag % (1 << OpId::BITS));
        match tag >> OpId::BITS {
            0 => Self::Due,
            1 => Self::Free,
            2 => Self::Settled,
            3 => Self::Finish(op),
            4 => Self::Input(op),
            _ => Self::Sent(op),
        }
    }
}
