//! Runs drawn from seeds, in which hosts that were started by hand are paused just before they would print. Each line
//! is held against all hosts' earlier lines.

use crate::SECOND;
use crate::random::{for_each_seed, keep_running};
use crate::world::{STEP, Starter, World};

#[test]
fn no_host_that_was_paused_prints_a_line_below_another_hosts_commit() {
    for_each_seed(|world| {
        start_by_hand(world);
        world.setup.checkpoint_every = Some(STEP * (1 + world.random.below(15) as u32));
        world.late_lines = [0.0, 0.2][world.random.below(2) as usize];
        world.boot_all();
        for _ in 0..8 {
            world.commits_within(5 * SECOND);
            let wait = STEP * world.random.below(20) as u32;
            world.run_for(wait);
            let leader = world.last_plan().leader;
            let host = if world.random.chance(0.3) { leader } else { world.pick_host() };
            let span = STEP * (5 + world.random.below(120) as u32);
            world.pause(host, span);
            if world.random.chance(0.2) {
                world.crash(leader);
            }
            world.run_for(span + SECOND);
            world.boot_all();
        }
        let before = world.promises.announced;
        assert!(keep_running(world, |world| world.promises.announced > before), "commits never resume");
    });
}

/// A leader that is killed is replaced at once, by one that has never heard from that host.
#[test]
fn no_host_that_is_cut_off_as_it_prints_is_overtaken_by_the_next_epoch() {
    for_each_seed(|world| {
        start_by_hand(world);
        (world.setup.checkpoint_every, world.late_lines) = (Some(STEP), 0.4);
        for _ in 0..8 {
            world.heal();
            world.run_for(2 * SECOND);
            world.commits_within(5 * SECOND);
            let (leader, host) = (world.last_plan().leader, world.pick_host());
            let span = STEP * world.random.below(25) as u32;
            world.pause(host, span);
            world.run_for(STEP);
            world.cut_off(&[host]);
            world.crash(leader);
            world.boot(leader);
            world.run_for(SECOND);
        }
    });
}

fn start_by_hand(world: &mut World) {
    world.cut_power();
    world.run_for(3 * SECOND);
    (world.setup.starter, world.promises.may_be_late) = (Starter::Hand, false);
}
