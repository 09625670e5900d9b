//! What every format describes: operations, each at one rank, and what they wait for.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};

/// A schedule's operations are numbered rank by rank, and within a rank in the order of the file or, in GOAL, of their labels.
/// Triggers follow the flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct OpId(pub u32);

impl OpId {
    /// The rest of a tag's bits say what has happened to the operation.
    pub const BITS: u32 = 29;

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// An operation by its rank and its place there, which are known before its number is.
#[derive(Clone, Copy, Default)]
pub struct Place {
    pub rank: u32,
    pub index: u32,
}

/// Whom a message is from and its tag, or which messages a receive takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Selector {
    pub source: u32,
    pub tag: u64,
}

impl Selector {
    /// The wildcards.
    pub const ANY_SOURCE: u32 = u32::MAX;
    pub const ANY_TAG: u64 = u64::MAX;

    /// All those that take a message with this one. The first is itself.
    pub fn widened(self) -> [Self; 4] {
        let (source, tag) = (Self::ANY_SOURCE, Self::ANY_TAG);
        [self, Self { source, ..self }, Self { tag, ..self }, Self { source, tag }]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A message that needs no receive. It finishes when its source knows that it has arrived.
    Flow {
        to: u32,
        size: Bytes,
        not_before: Time,
    },
    /// An `eager` send finishes as it starts, and any other when a receive has taken its message.
    Send {
        to: u32,
        size: Bytes,
        tag: u64,
        eager: bool,
        cpu: u16,
        nic: u16,
    },
    Receive {
        selector: Selector,
        cpu: u16,
    },
    Compute {
        time: Time,
        cpu: u16,
    },
    /// A trigger that finishes at its `count`-th input.
    Barrier {
        count: u32,
    },
    /// A trigger that passes each input on to the next of those that wait for it.
    Multishot,
}

impl Action {
    /// The destination and size of what it sends.
    pub fn message(self) -> Option<(u32, Bytes)> {
        match self {
            Self::Flow { to, size, .. } | Self::Send { to, size, .. } => Some((to, size)),
            _ => None,
        }
    }

    pub fn is_trigger(self) -> bool {
        matches!(self, Self::Barrier { .. } | Self::Multishot)
    }

    pub fn not_before(self) -> Time {
        if let Self::Flow { not_before, .. } = self { not_before } else { Time::ZERO }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    Started,
    Finished,
    /// All of its message has arrived. It is the destination that sees this.
    Arrived,
}

/// When the operation `on` reaches `milestone`, `waiter` gets an input.
#[derive(Clone, Copy)]
pub struct Dependency {
    pub on: OpId,
    pub milestone: Milestone,
    pub waiter: OpId,
}
