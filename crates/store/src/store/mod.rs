//! Reading, writing and listing. A host's own disk and a shared store go through the same code.

mod holdings;
mod inventory;
mod local;
mod marks;
mod objects;
mod packs;
mod passed_over;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use bytes::Bytes;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
pub use packs::{Merging, PIECES_IN_A_PACK};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId, PieceId};
use warpsim_files as fs;
use warpsim_model::Time;

use crate::disk::Disk;
use crate::error::explain;
use crate::folder::make_folder_with;
use crate::{Damaged, DataFile, Entry, Error, FileId, Hangs, JobMark, checksum, held, name};

/// A record with no more ranges of rows than this fits in one block of a disk, so abridging it would gain nothing.
const SHORT_RECORD: usize = 256;

/// How a file has failed.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    Damaged,
    /// Any other call on it may hang too, so it is not even pruned.
    Unreadable,
}

/// A place for checkpoints. Clones are the same place.
#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    /// The same objects, through a client that waits for a large file to be written.
    uploads: Option<Arc<dyn ObjectStore>>,
    /// Where it is, if it is a folder.
    pub(crate) folder: Option<PathBuf>,
    /// How users know it.
    place: Arc<str>,
    /// Whose files it is for, if that is known.
    pub(crate) job: Option<JobMark>,
    /// What every file here ends with, after its checksum.
    pub(crate) trailer: Bytes,
    synced_marks: Arc<Mutex<BTreeSet<Path>>>,
    /// The pieces that others count on this place to have.
    expected_pieces: Arc<Mutex<BTreeSet<PieceId>>>,
    /// Likewise the files of the last recorded checkpoint, of any later one, and of those of these epochs, which are kept.
    expected_files: Arc<Mutex<BTreeSet<CheckpointFileId>>>,
    kept_epochs: Arc<Mutex<BTreeSet<EpochId>>>,
    /// The checkpoint files in the last inventory.
    listed_files: Arc<Mutex<BTreeSet<CheckpointFileId>>>,
    /// In a shared store, the checkpoints of which this process has written files, until it prunes them.
    written: Arc<Mutex<BTreeSet<CheckpointId>>>,
    passed_over: Arc<Mutex<BTreeMap<Entry, Flaw>>>,
    records: Arc<Mutex<Records>>,
    packs: Arc<Mutex<Packs>>,
    hangs: Arc<Hangs>,
}

/// The packs that were last listed, each with its pieces in order.
#[derive(Default)]
struct Packs {
    contents: BTreeMap<Path, Vec<PieceId>>,
    listed_at: Option<Instant>,
    /// Those that have been listed without pieces, and why, until an inventory has reported that.
    failed: BTreeSet<Path>,
    unread: Vec<Error>,
}

#[derive(Default)]
struct Records {
    /// The latest that this process has synced.
    synced: Option<CheckpointId>,
    /// The damaged ones that are to go once that is another, and as late.
    discarded: BTreeSet<CheckpointId>,
    /// The long ones that this process has written or read, which are abridged when their checkpoints are pruned.
    long: BTreeSet<CheckpointId>,
    /// The [`Retention::uncommitted_after`](warpsim_catalog::Retention::uncommitted_after) that this process has last noted.
    uncommitted_after: Option<Option<Time>>,
}

impl Store {
    pub(crate) fn new(objects: impl ObjectStore, folder: Option<PathBuf>, place: String) -> Self {
        Self {
            objects: Arc::new(objects),
            uploads: None,
            folder,
            place: place.into(),
            job: None,
            trailer: Bytes::new(),
            synced_marks: Arc::default(),
            expected_pieces: Arc::default(),
            expected_files: Arc::default(),
            kept_epochs: Arc::default(),
            listed_files: Arc::default(),
            written: Arc::default(),
            passed_over: Arc::default(),
            records: Arc::default(),
            packs: Arc::default(),
            hangs: Arc::default(),
        }
    }

    /// A folder, which is made if need be.
    pub fn folder(folder: &std::path::Path) -> Result<Self, Error> {
        Self::folder_with(folder, &name::FOLDERS)
    }

    pub(crate) fn folder_with(folder: &std::path::Path, parts: &[&str]) -> Result<Self, Error> {
        // A writer syncs only the folders that it makes, and another may have died half way through that.
        make_folder_with(folder, parts)
            .map_err(|error| explain(folder.display().to_string(), error.into()))?;
        Self::existing(folder)
    }

    /// A folder that is there, to read from. Nothing is made in it.
    pub fn existing(folder: &std::path::Path) -> Result<Self, Error> {
        let place = folder.display().to_string();
        fs::enter(folder, fs::Owners::Folders);
        if !held::is_held(folder) {
            fs::metadata(folder).map_err(|error| explain(place.clone(), error.into()))?;
        }
        Ok(Self::new(Disk(folder.into()), Some(folder.into()), place))
    }

    /// The same store, which no other user can swap from now on. A folder must be the user's own.
    pub fn held(self) -> Result<Self, Error> {
        let Some(name) = &self.folder else { return Ok(self) };
        let path = held::hold(name).map_err(|error| explain(self.place.to_string(), error.into()))?;
        if path == *name {
            Ok(self)
        } else {
            Ok(Self { place: self.place, job: self.job, trailer: self.trailer, ..Self::existing(&path)? })
        }
    }

    /// The same store, in which another job's file counts as damaged, and can't be put.
    pub fn of_job(self, job: JobMark) -> Self {
        Self { job: Some(job), ..self }
    }

    /// The same store, which takes any job's files.
    pub fn of_any_job(self) -> Self {
        Self { job: None, ..self }
    }

    fn is_for(&self, file: &DataFile) -> bool {
        self.job.is_none_or(|job| job == file.job())
    }

    /// The same store, in which a file that does not end with these bytes counts as damaged.
    pub(crate) fn with_trailer(self, trailer: Bytes) -> Self {
        Self { trailer, ..self }
    }

    /// A store inside this one.
    pub(crate) fn part(&self, name: &str) -> Self {
        let folder = self.folder.as_ref().map(|folder| folder.join(name));
        Self::new(PrefixStore::new(self.objects.clone(), name), folder, format!("{}/{name}", self.place))
            .with_trailer(self.trailer.clone())
            .with_uploads(self.uploads.clone().map(|uploads| PrefixStore::new(uploads, name)))
    }

    pub(crate) fn with_uploads(self, uploads: Option<impl ObjectStore>) -> Self {
        Self { uploads: uploads.map(|uploads| Arc::new(uploads) as _), ..self }
    }

    /// The names of the stores inside this one, and of anything else at its top.
    pub(crate) async fn parts(&self) -> Result<BTreeSet<String>, Error> {
        if self.folder.is_some() {
            return self.patiently(|| self.names_in("", |_| true)).await.map(BTreeSet::from_iter);
        }
        let top = self.objects.list_with_delimiter(None).await;
        let top = top.map_err(|error| self.failure(&Path::default(), error))?;
        let paths = top.common_prefixes.iter().chain(top.objects.iter().map(|object| &object.location));
        Ok(paths.filter_map(|path| Some(path.parts().next()?.as_ref().to_owned())).collect())
    }

    /// Whether it is a part of a [`SharedStore`](crate::SharedStore).
    pub fn is_shared(&self) -> bool {
        !self.trailer.is_empty()
    }

    /// The deadline for one of its files.
    pub fn hangs(&self) -> &Hangs {
        &self.hangs
    }

    /// Whether it is in S3.
    pub fn is_bucket(&self) -> bool {
        self.folder.is_none()
    }

    /// Whether this user made it. Who may write in a bucket is for its owner to say.
    pub fn is_own(&self) -> bool {
        self.folder.as_deref().is_none_or(|folder| crate::own::open_folder(folder).is_ok())
    }

    /// Whether it is a folder of that user's.
    pub fn belongs_to(&self, user: u32) -> bool {
        self.folder.iter().flat_map(fs::symlink_metadata).any(|folder| folder.uid() == user)
    }

    /// Writes a file, and returns once it is synced.
    pub async fn put(&self, file: &DataFile) -> Result<(), Error> {
        if !self.is_for(file) {
            return Err(Error::Damaged(format!("another job's file for {}", self.name_of(file.id()))));
        }
        self.write(&name::of_file(file.id()), file.bytes().clone()).await?;
        self.readmit(file.id());
        match file.id() {
            FileId::Piece(id) => lock(&self.expected_pieces).insert(id),
            FileId::Checkpoint(id) => {
                lock(&self.written).extend(self.is_shared().then_some(id.checkpoint));
                lock(&self.expected_files).insert(id)
            }
        };
        Ok(())
    }

    /// Writes a commit record, and returns once it is synced.
    pub async fn record(&self, commit: &Commit) -> Result<(), Error> {
        self.write(&name::of_commit(commit.checkpoint), checksum::wrap(commit)).await?;
        {
            let mut records = lock(&self.records);
            records.discarded.remove(&commit.checkpoint);
            records.synced = records.synced.max(Some(commit.checkpoint));
        }
        self.readmit(Entry::Record(commit.checkpoint));
        self.expect_none_before(commit.time());
        self.note_if_long(commit);
        self.remove_discarded_records().await;
        Ok(())
    }

    fn expect_none_before(&self, time: Time) {
        let kept = lock(&self.kept_epochs).clone();
        lock(&self.expected_files)
            .retain(|file| file.checkpoint.time >= time || kept.contains(&file.checkpoint.epoch));
    }

    fn note_if_long(&self, commit: &Commit) {
        lock(&self.records).long.extend((commit.rows.len() > SHORT_RECORD).then_some(commit.checkpoint));
    }

    /// Gives up a damaged record of which there is no sound copy. Its name may be all that is left of the last commit,
    /// so it stays until a record that is as late has been synced here. It also stays for as long as the checkpoint has a file here.
    pub async fn discard_record(&self, checkpoint: CheckpointId) {
        lock(&self.records).discarded.insert(checkpoint);
        self.remove_discarded_records().await;
    }

    async fn remove_discarded_records(&self) {
        let superseded = {
            let Records { synced, discarded, .. } = &*lock(&self.records);
            let is_superseded =
                |old: &CheckpointId| synced.is_some_and(|new| new != *old && new.time >= old.time);
            Vec::from_iter(discarded.iter().copied().filter(is_superseded))
        };
        if superseded.is_empty() {
            return;
        }
        let Ok(files) = self.list(name::CHECKPOINTS, name::to_checkpoint_file).await else { return };
        for record in superseded.into_iter().filter(|&it| files.iter().all(|file| file.checkpoint != it)) {
            if let Err(Error::Damaged(_)) = self.commit(record).await {
                _ = self.objects.delete(&name::of_commit(record)).await;
            }
            lock(&self.records).discarded.remove(&record);
        }
    }

    /// Reads a file. It is damaged only if two reads say so.
    pub async fn get(&self, id: FileId) -> Result<DataFile, Error> {
        let read = async || match (self.get_own_file(id).await, id) {
            (Err(error), FileId::Piece(id)) => self.get_packed(id, error).await,
            (read, _) => read,
        };
        match read().await {
            Err(Error::Damaged(_)) => self.forget(id.into()).await,
            read => return read,
        }
        read().await
    }

    async fn get_own_file(&self, id: FileId) -> Result<DataFile, Error> {
        let path = name::of_file(id);
        let bytes = self.read(&path, Ok).await?;
        // The checksum of a large file would hold up the heartbeats that share this thread.
        match tokio::task::spawn_blocking(move || DataFile::check(id, bytes)).await {
            Ok(Ok(file)) if self.is_for(&file) => Ok(file),
            Ok(_) => Err(Error::Damaged(format!("{}/{path}", self.place))),
            Err(error) => Err(explain(self.name_of(id), io::Error::other(error).into())),
        }
    }

    /// How users know a file.
    pub fn name_of(&self, entry: impl Into<Entry>) -> String {
        format!("{}/{}", self.place, name::of_entry(entry.into()))
    }

    /// How many bytes a file has, or zero if that can't be found out.
    pub async fn size_of(&self, entry: impl Into<Entry>) -> u64 {
        self.objects.head(&name::of_entry(entry.into())).await.map_or(0, |file| file.size)
    }

    /// Reads a commit record, likewise.
    pub async fn commit(&self, checkpoint: CheckpointId) -> Result<Commit, Error> {
        let open = |file: Bytes| {
            checksum::check(&file)?;
            checksum::read(&file)
                .ok()
                .filter(|commit: &Commit| commit.checkpoint == checkpoint)
                .ok_or(Damaged)
        };
        let path = name::of_commit(checkpoint);
        let mut read = self.read(&path, open).await;
        if let Err(Error::Damaged(_)) = read {
            self.forget(Entry::Record(checkpoint)).await;
            read = self.read(&path, open).await;
        }
        read.inspect(|commit| self.note_if_long(commit))
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
