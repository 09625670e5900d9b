//! Going on under another hosts file. The machines that are no longer listed may have the last commit, so nothing is
//! announced until so many of the former machines have been heard that the rest could not have committed by themselves.
//!
//! A machine is known by what its disk remembers, since its address and its line may both have changed.

use std::collections::BTreeSet;

use crate::config::COPIES;
use crate::followers::Followers;
use crate::{EtcdCluster, FormerHosts};

fn all(followers: &Followers) -> impl Iterator<Item = &FormerHosts> + Clone {
    followers.values().flat_map(|follower| follower.status.etcd.former_hosts.iter())
}

/// The generation of the last etcd that any follower remembers, if that was under another hosts file.
pub(super) fn generation_after(last: Option<&EtcdCluster>, followers: &Followers) -> Option<u32> {
    let latest = all(followers).map(|former| former.generation).max();
    latest.filter(|&latest| latest >= last.map_or(1, |last| last.generation))
}

/// Checks that some follower knows of the last commit under the former hosts file. The error says what is missing.
pub(super) fn check(last: Option<&EtcdCluster>, followers: &Followers) -> Result<(), String> {
    // Each etcd has taken over the floor of those before it, so only the last one's hosts matter.
    let generation = generation_after(last, followers);
    let own = all(followers).find(|former| Some(former.generation) == generation);
    // The site's has no generation. It is the last, unless some host has heard of one after it.
    let sites = all(followers).filter(|former| former.has_left_site_etcd && last.is_none());
    let mut checked = BTreeSet::new();
    let mut formers = own.into_iter().chain(sites).filter(|former| checked.insert(former.id));
    formers.try_for_each(|former| check_one(former, followers))
}

fn check_one(former: &FormerHosts, followers: &Followers) -> Result<(), String> {
    let mut witnesses = all(followers).filter(|other| other.id == former.id);
    let seen = BTreeSet::from_iter(witnesses.clone().flat_map(|witness| &witness.seen));
    let absent = Vec::from_iter(former.machines.iter().filter(|machine| !seen.contains(machine)));
    let machines = BTreeSet::from_iter(&former.machines).len();
    let has_room = former.had_store || BTreeSet::from_iter(&absent).len() >= machines.min(COPIES);
    // In the site's etcd, a commit does not need most of the hosts.
    let are_enough = match former.has_left_site_etcd {
        true => !absent.is_empty() && witnesses.clone().all(|witness| witness.has_left_site_etcd),
        false => absent.len() * 2 > former.machines.len(),
    };
    let could_commit = are_enough && has_room;
    if could_commit && !witnesses.any(|witness| witness.is_covered) {
        return Err(format!(
            "the hosts file has changed, and only {} of the former {machines} machines are here, so the others may \
             have a later commit; list more of them, or if they are gone for good, remove hosts/*/etcd.json from \
             every machine and start the run again",
            seen.len()
        ));
    }
    Ok(())
}
