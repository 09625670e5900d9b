//! Runs drawn from seeds, under a storm of independent faults: up to ten a second, each at a random host.
//!
//! The faults of `random.rs` are fewer, and aimed at the protocol's rules. These are aimed at nothing, and so
//! strike in the middle of whatever the hosts are doing about the last one.

use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::SECOND;
use crate::random::{for_each_seed, keep_running};
use crate::workers::Runaway;
use crate::world::{STEP, Starter, World};

const END: Time = Time(1000);

#[test]
fn no_storm_retracts_a_commit_or_keeps_the_run_from_ending() {
    for_each_seed(|world| end_after_storm(world, |_| {}));
}

#[test]
fn no_storm_retracts_a_commit_or_stalls_the_run_while_records_are_being_damaged() {
    for_each_seed(|world| {
        let chance = [0.002, 0.05][world.random.below(2) as usize];
        end_after_storm(world, |world| {
            if world.random.chance(chance) {
                let count = 1 << world.random.below(6);
                world.damage_records(count);
            }
        });
    });
}

#[test]
fn no_storm_retracts_a_commit_or_stalls_the_run_while_work_is_being_moved() {
    for_each_seed(|world| {
        let chance = [0.001, 0.01][world.random.below(2) as usize];
        end_after_storm(world, |world| {
            if world.random.chance(chance) {
                let (host, first) = (world.pick_host(), world.random.below(900) as u32);
                world.machines[host.index()].is_starved = world.random.chance(0.5);
                world.hot_spot = world.random.chance(0.5).then_some(first..first + 100);
            }
        });
    });
}

#[test]
fn no_storm_keeps_a_run_from_stopping_at_a_durable_commit() {
    for_each_seed(|world| {
        for until in [world.random.below(200), world.random.below(101)] {
            world.cut_power();
            world.run_for(3 * SECOND);
            world.setup.until = Some(Time(until));
            world.boot_all();
            storm(world, 10 * SECOND, |_| {});
            world.promises.has_stopped = false;
            assert!(keep_running(world, |world| world.promises.has_stopped), "the run never stops");
        }
    });
}

#[test]
fn no_storm_hides_a_handler_that_never_returns() {
    for_each_seed(|world| {
        world.setup.end = END;
        world.runaway = Some(Runaway { time: Time(world.random.below(END.0)), is_real: true });
        storm(world, 30 * SECOND, |_| {});
        assert!(world.run_until(200 * SECOND, |world| !world.failures.is_empty()), "the run never ends");
        assert!(world.failures.iter().all(|why| why == "it ran away"), "{:?}", world.failures);
        assert!(world.machines.iter().all(|machine| machine.disk.published.is_none()));
    });
}

fn end_after_storm(world: &mut World, each_step: impl Fn(&mut World)) {
    let time = Time(world.random.below(END.0));
    (world.setup.end, world.runaway) =
        (END, world.random.chance(0.2).then_some(Runaway { time, is_real: false }));
    storm(world, 30 * SECOND, each_step);
    assert_eq!(world.failures, [""; 0]);
    let is_published = |world: &World| world.machines.iter().all(|machine| machine.disk.published.is_some());
    assert!(keep_running(world, is_published), "the run never ends");
}

/// Strikes for this long, and then mends everything.
fn storm(world: &mut World, span: Duration, each_step: impl Fn(&mut World)) {
    let (end, longest_wait) = (world.now + span, 10 << world.random.below(5));
    world.loss = [0.0, 0.01, 0.2][world.random.below(3) as usize];
    // Most disks record each commit. If the launcher's record is lost as well, two of them may be.
    let most = if world.setup.starter == Starter::ForgetfulLauncher { 2 } else { usize::MAX };
    let mut disks_to_lose = (world.machines.len() / 2).min(most);
    while world.now < end {
        for _ in 0..world.random.below(longest_wait) {
            each_step(world);
            world.run_for(STEP);
        }
        strike(world, &mut disks_to_lose);
    }
    world.heal();
}

fn strike(world: &mut World, disks_to_lose: &mut usize) {
    let (host, other) = (world.pick_host(), world.pick_host());
    let machine = &mut world.machines[host.index()];
    match world.random.below(16) {
        0 | 1 => world.crash(host),
        2 => world.cut_power(),
        3 => {
            let span = STEP * world.random.below(300) as u32;
            world.pause(host, span);
        }
        4 if host != other => {
            world.log(format_args!("nothing gets from {host} to {other}"));
            world.one_way_cuts.insert((host, other));
        }
        5 => {
            let side: Vec<HostId> = world.hosts().filter(|_| world.random.chance(0.4)).collect();
            (world.cuts, world.one_way_cuts) = Default::default();
            world.cut_off(&side);
        }
        6 | 7 => (world.cuts, world.one_way_cuts) = Default::default(),
        8 => machine.backup = machine.disk.clone(),
        9 if *disks_to_lose > 0 => {
            *disks_to_lose -= 1;
            let old_disk = std::mem::take(&mut machine.backup);
            world.destroy(host);
            world.machines[host.index()].disk = old_disk;
        }
        10 => machine.disk.files.values_mut().for_each(|is_intact| *is_intact &= world.random.chance(0.5)),
        11 => world.restart_authority(&[host]),
        12 => world.kill_worker(host),
        13 => world.boot(host),
        _ => world.boot_all(),
    }
}
