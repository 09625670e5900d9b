//! Runs drawn from seeds. Safety is checked all the time, and liveness once the faults stop.

use std::panic::{AssertUnwindSafe, catch_unwind};

use warpsim_model::{Random, Time};

use crate::SECOND;
use crate::workers::Runaway;
use crate::world::{Setup, Starter, World};

#[test]
fn no_faults_retract_a_commit_or_keep_the_run_from_committing_and_ending() {
    for_each_seed(suffer_and_finish);
}

#[test]
fn no_faults_retract_a_commit_or_stall_a_run_that_has_spare_hosts() {
    for_each_seed(|world| {
        world.cut_power();
        world.run_for(3 * SECOND);
        world.setup.most_working = 1 + world.random.below(4) as usize;
        world.boot_all();
        suffer_and_finish(world);
    });
}

fn suffer_and_finish(world: &mut World) {
    let time = Time(world.random.below(500));
    world.runaway = world.random.chance(0.2).then_some(Runaway { time, is_real: false });
    world.suffer(90 * SECOND);
    world.heal();
    let before = world.promises.announced;
    assert!(keep_running(world, |world| world.promises.announced > before), "commits never resume");
    world.setup.end = world.promises.announced + Time(100);
    let is_published = |world: &World| world.machines.iter().all(|machine| machine.disk.published.is_some());
    assert!(keep_running(world, is_published), "the run never ends");
}

#[test]
fn no_faults_near_its_end_keep_a_host_from_the_result() {
    for_each_seed(|world| {
        world.setup.end = Time(world.random.below(300));
        world.suffer(15 * SECOND);
        world.heal();
        assert!(keep_running(world, |world| world
            .machines
            .iter()
            .all(|machine| machine.disk.published.is_some())));
    });
}

#[test]
fn no_faults_keep_a_run_from_stopping_at_a_durable_commit_even_if_it_is_past_the_time_to_stop_at() {
    for_each_seed(|world| {
        for until in [100, world.random.below(150)] {
            world.cut_power();
            // Messages to the hosts of the last launch don't reach those of the next.
            world.run_for(3 * SECOND);
            world.setup.until = Some(Time(until));
            world.boot_all();
            world.suffer(8 * SECOND);
            world.heal();
            world.promises.has_stopped = false;
            assert!(keep_running(world, |world| world.promises.has_stopped), "the run never stops");
        }
    });
}

#[test]
fn no_commit_goes_back_while_both_sides_of_a_partition_have_room_for_copies() {
    for_each_seed(|world| {
        world.boot_all();
        world.run_for(4 * SECOND);
        let count = 3.min(world.machines.len() / 2) + world.random.below(2) as usize;
        let first = world.random.below(2) as usize;
        world.cut_off(&Vec::from_iter(world.hosts().skip(first).take(count)));
        world.run_for(15 * SECOND);
        world.suffer(5 * SECOND);
        world.heal();
        let before = world.promises.announced;
        assert!(keep_running(world, |world| world.promises.announced > before), "commits never resume");
    });
}

/// Starts the hosts that exit again, as a launcher does. None may give up, unless it was for lack of other
/// hosts or of the authority, before the faults were mended.
pub fn keep_running(world: &mut World, is_done: impl Fn(&World) -> bool) -> bool {
    world.failures.retain(|why| !why.contains("hosts could be reached") && !why.contains("can't commit it"));
    let is_done = world.run_until(200 * SECOND, |world| {
        if world.now.as_millis().is_multiple_of(1000) {
            world.boot_all();
        }
        is_done(world)
    });
    assert_eq!(world.failures, [""; 0]);
    is_done
}

fn draw_setup(seed: u64) -> Setup {
    let mut random = Random::new(seed, 1);
    let hosts = [1, 2, 3, 4, 5, 5, 5, 6, 6, 7, 7, 8, 9][random.below(13) as usize];
    let racks = [1, 1, 2, 3][random.below(4) as usize];
    let racks = (0..hosts).map(|_| random.below(racks) as u32).collect();
    let shares_a_machine = hosts > 1 && random.chance(0.1);
    Setup {
        racks,
        machines: (0..hosts as u32)
            .map(|host| if shares_a_machine && host == 1 { 0 } else { host })
            .collect(),
        has_store: random.chance(0.25),
        has_site_etcd: random.chance(0.25) && hosts > 1,
        checkpoint_every: random.chance(0.5).then_some(SECOND / 3),
        starter: [Starter::Hand, Starter::Launcher, Starter::ForgetfulLauncher][random.below(3) as usize],
        end: Time::MAX,
        ..Setup::of(hosts)
    }
}

pub fn for_each_seed(trial: fn(&mut World)) {
    let seeds = std::env::var("WARPSIM_SEEDS").unwrap_or("0..2000".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..100");
    let seeds: std::ops::Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    let fails = |&seed: &u64| {
        let mut world = draw_world(seed, seeds.end - seeds.start == 1);
        catch_unwind(AssertUnwindSafe(|| trial(&mut world))).is_err()
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let spawn = |thread| {
            let mut share = seeds.clone().skip(thread).step_by(threads);
            scope.spawn(move || share.find(fails))
        };
        Vec::from_iter((0..threads).map(spawn))
            .into_iter()
            .filter_map(|thread| thread.join().unwrap())
            .collect()
    });
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

pub fn draw_world(seed: u64, trace: bool) -> World {
    let mut world = World::new(seed, draw_setup(seed));
    world.trace = trace;
    world.log(format_args!("{:?} {:?}", world.setup.starter, world.promises.locations));
    let is_late = |world: &mut World| world.random.chance(0.1);
    world.hosts().for_each(|host| {
        if !is_late(&mut world) {
            world.boot(host)
        }
    });
    world
}
