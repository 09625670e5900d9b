//! Spares come and go within one epoch.

use std::collections::BTreeSet;

use warpsim_model::Time;
use warpsim_recovery::{HostId, Input, timeouts};

use crate::machine::Sickness;
use crate::random::{for_each_seed, keep_running};
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

fn with_spares(most_working: usize, hosts: usize) -> Setup {
    Setup { starter: Starter::Hand, most_working, end: Time::MAX, ..Setup::of(hosts) }
}

#[test]
fn hundreds_of_hosts_commit_every_checkpoint_while_one_spare_after_another_is_lost() {
    for (has_store, has_site_etcd) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new(1, Setup { has_store, has_site_etcd, ..with_spares(4, 256) });
        world.boot_all();
        assert!(world.commits_within(10 * SECOND));
        let mut commits = BTreeSet::from([world.promises.announced]);
        for spare in (248..256).map(HostId) {
            let before = commits.len();
            world.crash(spare);
            world.run_until(SECOND * 5 / 2, |world| {
                commits.insert(world.promises.announced);
                false
            });
            assert!(commits.len() >= before + 2, "{spare}, {has_store}, {has_site_etcd}");
        }
        let span = *commits.first().unwrap()..=*commits.last().unwrap();
        let checkpoints = world.promises.records.keys().map(|it| it.time).filter(|time| span.contains(time));
        assert_eq!((BTreeSet::from_iter(checkpoints), world.promises.plans.len()), (commits, 1));
    }
}

#[test]
fn no_fault_of_a_spare_ends_the_epoch() {
    let faults: [fn(&mut World, HostId); 4] = [
        World::destroy,
        |world, host| world.pause(host, 100 * SECOND),
        |world, host| world.cut_off(&[host]),
        |world, host| world.machines[host.index()].sickness = Some(Sickness::DiskHangs),
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        let mut world = under_way(with_spares(3, 7));
        fault(&mut world, HostId(5));
        assert!((0..20).all(|_| world.commits_within(7 * SECOND)), "fault {index}");
        assert!(world.has_said("going on without spare host 5"), "fault {index}");
        world.machines[5].sickness = None;
        world.heal();
        assert!((0..20).all(|_| world.commits_within(2 * SECOND)), "fault {index}");
        assert_eq!(world.machines[5].disk.inventory().recorded, world.promises.announced, "fault {index}");
        // One that is cut off has epochs of its own.
        assert_eq!(
            world.promises.plans.iter().filter(|plan| plan.members.len() > 1).count(),
            1,
            "fault {index}"
        );
    }
}

#[test]
fn spares_that_return_count_again_so_that_all_may_be_replaced_within_one_epoch() {
    let mut world = under_way(with_spares(3, 11));
    for spare in (3..11).cycle().take(24).map(HostId) {
        world.destroy(spare);
        world.boot(spare);
        assert!((0..4).all(|_| world.commits_within(2 * SECOND)));
    }
    assert_eq!(world.promises.plans.len(), 1);
}

#[test]
fn the_hosts_that_work_announce_nothing_once_the_spares_that_are_lost_leave_them_a_minority() {
    let mut world = under_way(with_spares(3, 7));
    (3..7).for_each(|spare| world.crash(HostId(spare)));
    world.run_for(SECOND);
    assert!(!world.commits_within(30 * SECOND) && world.has_said("commits need most of the hosts"));
}

/// Hosts 0 to 2 are paused, while the rest commit. The leader wakes to find spares with empty disks, and has yet to miss host 3.
#[test]
fn a_spare_with_an_empty_disk_does_not_take_the_place_of_one_that_has_committed_elsewhere() {
    let mut world = under_way(with_spares(3, 7));
    world.cut_off(&hosts([4, 5, 6]));
    assert!((0..4).all(|_| world.commits_within(3 * SECOND)));
    world.run_for(STEP * 5);
    hosts([0, 1, 2]).into_iter().for_each(|host| world.pause(host, 30 * SECOND));
    world.cuts.clear();
    world.cut_off(&hosts([0, 1, 2]));
    assert!(world.commits_within(25 * SECOND));
    world.run_until(30 * SECOND, |world| world.machines[0].paused_until <= world.now + 2 * STEP);
    world.crash(HostId(3));
    (4..7).for_each(|host| world.destroy(HostId(host)));
    world.run_for(STEP * 2);
    world.cuts.clear();
    world.cut_off(&hosts([3]));
    world.boot(HostId(4));
    assert!(!world.commits_within(30 * SECOND));
}

#[test]
fn the_next_epoch_waits_for_the_lease_of_a_spare_that_came_late_to_the_last() {
    let mut world = under_way(Setup { checkpoint_every: Some(STEP), ..with_spares(3, 5) });
    let (leader, spare) = (HostId(0), HostId(4));
    world.crash(spare);
    world.kill_worker(leader);
    world.run_for(5 * SECOND);
    world.boot(spare);
    world.run_for(5 * SECOND);
    assert!(world.last_plan().member(spare).is_none());
    world.cut_off(&[spare]);
    world.run_for(STEP);
    world.kill_worker(leader);
    world.tell(leader, Input::Gone(spare));
    world.run_for(STEP);
    assert!(!world.commits_within(timeouts::LEASE) && world.commits_within(SECOND));
}

#[test]
fn no_spare_that_is_dropped_or_comes_back_as_it_prints_is_overtaken() {
    for_each_seed(|world| {
        let setup = Setup {
            starter: Starter::Hand,
            most_working: 1,
            checkpoint_every: Some(STEP),
            ..world.setup.clone()
        };
        *world = World::new(world.random.bits(), setup);
        world.late_lines = 0.4;
        world.boot_all();
        assert!(world.commits_within(20 * SECOND));
        for _ in 0..12 {
            let (host, plan) = (world.pick_host(), world.last_plan());
            let spans = [25, 60, 60].map(|most| STEP * world.random.below(most) as u32);
            if plan.needs(host) {
                continue;
            }
            world.pause(host, spans[0]);
            world.run_for(STEP);
            world.cut_off(&[host]);
            // A firewall that refuses connections is noticed at once.
            world.tell(plan.leader, Input::Gone(host));
            if world.random.chance(0.2) {
                world.kill_worker(plan.leader);
            }
            world.run_for(spans[1]);
            world.heal();
            world.run_for(spans[2]);
        }
        let before = world.promises.announced;
        assert!(keep_running(world, |world| world.promises.announced > before), "commits never resume");
    });
}

#[test]
fn the_user_is_told_once_why_hosts_get_no_work_though_they_have_missed_the_first_epoch() {
    let mut world = World::new(1, Setup { most_working: 5, ..Setup::of(7) });
    world.hosts().take(5).for_each(|host| world.boot(host));
    world.run_for(10 * SECOND);
    assert!(world.working().len() == 5 && !world.has_said("hosts get work"));
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    world.crash(HostId(0));
    assert!(world.commits_within(10 * SECOND));
    let notices = Vec::from_iter(world.promises.notices.iter().filter(|it| it.contains("hosts get work")));
    assert!(matches!(notices[..], [only] if only.starts_with("5 of the 7")), "{notices:?}");
}
