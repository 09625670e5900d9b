//! Who holds the places that the limit on processes allows, as far as no wait will free them.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::{fs, io, iter};

use procfs_core::process::Stat;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::getuid;

use crate::procfs;

/// What a user is told to do when no more threads or processes can be started.
pub const PROCESS_ADVICE: &str =
    "There are too many processes: raise `ulimit -u` or the container's limit on them, or use fewer workers";

/// Why a run that has given up all but its last place ends.
pub const TOO_MANY_WAITERS: &str =
    "so many runs wait for room that none can have it, so this one leaves; run it again later";

/// A process shows that it waits by keeping a file open whose name starts so.
const MARK: &str = "warpsim waits until no more places are taken than ";

/// Shows others, while it is kept, that this process keeps its places until no more than `most_taken` are taken.
pub(crate) fn mark_waiting(most_taken: u64) -> Option<OwnedFd> {
    memfd_create(format!("{MARK}{most_taken}"), MemfdFlags::CLOEXEC).ok()
}

fn read_mark(pid: i32) -> Option<u64> {
    fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().find_map(|file| {
        fs::read_link(file.path()).ok()?.to_str()?.split_once(MARK)?.1.split(' ').next()?.parse().ok()
    })
}

pub(crate) fn too_many_waiters() -> io::Error {
    io::Error::other(format!("{TOO_MANY_WAITERS}. {PROCESS_ADVICE}"))
}

pub(crate) fn program_of(pid: i32) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{pid}/exe")).ok()
}

/// This user's processes.
pub(crate) struct Processes(BTreeMap<i32, Stat>);

impl Processes {
    pub fn list() -> Self {
        let pids = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = pids.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok());
        let user = Some(getuid().as_raw().into());
        let is_mine = |pid: &i32| procfs::field(format!("/proc/{pid}/status"), "Uid:") == user;
        Self(pids.filter(is_mine).filter_map(|pid| Some((pid, procfs::stat(pid)?))).collect())
    }

    pub fn parent_of(&self, pid: i32) -> Option<i32> {
        Some(self.0.get(&pid)?.ppid).filter(|parent| self.0.contains_key(parent))
    }

    fn lineage(&self, pid: i32) -> impl Iterator<Item = i32> {
        iter::successors(Some(pid), |&pid| self.parent_of(pid)).take(self.0.len())
    }

    /// The places that these processes and their descendants have, and those of the processes that wait for them: one
    /// each, but a sweep keeps its threads too.
    pub fn places_of(&self, roots: &[i32]) -> [u64; 2] {
        let is_within = |pid: i32| self.lineage(pid).any(|pid| roots.contains(&pid));
        let threads = |pid: i32| self.0[&pid].num_threads as u64;
        let above = BTreeSet::from_iter(roots.iter().flat_map(|&root| self.lineage(root).skip(1)));
        let program = program_of(std::process::id() as i32);
        let of_ancestor = |pid| if program_of(pid) == program { threads(pid) } else { 1 };
        [
            self.0.keys().copied().filter(|&pid| is_within(pid)).map(threads).sum(),
            above.into_iter().filter(|&pid| !is_within(pid)).map(of_ancestor).sum(),
        ]
    }

    /// Whether other processes wait, and there is none that may end while they and this one do.
    pub fn are_all_waiting(&self) -> bool {
        let me = std::process::id() as i32;
        let waiters =
            Vec::from_iter(self.0.keys().copied().filter(|&pid| pid == me || read_mark(pid).is_some()));
        let above = BTreeSet::from_iter(waiters.iter().flat_map(|&pid| self.lineage(pid)));
        let stays = |&pid: &i32| above.contains(&pid) || self.lineage(pid).any(|pid| pid == me);
        waiters.len() > 1 && self.0.keys().all(stays)
    }

    /// Whether those that wait leave no room for any of them, and this process is the youngest, which has to leave.
    pub fn is_one_too_many(&self, shares_limit: impl Fn(i32) -> bool) -> bool {
        let rivals = self.0.keys().copied().filter(|&pid| shares_limit(pid));
        let (waiters, most_taken): (Vec<_>, Vec<_>) =
            rivals.filter_map(|pid| Some((pid, read_mark(pid)?))).unzip();
        let youngest = waiters.iter().copied().max_by_key(|pid| self.0[pid].starttime);
        let taken = self.places_of(&waiters).iter().sum::<u64>();
        waiters.len() > 1
            && youngest == Some(std::process::id() as i32)
            && most_taken.iter().all(|&most| taken > most)
    }
}
