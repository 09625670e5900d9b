//! The commit records and checkpoints in a run's folder, as the launcher, `verify` and `report` read them.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, PieceId, PieceRange};
use warpsim_cluster::{Folder, existing_store, saved_name};
use warpsim_engine::Totals;
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::{DataFile, Entry, Error, FileId, Store, own};

use crate::directory::{self, warn_if_file_is_slow};
use crate::failure::{Failure, While};
use crate::store_requests::Requests;

const OPENING: &str = "opening the checkpoints";

/// The totals recorded for each time. Each host has a record of its own.
pub(crate) type Commits = BTreeMap<Time, Vec<Totals>>;

/// Whether hosts have recorded commits here, and every checkpoint file is gone. That can't be said of a run that may keep
/// them on machines that a launcher reached, or in a shared store.
pub fn has_lost_checkpoints(out: &Path, job: &Job) -> Result<bool, Failure> {
    let stores = Stores::of_run(out, job, None)?;
    let (last, files) = (stores.last_commit().while_(OPENING)?, stores.listing().while_(OPENING)?);
    Ok(last.is_some_and(|last| !may_be_elsewhere(out, job, last.time)) && files.is_empty())
}

/// Whether any file of the last commit is gone, although the run has no store. Unless all its hosts have their folders
/// here, only the files that these were given count.
pub fn lacks_last_checkpoint(out: &Path, job: &Job) -> Result<bool, Failure> {
    // A run that is going on may commit meanwhile, so the last commit is read first.
    let stores = Stores::of_run(out, job, None)?;
    let Some(last) = stores.last_commit().while_(OPENING)? else { return Ok(false) };
    if Folder::any_has_store(out, job, last.time) {
        return Ok(false);
    }
    if Folder::has_all_hosts_of(out, job, last.time) {
        return Ok(stores.lack_last_checkpoint().while_(OPENING)?
            && stores.last_commit().while_(OPENING)? == Some(last));
    }
    let given = stores.in_any(async |store| store.holdings(last).await).while_(OPENING)?;
    let is_whole = given.is_subset(&stores.all_files().while_(OPENING)?);
    // If it has, it may have pruned that one too.
    Ok(!is_whole && stores.last_commit().while_(OPENING)?.is_some_and(|now| now.time == last.time))
}

fn may_be_elsewhere(out: &Path, job: &Job, commit: Time) -> bool {
    directory::secret(out).is_present() || Folder::any_has_store(out, job, commit)
}

async fn audit_store(store: &Store, commits: &mut Commits) -> Result<(), Error> {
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
pub struct Stores {
    stores: Vec<Store>,
    /// A launcher's records say which commits there are, but not which rows belong to them.
    launcher: Option<Store>,
    requests: Requests,
}

impl Stores {
    /// Those in the run's folder on this machine, or the run's part of a `shared` store if it has one.
    pub fn of_run(out: &Path, job: &Job, shared: Option<Store>) -> Result<Self, Failure> {
        let mut launcher = None;
        let stores = match shared {
            Some(store) => vec![store],
            None => {
                let mut folders = stores(out, job)?;
                if let Some(folder) = folders.pop_if(|last| last.starts_with(directory::of_launcher(out))) {
                    launcher = Some(Store::existing(&folder).while_(OPENING)?);
                }
                Result::<_, Error>::from_iter(folders.iter().map(|folder| Store::existing(folder)))
                    .while_(OPENING)?
            }
        };
        Ok(Self { stores, launcher, requests: Requests::new(runtime()?) })
    }

    /// Those in the run's folder, and those of the job's runs in the `shared` store if there is one. Of the latter only
    /// this user's and the folder's owner's count, since anyone else's could be forged.
    pub fn for_reading(out: &Path, job: &Job, shared: Option<&str>) -> Result<Self, Failure> {
        Self::of_run(out, job, None)?.with_shared(out, job, shared)
    }

    /// The same, but they wait for a shared store that fails for a while, as a host does.
    pub fn patient(self) -> Self {
        self.requests.be_patient();
        self
    }

    /// Adds those of a `shared` store, as [`Self::for_reading`] does.
    pub fn with_shared(mut self, out: &Path, job: &Job, shared: Option<&str>) -> Result<Self, Failure> {
        let Some(url) = shared else { return Ok(self) };
        let owner = warpsim_files::metadata(out).while_(OPENING)?.uid();
        for user in BTreeSet::from([rustix::process::geteuid().as_raw(), owner]) {
            let Some(store) = existing_store(url, job, user)? else { continue };
            let runs = self.requests.make(true, || store.runs()).while_("opening the store")?;
            self.stores.extend(runs.into_iter().filter(|run| run.is_own() || run.belongs_to(owner)));
        }
        Ok(self)
    }

    /// The checkpoint that a launcher has gathered in the folder, if it has finished doing so.
    pub fn gathered(out: &Path, job: &Job) -> Result<Option<Self>, Failure> {
        let folder = own::inside(out, directory::gathered("".as_ref(), job));
        let Some(folder) = folder.ok().filter(|it| Store::has_record(it)) else {
            return Ok(None);
        };
        let stores = vec![Store::existing(&folder).while_(OPENING)?];
        Ok(Some(Self { stores, launcher: None, requests: Requests::new(runtime()?) }))
    }

    /// Reads from those too.
    pub fn add(&mut self, others: Self) {
        self.stores.extend(others.stores);
    }

    /// Whether they lack any file or piece of the last commit that they record.
    pub fn lack_last_checkpoint(&self) -> Result<bool, Error> {
        // A run that is going on may commit meanwhile, and prune that one.
        let (last, sound) = (self.last_commit()?.map(|last| last.time), self.times_with_all_files()?);
        Ok(sound.last().copied() < last && self.last_commit()?.map(|now| now.time) == last)
    }

    fn times_with_all_files(&self) -> Result<BTreeSet<Time>, Error> {
        let (whole, pieces) = (self.whole_checkpoints()?, self.pieces()?);
        let has_rows =
            |commit: &&Commit| commit.rows.iter().flat_map(|rows| rows.ids()).all(|id| pieces.contains(&id));
        Ok(whole.iter().map(|(commit, _)| commit).filter(has_rows).map(Commit::time).collect())
    }

    /// Checks every record, checkpoint file and piece against its checksum.
    pub fn audit(&self) -> Result<Commits, Failure> {
        let mut commits = Commits::new();
        for store in self.stores.iter().chain(&self.launcher) {
            self.requests
                .runtime
                .block_on(audit_store(store, &mut commits))
                .while_("checking the checkpoints")?;
        }
        Ok(commits)
    }

    /// Just one host's own.
    pub fn of_host(folder: &Folder, job: &Job) -> Result<Self, Failure> {
        Self::in_folder(&folder.path().join(saved_name(job)))
    }

    /// The one in this folder, which is made if need be.
    pub fn in_folder(folder: &Path) -> Result<Self, Failure> {
        let store = Store::folder(folder).while_(OPENING)?;
        Ok(Self { stores: vec![store], launcher: None, requests: Requests::new(runtime()?) })
    }

    /// The one that a host will look in. It is made if need be.
    pub fn for_writing(out: &Path, host: HostId, job: &Job, shared: Option<Store>) -> Result<Self, Failure> {
        let store = match shared {
            Some(store) => Ok(store),
            None => {
                let folder = Folder::make(out, host)?;
                Folder::note_used_here(&folder);
                Store::folder(&folder.join(saved_name(job)))
            }
        };
        Ok(Self {
            stores: vec![store.while_("preparing to store checkpoints")?],
            launcher: None,
            requests: Requests::new(runtime()?),
        })
    }

    pub fn put(&self, file: &DataFile) -> Result<(), Error> {
        self.stores.iter().try_for_each(|store| self.wait(store, file.id().into(), || store.put(file)))
    }

    pub fn record(&self, commit: &Commit) -> Result<(), Error> {
        let entry = Entry::Record(commit.checkpoint);
        self.stores.iter().try_for_each(|store| self.wait(store, entry, || store.record(commit)))
    }

    pub fn record_as_kept(&self, commit: &Commit) -> Result<(), Error> {
        let entry = Entry::Record(commit.checkpoint);
        self.stores.iter().try_for_each(|store| self.wait(store, entry, || store.record_as_kept(commit)))
    }

    pub fn note_interruption(&self, checkpoint: CheckpointId, is_what_if: bool) -> Result<(), Error> {
        let entry = Entry::Record(checkpoint);
        self.stores
            .iter()
            .try_for_each(|store| self.wait(store, entry, || store.note_interruption(checkpoint, is_what_if)))
    }

    /// The checkpoints at which a signal has stopped a sequential run.
    pub fn interruptions(&self, is_what_if: bool) -> Result<BTreeSet<CheckpointId>, Error> {
        self.in_any(async |store| store.interruptions(is_what_if).await)
    }

    /// The time of a kept checkpoint that has lost its record or a file, and what that was called. One that has been taken
    /// again is not lost.
    pub fn lost_kept_checkpoint(&self) -> Result<Option<(Time, String)>, Error> {
        // A run that is going on writes each note last, so those are listed first.
        let notes = self
            .stores
            .iter()
            .map(|store| self.requests.make(store.is_shared(), || store.kept_checkpoints()));
        let notes = Result::<Vec<_>, _>::from_iter(notes)?;
        let (recorded, files, sound) =
            (self.in_any(Store::checkpoints)?, self.all_files()?, self.times_with_all_files()?);
        for (store, kept) in self.stores.iter().zip(notes) {
            for checkpoint in kept.into_iter().filter(|checkpoint| !sound.contains(&checkpoint.time)) {
                let given = self.requests.make(store.is_shared(), || store.kept_holdings(checkpoint))?;
                let record = Some(Entry::Record(checkpoint)).filter(|_| !recorded.contains(&checkpoint));
                if let Some(lost) = record.or(given.difference(&files).next().map(|&id| id.into())) {
                    return Ok(Some((checkpoint.time, store.name_of(lost))));
                }
            }
        }
        Ok(None)
    }

    /// The checkpoints of which they have the record and list every file, the earliest first.
    pub fn whole_checkpoints(&self) -> Result<Vec<(Commit, Vec<CheckpointFileId>)>, Error> {
        let (files, mut found) = (Vec::from_iter(self.listing()?), Vec::new());
        let checkpoints = files.chunk_by(|one, other| one.checkpoint == other.checkpoint);
        for files in checkpoints.filter(|files| files.len() == files[0].of as usize) {
            match self.commit(files[0].checkpoint) {
                Ok(commit) => found.push((commit, files.to_vec())),
                Err(Error::Missing(_) | Error::Damaged(_) | Error::Unreadable(..)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    /// The latest checkpoint that any of them has a record of. Of several at one time, it is the one with most files.
    pub fn last_commit(&self) -> Result<Option<CheckpointId>, Error> {
        let (recorded, files) = (self.in_any(Store::checkpoints)?, self.listing()?);
        let count = |checkpoint| files.iter().filter(|file| file.checkpoint == checkpoint).count();
        Ok(recorded.into_iter().max_by_key(|&checkpoint| (checkpoint.time, count(checkpoint))))
    }

    /// How many of them list a record of this checkpoint.
    pub fn count_records(&self, checkpoint: CheckpointId) -> Result<usize, Error> {
        let listings =
            self.stores.iter().map(|store| self.requests.make(store.is_shared(), || store.checkpoints()));
        listings.map(|listed| Ok(usize::from(listed?.contains(&checkpoint)))).sum()
    }

    /// The checkpoint files that they list.
    pub fn listing(&self) -> Result<BTreeSet<CheckpointFileId>, Error> {
        self.in_any(Store::checkpoint_files)
    }

    /// The pieces that they list.
    pub fn pieces(&self) -> Result<BTreeSet<PieceId>, Error> {
        self.in_any(Store::pieces)
    }

    fn all_files(&self) -> Result<BTreeSet<FileId>, Error> {
        let files = self.listing()?.into_iter().map(FileId::Checkpoint);
        Ok(files.chain(self.pieces()?.into_iter().map(FileId::Piece)).collect())
    }

    fn in_any<T: Ord>(
        &self,
        list: impl AsyncFn(&Store) -> Result<BTreeSet<T>, Error>,
    ) -> Result<BTreeSet<T>, Error> {
        let mut all = BTreeSet::new();
        for store in self.stores.iter().chain(&self.launcher) {
            all.extend(self.requests.make(store.is_shared(), || list(store))?);
        }
        Ok(all)
    }

    /// The files of a checkpoint that are listed here. Each is read when its turn comes.
    pub fn files_of(
        &self,
        checkpoint: CheckpointId,
    ) -> Result<impl Iterator<Item = Result<DataFile, Error>>, Error> {
        let ids = self.listing()?.into_iter().filter(move |file| file.checkpoint == checkpoint);
        Ok(ids.map(|id| self.get(FileId::Checkpoint(id))))
    }

    pub fn get(&self, id: FileId) -> Result<DataFile, Error> {
        self.first_copy(id.into(), async |store| store.get(id).await)
    }

    /// A record that is not abridged.
    pub fn commit(&self, checkpoint: CheckpointId) -> Result<Commit, Error> {
        let entry = Entry::Record(checkpoint);
        self.first_copy(entry, async |store| {
            let whole = Some(store.commit(checkpoint).await?).filter(|commit| !commit.is_abridged());
            whole.ok_or_else(|| Error::Missing(format!("the list of rows in {}", store.name_of(entry))))
        })
    }

    fn wait<T, F>(&self, store: &Store, entry: Entry, call: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let _slow = warn_if_file_is_slow(store.name_of(entry));
        self.requests.make(store.is_shared(), call)
    }

    fn first_copy<T>(
        &self,
        entry: Entry,
        read: impl AsyncFn(&Store) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut why_not = Error::Missing("the checkpoints' folder".into());
        for store in &self.stores {
            match self.wait(store, entry, || read(store)) {
                Ok(copy) => return Ok(copy),
                // That one store lacks it must not hide what went wrong in another.
                Err(error) if matches!(why_not, Error::Missing(_)) => why_not = error,
                Err(_) => {}
            }
        }
        Err(why_not)
    }
}

/// The folders that hold checkpoints or commit records of the job.
fn stores(out: &Path, job: &Job) -> Result<Vec<PathBuf>, Failure> {
    let doing = format!("looking for checkpoints in {}", out.display());
    let owners = Folder::all(out).while_(&doing)?.into_iter().map(|(_, host)| host);
    let (hosts, name, mut stores) = (out.join(directory::HOSTS), saved_name(job), Vec::new());
    let is_linked = |store: &Path| store.ancestors().take(2).any(Path::is_link) || hosts.is_link();
    for store in owners.chain([directory::of_launcher(out)]).map(|owner| owner.join(&name)) {
        if !is_linked(&store) && store.try_is_present().while_(&doing)? {
            stores.push(store);
        }
    }
    Ok(stores)
}

pub fn runtime() -> Result<Runtime, Failure> {
    let runtime = Builder::new_current_thread().enable_all().thread_keep_alive(Duration::MAX).build();
    // Files are read and written on other threads. A runtime that has one makes do with it if it can start no more.
    runtime.inspect(|runtime| drop(runtime.spawn_blocking(|| {}))).while_("starting")
}
