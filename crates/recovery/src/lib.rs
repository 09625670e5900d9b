//! The recovery protocol: who works, from which checkpoint, and what may be announced. It is described on
//! one page, in `docs/recovery.md`.
//!
//! Each host runs one [`Node`]. [`Input`]s go in and [`Action`]s come out; sockets, clocks and files are
//! the caller's. A single machine runs the same node, with no peers and no etcd.
//!
//! Simulation is deterministic, so any whole checkpoint is right, whoever made it, and work never has to
//! wait for agreement. Only announcements do, and etcd alone decides them: see [`Proposal::apply`].
//!
//! Messages carry the sender's state, not changes to it, and are repeated as heartbeats. So any of them
//! may be lost.

mod announcement;
mod config;
mod context;
mod epoch;
mod etcd;
mod eviction;
mod failure_policy;
mod followers;
mod io;
mod lapses;
mod leader;
mod lease;
mod message;
mod migration;
mod node;
mod outbox;
mod participant;
mod parts;
mod plan;
mod reach;
mod shutdown;
mod slow_hosts;
mod slowdown;
mod store_lease;
mod suspects;
mod tenure;
pub mod timeouts;
mod view_change;
mod waiting;

pub use announcement::{Announcement, Ending, Move, Pids};
pub use config::{Config, Location, Spread};
pub use etcd::{
    EtcdCluster, EtcdMember, EtcdMode, FormerHosts, Founders, Founding, Heritage, HostsFile, HostsFiles,
    Ports, Predecessors, Proposal, RunState, Succession,
};
pub use failure_policy::Failure;
pub use io::{Action, CheckResult, Input, Mark, Marks};
pub use message::{Message, Stored};
pub use node::Node;
pub use plan::{Member, Origin, Plan};
pub use warpsim_engine::HostId;
