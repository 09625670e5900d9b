//! Listing what a store holds, and pruning what is no longer wanted.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, Inventory, PieceId, PieceRange, Retention};
use warpsim_model::Time;

use super::{Store, lock};
use crate::{Entry, Error, FileId, checksum, name};

const COPIES_AT_ONCE: usize = 8;

impl Store {
    /// The checkpoint files that are here.
    pub async fn checkpoint_files(&self) -> Result<BTreeSet<CheckpointFileId>, Error> {
        let files = self.list(name::CHECKPOINTS, name::to_checkpoint_file).await?;
        Ok(self.usable(files, FileId::Checkpoint))
    }

    /// The pieces that are here.
    pub async fn pieces(&self) -> Result<BTreeSet<PieceId>, Error> {
        Ok(self.usable(self.list_pieces().await?, FileId::Piece))
    }

    /// Its pieces and checkpoint files, even those that are passed over as damaged.
    pub(crate) async fn readable_files(
        &self,
    ) -> Result<(BTreeSet<PieceId>, BTreeSet<CheckpointFileId>), Error> {
        Ok((self.readable(self.list_pieces().await?, FileId::Piece), self.readable_checkpoint_files().await?))
    }

    async fn readable_checkpoint_files(&self) -> Result<BTreeSet<CheckpointFileId>, Error> {
        Ok(self.readable(self.list(name::CHECKPOINTS, name::to_checkpoint_file).await?, FileId::Checkpoint))
    }

    /// Takes note of files that others have written here, so that it notices if one is [lost](Self::has_lost_checkpoint).
    pub fn expect(&self, files: impl IntoIterator<Item = CheckpointFileId>) {
        lock(&self.expected_files).extend(files);
    }

    /// Whether any piece is gone that the last [inventory](Self::inventory) listed, or that was written since.
    pub async fn has_lost_pieces(&self) -> Result<bool, Error> {
        let expected = lock(&self.expected_pieces).clone();
        Ok(!expected.is_empty() && !expected.is_subset(&self.pieces().await?))
    }

    /// Likewise for the files of kept checkpoints, the last recorded one and later ones, but for those that this process has removed.
    pub async fn has_lost_checkpoint(&self) -> Result<bool, Error> {
        let expected = lock(&self.expected_files).clone();
        let found = self.checkpoint_files().await?;
        Ok(expected.difference(&found).any(|file| lock(&self.expected_files).contains(file)))
    }

    /// The checkpoint files that the last inventory did not list.
    pub async fn gained_files(&self) -> Result<BTreeSet<CheckpointFileId>, Error> {
        let found = self.checkpoint_files().await?;
        Ok(&found - &lock(&self.listed_files))
    }

    /// The checkpoints that are recorded here, including those whose files are gone.
    pub async fn checkpoints(&self) -> Result<BTreeSet<CheckpointId>, Error> {
        self.list(name::COMMITS, name::to_checkpoint).await
    }

    /// Lists what is here. Records and packs that can't be read are reported.
    pub async fn inventory(&self, mut damaged: impl FnMut(Error)) -> Result<Inventory, Error> {
        let (files, pieces) = (self.checkpoint_files().await?, self.pieces().await?);
        std::mem::take(&mut lock(&self.packs).unread).into_iter().for_each(&mut damaged);
        let unread = self.unread(&BTreeSet::new()).files;
        let loadable: BTreeSet<_> = files.iter().chain(&unread).map(|file| file.checkpoint).collect();
        let epochs = loadable.iter().map(|checkpoint| checkpoint.epoch).collect();
        let mut inventory = Inventory {
            kept: self.list(name::KEPT, name::to_epoch).await?.intersection(&epochs).copied().collect(),
            files: files.into_iter().collect(),
            rows: PieceRange::covering(&pieces),
            has_joined: self.has(&name::JOINED.into()).await?,
            uncommitted_after: self.uncommitted_after().await,
            ..Inventory::default()
        };
        *lock(&self.expected_pieces) = pieces;
        for checkpoint in self.checkpoints().await?.into_iter().rev() {
            inventory.recorded = inventory.recorded.max(checkpoint.time);
            if inventory.commits.is_empty() || loadable.contains(&checkpoint) {
                match self.commit(checkpoint).await {
                    Ok(commit) => {
                        self.readmit(Entry::Record(checkpoint));
                        inventory.commits.push(commit)
                    }
                    Err(error @ (Error::Damaged(_) | Error::Missing(_) | Error::Unreadable(..))) => {
                        self.pass_over(Entry::Record(checkpoint), &error);
                        damaged(error)
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        inventory.unread = self.unread(&loadable);
        lock(&self.kept_epochs).extend(&inventory.kept);
        for files in [&self.listed_files, &self.expected_files] {
            *lock(files) = inventory.files.iter().copied().collect();
        }
        self.expect_none_before(inventory.recorded);
        Ok(inventory)
    }

    /// Gives another store what it lacks of a checkpoint and its rows, and if it `mends`, what is damaged there. The record is written last.
    pub async fn copy_checkpoint(
        &self,
        checkpoint: CheckpointId,
        to: &Self,
        mends: bool,
    ) -> Result<(), Error> {
        let (commit, files) = (self.commit(checkpoint).await?, to.checkpoint_files().await?);
        let pieces = to.pieces().await?.into_iter().map(FileId::Piece);
        let there = &BTreeSet::from_iter(files.into_iter().map(FileId::Checkpoint).chain(pieces));
        let files = self.checkpoint_files().await?.into_iter().filter(|file| file.checkpoint == checkpoint);
        let pieces = commit.rows.iter().flat_map(|rows| rows.ids()).map(FileId::Piece);
        let copies = files.map(FileId::Checkpoint).chain(pieces).map(async |id| {
            let is_there = there.contains(&id) && (!mends || to.get(id).await.is_ok());
            if is_there { Ok(()) } else { to.put(&self.get(id).await?).await }
        });
        stream::iter(copies).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        to.record(&commit).await
    }

    /// Removes the checkpoint files that are no longer wanted, unless they are [kept](Self::keep). Pieces stay, and so
    /// do commit records, for `warpsim verify`. But a long record is abridged: it lists the rows of every epoch so far,
    /// and one of those for each commit would fill the disk.
    pub async fn prune(&self, retention: &Retention) -> Result<(), Error> {
        let pruned = self.prune_where(|checkpoint| !retention.keeps(checkpoint)).await;
        let (time, path) = (retention.uncommitted_after(), name::UNCOMMITTED.into());
        if lock(&self.records).uncommitted_after.replace(time) != Some(time) {
            // Without it, the next start only keeps more.
            match time {
                Some(time) => _ = self.write(&path, checksum::wrap(&time)).await,
                None => _ = self.objects.delete(&path).await,
            }
        }
        pruned
    }

    async fn uncommitted_after(&self) -> Option<Time> {
        let open = |file: Bytes| checksum::check(&file).and_then(|()| checksum::read(&file));
        if self.is_shared() { None } else { self.read(&name::UNCOMMITTED.into(), open).await.ok() }
    }

    /// Likewise in a shared store, where another start may still need any checkpoint but those that this one `may_remove`, or has copied there.
    pub async fn prune_shared(
        &self,
        retention: &Retention,
        may_remove: impl Fn(CheckpointId) -> bool,
    ) -> Result<(), Error> {
        let retention = retention.in_shared_store();
        let written = lock(&self.written).clone();
        self.prune_where(|it| !retention.keeps(it) && (may_remove(it) || written.contains(&it))).await
    }

    pub(super) async fn prune_where(&self, is_unwanted: impl Fn(CheckpointId) -> bool) -> Result<(), Error> {
        let (mut files, kept) =
            (self.readable_checkpoint_files().await?, self.list(name::KEPT, name::to_epoch).await?);
        let goes = |checkpoint: &CheckpointId| is_unwanted(*checkpoint) && !kept.contains(&checkpoint.epoch);
        files.retain(|file| goes(&file.checkpoint));
        let removed = self.remove(files.into_iter().map(FileId::Checkpoint)).await;
        lock(&self.written).retain(|checkpoint| removed.is_err() || !is_unwanted(*checkpoint));
        let long = Vec::from_iter(lock(&self.records).long.iter().copied().filter(goes));
        for checkpoint in long {
            // One that stays as it is does no harm.
            if let Ok(Commit { totals, .. }) = self.commit(checkpoint).await {
                let abridged = checksum::wrap(&Commit::abridged(checkpoint, totals));
                _ = self.write(&name::of_commit(checkpoint), abridged).await;
            }
            lock(&self.records).long.remove(&checkpoint);
        }
        self.remove_discarded_records().await;
        removed
    }

    /// Removes files as far as it can, and fails if any stays.
    pub async fn remove(&self, files: impl IntoIterator<Item = FileId>) -> Result<(), Error> {
        let files = BTreeSet::from_iter(files);
        lock(&self.expected_files).retain(|&file| !files.contains(&FileId::Checkpoint(file)));
        let mut removed = self.remove_files(files.iter().copied()).await;
        for id in files.into_iter().filter_map(FileId::piece) {
            removed = removed.and(self.remove_packed(id).await);
        }
        removed
    }

    pub(super) async fn remove_files(&self, files: impl Iterator<Item = FileId>) -> Result<(), Error> {
        let paths: Vec<_> = files.map(|id| Ok(name::of_file(id))).collect();
        let outcomes: Vec<_> = self.objects.delete_stream(stream::iter(paths).boxed()).collect().await;
        outcomes.into_iter().try_for_each(|outcome| match outcome {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(Error::Other(self.place.to_string(), error.into())),
        })
    }
}
