//! Whether a folder is still the one that this process's run has claimed.
//!
//! Any run of the same job writes the same `job.json`, so a claim is known by that very file, its *job file*. An output is named
//! only if the job file is in place once the output has its draft, and whoever claims a folder afresh removes the drafts in it first.
//! So however long a publisher is paused, either its look or its rename fails. A removal may spare `job.json` and take the
//! lock, so the same goes for the lock's file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use warpsim_files as fs;
use warpsim_store::{own, unless_absent};

use crate::names::{JOB, LOCK};

/// A file's inode. The file is kept open, so no other gets its number.
type Known = (u64, File);

struct Claimed {
    job: Known,
    lock: Option<Known>,
}

/// By folder.
static CLAIMED: Mutex<BTreeMap<PathBuf, Claimed>> = Mutex::new(BTreeMap::new());

fn all() -> MutexGuard<'static, BTreeMap<PathBuf, Claimed>> {
    CLAIMED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes this `job.json` the folder's job file.
pub fn keep(out: &Path, job: File) -> io::Result<()> {
    let known = |file: File| io::Result::Ok((file.metadata()?.ino(), file));
    // The lock of a finished run may be another user's, and closed to this one.
    let lock = own::open(&out.join(LOCK)).and_then(known).ok();
    let claimed = Claimed { job: known(job)?, lock };
    let _former = all().insert(out.into(), claimed);
    Ok(())
}

/// Opens `job.json`, unless it or the folder's lock has been removed or replaced since this process claimed them.
pub(crate) fn open(out: &Path) -> io::Result<File> {
    let job = unless_absent(own::open(&out.join(JOB)))?.ok_or_else(|| removed(JOB))?;
    match () {
        () if is_superseded_by(out, &job)? => Err(removed(JOB)),
        () if has_new_lock(out)? => Err(removed(LOCK)),
        () => Ok(job),
    }
}

pub(crate) fn removed(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{name} has been removed"))
}

fn has_new_lock(out: &Path) -> io::Result<bool> {
    let Some(found) = unless_absent(fs::symlink_metadata(out.join(LOCK)))? else { return Ok(false) };
    Ok(all().get(out).is_some_and(|claimed| claimed.lock.as_ref().is_none_or(|lock| lock.0 != found.ino())))
}

/// Whether this process keeps a job file for the folder, and this `job.json` is another file.
pub fn is_superseded_by(out: &Path, job: &File) -> io::Result<bool> {
    let found = job.metadata()?.ino();
    Ok(all().get(out).is_some_and(|claimed| claimed.job.0 != found))
}
