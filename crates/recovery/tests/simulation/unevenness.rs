//! Load that is uneven, and when work is moved to even it out.

use crate::world::World;
use crate::{SECOND, under_way};

fn moves(world: &World) -> u32 {
    world.promises.plans.last().unwrap().moves
}

#[test]
fn a_hot_spot_is_spread_over_the_hosts_in_one_move_which_outlives_a_recovery() {
    let mut world = under_way(4);
    world.hot_spot = Some(0..100);
    world.run_for(5 * SECOND);
    world.kill_worker(world.promises.plans[0].leader);
    world.run_for(5 * SECOND);
    let plan = world.promises.plans.last().unwrap();
    assert_eq!((plan.moves, plan.recoveries), (1, 1));
    let ends = plan.partition(&world.layout).worker_ends();
    assert!(ends[2] <= 100, "{ends:?}");
}

#[test]
fn neither_even_load_nor_a_hot_spot_that_cannot_be_divided_moves_anything() {
    for hot_spot in [0..1000, 3..4] {
        let mut world = under_way(4);
        world.hot_spot = Some(hot_spot);
        world.run_for(15 * SECOND);
        assert_eq!(moves(&world), 0);
    }
}

#[test]
fn a_hot_spot_that_wanders_too_fast_is_not_chased() {
    let mut world = under_way(4);
    for turn in 0..60 {
        let first = turn * 370 % 980;
        world.hot_spot = Some(first..first + 20);
        world.run_for(SECOND / 5);
    }
    assert_eq!(moves(&world), 0);
}
