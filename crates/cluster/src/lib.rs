//! A host: one machine's supervisor. A run on one machine is a cluster of one host.
//!
//! [`Host`] does what the [recovery protocol](warpsim_recovery) asks, and decides nothing itself.
//! The protocol has a thread of its own, which never waits for a disk, a socket or a worker, so
//! that heartbeats keep going whatever else is stuck.
//!
//! | the protocol asks to | module |
//! | --- | --- |
//! | start an epoch: link up, load, run the workers, store their cuts | `shift`, `parcels` |
//! | store the rows of tables, and collect them at the end | `rows` |
//! | send a letter | `peers` |
//! | list, record and prune | `clerk` |
//! | register an epoch or a commit | `etcd` |
//! | publish | `harvest`, `career`, `publication`, `tidings`, `transfer`, `installation` |
//!
//! Parcels, harvests and files go from host to host through `bulk`.

mod bulk;
mod bulletin;
mod career;
mod clerk;
mod context;
mod etcd;
mod folder;
mod harvest;
mod host;
mod installation;
mod parcels;
mod peers;
mod publication;
mod rows;
mod settings;
mod shift;
mod tidings;
mod transfer;

pub use bulletin::{Bulletin, Item, Voice};
pub use etcd::require_program as require_etcd;
pub use etcd::tether::tether;
pub use folder::{Folder, lock};
pub use harvest::{Outcome, Publisher, Tally};
pub use host::{Dismissal, Host};
pub use installation::{Installation, TableChunks};
pub use publication::{Publication, draft_of, write_atomically};
pub use settings::{Place, Settings};
pub use tidings::Tidings;

/// Why a host stopped before its run did.
#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// Its settings or its folder can't be used, and trying again won't help.
    #[error("{0}")]
    BadInput(String),
    /// It was told to.
    #[error("it was stopped, or taken over by another launch")]
    Dismissed,
    /// Anything else.
    #[error("{0}")]
    Other(String),
}

impl Error {
    fn other(error: impl ToString) -> Self {
        Self::Other(error.to_string())
    }
}
