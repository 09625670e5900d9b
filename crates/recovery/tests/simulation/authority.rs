//! etcd decides what is announced; and how the run's own etcd is kept and founded anew.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{Setup, World};
use crate::{SECOND, hosts, under_way};

/// How many etcds the run has founded.
fn generation(world: &World) -> u32 {
    world
        .machines
        .iter()
        .filter_map(|machine| {
            Some(
                machine
                    .disk
                    .memory
                    .etcd(world.hosts_file().id)
                    .filter(|etcd| !etcd.voters.is_empty())?
                    .generation,
            )
        })
        .max()
        .unwrap_or(0)
}

#[test]
fn while_etcd_is_down_nothing_is_announced_the_run_says_why_and_no_work_is_lost() {
    for has_site_etcd in [false, true] {
        let mut world = under_way(Setup { has_site_etcd, ..Setup::of(5) });
        world.is_etcd_down = true;
        world.run_for(SECOND);
        let before = world.promises.announced;
        assert!(!world.commits_within(20 * SECOND) && world.has_said("until etcd answers"));
        world.crash(HostId(0));
        assert!(!world.commits_within(10 * SECOND));
        world.is_etcd_down = false;
        assert!(world.commits_within(6 * SECOND));
        assert!(
            world.promises.announced > before + Time(1300) && generation(&world) == u32::from(!has_site_etcd)
        );
    }
}

#[test]
fn the_time_to_stop_at_is_not_committed_without_etcd() {
    let mut world = World::new(1, Setup { has_site_etcd: true, until: Some(Time(50)), ..Setup::of(3) });
    world.is_etcd_down = true;
    world.boot_all();
    world.run_for(70 * SECOND);
    assert!(!world.promises.has_stopped && world.has_said("can't commit it, because etcd does not answer"));
}

#[test]
fn an_etcd_that_is_slow_to_start_only_delays_commits() {
    for (until, seconds) in [(None, 45), (None, 400), (Some(Time(50)), 45), (Some(Time(50)), 200)] {
        let mut world = World::new(1, Setup { until, end: Time(1 << 40), ..Setup::of(3) });
        world.etcd_start = seconds * SECOND;
        world.boot_all();
        assert!(world.commits_within(4 * seconds * SECOND), "{seconds} s, until {until:?}");
        assert_eq!(world.failures, [""; 0]);
    }
}

#[test]
fn an_etcd_that_never_starts_is_not_awaited_for_ever_at_the_time_to_stop_at() {
    let mut world = World::new(1, Setup { until: Some(Time(50)), ..Setup::of(3) });
    world.etcd_start = Duration::from_secs(1 << 20);
    world.boot_all();
    assert!(
        world
            .run_until(920 * SECOND, |world| world.has_said("can't commit it, because etcd does not answer"))
    );
}

#[test]
fn members_that_are_lost_one_after_another_are_replaced_in_the_same_etcd() {
    let mut world = under_way(Setup::of(9));
    for _ in 0..4 {
        world.destroy(world.etcd_hosts()[0]);
        world.run_for(7 * SECOND);
        assert!(world.commits_within(2 * SECOND) && world.etcd_hosts().len() == 5);
    }
    assert_eq!(generation(&world), 1);
}

#[test]
fn a_member_that_returns_to_a_running_etcd_never_votes_with_its_old_data() {
    let mut world = under_way(Setup::of(3));
    let member = |world: &World| world.machines[1].disk.etcd_member.as_ref().unwrap().member;
    let old = member(&world);
    world.crash(HostId(1));
    world.boot(HostId(1));
    assert!(world.run_until(3 * SECOND, |world| world.etcd_hosts().len() == 3));
    assert_ne!(member(&world), old);
}

#[test]
fn members_spread_over_the_racks_again_when_one_comes_back() {
    let mut world = under_way(Setup { racks: vec![0, 0, 0, 1, 1, 1, 2, 2, 2], ..Setup::of(9) });
    let in_first_rack = |world: &World| world.etcd_hosts().iter().filter(|host| host.0 < 3).count();
    hosts([0, 1, 2]).into_iter().for_each(|host| world.destroy(host));
    world.run_for(10 * SECOND);
    assert_eq!((world.etcd_hosts().len(), in_first_rack(&world)), (5, 0));
    world.boot_all();
    world.run_for(5 * SECOND);
    let racks = Vec::from_iter(world.etcd_hosts().iter().map(|host| host.0 / 3));
    assert!(
        racks.len() == 5 && racks.windows(3).all(|three| BTreeSet::from_iter(three).len() > 1),
        "{racks:?}"
    );
}

#[test]
fn after_a_power_cut_one_new_etcd_takes_over_though_a_machine_stays_away() {
    let mut world = under_way(Setup::of(6));
    let away = world.etcd_hosts()[0];
    world.cut_power();
    world.hosts().filter(|&host| host != away).for_each(|host| world.boot(host));
    assert!(world.commits_within(8 * SECOND));
    assert_eq!(generation(&world), 2);
}

#[test]
fn if_all_members_are_lost_the_run_ends_without_commits_or_founds_a_new_etcd_once_every_host_is_back() {
    for are_replaced in [false, true] {
        let mut world = under_way(Setup { end: Time(1000), ..Setup::of(12) });
        let members = world.etcd_hosts();
        world.cut_power();
        members.iter().for_each(|&host| world.destroy(host));
        let returning = Vec::from_iter(world.hosts().filter(|host| are_replaced || !members.contains(host)));
        returning.iter().for_each(|&host| world.boot(host));
        assert_eq!(world.commits_within(15 * SECOND), are_replaced);
        assert!(world.publishes_within(30 * SECOND, returning[0]));
        assert!(are_replaced || world.has_said("none of its 5 members is in reach"));
    }
}

#[test]
fn four_hosts_of_five_that_return_from_a_power_cut_say_what_they_wait_for() {
    let mut world = under_way(Setup::of(5));
    world.cut_power();
    (0..4).for_each(|host| world.boot(HostId(host)));
    assert!(!world.commits_within(9 * SECOND) && world.has_said("the disks of 5 hosts, of which 4 answer"));
    assert!(!world.has_said("in reach"));
}

#[test]
fn members_that_keep_stopping_are_tried_less_and_less_often_and_the_run_says_so() {
    let mut world = World::new(1, Setup::of(4));
    world.boot_all();
    world.run_until(60 * SECOND, |world| {
        world.hosts().for_each(|host| world.stop_etcd_member(host, false));
        false
    });
    assert!(generation(&world) < 20 && world.has_said("its members keep stopping"), "{}", generation(&world));
    assert!(world.commits_within(35 * SECOND));
}

#[test]
fn another_leader_finishes_the_founding_of_a_first_etcd() {
    let mut world = World::new(1, Setup::of(5));
    world.boot_all();
    assert!(world.run_until(SECOND, |world| generation(world) == 1));
    world.destroy(HostId(0));
    assert!(world.commits_within(5 * SECOND) && generation(&world) == 1);
}

#[test]
fn the_sites_etcd_needs_no_majority_of_the_hosts_and_knows_commits_that_no_disk_does() {
    let mut world = World::new(1, Setup { has_site_etcd: true, ..Setup::of(7) });
    (0..4).for_each(|host| world.boot(HostId(host)));
    assert!(world.commits_within(8 * SECOND));
    world.destroy(HostId(3));
    world.run_for(SECOND);
    assert!(world.commits_within(13 * SECOND));
    world.hosts().for_each(|host| world.destroy(host));
    world.boot_all();
    assert!(world.commits_within(20 * SECOND) && world.last_plan().lost().is_some());
}

#[test]
fn a_run_may_start_without_some_hosts() {
    let mut world = World::new(1, Setup::of(9));
    (3..9).for_each(|host| world.boot(HostId(host)));
    assert!(world.commits_within(8 * SECOND));
}

#[test]
fn hosts_that_missed_commits_and_one_with_an_old_or_empty_disk_announce_nothing_without_the_others() {
    for is_old in [false, true] {
        let mut world = under_way(Setup::of(5));
        let old_disk = world.machines[2].disk.clone();
        hosts([0, 1]).into_iter().for_each(|host| world.crash(host));
        assert!(world.commits_within(3 * SECOND) && world.commits_within(3 * SECOND));
        world.cut_power();
        world.machines[2].disk = if is_old { old_disk } else { Default::default() };
        hosts([0, 1, 2]).into_iter().for_each(|host| world.boot(host));
        assert!(!world.commits_within(60 * SECOND));
        world.boot_all();
        assert!(world.commits_within(10 * SECOND));
    }
}
