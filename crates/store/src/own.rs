//! The folders that are a user's own. The rules for reaching any file are those of [`warpsim_files`].

use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use nix::unistd::{Gid, User, getgrouplist};
use warpsim_files::{self as fs, A_LINK, ANOTHER_USERS, Permissions, outside, refuse};
pub use warpsim_files::{
    append, create, has_lost_name, inside, is_refusal, is_trusted, lock_file, open, open_folder, overwrite,
    read, read_to_string,
};

use crate::make_folder;

const OTHERS_MAY_WRITE: u32 = 0o022;
const ALL_MAY_LOOK: u32 = 0o005;
const GROUP_MAY_LOOK: u32 = 0o050;
const STICKY: u32 = 0o1000;

/// Refuses a path that another user's `job` names, if it leads to what somebody else keeps private. It does so whether or
/// not there is such a file in a private folder.
pub fn require_open_to(job: &fs::Metadata, path: &Path) -> io::Result<()> {
    let user = job.uid();
    if is_trusted(user) {
        return Ok(());
    }
    let nearest = std::path::absolute(path)?.ancestors().find_map(|step| outside::canonicalize(step).ok());
    let groups = groups_of(user).unwrap_or_default();
    let is_private = |step: &Path| {
        outside::metadata(step).is_ok_and(|found| {
            // With a list of further users, the group's bits are the most that any of those may do.
            let has_list = rustix::fs::getxattr(step, "system.posix_acl_access", &mut [0; 0]).is_ok();
            let is_in_group = has_list || found.gid() == job.gid() || groups.contains(&found.gid().into());
            found.uid() != user
                && found.mode() & (ALL_MAY_LOOK | if is_in_group { GROUP_MAY_LOOK } else { 0 }) == 0
        })
    };
    match nearest.unwrap_or_default().ancestors().any(is_private) {
        true => refuse(path, "is named by another user's run, and is closed to that user"),
        false => Ok(()),
    }
}

fn groups_of(user: u32) -> Option<Vec<Gid>> {
    let User { name, gid, .. } = User::from_uid(user.into()).ok()??;
    getgrouplist(&std::ffi::CString::new(name).ok()?, gid).ok()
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

/// Refuses a link or another user's file, at this path or so many `levels` below it. It is for a folder that is
/// all warpsim's, and is to be taken whole or not at all. What can't be looked at is left for its user to report.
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
