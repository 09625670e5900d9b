//! A checkpoint file is read and checked once for all who want a part of it.
//!
//! The LPs of a lost host are dealt out to all the others, so each of them asks for its file at the same moment.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tokio::sync::OnceCell;
use warpsim_store::{DataFile, FileId};

/// For how long a file stays in memory after it was first asked for.
const KEPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RecentReads(Mutex<BTreeMap<FileId, Weak<OnceCell<DataFile>>>>);

impl RecentReads {
    /// Awaits `read`, unless the file has just been read, or is being read. A failure is not remembered.
    pub async fn get_or_read<E>(
        &self,
        id: FileId,
        read: impl Future<Output = Result<DataFile, E>>,
    ) -> Result<DataFile, E> {
        self.slot(id).get_or_try_init(|| read).await.cloned()
    }

    fn slot(&self, id: FileId) -> Arc<OnceCell<DataFile>> {
        let mut slots = self.0.lock().expect("nothing panics while it is locked");
        slots.retain(|_, slot| slot.strong_count() > 0);
        slots.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let slot = Arc::default();
            slots.insert(id, Arc::downgrade(&slot));
            let kept = Arc::clone(&slot);
            tokio::spawn(async move {
                tokio::time::sleep(KEPT_FOR).await;
                drop(kept);
            });
            slot
        })
    }
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::{EpochId, PieceRange};

    use super::*;

    #[tokio::test]
    async fn a_file_is_read_again_only_after_a_failure_or_a_while() {
        let (reads, file) = (
            RecentReads::default(),
            DataFile::of_rows(Default::default(), PieceRange::empty(EpochId(1), 0).next(), vec![]),
        );
        let is_kept = async || reads.get_or_read(file.id(), async { Err(()) }).await.is_ok();
        assert!(!is_kept().await);
        reads.get_or_read(file.id(), async { Ok::<_, ()>(file.clone()) }).await.unwrap();
        assert!(is_kept().await);
        tokio::time::sleep(2 * KEPT_FOR).await;
        assert!(!is_kept().await);
    }
}
