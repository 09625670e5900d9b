//! The authority decides what is announced.

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

/// A run of so many hosts under each authority that needs no majority.
fn with_authorities(hosts: usize) -> [Setup; 2] {
    let hand = Setup { starter: Starter::Hand, ..Setup::of(hosts) };
    [Setup { has_site_etcd: true, ..hand.clone() }, Setup { has_store: true, ..hand }]
}

#[test]
fn while_etcd_is_down_nothing_is_announced_the_run_says_why_and_no_work_is_lost() {
    let mut world = under_way(Setup { has_site_etcd: true, ..Setup::of(5) });
    world.is_etcd_down = true;
    world.run_for(SECOND);
    let before = world.promises.announced;
    assert!(!world.commits_within(20 * SECOND) && world.has_said("until etcd answers"));
    world.crash(HostId(0));
    assert!(!world.commits_within(10 * SECOND));
    world.is_etcd_down = false;
    assert!(world.commits_within(6 * SECOND));
    assert!(world.promises.announced > before + Time(1300));
}

#[test]
fn a_checkpoint_that_has_waited_for_the_authority_is_committed_only_once_every_disk_has_the_runs_id() {
    let mut world = World::new(1, Setup { has_site_etcd: true, ..Setup::of(3) });
    world.is_etcd_down = true;
    world.boot_all();
    world.run_for(10 * SECOND);
    world.machines[2].disk_delay = SECOND;
    world.is_etcd_down = false;
    assert!(world.commits_within(20 * SECOND));
    assert!(world.machines.iter().all(|machine| !machine.disk.memory.is_empty()));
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
fn after_a_power_cut_a_launch_commits_though_a_machine_stays_away() {
    let mut world = under_way(Setup::of(6));
    let away = HostId(0);
    world.cut_power();
    world.hosts().filter(|&host| host != away).for_each(|host| world.boot(host));
    assert!(world.commits_within(8 * SECOND));
}

#[test]
fn four_hosts_of_five_that_return_from_a_power_cut_say_what_they_wait_for() {
    let mut world = under_way(Setup::of(5));
    world.cut_power();
    (0..4).for_each(|host| world.boot(HostId(host)));
    assert!(
        !world.commits_within(9 * SECOND)
            && world.has_said("the disks of 5 hosts have been read, of which 4 answer")
    );
}

#[test]
fn the_sites_etcd_needs_no_majority_of_the_hosts_and_knows_commits_that_no_disk_does() {
    let mut world = World::new(1, Setup { has_site_etcd: true, ..Setup::of(7) });
    (0..4).for_each(|host| world.boot(HostId(host)));
    assert!(world.records_within(8 * SECOND));
    world.destroy(HostId(3));
    world.run_for(SECOND);
    assert!(world.commits_within(13 * SECOND));
    world.hosts().for_each(|host| world.destroy(host));
    world.boot_all();
    // What was computed while it listened is lost too.
    assert!(
        world.commits_within(20 * SECOND + warpsim_recovery::timeouts::LISTENING)
            && world.last_plan().lost().is_some()
    );
}

#[test]
fn a_run_may_start_without_some_hosts() {
    let mut world = World::new(1, Setup::of(9));
    (3..9).for_each(|host| world.boot(HostId(host)));
    assert!(world.records_within(8 * SECOND));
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

#[test]
fn any_three_hosts_of_nine_go_on_committing_only_in_a_store_or_an_etcd() {
    let others = [Starter::Hand, Starter::Launcher].map(|starter| (Setup { starter, ..Setup::of(9) }, false));
    for (setup, goes_on) in with_authorities(9).map(|setup| (setup, true)).into_iter().chain(others) {
        let mut world = under_way(setup);
        (0..6).for_each(|host| world.destroy(HostId(host)));
        world.run_for(SECOND);
        assert_eq!(world.commits_within(60 * SECOND), goes_on);
    }
}

#[test]
fn three_hosts_of_nine_begin_a_run_that_has_a_store_or_an_etcd() {
    for setup in with_authorities(9) {
        let mut world = World::new(1, setup);
        (6..9).for_each(|host| world.boot(HostId(host)));
        assert!(world.records_within(35 * SECOND));
    }
}

#[test]
fn hosts_that_are_lost_one_after_another_catch_up_so_that_a_dead_one_is_never_waited_for() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(7) });
    world.destroy(HostId(6));
    for host in (0..12).map(|turn| HostId(turn % 6)) {
        world.destroy(host);
        world.boot(host);
        assert!(world.run_until(20 * SECOND, |world| {
            let plan = world.last_plan();
            plan.members.len() == 6 && world.promises.announced > plan.floor
        }));
        assert!(world.commits_within(10 * SECOND));
    }
}

#[test]
fn a_store_or_an_etcd_that_is_emptied_under_running_hosts_gets_a_new_id() {
    for setup in with_authorities(5) {
        let mut world = under_way(setup);
        world.store = Default::default();
        world.site_etcd.iter_mut().for_each(|state| *state = Default::default());
        world.kill_worker(HostId(0));
        world.run_for(SECOND);
        assert!(world.commits_within(30 * SECOND) && world.commits_within(30 * SECOND));
        world.cut_power();
        world.boot_all();
        assert!(world.commits_within(10 * SECOND));
    }
}

#[test]
fn a_launcher_that_comes_back_with_an_old_record_heeds_no_minority_that_has_fallen_behind() {
    let mut world = under_way(Setup::of(7));
    let behind = hosts([4, 5, 6]);
    behind.iter().for_each(|&host| world.pause(host, 20 * SECOND));
    world.cut_off(&behind);
    world.run_for(40 * SECOND);
    (0..4).for_each(|host| world.crash(HostId(host)));
    world.run_for(STEP);
    world.relaunch();
    assert!(!world.commits_within(100 * SECOND) && world.has_said("need most of the hosts"));
    world.heal();
    assert!(world.commits_within(20 * SECOND));
}

/// To the launcher, this looks just like a power cut that three machines have not survived.
#[test]
fn a_launcher_that_comes_back_with_an_old_record_takes_nothing_back_from_a_minority_that_went_on_alone() {
    let mut world = under_way(Setup::of(11));
    (0..8).for_each(|host| world.crash(HostId(host)));
    world.run_for(60 * SECOND);
    world.cut_power();
    world.run_for(STEP * 2);
    (0..8).for_each(|host| world.boot(HostId(host)));
    assert!(world.records_within(20 * SECOND));
}
