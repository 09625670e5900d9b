//! Walking a path a step at a time. The kernel follows no link by itself, and each step is checked once it is open.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{
    CWD, FileType, Mode, OFlags, PROC_SUPER_MAGIC, Stat, fstat, fstatfs, openat, readlinkat, stat,
};
use rustix::io::Errno;

use crate::entered::{Owners, folder_of, is_on_a_named_way};
use crate::refusal::{A_LINK, ANOTHER_USERS, BEHIND_A_LINK, NOT_PLAIN, is_trusted, refuse};

/// The kernel's own limit on the links in one path.
const MOST_LINKS: usize = 40;
const OTHERS_MAY_WRITE: u32 = 0o022;
const ALL_MAY_WRITE: u32 = 0o002;
const STICKY: u32 = 0o1000;
/// The inode of `/proc` itself, which is nobody's in a container.
const TOP_OF_PROC: u64 = 1;
const STEP: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// What a path has led to. It is open, but not for reading or writing.
pub(crate) struct Reached {
    pub end: OwnedFd,
    pub found: Stat,
    /// Whether it is one of the process's own open files, such as `/dev/stdout`.
    pub is_open_already: bool,
    /// Whether it is a device of [root's](is_roots), whoever seems to own it.
    pub is_roots: bool,
    /// Whose the folder is that it was found in.
    owner_above: u32,
    /// The other users whose links led here.
    guides: Vec<u32>,
    /// Whether another user can make the same path lead elsewhere.
    is_exposed: bool,
    /// The rule of the entered folder that it is in, and that folder's owner.
    beneath: Option<(Owners, u32)>,
}

impl Reached {
    /// Walks to a folder.
    pub fn folder(path: &Path) -> io::Result<Self> {
        Self::walk(path, OFlags::DIRECTORY)
    }

    /// Walks to anything, for a look at it.
    pub fn anything(path: &Path) -> io::Result<Self> {
        let reached = Self::walk(path, OFlags::empty())?;
        reached.require_guided_to(reached.found.st_uid, path).map(|()| reached)
    }

    fn walk(path: &Path, last: OFlags) -> io::Result<Self> {
        let end = openat(CWD, if path.is_absolute() { "/" } else { "." }, STEP, Mode::empty())?;
        let found = fstat(&end)?;
        let is_exposed = others_can_rename_in(&found);
        let mut walk = Self {
            end,
            found,
            is_open_already: false,
            is_roots: false,
            owner_above: 0,
            guides: Vec::new(),
            is_exposed,
            beneath: None,
        };
        let Some((folder, owners)) = folder_of(path) else { return walk.follow(path, last).map(|()| walk) };
        walk.follow(folder, if folder == path { last } else { OFlags::DIRECTORY })?;
        walk.beneath = Some((owners, walk.found.st_uid));
        let mut so_far = folder.to_owned();
        let mut steps = path.strip_prefix(folder).map_err(io::Error::other)?.iter();
        while let Some(step) = steps.next() {
            so_far.push(step);
            // Only the opening of a folder as such has an automounter mount it.
            let next = match openat(&walk.end, step, STEP | OFlags::DIRECTORY, Mode::empty()) {
                Err(Errno::NOTDIR) => openat(&walk.end, step, STEP, Mode::empty()),
                next => next,
            }?;
            let found = fstat(&next)?;
            match FileType::from_raw_mode(found.st_mode) {
                FileType::Symlink if is_trusted(found.st_uid) && is_on_a_named_way(&so_far) => {
                    walk.beneath = None;
                    walk.follow(&Path::new(step).join(steps.as_path()), last)?;
                    return walk.require_unguided(path).map(|()| walk);
                }
                FileType::Symlink => return refuse(&so_far, A_LINK),
                FileType::Fifo => return refuse(&so_far, NOT_PLAIN),
                _ => walk.arrive(next, found),
            }
            walk.require_owner(walk.found.st_uid, walk.kind() == FileType::Directory, &so_far)?;
        }
        if last == OFlags::DIRECTORY && walk.kind() != FileType::Directory {
            return Err(Errno::NOTDIR.into());
        }
        Ok(walk)
    }

    /// Goes along a path that may have links in it, and notes whose they are.
    fn follow(&mut self, path: &Path, last: OFlags) -> io::Result<()> {
        let steps = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut to_come, mut links) = (steps(path), 0);
        while let Some(step) = to_come.pop() {
            let wanted = if to_come.is_empty() { last } else { OFlags::DIRECTORY };
            let next = match openat(&self.end, &step, STEP | OFlags::DIRECTORY, Mode::empty()) {
                // The kernel's link to an open folder leads to that folder, and its text may not.
                Err(Errno::NOTDIR) if self.is_own_part_of_proc()? => {
                    self.is_open_already = to_come.is_empty();
                    openat(&self.end, &step, STEP.difference(OFlags::NOFOLLOW) | wanted, Mode::empty())?
                }
                Err(Errno::NOTDIR) => openat(&self.end, &step, STEP, Mode::empty())?,
                next => next?,
            };
            let found = fstat(&next)?;
            match FileType::from_raw_mode(found.st_mode) {
                FileType::Symlink if links == MOST_LINKS => return Err(Errno::LOOP.into()),
                FileType::Symlink => {
                    let target = readlinkat(&next, "", Vec::new())?;
                    to_come.extend(steps(OsStr::from_bytes(target.as_bytes()).as_ref()));
                    if !is_trusted(found.st_uid) && !is_roots(&found, &self.found) {
                        self.guides.push(found.st_uid);
                        self.is_exposed = true;
                    }
                    links += 1;
                }
                kind if kind != FileType::Directory && wanted == OFlags::DIRECTORY => {
                    return Err(Errno::NOTDIR.into());
                }
                _ => self.arrive(next, found),
            }
        }
        Ok(())
    }

    fn arrive(&mut self, next: OwnedFd, found: Stat) {
        self.is_exposed |= others_can_rename_in(&found);
        self.is_roots = FileType::from_raw_mode(found.st_mode) == FileType::CharacterDevice
            && is_roots(&found, &self.found);
        (self.end, self.owner_above, self.found) = (next, self.found.st_uid, found);
    }

    fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.found.st_mode)
    }

    fn is_own_part_of_proc(&self) -> io::Result<bool> {
        let is_own = is_trusted(self.found.st_uid) || self.found.st_ino == TOP_OF_PROC;
        Ok(is_own && fstatfs(&self.end)?.f_type == PROC_SUPER_MAGIC)
    }

    /// Refuses a thing of this user's here, if the folder that was entered should have none.
    pub fn require_owner(&self, user: u32, is_folder: bool, path: &Path) -> io::Result<()> {
        match self
            .beneath
            .is_none_or(|(owners, folders_owner)| owners.include(user, is_folder, folders_owner))
        {
            true => Ok(()),
            false => refuse(path, ANOTHER_USERS),
        }
    }

    /// Refuses to read a thing of this user's, if a third user's link has led to it.
    pub fn require_guided_to(&self, user: u32, path: &Path) -> io::Result<()> {
        if self.guides.iter().all(|&guide| guide == user) { Ok(()) } else { refuse(path, BEHIND_A_LINK) }
    }

    /// Refuses to change anything here, if another user's link has led here.
    pub fn require_unguided(&self, path: &Path) -> io::Result<()> {
        if self.guides.is_empty() { Ok(()) } else { refuse(path, BEHIND_A_LINK) }
    }

    /// A path that leads to it, whatever has its name.
    pub fn through_proc(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.end.as_raw_fd()).into()
    }

    /// It, or the thing of this `name` in it, which the user knows by this `path`.
    pub fn place(self, name: Option<&OsStr>, path: &Path) -> Place {
        let mut through_proc = self.through_proc();
        through_proc.extend(name);
        Place { path: if self.is_exposed { through_proc } else { path.into() }, _open: self.end }
    }
}

/// In a user namespace, root's things seem to be nobody's, as `/proc` does. But so do all other users', so only a thing in
/// `/dev` itself, where no other user can put one, is taken for root's.
fn is_roots(thing: &Stat, folder: &Stat) -> bool {
    folder.st_mode & OTHERS_MAY_WRITE == 0
        && stat("/dev").is_ok_and(|dev| (dev.st_dev, dev.st_ino) == (folder.st_dev, folder.st_ino))
        && stat("/proc").is_ok_and(|proc| proc.st_uid == thing.st_uid)
}

/// Some kernels let a user make a hard link to a file that they can't read.
pub(crate) fn is_foreign_hard_link(has_other_names: bool, owner: u32, folders_owner: u32) -> bool {
    has_other_names && owner != folders_owner && !is_trusted(folders_owner)
}

/// A group with its user's number is that user's alone.
fn others_can_rename_in(folder: &Stat) -> bool {
    let writers = if folder.st_gid == folder.st_uid { ALL_MAY_WRITE } else { OTHERS_MAY_WRITE };
    !is_trusted(folder.st_uid) || (folder.st_mode & writers != 0 && folder.st_mode & STICKY == 0)
}

/// Whether another user can make the path of this folder lead elsewhere.
pub fn is_exposed(folder: &Path) -> bool {
    std::path::absolute(folder).and_then(|path| Reached::folder(&path)).map_or(true, |it| it.is_exposed)
}

/// A path that has been checked, for a call that takes nothing else. Until this is dropped, no other user can make it lead
/// elsewhere: where they could, it goes through `/proc` to what was checked.
pub struct Place {
    path: PathBuf,
    _open: OwnedFd,
}

impl Place {
    /// A plain file or a folder, to open.
    pub fn to_read(path: &Path) -> io::Result<Self> {
        let reached = Reached::anything(path)?;
        let (Stat { st_nlink, st_uid, .. }, folders_owner) = (reached.found, reached.owner_above);
        match reached.kind() {
            FileType::RegularFile if is_foreign_hard_link(st_nlink > 1, st_uid, folders_owner) => {
                refuse(path, A_LINK)
            }
            FileType::RegularFile | FileType::Directory => Ok(reached.place(None, path)),
            _ => refuse(path, NOT_PLAIN),
        }
    }

    /// A name to look at, make, replace or remove. The call must not follow a link that has this name.
    pub fn of_name(path: &Path) -> io::Result<Self> {
        let (folder, name) = split(path)?;
        folder.require_guided_to(folder.found.st_uid, path).map(|()| folder.place(name, path))
    }

    /// What a path leads to, to read or list.
    pub(crate) fn behind(path: &Path) -> io::Result<Self> {
        if path.as_os_str().is_empty() {
            return Err(Errno::NOENT.into());
        }
        Ok(Reached::anything(path)?.place(None, path))
    }
}

impl AsRef<Path> for Place {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}

/// The folder that has a path's last step, and that step. A path such as `/` or `..` is a folder, and has none.
pub(crate) fn split(path: &Path) -> io::Result<(Reached, Option<&OsStr>)> {
    match path.parent().zip(path.file_name()) {
        Some((folder, name)) => Ok((Reached::folder(folder)?, Some(name))),
        None if path.as_os_str().is_empty() => Err(Errno::NOENT.into()),
        None => Ok((Reached::folder(path)?, None)),
    }
}

/// The path of a part that a file in anybody's `folder` names. It is refused if it leaves the folder, or has a link in it.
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
