//! What is true of one start of a host or a launcher is not believed of the next.

use warpsim_recovery::HostId;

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
