//! Stopping a process that has lost a lock.
//!
//! A rival removes a silent [heartbeat](super::heartbeat)'s note before it reads anything in the folder, and its holder may only have been
//! paused. So a holder looks for its notes before it changes anything, and again between recording a commit and announcing it.
//! If they are there then, any rival will find that record.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, fstat, openat};
use rustix::io::Errno;
use warpsim_store::held;

/// Whoever removes a whole folder may take the note this long before the lock's file.
const REMOVAL_TIME: Duration = Duration::from_secs(1);

/// What shows that a lock with a heartbeat is still this process's.
pub(super) struct Tenure {
    pub folder: Arc<File>,
    pub path: PathBuf,
    /// The name of the lock's file, and its inode.
    pub lock: (PathBuf, u64),
    pub note: String,
}

/// The folder of the first lock that was found to be lost.
static LOST: OnceLock<PathBuf> = OnceLock::new();

fn tenures() -> MutexGuard<'static, Vec<Weak<Tenure>>> {
    static ALL: Mutex<Vec<Weak<Tenure>>> = Mutex::new(Vec::new());
    ALL.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Tenure {
    /// Has [`fence`] look at it, for as long as it is kept.
    pub fn begin(self) -> Arc<Self> {
        let (this, mut all) = (Arc::new(self), tenures());
        all.retain(|tenure| tenure.strong_count() > 0);
        all.push(Arc::downgrade(&this));
        this
    }

    /// A note that has gone with its lock's file shows a lost disk, and no rival.
    #[expect(clippy::disallowed_methods, reason = "it is one name in an open folder")]
    fn has_lost_note(&self) -> bool {
        // Unlike a look at a name, opening it makes NFS ask its server.
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let inode = |name: &Path| fstat(openat(&self.folder, name, flags, Mode::empty())?);
        matches!(inode(self.note.as_ref()), Err(Errno::NOENT | Errno::STALE))
            && inode(&self.lock.0).is_ok_and(|found| found.st_ino == self.lock.1)
    }
}

/// Fails if this process has lost any of its locks. It must then commit, prune and publish nothing more, and stop.
/// It touches no disk where locks are sound.
pub fn fence() -> io::Result<()> {
    known_loss()?;
    let all = tenures().clone();
    for tenure in all {
        let lacks_note = || tenure.upgrade().filter(|it| it.has_lost_note());
        if lacks_note().is_some() {
            std::thread::sleep(REMOVAL_TIME);
            // The lock may have been let go during the look.
            if let Some(lost) = lacks_note().filter(|it| Arc::strong_count(it) > 1) {
                LOST.get_or_init(|| held::name_of(&lost.path));
            }
        }
    }
    known_loss()
}

/// Fails if [`fence`] has done so, on any thread. It is for one that must not wait for a disk.
pub fn known_loss() -> io::Result<()> {
    LOST.get().map_or(Ok(()), |folder| {
        Err(io::Error::other(format!(
            "this process has lost its lock on {}: it was silent for too long, and another has taken over",
            folder.display()
        )))
    })
}
