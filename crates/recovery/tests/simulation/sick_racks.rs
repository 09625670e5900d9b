//! Many hosts at once are sick in a way that only a failed epoch shows. The sound majority must get on.

use warpsim_model::{Random, Time};
use warpsim_recovery::HostId;

use crate::machine::Sickness;
use crate::world::{Setup, Starter, World};
use crate::{SECOND, under_way};

const SICKNESSES: [Sickness; 5] = [
    Sickness::AcceptsNoConnections,
    Sickness::OpensNoConnections,
    Sickness::WorkersCrash,
    Sickness::WorkersAreKilled,
    Sickness::WorkersCrashLate,
];

fn three_racks(hosts: u32, has_site_etcd: bool) -> World {
    let racks = (0..hosts).map(|host| host * 3 / hosts).collect();
    let mut world =
        World::new(1, Setup { racks, has_site_etcd, end: Time::MAX, ..Setup::of(hosts as usize) });
    world.grid_side = Some(hosts.isqrt());
    world
}

impl World {
    fn infect(&mut self, hosts: impl IntoIterator<Item = u32>, sickness: Option<Sickness>) {
        hosts.into_iter().for_each(|host| self.machines[host as usize].sickness = sickness);
    }

    /// Whether so many commits come, with no gap longer than so many seconds.
    fn commits_steadily(&mut self, commits: usize, gap: u32) -> bool {
        (0..commits).all(|_| self.commits_within(gap * SECOND))
    }
}

#[test]
fn a_sick_rack_sits_out_and_returns_once_it_is_mended() {
    for (sickness, first) in SICKNESSES.into_iter().flat_map(|sickness| [(sickness, 0), (sickness, 16)]) {
        let mut world = three_racks(24, true);
        world.infect(first..first + 8, Some(sickness));
        world.boot_all();
        assert!(world.commits_steadily(80, 60), "{sickness:?} from {first}: {:?}", world.failures);
        world.infect(0..24, None);
        assert!(
            world.run_until(100 * SECOND, |world| world.working().len() == 24),
            "{sickness:?} from {first}"
        );
    }
}

#[test]
fn fifty_one_sound_hosts_of_a_hundred_commit_within_a_minute() {
    for sickness in [Sickness::AcceptsNoConnections, Sickness::WorkersCrash] {
        let mut world = three_racks(100, false);
        world.boot_all();
        assert!(world.commits_steadily(10, 20));
        let sick = (1..100).map(|it| it * 37 % 100);
        world.infect(sick.take(49), Some(sickness));
        world.kill_worker(HostId(0));
        assert!(world.commits_steadily(5, 60), "{sickness:?}: {:?}", world.failures);
    }
}

#[test]
fn one_of_two_racks_that_cannot_reach_each_other_sits_out() {
    for has_site_etcd in [false, true] {
        let mut world = three_racks(36, has_site_etcd);
        world.boot_all();
        assert!(world.commits_steadily(5, 20));
        world.cuts.extend((12..24).flat_map(|a| (24..36).map(move |b| (HostId(a), HostId(b)))));
        assert!(world.commits_steadily(100, 40));
    }
}

#[test]
fn hosts_that_sit_out_return_at_once_when_commits_need_them() {
    for starter in Starter::ALL {
        let mut world = under_way(Setup { starter, end: Time::MAX, ..Setup::of(9) });
        world.infect(5..9, Some(Sickness::WorkersCrash));
        world.kill_worker(HostId(0));
        assert!(world.commits_steadily(5, 20));
        assert_eq!(world.working(), [0, 1, 2, 3, 4]);
        world.infect([7], None);
        world.crash(HostId(1));
        assert!(world.commits_steadily(3, 10));
        assert_eq!(world.working(), [0, 2, 3, 4, 7]);
    }
}

#[test]
fn a_host_that_stays_sick_sits_out_for_longer_each_time() {
    let mut world = under_way(Setup { end: Time::MAX, ..Setup::of(5) });
    world.infect([4], Some(Sickness::WorkersCrash));
    world.kill_worker(HostId(0));
    world.run_for(10 * SECOND);
    let before = world.promises.plans.len();
    world.run_for(320 * SECOND);
    let tries = world.promises.plans[before..].iter().filter(|plan| plan.member(HostId(4)).is_some());
    assert_eq!(tries.count(), 3);
}

#[test]
fn any_sick_minority_leaves_the_others_to_commit() {
    for seed in 0..6 {
        let hosts = [7, 12, 18][seed as usize % 3];
        let mut world = three_racks(hosts, true);
        world.random = Random::new(seed, 0);
        world.boot_all();
        world.run_for(SECOND * (seed % 2 * 5) as u32);
        // Two racks are left with a sound host.
        for _ in 0..(hosts - 1) / 2 {
            let (host, kind) = (world.pick_host().0, world.random.below(5) as usize);
            world.infect([host].into_iter().filter(|&it| it != 1 && it != hosts - 1), Some(SICKNESSES[kind]));
        }
        world.kill_worker(HostId(1));
        assert!(world.commits_steadily(60, 100), "seed {seed}: {:?}", world.failures);
    }
}

/// Commits need every sound host, and the sick ones are tried again twice.
#[test]
fn a_bare_majority_is_found_again_each_time_that_the_sick_hosts_are_tried() {
    let mut world = three_racks(24, false);
    world.boot_all();
    assert!(world.commits_steadily(5, 20));
    world.infect(13..24, Some(Sickness::AcceptsNoConnections));
    world.kill_worker(HostId(0));
    assert!(world.commits_steadily(200, 60));
}
