//! A new leader calls a few hosts at first, and yet all soon follow it.

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{STEP, Setup, World};
use crate::{SECOND, under_way};

fn with_few_working(hosts: usize) -> World {
    under_way(Setup { most_working: 8, end: Time::MAX, ..Setup::of(hosts) })
}

#[test]
fn a_thousand_hosts_learn_at_once_that_their_leader_has_died_and_follow_the_next_within_a_second() {
    let mut world = with_few_working(1000);
    for leader in (0..3).map(HostId) {
        world.run_for(STEP * 10);
        world.crash(leader);
        assert!(world.run_until(STEP * 5, |world| world.process(HostId(999)).unwrap().epoch.is_none()));
        assert!(world.run_until(SECOND, |world| world.last_plan().leader != leader), "{leader}");
        assert_eq!(world.last_plan().members.len(), 999 - leader.index());
        assert!(world.commits_within(10 * SECOND));
    }
}

#[test]
fn a_new_leader_calls_the_rest_though_most_that_it_has_called_follow_one_that_reaches_too_few() {
    let mut world = with_few_working(60);
    world.cuts.extend((8..60).filter(|host| host % 3 > 0).map(|host| (HostId(0), HostId(host))));
    world.run_for(2 * SECOND);
    assert!(world.commits_within(15 * SECOND) && world.last_plan().leader != HostId(0));
}

#[test]
fn a_host_sleeps_while_it_waits_for_its_turn() {
    let (mut world, last) = (with_few_working(300), HostId(299));
    world.cut_off(&[last]);
    world.run_for(3 * SECOND);
    let before = world.process(last).unwrap().ticks;
    world.run_for(STEP * 300);
    assert!(world.process(last).unwrap().ticks - before <= 12);
}
