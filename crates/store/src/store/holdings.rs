//! Which files of its last commit, and of each kept checkpoint, a disk was given. A host has only some, so nothing else tells that one is gone.

use std::collections::BTreeSet;

use bytes::Bytes;
use object_store::path::Path;
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, PieceId, PieceRange};

use super::{Store, lock};
use crate::{Damaged, Error, FileId, checksum, name};

type Holdings = (CheckpointId, Vec<CheckpointFileId>, Vec<PieceRange>);

fn note_of(commit: &Commit, files: &BTreeSet<CheckpointFileId>, pieces: &BTreeSet<PieceId>) -> Bytes {
    let files = files.iter().copied().filter(|file| file.checkpoint == commit.checkpoint).collect();
    let listed = BTreeSet::from_iter(commit.rows.iter().flat_map(|range| range.ids()));
    let holdings: Holdings = (commit.checkpoint, files, PieceRange::covering(&(&listed & pieces)));
    checksum::wrap(&holdings)
}

impl Store {
    /// Notes which of a commit's files and pieces others count on this place to have.
    pub async fn note_holdings(&self, commit: &Commit) -> Result<(), Error> {
        let files = lock(&self.expected_files).clone();
        let note = note_of(commit, &files, &lock(&self.expected_pieces));
        self.write(&name::HOLDINGS.into(), note).await
    }

    /// What was noted of a checkpoint. That is nothing if the note is another's, or has been lost.
    pub async fn holdings(&self, checkpoint: CheckpointId) -> Result<BTreeSet<FileId>, Error> {
        self.read_note(&name::HOLDINGS.into(), checkpoint).await
    }

    /// Records a commit whose checkpoint is never pruned.
    pub async fn keep_and_record(&self, commit: &Commit) -> Result<(), Error> {
        self.keep(commit.checkpoint.epoch).await?;
        self.record(commit).await
    }

    /// The same, and then notes for good which of its files and pieces are here.
    pub async fn record_as_kept(&self, commit: &Commit) -> Result<(), Error> {
        self.keep_and_record(commit).await?;
        // Only `verify` reads it, so the commit does not depend on it.
        if let (Ok(files), Ok(pieces)) = (self.checkpoint_files().await, self.pieces().await) {
            _ = self.write(&name::of_kept(commit.checkpoint), note_of(commit, &files, &pieces)).await;
        }
        Ok(())
    }

    /// Adds to those notes what has come since. What this process has found damaged, and reported, is taken out.
    pub async fn renew_kept_holdings(&self) -> Result<(), Error> {
        let (files, pieces) = (self.checkpoint_files().await?, self.pieces().await?);
        for checkpoint in self.kept_checkpoints().await? {
            let Ok(commit) = self.commit(checkpoint).await else { continue };
            let (mut its_files, mut its_pieces) = (BTreeSet::new(), BTreeSet::new());
            for id in self.kept_holdings(checkpoint).await? {
                match id {
                    FileId::Checkpoint(file) => its_files.insert(file),
                    FileId::Piece(piece) => its_pieces.insert(piece),
                };
            }
            let old = note_of(&commit, &its_files, &its_pieces);
            let (its_files, its_pieces) =
                (self.usable(its_files, FileId::Checkpoint), self.usable(its_pieces, FileId::Piece));
            let new = note_of(&commit, &(&its_files | &files), &(&its_pieces | &pieces));
            if new != old {
                self.write(&name::of_kept(checkpoint), new).await?;
            }
        }
        Ok(())
    }

    /// The checkpoints that have such a note.
    pub async fn kept_checkpoints(&self) -> Result<BTreeSet<CheckpointId>, Error> {
        self.list(name::KEPT, name::to_checkpoint).await
    }

    /// What it says of one of them.
    pub async fn kept_holdings(&self, checkpoint: CheckpointId) -> Result<BTreeSet<FileId>, Error> {
        self.read_note(&name::of_kept(checkpoint), checkpoint).await
    }

    async fn read_note(&self, path: &Path, checkpoint: CheckpointId) -> Result<BTreeSet<FileId>, Error> {
        let open = |file: Bytes| -> Result<Holdings, Damaged> {
            checksum::check(&file)?;
            checksum::read(&file).or(Err(Damaged))
        };
        match self.read(path, open).await {
            Ok((noted, files, rows)) if noted == checkpoint => {
                let pieces = rows.into_iter().flat_map(PieceRange::ids).map(FileId::Piece);
                Ok(files.into_iter().map(FileId::Checkpoint).chain(pieces).collect())
            }
            Ok(_) | Err(Error::Missing(_) | Error::Damaged(_)) => Ok(BTreeSet::new()),
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::EpochId;
    use warpsim_model::Time;

    use super::*;
    use crate::DataFile;

    #[tokio::test]
    async fn the_note_of_a_kept_checkpoint_gains_files_that_come_later() {
        let (folder, rows) = (tempfile::tempdir().unwrap(), PieceRange::empty(EpochId(1), 0));
        let (store, piece) = (
            Store::folder(folder.path()).unwrap(),
            DataFile::of_rows(Default::default(), rows.next(), vec![0]),
        );
        let checkpoint = CheckpointId { time: Time(1), epoch: rows.epoch };
        let commit =
            Commit { checkpoint, totals: Default::default(), rows: vec![PieceRange { end: 1, ..rows }] };
        store.record_as_kept(&commit).await.unwrap();
        let is_noted = async || {
            store.renew_kept_holdings().await.unwrap();
            store.kept_holdings(checkpoint).await.unwrap().contains(&piece.id())
        };
        store.put(&piece).await.unwrap();
        assert!(is_noted().await);
        store.remove([piece.id()]).await.unwrap();
        assert!(is_noted().await);
        store.pass_over(piece.id(), &Error::Damaged(String::new()));
        assert!(!is_noted().await);
    }
}
