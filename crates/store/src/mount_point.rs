//! A mount point that nothing is mounted on looks just like an empty store. Only the machine's lists of its file systems can tell.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use warpsim_files::outside as fs;

const FSTAB: &str = "/etc/fstab";
/// Where systemd has the units that a site has added.
const UNITS: [&str; 2] = ["/etc/systemd/system", "/run/systemd/system"];

/// Fails if a folder would be made in an empty one that is meant to have a file system mounted on it, and has none.
pub(crate) fn require_mounted(folder: &Path) -> io::Result<()> {
    let Some(nearest) = std::path::absolute(folder)?.ancestors().find_map(|step| fs::canonicalize(step).ok())
    else {
        return Ok(());
    };
    let is_bare = statx(CWD, &nearest, AtFlags::empty(), StatxFlags::empty()).is_ok_and(|found| {
        (found.stx_attributes_mask - found.stx_attributes).contains(StatxAttributes::MOUNT_ROOT)
    });
    if is_bare
        && fs::read_dir(&nearest).is_ok_and(|mut entries| entries.next().is_none())
        && let Some(list) = list_with(&nearest)
    {
        let (place, list) = (nearest.display(), list.display());
        return Err(io::Error::other(format!("{place} is not mounted, though {list} lists it")));
    }
    Ok(())
}

/// A file which says that a file system is to be mounted on this folder.
fn list_with(folder: &Path) -> Option<PathBuf> {
    let names_it = |line: &str| {
        let in_fstab = line.split_whitespace().take_while(|field| !field.starts_with('#')).nth(1);
        match line.split_once('=') {
            Some((key, place)) if key.trim() == "Where" => folder == Path::new(place.trim()),
            _ => in_fstab.is_some_and(|place| folder == Path::new(&place.replace("\\040", " "))),
        }
    };
    let units = UNITS.iter().flat_map(fs::read_dir).flatten().flatten().map(|unit| unit.path());
    let units = units.filter(|unit| unit.extension().is_some_and(|kind| kind == "mount"));
    let mut lists = [FSTAB.into()].into_iter().chain(units);
    lists.find(|list| fs::read_to_string(list).is_ok_and(|text| text.lines().any(names_it)))
}
