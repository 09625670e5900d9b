//! The folders that are a user's own. The rules for reaching any file are those of [`warpsim_files`].

use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use warpsim_files::{self as fs, A_LINK, ANOTHER_USERS, Permissions, outside, refuse};
pub use warpsim_files::{
    append, create, has_lost_name, inside, is_refusal, is_trusted, lock_file, open, open_folder, overwrite,
    read, read_to_string,
};

use crate::make_folder;

const OTHERS_MAY_WRITE: u32 = 0o022;
const OTHERS_MAY_LOOK: u32 = 0o055;
const STICKY: u32 = 0o1000;

/// Refuses a path that another `user`'s run names, if it leads to what somebody else keeps private. It does so whether or
/// not there is such a file in a private folder.
pub fn require_open_to(user: u32, path: &Path) -> io::Result<()> {
    if is_trusted(user) {
        return Ok(());
    }
    let nearest = std::path::absolute(path)?.ancestors().find_map(|step| outside::canonicalize(step).ok());
    let is_private = |found: fs::Metadata| found.uid() != user && found.mode() & OTHERS_MAY_LOOK == 0;
    match nearest.unwrap_or_default().ancestors().flat_map(outside::metadata).any(is_private) {
        true => refuse(path, "is named by another user's run, and is closed to that user"),
        false => Ok(()),
    }
}

/// Makes a folder of the user's own if need be. If others may write in it, it is made sticky, so that they can't swap what is in it.
pub fn make(path: &Path) -> io::Result<()> {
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
