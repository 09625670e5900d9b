//! The rule for a run's files on a machine that has other users: they are its user's own, and no link among them is
//! followed. Anybody's may be read, so that colleagues can share results.
//!
//! A link may lead to the run's folder. If it is another user's, it is followed only to that user's files. Paths are
//! opened a step at a time, and what was opened is checked, so nothing can be swapped between a check and a use.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Permissions};
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, Stat, fstat, fstatfs, openat, readlinkat};
use rustix::io::Errno;

use crate::make_folder;

/// The kernel's own limit on the links in one path.
const MOST_LINKS: usize = 40;
const OTHERS_MAY_WRITE: u32 = 0o022;
const OTHERS_MAY_LOOK: u32 = 0o055;
const ALL_MAY_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;

/// Why a file breaks the rule.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Foreign(String);

pub(crate) fn refuse<T>(path: &Path, why: &str) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::PermissionDenied, Foreign(format!("{} {why}", path.display()))))
}

/// Whether this error is the rule's refusal, which trying again won't change.
pub fn is_refusal(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<Foreign>())
}

/// Whether it is this process's user, or root, from whom nothing can be kept anyway.
pub fn is_trusted(user: u32) -> bool {
    user == 0 || user == rustix::process::geteuid().as_raw()
}

/// A folder that has been reached, and the other users whose links led to it.
struct Reached {
    folder: OwnedFd,
    guides: Vec<u32>,
    /// Whether another user can rename what is in any folder on the way.
    is_exposed: bool,
}

/// A group with its user's number is that user's alone.
fn others_can_rename_in(folder: &Stat) -> bool {
    let writers = if folder.st_gid == folder.st_uid { ALL_MAY_WRITE } else { OTHERS_MAY_WRITE };
    !is_trusted(folder.st_uid) || (folder.st_mode & writers != 0 && folder.st_mode & STICKY == 0)
}

/// Whether another user can make this path lead elsewhere.
pub(crate) fn is_exposed(path: &Path) -> bool {
    std::path::absolute(path).and_then(|path| reach(&path)).map_or(true, |reached| reached.is_exposed)
}

fn reach(path: &Path) -> io::Result<Reached> {
    let steps = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut folder = openat(CWD, if path.is_absolute() { "/" } else { "." }, flags, Mode::empty())?;
    let (mut to_come, mut owners, mut is_exposed) = (steps(path), Vec::new(), false);
    while let Some(step) = to_come.pop() {
        is_exposed |= others_can_rename_in(&fstat(&folder)?);
        match openat(&folder, &step, flags | OFlags::DIRECTORY, Mode::empty()) {
            // The kernel's link to an open folder leads to that folder, and its text may not.
            Err(Errno::NOTDIR) if is_own_part_of_proc(&folder)? => {
                folder = openat(
                    &folder,
                    &step,
                    flags.difference(OFlags::NOFOLLOW) | OFlags::DIRECTORY,
                    Mode::empty(),
                )?
            }
            Err(Errno::NOTDIR) if owners.len() < MOST_LINKS => {
                let link = openat(&folder, &step, flags, Mode::empty())?;
                let target = readlinkat(&link, "", Vec::new()).map_err(|_| Errno::NOTDIR)?;
                to_come.extend(steps(OsStr::from_bytes(target.as_bytes()).as_ref()));
                owners.push(fstat(&link)?.st_uid);
            }
            next => folder = next?,
        }
    }
    owners.retain(|&owner| !is_trusted(owner));
    Ok(Reached { folder, guides: owners, is_exposed })
}

fn is_own_part_of_proc(folder: &OwnedFd) -> io::Result<bool> {
    Ok(fstatfs(folder)?.f_type == PROC_SUPER_MAGIC && is_trusted(fstat(folder)?.st_uid))
}

const BEHIND_A_LINK: &str = "is reached through another user's link";
const A_LINK: &str = "is a link, and none among a run's files is followed";
const ANOTHER_USERS: &str = "belongs to another user";

fn open_with(path: &Path, flags: OFlags, mode: u32) -> io::Result<File> {
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else {
        return Err(Errno::ISDIR.into());
    };
    let (Reached { folder, guides, .. }, writes) = (reach(parent)?, flags != OFlags::RDONLY);
    if writes && !guides.is_empty() {
        return refuse(path, BEHIND_A_LINK);
    }
    // Opening a pipe would otherwise wait for its other end.
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = match openat(&folder, name, flags, Mode::from_raw_mode(mode)) {
        Err(Errno::LOOP) => return refuse(path, A_LINK),
        opened => File::from(opened?),
    };
    let (found, folders_owner) = (file.metadata()?, fstat(&folder)?.st_uid);
    match () {
        () if !found.is_file() => refuse(path, "is not a plain file"),
        () if writes && !is_trusted(found.uid()) => refuse(path, ANOTHER_USERS),
        () if guides.iter().any(|&guide| guide != found.uid()) => refuse(path, BEHIND_A_LINK),
        // Some kernels let a user make a hard link to a file that they can't read.
        () if found.nlink() > 1 && found.uid() != folders_owner && !is_trusted(folders_owner) => {
            refuse(path, A_LINK)
        }
        () => Ok(file),
    }
}

/// The path of a part of anybody's run or sweep. It is refused if it leaves the `folder`, or has a link in it: whoever
/// unpacks an archive owns the links that came with it.
pub fn inside(folder: &Path, part: impl AsRef<Path>) -> io::Result<PathBuf> {
    part.as_ref().components().try_fold(folder.to_owned(), |above, step| {
        let path = above.join(step);
        match step {
            Component::Normal(_) if path.is_symlink() => refuse(&path, A_LINK),
            Component::Normal(_) => Ok(path),
            _ => refuse(part.as_ref(), &format!("is outside {}", folder.display())),
        }
    })
}

/// Refuses a path that another `user`'s run names, if it leads to what somebody else keeps private. It does so whether or
/// not there is such a file in a private folder.
pub fn require_open_to(user: u32, path: &Path) -> io::Result<()> {
    if is_trusted(user) {
        return Ok(());
    }
    let nearest = std::path::absolute(path)?.ancestors().find_map(|step| step.canonicalize().ok());
    let is_private = |found: fs::Metadata| found.uid() != user && found.mode() & OTHERS_MAY_LOOK == 0;
    match nearest.unwrap_or_default().ancestors().flat_map(fs::metadata).any(is_private) {
        true => refuse(path, "is named by another user's run, and is closed to that user"),
        false => Ok(()),
    }
}

/// Opens a file of anybody's run, to read it.
pub fn open(path: &Path) -> io::Result<File> {
    open_with(path, OFlags::RDONLY, 0)
}

/// All of such a file.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open(path)?.read_to_end(&mut bytes).map(|_| bytes)
}

/// The same, for one that must be text.
pub fn read_to_string(path: &Path) -> io::Result<String> {
    io::read_to_string(open(path)?)
}

/// Makes an empty file, in place of whatever had its name.
pub fn create(path: &Path) -> io::Result<File> {
    let create = || open_with(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL, 0o666);
    create().or_else(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => fs::remove_file(path).and_then(|()| create()),
        _ => Err(error),
    })
}

/// Opens a file to write over its beginning. It is made if need be.
pub fn overwrite(path: &Path) -> io::Result<File> {
    open_with(path, OFlags::WRONLY | OFlags::CREATE, 0o666)
}

/// Opens a file to write at its end. It is made if need be.
pub fn append(path: &Path) -> io::Result<File> {
    open_with(path, OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND, 0o666)
}

/// Whether this path is seen to lead to no file, or to another than this one.
pub fn has_lost_name(file: &File, path: &Path) -> bool {
    match (file.metadata(), crate::unless_absent(fs::symlink_metadata(path))) {
        (Ok(open), Ok(named)) => named.is_none_or(|named| named.ino() != open.ino()),
        _ => false,
    }
}

/// Opens a file that is there to be locked. Whoever can read a file can get in the way of its lock, so only its owner may.
pub fn lock_file(path: &Path) -> io::Result<File> {
    // A finished run may be on a disk that can only be read.
    let file = open_with(path, OFlags::RDWR | OFlags::CREATE, 0o600)
        .or_else(|error| if is_refusal(&error) { Err(error) } else { open(path).or(Err(error)) })?;
    if file.metadata()?.mode() & 0o077 != 0 {
        _ = file.set_permissions(Permissions::from_mode(0o600));
    }
    Ok(file)
}

/// Opens a folder that must be the user's own, and reached through no other user's link.
pub fn open_folder(path: &Path) -> io::Result<File> {
    let Reached { folder, guides, .. } = reach(path)?;
    match () {
        () if !is_trusted(fstat(&folder)?.st_uid) => refuse(path, ANOTHER_USERS),
        () if !guides.is_empty() => refuse(path, BEHIND_A_LINK),
        () => Ok(openat(&folder, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into()),
    }
}

/// Makes such a folder if need be. If others may write in it, it is made sticky, so that they can't swap what is in it.
pub fn make(path: &Path) -> io::Result<()> {
    if path.ancestors().find_map(|step| reach(step).ok()).is_some_and(|nearest| !nearest.guides.is_empty()) {
        return refuse(path, BEHIND_A_LINK);
    }
    make_folder(path)?;
    let folder = open_folder(path)?;
    let mode = folder.metadata()?.mode();
    if mode & OTHERS_MAY_WRITE != 0 && mode & STICKY == 0 {
        _ = folder.set_permissions(Permissions::from_mode(mode | STICKY));
    }
    Ok(())
}

/// Refuses a link or another user's file, at this path or so many `levels` below it. It is for files that a library
/// will open by their paths. What can't be looked at is left for them to report.
pub fn require(path: &Path, levels: u32) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(found) if found.is_symlink() => refuse(path, A_LINK),
        Ok(found) if !is_trusted(found.uid()) => refuse(path, ANOTHER_USERS),
        Ok(found) if found.is_dir() && levels > 0 => {
            let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
            entries.try_for_each(|entry| require(&entry.path(), levels - 1))
        }
        _ => Ok(()),
    }
}
