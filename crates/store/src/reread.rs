//! Reading what a folder holds again, to find damage while other copies are still sound.

use std::io;
use std::path::Path;

use rustix::fs::{Advice, fadvise};

use crate::{Entry, Error, FileId, Store, checksum, name, own};

impl Store {
    /// All that is here: the pieces, the records and then the checkpoint files, which are soon replaced anyway.
    pub async fn entries(&self) -> Result<Vec<Entry>, Error> {
        let pieces = self.pieces().await?.into_iter().map(FileId::Piece).map(Entry::File);
        let records = self.checkpoints().await?.into_iter().rev().map(Entry::Record);
        let files = self.checkpoint_files().await?.into_iter().rev().map(FileId::Checkpoint).map(Entry::File);
        Ok(pieces.chain(records).chain(files).collect())
    }

    /// Whether a file in a folder is found intact at the first try. That takes little memory, however large it is. If it is
    /// not, only reading it in the usual way says why.
    pub async fn is_intact(&self, entry: Entry) -> bool {
        let Some(folder) = &self.folder else { return false };
        let path = folder.join(name::of_entry(entry).as_ref());
        matches!(tokio::task::spawn_blocking(move || reread(&path, entry)).await, Ok(Ok(true)))
    }
}

fn reread(path: &Path, entry: Entry) -> io::Result<bool> {
    let file = own::open(path)?;
    // The kernel's copy may be sound where the disk's is not.
    let forget = || _ = fadvise(&file, 0, None, Advice::DontNeed);
    forget();
    let is_intact = match entry {
        Entry::File(id) => checksum::check_stream(&file, &id),
        Entry::Record(checkpoint) => checksum::check_stream(&file, &checkpoint),
    };
    // Or the other way round, after one bad read. That must not condemn what may be the only copy.
    if !matches!(is_intact, Ok(true)) {
        forget();
    }
    is_intact
}
