//! What stands in for a lock where the system refuses them: its file is kept open, at a position that says how it is held.
//!
//! Other processes see that in `/proc`, and it ends with its holder as a lock does. Those in other containers need a [heartbeat](super::heartbeat).

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use warpsim_files::outside as fs;

/// No reader of a lock's file gets this far.
const EXCLUSIVE: u64 = 1 << 30;
const SHARED: u64 = EXCLUSIVE + 1;

/// Holds the open `file`, and returns whether no rival does. Two that try at once may both fail.
pub(crate) fn try_hold(mut file: &File, exclusive: bool) -> io::Result<bool> {
    file.seek(SeekFrom::Start(if exclusive { EXCLUSIVE } else { SHARED }))?;
    let own = fs::canonicalize("/proc/self/fd")?.join(file.as_raw_fd().to_string());
    let (name, found) = (fs::read_link(&own)?, file.metadata()?);
    // Names are compared first, since a look at another file may hang with its disk.
    let is_same_file = |link: &PathBuf| {
        fs::read_link(link).is_ok_and(|other| other.file_name() == name.file_name())
            && fs::metadata(link).is_ok_and(|other| (other.dev(), other.ino()) == (found.dev(), found.ino()))
    };
    let processes = paths_in("/proc".into()).filter(|process| fs::read_link(process).is_err());
    let links = processes.flat_map(|process| paths_in(process.join("fd")));
    let mut others =
        links.filter(|link| *link != own).filter(is_same_file).filter_map(|link| position(&link));
    Ok(!others.any(|other| other == EXCLUSIVE || exclusive && other == SHARED))
}

fn paths_in(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn position(link: &Path) -> Option<u64> {
    let details = fs::read_to_string(link.parent()?.with_file_name("fdinfo").join(link.file_name()?)).ok()?;
    details.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
}
