//! A host: one machine's supervisor. A run on one machine is a cluster of one host.
//!
//! [`Host`] does what the [recovery protocol](warpsim_recovery) asks, and decides nothing itself.
//! The protocol has a thread of its own, which never waits for a disk, a socket or a worker, so
//! that heartbeats keep going whatever else is stuck.

mod build;
mod bulk;
mod bulk_server;
mod completion;
mod context;
mod disk_probe;
mod disk_queue;
mod distribution;
mod epoch_task;
#[cfg_attr(not(feature = "etcd"), path = "without_etcd.rs")]
mod etcd;
mod folder;
mod host;
mod memory;
mod outcome;
mod parent_death;
mod peers;
mod publication;
mod publication_writer;
mod replication;
mod results;
mod rows;
mod settings;
mod transfer;

pub use build::build_hash;
pub use completion::Completion;
pub use context::{Source, Status, StatusEvent};
pub use etcd::require_program as require_etcd;
pub use folder::{Folder, lock};
pub use host::{Host, StopHandle};
pub use memory::last_recorded;
pub use outcome::{Outcome, Publisher, RunStatistics};
pub use parent_death::die_with_parent;
pub use publication::{Publication, draft_of, write_atomically, write_atomically_with};
pub use publication_writer::{PublicationWriter, TableChunks};
pub use settings::{Place, Settings};

/// Why a host stopped before its run did.
#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// Its settings or its folder can't be used, and trying again won't help.
    #[error("{0}")]
    BadInput(String),
    /// It was told to.
    #[error("it was stopped, or taken over by another launch")]
    Stopped,
    /// Anything else.
    #[error("{0}")]
    Other(String),
}

impl Error {
    fn other(error: impl ToString) -> Self {
        Self::Other(error.to_string())
    }
}
