//! Runs drawn from seeds, in which one host falls sick at some moment and never recovers. As often as not it leads.

use warpsim_model::Time;
use warpsim_recovery::{Failure, HostId, Input, timeouts};

use crate::SECOND;
use crate::machine::Sickness;
use crate::random::for_each_seed;
use crate::world::{STEP, Setup, World};

#[test]
fn no_host_behind_a_firewall_keeps_the_others_from_the_result() {
    for_each_seed(|world| finish_despite(world, Sickness::AcceptsNoConnections));
    for_each_seed(|world| finish_despite(world, Sickness::OpensNoConnections));
}

#[test]
fn no_host_whose_disk_hangs_keeps_the_others_from_the_result() {
    for_each_seed(|world| finish_despite(world, Sickness::DiskHangs));
}

#[test]
fn commits_go_on_after_files_have_hung_on_any_hosts() {
    for_each_seed(|world| {
        world.boot_all();
        assert!(world.commits_within(20 * SECOND));
        let waited = timeouts::for_file(0);
        for _ in 0..=world.random.below(6) {
            let wait = STEP * world.random.below(200) as u32;
            world.run_for(wait);
            let (plan, host) = (world.last_plan().clone(), world.pick_host());
            let culprit = if world.random.chance(0.5) { plan.leader } else { world.pick_host() };
            world.log(format_args!("{host} says that a file of {culprit} has hung"));
            world.tell(host, Input::Failed(plan.epoch, Failure::Hung(culprit, waited, "it hangs".into())));
        }
        world.run_for(SECOND);
        assert!(world.commits_within(waited + 30 * SECOND));
    });
}

#[test]
fn no_host_that_cannot_start_its_workers_keeps_the_others_from_the_result() {
    for_each_seed(|world| finish_despite(world, Sickness::WorkersCrash));
}

#[test]
fn no_host_whose_workers_are_always_killed_keeps_the_others_from_the_result() {
    for_each_seed(|world| finish_despite(world, Sickness::WorkersAreKilled));
}

#[test]
fn a_leader_that_alone_cannot_reach_etcd_does_not_stop_the_commits() {
    for_each_seed(|world| {
        world.boot_all();
        assert!(world.commits_within(20 * SECOND));
        let leader = world.last_plan().leader;
        world.machines[leader.index()].sickness = Some(Sickness::CannotReachEtcd);
        world.run_for(SECOND);
        assert!(world.commits_within(30 * SECOND));
    });
}

fn finish_despite(world: &mut World, sickness: Sickness) {
    if world.machines.len() == 1 {
        return;
    }
    world.boot_all();
    world.setup.end = Time(100 + world.random.below(400));
    let longest_wait = [1, 20, 500][world.random.below(3) as usize];
    let wait = STEP * world.random.below(longest_wait) as u32;
    world.run_for(wait);
    let leader = world.promises.plans.last().map_or(HostId(0), |plan| plan.leader);
    let sick = if world.random.chance(0.5) { leader } else { world.pick_host() };
    world.log(format_args!("{sick} falls sick: {sickness:?}"));
    world.machines[sick.index()].sickness = Some(sickness);
    if world.random.chance(0.7) {
        let host = world.pick_host();
        world.kill_worker(host);
    }
    let have_others_ended = |world: &mut World| {
        let mut others = world.hosts().filter(|&host| host != sick).map(|host| &world.machines[host.index()]);
        others.all(|machine| machine.disk.published.is_some() && machine.process.is_none())
    };
    assert!(world.run_until(200 * SECOND, have_others_ended), "the run never ends: {:?}", world.failures);
}

/// Each try with such a host costs a real run ten seconds.
#[test]
fn a_host_behind_a_firewall_is_seldom_tried_again() {
    let mut world = World::new(1, Setup { end: Time(1_000_000), ..Setup::of(7) });
    world.machines[0].sickness = Some(Sickness::AcceptsNoConnections);
    world.boot_all();
    assert!(world.commits_within(60 * SECOND));
    world.run_for(120 * SECOND);
    let tries = world.promises.plans.iter().filter(|plan| plan.member(HostId(0)).is_some()).count();
    // It takes two to leave it out, and then there is one in 40 s.
    assert!((3..=5).contains(&tries), "{tries} tries");
}
