//! What is true of one start of a host or a launcher is not believed of the next.

use warpsim_recovery::{HostId, Input};

use crate::membership::endless;
use crate::world::{Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

/// Of five hosts, the first two miss commits. The others then crash, and host 2 loses its disk.
fn leave_only_those_behind(world: &mut World) {
    hosts([0, 1]).into_iter().for_each(|host| world.pause(host, 21 * SECOND));
    world.run_for(18 * SECOND);
    assert!(world.commits_within(2 * SECOND));
    hosts([3, 4]).into_iter().for_each(|host| world.crash(host));
    world.destroy(HostId(2));
    world.run_for(SECOND / 2);
}

#[test]
fn take_over_gives_up_no_commit_that_is_made_after_it() {
    let mut world = under_way(Setup { takes_over: true, ..endless(Starter::Hand, 5) });
    world.setup.takes_over = false;
    leave_only_those_behind(&mut world);
    // What was sent to them meanwhile would tell them of the commits.
    hosts([0, 1]).into_iter().for_each(|host| world.process(host).unwrap().inbox.clear());
    world.boot(HostId(2));
    assert!(!world.commits_within(60 * SECOND));
    world.heal();
    assert!(world.commits_within(20 * SECOND));
}

#[test]
fn take_over_waits_for_slow_hosts_however_long_the_others_have_run() {
    let mut world = under_way(endless(Starter::Hand, 5));
    world.cut_power();
    hosts([0, 1, 2]).into_iter().for_each(|host| world.boot(host));
    assert!(!world.commits_within(60 * SECOND));
    world.setup.takes_over = true;
    world.boot(HostId(3));
    assert!(!world.commits_within(29 * SECOND) && world.commits_within(10 * SECOND));
}

#[test]
fn a_launchers_word_does_not_cover_a_host_that_the_next_one_starts() {
    let mut world = under_way(endless(Starter::ForgetfulLauncher, 5));
    leave_only_those_behind(&mut world);
    hosts([0, 1]).into_iter().for_each(|host| world.process(host).unwrap().inbox.clear());
    world.launcher.lost_logins = hosts([0, 1]).into();
    world.relaunch();
    world.boot(HostId(2));
    world.run_for(6 * SECOND);
    world.launcher.lost_logins.clear();
    assert!(!world.commits_within(60 * SECOND));
    world.heal();
    assert!(world.commits_within(20 * SECOND));
}

/// Five hosts, of which the last three have missed commits. All have lost power, and the authority is back from a backup.
fn with_restored_authority(has_site_etcd: bool) -> World {
    let mut world = under_way(Setup { has_store: true, has_site_etcd, ..endless(Starter::Hand, 5) });
    hosts([2, 3, 4]).into_iter().for_each(|host| world.crash(host));
    let backup = (world.store.clone(), world.site_etcd.clone());
    world.run_for(120 * SECOND);
    world.cut_power();
    world.run_for(SECOND);
    (world.store, world.site_etcd) = backup;
    hosts([2, 3, 4]).into_iter().for_each(|host| world.boot(host));
    world
}

#[test]
fn a_restored_store_or_etcd_takes_no_commit_back_that_a_slow_host_knows_of() {
    for has_site_etcd in [false, true] {
        let mut world = with_restored_authority(has_site_etcd);
        world.run_for(35 * SECOND);
        assert!(world.has_said("host 0, host 1 may know of a later commit"));
        world.boot_all();
        assert!(world.commits_within(200 * SECOND) && !world.has_said("never answered"));
    }
}

#[test]
fn a_start_names_the_hosts_that_it_never_heard_and_listens_for_them_only_once() {
    let mut world = World::new(1, endless(Starter::Launcher, 6));
    (0..5).for_each(|host| world.boot(HostId(host)));
    assert!(!world.commits_within(39 * SECOND) && world.commits_within(3 * SECOND));
    assert!(world.has_said("host 5 never answered"));
    world.crash(HostId(0));
    assert!(world.commits_again_within(3 * SECOND));
}

#[test]
fn with_a_store_a_host_that_misses_the_whole_run_gets_the_result_from_its_last_checkpoint() {
    let setup = Setup { starter: Starter::Hand, has_store: true, ..Setup::of(3) };
    let mut world = World::new(1, Setup { end: warpsim_model::Time(100), ..setup });
    hosts([0, 1]).into_iter().for_each(|host| world.boot(host));
    world.run_for(30 * SECOND);
    assert!(world.machines.iter().all(|machine| machine.process.is_none()));
    world.boot(HostId(2));
    assert!(world.publishes_within(40 * SECOND, HostId(2)) && world.last_plan().origin.is_some());
}

/// Whether the last of four hosts that have an etcd gets the result, if it starts once all others are gone.
fn latecomer_publishes(have_others_run: bool) -> (bool, Vec<String>) {
    let setup = Setup { starter: Starter::Hand, has_site_etcd: true, ..Setup::of(4) };
    let mut world = World::new(1, Setup { end: warpsim_model::Time(100), ..setup });
    hosts([0, 1, 2]).into_iter().filter(|_| have_others_run).for_each(|host| world.boot(host));
    world.run_for(30 * SECOND);
    assert!(world.machines.iter().all(|machine| machine.process.is_none()));
    world.boot(HostId(3));
    (world.publishes_within(130 * SECOND, HostId(3)), world.failures)
}

/// Expected to fail: a host that has too few peers does not ask its etcd.
#[test]
#[should_panic(expected = "only 1 of the 4 hosts could be reached")]
fn with_an_etcd_a_host_that_misses_the_whole_run_gets_the_result() {
    assert_eq!(latecomer_publishes(true), (true, Vec::new()));
}

#[test]
fn with_an_etcd_a_host_whose_peers_never_came_gives_up() {
    let (has_published, failures) = latecomer_publishes(false);
    assert!(
        !has_published && failures.len() == 1 && failures[0].contains("only 1 of the 4 hosts"),
        "{failures:?}"
    );
}

/// Expected to fail: nobody is left to tell it.
#[test]
#[should_panic(expected = "hosts could be reached")]
fn a_host_that_first_starts_after_the_others_have_finished_learns_of_the_result() {
    let mut world =
        World::new(1, Setup { starter: Starter::Hand, end: warpsim_model::Time(100), ..Setup::of(3) });
    hosts([0, 1]).into_iter().for_each(|host| world.boot(host));
    world.run_for(30 * SECOND);
    world.boot(HostId(2));
    assert!(world.publishes_within(130 * SECOND, HostId(2)), "{:?}", world.failures);
}

#[test]
fn checkpoints_keep_their_interval_again_once_a_launcher_that_was_stopping_is_succeeded() {
    let mut world =
        World::new(1, Setup { checkpoint_every: Some(5 * SECOND), ..endless(Starter::Launcher, 3) });
    world.boot_all();
    for (input, expected) in [(Input::PrepareToStop, 10..100), (Input::CarryOn, 3..6)] {
        world.tell(HostId(0), input);
        let before = world.promises.records.len();
        world.run_for(20 * SECOND);
        assert!(expected.contains(&(world.promises.records.len() - before)));
    }
}

#[test]
fn a_launcher_listens_though_some_hosts_have_outlived_the_last_start() {
    let mut world = under_way(endless(Starter::ForgetfulLauncher, 7));
    let old_disks = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.clone()));
    world.cut_off(&hosts([0, 1, 2]));
    world.launcher.lost_logins = hosts([0, 1, 2]).into();
    world.run_for(60 * SECOND);
    (3..7).for_each(|host| world.crash(HostId(host)));
    world.run_for(SECOND);
    world.cuts.clear();
    world.launcher.lost_logins.clear();
    world.relaunch();
    for host in hosts([3, 4, 5]) {
        world.machines[host.index()].disk = old_disks[host.index()].clone();
        world.boot(host);
    }
    world.run_for(35 * SECOND);
    world.boot_all();
    assert!(world.commits_within(100 * SECOND));
}
