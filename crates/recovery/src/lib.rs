//! The recovery protocol: who leads, who works, what is durable, and what may be announced.
//!
//! Each host runs one [`Node`]. [`Input`]s go in and [`Action`]s come out; sockets, clocks and files
//! are the caller's. A single machine runs the same node, with nobody else to talk to.
//!
//! ```text
//!            any failure, a host to admit, or work to move
//!        ┌───────────────────────────────────────────────────────────────┐
//!        ▼                                                               │
//!    roll call ──► plan ──► work ──► cut ──► stored ──► recorded ──► settled
//!    what is on    members,  ▲               on three   by most      in etcd, and
//!    your disk?    origin    │               disks      hosts        announced
//!                            └───────────────────────────────────────────┘
//! ```
//!
//! Determinism does the hard part. Any whole checkpoint is right, whoever made it, so any group of
//! hosts may compute, and even publish. Only *announcing* a commit needs a quorum, because the
//! announced time must never go back.
//!
//! Messages carry state, not changes of state, and are repeated as heartbeats. So any of them may
//! be lost, and nothing is ever retried by a rule of its own.

mod balance;
mod checkpoint;
mod config;
mod conversation;
mod departure;
mod election;
mod epoch;
mod followers;
mod inquest;
mod leader;
mod member;
mod message;
mod node;
mod parting;
mod plan;
mod registry;
mod relief;
mod roll_call;
mod rows;
mod vetting;

pub use checkpoint::{CheckpointId, Commit, Label, Retention, Stock};
pub use config::{Config, Timing};
pub use conversation::{Action, Announcement, Ending, Input, Move, Trouble};
pub use message::{Letter, Pids};
pub use node::Node;
pub use plan::{Caution, Origin, Plan, Round, Share};
pub use registry::{Council, Entry, Epoch, Ports, Registry, Seat, Verdict};
pub use rows::{PieceId, PieceLocation, PieceRange, locate_rows};
pub use warpsim_engine::HostId;
