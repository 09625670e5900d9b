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

/// Restarts a lone host whose last few records are `damaged`, to stop this long before the last one.
fn stop_short_by(span: Time, damaged: usize) -> World {
    let mut world = under_way(1);
    world.crash(HostId(0));
    world.damage_last_records(damaged);
    let last = world.machines[0].disk.commits.keys().next_back().unwrap().time;
    world.until = Some(last - span);
    // The time to stop at is announced even if it has been before.
    world.promises.amnesia = true;
    world.boot(HostId(0));
    world.run_for(10 * SECOND);
    world
}

#[test]
fn a_run_can_stop_at_the_time_of_a_damaged_record() {
    let machine = &stop_short_by(Time::ZERO, usize::MAX).machines[0];
    assert!(machine.process.is_none() && machine.disk.published.is_none());
}

#[test]
#[should_panic(expected = "whose record is damaged")]
fn a_run_that_is_to_stop_before_a_damaged_record_says_why_it_cannot() {
    stop_short_by(Time(1), usize::MAX);
}

#[test]
#[should_panic(expected = "whose record is damaged")]
fn nor_does_it_stop_at_an_earlier_commit_whose_record_is_intact() {
    stop_short_by(Time(100), 1);
}
