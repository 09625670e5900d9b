//! Reading, writing and listing. A host's own disk and a shared store go through the same code.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use warpsim_recovery::{CheckpointId, Commit, Label, PieceId, Retention, Stock};

use crate::folder::make_folder_with;
use crate::{Damaged, Parcel, name, seal};

/// A place for checkpoints. Clones are the same place.
#[derive(Clone)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    /// How users know it.
    place: Arc<str>,
    has_synced_mark: Arc<AtomicBool>,
    /// The pieces that others count on this place to have.
    pub(crate) expected_pieces: Arc<Mutex<BTreeSet<PieceId>>>,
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
            ("s3", rest) => {
                let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
                let bucket = AmazonS3Builder::from_env().with_bucket_name(bucket).build();
                let bucket = bucket.map_err(|error| Error::Other(url.into(), error.into()))?;
                let objects = PrefixStore::new(bucket, format!("{path}/{job}"));
                Ok(Self::new(objects, format!("{}/{job}", url.trim_end_matches('/'))))
            }
            _ => Err(Error::Other(url.into(), "a store is a folder, or s3://BUCKET/PATH".into())),
        }
    }

    /// Removes the half-written files that a crash left in a folder. Nobody may be writing to it.
    pub fn sweep(folder: &std::path::Path) {
        let entries = name::FOLDERS.map(|part| fs::read_dir(folder.join(part)));
        for entry in entries.into_iter().flatten().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().contains(&b'#') {
                _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Moves the files of one folder into another on the same disk. Two hosts may race to do so.
    pub fn absorb(from: &std::path::Path, into: &std::path::Path) -> io::Result<()> {
        for part in name::FOLDERS {
            fs::create_dir_all(into.join(part))?;
            for entry in fs::read_dir(from.join(part)).into_iter().flatten().flatten() {
                _ = fs::rename(entry.path(), into.join(part).join(entry.file_name()));
            }
            fs::File::open(into.join(part))?.sync_all()?;
        }
        Ok(())
    }

    /// Writes a parcel, and returns once it is synced.
    pub async fn put(&self, parcel: &Parcel) -> Result<(), Error> {
        self.write(&name::of_parcel(parcel.label()), parcel.file().clone()).await
    }

    /// Writes a commit record, and returns once it is synced.
    pub async fn record(&self, commit: &Commit) -> Result<(), Error> {
        self.write(&name::of_commit(commit.checkpoint), seal::seal(commit)).await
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

    /// Reads a parcel.
    pub async fn get(&self, label: Label) -> Result<Parcel, Error> {
        self.read(&name::of_parcel(label), |file| Parcel::check(label, file)).await
    }

    /// Reads a commit record.
    pub async fn commit(&self, checkpoint: CheckpointId) -> Result<Commit, Error> {
        let open = |file: Bytes| {
            seal::check(&file)?;
            seal::read(&file).ok().filter(|commit: &Commit| commit.checkpoint == checkpoint).ok_or(Damaged)
        };
        self.read(&name::of_commit(checkpoint), open).await
    }

    /// The parcels that are here.
    pub async fn labels(&self) -> Result<BTreeSet<Label>, Error> {
        self.list(name::PARCELS, name::to_label).await
    }

    /// The checkpoints that are recorded here, including those whose parcels are gone.
    pub async fn checkpoints(&self) -> Result<BTreeSet<CheckpointId>, Error> {
        self.list(name::COMMITS, name::to_checkpoint).await
    }

    /// All parcels and pieces, their commit records, and the latest one. Damaged records are reported.
    pub async fn stock(&self, mut damaged: impl FnMut(Error)) -> Result<Stock, Error> {
        let mut stock = Stock { parcels: self.labels().await?.into_iter().collect(), ..Stock::default() };
        stock.rows = self.pieces().await?;
        stock.has_joined = self.has_joined().await;
        let loadable: BTreeSet<_> = stock.parcels.iter().map(|label| label.checkpoint).collect();
        for checkpoint in self.checkpoints().await?.into_iter().rev() {
            stock.recorded = stock.recorded.max(checkpoint.time);
            if stock.commits.is_empty() || loadable.contains(&checkpoint) {
                match self.commit(checkpoint).await {
                    Ok(commit) => stock.commits.push(commit),
                    Err(error @ (Error::Damaged(_) | Error::Missing(_))) => damaged(error),
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(stock)
    }

    /// Removes the parcels that are no longer wanted. Pieces stay, and so do commit records, for `warpsim verify`.
    pub async fn prune(&self, retention: &Retention) -> Result<(), Error> {
        let old = self.labels().await?.into_iter().filter(|label| !retention.keeps(label.checkpoint));
        self.remove(old).await;
        Ok(())
    }

    /// Removes parcels as far as it can. One that stays does no harm.
    pub async fn remove(&self, labels: impl IntoIterator<Item = Label>) {
        self.remove_files(labels.into_iter().map(name::of_parcel)).await;
    }

    pub(crate) async fn remove_files(&self, paths: impl IntoIterator<Item = Path>) {
        let paths: Vec<_> = paths.into_iter().map(Ok).collect();
        self.objects.delete_stream(stream::iter(paths).boxed()).count().await;
    }

    pub(crate) async fn write(&self, path: &Path, file: Bytes) -> Result<(), Error> {
        self.objects.put(path, file.into()).await.map(drop).map_err(|error| self.failure(path, error))
    }

    pub(crate) async fn read<T>(
        &self,
        path: &Path,
        open: impl FnOnce(Bytes) -> Result<T, Damaged>,
    ) -> Result<T, Error> {
        let file = async { self.objects.get(path).await?.bytes().await };
        let file = file.await.map_err(|error| self.failure(path, error))?;
        open(file).map_err(|Damaged| Error::Damaged(format!("{}/{path}", self.place)))
    }

    pub(crate) async fn list<T: Ord>(
        &self,
        part: &str,
        parse: fn(&Path) -> Option<T>,
    ) -> Result<BTreeSet<T>, Error> {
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
    match causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).map(io::Error::kind).next() {
        Some(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => Error::Full(file),
        Some(io::ErrorKind::NotFound) => Error::Missing(file),
        _ => Error::Other(file, error),
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Time;
    use warpsim_recovery::Round;

    use super::*;

    fn parcel(time: u64) -> Parcel {
        let checkpoint = CheckpointId { time: Time(time), round: Round(7) };
        let label = Label { checkpoint, rank: 0, of: 1, first_lp: 0, end_lp: 30 };
        Parcel::pack(label, [(0..10, "first"), (10..20, "second"), (20..30, "third")])
    }

    fn commit(time: u64) -> Commit {
        Commit {
            checkpoint: parcel(time).label().checkpoint,
            totals: Default::default(),
            run: Round(7),
            rows: Vec::new(),
        }
    }

    #[test]
    fn every_flipped_bit_and_every_tear_is_noticed() {
        let (label, file) = (parcel(1).label(), parcel(1).file().clone());
        for bit in 0..file.len() * 8 {
            let mut flipped = file.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(Parcel::check(label, flipped.into()).is_err());
            assert!(Parcel::check(label, file.slice(..bit / 8)).is_err());
        }
        assert!(Parcel::check(parcel(2).label(), file).is_err(), "a file under another's name");
    }

    #[tokio::test]
    async fn a_reader_gets_only_the_shards_of_its_own_lps() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::folder(folder.path()).unwrap();
        store.put(&parcel(1)).await.unwrap();
        let read = store.get(parcel(1).label()).await.unwrap();
        assert_eq!(read.unpack::<String>(&(10..21)).unwrap(), ["second", "third"]);
    }

    #[test]
    fn a_shard_with_no_lps_goes_to_exactly_one_reader() {
        let parcel = Parcel::pack(parcel(1).label(), [(10..10, "ledger")]);
        let found = [0..10, 10..20, 20..30].map(|lps| parcel.unpack::<String>(&lps).unwrap().len());
        assert_eq!(found, [0, 1, 0]);
    }

    #[tokio::test]
    async fn pruning_keeps_the_latest_the_spare_and_every_record() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::folder(folder.path()).unwrap();
        for time in 1..=4 {
            store.put(&parcel(time)).await.unwrap();
            store.record(&commit(time)).await.unwrap();
        }
        store.prune(&Retention { from: Time(4), spare: vec![commit(2).checkpoint] }).await.unwrap();
        let stock = store.stock(|error| panic!("{error}")).await.unwrap();
        assert_eq!(stock.parcels, [parcel(2).label(), parcel(4).label()]);
        assert_eq!(stock.commits, [commit(4), commit(2)]);
        assert_eq!(store.checkpoints().await.unwrap().len(), 4);
    }

    #[tokio::test]
    async fn a_host_that_has_joined_has_something_to_show_before_its_first_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        Store::folder(folder.path()).unwrap().note_joining().await.unwrap();
        assert!(Store::folder(folder.path()).unwrap().stock(drop).await.unwrap().has_joined);
    }

    #[test]
    fn no_folder_is_left_for_a_writer_to_make_who_may_die_before_it_is_synced() {
        let folder = tempfile::tempdir().unwrap();
        Store::folder(folder.path()).unwrap();
        assert!(name::FOLDERS.iter().all(|part| folder.path().join(part).is_dir()));
    }

    #[tokio::test]
    async fn a_damaged_record_is_reported_and_still_gives_its_time() {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut reported) = (Store::folder(folder.path()).unwrap(), 0);
        store.record(&commit(1)).await.unwrap();
        store.write(&name::of_commit(commit(2).checkpoint), Bytes::new()).await.unwrap();
        let stock = store.stock(|_| reported += 1).await.unwrap();
        assert_eq!((stock.commits, stock.recorded, reported), (vec![commit(1)], Time(2), 1));
    }

    #[tokio::test]
    async fn a_folder_that_is_wiped_while_in_use_is_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::folder(&folder.path().join("0")).unwrap();
        fs::remove_dir_all(folder.path().join("0")).unwrap();
        assert_eq!(store.stock(drop).await.unwrap(), Stock::default());
        store.put(&parcel(1)).await.unwrap();
    }
}
