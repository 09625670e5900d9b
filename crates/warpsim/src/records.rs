//! The commit records and checkpoints in a run's folder, as the launcher, `verify` and `report` read them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use tokio::runtime::{Builder, Runtime};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, PieceRange};
use warpsim_cluster::{Folder, saved_name};
use warpsim_engine::Totals;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::{DataFile, Error, FileId, Store};

use crate::directory;
use crate::failure::{Failure, While};

/// The totals recorded for each time. Each host has a record of its own.
pub(crate) type Commits = BTreeMap<Time, Vec<Totals>>;

/// Where a launcher records the commits that it hears of, if it can't see the hosts' own records.
pub(crate) struct Recorder {
    store: Store,
    runtime: Runtime,
}

impl Recorder {
    pub fn open(out: &Path, job: &Job) -> Result<Self, Failure> {
        let folder = directory::of_launcher(out).join(saved_name(job));
        Ok(Self { store: Store::folder(&folder).while_("preparing to record commits")?, runtime: runtime()? })
    }

    pub fn record(&self, commit: &Commit) -> Result<(), Error> {
        self.runtime.block_on(self.store.record(commit))
    }
}

/// Reads every commit record, and checks every checkpoint file and piece against its checksum.
pub(crate) fn audit(out: &Path, job: &Job) -> Result<Commits, Failure> {
    let (runtime, mut commits) = (runtime()?, Commits::new());
    for folder in stores(out, job) {
        runtime.block_on(audit_store(&folder, &mut commits)).while_("checking the checkpoints")?;
    }
    Ok(commits)
}

/// Whether hosts have recorded commits here, and every checkpoint file is gone. That can't be said of a run that may keep
/// them on machines that a launcher reached, or in a shared store.
pub(crate) fn has_lost_checkpoints(out: &Path, job: &Job) -> Result<bool, Failure> {
    let are_elsewhere = directory::of_launcher(out).join("secret").exists() || Folder::any_has_store(out);
    let stores = Stores::of_run(out, job, None)?;
    Ok(!are_elsewhere && stores.last_commit().is_some() && stores.listing().is_empty())
}

async fn audit_store(folder: &Path, commits: &mut Commits) -> Result<(), Error> {
    let store = Store::folder(folder)?;
    for checkpoint in store.checkpoints().await? {
        commits.entry(checkpoint.time).or_default().push(store.commit(checkpoint).await?.totals);
    }
    let inventory = store.inventory(drop).await?;
    let pieces = inventory.rows.into_iter().flat_map(PieceRange::ids).map(FileId::Piece);
    for id in inventory.files.into_iter().map(FileId::Checkpoint).chain(pieces) {
        unless_missing(store.get(id).await)?;
    }
    Ok(())
}

/// A run that is still going may have removed a file since it was listed.
fn unless_missing<T>(read: Result<T, Error>) -> Result<(), Error> {
    match read {
        Ok(_) | Err(Error::Missing(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Some of the places that hold a run's checkpoints, read as one.
pub(crate) struct Stores {
    stores: Vec<Store>,
    runtime: Runtime,
}

impl Stores {
    /// Those in the run's folder on this machine, or the `shared` store if the run has one.
    pub fn of_run(out: &Path, job: &Job, shared: Option<&str>) -> Result<Self, Failure> {
        let stores = match shared {
            Some(url) => vec![Store::shared(url, &job.fingerprint()).while_("opening the store")?],
            None => stores(out, job).filter_map(|folder| Store::folder(&folder).ok()).collect(),
        };
        Ok(Self { stores, runtime: runtime()? })
    }

    /// Just one host's own.
    pub fn of_host(folder: &Folder, job: &Job) -> Result<Self, Failure> {
        let store = Store::folder(&folder.path().join(saved_name(job))).while_("opening the checkpoints")?;
        Ok(Self { stores: vec![store], runtime: runtime()? })
    }

    /// The one that a host will look in. It is made if need be.
    pub fn for_writing(out: &Path, host: HostId, job: &Job, shared: Option<&str>) -> Result<Self, Failure> {
        let store = match shared {
            Some(url) => Store::shared(url, &job.fingerprint()),
            None => Store::folder(&Folder::make(out, host)?.join(saved_name(job))),
        };
        Ok(Self { stores: vec![store.while_("preparing to store checkpoints")?], runtime: runtime()? })
    }

    /// These and some more.
    pub fn and(mut self, more: Self) -> Self {
        self.stores.extend(more.stores);
        self
    }

    pub fn put(&self, file: &DataFile) -> Result<(), Error> {
        self.stores.iter().try_for_each(|store| self.runtime.block_on(store.put(file)))
    }

    pub fn record(&self, commit: &Commit) -> Result<(), Error> {
        self.stores.iter().try_for_each(|store| self.runtime.block_on(store.record(commit)))
    }

    /// The checkpoints of which they have the record and list every file, the earliest first.
    pub fn whole_checkpoints(&self) -> Vec<(Commit, Vec<CheckpointFileId>)> {
        let files = Vec::from_iter(self.listing());
        let checkpoints = files.chunk_by(|one, other| one.checkpoint == other.checkpoint);
        let whole = checkpoints.filter(|files| files.len() == files[0].of as usize);
        whole.filter_map(|files| Some((self.commit(files[0].checkpoint).ok()?, files.to_vec()))).collect()
    }

    /// The latest checkpoint that any of them has a record of. Of several at one time, it is the one with most files.
    pub fn last_commit(&self) -> Option<CheckpointId> {
        let recorded = self.stores.iter().filter_map(|store| self.runtime.block_on(store.checkpoints()).ok());
        let (recorded, files) = (Vec::from_iter(recorded.flatten()), self.listing());
        let count = |checkpoint| files.iter().filter(|file| file.checkpoint == checkpoint).count();
        recorded.into_iter().max_by_key(|&checkpoint| (checkpoint.time, count(checkpoint)))
    }

    /// The checkpoint files that they list.
    pub fn listing(&self) -> BTreeSet<CheckpointFileId> {
        self.stores
            .iter()
            .filter_map(|store| self.runtime.block_on(store.checkpoint_files()).ok())
            .flatten()
            .collect()
    }

    /// The files of a checkpoint that have an intact copy here. Each is read when its turn comes.
    pub fn files_of(&self, checkpoint: CheckpointId) -> impl Iterator<Item = DataFile> {
        let ids = self.listing().into_iter().filter(move |file| file.checkpoint == checkpoint);
        ids.filter_map(|id| self.get(FileId::Checkpoint(id)).ok())
    }

    pub fn get(&self, id: FileId) -> Result<DataFile, Error> {
        self.first_copy(async |store| store.get(id).await)
    }

    pub fn commit(&self, checkpoint: CheckpointId) -> Result<Commit, Error> {
        self.first_copy(async |store| store.commit(checkpoint).await)
    }

    fn first_copy<T>(&self, read: impl AsyncFn(&Store) -> Result<T, Error>) -> Result<T, Error> {
        let none = Err(Error::Missing("the checkpoints' folder".into()));
        self.stores.iter().fold(none, |found, store| found.or_else(|_| self.runtime.block_on(read(store))))
    }
}

/// The folders that hold checkpoints or commit records of the job.
fn stores(out: &Path, job: &Job) -> impl Iterator<Item = PathBuf> + use<> {
    let owners = Folder::all(out).into_iter().map(|(_, host)| host).chain([directory::of_launcher(out)]);
    let (hosts, name) = (out.join(directory::HOSTS), saved_name(job));
    let is_linked = move |store: &Path| store.ancestors().take(2).any(Path::is_symlink) || hosts.is_symlink();
    owners.map(move |owner| owner.join(&name)).filter(move |store| store.exists() && !is_linked(store))
}

fn runtime() -> Result<Runtime, Failure> {
    Builder::new_current_thread().enable_all().build().while_("starting")
}
