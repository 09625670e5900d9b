//! Reading what a folder holds again, to find damage while other copies are still sound.

use std::io::{self, Read};
use std::path::Path;

use rustix::fs::{Advice, fadvise};

use crate::{Entry, Error, FileId, JobMark, Store, checksum, name, own};

impl Store {
    /// All that is here: the pieces, the records and then the checkpoint files, which are soon replaced anyway. Of the files that are
    /// passed over, it has those that are damaged.
    pub async fn entries(&self) -> Result<Vec<Entry>, Error> {
        let (pieces, files) = self.readable_files().await?;
        let records = self.checkpoints().await?.into_iter().rev().map(Entry::Record);
        let files = files.into_iter().rev().map(FileId::Checkpoint).map(Entry::File);
        Ok(pieces.into_iter().map(FileId::Piece).map(Entry::File).chain(records).chain(files).collect())
    }

    /// Reads a file or a record from the disk itself. If it is intact, that takes little memory in a folder.
    pub async fn reread(&self, entry: Entry) -> Result<(), Error> {
        if self.folder.is_some() && self.is_intact(entry).await { Ok(()) } else { self.check(entry).await }
    }

    /// Has the next read come from the disk, and not from the kernel's copy.
    pub(crate) async fn forget(&self, entry: Entry) {
        let Some(folder) = &self.folder else { return };
        if let Entry::File(FileId::Piece(id)) = entry {
            self.forget_packs_with(id).await;
        }
        let path = folder.join(name::of_entry(entry).as_ref());
        let forget = move || own::open(&path).map(|file| fadvise(&file, 0, None, Advice::DontNeed));
        _ = tokio::task::spawn_blocking(forget).await;
    }

    /// Whether a file is found intact at the first try. In a folder that takes little memory, however large it is. If it is
    /// not, only reading it in the usual way says why.
    pub async fn is_intact(&self, entry: Entry) -> bool {
        let Some(folder) = &self.folder else { return self.check(entry).await.is_ok() };
        if let Entry::File(FileId::Piece(id)) = entry {
            self.forget_packs_with(id).await;
        }
        let (path, trailer) = (folder.join(name::of_entry(entry).as_ref()), self.trailer.clone());
        let job = self.job;
        matches!(tokio::task::spawn_blocking(move || reread(&path, entry, job, &trailer)).await, Ok(Ok(true)))
    }

    /// Reads a file or a record in the usual way.
    pub async fn check(&self, entry: Entry) -> Result<(), Error> {
        match entry {
            Entry::File(id) => self.get(id).await.map(drop),
            Entry::Record(checkpoint) => self.commit(checkpoint).await.map(drop),
        }
    }
}

fn reread(path: &Path, entry: Entry, job: Option<JobMark>, trailer: &[u8]) -> io::Result<bool> {
    let file = own::open(path)?;
    // The kernel's copy may be sound where the disk's is not.
    let forget = || _ = fadvise(&file, 0, None, Advice::DontNeed);
    forget();
    let (contents, mut end) =
        ((&file).take(file.metadata()?.len().saturating_sub(trailer.len() as u64)), Vec::new());
    let is_intact = match entry {
        Entry::File(id) if let Some(job) = job => checksum::check_stream(contents, &(id, job)),
        Entry::File(id) => checksum::check_stream(contents, &id),
        Entry::Record(checkpoint) => checksum::check_stream(contents, &checkpoint),
    };
    let is_intact = is_intact.and_then(|is| (&file).read_to_end(&mut end).map(|_| is && end == trailer));
    // Or the other way round, after one bad read. That must not condemn what may be the only copy.
    if !matches!(is_intact, Ok(true)) {
        forget();
    }
    is_intact
}
