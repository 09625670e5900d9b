//! No wait grows with the number of hosts.

use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::{HostId, Input};

use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, under_way};

fn in_racks(hosts: u32) -> Setup {
    let racks = (0..hosts).map(|host| host / 40).collect();
    Setup { racks, starter: Starter::Hand, checkpoint_every: None, end: Time::MAX, ..Setup::of(0) }
}

impl World {
    /// Freezes these hosts, and returns the time until a checkpoint that was taken since is committed.
    fn time_to_commit_without(&mut self, hosts: impl IntoIterator<Item = u32>) -> Duration {
        let (began, reached) = (self.now, self.promises.records.keys().last().unwrap().time);
        hosts.into_iter().for_each(|host| self.pause(HostId(host), 1000 * SECOND));
        assert!(self.run_until(20 * SECOND, |world| world.promises.announced > reached));
        self.now - began
    }
}

#[test]
fn a_thousand_hosts_commit_within_three_seconds_of_the_freezing_of_one_or_of_their_leader() {
    let mut world = under_way(in_racks(1000));
    for host in [617, 0] {
        assert!(world.time_to_commit_without([host]) <= 3 * SECOND, "host {host}");
    }
    assert_eq!((world.promises.plans.len(), world.working().len()), (3, 998));
}

#[test]
fn a_thousand_hosts_commit_within_three_seconds_of_the_freezing_of_a_spare_or_of_a_rack() {
    let mut world = under_way(Setup { most_working: 120, ..in_racks(1000) });
    assert!(world.time_to_commit_without([617]) <= 3 * SECOND);
    assert!(world.time_to_commit_without(40..80) <= 3 * SECOND);
    assert_eq!((world.promises.plans.len(), world.working().len()), (2, 120));
}

#[test]
fn a_host_that_comes_to_a_thousand_has_work_within_ten_seconds() {
    let mut world = World::new(1, Setup { starter: Starter::Launcher, ..in_racks(1000) });
    (0..999).for_each(|host| world.boot(HostId(host)));
    assert!(world.records_within(10 * SECOND));
    world.boot_all();
    assert!(world.run_until(10 * SECOND, |world| world.process(HostId(999)).unwrap().epoch.is_some()));
    assert_eq!(world.working().len(), 1000);
}

#[test]
fn a_host_that_only_its_neighbours_cannot_hear_is_not_given_up() {
    let mut world = under_way(Setup { most_working: 1, has_store: true, ..in_racks(200) });
    world.cuts.insert((HostId(1), HostId(2)));
    assert!((0..20).all(|_| world.commits_within(2 * SECOND)));
    assert_eq!(world.promises.plans.len(), 1);
}

#[test]
fn a_host_whose_heartbeats_are_held_up_is_not_given_up_while_the_work_gets_on() {
    let mut world = under_way(Setup::of(5));
    let epoch = world.last_plan().epoch;
    world.loss = 1.0;
    for _ in 0..15 {
        world.hosts().for_each(|host| world.tell(host, Input::Committed(epoch, 0)));
        world.run_for(STEP * 5);
    }
    world.loss = 0.0;
    assert!(world.commits_within(SECOND) && world.commits_within(SECOND));
    assert_eq!(world.promises.plans.len(), 1);
}

#[test]
fn four_times_the_hosts_do_not_double_what_a_leader_sends_to_each_in_a_recovery() {
    let [few, many] = [200, 800].map(|hosts| {
        let mut world = under_way(Setup { checkpoint_every: Some(2 * SECOND), ..in_racks(hosts) });
        world.has_tables = true;
        world.time_to_commit_without(hosts * 4 / 5..hosts);
        world.sent[&HostId(0)].1 / hosts as usize
    });
    assert!(many < few * 2, "{few} and {many} bytes");
}
