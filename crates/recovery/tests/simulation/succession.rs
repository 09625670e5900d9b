//! A new leader calls a few hosts at first, and yet all soon follow it.

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{STEP, Setup, World};
use crate::{SECOND, under_way};

fn with_few_working(hosts: usize) -> World {
    under_way(Setup { most_working: 8, end: Time::MAX, ..Setup::of(hosts) })
}

#[test]
fn a_thousand_hosts_follow_the_next_leader_before_their_next_heartbeats_would_show_that_the_last_is_dead() {
    let mut world = with_few_working(1000);
    for leader in (0..3).map(HostId) {
        world.crash(leader);
        assert!(world.run_until(SECOND, |world| world.last_plan().leader != leader), "{leader}");
        assert_eq!(world.last_plan().members.len(), 999 - leader.index());
        assert!(world.commits_within(10 * SECOND));
    }
}

#[test]
fn a_new_leader_calls_the_rest_though_none_of_its_likely_rivals_answers() {
    let mut world = with_few_working(60);
    world.hosts().take(21).filter(|&host| host != HostId(9)).for_each(|host| world.crash(host));
    world.hosts().skip(21).for_each(|host| world.pause(host, 3 * SECOND));
    let epochs = world.promises.plans.len();
    assert!(world.run_until(10 * SECOND, |world| world.promises.plans.len() > epochs));
    assert_eq!((world.last_plan().leader, world.last_plan().members.len()), (HostId(9), 40));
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
