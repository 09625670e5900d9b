//! Going on under another [hosts file](super::hosts_files). The machines that are missing may have the last commit, so
//! nothing is announced until so many of the former machines have been heard that the rest could not have committed by
//! themselves. Those that were heard sync the new etcd's generation, so the former hosts file can't be used again
//! without meeting one that knows of it. That puts all of a run's etcds in one order, its own and the site's alike.
//!
//! A machine is known by what its disk remembers, since its address and its line may both have changed.

use std::collections::BTreeSet;

use warpsim_model::Time;

use super::hosts_files::SEVERAL;
use crate::config::COPIES;
use crate::followers::Followers;
use crate::message::Status;
use crate::{Config, EtcdCluster, FormerHosts, Heritage, HostId, Predecessors};

fn all(followers: &Followers) -> impl Iterator<Item = &FormerHosts> + Clone {
    followers.values().flat_map(|follower| follower.status.etcd.former_hosts.iter())
}

/// The generation of the last etcd that any follower remembers, if that was under another hosts file.
pub(super) fn generation_after(last: Option<&EtcdCluster>, followers: &Followers) -> Option<u32> {
    let latest = all(followers).map(|former| former.last.generation).max();
    latest.filter(|&latest| latest >= last.map_or(1, |last| last.generation))
}

/// The former hosts files from which no etcd is known to have taken over.
pub(super) fn open<'f>(last: Option<&EtcdCluster>, followers: &'f Followers) -> Vec<&'f FormerHosts> {
    let own = last.map(EtcdCluster::agreed);
    let mut agreed = Vec::from_iter(own.iter().chain(followers.values().map(|it| &it.status.etcd.agreed)));
    agreed.dedup();
    // Any few hosts may commit in the site's etcd, though this one has never heard of it.
    let may_have_committed = |former: &&FormerHosts| former.last.generation > 0 || former.had_site_etcd;
    let is_open =
        |former: &&FormerHosts| !agreed.iter().any(|etcd| etcd.has_taken_over_from(former.id, former.last));
    all(followers).filter(may_have_committed).filter(is_open).collect()
}

/// Whether the run has had a later etcd under another hosts file, of whose commits only its hosts know. This one may still
/// have a quorum, if the hosts of its members were paused or cut off meanwhile. It is no help that yet another has taken
/// over from the later one, since the follower that knows of that may have no part in the epoch.
pub(super) fn have_replaced(etcd: &EtcdCluster, followers: &Followers) -> bool {
    all(followers).any(|it| it.last.is_after(etcd.founding()) && !it.is_covered && !it.is_in_record)
}

/// Names all that an etcd takes over from, once these followers have passed the [`check`].
pub(super) fn predecessors(followers: &Followers) -> Predecessors {
    let mut named = Predecessors::default();
    followers.values().for_each(|follower| named.merge(&follower.status.etcd.agreed.predecessors));
    named.keep_latest();
    all(followers).for_each(|former| named.add(former.id, former.last));
    named
}

impl Heritage {
    /// `named` are the predecessors that each host has reported.
    pub(crate) fn gather<'r>(
        last: Option<&EtcdCluster>,
        followers: &Followers,
        named: impl Iterator<Item = &'r Predecessors>,
    ) -> Self {
        let mut predecessors = Predecessors::default();
        named.for_each(|named| predecessors.merge(named));
        Self { predecessors, open: open(last, followers).iter().map(|former| former.id).collect() }
    }
}

/// Checks that the followers that pass the test know of the last commit under every former hosts file. `in_site_etcd`
/// is what this very epoch has committed in the site's etcd. The error says what is missing.
pub(super) fn check(
    (last, in_site_etcd): (Option<&EtcdCluster>, Time),
    followers: &Followers,
    config: &Config,
    test: impl Fn(HostId, &Status) -> bool,
) -> Result<(), String> {
    let heard = followers.iter().filter(|(host, it)| it.status.floor.is_some() && test(**host, &it.status));
    let heard = Vec::from_iter(heard.map(|(_, follower)| &follower.status.etcd.former_hosts));
    let (are_all_here, mut checked) = (heard.len() == config.host_count(), BTreeSet::new());
    // An epoch that is announcing commits does not stop for a latecomer's old memories.
    let is_due = |former: &&FormerHosts| former.last.floor >= in_site_etcd && checked.insert(former.id);
    for former in open(last, followers).into_iter().filter(is_due) {
        let witnesses = heard.iter().flat_map(|known| known.iter()).filter(|other| other.id == former.id);
        let seen = BTreeSet::from_iter(witnesses.flat_map(|witness| &witness.seen));
        let mut memories = all(followers).filter(|other| other.id == former.id);
        let had_one_launcher = former.launchers_folder != SEVERAL
            && memories.clone().all(|other| other.launchers_folder == former.launchers_folder);
        let is_covered = memories.any(|other| other.is_covered || other.is_in_record && had_one_launcher);
        // If those that are here could not have gone on either, the others may have taken over under a third hosts file,
        // and one of them may be slow to start now.
        let are_enough = !former.could_go_on(|machine| !seen.contains(machine))
            && (are_all_here || former.could_go_on(|machine| seen.contains(machine)));
        // Under the same lines, a disk that knows nothing is not another machine's, so there is no more to wait for.
        if !(is_covered || are_enough || are_all_here && former.has_same_lines) {
            return Err(format!(
                "the hosts file has changed, and only {} of the former {} machines are here, so the others may have \
                 a later commit; list and start more of them, or if they are gone for good, remove hosts/*/etcd.json \
                 from every machine and start the run again",
                seen.len(),
                BTreeSet::from_iter(&former.machines).len()
            ));
        }
    }
    Ok(())
}

impl Config {
    /// The [`check`] for a process that has no peers and no etcd: whether the machines that its disk remembers may have made
    /// a commit that it lacks.
    pub fn may_lack_a_commit(&self) -> bool {
        self.former_hosts.iter().any(|former| {
            let memories = self.former_hosts.iter().filter(|other| other.id == former.id);
            let seen = BTreeSet::from_iter(memories.clone().flat_map(|other| &other.seen));
            (former.last.generation > 0 || former.had_site_etcd)
                && !self.agreed.has_taken_over_from(former.id, former.last)
                && !memories
                    .clone()
                    .any(|other| other.is_covered || other.is_in_record && other.launchers_folder != SEVERAL)
                && former.could_go_on(|machine| !seen.contains(machine))
        })
    }
}

impl FormerHosts {
    /// Whether some of its machines could print lines without the rest.
    fn could_go_on(&self, is_among: impl Fn(&HostId) -> bool) -> bool {
        let hosts = Vec::from_iter(self.machines.iter().filter(|machine| is_among(machine)));
        let needed = if self.had_store { 1 } else { BTreeSet::from_iter(&self.machines).len().min(COPIES) };
        let has_room = BTreeSet::from_iter(&hosts).len() >= needed;
        let are_most = hosts.len() * 2 > self.machines.len();
        // In the site's etcd a commit does not need most of the hosts, and they may say where they resume without room.
        if self.had_site_etcd { has_room || are_most } else { has_room && are_most }
    }
}
