//! A host: one machine's supervisor. A run on one machine is a cluster of one host.
//!
//! [`Host`] does what the [recovery protocol](warpsim_recovery) asks, and decides nothing itself.
//! The protocol has a thread of its own, which never waits for a disk, a socket or a worker, so
//! that heartbeats keep going whatever else is stuck.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod authority;
pub(crate) mod buffers;
mod build;
pub(crate) mod bulk;
mod context;
mod ending;
mod epoch_task;
mod host;
mod net;
mod parent_death;
mod processor_time;
mod publishing;
pub(crate) mod recent_reads;
mod remembered;
mod roster;
mod run_folder;
mod sequential_services;
mod settings;
pub(crate) mod shared_ids;
mod slow_start;
mod storage;
mod trial;

pub use authority::{admit_start, note_first_launch};
pub use build::{build_hash, saved_name, saved_name_by, set_source_hash};
pub use context::{ConfirmClaim, Source, Status, StatusEvent};
pub use ending::completion::Completion;
pub use ending::outcome::{Outcome, Publisher, RunStatistics};
pub use host::{Host, StopHandle};
pub use net::joining::join;
pub use parent_death::die_with_parent;
pub use publishing::transfer::cannot_hand_on;
pub use remembered::{
    LauncherId, LaunchersMemory, last_recorded, may_lack_a_commit, remember_commit, remembered_in,
};
pub use roster::Edits;
pub use run_folder::folder::{Folder, lock, refuse_removed_run};
pub use sequential_services::SequentialServices;
pub use settings::{Launch, Place, Settings};
pub use slow_start::say_if_slow;
pub use storage::shared_store::{existing_store, run_key};
use warpsim_run_folder::{
    FINAL_FILES, FolderLock, LOCK, Publication, PublicationWriter, note_removal, write_atomically,
};
use warpsim_store::{held, own};

/// How the error of a host begins whose credentials etcd has refused.
pub const ETCD_REFUSAL: &str = "can't use --etcd; check";

/// Why a host stopped before its run did.
#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// Its settings or its folder can't be used, and trying again won't help.
    #[error("{0}")]
    BadInput(String),
    /// Another process has its folder. That may be its predecessor, which is slow to stop.
    #[error("{0}")]
    Busy(String),
    /// It was told to.
    #[error("it was stopped, or taken over by another launch")]
    Stopped,
    /// Anything else.
    #[error("{0}")]
    Other(String),
}

impl Error {
    /// The failure to use a path that the user gave. It is bad input if the path is to blame, and not a full
    /// disk, say, or a lack of memory.
    pub fn of_path(what: impl std::fmt::Display, error: &std::io::Error) -> Self {
        use std::io::ErrorKind::*;
        match error.kind() {
            NotFound | PermissionDenied | AlreadyExists | NotADirectory | IsADirectory
            | ReadOnlyFilesystem | InvalidInput | InvalidFilename => {
                Self::BadInput(format!("{what}: {error}"))
            }
            _ => Self::Other(format!("{what}: {error}")),
        }
    }

    /// The loss of a folder that was held open. It is bad input if it was moved.
    pub fn of_lost_folder(error: std::io::Error) -> Self {
        if own::is_refusal(&error) { Self::BadInput(error.to_string()) } else { Self::other(error) }
    }

    /// The same, for another process, which does not know the path of a folder that this one holds open.
    pub fn named(self) -> Self {
        match self {
            Self::BadInput(text) => Self::BadInput(held::named(&text)),
            Self::Busy(text) => Self::Busy(held::named(&text)),
            Self::Other(text) => Self::Other(held::named(&text)),
            Self::Stopped => Self::Stopped,
        }
    }

    /// A failure that is not the input's fault.
    pub fn other(error: impl ToString) -> Self {
        Self::Other(error.to_string())
    }
}
