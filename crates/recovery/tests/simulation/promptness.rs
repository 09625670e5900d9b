//! How soon commits come again after a fault. The tests with real processes wait for them however late they are.

use std::time::Duration;

use warpsim_recovery::HostId;

use crate::SECOND;
use crate::world::{STEP, Setup, Starter, World};

/// About as long as the runs of those tests would take to end, if they had no pause file.
const PROMPT: Duration = Duration::from_secs(5);
const SEEDS: u64 = 120;

/// Every seed must pass. They differ in the run's shape, in the host that is struck, and in the instant. The commit must
/// be of an epoch that began after the fault, with all hosts but the `lost` ones.
fn assert_commits_come_promptly_after(lost: usize, fault: fn(&mut World, HostId)) {
    for seed in 0..SEEDS {
        let hosts = 3 + seed as usize % 3;
        let setup = Setup {
            starter: [Starter::Hand, Starter::Launcher][seed as usize % 2],
            has_site_etcd: seed % 5 == 3,
            has_store: seed % 5 == 4,
            checkpoint_every: Some(SECOND / 5),
            ..Setup::of(hosts + lost)
        };
        let mut world = World::new(seed, setup);
        world.boot_all();
        assert!(world.commits_within(PROMPT), "seed {seed}: the first commit is late");
        // Hosts that were just started by hand can't go on without another until any lease of their last lives is over.
        if lost > 0 && world.setup.starter == Starter::Hand {
            world.run_for(2 * SECOND);
        }
        let steps = world.random.below(100);
        world.run_for(STEP * steps as u32);
        let (before, epochs) = (world.promises.announced, world.promises.plans.len());
        let host = world.pick_host();
        fault(&mut world, host);
        let has_recovered = |world: &mut World| {
            let new_epochs = &world.promises.plans[epochs..];
            let with_all = new_epochs.last().filter(|plan| plan.members.len() == hosts);
            with_all.is_some_and(|plan| world.promises.announced > plan.floor.max(before))
        };
        assert!(world.run_until(PROMPT, has_recovered), "seed {seed}: the next commit is late");
    }
}

#[test]
fn a_commit_comes_within_seconds_of_a_hosts_return() {
    assert_commits_come_promptly_after(0, |world, host| {
        world.crash(host);
        world.boot(host);
    });
}

#[test]
fn a_commit_comes_within_seconds_of_a_hosts_return_with_an_empty_disk() {
    assert_commits_come_promptly_after(0, |world, host| {
        world.destroy(host);
        world.boot(host);
    });
}

#[test]
fn a_commit_comes_within_seconds_of_a_power_cut() {
    assert_commits_come_promptly_after(0, |world, _| {
        world.cut_power();
        world.boot_all();
    });
}

#[test]
fn a_commit_comes_within_seconds_of_a_workers_death() {
    assert_commits_come_promptly_after(0, World::kill_worker);
}

#[test]
fn a_commit_comes_within_seconds_of_the_end_of_a_partition() {
    assert_commits_come_promptly_after(0, |world, host| {
        world.cut_off(&[host]);
        world.run_for(2 * SECOND);
        world.heal();
    });
}

#[test]
fn a_commit_comes_within_seconds_of_the_loss_of_a_host_for_good() {
    assert_commits_come_promptly_after(1, World::destroy);
}

#[test]
fn a_commit_comes_within_seconds_of_a_partition_that_lasts() {
    assert_commits_come_promptly_after(1, |world, host| world.cut_off(&[host]));
}

#[test]
fn a_commit_comes_within_seconds_of_a_hosts_freezing() {
    assert_commits_come_promptly_after(1, |world, host| world.pause(host, 100 * SECOND));
}
