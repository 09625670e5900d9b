//! The commit records in a run's folder, for those who are not its hosts.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use tokio::runtime::{Builder, Runtime};
use warpsim_catalog::{Commit, PieceRange};
use warpsim_cluster::Folder;
use warpsim_engine::Totals;
use warpsim_model::Time;
use warpsim_runtime::Job;
use warpsim_store::{Error, FileId, Store};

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
        let folder = directory::of_launcher(out).join(job.fingerprint());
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

/// How far a run has come, as far as the disks here know.
pub(crate) fn last_commit(out: &Path) -> Option<Time> {
    let (runtime, stores) = (runtime().ok()?, stores(out, &directory::job_in(out).ok()?));
    let commits =
        stores.filter_map(|folder| runtime.block_on(Store::folder(&folder).ok()?.checkpoints()).ok());
    commits.flatten().map(|checkpoint| checkpoint.time).max()
}

/// The folders that hold checkpoints or commit records of the job.
fn stores(out: &Path, job: &Job) -> impl Iterator<Item = PathBuf> + use<> {
    let owners = Folder::all(out).into_iter().map(|(_, host)| host).chain([directory::of_launcher(out)]);
    let fingerprint = job.fingerprint();
    owners.map(move |owner| owner.join(&fingerprint)).filter(|store| store.exists())
}

fn runtime() -> Result<Runtime, Failure> {
    Builder::new_current_thread().build().while_("starting")
}
