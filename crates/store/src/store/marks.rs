//! Empty files whose names record a fact: a run's id, a kept or claimed epoch, a line that may be printed.

use std::collections::BTreeSet;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use warpsim_catalog::{CheckpointId, EpochId, RunId};
use warpsim_model::Time;

use super::{Store, lock};
use crate::{Error, name};

impl Store {
    /// The ids that the run has in a shared store.
    pub async fn run_ids(&self) -> Result<BTreeSet<RunId>, Error> {
        self.list(name::RUN_IDS, name::to_run_id).await
    }

    /// Gives it one, and returns once that is synced.
    pub async fn add_run_id(&self, id: RunId) -> Result<(), Error> {
        self.mark(name::of_run_id(id)).await
    }

    /// Whether it has this one.
    pub async fn has_run_id(&self, id: RunId) -> Result<bool, Error> {
        self.has(&name::of_run_id(id)).await
    }

    /// Notes that this disk's host has worked in the run, and returns once that is synced.
    pub async fn note_joining(&self) -> Result<(), Error> {
        self.mark(name::JOINED.into()).await
    }

    /// Notes that no later command may prune this epoch's checkpoints, and returns once that is synced.
    pub async fn keep(&self, epoch: EpochId) -> Result<(), Error> {
        lock(&self.kept_epochs).insert(epoch);
        self.mark(name::of_mark(name::KEPT, epoch)).await
    }

    /// Notes on a host's disk that this epoch is of its run, and so are the epoch's records in a shared store.
    pub async fn claim(&self, epoch: EpochId) -> Result<(), Error> {
        self.mark(name::of_mark(name::EPOCHS, epoch)).await
    }

    /// Whether this disk has [claimed](Self::claim) the epoch.
    pub async fn has_claimed(&self, epoch: EpochId) -> Result<bool, Error> {
        self.has(&name::of_mark(name::EPOCHS, epoch)).await
    }

    /// Notes that a signal has stopped a sequential run at this checkpoint, and prunes all earlier such but one. In a shared
    /// store they stay, since each is another start's last.
    /// A what-if's are kept apart, since it may have begun with the parallel engine's work.
    pub async fn note_interruption(&self, checkpoint: CheckpointId, is_what_if: bool) -> Result<(), Error> {
        self.mark(name::of_interruption(checkpoint, is_what_if)).await?;
        let mut old = self.interruptions(is_what_if).await?;
        old.retain(|&other| other < checkpoint && !self.is_shared());
        old.pop_last();
        _ = self.prune_where(|checkpoint| old.contains(&checkpoint)).await;
        Ok(())
    }

    /// The checkpoints that have been noted so.
    pub async fn interruptions(&self, is_what_if: bool) -> Result<BTreeSet<CheckpointId>, Error> {
        self.list(name::interruptions(is_what_if), name::to_checkpoint).await
    }

    /// See [`LineMarks`](crate::LineMarks).
    pub(crate) async fn announce(&self, time: Time, author: u64) -> Result<BTreeSet<(Time, u64)>, Error> {
        self.write(&name::of_announcement((time, author)), Bytes::new()).await?;
        let all = self.list(name::ANNOUNCED, name::to_announcement).await?;
        for &earlier in all.range(..(time, 0)) {
            // A store that refuses one will refuse all, and there are then more of them for each line.
            if self.objects.delete(&name::of_announcement(earlier)).await.is_err() {
                break;
            }
        }
        Ok(all)
    }

    pub(super) async fn mark(&self, path: Path) -> Result<(), Error> {
        // A write that was cut short may have left a mark that can be seen, and is not synced.
        let was_synced = lock(&self.synced_marks).contains(&path);
        if !(was_synced && self.has(&path).await?) {
            self.write(&path, Bytes::new()).await?;
            lock(&self.synced_marks).insert(path);
        }
        Ok(())
    }
}
