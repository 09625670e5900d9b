//! What a launcher that was given `--overwrite` tells its hosts.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use warpsim_recovery::HostId;

/// Which other run a launched host is to remove from its own disk. By default, none.
///
/// A run that began there after the launch is none that its user meant to replace. Clocks can't tell which came first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Overwrite {
    /// Tells this launch's order from any other.
    pub id: u64,
    /// The hosts that are started at the launch itself remove any.
    is_at_launch: bool,
    /// One that is started later removes only the run that the launcher has removed from its own folder.
    replaced: Option<String>,
    /// These have been at work since, so they remove nothing.
    done: BTreeSet<HostId>,
}

impl Overwrite {
    /// It takes the name of the run that the launcher has removed, if any.
    pub fn new(replaced: Option<String>) -> Self {
        Self { id: warpsim_transport::random(), is_at_launch: true, replaced, done: BTreeSet::new() }
    }

    /// Takes note that every host has had its first try, and that these are at work.
    pub fn note_started(&mut self, at_work: impl Iterator<Item = HostId>) {
        self.is_at_launch = false;
        if self.replaced.is_some() {
            self.done.extend(at_work);
        }
    }

    /// Whether a host is to remove the run that it has `found`.
    pub fn covers(&self, host: HostId, found: impl FnOnce() -> Option<String>) -> bool {
        self.is_at_launch
            || (self.replaced.is_some() && !self.done.contains(&host) && found() == self.replaced)
    }
}

/// Is the same on all machines that share a run's folder, and differs in any copy: the inode of its job, and when that last changed.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct FolderMark(u64, i64, i64);

impl FolderMark {
    pub fn of(out: &Path) -> Option<Self> {
        let job = warpsim_files::metadata(out.join(warpsim_run_folder::JOB)).ok()?;
        Some(Self(job.ino(), job.ctime(), job.ctime_nsec()))
    }
}
