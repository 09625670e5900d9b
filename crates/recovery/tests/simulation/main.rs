//! Runs the protocol on simulated machines, with a simulated etcd.
//!
//! To run more seeds: `WARPSIM_SEEDS=0..100000`. To replay one with a trace: `WARPSIM_SEEDS=17..18`.
//! `scripts/weakened-rules` shows that the random tests alone catch each rule being weakened.

#![allow(clippy::disallowed_methods)]

mod authority;
mod copier;
mod copies;
mod crowding;
mod endings;
mod etcd;
mod faults;
mod floors;
mod forks;
mod hand_overs;
mod histories;
mod keeper;
mod late_lines;
mod launcher;
mod leftovers;
mod long_runs;
mod machine;
mod many_hosts;
mod membership;
mod moves;
mod old_disks;
mod one_way;
mod promises;
mod promptness;
mod random;
mod recoveries;
mod regressions;
mod rosters;
mod sick_hosts;
mod sick_racks;
mod spares;
mod starts;
mod storms;
mod succession;
mod surroundings;
mod unrest;
mod workers;
mod world;

use std::time::Duration;

use warpsim_recovery::{HostId, timeouts};

use crate::world::{Setup, World};

const SECOND: Duration = Duration::from_secs(1);

/// A run that has announced its first commits.
fn under_way(setup: Setup) -> World {
    let mut world = World::new(1, setup);
    world.boot_all();
    assert!(world.commits_within(3 * SECOND) && world.commits_within(6 * SECOND));
    world
}

fn hosts<const N: usize>(indices: [u32; N]) -> [HostId; N] {
    indices.map(HostId)
}

impl World {
    fn commits_within(&mut self, wait: Duration) -> bool {
        let before = self.promises.announced;
        self.run_until(wait, |world| world.promises.announced > before)
    }

    /// For a run that has just started without some hosts: whether it records a checkpoint in time, and commits as soon as it has
    /// listened for those.
    fn records_within(&mut self, wait: Duration) -> bool {
        let (before, listened) = (self.promises.records.len(), self.now + timeouts::LISTENING);
        self.run_until(wait, |world| world.promises.records.len() > before)
            && !self.commits_within(listened - self.now - SECOND)
            && self.commits_within(3 * SECOND)
    }

    fn publishes_within(&mut self, wait: Duration, host: HostId) -> bool {
        self.run_until(wait, |world| world.machines[host.index()].disk.published.is_some())
    }

    /// The hosts that work in the latest epoch.
    fn working(&self) -> Vec<u32> {
        self.last_plan().working().map(|member| member.host.0).collect()
    }

    fn has_said(&self, words: &str) -> bool {
        self.promises.notices.iter().chain(&self.failures).any(|notice| notice.contains(words))
    }
}
