//! Hosts that are left alone or come late, and runs that stop at `--until`.

use std::collections::BTreeSet;

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{Setup, World};
use crate::{SECOND, under_way};

fn short(hosts: usize) -> Setup {
    Setup { end: Time(300), ..Setup::of(hosts) }
}

#[test]
fn a_lone_survivor_finishes_without_announcing_even_if_it_restarts() {
    for restarts in [false, true] {
        let mut world = under_way(short(2));
        world.destroy(HostId(0));
        if restarts {
            world.crash(HostId(1));
            world.boot(HostId(1));
        }
        let before = world.promises.announced;
        assert!(world.publishes_within(40 * SECOND, HostId(1)) && world.promises.announced == before);
    }
}

#[test]
fn a_host_that_has_never_reached_the_others_gives_up() {
    let mut world = World::new(1, short(3));
    world.boot(HostId(1));
    assert!(!world.run_until(119 * SECOND, |world| !world.failures.is_empty()));
    world.run_for(3 * SECOND);
    assert!(world.has_said("only 1 of the 3 hosts could be reached"));
}

/// Host 2 has missed the end, and meets host 0, which is started again.
fn with_latecomer() -> World {
    let mut world = under_way(short(3));
    world.crash(HostId(2));
    assert!(
        world.run_until(20 * SECOND, |world| world.machines.iter().all(|machine| machine.process.is_none()))
    );
    world.boot(HostId(2));
    world.boot(HostId(0));
    world
}

#[test]
fn a_host_that_has_the_files_stays_up_while_a_latecomer_fetches_them() {
    let mut world = with_latecomer();
    world.fetch_time = Some(30 * SECOND);
    world.run_for(29 * SECOND);
    assert!(world.is_awake(HostId(0)) && world.publishes_within(3 * SECOND, HostId(2)));
}

#[test]
fn a_latecomer_that_cannot_fetch_the_files_lets_their_keeper_go_and_finishes_alone() {
    let mut world = with_latecomer();
    world.fetch_time = None;
    world.run_for(15 * SECOND);
    assert!(!world.is_awake(HostId(0)) && world.publishes_within(30 * SECOND, HostId(2)));
}

#[test]
fn the_age_of_a_run_outlives_every_host_that_began_it() {
    let mut world = under_way(Setup::of(3));
    for host in world.hosts() {
        world.crash(host);
        world.boot(host);
        world.run_for(5 * SECOND);
    }
    let now = world.now;
    assert!(world.process(HostId(0)).unwrap().node.age() + SECOND > now);
}

#[test]
fn reruns_at_one_until_keep_two_checkpoints_at_most() {
    for (hosts, has_store) in [(1, false), (3, false), (3, true)] {
        let mut world = World::new(1, Setup { until: Some(Time(100)), has_store, ..Setup::of(hosts) });
        for _ in 0..5 {
            world.promises.has_stopped = false;
            world.boot_all();
            world.run_for(20 * SECOND);
            assert!(world.promises.has_stopped);
        }
        let disks = world.machines.iter().map(|machine| &machine.disk).chain([&world.store]);
        let kept = BTreeSet::from_iter(disks.flat_map(|disk| disk.files.keys()).map(|file| file.checkpoint));
        assert_eq!(kept.len(), 2);
    }
}
