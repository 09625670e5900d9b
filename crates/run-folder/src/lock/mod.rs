//! Locks that a user who can only read a folder can neither take nor block.
//!
//! Every lock is a write lock on a [range](ranges) of a file, which takes the right to write: nearly all of it to be alone, and one byte to
//! share. A reader's lock can still be in the way. Then the next file is used, `NAME.1` and so on, which is new and closed to
//! others. So whoever gets a lock also looks for a writer in all the other files.

mod fence;
mod heartbeat;
mod mounts;
mod names;
mod open_files;
mod ranges;

use std::fs::File;
use std::io;
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use warpsim_files as fs;
use warpsim_store::{own, unless_absent};

use self::fence::Tenure;
pub use self::fence::{fence, known_loss};
use self::heartbeat::Heartbeat;
use self::names::numbered;
use self::ranges::{Request, obstacle};

/// `EACCES` may mean that another process was in the way. If none is seen for more files than this, it is the system that
/// refuses every lock, as AppArmor may.
const MOST_UNEXPLAINED: u32 = 8;

/// A file that seems to have been replaced this often in a row is on a file system whose inode numbers mean nothing.
const TRIES: u32 = 4;

/// A lock, which lasts until it is dropped.
pub struct Lock {
    /// The tenure ends before the note is removed.
    heartbeat: Option<(Arc<Tenure>, Heartbeat)>,
    file: File,
    /// That of the lock's file that it is on.
    number: u32,
    /// Whether it holds against other machines. Not on a file system that has no locks, or can only be read.
    pub is_enforced: bool,
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(".".as_ref())
}

impl Lock {
    /// Takes the lock at this path, unless it is held. A shared one is held only against those who want it `exclusive`.
    ///
    /// A copy of hard links has the very file, and would write in it. Whoever finds such a file idle, or held only for another
    /// folder, puts a new one in its place.
    pub fn try_take(path: &Path, exclusive: bool) -> io::Result<Option<Self>> {
        if fs::symlink_metadata(path).is_ok_and(|found| found.nlink() > 1)
            && let Ok(Some(idle)) = Self::try_take_as_it_is(path, true, TRIES)
            && idle.is_enforced
        {
            _ = fs::remove_file(path);
        }
        let Some(lock) = Self::try_take_as_it_is(path, exclusive, TRIES)? else { return Ok(None) };
        if lock.is_enforced && mounts::has_sound_locks(&lock.file) {
            return Ok(Some(lock));
        }
        let (folder, name) = (folder_of(path), path.file_name().unwrap_or_default().to_string_lossy());
        // A process that may only read the folder is not kept out for that.
        let heartbeat = match Heartbeat::start(folder, &name, exclusive) {
            Err(error) if matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem) => {
                return Ok(Some(lock));
            }
            started => started?,
        };
        if heartbeat.has_rival(folder)? {
            return Ok(None);
        }
        let file = (numbered(name.as_ref().as_ref(), lock.number), lock.file.metadata()?.ino());
        Ok(Some(Self { heartbeat: Some((heartbeat.begin_tenure(folder, file), heartbeat)), ..lock }))
    }

    fn try_take_as_it_is(path: &Path, exclusive: bool, tries: u32) -> io::Result<Option<Self>> {
        let request = Request::new(fs::metadata(folder_of(path))?.ino(), exclusive);
        let wanted = request.range;
        let (mut number, mut unexplained) = (0, 0);
        let file = loop {
            let file = own::lock_file(&numbered(path, number))?;
            match fcntl(&file, FcntlArg::F_OFD_SETLK(&wanted)) {
                Ok(_) => break file,
                Err(Errno::EAGAIN | Errno::EACCES) if request.has_rival(&file)? => {
                    return Ok(None);
                }
                // It is a reader, another folder's writer, or one that has only just let go.
                Err(Errno::EAGAIN | Errno::EACCES)
                    if fcntl(&file, FcntlArg::F_OFD_SETLK(&wanted)).is_ok() =>
                {
                    break file;
                }
                // A reader may have gathered any number of files, and must not get a second run let in.
                Err(Errno::EAGAIN) => number += 1,
                Err(Errno::EACCES) if obstacle(&file, wanted)?.is_some() => number += 1,
                Err(Errno::EACCES) if unexplained < MOST_UNEXPLAINED => {
                    (number, unexplained) = (number + 1, unexplained + 1)
                }
                // Whoever can only read the folder disturbs nobody.
                Err(Errno::EBADF) => {
                    return Ok(Some(Self { heartbeat: None, file, number, is_enforced: false }));
                }
                Err(_) => {
                    let is_held = open_files::try_hold(&file, exclusive)?;
                    return Ok(is_held.then_some(Self { heartbeat: None, file, number, is_enforced: false }));
                }
            }
        };
        // Another process may have replaced it since it was opened.
        if tries > 1 && own::has_lost_name(&file, &numbered(path, number)) {
            return Self::try_take_as_it_is(path, exclusive, tries - 1);
        }
        for other in (0..).filter(|&other| other != number) {
            let Some(other) = unless_absent(own::open(&numbered(path, other)))? else { break };
            if request.has_rival(&other)? {
                return Ok(None);
            }
        }
        Ok(Some(Self { heartbeat: None, file, number, is_enforced: true }))
    }

    /// Whether its last holder may only have been paused, and has then lost it.
    pub fn has_heartbeat(&self) -> bool {
        self.heartbeat.is_some()
    }

    /// The name of the lock that a file of this name would be for.
    pub fn name_of(file: &str) -> &str {
        names::lock_of(file)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use nix::libc;

    use super::ranges::{TO_THE_END, range};
    use super::*;

    #[test]
    fn a_folder_that_is_linked_while_it_is_locked_has_a_lock_of_its_own() {
        for (first, second) in [(false, false), (false, true), (true, false), (true, true)] {
            let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let [original, copy] = folders.each_ref().map(|folder| folder.path().join(".lock"));
            let take = |path, exclusive| Lock::try_take(path, exclusive).unwrap();
            let _original = take(&original, first).unwrap();
            fs::hard_link(&original, &copy).unwrap();
            assert!(take(&original, true).is_none());
            let _copy = take(&copy, second).unwrap();
            for (path, exclusive) in [(&original, first), (&copy, second)] {
                assert!(take(path, true).is_none());
                assert_eq!(take(path, false).is_none(), exclusive);
            }
        }
    }

    #[test]
    fn a_copy_of_hard_links_has_a_lock_of_its_own_and_lets_no_rival_in() {
        let folder = tempfile::tempdir().unwrap();
        let [original, copy, later] = ["original", "copy", "later"].map(|name| folder.path().join(name));
        let take = |path, exclusive| Lock::try_take(path, exclusive).unwrap();
        drop(take(&original, true));
        fs::hard_link(&original, &copy).unwrap();
        let _both = [&original, &copy].map(|path| take(path, true).unwrap());
        fs::hard_link(&original, later).unwrap();
        assert!([false, true].iter().all(|&exclusive| take(&original, exclusive).is_none()));
    }

    #[test]
    fn a_readers_lock_keeps_nobody_out_and_lets_no_rival_in_when_it_goes() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(".lock");
        let take = |exclusive| Lock::try_take(&path, exclusive).unwrap();
        for exclusive in [false, true] {
            drop(take(true).unwrap());
            let reader = File::open(&path).unwrap();
            fcntl(&reader, FcntlArg::F_OFD_SETLK(&range(libc::F_RDLCK, 0, TO_THE_END))).unwrap();
            let _held = take(exclusive).unwrap();
            for reader in [Some(reader), None] {
                assert!(take(true).is_none());
                assert_eq!(take(false).is_none(), exclusive);
                drop(reader);
            }
        }
    }
}
