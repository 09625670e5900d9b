//! A host's folder, `DIR/hosts/<i>`.
//!
//! ```text
//! machine          the name of the machine that last used it
//! <fingerprint>/   checkpoints; the job's fingerprint keeps another scenario's from being loaded
//! log              what the host has done, and why
//! probe            synced every second, to see that the disk answers
//! completion       how the run ended, if this host was not given its files
//! etcd*            which etcd the run has, and the data and log of this host's member
//! ```

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tracing_appender::non_blocking::NonBlockingBuilder;
use warpsim_recovery::HostId;
use warpsim_store::Store;
use warpsim_transport::Hosts;

use crate::{Completion, Error, write_atomically};

const MACHINE: &str = "machine";
const COMPLETION: &str = "completion";
pub(crate) const ETCD_DATA: &str = "etcd";

/// How long to wait for a folder's lock. A run may be started right after another was killed, which may not have exited
/// yet.
const DYING_TIME: Duration = Duration::from_secs(3);

/// A host's folder, which no other host may use meanwhile.
pub struct Folder {
    path: PathBuf,
    _lock: File,
}

/// Locks a folder until the file is dropped, without writing to it.
pub fn lock(folder: &Path, exclusive: bool) -> Result<File, Error> {
    let name = folder.display();
    let file =
        File::open(folder).map_err(|error| Error::of_path(format_args!("can't open {name}"), &error))?;
    let began = Instant::now();
    // A file system without locks is no reason to refuse: two runs in one folder only waste work.
    while let Err(TryLockError::WouldBlock) = if exclusive { file.try_lock() } else { file.try_lock_shared() }
    {
        if began.elapsed() > DYING_TIME {
            return Err(Error::Busy(format!("another warpsim is running in {name}")));
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(file)
}

impl Folder {
    /// Where a host's folder is.
    pub fn of(out: &Path, host: HostId) -> PathBuf {
        out.join("hosts").join(host.0.to_string())
    }

    /// The hosts' folders that can be seen from here.
    pub fn all(out: &Path) -> Vec<(HostId, PathBuf)> {
        let entries = fs::read_dir(out.join("hosts")).into_iter().flatten().flatten();
        entries
            .filter_map(|entry| Some((HostId(entry.file_name().to_str()?.parse().ok()?), entry.path())))
            .collect()
    }

    /// Makes and locks a host's folder.
    pub fn open(out: &Path, host: HostId) -> Result<Self, Error> {
        let path = Self::of(out, host);
        fs::create_dir_all(&path)
            .map_err(|error| Error::Other(format!("can't make {}: {error}", path.display())))?;
        Ok(Self { _lock: lock(&path, true)?, path })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Sends this process's log to the folder until the guard is dropped. A disk that hangs only loses lines.
    pub(crate) fn start_log(&self) -> Option<impl Drop + use<>> {
        let file = File::options().create(true).append(true).open(self.path.join("log")).ok()?;
        let (writer, guard) = NonBlockingBuilder::default().buffered_lines_limit(1024).finish(file);
        // Any crate in the build can turn colours on, and a file should have none.
        let subscriber = tracing_subscriber::fmt().with_writer(writer).with_target(false).with_ansi(false);
        subscriber.try_init().ok().map(|()| guard)
    }

    /// Notes how the run ended, so that this host need not work on it when it is started again.
    pub fn keep_completion(&self, completion: &Completion) -> io::Result<()> {
        write_atomically(&self.path, COMPLETION, &completion.to_bytes())
    }

    /// What was noted.
    pub fn completion(&self) -> Option<Completion> {
        Completion::from_bytes(&fs::read(self.path.join(COMPLETION)).ok()?).ok()
    }

    /// Makes an empty subfolder that only its owner can enter.
    pub fn private(path: &Path) -> io::Result<()> {
        _ = fs::remove_dir_all(path);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::DirBuilder::new().mode(0o700).create(path)
    }

    /// Opens the checkpoints. An earlier run may have had more hosts, or others in another order,
    /// so it first takes over those in folders that no host will now look into.
    pub(crate) fn store(
        &self,
        out: &Path,
        job: &str,
        me: HostId,
        hosts: Option<&Hosts>,
    ) -> Result<Store, Error> {
        let mine = self.path.join(job);
        let name_of = |host: HostId| Some(hosts?.0.get(host.index())?.name.as_str());
        for (host, folder) in Folder::all(out).into_iter().filter(|(host, _)| *host != me) {
            let was_here = || fs::read_to_string(folder.join(MACHINE)).ok().as_deref() == name_of(me);
            // Its index is no longer listed, or it was on this machine and its index now belongs to another.
            let is_orphan = name_of(host).is_none_or(|name| Some(name) != name_of(me) && was_here());
            if is_orphan
                && let Ok(idle) = File::open(&folder)
                && idle.try_lock().is_ok()
            {
                _ = Store::move_files(&folder.join(job), &mine);
                _ = fs::remove_dir_all(folder.join(ETCD_DATA));
            }
        }
        _ = fs::write(self.path.join(MACHINE), name_of(me).unwrap_or(""));
        Store::remove_partial_files(&mine);
        Store::folder(&mine).map_err(Error::other)
    }
}
