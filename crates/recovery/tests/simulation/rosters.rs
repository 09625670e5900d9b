//! A launcher edits its hosts file, though it can't tell every host.

use warpsim_recovery::{Ending, HostId};

use crate::machine::Sickness;
use crate::membership::{endless, with_guests};
use crate::random::for_each_seed;
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

fn launched(hosts: usize) -> Setup {
    endless(Starter::Launcher, hosts)
}

impl World {
    /// The first may have been under way.
    pub fn commits_again_within(&mut self, wait: std::time::Duration) -> bool {
        self.commits_within(wait) && self.commits_within(wait)
    }

    /// Starts the guests and the listed hosts.
    fn boot_wanted(&mut self) {
        Vec::from_iter(self.hosts().filter(|host| !self.removed.contains(host)))
            .into_iter()
            .for_each(|host| self.boot(host));
    }
}

/// The promises are checked at each commit.
#[test]
fn copies_spread_to_machines_and_racks_that_are_added_only_as_spares() {
    for (racks, first) in [(vec![0; 5], 2), (vec![0, 0, 0, 1, 2], 3)] {
        let mut world = World::new(1, Setup { racks, most_working: 1, ..launched(5) });
        for listed in [first, 5] {
            world.list_only(0..listed);
            assert!(world.commits_again_within(10 * SECOND));
        }
    }
}

#[test]
fn copies_spread_over_racks_that_are_named_while_the_run_goes_on() {
    let mut world = under_way(launched(9));
    world.promises.locations =
        Setup { racks: (0..9).map(|host| host % 3).collect(), ..launched(9) }.locations();
    world.list_only(0..9);
    assert!(world.commits_again_within(5 * SECOND) && world.departures.is_empty());
}

#[test]
fn hosts_that_an_edit_has_made_a_minority_commit_nothing_until_more_have_come() {
    let mut world = World::new(1, launched(7));
    world.list_only(0..3);
    assert!(world.commits_within(10 * SECOND));
    world.launcher.lost_logins = hosts([3, 4, 5, 6]).into();
    world.list_only(0..7);
    assert!(!world.commits_within(20 * SECOND) && world.has_said("going on with 3 of 7 hosts"));
    world.heal();
    assert!(world.commits_within(10 * SECOND));
}

#[test]
fn a_guest_hears_from_the_hosts_of_a_machine_that_is_added() {
    let mut world = with_guests(1, 4, launched(5));
    for listed in [3, 4] {
        world.list_only(0..listed);
        world.boot(HostId(4));
        assert!(world.run_until(10 * SECOND, |world| {
            world.promises.plans.last().is_some_and(|plan| plan.members.len() == listed as usize + 1)
        }));
        assert!(world.commits_again_within(5 * SECOND));
    }
}

/// No launcher gives two rosters one version, but it is the only way to a plan that a member can't use.
#[test]
fn a_member_says_why_it_refuses_a_plan_and_the_others_go_on_without_it() {
    let mut world = with_guests(1, 4, launched(5));
    world.boot(HostId(3));
    (world.guests, world.promises.unlisted) = Default::default();
    world.boot_all();
    assert!(world.commits_again_within(20 * SECOND) && world.has_said("host 3 refuses the plan"));
}

#[test]
fn guests_keep_no_copy_that_listed_hosts_have_room_for() {
    let mut world = with_guests(1, 3, launched(12));
    world.boot_all();
    assert!(
        world.commits_again_within(10 * SECOND)
            && world.run_until(10 * SECOND, |world| world.working().len() == 12)
    );
    assert!(world.commits_again_within(5 * SECOND));
    world.cut_power();
    (1..12).for_each(|host| world.destroy(HostId(host)));
    world.run_for(SECOND);
    world.list_only(0..3);
    assert!(
        world.commits_within(20 * SECOND) && world.promises.plans.iter().all(|plan| plan.lost().is_none())
    );
}

#[test]
fn guests_whose_workers_crash_do_not_end_the_run_however_many_they_are() {
    for all in [9, 14] {
        let mut world = with_guests(1, 5, launched(all));
        world.list_only(0..5);
        assert!(world.commits_within(10 * SECOND));
        world.machines[5..].iter_mut().for_each(|guest| guest.sickness = Some(Sickness::WorkersCrash));
        world.boot_all();
        world.run_for(200 * SECOND);
        assert!(world.failures.is_empty() && world.commits_within(10 * SECOND), "{:?}", world.failures);
    }
}

#[test]
fn the_authority_that_a_guest_remembers_from_an_earlier_run_is_not_waited_for() {
    let mut world = with_guests(1, 3, launched(4));
    world.list_only(0..3);
    world.run_for(10 * SECOND);
    world.boot_all();
    world.run_for(5 * SECOND);
    world.cut_power();
    (0..3).for_each(|host| world.destroy(HostId(host)));
    world.run_for(SECOND);
    world.promises.begin_another_run();
    (world.launcher.folder, world.launcher.record) = (1, Default::default());
    world.list_only(0..3);
    assert!(world.commits_within(10 * SECOND));
    world.boot_all();
    world.run_for(5 * SECOND);
    assert!(world.commits_again_within(20 * SECOND) && world.working().len() == 4);
}

#[test]
fn a_leader_whose_login_is_lost_makes_way_for_a_host_that_has_one() {
    for lost in [1, 4] {
        let mut world = under_way(launched(5));
        world.launcher.lost_logins = (0..lost).map(HostId).collect();
        assert!(world.commits_again_within(10 * SECOND) && world.last_plan().leader == HostId(lost));
    }
}

#[test]
fn a_leader_stays_while_no_host_has_a_login_and_when_all_get_one_again() {
    let mut world = under_way(launched(5));
    world.run_for(10 * SECOND);
    let plans = world.promises.plans.len();
    for (lost, seconds) in [(1, 1), (5, 30), (1, 3), (0, 10)] {
        world.launcher.lost_logins = (0..lost).map(HostId).collect();
        world.run_for(seconds * SECOND);
    }
    assert_eq!(world.promises.plans.len(), plans);
}

#[test]
fn a_host_that_has_no_login_hears_from_the_others_that_it_is_removed() {
    for removed in [0, 4] {
        let mut world = under_way(launched(5));
        world.launcher.lost_logins.insert(HostId(removed));
        world.list_only((0..5).filter(|&host| host != removed));
        assert!(world.commits_again_within(4 * SECOND));
        assert_eq!(world.departures, [(HostId(removed), Ending::Left(true))]);
    }
}

#[test]
fn no_mix_of_edits_guests_lost_logins_and_relaunches_takes_a_commit_back_or_stops_the_commits() {
    for_each_seed(|world| {
        let all = world.machines.len();
        let known = all - world.random.below(all as u64 / 2 + 1) as usize;
        let most_working = [1, 3, usize::MAX][world.random.below(3) as usize];
        let (setup, trace) =
            (Setup { starter: Starter::Launcher, most_working, ..world.setup.clone() }, world.trace);
        *world = with_guests(world.random.bits(), known, setup);
        world.trace = trace;
        world.boot_all();
        for _ in 0..12 {
            let wait = STEP * world.random.below(300) as u32;
            world.run_for(wait);
            let host = world.pick_host();
            match world.random.below(8) {
                0..=2 => edit_at_random(world, known),
                3 => _ = world.launcher.lost_logins.insert(host),
                4 => world.pause(host, 2 * wait),
                5 => world.crash(host),
                6 => world.relaunch(),
                _ => world.boot_wanted(),
            }
        }
        world.roster().voters.iter().for_each(|&host| world.log_in(host));
        for _ in 0..2 {
            let before = world.promises.announced;
            let commits = |world: &mut World| {
                world.boot_wanted();
                world.promises.announced > before
            };
            assert!(world.run_until(200 * SECOND, commits), "commits never resume");
            world.crash(world.last_plan().leader);
        }
    });
}

/// Lists some of the first so many machines, and may move them to other racks.
fn edit_at_random(world: &mut World, known: usize) {
    world.promises.before_edit();
    if world.random.chance(0.3) {
        world.setup.racks = world.hosts().map(|_| world.random.below(3) as u32).collect();
        world.promises.locations = world.setup.locations();
    }
    let kept = world.random.below(known as u64) as u32;
    let listed = Vec::from_iter((0..known as u32).filter(|&host| host == kept || world.random.chance(0.7)));
    world.log(format_args!("the hosts are now {listed:?}, at {:?}", world.promises.locations));
    world.list_only(listed);
}

/// As a spare it has no link whose failure would end the epoch.
#[test]
fn a_member_that_cannot_begin_for_want_of_the_roster_is_left_out_after_thirty_seconds() {
    let mut world = under_way(Setup { most_working: 1, ..launched(5) });
    let spare = world.hosts().find(|&host| !world.last_plan().needs(host)).unwrap();
    (world.launcher.lost_logins, world.miss_rosters) = ([spare].into(), [spare].into());
    world.list_only(0..5);
    world.kill_worker(HostId(0));
    let has_left_it_out = |world: &mut World| world.has_said("it does not begin the epoch");
    assert!(!world.run_until(29 * SECOND, has_left_it_out) && world.run_until(3 * SECOND, has_left_it_out));
    assert!(world.commits_again_within(5 * SECOND) && world.last_plan().member(spare).is_none());
}
