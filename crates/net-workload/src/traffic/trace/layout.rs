//! The bytes of a compiled trace: an index, and then each rank's [packed](super::packed) tables.
//!
//! All ranks' tables of one kind lie together, so a process that maps the bytes touches only the pages of the ranks
//! that it runs. What a message's destination must know of it is in a small table of its own, the envelopes.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Time};

use super::format::Format;
use super::operation::{Action, Selector};
use crate::traffic::volume::Volume;

#[derive(Serialize, Deserialize)]
pub struct Index {
    pub header: Header,
    /// By rank, and then one more that has the number of operations.
    pub extents: Vec<Extent>,
}

/// What is known of the whole trace, so that nobody need go through it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    pub format: Format,
    pub ranks: u32,
    /// The line from which that follows.
    pub ranks_line: u32,
    /// Whether the file says what the unit of its times is, and that of its sizes.
    pub own_units: [bool; 2],
    pub contents: Contents,
    /// That of the first entry that names the file.
    pub volume: Volume,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Contents {
    /// Without triggers, which are only a means.
    pub operations: u64,
    /// Of the operations that wait for no other.
    pub first_start: Option<Time>,
    pub has_wildcards: bool,
    /// The highest that a send names.
    pub last_nic: u16,
    /// Whether anything waits for a flow to finish, and for a message to arrive.
    pub awaits_flows: bool,
    pub awaits_arrivals: bool,
}

/// Where a rank's operations are.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Extent {
    pub first_operation: u32,
    pub roots: u32,
    /// Where each [`Table`] begins, counting from the end of the index.
    pub tables: [usize; TABLES],
}

/// Where nothing else is said, a table has a row for each operation.
#[derive(Clone, Copy)]
pub enum Table {
    /// Its [`Kind`] and tag.
    Envelopes,
    /// The rest of [its action](encode), then [`INPUTS`] and [`WAITERS_END`].
    Records,
    /// A row for each dependency, by what it is on: the milestone, and the waiter's rank and place there.
    Waiters,
    /// The places of the operations that wait only for their time, in the order of that.
    Roots,
    /// Its line, and where its label ends. Only reports read it.
    Origins,
    /// Plain text.
    Labels,
}

pub const TABLES: usize = Table::Labels as usize + 1;

/// How many dependencies an operation is the waiter of.
pub const INPUTS: usize = 5;
/// Where its waiters end. They begin where those of the operation before it end.
pub const WAITERS_END: usize = 6;
pub const RECORD: usize = 7;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Flow,
    EagerSend,
    RendezvousSend,
    Receive,
    Compute,
    Barrier,
    Multishot,
}

impl Kind {
    #[inline]
    pub fn of(number: u64) -> Self {
        use Kind::*;
        [Flow, EagerSend, RendezvousSend, Receive, Compute, Barrier, Multishot][number as usize]
    }
}

/// An envelope, and the beginning of a record: a size, a time or a count, then the start, the peer, the cpu and the nic.
pub fn encode(action: Action) -> ([u64; 2], [u64; INPUTS]) {
    let (kind, tag, record) = match action {
        Action::Flow { to, size, not_before } => (Kind::Flow, 0, [size.0, not_before.0, to.into(), 0, 0]),
        Action::Send { to, size, tag, eager, cpu, nic } => {
            let kind = if eager { Kind::EagerSend } else { Kind::RendezvousSend };
            (kind, tag, [size.0, 0, to.into(), cpu.into(), nic.into()])
        }
        Action::Receive { selector, cpu } => {
            (Kind::Receive, selector.tag, [0, 0, selector.source.into(), cpu.into(), 0])
        }
        Action::Compute { time, cpu } => (Kind::Compute, 0, [time.0, 0, 0, cpu.into(), 0]),
        Action::Barrier { count } => (Kind::Barrier, 0, [count.into(), 0, 0, 0, 0]),
        Action::Multishot => (Kind::Multishot, 0, [0; INPUTS]),
    };
    ([kind as u64, tag], record)
}

#[inline]
pub fn decode([kind, tag]: [u64; 2], [amount, not_before, peer, cpu, nic]: [u64; INPUTS]) -> Action {
    let (peer, cpu, nic) = (peer as u32, cpu as u16, nic as u16);
    match Kind::of(kind) {
        Kind::Flow => Action::Flow { to: peer, size: Bytes(amount), not_before: Time(not_before) },
        kind @ (Kind::EagerSend | Kind::RendezvousSend) => {
            Action::Send { to: peer, size: Bytes(amount), tag, eager: kind == Kind::EagerSend, cpu, nic }
        }
        Kind::Receive => Action::Receive { selector: Selector { source: peer, tag }, cpu },
        Kind::Compute => Action::Compute { time: Time(amount), cpu },
        Kind::Barrier => Action::Barrier { count: amount as u32 },
        Kind::Multishot => Action::Multishot,
    }
}
