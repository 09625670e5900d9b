//! Work that is moved though nothing has failed: off a slow host, or to even out the load.

use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::{HostId, Input};

use crate::world::{Setup, World};
use crate::{SECOND, hosts, under_way};

/// The share of its full speed at which the run commits, while `disturb` is called once a second.
fn speed(world: &mut World, seconds: u64, mut disturb: impl FnMut(&mut World, u64)) -> f64 {
    let before = world.promises.announced;
    for second in 0..seconds {
        disturb(world, second);
        world.run_for(SECOND);
    }
    (world.promises.announced - before).0 as f64 / (50 * seconds) as f64
}

#[test]
fn a_starved_host_or_one_with_a_slow_disk_is_left_out_within_seconds_even_if_it_leads() {
    for (slow, disk_delay) in [0, 2].into_iter().flat_map(|host| [0, 300, 100_000].map(|delay| (host, delay)))
    {
        let mut world = under_way(Setup::of(5));
        let machine = &mut world.machines[slow];
        (machine.is_starved, machine.disk_delay) = (disk_delay == 0, Duration::from_millis(disk_delay));
        let is_out = world.run_until(7 * SECOND, |world| world.working().len() == 4);
        assert!(is_out && !world.working().contains(&(slow as u32)), "host {slow}, {disk_delay} ms");
        assert_eq!((world.last_plan().moves, world.last_plan().recoveries), (1, 0));
        assert!(speed(&mut world, 120, |_, _| {}) > 0.85, "host {slow}, {disk_delay} ms");
    }
}

#[test]
fn a_host_that_keeps_pausing_is_left_out_even_if_it_leads() {
    for host in [HostId(0), HostId(3)] {
        let mut world = under_way(Setup::of(7));
        let pause = |world: &mut World, second: u64| {
            if second.is_multiple_of(6) {
                world.pause(host, 2 * SECOND)
            }
        };
        assert!(speed(&mut world, 120, pause) > 0.85);
    }
}

#[test]
fn a_host_that_has_fallen_silent_twice_is_tried_again_after_30_s_and_the_user_is_told() {
    let mut world = under_way(Setup::of(6));
    for _ in 0..2 {
        assert!(world.run_until(10 * SECOND, |world| world.working().len() == 6));
        world.run_for(SECOND);
        world.pause(HostId(3), 2 * SECOND);
        world.run_for(SECOND);
    }
    assert!(world.has_said("it keeps falling silent"));
    assert!(!world.run_until(29 * SECOND, |world| world.working().len() == 6));
    assert!(world.run_until(5 * SECOND, |world| world.working().len() == 6), "it is left out for too long");
    assert!(world.has_said("Retry"));
}

#[test]
fn commits_go_on_under_pauses_that_move_from_host_to_host() {
    for (disk_delay, least_speed) in [(Duration::ZERO, 0.4), (SECOND / 8, 0.15)] {
        let mut world = under_way(Setup { checkpoint_every: None, ..Setup::of(7) });
        world.machines.iter_mut().for_each(|machine| machine.disk_delay = disk_delay);
        let pause = |world: &mut World, second: u64| {
            assert!(world.now - world.promises.announced_at < 10 * SECOND);
            if second.is_multiple_of(2) {
                let host = HostId(world.random.below(7) as u32);
                world.pause(host, 3 * SECOND);
            }
        };
        let speed = speed(&mut world, 200, pause);
        assert!(speed > least_speed, "{speed}");
    }
}

#[test]
fn a_slow_host_of_three_still_keeps_copies_so_that_commits_go_on() {
    let mut world = under_way(Setup::of(3));
    world.machines[1].is_starved = true;
    world.run_for(4 * SECOND);
    assert!(world.working() == [0, 2] && world.commits_within(2 * SECOND));
}

#[test]
fn an_evicted_host_is_called_back_when_commits_need_it_and_tried_again_later() {
    let mut world = under_way(Setup::of(4));
    world.machines[1].is_starved = true;
    world.run_for(4 * SECOND);
    world.machines[1].is_starved = false;
    world.destroy(HostId(2));
    assert!(world.run_until(SECOND, |world| world.working() == [0, 3]) && world.commits_within(2 * SECOND));
    assert!(world.run_until(35 * SECOND, |world| world.working() == [0, 1, 3]));
}

#[test]
fn of_five_hosts_only_one_is_evicted_for_listing_its_disk_slowly() {
    for slow in [2, 3] {
        let mut world = World::new(1, Setup::of(5));
        world.machines[5 - slow..].iter_mut().for_each(|machine| machine.listing_delay = SECOND * 18 / 5);
        world.boot_all();
        world.run_for(28 * SECOND);
        assert!(world.working().len() >= 4 && world.commits_within(2 * SECOND), "{slow}");
        world.run_for(100 * SECOND);
        assert!(world.promises.plans.iter().all(|plan| plan.evicted.len() <= 1), "{slow}");
        assert!(world.promises.plans.len() < 10, "{slow}");
    }
}

#[test]
fn nobody_is_evicted_when_many_are_slow() {
    let mut world = under_way(Setup::of(5));
    for machine in &mut world.machines[..3] {
        (machine.is_starved, machine.disk_delay) = (true, SECOND);
    }
    world.run_for(30 * SECOND);
    assert_eq!(world.promises.plans.len(), 1);
}

#[test]
fn slowness_that_follows_the_work_around_does_not_keep_a_run_with_slow_checkpoints_from_ending() {
    let mut world = under_way(Setup { end: Time(600), ..Setup::of(4) });
    world.machines.iter_mut().for_each(|machine| machine.disk_delay = SECOND / 2);
    let has_ended = world.run_until(300 * SECOND, |world| {
        let first = world.working()[0] as usize;
        (0..4).for_each(|host| world.machines[host].is_starved = host == first);
        world.machines.iter().any(|machine| machine.disk.published.is_some())
    });
    assert!(has_ended);
}

#[test]
fn a_hot_spot_is_spread_over_the_hosts_in_one_move_which_outlives_the_leader() {
    let mut world = under_way(Setup::of(5));
    world.hot_spot = Some(0..100);
    world.run_for(5 * SECOND);
    world.crash(HostId(0));
    world.run_for(5 * SECOND);
    let plan = world.last_plan();
    assert_eq!((plan.moves, plan.recoveries), (1, 1));
    assert!(plan.partition(&world.layout).owners().lps_of(2)[0].end <= 100);
}

#[test]
fn neither_even_load_nor_a_hot_spot_that_cannot_be_divided_or_wanders_too_fast_moves_anything() {
    for (width, stride) in [(1000, 0), (1, 0), (20, 370)] {
        let mut world = under_way(Setup::of(4));
        for first in (0..60).map(|turn| turn * stride % 980) {
            world.hot_spot = Some(first..first + width);
            world.run_for(SECOND / 5);
        }
        assert_eq!(world.last_plan().moves, 0, "{width} LPs");
    }
}

#[test]
fn a_move_to_one_host_that_has_been_announced_is_made_however_its_epoch_ends() {
    let faults: [fn(&mut World, HostId); 3] = [
        World::crash,
        |world, host| world.pause(host, 2 * SECOND),
        |world, host| world.tell(host, Input::Leave),
    ];
    let working_after = |fault: fn(&mut World, HostId), host| {
        let mut world = World::new(1, Setup { checkpoint_every: Some(60 * SECOND), ..Setup::of(4) });
        world.has_thin_rounds = true;
        world.boot_all();
        // So much work is then unsaved that the move waits for a checkpoint.
        world.run_for(20 * SECOND);
        world.hot_spot = Some(0..1000);
        assert!(world.run_until(30 * SECOND, |world| world.has_said("Resize(1,")));
        let epochs = world.promises.plans.len();
        fault(&mut world, host);
        assert!(world.run_until(10 * SECOND, |world| world.promises.plans.len() > epochs));
        world.working().len()
    };
    assert_eq!(faults.map(|fault| hosts([2, 0]).map(|host| working_after(fault, host))), [[1, 1]; 3]);
}
