//! A mount point that nothing is mounted on looks just like an empty store. Only the machine's list of its file systems can tell.

use std::fs;
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

const FSTAB: &str = "/etc/fstab";

/// Fails if a folder would be made in an empty one that is meant to have a file system mounted on it, and has none.
pub(crate) fn require_mounted(folder: &Path) -> io::Result<()> {
    let Some(nearest) = std::path::absolute(folder)?.ancestors().find_map(|step| step.canonicalize().ok())
    else {
        return Ok(());
    };
    let is_bare = statx(CWD, &nearest, AtFlags::empty(), StatxFlags::empty()).is_ok_and(|found| {
        (found.stx_attributes_mask - found.stx_attributes).contains(StatxAttributes::MOUNT_ROOT)
    });
    let names_it = |line: &str| {
        let place = line.split_whitespace().take_while(|field| !field.starts_with('#')).nth(1);
        place.is_some_and(|place| nearest == Path::new(&place.replace("\\040", " ")))
    };
    if is_bare
        && fs::read_to_string(FSTAB).is_ok_and(|list| list.lines().any(names_it))
        && fs::read_dir(&nearest).is_ok_and(|mut entries| entries.next().is_none())
    {
        return Err(io::Error::other(format!(
            "{} is not mounted, though {FSTAB} lists it",
            nearest.display()
        )));
    }
    Ok(())
}
