//! What failures cost, and where copies go.

use std::collections::BTreeSet;

use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::{Failure, HostId, Input};

use crate::machine::Sickness;
use crate::workers::Runaway;
use crate::world::{Setup, Starter, World};
use crate::{SECOND, under_way};

#[test]
fn a_healthy_start_takes_one_epoch_and_so_does_replacing_a_silent_leader() {
    let mut world = under_way(Setup::of(7));
    assert_eq!(world.promises.plans.len(), 1);
    world.pause(HostId(0), 60 * SECOND);
    assert!(world.run_until(SECOND, |world| world.promises.plans.len() == 2));
    assert!(world.commits_within(2 * SECOND));
    assert_eq!((world.promises.plans.len(), world.working().len()), (2, 6));
}

#[test]
fn a_leader_that_was_cut_off_finds_what_the_others_have_put_in_the_store_meanwhile() {
    let mut world = under_way(Setup { has_store: true, keeps_checkpoints: true, ..Setup::of(5) });
    world.cut_off(&[HostId(0)]);
    assert!(world.commits_within(5 * SECOND));
    world.run_for(2 * SECOND);
    // They start again, so they follow it.
    (1..5).for_each(|host| world.crash(HostId(host)));
    world.heal();
    assert!(world.commits_within(20 * SECOND));
    assert!(world.promises.plans.iter().all(|plan| plan.lost().is_none()), "it computes a commit again");
}

#[test]
fn a_spare_gets_no_work_until_it_stands_in_for_a_host_that_fails() {
    let mut world = under_way(Setup { most_working: 4, ..Setup::of(7) });
    world.run_for(20 * SECOND);
    assert_eq!((world.promises.plans.len(), world.working()), (1, vec![0, 1, 2, 3]));
    assert!(world.has_said("4 of the 7 hosts get work"));
    world.destroy(HostId(2));
    assert!(world.commits_within(4 * SECOND) && world.commits_within(4 * SECOND));
    world.boot(HostId(2));
    world.run_for(20 * SECOND);
    assert_eq!((world.promises.plans.len(), world.working()), (2, vec![0, 1, 3, 4]));
}

#[test]
fn a_spare_that_was_silent_for_a_moment_is_still_counted_as_one() {
    let mut world = under_way(Setup { most_working: 4, ..Setup::of(7) });
    world.pause(HostId(6), SECOND);
    world.run_for(5 * SECOND);
    let plan = world.last_plan();

    assert_eq!(
        world.process(plan.leader).unwrap().node.idle_hosts(&plan),
        [4, 5, 6].map(|host| (HostId(host), false))
    );
}

#[test]
fn the_leader_counts_the_processor_time_of_spares_and_of_lost_hosts_once() {
    let mut world = under_way(Setup { most_working: 4, ..Setup::of(7) });
    for used in [SECOND / 2, SECOND] {
        world.hosts().for_each(|host| {
            world.tell(host, warpsim_recovery::Input::ProcessorTime { used, waited: Default::default() })
        });
        world.run_for(SECOND);
    }
    world.crash(HostId(1));
    world.boot(HostId(1));
    world.run_for(10 * SECOND);
    let plan = world.last_plan();
    // Those that work send theirs with their results, but host 1 knows nothing of its first process.
    let expected = SECOND * (3 + u32::from(world.working().contains(&1)));
    assert_eq!(world.process(plan.leader).unwrap().node.used_without_work(&plan), expected);
}

#[test]
fn a_new_leader_counts_the_processor_time_of_the_one_that_was_killed() {
    let mut world = under_way(Setup::of(5));
    let killed = world.last_plan().leader;
    world.tell(killed, warpsim_recovery::Input::ProcessorTime { used: SECOND, waited: Default::default() });
    world.run_for(SECOND);
    world.crash(killed);
    world.run_for(10 * SECOND);
    let plan = world.last_plan();
    assert_eq!(world.process(plan.leader).unwrap().node.used_without_work(&plan), SECOND);
}

/// A run that stops at `--until` writes `run.json` when its leader has finished already.
#[test]
fn processor_time_is_counted_once_when_the_run_stops_at_until() {
    let mut world = under_way(Setup { most_working: 4, until: Some(Time(2000)), ..Setup::of(7) });
    world.pause(HostId(6), SECOND);
    assert!(world.run_until(120 * SECOND, |world| world.promises.has_stopped));
    let plan = world.last_plan();
    assert_eq!(
        world.process(plan.leader).unwrap().node.idle_hosts(&plan),
        [4, 5, 6].map(|host| (HostId(host), false))
    );
}

#[test]
fn a_host_that_returns_with_an_empty_disk_takes_a_share_and_not_the_lead() {
    let mut world = under_way(Setup::of(4));
    world.destroy(HostId(0));
    world.run_for(3 * SECOND);
    world.boot(HostId(0));
    world.run_for(3 * SECOND);
    assert!(world.working().len() == 4 && world.last_plan().leader != HostId(0));
}

/// With an etcd any three hosts can commit, and otherwise it takes most.
#[test]
fn a_run_publishes_whichever_rack_of_three_is_lost_with_its_disks() {
    for racks in [vec![0, 0, 0, 1, 1, 1, 2, 2, 2], vec![0, 1, 2, 0, 1, 2], vec![0, 0, 0, 0, 0, 0, 1, 1, 2]] {
        let ways = [(Starter::Hand, false), (Starter::Launcher, false), (Starter::Launcher, true)];
        for (lost, (starter, has_site_etcd)) in (0..3).flat_map(|rack| ways.map(|way| (rack, way))) {
            let setup =
                Setup { racks: racks.clone(), starter, has_site_etcd, end: Time(1000), ..Setup::of(0) };
            let mut world = under_way(setup);
            let committed = world.promises.announced;
            let (gone, left): (Vec<_>, Vec<_>) = world.hosts().partition(|host| racks[host.index()] == lost);
            gone.iter().for_each(|&host| world.destroy(host));
            let may_commit = has_site_etcd || left.len() > gone.len();
            assert_eq!(world.commits_within(13 * SECOND), may_commit, "rack {lost} of {racks:?}");
            assert!(may_commit || world.has_said("commits need most of the hosts"));
            assert!(world.publishes_within(30 * SECOND, left[0]));
            assert!(world.promises.plans[1..].iter().all(|plan| plan.start() >= committed));
        }
    }
}

#[test]
fn a_step_that_takes_seconds_is_named_with_the_hosts_that_it_waits_for() {
    let mut world = under_way(Setup::of(3));
    world.machines.iter_mut().for_each(|machine| machine.disk_delay = 20 * SECOND);
    world.run_for(7 * SECOND);
    assert!(
        world.has_said("waiting for host 0, host 1, host 2 to") && world.has_said("disk of host 1 does not")
    );
    assert_eq!(world.promises.plans.len(), 1);
}

#[test]
fn workers_that_crash_on_every_host_end_the_run() {
    for count in [1, 2, 3, 9] {
        let mut world = World::new(1, Setup::of(count));
        world.machines.iter_mut().for_each(|machine| machine.sickness = Some(Sickness::WorkersCrash));
        world.boot_all();
        world.run_for(10 * SECOND);
        assert!(world.failures.len() == count && world.has_said("times running"), "{count} hosts");
    }
}

#[test]
fn without_racks_copies_are_spread_evenly_and_not_on_neighbours() {
    for count in [6, 7, 8, 16] {
        let plan = under_way(Setup::of(count)).last_plan();
        for member in &plan.members {
            let holders =
                BTreeSet::from_iter(member.replicas.iter().chain([&member.host]).map(|host| host.index()));
            assert!(holders.len() == 3 && holders.iter().all(|at| !holders.contains(&((at + 1) % count))));
            assert_eq!(plan.members.iter().filter(|other| other.replicas.contains(&member.host)).count(), 2);
        }
    }
}

#[test]
fn two_hosts_of_three_keep_their_work_but_announce_it_only_when_the_third_is_back() {
    let mut world = under_way(Setup::of(3));
    world.crash(HostId(2));
    let before = world.promises.announced;
    assert!(!world.commits_within(10 * SECOND) && world.has_said("three machines"));
    world.boot(HostId(2));
    assert!(world.commits_within(4 * SECOND) && world.promises.announced > before + Time(400));
}

#[test]
fn two_hosts_that_cannot_reach_each_other_do_not_stall_the_run() {
    for pair in [(HostId(1), HostId(2)), (HostId(0), HostId(2))] {
        let mut world = under_way(Setup::of(4));
        world.cuts.insert(pair);
        world.run_for(10 * SECOND);
        let before = world.promises.announced;
        world.run_for(100 * SECOND);
        assert!(world.promises.announced > before + Time(3500));
    }
}

/// The host reports that a link has broken, which ends the epoch.
fn break_link(world: &mut World, host: u32, peer: u32) {
    let epoch = world.last_plan().epoch;
    world.tell(HostId(host), Input::Failed(epoch, Failure::Unreachable(HostId(peer))));
    assert!(world.run_until(SECOND, |world| world.last_plan().epoch != epoch));
}

#[test]
fn a_host_that_breaks_a_link_by_falling_silent_is_not_evicted_for_that_one_failure() {
    let mut world = under_way(Setup::of(4));
    world.pause(HostId(2), 2 * SECOND);
    break_link(&mut world, 1, 2);
    assert_eq!(world.working(), [0, 1, 3]);
    assert!(world.run_until(8 * SECOND, |world| world.working() == [0, 1, 2, 3]));
}

#[test]
fn a_host_that_commits_need_is_not_quarantined_after_two_failures() {
    let mut world = under_way(Setup::of(3));
    break_link(&mut world, 1, 2);
    world.run_for(SECOND / 5);
    break_link(&mut world, 0, 1);
    assert!(world.working() == [0, 1, 2] && world.commits_within(3 * SECOND));
}

#[test]
fn a_run_of_three_ends_although_one_host_cannot_work_or_cannot_reach_another() {
    for is_cut in [false, true] {
        let mut world = under_way(Setup { end: Time(1000), ..Setup::of(3) });
        world.cuts.extend(is_cut.then_some((HostId(1), HostId(2))));
        world.machines[2].sickness = (!is_cut).then_some(Sickness::WorkersCrash);
        world.kill_worker(HostId(1));
        assert!(world.publishes_within(60 * SECOND, HostId(0)));
    }
}

#[test]
fn a_host_that_answers_but_cannot_work_is_left_out() {
    let mut world = under_way(Setup::of(4));
    world.machines[2].sickness = Some(Sickness::WorkersCrash);
    world.kill_worker(HostId(1));
    assert!(world.commits_within(3 * SECOND));
    assert_eq!(world.working(), [0, 1, 3]);
}

#[test]
fn failures_that_come_more_often_than_checkpoints_do_not_stop_the_run() {
    let mut world = under_way(Setup { checkpoint_every: Some(2 * SECOND), ..Setup::of(3) });
    let before = world.promises.announced;
    for _ in 0..10 {
        world.kill_worker(HostId(1));
        world.run_for(3 * SECOND / 2);
    }
    assert!(world.promises.announced > before + Time(200));
}

#[test]
fn a_machine_that_is_replaced_every_five_seconds_leaves_more_than_half_of_the_speed() {
    let mut world = under_way(Setup { checkpoint_every: None, ..Setup::of(8) });
    let before = world.promises.announced;
    for host in (0..24).map(|turn| HostId(turn * 3 % 8)) {
        world.pause(host, SECOND);
        world.run_for(SECOND);
        world.destroy(host);
        world.boot(host);
        world.run_for(4 * SECOND);
    }
    assert!(world.promises.announced > before + Time(3600), "{}", world.promises.announced);
}

#[test]
fn a_cluster_soon_checkpoints_as_rarely_as_a_lone_host_until_something_fails() {
    let mut world = World::new(1, Setup { checkpoint_every: None, end: Time::MAX, ..Setup::of(3) });
    world.checkpoint_cost = SECOND / 10;
    world.boot_all();
    let commits_in = |world: &mut World, seconds: u32| {
        let before = world.promises.records.len();
        world.run_for(seconds * SECOND);
        world.promises.records.len() - before
    };
    assert_eq!([2, 8, 20].map(|seconds| commits_in(&mut world, seconds)), [1, 1, 2]);
    world.kill_worker(HostId(1));
    assert!((14..=16).contains(&commits_in(&mut world, 20)));
}

#[test]
fn the_interval_between_checkpoints_follows_their_cost_up_to_a_minute() {
    for (cost, seconds, commits) in
        [(SECOND / 100, 20, 19..=19), (SECOND, 30, 2..=2), (9 * SECOND, 125, 3..=3)]
    {
        let mut world = World::new(1, Setup { checkpoint_every: None, ..Setup::of(3) });
        world.checkpoint_cost = cost;
        world.boot_all();
        world.run_for(seconds * SECOND);
        assert!(commits.contains(&world.promises.records.len()), "{}", world.promises.records.len());
    }
}

/// The intervals between checkpoints that cost this much, after a worker has been killed four times at this period.
fn intervals_after_failures(setup: Setup, cost: Duration, period: Duration) -> Vec<Duration> {
    let mut world = World::new(1, Setup { end: Time::MAX, ..setup });
    world.checkpoint_cost = cost;
    world.boot_all();
    for _ in 0..4 {
        world.run_for(period);
        world.kill_worker(HostId(0));
    }
    let next_interval = |_| {
        let (since, records) = (world.now, world.promises.records.len());
        assert!(world.run_until(100 * SECOND, |world| world.promises.records.len() > records));
        world.now - since
    };
    (0..2).map(next_interval).collect()
}

#[test]
fn frequent_failures_bring_checkpoints_at_youngs_interval_unless_the_user_has_set_one() {
    for (hosts, every, period, expected) in
        [(5, None, 16, 4), (1, None, 120, 11), (5, Some(9 * SECOND), 16, 9)]
    {
        let setup = Setup { checkpoint_every: every, ..Setup::of(hosts) };
        let intervals = intervals_after_failures(setup, SECOND / 2, period * SECOND);
        assert_eq!((intervals[1] + SECOND / 2).as_secs(), expected, "{hosts} hosts");
    }
}

#[test]
fn frequent_losses_take_returning_hosts_in_without_a_move_and_the_last_still_gets_work() {
    let mut world = World::new(1, Setup { checkpoint_every: None, end: Time::MAX, ..Setup::of(8) });
    world.checkpoint_cost = SECOND / 2;
    world.boot_all();
    for host in (1..6).map(HostId) {
        world.run_for(6 * SECOND);
        world.destroy(host);
        world.run_for(2 * SECOND);
        assert_eq!((world.working().len(), world.last_plan().moves), (7, 0));
        world.boot(host);
    }
    assert!(world.run_until(10 * SECOND, |world| world.working().len() == 8));
}

#[test]
fn failures_that_come_faster_than_the_best_interval_do_not_stop_commits() {
    let mut world = World::new(1, Setup { checkpoint_every: None, end: Time::MAX, ..Setup::of(1) });
    world.checkpoint_cost = 10 * SECOND;
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    let before = world.promises.announced;
    for _ in 0..3 {
        world.kill_worker(HostId(0));
        world.run_for(SECOND);
    }
    assert!(world.promises.announced > before);
}

#[test]
fn commits_are_announced_again_only_past_the_last_damaged_record() {
    let mut world = under_way(Setup::of(1));
    world.run_for(5 * SECOND);
    world.cut_power();
    world.damage_records(100);
    world.boot_all();
    assert!(world.commits_within(10 * SECOND) && world.last_plan().lost().is_some());
}

#[test]
fn a_runaway_handler_ends_the_run_only_if_it_needs_no_speculation() {
    for is_real in [false, true] {
        let mut world = under_way(Setup { end: Time(400), ..Setup::of(3) });
        world.runaway = Some(Runaway { time: Time(200), is_real });
        assert_eq!(world.publishes_within(20 * SECOND, HostId(0)), !is_real);
        assert_eq!(world.has_said("it ran away"), is_real);
    }
}

/// Ten hosts, of which each has lost this percentage of its time to other VMs.
fn among_contended_hosts(most_working: usize, stolen: [u32; 10]) -> World {
    let mut world = World::new(1, Setup { most_working, ..Setup::of(10) });
    world.machines.iter_mut().zip(stolen).for_each(|(machine, stolen)| machine.stolen = stolen);
    world.boot_all();
    world.run_for(20 * SECOND);
    world
}

#[test]
fn the_hosts_that_lose_most_time_to_other_vms_are_the_spares() {
    let world = among_contended_hosts(4, [0, 9, 1, 5, 30, 0, 2, 1, 0, 0]);
    assert_eq!(world.working(), [0, 2, 5, 6]);
}

#[test]
fn a_few_hosts_that_lose_far_more_time_than_the_rest_only_stand_in_for_others() {
    let mut world = among_contended_hosts(usize::MAX, [0, 9, 1, 25, 1, 0, 12, 1, 0, 2]);
    assert_eq!((world.promises.plans.len(), world.working()), (1, vec![0, 1, 2, 4, 5, 7, 8, 9]));
    assert!(world.has_said("8 of the 10 hosts get work, since the others lose"));
    world.destroy(HostId(2));
    assert!(world.commits_within(4 * SECOND) && world.commits_within(4 * SECOND));
    assert_eq!(world.working(), [0, 1, 4, 5, 6, 7, 8, 9]);
}

#[test]
fn all_hosts_work_where_all_lose_time_to_other_vms() {
    assert_eq!(among_contended_hosts(usize::MAX, [8, 9, 12, 25, 11, 10, 12, 30, 7, 20]).working().len(), 10);
}

#[test]
fn a_run_with_enough_workers_goes_back_to_its_lost_checkpoint_when_the_holders_return() {
    let mut world = under_way(Setup { most_working: 1, ..Setup::of(7) });
    world.run_for(100 * SECOND);
    let writer = world.last_plan().working().next().unwrap().clone();
    world.cut_off(&[&[writer.host][..], &writer.replicas].concat());
    world.run_for(SECOND);
    [writer.host].iter().chain(&writer.replicas).for_each(|&host| world.crash(host));
    assert!(world.run_until(10 * SECOND, |world| world.last_plan().lost().is_some()));
    world.run_for(5 * SECOND);
    world.heal();
    world.boot_all();
    assert!(world.commits_within(15 * SECOND));
}

#[test]
fn a_run_goes_back_to_its_lost_checkpoint_though_the_holder_lists_its_disk_slowly() {
    for most_working in [1, 2] {
        let mut world = under_way(Setup { most_working, end: Time(1 << 40), ..Setup::of(7) });
        world.run_for(300 * SECOND);
        let writer = world.last_plan().working().last().unwrap().clone();
        world.cut_off(&[&[writer.host][..], &writer.replicas].concat());
        world.run_for(SECOND);
        [writer.host].iter().chain(&writer.replicas).for_each(|&host| world.crash(host));
        assert!(world.run_until(10 * SECOND, |world| world.last_plan().lost().is_some()));
        world.run_for(5 * SECOND);
        let returning = *writer.replicas.iter().max().unwrap();
        world.machines[returning.index()].listing_delay = 8 * SECOND;
        world.cuts.clear();
        world.boot(returning);
        // The others fail as it lists its disk.
        world.run_for(SECOND);
        world.kill_worker(world.last_plan().working().next().unwrap().host);
        assert!(world.run_until(28 * SECOND, |world| world.last_plan().lost().is_none()), "{most_working}");
    }
}
