//! Machines join a running run, and leave it.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::{Ending, HostId, Input};

use crate::old_disks::take_over;
use crate::random::{for_each_seed, keep_running};
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, under_way};

pub fn endless(starter: Starter, hosts: usize) -> Setup {
    Setup { starter, end: Time::MAX, ..Setup::of(hosts) }
}

/// A run that lists only the first so many machines. No host is running yet.
pub fn with_guests(seed: u64, listed: usize, setup: Setup) -> World {
    let mut world = World::new(seed, setup);
    world.guests = world.hosts().skip(listed).collect();
    world.promises.unlisted = world.guests.clone();
    world
}

impl World {
    /// The launcher reads a hosts file that has only these lines.
    pub fn list_only(&mut self, listed: impl IntoIterator<Item = u32>) {
        let listed = BTreeSet::from_iter(listed.into_iter().map(HostId));
        self.promises.unlisted = self.hosts().filter(|host| !listed.contains(host)).collect();
        self.removed = &self.promises.unlisted - &self.guests;
        self.launcher.roster = self.launcher.roster.next(0);
        for host in Vec::from_iter(self.hosts().filter(|&host| self.has_login(host))) {
            self.tell(host, Input::Roster(self.roster()));
            if listed.contains(&host) {
                self.boot(host)
            }
        }
    }

    fn assert_handed_over(&mut self, hosts: impl Iterator<Item = u32>) {
        let expected = BTreeSet::from_iter(hosts.map(HostId));
        assert!(
            self.run_until(10 * SECOND, |world| world.departures.len() == expected.len()),
            "{:?}",
            self.departures
        );
        assert!(
            self.departures
                .iter()
                .all(|(host, ending)| expected.contains(host) && *ending == Ending::Left(true))
        );
        expected.into_iter().for_each(|host| self.destroy(host));
        assert!(self.promises.plans.iter().all(|plan| plan.recoveries == 0));
        self.kill_worker(self.last_plan().leader);
        assert!(self.commits_within(5 * SECOND) && self.commits_within(5 * SECOND));
        assert!(self.promises.plans.iter().all(|plan| plan.lost().is_none()));
    }
}

#[test]
fn a_launched_run_moves_to_fewer_machines_or_to_other_ones_and_computes_nothing_again() {
    for listed in [0..4, 12..16, 16..20] {
        let mut world = World::new(1, endless(Starter::Launcher, 20));
        world.list_only(0..16);
        assert!(world.commits_within(5 * SECOND));
        world.list_only(listed.clone());
        world.assert_handed_over((0..16).filter(|host| !listed.contains(host)));
        assert_eq!(world.working(), Vec::from_iter(listed));
    }
}

#[test]
fn hosts_that_replace_all_others_compute_nothing_again_though_they_find_each_other_first() {
    for delay in [SECOND, 3 * SECOND] {
        let mut world = World::new(1, endless(Starter::Launcher, 8));
        world.list_only(0..5);
        assert!(world.commits_within(5 * SECOND));
        world.cuts = (0..5).flat_map(|old| (5..8).map(move |new| (HostId(old), HostId(new)))).collect();
        world.list_only(5..8);
        world.run_for(delay);
        world.cuts.clear();
        world.assert_handed_over(0..5);
    }
}

#[test]
fn hosts_that_replace_all_others_go_on_by_themselves_if_those_are_gone() {
    let mut world = World::new(1, endless(Starter::Launcher, 8));
    world.list_only(0..5);
    assert!(world.commits_within(5 * SECOND));
    (0..5).for_each(|host| world.destroy(HostId(host)));
    world.list_only(5..8);
    assert!(world.run_until(6 * SECOND, |world| world.working() == [5, 6, 7]));
    assert!(world.commits_within(5 * SECOND));
}

#[test]
fn commits_go_on_once_a_launcher_has_removed_the_lines_of_a_lost_majority() {
    let mut world = under_way(endless(Starter::Launcher, 9));
    (3..9).for_each(|host| world.destroy(HostId(host)));
    world.run_for(20 * SECOND);
    world.list_only(0..3);
    assert!(world.commits_within(3 * SECOND));
}

#[test]
fn a_host_that_is_told_to_leave_hands_over_first_even_if_it_leads() {
    for (host, most_working, epochs) in [(0, 5, 3), (2, 5, 3), (4, 3, 2)] {
        let mut world = under_way(Setup { most_working, ..endless(Starter::Hand, 5) });
        world.tell(HostId(host), Input::Leave);
        world.assert_handed_over([host].into_iter());
        assert_eq!(world.promises.plans.len(), epochs);
    }
}

#[test]
fn a_run_whose_hosts_are_all_told_to_leave_stops_at_a_new_commit() {
    tell_all_to_leave(STEP);
}

#[test]
fn hosts_that_have_begun_to_hand_over_take_part_in_the_last_commit_once_the_rest_are_told_to_leave_too() {
    (2..=15).for_each(|hundredths| tell_all_to_leave(SECOND / 100 * hundredths));
}

fn tell_all_to_leave(gap: Duration) {
    let mut world = under_way(endless(Starter::Hand, 5));
    let before = world.promises.announced;
    for host in world.hosts() {
        world.tell(host, Input::Leave);
        world.run_for(gap);
    }
    assert!(
        world.run_until(5 * SECOND, |world| world.departures.len() == 5) && world.promises.announced > before
    );
    assert!(
        world
            .departures
            .iter()
            .all(|(_, ending)| *ending == Ending::Preempted(Some(world.promises.announced))),
        "{gap:?} apart: {:?}",
        world.departures
    );
}

#[test]
fn guests_get_work_and_outlive_the_leader_but_have_no_vote() {
    let mut world = with_guests(1, 4, endless(Starter::Hand, 7));
    (0..4).for_each(|host| world.boot(HostId(host)));
    assert!(world.commits_within(5 * SECOND));
    world.boot_all();
    assert!(
        world.run_until(5 * SECOND, |world| world.working().len() == 7) && world.commits_within(5 * SECOND)
    );
    world.crash(HostId(0));
    assert!(
        world.commits_within(5 * SECOND) && world.commits_within(5 * SECOND) && world.working().len() == 6
    );
    world.crash(HostId(2));
    world.run_for(SECOND);
    assert!(!world.commits_within(30 * SECOND) && world.has_said("commits need most of the hosts"));
    world.crash(HostId(1));
    world.crash(HostId(3));
    assert!(world.run_until(130 * SECOND, |world| world.failures.len() == 3));
}

#[test]
fn the_disks_of_guests_do_not_stand_in_for_a_listed_hosts_after_a_power_cut() {
    let mut world = with_guests(1, 4, endless(Starter::Hand, 6));
    (0..4).for_each(|host| world.boot(HostId(host)));
    world.run_for(20 * SECOND);
    world.cut_power();
    world.run_for(STEP * 2);
    (0..3).for_each(|host| world.destroy(HostId(host)));
    [0, 1, 2, 4, 5].into_iter().for_each(|host| world.boot(HostId(host)));
    assert!(!world.commits_within(40 * SECOND) && world.has_said("the disks of 4 hosts have been read"));
}

/// Two hosts of three are taken to have committed nothing, since they are too few for the copies.
#[test]
fn a_guest_does_not_let_two_listed_hosts_of_three_commit() {
    let mut world = with_guests(1, 3, endless(Starter::Hand, 4));
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    world.crash(HostId(2));
    world.run_for(SECOND);
    assert!(!world.commits_within(20 * SECOND) && world.working() == [0, 1, 3]);
}

#[test]
fn no_faults_take_a_commit_back_while_hosts_join_and_leave_and_take_over() {
    for_each_seed(|world| {
        let listed = (world.machines.len() - world.random.below(4) as usize % world.machines.len()).max(2);
        *world = with_guests(world.random.bits(), listed, world.setup.clone());
        world.boot_all();
        for _ in 0..world.random.below(8) {
            let (host, delay) = (world.pick_host(), STEP * world.random.below(1500) as u32);
            world.deliver_after(delay, host, Input::Leave);
        }
        world.suffer(32 * SECOND);
        world.heal();
        world.failures.retain(|why| !why.contains("no host of the run has answered"));
        let before = world.promises.announced;
        assert!(keep_running(world, |world| world.promises.announced > before), "commits never resume");
        take_over(world);
    });
}
