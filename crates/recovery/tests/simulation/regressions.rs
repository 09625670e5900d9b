//! Rare meetings of faults, each of which has once shown a bug or pins down a limit of the protocol.

use warpsim_model::Time;
use warpsim_recovery::{Action, HostId, Input};

use crate::random::keep_running;
use crate::world::{Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

fn short(hosts: usize) -> Setup {
    Setup { end: Time(1000), ..Setup::of(hosts) }
}

fn finish(mut world: World) {
    world.heal();
    let is_published = |world: &World| world.machines.iter().all(|machine| machine.disk.published.is_some());
    assert!(keep_running(&mut world, is_published));
}

/// Whether a commit is announced in this time, other than one that was already on its way.
fn commits_afresh(world: &mut World, seconds: u32) -> bool {
    world.run_for(SECOND / 2);
    world.commits_within(seconds * SECOND)
}

/// A run in which these hosts have missed the last commits.
fn leaving_behind(starter: Starter, count: usize, behind: &[HostId]) -> World {
    let mut world = under_way(Setup { starter, ..short(count) });
    world.cut_off(behind);
    assert!(commits_afresh(&mut world, 4));
    world
}

#[test]
fn a_hundred_hosts_need_one_epoch_to_start_and_one_to_replace_a_silent_leader() {
    let mut world = under_way(short(100));
    assert_eq!(world.promises.plans.len(), 1);
    world.cut_off(&hosts([0]));
    assert!(commits_afresh(&mut world, 3));
    assert_eq!(world.promises.plans.len(), 2);
}

#[test]
fn a_slow_host_of_a_hundred_is_left_out_in_one_epoch_and_still_gets_the_result() {
    for slow in hosts([0, 57]) {
        let mut world = under_way(short(100));
        world.machines[slow.index()].is_starved = true;
        world.run_for(SECOND * 3 / 2);
        let plan = world.last_plan();
        assert_eq!((plan.members.len(), plan.moves, plan.recoveries), (99, 1, 0));
        assert!(plan.evicted == [slow] && commits_afresh(&mut world, 2));
        world.run_for(20 * SECOND);
        assert_eq!(world.promises.plans.len(), 2);
        assert!(world.machines.iter().all(|machine| machine.disk.published.is_some()));
    }
}

#[test]
fn a_wiped_host_and_two_that_missed_commits_announce_nothing_unless_they_have_a_launcher() {
    for starter in Starter::ALL {
        let mut world = leaving_behind(starter, 5, &hosts([3, 4]));
        world.destroy(HostId(2));
        world.cuts.clear();
        world.cut_off(&hosts([0, 1]));
        world.boot(HostId(2));
        // A launcher that has been running all along knows the last commit.
        assert_eq!(commits_afresh(&mut world, 15), starter != Starter::Hand);
        finish(world);
    }
}

#[test]
fn a_minority_that_a_restarted_host_joins_does_not_claim_to_resume() {
    for starter in Starter::ALL {
        let mut world = leaving_behind(starter, 5, &hosts([3, 4]));
        world.crash(HostId(3));
        world.boot(HostId(3));
        world.run_for(12 * SECOND);
        let plan = world.last_plan();
        assert!(plan.members.len() == 2 && plan.start() < world.promises.announced);
        finish(world);
    }
}

#[test]
fn two_old_or_empty_disks_and_a_power_cut_take_no_commit_back() {
    for (count, are_old) in [4, 5, 6, 7].into_iter().flat_map(|count| [(count, false), (count, true)]) {
        for first in 0..count {
            let mut world = under_way(short(count));
            world.run_for(2 * SECOND);
            let order = Vec::from_iter((0..count).map(|at| HostId(((first + at) % count) as u32)));
            let (behind, witnesses) = order.split_at((count - 1) / 2);
            let old_disks =
                Vec::from_iter(witnesses.iter().map(|at| world.machines[at.index()].disk.clone()));
            world.cut_off(behind);
            commits_afresh(&mut world, 4);
            world.commits_within(2 * SECOND);
            world.cut_power();
            world.cuts.clear();
            for (host, old_disk) in witnesses.iter().zip(old_disks).take(2) {
                world.machines[host.index()].disk = if are_old { old_disk } else { Default::default() };
            }
            order[..behind.len() + 2].iter().for_each(|&host| world.boot(host));
            world.run_for(15 * SECOND);
            finish(world);
        }
    }
}

#[test]
fn a_commit_of_three_hosts_outlives_any_two_of_their_disks() {
    for (moment, survivor) in (0..50).flat_map(|moment| hosts([0, 1, 2]).map(|survivor| (moment, survivor))) {
        let mut world = under_way(short(3));
        world.run_for(SECOND / 50 * moment);
        world.crash(survivor);
        world.run_for(SECOND / 5);
        world.hosts().filter(|&host| host != survivor).for_each(|host| world.destroy(host));
        finish(world);
    }
}

#[test]
fn a_host_that_went_on_alone_after_a_power_cut_does_not_silence_the_majority_that_follows() {
    let mut world = under_way(Setup::of(7));
    world.cut_power();
    world.boot(HostId(0));
    world.run_for(33 * SECOND);
    assert_eq!(world.working(), [0]);
    (1..=5).for_each(|host| world.boot(HostId(host)));
    assert!(commits_afresh(&mut world, 10));
}

#[test]
fn three_hosts_of_four_begin_the_work_and_announce_it_when_the_fourth_has_come() {
    for starter in Starter::ALL {
        let mut world = World::new(1, Setup { starter, ..short(4) });
        (1..4).for_each(|host| world.boot(HostId(host)));
        assert!(!commits_afresh(&mut world, 10));
        world.boot(HostId(0));
        assert!(commits_afresh(&mut world, 3));
        assert!(world.run_until(3 * SECOND, |world| world.working().len() == 4));
        assert!(world.last_plan().start() > Time(200));
    }
}

#[test]
fn a_host_that_restarts_after_the_others_have_finished_finishes_alone() {
    let mut world = under_way(short(4));
    world.crash(HostId(3));
    world.run_for(30 * SECOND);
    assert!(world.machines.iter().all(|machine| machine.process.is_none()));
    world.boot(HostId(3));
    assert!(!commits_afresh(&mut world, 60) && world.machines[3].disk.published.is_some());
}

#[test]
fn a_lone_survivor_that_restarts_before_its_first_checkpoint_finishes_too() {
    let mut world = World::new(1, Setup { checkpoint_every: Some(60 * SECOND), ..short(2) });
    world.boot_all();
    world.run_for(3 * SECOND);
    world.cut_power();
    assert!(world.machines[1].disk.files.is_empty());
    world.boot(HostId(1));
    assert!(world.publishes_within(60 * SECOND, HostId(1)));
}

#[test]
fn a_host_that_has_the_files_waits_for_a_latecomer_that_is_cut_off_for_a_moment() {
    let mut world = under_way(short(4));
    world.crash(HostId(0));
    world.run_for(30 * SECOND);
    hosts([0, 1]).into_iter().for_each(|host| world.boot(host));
    world.one_way_cuts.insert((HostId(1), HostId(0)));
    world.run_for(4 * SECOND);
    world.one_way_cuts.clear();
    assert!(world.publishes_within(SECOND, HostId(0)));
}

#[test]
fn a_host_that_another_cannot_hear_does_not_stall_the_run() {
    for (from, to) in [(2, 3), (0, 3), (3, 0)] {
        let mut world = under_way(Setup::of(5));
        world.one_way_cuts.insert((HostId(from), HostId(to)));
        for _ in 0..5 {
            assert!(commits_afresh(&mut world, 10), "from {from} to {to}");
        }
    }
}

#[test]
fn the_time_to_stop_at_is_committed_only_once_it_can_have_three_copies() {
    let mut world = World::new(1, Setup { until: Some(Time(100)), ..short(3) });
    hosts([0, 1]).into_iter().for_each(|host| world.boot(host));
    assert!(!commits_afresh(&mut world, 15));
    world.boot(HostId(2));
    world.run_for(5 * SECOND);
    assert_eq!(Some(world.promises.announced), world.setup.until);
}

#[test]
fn a_wiped_host_that_has_caught_up_remembers_the_time_of_a_damaged_record() {
    for starter in Starter::ALL {
        let mut world = leaving_behind(starter, 5, &hosts([3, 4]));
        world.run_for(8 * SECOND);
        world.cut_power();
        world.damage_records(usize::MAX);
        world.destroy(HostId(2));
        world.heal();
        world.run_for(SECOND);
        world.cut_off(&hosts([0, 1]));
        assert!(commits_afresh(&mut world, 15));
    }
}

#[test]
fn a_run_that_is_to_stop_at_or_before_a_damaged_record_stops_at_its_time() {
    for (short_by, damaged) in [(0, usize::MAX), (1, usize::MAX), (100, 1)] {
        let mut world = under_way(short(1));
        world.run_for(2 * SECOND);
        world.cut_power();
        world.damage_records(damaged);
        world.setup.until = Some(world.promises.announced - Time(short_by));
        world.boot_all();
        world.run_for(10 * SECOND);
        let machine = &world.machines[0];
        assert!(world.promises.has_stopped && machine.process.is_none() && machine.disk.published.is_none());
    }
}

#[test]
fn a_move_does_a_little_work_again_and_saves_a_lot_first() {
    for (healthy, is_saved) in [(0, false), (10, true)] {
        let mut world = World::new(1, Setup { checkpoint_every: Some(60 * SECOND), ..short(5) });
        world.boot_all();
        world.run_for(healthy * SECOND);
        world.machines[2].is_starved = true;
        world.run_for(3 * SECOND);
        assert_eq!((world.working().len(), world.last_plan().start() > Time(400)), (4, is_saved));
    }
}

#[test]
fn a_message_that_was_overtaken_is_dropped_even_after_one_from_its_senders_former_life() {
    let mut world = World::new(1, short(2));
    let mut step = |host, input| {
        world.boot(host);
        let node = &mut world.process(host).unwrap().node;
        node.handle(SECOND, input);
        let actions = Vec::from_iter(std::iter::from_fn(|| node.poll_action()));
        if host == HostId(0) {
            world.crash(host);
        }
        actions
    };
    let [former, current] = [(); 2].map(|()| {
        let sent = step(HostId(0), Input::Tick).into_iter().find_map(|action| match action {
            Action::Send(_, heartbeat) => Some(Input::Message(HostId(0), heartbeat)),
            _ => None,
        });
        sent.unwrap()
    });
    let is_obeyed = [current.clone(), former, current]
        .map(|input| step(HostId(1), input).iter().any(|action| matches!(action, Action::ListDisk(_))));
    assert_eq!(is_obeyed, [true, true, false]);
}
