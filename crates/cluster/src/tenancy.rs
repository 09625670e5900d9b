//! Whether a host still has its folder. A host writes by path, and its lock goes if the folder is removed. Its commits
//! would then be taken for those of a new run of the same scenario there.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io};

use warpsim_store::own;

use crate::Error;

/// A host's hold on its folder.
pub struct Tenancy {
    out: PathBuf,
    lock: PathBuf,
    /// The lock's file is kept open, so no other gets its number.
    inode: Option<u64>,
    /// How many launchers listen to the host. One that has no launcher counts its user as one.
    attendants: AtomicUsize,
}

impl Tenancy {
    pub(crate) fn new(out: PathBuf, lock: PathBuf) -> Self {
        Self { inode: fs::metadata(&lock).ok().map(|file| file.ino()), out, lock, attendants: 1.into() }
    }

    /// Notes that a further launcher has attached.
    pub fn launcher_came(&self) {
        self.attendants.fetch_add(1, Relaxed);
    }

    /// Notes that a launcher has gone.
    pub fn launcher_left(&self) {
        self.attendants.fetch_sub(1, Relaxed);
    }

    /// Fails if the host must stop. A folder that is only gone is a lost disk to a run that somebody attends. But no
    /// launcher could ever reach a host that is left alone without one, to attach to it or to stop it.
    pub fn confirm(&self) -> Result<(), Error> {
        // Whoever owns a folder above can put one of their own in its place, with links in it.
        if let Some(refusal) = own::open_folder(&self.out).err().filter(own::is_refusal) {
            return Err(Error::BadInput(refusal.to_string()));
        }
        let why = match fs::metadata(&self.lock) {
            Ok(found) if self.inode.is_some_and(|inode| inode != found.ino()) => "another run has taken it",
            Err(error) if error.kind() == io::ErrorKind::NotFound && self.attendants.load(Relaxed) == 0 => {
                "the launcher is gone"
            }
            _ => return Ok(()),
        };
        Err(Error::Other(format!("{} was removed, and {why}", self.lock.with_file_name("").display())))
    }
}
