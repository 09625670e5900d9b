//! Four of nine hosts are left running, while the others commit under another hosts file.

use warpsim_model::Time;
use warpsim_recovery::{EtcdCluster, HostId, RunState};

use crate::machine::Sickness;
use crate::world::{Setup, Starter, World};
use crate::{SECOND, under_way};

fn by_hand() -> World {
    under_way(Setup { starter: Starter::Hand, end: Time::MAX, ..Setup::of(9) })
}

fn leaders_etcd(world: &World) -> EtcdCluster {
    world.machines[0].disk.memory.etcd(world.hosts_file().id).unwrap()
}

/// The leader and three of etcd's five voters, and then the other hosts.
fn split(world: &World) -> (Vec<HostId>, Vec<HostId>) {
    let voters = leaders_etcd(world).voters.into_iter().map(|voter| voter.host).filter(|host| host.0 != 0);
    let left = Vec::from_iter([HostId(0)].into_iter().chain(voters.take(3)));
    world.hosts().partition(|host| left.contains(host))
}

/// The hosts go on with the site's etcd, where two of them miss the last commits. Those two are returned.
fn commit_elsewhere<'h>(world: &mut World, hosts: &'h [HostId]) -> &'h [HostId] {
    hosts.iter().for_each(|&host| world.crash(host));
    world.cut_off(hosts);
    (world.setup.has_site_etcd, world.site_etcd) = (true, Some(RunState::default()));
    hosts.iter().for_each(|&host| world.boot(host));
    assert!(world.commits_within(120 * SECOND));
    hosts[..2].iter().for_each(|&host| world.crash(host));
    assert!(world.commits_within(120 * SECOND));
    world.run_for(300 * SECOND);
    hosts.iter().for_each(|&host| world.crash(host));
    (world.setup.has_site_etcd, world.site_etcd) = (false, None);
    world.cuts.clear();
    &hosts[..2]
}

fn make_sick(world: &mut World, hosts: &[HostId], sickness: Option<Sickness>) {
    hosts.iter().for_each(|host| world.machines[host.index()].sickness = sickness);
}

#[test]
fn no_etcd_is_founded_on_the_word_of_most_hosts_once_they_have_left() {
    let mut world = by_hand();
    world.cut_power();
    world.run_for(SECOND);
    world.machines[1..].iter_mut().for_each(|machine| machine.disk_delay = SECOND);
    world.boot_all();
    assert!(world.run_until(60 * SECOND, |world| leaders_etcd(world).version == 0));
    let (left, gone) = split(&world);
    make_sick(&mut world, &left[1..2], Some(Sickness::DiskHangs));
    world.run_for(5 * SECOND);
    world.machines.iter_mut().for_each(|machine| machine.disk_delay = Default::default());
    let behind = commit_elsewhere(&mut world, &gone);
    make_sick(&mut world, &left, None);
    world.run_for(30 * SECOND);
    assert_eq!(world.etcd_hosts(), []);
    behind.iter().for_each(|&host| world.boot(host));
    world.run_for(60 * SECOND);
    world.boot_all();
    assert!(world.commits_within(600 * SECOND));
}

#[test]
fn an_etcd_that_was_left_running_takes_no_commit_of_a_later_hosts_file_back() {
    let mut world = by_hand();
    let (left, gone) = split(&world);
    left.iter().for_each(|&host| world.pause(host, 1000 * SECOND));
    let behind = commit_elsewhere(&mut world, &gone);
    left.iter().for_each(|host| world.machines[host.index()].paused_until = world.now);
    behind.iter().for_each(|&host| world.boot(host));
    world.run_for(60 * SECOND);
    assert!(world.has_said("takes the disks of 9 hosts"));
    world.boot_all();
    assert!(world.commits_within(600 * SECOND));
}
