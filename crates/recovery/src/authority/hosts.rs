//! The hosts as their own authority. Every member records a commit, and the members are most of the hosts.
//!
//! An old disk looks like a good one, so a host that has just started has no vote until it has caught up. The last commit is
//! known once the hosts that have not caught up could not have made one by themselves. Failing that, as at the first start
//! and after a power cut, it takes the disks of all.
//!
//! A launcher syncs each commit in its own folder before it prints the line, so a commit outlives the disks of all hosts. But its disk
//! may come back old like any other, so it must catch up from the hosts once. From then on, each host that it starts catches up from it.
//! No host takes its word for any other, which a later launcher may have started.

use warpsim_catalog::RunId;

use super::{Authority, Heard, Holdup};
use crate::Config;
use crate::context::Context;
use crate::epoch::Epoch;
use crate::message::Latest;

/// How many machines' disks may come back old or empty along with the launcher's.
const LOST_DISKS: usize = 2;

/// The disks of hosts that were started by hand, or of one machine, where each host has read all folders as it started.
pub(super) struct Disks {
    pub must_be_read: bool,
}

impl Authority for Disks {
    fn disks_to_read(&self, config: &Config) -> usize {
        if self.must_be_read { config.host_count() } else { 0 }
    }

    /// It waits for every disk that could matter, however long that takes.
    fn listeners(&self, _: &Heard, _: &Config) -> usize {
        0
    }
}

/// A launcher's folder, which has this id.
pub(super) struct Launcher(pub RunId);

impl Authority for Launcher {
    fn read(&mut self, _: RunId, _: &mut Epoch, _: &Heard, _: &mut Context) -> Result<Latest, Holdup> {
        Ok(Latest { run: self.0, ..Latest::default() })
    }

    /// So many share three machines with any majority.
    fn disks_to_read(&self, config: &Config) -> usize {
        config.host_count().min(config.host_count().div_ceil(2) + config.most_hosts_on(LOST_DISKS))
    }

    fn listeners(&self, _: &Heard, config: &Config) -> usize {
        config.host_count()
    }
}

/// Checks that some host knows of any commit that most hosts have recorded, or else that so many `disks` have been read.
pub(super) fn check(heard: &Heard, disks: usize, config: &Config) -> Result<(), String> {
    let may_be_behind = |host: &_| heard.hosts.get(host).is_none_or(|it| it.caught_up.is_empty());
    if heard.hosts.len() >= disks || !config.can_commit(config.hosts().filter(may_be_behind)) {
        return Ok(());
    }
    let absent = config.hosts().find(|host| !heard.hosts.contains_key(host)).unwrap_or(config.me);
    Err(format!(
        "the disks of {disks} hosts have been read, of which {} answer (if one such as {absent} is gone for good, remove \
         its line from the hosts file, and start the run again)",
        heard.hosts.len()
    ))
}
