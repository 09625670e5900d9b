//! Runs the protocol on simulated machines, under faults drawn from a seed.
//!
//! Safety is checked all the time. Liveness is checked once the faults stop. To run more seeds, or
//! to replay one with a trace: `WARPSIM_SEEDS=0..1000000`, or `WARPSIM_SEEDS=17..18`.

mod damaged_records;
mod faults;
mod machine;
mod measurements;
mod promises;
mod slowness;
mod unevenness;
mod world;

use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{END, Runaway, World};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn no_faults_retract_a_commit_or_keep_the_run_from_ending() {
    for_each_seed(|world| {
        world.suffer(30 * SECOND);
        world.finish(200 * SECOND);
    });
}

#[test]
fn no_faults_keep_a_run_from_stopping_at_a_durable_commit() {
    for_each_seed(|world| {
        (world.until, world.runaway) = (Some(Time(world.random.below(200))), None);
        world.hosts().for_each(|host| world.crash(host));
        world.hosts().for_each(|host| world.boot(host));
        world.suffer(10 * SECOND);
        world.promises.has_stopped = false;
        world.heal_until(200 * SECOND, |world| world.promises.has_stopped);
    });
}

#[test]
fn nor_from_stopping_at_its_last_commit_when_it_is_already_past_the_time_to_stop_at() {
    for_each_seed(|world| {
        world.runaway = None;
        for until in [100, world.random.below(101)] {
            (world.until, world.promises.has_stopped) = (Some(Time(until)), false);
            world.hosts().for_each(|host| world.crash(host));
            world.hosts().for_each(|host| world.boot(host));
            if world.promises.announced > Time::ZERO {
                world.suffer(world.now + 10 * SECOND);
                world.promises.has_stopped = false;
            }
            world.heal_until(200 * SECOND, |world| world.promises.has_stopped);
        }
    });
}

fn for_each_seed(trial: fn(&mut World)) {
    let seeds = std::env::var("WARPSIM_SEEDS").unwrap_or("0..3000".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..100");
    let seeds: std::ops::Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let seeds = seeds.clone();
            scope.spawn(move || {
                for seed in seeds.clone().skip(thread).step_by(threads) {
                    let mut world = World::new(seed, 1 + seed as usize % 7);
                    world.trace = seeds.end - seeds.start == 1;
                    trial(&mut world);
                }
            });
        }
    });
}

/// A run that has announced its first commits.
fn under_way(hosts: usize) -> World {
    let mut world = World::new(1, hosts);
    world.run_for(3 * SECOND);
    assert!(world.promises.announced > Time::ZERO);
    world
}

fn commits_within(world: &mut World, wait: Duration) -> bool {
    world.run_for(SECOND / 2);
    let before = world.promises.announced;
    world.run_for(wait);
    world.promises.announced > before
}

#[test]
fn a_healthy_start_takes_one_epoch() {
    assert_eq!(under_way(100).promises.plans.len(), 1);
}

#[test]
fn survivors_need_one_epoch_to_replace_a_silent_leader() {
    let mut world = under_way(100);
    world.isolate(&[HostId(0)]);
    assert!(commits_within(&mut world, 3 * SECOND));
    assert_eq!(world.promises.plans.len(), 2);
}

#[test]
fn a_host_that_returns_with_an_empty_disk_takes_a_share_and_not_the_lead() {
    let mut world = under_way(5);
    world.crash(HostId(0));
    world.machines[0].disk = Default::default();
    world.run_for(2 * SECOND);
    world.boot(HostId(0));
    world.run_for(2 * SECOND);
    let plan = world.promises.plans.last().unwrap();
    assert_eq!((plan.members.len(), plan.quorate), (5, true));
    assert_ne!(plan.leader, HostId(0));
}

#[test]
fn a_wiped_host_does_not_make_a_stale_minority_a_quorum() {
    let mut world = under_way(5);
    world.isolate(&[HostId(3), HostId(4)]);
    assert!(commits_within(&mut world, 4 * SECOND));
    world.crash(HostId(2));
    world.machines[2].disk = Default::default();
    world.isolate(&[HostId(0), HostId(1)]);
    world.boot(HostId(2));
    assert!(!commits_within(&mut world, 15 * SECOND));
    world.finish(100 * SECOND);
}

#[test]
fn a_minority_that_a_restarted_host_joins_does_not_claim_to_resume() {
    let mut world = under_way(5);
    world.isolate(&[HostId(3), HostId(4)]);
    world.crash(HostId(3));
    assert!(commits_within(&mut world, 4 * SECOND));
    world.boot(HostId(3));
    world.run_for(12 * SECOND);
    let plan = world.promises.plans.last().unwrap();
    assert!(plan.members.len() == 2 && plan.start() < world.promises.announced);
    world.finish(100 * SECOND);
}

#[test]
fn commits_go_on_after_the_etcd_majority_is_destroyed() {
    let mut world = under_way(7);
    world.crash(HostId(5));
    world.crash(HostId(6));
    assert!(commits_within(&mut world, 3 * SECOND));
}

#[test]
fn a_lone_survivor_finishes_without_announcing() {
    let mut world = under_way(2);
    world.crash(HostId(0));
    assert!(!commits_within(&mut world, 100 * SECOND));
    assert!(world.machines[1].disk.published.is_some());
}

#[test]
fn a_host_that_restarts_after_the_others_have_finished_finishes_alone() {
    let mut world = under_way(4);
    world.crash(HostId(3));
    world.run_for(30 * SECOND);
    assert!(world.machines.iter().all(|machine| machine.process.is_none()));
    world.boot(HostId(3));
    assert!(!commits_within(&mut world, 60 * SECOND));
    assert!(world.machines[3].disk.published.is_some());
}

#[test]
fn a_lone_survivor_that_restarts_before_its_first_checkpoint_finishes_too() {
    let mut world = World::checkpointing_every(60 * SECOND, 2);
    world.run_for(3 * SECOND);
    world.hosts().for_each(|host| world.crash(host));
    assert!(world.machines[1].disk.parcels.is_empty());
    world.boot(HostId(1));
    world.run_for(60 * SECOND);
    assert!(world.machines[1].disk.published.is_some());
}

#[test]
#[should_panic(expected = "only 1 of the 2 hosts could be reached")]
fn a_host_that_has_never_reached_the_others_gives_up() {
    let mut world = World::new(1, 2);
    world.crash(HostId(0));
    world.run_for(130 * SECOND);
}

#[test]
fn a_host_that_went_on_alone_after_a_power_cut_does_not_silence_the_majority_that_follows() {
    let mut world = under_way(7);
    world.hosts().for_each(|host| world.crash(host));
    world.boot(HostId(0));
    world.run_for(33 * SECOND);
    assert_eq!(world.promises.plans.last().unwrap().members.len(), 1);
    (1..=5).for_each(|host| world.boot(HostId(host)));
    assert!(commits_within(&mut world, 10 * SECOND));
}

#[test]
fn nor_does_a_wiped_host_make_a_stale_minority_a_quorum_after_a_power_cut() {
    let mut world = under_way(5);
    world.isolate(&[HostId(3), HostId(4)]);
    assert!(commits_within(&mut world, 4 * SECOND));
    world.hosts().for_each(|host| world.crash(host));
    world.machines[2].disk = Default::default();
    world.isolate(&[]);
    (2..=4).for_each(|host| world.boot(HostId(host)));
    assert!(!commits_within(&mut world, 15 * SECOND));
    world.finish(100 * SECOND);
}

#[test]
fn after_a_power_cut_and_two_lost_disks_commits_wait_for_the_one_host_that_remembers() {
    let mut world = under_way(7);
    // Not three neighbours, who would take all copies of a parcel with them.
    world.isolate(&[HostId(2), HostId(4), HostId(6)]);
    assert!(commits_within(&mut world, 4 * SECOND));
    world.hosts().for_each(|host| world.crash(host));
    [3, 5].into_iter().for_each(|host| world.machines[host].disk = Default::default());
    world.isolate(&[]);
    (2..=6).for_each(|host| world.boot(HostId(host)));
    assert!(!commits_within(&mut world, 8 * SECOND));
    world.boot(HostId(1));
    assert!(commits_within(&mut world, 10 * SECOND));
}

#[test]
fn three_hosts_of_four_begin_the_work_and_announce_it_when_the_fourth_has_come() {
    let mut world = World::new(1, 4);
    world.crash(HostId(0));
    assert!(!commits_within(&mut world, 10 * SECOND));
    world.boot(HostId(0));
    assert!(commits_within(&mut world, 3 * SECOND));
    let plan = world.promises.plans.last().unwrap();
    assert!(plan.members.len() == 4 && plan.start() > Time(200));
}

#[test]
fn a_commit_of_three_hosts_outlives_any_two_of_their_disks() {
    for (moment, survivor) in (0..200).flat_map(|moment| [1, 2].map(|survivor| (moment, survivor))) {
        let mut world = under_way(3);
        world.run_for(SECOND / 200 * moment);
        world.crash(HostId(survivor));
        world.run_for(SECOND / 5);
        for host in (0..3).filter(|&host| host != survivor).map(HostId) {
            world.crash(host);
            world.machines[host.index()].disk = Default::default();
        }
        world.hosts().for_each(|host| world.boot(host));
        world.finish(100 * SECOND);
    }
}

/// Host 0 has missed the end, and starts again just as host 1 does.
fn with_latecomer() -> World {
    let mut world = under_way(4);
    world.crash(HostId(0));
    world.run_for(30 * SECOND);
    [0, 1].into_iter().for_each(|host| world.boot(HostId(host)));
    world
}

#[test]
fn a_latecomer_that_cannot_fetch_the_files_lets_its_informant_go_and_finishes_alone() {
    let mut world = with_latecomer();
    world.collecting_fails = true;
    world.run_for(5 * SECOND);
    assert!(world.machines[1].process.is_none() && world.machines[0].disk.published.is_none());
    world.run_for(60 * SECOND);
    assert!(world.machines[0].disk.published.is_some());
}

#[test]
fn a_host_that_has_the_files_waits_for_a_latecomer_that_is_cut_off_for_a_moment() {
    let mut world = with_latecomer();
    world.cuts.insert((HostId(1), HostId(0)));
    world.run_for(4 * SECOND);
    world.cuts.clear();
    world.run_for(SECOND);
    assert!(world.machines[0].disk.published.is_some());
}

#[test]
fn a_host_that_has_the_files_stays_up_while_a_latecomer_fetches_them() {
    let mut world = with_latecomer();
    world.collecting_time = 20 * SECOND;
    world.run_for(19 * SECOND);
    assert!(world.machines[1].process.is_some() && world.machines[0].disk.published.is_none());
    world.run_for(3 * SECOND);
    assert!(world.machines[1].process.is_none() && world.machines[0].disk.published.is_some());
}

#[test]
fn the_age_of_a_run_outlives_every_host_that_began_it() {
    let mut world = under_way(3);
    for host in world.hosts() {
        world.crash(host);
        world.boot(host);
        world.run_for(2 * SECOND);
    }
    let age = world.machines[2].process.as_ref().unwrap().node.age();
    assert!(world.now - SECOND < age && age <= world.now, "{age:?}");
}

#[test]
fn the_time_to_stop_at_is_committed_only_once_it_can_have_three_copies() {
    let mut world = World::new(1, 3);
    world.until = Some(Time(100));
    world.hosts().for_each(|host| world.crash(host));
    [0, 1].into_iter().for_each(|host| world.boot(HostId(host)));
    assert!(!commits_within(&mut world, 15 * SECOND));
    world.boot(HostId(2));
    world.run_for(5 * SECOND);
    assert_eq!(Some(world.promises.announced), world.until);
}

#[test]
fn two_hosts_of_three_keep_their_work_but_announce_it_only_when_the_third_is_back() {
    let mut world = under_way(3);
    world.crash(HostId(2));
    assert!(!commits_within(&mut world, 5 * SECOND));
    let announced = world.promises.announced;
    world.boot(HostId(2));
    assert!(commits_within(&mut world, 3 * SECOND));
    assert!(world.promises.plans.last().unwrap().start() > announced + Time(200));
}

#[test]
fn two_hosts_that_cannot_reach_each_other_do_not_stall_the_run() {
    let mut world = under_way(5);
    world.cuts.insert((HostId(2), HostId(3)));
    assert!(commits_within(&mut world, 10 * SECOND));
}

#[test]
fn failures_that_come_more_often_than_checkpoints_do_not_stop_the_run() {
    let mut world = World::checkpointing_every(5 * SECOND, 3);
    for _ in 0..5 {
        world.run_for(3 * SECOND);
        world.kill_worker(HostId(1));
    }
    assert!(world.promises.announced > Time::ZERO);
}

#[test]
fn a_host_that_answers_but_cannot_work_sits_out() {
    for disk_hangs in [true, false] {
        let mut world = under_way(4);
        world.machines[2].disk_hangs = disk_hangs;
        world.machines[2].cannot_start_workers = !disk_hangs;
        world.kill_worker(HostId(1));
        world.run_for(40 * SECOND);
        assert!(world.machines[0].disk.published.is_some());
    }
}

#[test]
fn a_runaway_ends_the_run_only_if_it_needs_no_speculation() {
    for real in [false, true] {
        let mut world = under_way(3);
        world.runaway = Some(Runaway { time: Time(END.0 / 2), real });
        world.finish(100 * SECOND);
        let disk = &world.machines[1].disk;
        assert_eq!((disk.has_named_runaway, disk.published.is_some()), (real, !real));
    }
}
