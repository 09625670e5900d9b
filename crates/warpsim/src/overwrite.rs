//! `run --overwrite`: clears another job's run out of a folder, and leaves all that is the user's.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use warpsim_cluster::{Folder, LOCK, Publication, RECEIPTS, report_page};
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::entries_of;

use crate::claim::{another_run_in, users_folder};
use crate::directory::{self, BY_PRODUCTS, EXPLANATIONS, HOSTS, JOB, LAUNCHER, TABLES, VERDICT};
use crate::failure::{Failure, While};
use crate::launch::LaunchedHosts;

/// Which other run a launched host is to remove from its own disk. By default, none.
///
/// A run that began there after the launch is none that its user meant to replace. Clocks can't tell which came first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Overwrite {
    /// The hosts that are started at the launch itself remove any.
    is_at_launch: bool,
    /// One that is started later removes only the run that the launcher has removed from its own folder.
    replaced: Option<String>,
    /// These have been at work since, so they remove nothing.
    done: BTreeSet<HostId>,
}

impl Overwrite {
    /// It takes what [`remove_other_run`] has returned.
    pub fn new(replaced: Option<String>) -> Self {
        Self { is_at_launch: true, replaced, done: BTreeSet::new() }
    }

    /// Takes note that every host has had its first try, and that these are at work.
    pub fn note_started(&mut self, at_work: impl Iterator<Item = HostId>) {
        self.is_at_launch = false;
        if self.replaced.is_some() {
            self.done.extend(at_work);
        }
    }

    pub fn clear_disk_of(&self, host: HostId, out: &Path, job: &Job) -> Result<(), Failure> {
        let is_due = self.replaced.is_some() && !self.done.contains(&host);
        if self.is_at_launch || (is_due && another_run_in(out, job)? == self.replaced) {
            remove_other_run(out, job, || Ok(()))?;
        }
        Ok(())
    }
}

/// Does nothing unless the folder holds a run of another job or build, whose name it then returns. Nothing is removed until
/// the folder is known to be fit for the new run, and that has passed its `trial`.
pub(crate) fn remove_other_run(
    out: &Path,
    job: &Job,
    trial: impl FnOnce() -> Result<(), Failure>,
) -> Result<Option<String>, Failure> {
    if another_run_in(out, job)?.is_none() {
        return Ok(None);
    }
    directory::require_own(out, &[&[JOB, HOSTS, LAUNCHER, RECEIPTS], VERDICT, BY_PRODUCTS].concat())?;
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
    if let Some(name) = users_folder(out, &hosts) {
        return Err(directory::occupied(out, &format!("{name} from elsewhere")));
    }
    require_unedited(out)?;
    trial()?;
    directory::remove_files_of_run(out).map(|()| Some(other))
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
