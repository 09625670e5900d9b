//! Making a folder or a file that outlives a power cut, and reading a folder without taking an error for an absence.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use warpsim_files::{self as fs, Look};

/// The longest tick of the clock by which files are dated.
const TICK: Duration = Duration::from_millis(10);

/// Makes a folder if need be, and syncs the whole way to it. A synced file is worth nothing if its
/// folder's name was never synced into the folder above.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    make_and_sync(folder, |step| fs::open_dir(step)?.sync_all())
}

/// Likewise, with these folders inside it. A folder that is only read may lack them.
pub(crate) fn make_folder_with(folder: &Path, parts: &[&str]) -> io::Result<()> {
    for part in parts {
        fs::create_dir_all(folder.join(part)).or_else(excuse)?;
    }
    make_folder(folder)?;
    fs::open_dir(folder).and_then(|folder| folder.sync_all()).or_else(excuse)
}

fn make_and_sync(folder: &Path, mut sync: impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    // Folders that existed already are synced too, since another host may have made them a moment ago.
    let (way, synced) = (fs::canonicalize(folder)?, || SYNCED.lock().unwrap_or_else(PoisonError::into_inner));
    let mut new = Vec::new();
    for step in way.ancestors() {
        let known = identify(step);
        let is_new = known.as_ref().is_none_or(|known| !synced().contains(known));
        // A folder is synced for its own sake, or for the name of the step before.
        if is_new || new.last().is_some_and(|(below, _): &(&Path, _)| below.parent() == Some(step)) {
            sync(step).or_else(excuse)?;
        }
        new.extend(is_new.then_some((step, known)));
    }
    synced().extend(new.into_iter().filter_map(|(_, known)| known));
    Ok(())
}

/// A folder's path, device, inode and time of birth. An inode's number alone may have gone to a new folder.
type Identity = (PathBuf, u64, u64, SystemTime);

/// The folders whose names this process has synced.
static SYNCED: Mutex<BTreeSet<Identity>> = Mutex::new(BTreeSet::new());

fn identify(folder: &Path) -> Option<Identity> {
    let found = fs::metadata(folder).ok()?;
    // Within a tick of the kernel's clock, even the time of birth may be a former folder's.
    let born = found.created().ok().filter(|born| born.elapsed().is_ok_and(|age| age > TICK))?;
    Some((folder.into(), found.dev(), found.ino(), born))
}

/// Ignores the failure to sync a folder that no run could have changed, such as an automounter's.
fn excuse(error: io::Error) -> io::Result<()> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    match error.kind() {
        InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported => Ok(()),
        _ => Err(error),
    }
}

/// Finishes writing a file. Dropping it would ignore an error at `close`, where NFS may report a failed write.
pub fn sync_and_close(file: File) -> io::Result<()> {
    file.sync_all()?;
    close(file.into())
}

/// Closes a file, and returns any error.
pub fn close(file: OwnedFd) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

/// What a call has found, or nothing if the file is not there. Any other error says nothing of what is there.
pub fn unless_absent<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

/// Whether a file is seen not to be there. A look that fails does not show that.
pub fn is_absent(path: &Path) -> bool {
    matches!(path.try_is_present(), Ok(false))
}

/// All that is in a folder. One that is not there has nothing.
pub fn entries_of(folder: &Path) -> io::Result<Vec<fs::DirEntry>> {
    unless_absent(fs::read_dir(folder))?.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn every_new_folder_is_synced_into_its_parent() {
        let scratch = tempfile::tempdir().unwrap();
        let (root, mut synced) = (scratch.path().canonicalize().unwrap(), Vec::new());
        let note = |step: &Path| {
            synced.push(step.to_owned());
            Ok(())
        };
        make_and_sync(&root.join("store/job"), note).unwrap();
        assert_eq!(synced[..3], [root.join("store/job"), root.join("store"), root]);
    }

    #[test]
    fn the_way_to_a_folder_is_synced_again_only_where_it_is_new() {
        let scratch = tempfile::tempdir().unwrap();
        let (root, job) = (scratch.path().canonicalize().unwrap(), scratch.path().join("store/job"));
        let syncs = || {
            let mut synced = Vec::new();
            fs::create_dir_all(&job).unwrap();
            std::thread::sleep(2 * TICK);
            let note = |step: &Path| {
                synced.push(step.to_owned());
                Ok(())
            };
            make_and_sync(&job, note).map(|()| synced).unwrap()
        };
        assert!(syncs().contains(&root) && syncs().is_empty());
        fs::remove_dir(&job).unwrap();
        assert_eq!(syncs(), [root.join("store/job"), root.join("store")]);
    }
}
