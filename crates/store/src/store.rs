//! Reading, writing and listing. A host's own disk and a shared store go through the same code.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, Inventory, PieceId, PieceRange, Retention};

use crate::folder::make_folder_with;
use crate::{Damaged, DataFile, FileId, checksum, name};

/// The errors of a machine and of a process that can open no more files. They have no `io::ErrorKind`.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

/// A place for checkpoints. Clones are the same place.
#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    /// How users know it.
    place: Arc<str>,
    has_synced_mark: Arc<AtomicBool>,
    /// The pieces that others count on this place to have.
    expected_pieces: Arc<Mutex<BTreeSet<PieceId>>>,
}

/// What a store could not do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is not there.
    #[error("{0} is missing")]
    Missing(String),
    /// The file is not what was written.
    #[error("{0} is damaged: it does not match its checksum")]
    Damaged(String),
    /// There is no room.
    #[error(
        "the disk is full, so {0} could not be written; what was committed is safe: make room, and run again"
    )]
    Full(String),
    /// This process or its machine can open no more files.
    #[error("can't open {0}, since too many files are open: raise `ulimit -n`")]
    TooManyFiles(String),
    /// Anything else.
    #[error("can't use {0}: {1}")]
    Other(String, Box<dyn std::error::Error + Send + Sync>),
}

impl Store {
    fn new(objects: impl ObjectStore, place: String) -> Self {
        Self {
            objects: Arc::new(objects),
            place: place.into(),
            has_synced_mark: Arc::default(),
            expected_pieces: Arc::default(),
        }
    }

    /// A folder, which is made if need be.
    pub fn folder(folder: &std::path::Path) -> Result<Self, Error> {
        let place = folder.display().to_string();
        // A writer syncs only the folders that it makes, and another may have died half way through that.
        make_folder_with(folder, &name::FOLDERS).map_err(|error| explain(place.clone(), error.into()))?;
        match LocalFileSystem::new_with_prefix(folder) {
            Ok(files) => Ok(Self::new(files.with_fsync(true), place)),
            Err(error) => Err(explain(place, error.into())),
        }
    }

    /// The part called `job` of `s3://BUCKET/PATH`, `file:///PATH` or a plain path. S3 is set up
    /// by the usual `AWS_*` variables.
    pub fn shared(url: &str, job: &str) -> Result<Self, Error> {
        match url.split_once("://").unwrap_or(("file", url)) {
            ("file", path) => Self::folder(&std::path::Path::new(path).join(job)),
            #[cfg(not(feature = "s3"))]
            ("s3", _) => {
                Err(Error::Other(url.into(), "this program was built without warpsim's `s3` feature".into()))
            }
            #[cfg(feature = "s3")]
            ("s3", rest) => {
                use object_store::{aws::AmazonS3Builder, prefix::PrefixStore};

                let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
                let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build();
                let bucket = bucket.map_err(|error| Error::Other(url.into(), error.into()))?;
                let objects = PrefixStore::new(bucket, format!("{path}/{job}"));
                Ok(Self::new(objects, format!("{}/{job}", url.trim_end_matches('/'))))
            }
            _ => Err(Error::Other(url.into(), "a store is a folder, or s3://BUCKET/PATH".into())),
        }
    }

    /// Whether a folder has been made a store.
    pub fn is_in(folder: &std::path::Path) -> bool {
        name::FOLDERS.iter().any(|part| folder.join(part).is_dir())
    }

    /// Removes the half-written files that a crash left in a folder. Nobody may be writing to it.
    pub fn remove_partial_files(folder: &std::path::Path) {
        let entries = name::FOLDERS.map(|part| fs::read_dir(folder.join(part)));
        for entry in entries.into_iter().flatten().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().contains(&b'#') {
                _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Moves the files of one folder into another on the same disk. Two hosts may race to do so.
    pub fn move_files(from: &std::path::Path, into: &std::path::Path) -> io::Result<()> {
        for part in name::FOLDERS {
            fs::create_dir_all(into.join(part))?;
            for entry in fs::read_dir(from.join(part)).into_iter().flatten().flatten() {
                _ = fs::rename(entry.path(), into.join(part).join(entry.file_name()));
            }
            fs::File::open(into.join(part))?.sync_all()?;
        }
        Ok(())
    }

    /// Gives another folder all the files of one, the commit records last. It fails unless they are on one file system.
    pub fn link_files(from: &std::path::Path, into: &std::path::Path) -> io::Result<()> {
        make_folder_with(into, &name::FOLDERS)?;
        for part in name::FOLDERS {
            for entry in fs::read_dir(from.join(part))?.flatten() {
                let link = into.join(part).join(entry.file_name());
                fs::hard_link(entry.path(), &link)
                    .or_else(|error| if link.exists() { Ok(()) } else { Err(error) })?;
            }
            fs::File::open(into.join(part))?.sync_all()?;
        }
        Ok(())
    }

    /// Writes a file, and returns once it is synced.
    pub async fn put(&self, file: &DataFile) -> Result<(), Error> {
        self.write(&name::of_file(file.id()), file.bytes().clone()).await?;
        if let FileId::Piece(id) = file.id() {
            self.expected_pieces().insert(id);
        }
        Ok(())
    }

    /// Writes a commit record, and returns once it is synced.
    pub async fn record(&self, commit: &Commit) -> Result<(), Error> {
        self.write(&name::of_commit(commit.checkpoint), checksum::wrap(commit)).await
    }

    /// Notes that this disk's host has worked in the run, and returns once that is synced.
    pub async fn note_joining(&self) -> Result<(), Error> {
        // A write that was cut short may have left a mark that can be seen, and is not synced.
        if !(self.has_synced_mark.load(Relaxed) && self.has_joined().await) {
            self.write(&name::JOINED.into(), Bytes::new()).await?;
            self.has_synced_mark.store(true, Relaxed);
        }
        Ok(())
    }

    async fn has_joined(&self) -> bool {
        self.objects.head(&name::JOINED.into()).await.is_ok()
    }

    /// Returns once the store has answered, in whatever way. Give it a new number each time, so that the answer can't
    /// come from a cache.
    pub async fn probe(&self, number: u64) {
        _ = self.objects.head(&format!("probe-{number}").into()).await;
    }

    /// Reads a file.
    pub async fn get(&self, id: FileId) -> Result<DataFile, Error> {
        self.read(&name::of_file(id), |bytes| DataFile::check(id, bytes)).await
    }

    /// Reads a commit record.
    pub async fn commit(&self, checkpoint: CheckpointId) -> Result<Commit, Error> {
        let open = |file: Bytes| {
            checksum::check(&file)?;
            checksum::read(&file)
                .ok()
                .filter(|commit: &Commit| commit.checkpoint == checkpoint)
                .ok_or(Damaged)
        };
        self.read(&name::of_commit(checkpoint), open).await
    }

    /// The checkpoint files that are here.
    pub async fn checkpoint_files(&self) -> Result<BTreeSet<CheckpointFileId>, Error> {
        self.list(name::CHECKPOINTS, name::to_checkpoint_file).await
    }

    /// Whether any piece is gone that the last [inventory](Self::inventory) listed, or that was written since.
    pub async fn has_lost_pieces(&self) -> Result<bool, Error> {
        let expected = self.expected_pieces().clone();
        Ok(!expected.is_empty() && !expected.is_subset(&self.list(name::ROWS, name::to_piece).await?))
    }

    fn expected_pieces(&self) -> MutexGuard<'_, BTreeSet<PieceId>> {
        self.expected_pieces.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The checkpoints that are recorded here, including those whose files are gone.
    pub async fn checkpoints(&self) -> Result<BTreeSet<CheckpointId>, Error> {
        self.list(name::COMMITS, name::to_checkpoint).await
    }

    /// Lists what is here. Damaged records are reported.
    pub async fn inventory(&self, mut damaged: impl FnMut(Error)) -> Result<Inventory, Error> {
        let (files, pieces) = (self.checkpoint_files().await?, self.list(name::ROWS, name::to_piece).await?);
        let loadable: BTreeSet<_> = files.iter().map(|file| file.checkpoint).collect();
        let mut inventory = Inventory {
            files: files.into_iter().collect(),
            rows: PieceRange::covering(&pieces),
            has_joined: self.has_joined().await,
            ..Inventory::default()
        };
        *self.expected_pieces() = pieces;
        for checkpoint in self.checkpoints().await?.into_iter().rev() {
            inventory.recorded = inventory.recorded.max(checkpoint.time);
            if inventory.commits.is_empty() || loadable.contains(&checkpoint) {
                match self.commit(checkpoint).await {
                    Ok(commit) => inventory.commits.push(commit),
                    Err(error @ (Error::Damaged(_) | Error::Missing(_))) => damaged(error),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(inventory)
    }

    /// Removes the checkpoint files that are no longer wanted. Pieces stay, and so do commit records, for
    /// `warpsim verify`.
    pub async fn prune(&self, retention: &Retention) -> Result<(), Error> {
        let old = self.checkpoint_files().await?.into_iter().filter(|file| !retention.keeps(file.checkpoint));
        self.remove(old.map(FileId::Checkpoint)).await;
        Ok(())
    }

    /// Removes files as far as it can. One that stays does no harm.
    pub async fn remove(&self, files: impl IntoIterator<Item = FileId>) {
        let paths: Vec<_> = files.into_iter().map(|id| Ok(name::of_file(id))).collect();
        self.objects.delete_stream(stream::iter(paths).boxed()).count().await;
    }

    async fn write(&self, path: &Path, file: Bytes) -> Result<(), Error> {
        self.objects.put(path, file.into()).await.map(drop).map_err(|error| self.failure(path, error))
    }

    async fn read<T>(&self, path: &Path, open: impl FnOnce(Bytes) -> Result<T, Damaged>) -> Result<T, Error> {
        let file = async { self.objects.get(path).await?.bytes().await };
        let file = file.await.map_err(|error| self.failure(path, error))?;
        open(file).map_err(|Damaged| Error::Damaged(format!("{}/{path}", self.place)))
    }

    async fn list<T: Ord>(&self, part: &str, parse: fn(&Path) -> Option<T>) -> Result<BTreeSet<T>, Error> {
        let part = Path::from(part);
        let listing: Result<Vec<_>, _> = self.objects.list(Some(&part)).try_collect().await;
        let listing = listing.map_err(|error| self.failure(&part, error))?;
        Ok(listing.iter().filter_map(|object| parse(&object.location)).collect())
    }

    fn failure(&self, path: &Path, error: object_store::Error) -> Error {
        let file = format!("{}/{path}", self.place);
        match error {
            object_store::Error::NotFound { .. } => Error::Missing(file),
            error => explain(file, error.into()),
        }
    }
}

fn explain(file: String, error: Box<dyn std::error::Error + Send + Sync>) -> Error {
    let first: &dyn std::error::Error = &*error;
    let causes = std::iter::successors(Some(first), |error| error.source());
    let cause = causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).next();
    match cause.map(io::Error::kind) {
        _ if matches!(cause.and_then(io::Error::raw_os_error), Some(ENFILE | EMFILE)) => {
            Error::TooManyFiles(file)
        }
        Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Error::Full(file),
        Some(io::ErrorKind::NotFound) => Error::Missing(file),
        _ => Error::Other(file, error),
    }
}
