//! Which files of a checkpoint a host or its launcher has, and how they ask each other for those.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::{CheckpointId, Commit};
use warpsim_store::{Error, FileId};

use crate::records::Stores;

/// What a host and its launcher say about a checkpoint's files, whichever way those go.
#[derive(Serialize, Deserialize)]
pub(super) enum Transfer {
    Offer(Holdings),
    Want(Vec<FileId>),
    /// With its bytes, unless it can't be read.
    File(FileId, Option<ByteBuf>),
}

/// A checkpoint's record, and those of its files and pieces that are in some place.
#[derive(Serialize, Deserialize)]
pub(super) struct Holdings {
    pub commit: Commit,
    pub files: BTreeSet<FileId>,
}

impl Holdings {
    pub fn of(stores: &Stores, checkpoint: CheckpointId) -> Result<Self, Error> {
        let (commit, pieces) = (stores.commit(checkpoint)?, stores.pieces()?);
        let pieces = commit.rows.iter().flat_map(|range| range.ids()).filter(|id| pieces.contains(id));
        let states = stores.listing()?.into_iter().filter(|id| id.checkpoint == checkpoint);
        Ok(Self { files: states.map(FileId::Checkpoint).chain(pieces.map(FileId::Piece)).collect(), commit })
    }
}
