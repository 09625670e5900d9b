//! Whether a host still has its folder. A host writes by path, and its lock goes if the folder is removed. Its commits
//! would then be taken for those of a new run of the same scenario there.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use warpsim_files as fs;
use warpsim_store::{held, is_absent, own};

use crate::{LOCK, Lock, fence, note_removal};

/// A host's hold on its folder, or a sequential run's on the run's.
pub struct FolderLock {
    out: PathBuf,
    lock: PathBuf,
    /// The lock's file is kept open, so no other gets its number.
    inode: Option<(u64, File)>,
    /// How many launchers listen to the host. One that has no launcher counts its user as one.
    attendants: AtomicUsize,
    /// The lock on the run's folder, if that has been made anew.
    new_lock: Mutex<Option<Lock>>,
    /// What a sequential run has written in its lock's file, to know a copy of that from another run's.
    signature: Option<[u8; 8]>,
}

impl FolderLock {
    /// For a process that holds `lock` exclusively.
    pub fn new(out: PathBuf, lock: PathBuf) -> Self {
        let inode = own::open(&lock).and_then(|file| Ok((file.metadata()?.ino(), file))).ok();
        Self { out, lock, inode, attendants: 1.into(), new_lock: Mutex::default(), signature: None }
    }

    /// For a sequential run. It could not resume, so it follows its folder if that is replaced by a copy.
    pub fn of_sequential_run(out: PathBuf) -> Self {
        let (lock, signature) = (out.join(LOCK), warpsim_transport::random().to_le_bytes());
        let sign = || own::overwrite(&lock)?.write_all(&signature);
        let signature = (!is_absent(&lock) && sign().is_ok()).then_some(signature);
        Self { signature, ..Self::new(out, lock) }
    }

    /// Whether the lock's file is a copy of this run's, and the run has locked that too.
    fn holds_copy(&self) -> bool {
        if !self
            .signature
            .is_some_and(|signature| own::read(&self.lock).is_ok_and(|found| found == signature))
        {
            return false;
        }
        let mut lock = self.new_lock.lock().unwrap_or_else(PoisonError::into_inner);
        // The one that it has may be that of an earlier copy.
        *lock = None;
        *lock = Lock::try_take(&self.lock, true).ok().flatten();
        lock.is_some()
    }

    /// Whether the lock's file is seen to be in place, so that the folder has not been removed.
    pub fn is_intact(&self) -> bool {
        let found = fs::metadata(&self.lock).ok().zip(self.inode.as_ref());
        found.is_some_and(|(found, (inode, _))| found.ino() == *inode || self.holds_copy())
    }

    /// Notes that a further launcher has attached.
    pub fn launcher_came(&self) {
        self.attendants.fetch_add(1, Relaxed);
    }

    /// Notes that a launcher has gone.
    pub fn launcher_left(&self) {
        self.attendants.fetch_sub(1, Relaxed);
    }

    /// Readies the run's folder for a commit. If that was removed, it is marked and locked again, so that no other run takes
    /// the commit for its own. A lock that can't be had is this run's, or that of one which will stop this host.
    pub fn retake(&self) -> io::Result<()> {
        if !is_absent(&self.lock) {
            return Ok(());
        }
        note_removal(&self.out)?;
        if let Ok(Some(lock)) = Lock::try_take(&self.out.join(LOCK), false) {
            *self.new_lock.lock().unwrap_or_else(PoisonError::into_inner) = Some(lock);
        }
        Ok(())
    }

    /// Fails if the host must stop. A folder that is only gone is a lost disk to a run that somebody attends. But no
    /// launcher could ever reach a host that is left alone without one, to attach to it or to stop it.
    pub fn confirm(&self) -> io::Result<()> {
        fence().and_then(|()| held::confirm(&self.out))?;
        // Root, or this user, may have let another put a folder of their own in its place.
        if let Some(refusal) = own::open_folder(&self.out).err().filter(own::is_refusal) {
            return Err(refusal);
        }
        let why = match fs::metadata(&self.lock) {
            Ok(found)
                if self.inode.as_ref().is_some_and(|(inode, _)| *inode != found.ino())
                    && !self.holds_copy() =>
            {
                "another run has taken it"
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.attendants.load(Relaxed) == 0 => {
                "the launcher is gone"
            }
            _ => return Ok(()),
        };
        Err(io::Error::other(format!("{} was removed, and {why}", self.lock.with_file_name("").display())))
    }
}
