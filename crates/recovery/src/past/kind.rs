//! The authorities that a run may have.

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;

/// Where a run's last commit is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuthorityKind {
    /// The site's etcd.
    Etcd,
    /// The shared store.
    Store,
    /// The launcher's folder, which has this id.
    Launcher(RunId),
    /// Most of the hosts of one hosts file.
    Hosts(HostsFile),
    /// The disk of the only machine.
    Disk,
}

impl AuthorityKind {
    /// Whether the hosts' own records must keep a commit from being taken back. They do under a launcher too, whose disk
    /// may come back old like any other.
    pub(crate) fn needs_majority(self) -> bool {
        !matches!(self, Self::Etcd | Self::Store)
    }
}

/// What is remembered of a hosts file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostsFile {
    /// A hash of its lines.
    pub lines: u64,
    /// How many those are.
    pub hosts: usize,
    /// How many machines they name.
    pub machines: usize,
}
