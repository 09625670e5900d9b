//! How soon commits come again after a fault. The tests with real processes wait for them however late they are.

use std::time::Duration;

use crate::SECOND;
use crate::world::{STEP, Setup, Starter, World};

/// About as long as the runs of those tests would take to end, if they had no leash.
const PROMPT: Duration = Duration::from_secs(5);
const SEEDS: u64 = 120;

/// Every seed must pass. They differ in the run's shape, in the host that is struck, and in the instant.
fn assert_commits_come_promptly_after(fault: fn(&mut World)) {
    for seed in 0..SEEDS {
        let setup = Setup {
            starter: [Starter::Hand, Starter::Launcher][seed as usize % 2],
            has_site_etcd: seed % 5 == 3,
            has_store: seed % 5 == 4,
            checkpoint_every: Some(SECOND / 5),
            ..Setup::of(3 + seed as usize % 3)
        };
        let mut world = World::new(seed, setup);
        world.boot_all();
        assert!(world.commits_within(PROMPT), "seed {seed}: the first commit is late");
        let steps = world.random.below(100);
        world.run_for(STEP * steps as u32);
        let (before, epochs) = (world.promises.announced, world.promises.plans.len());
        fault(&mut world);
        let has_recovered = |world: &mut World| {
            let new_epochs = &world.promises.plans[epochs..];
            new_epochs.last().is_some_and(|plan| world.promises.announced > plan.floor.max(before))
        };
        assert!(world.run_until(PROMPT, has_recovered), "seed {seed}: the next commit is late");
    }
}

#[test]
fn a_commit_comes_within_seconds_of_a_hosts_return() {
    assert_commits_come_promptly_after(|world| {
        let host = world.pick_host();
        world.crash(host);
        world.boot(host);
    });
}

#[test]
fn even_with_an_empty_disk() {
    assert_commits_come_promptly_after(|world| {
        let host = world.pick_host();
        world.destroy(host);
        world.boot(host);
    });
}

#[test]
fn and_of_a_power_cut() {
    assert_commits_come_promptly_after(|world| {
        world.cut_power();
        world.boot_all();
    });
}

#[test]
fn and_of_a_workers_death() {
    assert_commits_come_promptly_after(|world| {
        let host = world.pick_host();
        world.kill_worker(host);
    });
}

#[test]
fn and_of_the_end_of_a_partition() {
    assert_commits_come_promptly_after(|world| {
        let host = world.pick_host();
        world.cut_off(&[host]);
        world.run_for(2 * SECOND);
        world.heal();
    });
}
