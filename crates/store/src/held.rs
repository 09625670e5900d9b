//! Holding a run's folder open, where another user can change a folder above it and so swap it at any moment.
//!
//! The folder is then used by a path through `/proc`, which leads to the open folder whatever has its name. So libraries and
//! etcd, which work by paths, are safe too. A process has one run, and holds its folder until it exits.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock, PoisonError};

use rustix::io::{DupFlags, Errno, dup3};

use crate::{own, unless_absent};

struct Held {
    /// As the user gave it.
    name: PathBuf,
    path: PathBuf,
    folder: Mutex<OwnedFd>,
}

static HELD: OnceLock<Held> = OnceLock::new();

/// Makes the user's folder if need be, and returns the path to use it by. That is its name, if nobody else can change it.
pub fn hold(name: &Path) -> io::Result<PathBuf> {
    own::make(name)?;
    if !own::is_exposed(name) {
        return Ok(name.into());
    }
    let folder = OwnedFd::from(own::open_folder(name)?);
    // Not by `self`, which is another process to a child.
    let path =
        Path::new("/proc").join(fs::read_link("/proc/self")?).join(format!("fd/{}", folder.as_raw_fd()));
    HELD.set(Held { name: name.into(), path: path.clone(), folder: folder.into() })
        .ok()
        .expect("a process has one run");
    Ok(path)
}

/// Whether a path leads through the folder that is held.
pub fn is_held(path: &Path) -> bool {
    HELD.get().is_some_and(|held| path.starts_with(&held.path))
}

/// Fails if `out` is held, and its name no longer leads to it. If it has been removed, which no other user can do, its
/// path is made to lead to a new folder of that name.
pub fn confirm(out: &Path) -> io::Result<()> {
    let Some(Held { name, path, folder }) = HELD.get().filter(|held| held.path == out) else { return Ok(()) };
    let mut folder = folder.lock().unwrap_or_else(PoisonError::into_inner);
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    let ours = match fs::metadata(path) {
        Ok(ours) if ours.nlink() > 0 => identity(ours),
        Err(error) if ![Some(Errno::NOENT), Some(Errno::STALE)].contains(&Errno::from_io_error(&error)) => {
            return Ok(());
        }
        _ => {
            own::make(name)?;
            return Ok(dup3(own::open_folder(name)?, &mut folder, DupFlags::CLOEXEC)?);
        }
    };
    match unless_absent(own::open_folder(name).and_then(|named: File| named.metadata())) {
        Err(error) if own::is_refusal(&error) => Err(error),
        Ok(named) if named.clone().map(identity) != Some(ours) => {
            own::refuse(name, "was moved while the run was using it, perhaps by another user")
        }
        // A disk that fails is found out by whoever writes.
        _ => Ok(()),
    }
}

/// A text for the user, in which the folder that is held has its name.
pub fn named(text: &str) -> String {
    HELD.get()
        .map_or(text.into(), |held| text.replace(&*held.path.to_string_lossy(), &held.name.to_string_lossy()))
}
