//! A host's folder, `DIR/hosts/<i>`.
//!
//! ```text
//! machine          the name of the machine that last used it
//! <job>-<build>/   checkpoints, under a name that keeps another scenario's or build's from being loaded
//!   completion     how the run ended, if this host was not given its files
//! .lock            locked while a host uses the folder
//! log              what the host has done, and why
//! uses-store       there if checkpoints go to a shared store
//! inode            the folder's number, by which a copy of it knows that it is one
//! peers            the hosts that may keep checkpoints in another DIR, one a line
//! probe            synced every second, to see that the disk answers
//! authority.json   the run's id, and where its last commit is kept
//! ```

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tracing_appender::non_blocking::NonBlockingBuilder;
use warpsim_files::{self as fs, Look};
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_run_folder::names::{HOSTS, INODE, LAUNCHER, LOCK};
use warpsim_run_folder::{Lock, host_folders, is_remade_past, remove_socket};
use warpsim_runtime::Job;
use warpsim_store::{Store, entries_of, is_absent, own};

use crate::run_folder::log_file::{LOG, LogFile};
use crate::{Completion, Error, FolderLock, Place, saved_name, write_atomically};

const MACHINE: &str = "machine";
const USES_STORE: &str = "uses-store";
const PEERS: &str = "peers";
const COMPLETION: &str = "completion";
/// How far below a host's folder the folders of its checkpoints are.
pub(crate) const STORE_LEVELS: u32 = 2;

/// How long to wait for a folder's lock. A run may be started right after another was killed, which may not have exited
/// yet.
const DYING_TIME: Duration = Duration::from_secs(3);

/// A host's folder, which no other host may use meanwhile.
pub struct Folder {
    path: PathBuf,
    _lock: Lock,
    folder_lock: Arc<FolderLock>,
}

/// Locks a folder. A file system without locks is no reason to refuse: two machines' runs in one folder only waste work.
pub fn lock(folder: &Path, exclusive: bool) -> Result<Lock, Error> {
    let (name, began) = (folder.display(), Instant::now());
    loop {
        match Lock::try_take(&folder.join(LOCK), exclusive) {
            Ok(Some(lock)) => return Ok(lock),
            Ok(None) if began.elapsed() <= DYING_TIME => std::thread::sleep(Duration::from_millis(20)),
            Ok(None) => return Err(Error::Busy(format!("another warpsim is running in {name}"))),
            Err(error) => return Err(Error::of_path(format_args!("can't lock {name}"), &error)),
        }
    }
}

/// Refuses an `until` that a run has passed since its folder was removed under it. Its last commit is at `floor`.
pub fn refuse_removed_run(out: &Path, until: Option<Time>, floor: Time) -> Result<(), Error> {
    let Some(until) = until else { return Ok(()) };
    match is_remade_past(out, until, floor) {
        Ok(false) => Ok(()),
        Ok(true) => Err(Error::BadInput(format!(
            "{} was removed or wiped under a run, which went on there and is past --until {until}. To start afresh, \
             give --out another folder",
            out.display()
        ))),
        Err(error) => Err(Error::Other(format!("can't look into {}: {error}", out.display()))),
    }
}

impl Folder {
    /// Where a host's folder is.
    pub fn of(out: &Path, host: HostId) -> PathBuf {
        out.join(HOSTS).join(host.0.to_string())
    }

    /// Where a launcher keeps the run's secret, and its record of the commits that it has announced.
    pub fn of_launcher(out: &Path) -> PathBuf {
        out.join(LAUNCHER)
    }

    /// The file of that secret.
    pub fn launchers_secret(out: &Path) -> PathBuf {
        Self::of_launcher(out).join("secret")
    }

    /// The hosts' folders that can be seen from here.
    pub fn all(out: &Path) -> io::Result<Vec<(HostId, PathBuf)>> {
        host_folders(out)
    }

    /// Whether a folder that is named like a host's has files that a host would write over, and no checkpoints' folder to
    /// show that a host made them.
    pub fn is_lookalike(path: &Path) -> bool {
        let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
        [MACHINE, LOG].iter().any(|name| path.join(name).is_present())
            && !entries.any(|entry| Store::is_in(&entry.path()))
    }

    /// Whether a file in a host's folder is that of another folder, from which this one was copied by hard links.
    pub fn has_from_original(path: &Path, file: &Path) -> bool {
        fs::symlink_metadata(file).is_ok_and(|found| found.nlink() > 1) && is_copy(path)
    }

    /// The name of the machine that last used a host's folder.
    pub fn last_machine(path: &Path) -> Option<String> {
        own::read_to_string(&path.join(MACHINE)).ok()
    }

    /// Makes a host's folder if need be. It is refused if it has links, or another user's files.
    pub fn make(out: &Path, host: HostId) -> Result<PathBuf, Error> {
        let path = Self::of(out, host);
        let make = || {
            own::make(&out.join(HOSTS))?;
            own::require(&path, 0)?;
            own::make(&path)?;
            own::require(&path, STORE_LEVELS)?;
            Self::note_inode(&path)
        };
        match make() {
            Ok(()) => Ok(path),
            Err(error) if own::is_refusal(&error) => Err(Error::BadInput(error.to_string())),
            Err(error) => Err(Error::Other(format!("can't make {}: {error}", path.display()))),
        }
    }

    /// Notes that a folder's checkpoints were made on this machine, so that its next host finds them whatever its number is.
    pub fn note_used_here(folder: &Path) {
        if !folder.join(MACHINE).is_present() {
            _ = write_atomically(folder, MACHINE, b"");
        }
    }

    /// Leaves the note which shows that a host's or a launcher's folder was not made by a record alone.
    pub fn note_inode(path: &Path) -> io::Result<()> {
        if is_absent(&path.join(INODE)) {
            _ = write_atomically(path, INODE, inode_of(path)?.as_bytes());
        }
        Ok(())
    }

    /// Makes and locks a host's folder.
    pub fn open(out: &Path, host: HostId) -> Result<Self, Error> {
        let path = Self::make(out, host)?;
        let _lock = lock(&path, true)?;
        Ok(Self { _lock, folder_lock: Arc::new(FolderLock::new(out.into(), path.join(LOCK))), path })
    }

    /// What tells whether it is still this host's.
    pub fn folder_lock(&self) -> Arc<FolderLock> {
        self.folder_lock.clone()
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Sends this process's log to the folder until the guard is dropped. A disk that hangs only loses lines.
    pub(crate) fn start_log(&self) -> Option<impl Drop + use<>> {
        let file = LogFile::open(&self.path).ok()?;
        let (writer, guard) = NonBlockingBuilder::default().buffered_lines_limit(1024).finish(file);
        // Any crate in the build can turn colours on, and a file should have none.
        let subscriber = tracing_subscriber::fmt().with_writer(writer).with_target(false).with_ansi(false);
        subscriber.try_init().ok().map(|()| guard)
    }

    /// Notes how the run ended, so that this host need not work on it when it is started again.
    pub fn keep_completion(&self, job: &Job, completion: &Completion) -> io::Result<()> {
        let folder = self.path.join(saved_name(job));
        fs::create_dir_all(&folder)?;
        write_atomically(&folder, COMPLETION, &completion.to_bytes())
    }

    /// What was noted.
    pub fn completion(&self, job: &Job) -> Option<Completion> {
        completion_in(&self.path.join(saved_name(job)))
    }

    /// What another `build` has noted in a host's folder. It may have had another name for the job.
    pub fn completion_by(out: &Path, host: HostId, build: &str) -> Option<Completion> {
        let mut stores = entries_of(&Self::of(out, host)).ok()?;
        stores.retain(|store| store.file_name().to_string_lossy().ends_with(&format!("-{build}")));
        let [store] = &stores[..] else { return None };
        completion_in(&store.path())
    }

    /// Notes whether checkpoints go to a shared store, so that `verify` knows whether to miss them here.
    pub(crate) fn note_store(&self, has_store: bool) {
        _ = match has_store {
            true => write_atomically(&self.path, USES_STORE, b""),
            false => fs::remove_file(self.path.join(USES_STORE)),
        };
    }

    /// Notes that a sequential run has made the last commit, whose files are in the first host's folder.
    pub fn note_no_store(out: &Path) {
        for note in [USES_STORE, PEERS] {
            _ = fs::remove_file(Self::of(out, HostId(0)).join(note));
        }
    }

    /// Whether any host here has noted so that may have recorded a commit as late as this.
    pub fn any_has_store(out: &Path, job: &Job, commit: Time) -> bool {
        let is_earlier =
            |host: &Path| Store::last_recorded(&host.join(saved_name(job))).is_ok_and(|last| last < commit);
        Self::all(out)
            .iter()
            .flatten()
            .any(|(_, host)| host.join(USES_STORE).is_present() && !is_earlier(host))
    }

    /// Notes which hosts the run has, so that `verify` knows whether their folders are all here. It lists none if they are
    /// sure to be, since one command has started them all on this machine.
    pub(crate) fn note_peers(&self, place: &Place) {
        let hosts = place.cluster.iter().flat_map(|(hosts, _)| &hosts.0);
        let mut lines = Vec::from_iter(hosts.map(|host| format!("{}\n", host.name)));
        if place.launch.is_some() && lines.iter().all(|line| *line == lines[0]) {
            lines.clear();
        }
        if write_atomically(&self.path, PEERS, lines.concat().as_bytes()).is_err() {
            _ = fs::remove_file(self.path.join(PEERS));
        }
    }

    /// Whether some hosts here have recorded a commit as late as this, and all their peers have their folders here too.
    /// A sequential run has none.
    pub fn has_all_hosts_of(out: &Path, job: &Job, commit: Time) -> bool {
        let (folders, job) = (Self::all(out).unwrap_or_default(), saved_name(job));
        let peers_of = |folder: &Path| own::read_to_string(&folder.join(PEERS)).ok();
        let witnesses = folders
            .iter()
            .filter(|(_, it)| Store::last_recorded(&it.join(&job)).is_ok_and(|last| last >= commit));
        let lists = BTreeSet::from_iter(witnesses.map(|(_, folder)| peers_of(folder)));
        let are_here = |list: &Option<String>| {
            let has_same_list = |(host, _)| peers_of(&Self::of(out, HostId(host))) == *list;
            list.as_ref().is_none_or(|list| (0..).zip(list.lines()).all(has_same_list))
        };
        !lists.is_empty() && lists.iter().all(are_here)
    }

    /// Makes a subfolder for a socket, which only its owner can enter.
    pub fn private(path: &Path) -> io::Result<()> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::create_private_dir(path).or_else(|_| fs::create_dir_all(path))?;
        own::require(path, 0)?;
        own::open_folder(path)?.set_permissions(fs::Permissions::from_mode(0o700))?;
        remove_socket(path)
    }

    /// Opens the checkpoints. An earlier run may have had more hosts, or others in another order or at other addresses,
    /// so it first takes over those in folders that no host will now look into. `on_copy` is called with each of
    /// those, and its own, that is a copy.
    pub(crate) fn store(
        &self,
        out: &Path,
        job: &str,
        place: &Place,
        on_copy: impl Fn(&Path) -> io::Result<()>,
    ) -> Result<Store, Error> {
        let (mine, me, hosts) =
            (self.path.join(job), place.me, place.cluster.as_ref().map(|(hosts, _)| hosts));
        let name_of = |host: HostId| Some(hosts?.0.get(host.index())?.name.as_str());
        let unusable =
            |error| Error::Other(format!("can't take over the checkpoints in {}: {error}", out.display()));
        forget_claims_if_copied(&self.path, job, &on_copy).map_err(unusable)?;
        let folders = Folder::all(out).map_err(unusable)?.into_iter();
        let folders =
            Vec::from_iter(folders.map(|(host, folder)| (host, Self::last_machine(&folder), folder)));
        // If only one machine has used this disk, that is this one, whatever it was called then.
        let is_private =
            BTreeSet::from_iter(folders.iter().filter_map(|(_, user, _)| user.as_ref())).len() == 1;
        for (host, user, folder) in folders.iter().filter(|(host, ..)| *host != me) {
            let was_here = user.is_some() && (is_private || user.as_deref() == name_of(me));
            // Its index is no longer listed, or it was on this machine and its index now belongs to another.
            let is_orphan = name_of(*host).is_none_or(|name| Some(name) != name_of(me) && was_here)
                || place.edits.removed.contains(host) && name_of(*host) == name_of(me);
            if is_orphan
                && own::require(folder, STORE_LEVELS).is_ok()
                && let Ok(Some(idle)) = Lock::try_take(&folder.join(LOCK), true)
            {
                forget_claims_if_copied(folder, job, &on_copy).map_err(unusable)?;
                let theirs = folder.join(job);
                if idle.is_enforced {
                    Store::remove_partial_files(&theirs);
                }
                match (idle.is_enforced, name_of(*host)) {
                    // If the disk is shared after all, the host that is listed must still find its files.
                    (_, Some(_)) if Store::link_files(&theirs, &mine).is_ok() => {}
                    (false, Some(_)) => continue,
                    _ => Store::move_files(&theirs, &mine).map_err(unusable)?,
                }
                _ = fs::remove_file(folder.join(MACHINE));
            }
        }
        _ = write_atomically(&self.path, MACHINE, name_of(me).unwrap_or("").as_bytes());
        Store::remove_partial_files(&mine);
        Store::folder(&mine).map_err(Error::other)
    }
}

fn completion_in(store: &Path) -> Option<Completion> {
    Completion::from_bytes(&own::read(&store.join(COMPLETION)).ok()?).ok()
}

fn inode_of(folder: &Path) -> io::Result<String> {
    Ok(fs::metadata(folder)?.ino().to_string())
}

/// Whether a host's folder is a copy that no host has used yet.
pub(crate) fn is_copy(folder: &Path) -> bool {
    let noted = own::read_to_string(&folder.join(INODE)).ok();
    noted.zip(inode_of(folder).ok()).is_some_and(|(noted, inode)| noted != inode)
}

/// The epochs that a copy of a host's folder has [claimed](Store::claim) are the original's, which may still be working in
/// them.
fn forget_claims_if_copied(
    folder: &Path,
    job: &str,
    on_copy: impl Fn(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let (inode, store) = (inode_of(folder)?, folder.join(job));
    match own::read_to_string(&folder.join(INODE)) {
        Ok(noted) if noted == inode => return Ok(()),
        Ok(_) => {
            on_copy(folder)?;
            Store::forget_claims(&store)?
        }
        // It was made anew under its host, or is new.
        Err(_) => {}
    }
    _ = write_atomically(folder, INODE, inode.as_bytes());
    Ok(())
}
