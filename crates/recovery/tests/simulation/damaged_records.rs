//! Commit records that can't be read, so that only their names tell how far the run had come.

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::World;
use crate::{SECOND, commits_within, for_each_seed, under_way};

#[test]
fn damaged_records_among_the_faults_neither_retract_a_commit_nor_keep_the_run_from_ending() {
    for_each_seed(|world| {
        world.rot = [0.002, 0.05][world.promises.seed as usize % 2];
        world.suffer(30 * SECOND);
        world.finish(200 * SECOND);
    });
}

/// A run whose hosts are all down, and have no intact record.
fn blacked_out(mut world: World) -> World {
    world.hosts().for_each(|host| world.crash(host));
    world.damage_last_records(usize::MAX);
    world
}

#[test]
fn commits_are_announced_again_only_past_the_last_damaged_record() {
    let mut world = blacked_out(under_way(1));
    world.boot(HostId(0));
    assert!(!commits_within(&mut world, SECOND));
    assert!(commits_within(&mut world, 5 * SECOND));
}

#[test]
fn a_wiped_host_that_has_caught_up_remembers_the_time_of_a_damaged_record() {
    let mut world = under_way(5);
    world.isolate(&[HostId(3), HostId(4)]);
    assert!(commits_within(&mut world, 8 * SECOND));
    let mut world = blacked_out(world);
    world.machines[2].disk = Default::default();
    world.isolate(&[]);
    world.hosts().for_each(|host| world.boot(host));
    world.run_for(SECOND);
    world.isolate(&[HostId(0), HostId(1)]);
    assert!(commits_within(&mut world, 15 * SECOND));
}

#[test]
fn a_run_that_is_to_stop_at_or_before_a_damaged_record_stops_at_its_time() {
    for (short_by, damaged) in [(0, usize::MAX), (1, usize::MAX), (100, 1)] {
        let mut world = under_way(1);
        world.crash(HostId(0));
        world.damage_last_records(damaged);
        world.until = Some(world.promises.announced - Time(short_by));
        world.boot(HostId(0));
        world.run_for(10 * SECOND);
        let machine = &world.machines[0];
        assert!(world.promises.has_stopped && machine.process.is_none() && machine.disk.published.is_none());
    }
}
