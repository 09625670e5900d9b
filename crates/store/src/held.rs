//! Holding a folder open, where another user can change a folder above it and so swap it at any moment.
//!
//! The folder is then used by a path through `/proc`, which leads to the open folder whatever has its name. So libraries,
//! which work by paths, are safe too. A process holds only a few, such as its run's and its part of a store, and holds
//! them until it exits.
//!
//! Any other folder is used by its name as the user gave it, and by no second path: that would lead elsewhere once the
//! working folder was renamed. A relative name that a store [can't use](unresolved) is held too.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rustix::io::{DupFlags, Errno, dup3};
use warpsim_files as fs;

use crate::{own, unless_absent};

const WORKING_FOLDER: &str = "/proc/self/cwd/";

struct Held {
    /// As the user gave it.
    name: PathBuf,
    path: PathBuf,
    folder: Mutex<OwnedFd>,
}

/// The longest paths come first, since the text of one may begin with another's.
static HELD: Mutex<Vec<Arc<Held>>> = Mutex::new(Vec::new());

fn all() -> MutexGuard<'static, Vec<Arc<Held>>> {
    HELD.lock().unwrap_or_else(PoisonError::into_inner)
}

fn find(is_wanted: impl Fn(&Held) -> bool) -> Option<Arc<Held>> {
    all().iter().find(|held| is_wanted(held)).cloned()
}

impl Held {
    /// Makes its path lead to the user's folder that has its name now, which is made if need be.
    fn follow_name(&self, folder: &mut OwnedFd) -> io::Result<()> {
        own::make(&self.name)?;
        Ok(dup3(own::open_folder(&self.name)?, folder, DupFlags::CLOEXEC)?)
    }
}

/// Makes the user's folder if need be, and returns the path to use it by. That is usually its name.
pub fn hold(name: &Path) -> io::Result<PathBuf> {
    if let Some(held) = find(|held| held.name == name) {
        return follow(&held.path).map(|()| held.path.clone());
    }
    own::make(name)?;
    if !fs::is_exposed(name) && (name.is_absolute() || unresolved(name).is_some()) {
        return Ok(name.into());
    }
    let folder = OwnedFd::from(own::open_folder(name)?);
    // Not by `self`, which is another process to a child.
    let path = Path::new("/proc")
        .join(fs::outside::read_link("/proc/self")?)
        .join(format!("fd/{}", folder.as_raw_fd()));
    let mut all = all();
    all.push(Arc::new(Held { name: name.into(), path: path.clone(), folder: folder.into() }));
    all.sort_by_key(|held| Reverse(held.path.as_os_str().len()));
    Ok(path)
}

/// A path for `object_store` that always leads where this one does. There is none if a step is `..`, or is not plain text.
pub(crate) fn unresolved(path: &Path) -> Option<object_store::path::Path> {
    let steps = PathBuf::from_iter(Path::new(WORKING_FOLDER).join(path).components());
    object_store::path::Path::parse(steps.to_str()?).ok()
}

/// Whether a path leads through a folder that is held.
pub fn is_held(path: &Path) -> bool {
    find(|held| path.starts_with(&held.path)).is_some()
}

/// Makes a path that is held lead where its name now does, if that is a folder of the user's.
pub(crate) fn follow(path: &Path) -> io::Result<()> {
    let Some(held) = find(|held| held.path == path) else { return Ok(()) };
    held.follow_name(&mut held.folder.lock().unwrap_or_else(PoisonError::into_inner))
}

/// Fails if `out` is held, and its name no longer leads to it. If it has been removed, which no other user can do, its
/// path is made to lead to a new folder of that name. Nothing can be made in a working folder that has been removed, so that fails too.
pub fn confirm(out: &Path) -> io::Result<()> {
    if name_of(out).is_relative()
        && std::env::current_dir().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    {
        return fs::refuse(out, "has been removed, with the folder in which the command was given");
    }
    let Some(held) = find(|held| held.path == out) else { return Ok(()) };
    let Held { name, path, folder } = &*held;
    let mut folder = folder.lock().unwrap_or_else(PoisonError::into_inner);
    let identity = |found: fs::Metadata| (found.dev(), found.ino());
    let ours = match fs::metadata(path) {
        Ok(ours) if ours.nlink() > 0 => identity(ours),
        Err(error) if ![Some(Errno::NOENT), Some(Errno::STALE)].contains(&Errno::from_io_error(&error)) => {
            return Ok(());
        }
        _ => return held.follow_name(&mut folder),
    };
    match unless_absent(own::open_folder(name).and_then(|named: File| named.metadata())) {
        Err(error) if own::is_refusal(&error) => Err(error),
        Ok(named) if named.clone().map(identity) != Some(ours) => {
            fs::refuse(name, "was moved while the run was using it, perhaps by another user")
        }
        // A disk that fails is found out by whoever writes.
        _ => Ok(()),
    }
}

/// Makes a path inside a held folder lead to the new one, if that was removed. Any failure is left for [`confirm`] to report.
pub fn renew_if_removed(path: &Path) {
    if let Some(held) = find(|held| path.starts_with(&held.path)) {
        _ = confirm(&held.path);
    }
}

/// A path as the user, or another process, knows it.
pub fn name_of(path: &Path) -> PathBuf {
    let rename = |held: &Arc<Held>| Some(held.name.join(path.strip_prefix(&held.path).ok()?));
    all().iter().find_map(rename).unwrap_or_else(|| path.into())
}

/// A text for the user, in which the folders that are held have their names.
pub fn named(text: &str) -> String {
    let rename = |text: String, held: &Arc<Held>| {
        text.replace(&*held.path.to_string_lossy(), &held.name.to_string_lossy())
    };
    all().iter().fold(text.replace(WORKING_FOLDER, ""), rename)
}
