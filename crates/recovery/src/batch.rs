//! What the keeper asks of a host, and what that answers.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointFileId, EpochId, PieceRange};

use crate::HostId;

/// Files that a host is to copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    /// The epoch in which it was ordered. Its copies are of use in any later one too.
    pub epoch: EpochId,
    /// Tells it from that epoch's other batches.
    pub number: u64,
    /// What the copies are for. It takes the place of the last batch with the same purpose.
    pub purpose: Purpose,
    /// What to copy.
    pub transfers: Vec<Transfer>,
    /// Whether nothing more is queued for that purpose.
    pub is_last: bool,
}

/// Why files are copied. They go to the host's own disk, unless the run has a [store for them](Self::is_for_store).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// They are files of the checkpoint that the epoch began with.
    Origin,
    /// They are its rows, which every later checkpoint lists too.
    Rows,
    /// They belong to a checkpoint that is kept for good. Its record is copied with them.
    Kept,
    /// They are rows of which the shared store has the only copy.
    Spare,
}

impl Purpose {
    pub(crate) const ALL: [Self; 4] = [Self::Origin, Self::Rows, Self::Kept, Self::Spare];

    /// Whether the copies go to the shared store, in a run that has one.
    pub fn is_for_store(self) -> bool {
        self != Self::Spare
    }

    /// Whether no commit is made without these copies, so that the epoch fails if one does.
    pub fn is_vital(self) -> bool {
        self == Self::Rows
    }
}

/// Some files, and where to get them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// Which.
    pub files: Files,
    /// Hosts that have them all.
    pub from: Vec<HostId>,
}

/// Files that are copied together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Files {
    /// One file of a checkpoint.
    Checkpoint(CheckpointFileId),
    /// Pieces of rows.
    Rows(PieceRange),
}

impl fmt::Display for Files {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Checkpoint(file) => {
                write!(formatter, "a file of the checkpoint at {}", file.checkpoint.time)
            }
            Self::Rows(_) => formatter.write_str("a piece of rows"),
        }
    }
}

/// How far a host has come with a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub number: u64,
    /// Once it is done, the places of the transfers that have failed.
    pub failed: Option<Vec<usize>>,
}
