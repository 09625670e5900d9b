//! The hosts as their own authority. Every member records a commit, and the members are most of the hosts.
//!
//! An old disk looks like a good one, so a host that has just started has no vote until it has caught up. The last commit is
//! known once the hosts that have not caught up could not have made one by themselves. Failing that, as at the first start
//! and after a power cut, it takes the disks of all.
//!
//! A launcher syncs each commit in its own folder before it prints the line, so a commit outlives the disks of all hosts. But its disk
//! may come back old like any other, so it must catch up from the hosts once. From then on, each host that it starts catches up from it.
//! No host takes its word for any other, which a later launcher may have started.

use super::{AuthorityKind, Heard};
use crate::Config;

/// How many machines' disks may come back old or empty along with the launcher's.
const LOST_DISKS: usize = 2;

/// Checks that some host knows of any commit that most hosts have recorded, if commits rest on that.
pub(super) fn check(heard: &Heard, config: &Config) -> Result<(), String> {
    let all = config.host_count();
    let disks = match config.authority {
        AuthorityKind::Hosts(_) => all,
        // So many share three machines with any majority.
        AuthorityKind::Launcher(_) => all.min(all.div_ceil(2) + config.most_hosts_on(LOST_DISKS)),
        // On one machine, each host has read all folders as it started.
        AuthorityKind::Disk | AuthorityKind::Etcd | AuthorityKind::Store => return Ok(()),
    };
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
