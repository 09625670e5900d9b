//! `run --overwrite`: clears another job's run out of a folder, and leaves all that is the user's.

use std::path::Path;

use warpsim_cluster::{Folder, LOCK, Publication, RECEIPTS, report_page};
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::entries_of;

use crate::claim::{another_run_in, require_claimable, users_folder};
use crate::directory::{self, BY_PRODUCTS, EXPLANATIONS, HOSTS, JOB, LAUNCHER, TABLES, VERDICT};
use crate::failure::{Failure, While};
use crate::launched_hosts::LaunchedHosts;
use crate::overwrite_order::Overwrite;

/// Clears a launched host's own disk, as far as its launcher's `order` goes.
pub(crate) fn clear_disk_of(host: HostId, order: &Overwrite, out: &Path, job: &Job) -> Result<(), Failure> {
    if order.covers(host, || another_run_in(out, job).ok()?) {
        remove_other_run(out, job, || Ok(()))?;
    }
    Ok(())
}

/// Does nothing unless the folder holds a run of another job or build, whose name it then returns. Nothing is removed until
/// the folder is known to be fit for the new run, and that has passed its `trial`.
pub(crate) fn remove_other_run(
    out: &Path,
    job: &Job,
    trial: impl FnOnce() -> Result<(), Failure>,
) -> Result<Option<String>, Failure> {
    with_removable_run(out, job, |out| trial().and_then(|()| directory::remove_files_of_run(out)))
}

/// Refuses a disk that a launched host could neither clear nor use as it is. It removes nothing.
pub(crate) fn try_disk(out: &Path, job: &Job) -> Result<(), Failure> {
    if with_removable_run(out, job, |_| Ok(()))?.is_none() {
        require_claimable(out, job)?;
        directory::hold(out)?;
    }
    Ok(())
}

/// Calls `act` on the folder, locked, if it holds another run that may be removed. Returns that run's name.
fn with_removable_run(
    out: &Path,
    job: &Job,
    act: impl FnOnce(&Path) -> Result<(), Failure>,
) -> Result<Option<String>, Failure> {
    if another_run_in(out, job)?.is_none() {
        return Ok(None);
    }
    directory::require_own(out, &[&[JOB, HOSTS, LAUNCHER, RECEIPTS], VERDICT, BY_PRODUCTS].concat())?;
    let above = out.join("..").canonicalize().while_("finding --out")?;
    if above.ends_with("runs") && above.with_file_name(directory::SWEEP).exists() {
        return Err(directory::occupied(out, "one of a sweep's runs"));
    }
    let out = &directory::hold(out)?;
    let hosts = Folder::all(out).while_(format_args!("looking into {}", out.display()))?;
    let folders = hosts.iter().map(|(_, folder)| folder).filter(|folder| folder.join(LOCK).exists());
    let lock = |folder| warpsim_cluster::lock(folder, true).map(|lock| (folder, lock));
    let locks = Result::<Vec<_>, _>::from_iter([out].into_iter().chain(folders).map(|it| lock(it.as_path())));
    // Another host of the new run may have been quicker, and have the lock for that run.
    let Some(other) = another_run_in(out, job)? else { return Ok(None) };
    let locks = locks?;
    if !Publication::is_in(out) {
        let is_idle = |host: &Path| locks.iter().any(|(folder, lock)| *folder == host && lock.is_enforced);
        LaunchedHosts::require_ended(out, is_idle)?;
    }
    let left = Vec::from_iter(hosts.iter().filter(|(_, host)| Folder::is_users(host)).cloned());
    if let Some(name) = users_folder(out, &left) {
        return Err(directory::occupied(out, &format!("{name} from elsewhere")));
    }
    require_unedited(out)?;
    act(out).map(|()| Some(other))
}

fn require_unedited(out: &Path) -> Result<(), Failure> {
    directory::require_replaceable(out, &[VERDICT, BY_PRODUCTS, EXPLANATIONS].concat())?;
    directory::blame_users_file(out, report_page::require_replaceable(out), "reading the report")?;
    let tables = entries_of(&out.join(TABLES)).while_("listing the tables")?;
    match tables.iter().find(|file| file.path().extension().is_none_or(|kind| kind != "parquet")) {
        Some(file) => {
            let what = format!("{TABLES}/{}, which warpsim did not write", file.file_name().display());
            Err(directory::occupied(out, &what))
        }
        None => Ok(()),
    }
}
