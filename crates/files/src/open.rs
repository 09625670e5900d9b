//! Opening files and folders.

use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{AtFlags, Mode, OFlags, openat, statat};
use rustix::io::Errno;

use crate::change::remove_file;
use crate::refusal::{A_LINK, ANOTHER_USERS, BEHIND_A_LINK, NOT_PLAIN, is_refusal, is_trusted, refuse};
use crate::walk::{Place, Reached, is_foreign_hard_link, split};

fn open_with(path: &Path, flags: OFlags, mode: u32) -> io::Result<File> {
    let (folder, file, owner) = open_whoever_owns(path, flags, mode)?;
    folder.require_owner(owner, false, path).map(|()| file)
}

/// It comes with its folder and its owner.
fn open_whoever_owns(path: &Path, flags: OFlags, mode: u32) -> io::Result<(Reached, File, u32)> {
    let (folder, Some(name)) = split(path)? else { return Err(Errno::ISDIR.into()) };
    let writes = flags != OFlags::RDONLY;
    if writes {
        folder.require_unguided(path)?;
    }
    // Opening a pipe would otherwise wait for its other end.
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = match openat(&folder.end, name, flags, Mode::from_raw_mode(mode)) {
        Err(Errno::LOOP) => return refuse(path, A_LINK),
        Err(Errno::NXIO) => return refuse(path, NOT_PLAIN),
        Err(Errno::ACCESS) if let Ok(found) = statat(&folder.end, name, AtFlags::SYMLINK_NOFOLLOW) => {
            folder.require_owner(found.st_uid, false, path)?;
            return Err(Errno::ACCESS.into());
        }
        opened => File::from(opened?),
    };
    let (found, folders_owner) = (file.metadata()?, folder.found.st_uid);
    folder.require_guided_to(found.uid(), path)?;
    match () {
        () if !found.is_file() => refuse(path, NOT_PLAIN),
        () if writes && !is_trusted(found.uid()) => refuse(path, ANOTHER_USERS),
        () if is_foreign_hard_link(found.nlink() > 1, found.uid(), folders_owner) => refuse(path, A_LINK),
        () => Ok((folder, file, found.uid())),
    }
}

/// Opens a file, to read it.
pub fn open(path: &Path) -> io::Result<File> {
    open_with(path, OFlags::RDONLY, 0)
}

/// Likewise one that a colleague may have added to the user's own folder. Only a receipt may make the caller trust it.
pub fn open_anybodys(path: &Path) -> io::Result<File> {
    open_whoever_owns(path, OFlags::RDONLY, 0).map(|(_, file, _)| file)
}

/// All of a file.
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
        io::ErrorKind::AlreadyExists => remove_file(path).and_then(|()| create()),
        _ => Err(error),
    })
}

/// Likewise, with these contents.
pub fn write(path: impl AsRef<Path>, contents: impl AsRef<[u8]>) -> io::Result<()> {
    create(path.as_ref())?.write_all(contents.as_ref())
}

/// Makes an empty file, unless its name is taken.
pub fn create_new(path: &Path) -> io::Result<File> {
    File::create_new(Place::of_name(path)?)
}

/// Likewise one that only its owner may read.
pub fn create_private(path: &Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(Place::of_name(path)?)
}

/// Empties or makes an output that the user names. It may be a link, a pipe or a device, if it is theirs or root's.
pub fn create_named(path: &Path) -> io::Result<File> {
    match Reached::anything(path) {
        Ok(found) if !(is_trusted(found.found.st_uid) || found.is_roots || found.is_open_already) => {
            refuse(path, ANOTHER_USERS)
        }
        Ok(found) => found.require_unguided(path).and_then(|()| File::create(found.through_proc())),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        Err(_) => {
            let place = Place::of_name(path)?;
            match place.as_ref().symlink_metadata() {
                Ok(link) if !is_trusted(link.uid()) => refuse(path, BEHIND_A_LINK),
                Ok(_) => create_named(&path.with_file_name(place.as_ref().read_link()?)),
                Err(_) => create_new(path),
            }
        }
    }
}

/// Opens a file to write over its beginning. It is made if need be.
pub fn overwrite(path: &Path) -> io::Result<File> {
    open_with(path, OFlags::WRONLY | OFlags::CREATE, 0o666)
}

/// Opens a file to write at its end. It is made if need be.
pub fn append(path: &Path) -> io::Result<File> {
    open_with(path, OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND, 0o666)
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

/// Opens anybody's folder, as one does to sync it.
pub fn open_dir(path: impl AsRef<Path>) -> io::Result<File> {
    File::options()
        .read(true)
        .custom_flags(OFlags::DIRECTORY.bits() as i32)
        .open(Place::behind(path.as_ref())?)
}

/// Opens a folder that must be the user's own, and reached through no other user's link.
pub fn open_folder(path: &Path) -> io::Result<File> {
    let folder = Reached::folder(path)?;
    if !is_trusted(folder.found.st_uid) {
        return refuse(path, ANOTHER_USERS);
    }
    folder.require_unguided(path)?;
    Ok(openat(&folder.end, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
}
