//! The recovery protocol: who works, from which checkpoint, and what may be announced. It is described on
//! one page, in `docs/recovery.md`.
//!
//! Each host runs one [`Node`]. [`Input`]s go in and [`Action`]s come out; sockets, clocks and files are
//! the caller's. A single machine runs the same node, with no peers.
//!
//! Simulation is deterministic, so any whole checkpoint is right, whoever made it, and work never has to
//! wait for agreement. Only announcements do, and the run's one [authority](AuthorityKind) decides them.
//!
//! Messages carry the sender's state, not changes to it, and are repeated as heartbeats. So any of them
//! may be lost.
//!
//! Each folder uses only those after it: `leader`, `authority`, `epoch`, `keeper`, `participant`, `sickness`, `past`.

mod announcement;
mod attendance;
mod authority;
mod batch;
mod config;
mod context;
mod crowding;
mod epoch;
mod failure_rate;
mod followers;
mod host_names;
mod io;
mod keeper;
mod laggards;
mod leader;
mod lease;
mod login;
mod message;
mod node;
mod outbox;
mod participant;
mod parts;
mod past;
mod pauses;
mod plan;
mod reach;
mod relay;
mod replicas;
mod roster;
mod shutdown;
mod sickness;
mod silence;
mod succession;
pub mod timeouts;
mod token;

pub use announcement::{Announcement, Ending, Move, Pids};
pub use batch::{Batch, Files, Purpose, Transfer};
pub use config::{COPIES, Config, ProcessorTimes, Spread};
pub use io::{Action, FormerNames, Input};
pub use message::{Message, Stored};
pub use node::Node;
pub use past::{AuthorityKind, HostsFile, Mark, Marks, Memory, Note, Proposal, RunState};
pub use plan::{Member, Origin, Plan};
pub use roster::{Location, Roster, RosterVersion};
pub use sickness::failure_policy::Failure;
pub use token::Token;
pub use warpsim_catalog::HostId;
