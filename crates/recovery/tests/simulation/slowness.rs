//! Hosts that are slow, and what is done about them.

use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::{HostId, Plan};

use crate::world::World;
use crate::{SECOND, commits_within, for_each_seed, under_way};

#[test]
fn nor_do_moves_of_work_among_the_faults_retract_a_commit_or_keep_the_run_from_ending() {
    for_each_seed(|world| {
        world.fickleness = [0.001, 0.01][world.promises.seed as usize % 2];
        world.suffer(30 * SECOND);
        world.finish(200 * SECOND);
    });
}

fn last_plan(world: &World) -> &Plan {
    world.promises.plans.last().unwrap()
}

fn crews(world: &World) -> Vec<u32> {
    last_plan(world).crews().map(|share| share.host.0).collect()
}

#[test]
fn a_slow_host_is_left_out_in_one_epoch_even_if_it_leads_and_still_gets_the_result() {
    for slow in [0, 57] {
        let mut world = under_way(100);
        world.machines[slow].is_slow = true;
        world.run_for(SECOND * 3 / 2);
        let plan = last_plan(&world);
        assert_eq!((plan.members.len(), plan.moves, plan.recoveries), (99, 1, 0));
        assert_eq!(plan.relieved, [HostId(slow as u32)]);
        assert!(commits_within(&mut world, 2 * SECOND));
        world.run_for(20 * SECOND);
        assert_eq!(world.promises.plans.len(), 2);
        assert!(world.machines.iter().all(|machine| machine.disk.published.is_some()));
    }
}

#[test]
fn a_slow_host_of_three_still_keeps_copies_so_that_commits_go_on() {
    let mut world = under_way(3);
    world.machines[0].is_slow = true;
    world.run_for(2 * SECOND);
    assert_eq!((last_plan(&world).members.len(), crews(&world)), (3, vec![1, 2]));
    assert!(commits_within(&mut world, 2 * SECOND));
}

#[test]
fn a_relieved_host_is_called_back_when_a_quorum_needs_it() {
    let mut world = under_way(4);
    world.machines[3].is_slow = true;
    world.run_for(2 * SECOND);
    world.crash(HostId(1));
    assert!(commits_within(&mut world, 5 * SECOND));
    assert_eq!((last_plan(&world).members.len(), crews(&world)), (3, vec![0, 2]));
}

#[test]
fn a_little_work_is_done_again_and_a_lot_is_saved_first() {
    for (healthy, is_saved) in [(0, false), (10, true)] {
        let mut world = World::checkpointing_every(60 * SECOND, 5);
        world.run_for(healthy * SECOND);
        world.machines[2].is_slow = true;
        world.run_for(3 * SECOND);
        assert_eq!((crews(&world).len(), last_plan(&world).start() > Time(400)), (4, is_saved));
    }
}

#[test]
fn nobody_is_relieved_when_many_are_slow() {
    let mut world = under_way(8);
    world.machines[..3].iter_mut().for_each(|machine| machine.is_slow = true);
    world.run_for(20 * SECOND);
    assert_eq!(world.promises.plans.len(), 1);
}

#[test]
fn slowness_that_follows_the_work_around_moves_it_ever_less_often() {
    let mut world = under_way(4);
    for _ in 0..200 {
        let victim = crews(&world)[1] as usize;
        world.machines.iter_mut().enumerate().for_each(|(host, machine)| machine.is_slow = host == victim);
        world.run_for(SECOND / 5);
    }
    assert!((4..=6).contains(&last_plan(&world).moves) && crews(&world).len() == 3);
}

#[test]
fn slowness_that_follows_the_work_around_does_not_keep_a_run_with_slow_checkpoints_from_ending() {
    let mut world = under_way(4);
    world.parcels_stall = true;
    while world.machines[0].disk.published.is_none() {
        assert!(world.now < 400 * SECOND, "it has moved {} times", last_plan(&world).moves);
        let victim = crews(&world)[1] as usize;
        world.machines.iter_mut().enumerate().for_each(|(host, machine)| machine.is_slow = host == victim);
        world.run_for(SECOND / 5);
    }
}

#[test]
fn a_host_that_is_paused_again_and_again_is_not_taken_back_each_time() {
    let mut world = under_way(5);
    for _ in 0..4 {
        world.machines[3].paused_until = world.now + 2 * SECOND;
        world.run_for(Duration::from_millis(3500));
    }
    assert_eq!((last_plan(&world).recoveries, crews(&world)), (3, vec![0, 1, 2, 4]));
}

#[test]
fn nobody_is_relieved_for_falling_silent_when_all_are_slow() {
    let mut world = under_way(5);
    world.machines.iter_mut().for_each(|machine| machine.is_slow = true);
    for _ in 0..3 {
        world.run_for(2 * SECOND);
        world.machines[3].paused_until = world.now + 2 * SECOND;
        world.run_for(2 * SECOND);
    }
    world.run_for(3 * SECOND);
    assert_eq!(crews(&world).len(), 5);
}

#[test]
fn a_host_that_was_slow_is_tried_again_after_a_rest() {
    let mut world = under_way(2);
    world.machines[1].is_slow = true;
    world.run_for(2 * SECOND);
    assert_eq!(crews(&world), [0]);
    world.machines[1].is_slow = false;
    world.run_for(14 * SECOND);
    world.machines[0].is_slow = true;
    world.run_for(7 * SECOND);
    assert_eq!(crews(&world), [0, 1]);
}
