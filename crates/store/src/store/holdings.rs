//! Which files of its last commit a disk was given. A host has only some, so nothing else tells that one is gone.

use std::collections::BTreeSet;

use bytes::Bytes;
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, PieceRange};

use super::{Store, lock};
use crate::{Damaged, Error, FileId, checksum, name};

type Holdings = (CheckpointId, Vec<CheckpointFileId>, Vec<PieceRange>);

impl Store {
    /// Notes which of a commit's files and pieces others count on this place to have.
    pub async fn note_holdings(&self, commit: &Commit) -> Result<(), Error> {
        let mut files = Vec::from_iter(lock(&self.expected_files).iter().copied());
        files.retain(|file| file.checkpoint == commit.checkpoint);
        let listed = BTreeSet::from_iter(commit.rows.iter().flat_map(|range| range.ids()));
        let pieces = &listed & &lock(&self.expected_pieces);
        let holdings: Holdings = (commit.checkpoint, files, PieceRange::covering(&pieces));
        self.write(&name::HOLDINGS.into(), checksum::wrap(&holdings)).await
    }

    /// What was noted of a checkpoint. That is nothing if the note is another's, or has been lost.
    pub async fn holdings(&self, checkpoint: CheckpointId) -> Result<BTreeSet<FileId>, Error> {
        let open = |file: Bytes| -> Result<Holdings, Damaged> {
            checksum::check(&file)?;
            checksum::read(&file).or(Err(Damaged))
        };
        match self.read(&name::HOLDINGS.into(), open).await {
            Ok((noted, files, rows)) if noted == checkpoint => {
                let pieces = rows.into_iter().flat_map(PieceRange::ids).map(FileId::Piece);
                Ok(files.into_iter().map(FileId::Checkpoint).chain(pieces).collect())
            }
            Ok(_) | Err(Error::Missing(_) | Error::Damaged(_)) => Ok(BTreeSet::new()),
            Err(error) => Err(error),
        }
    }
}
