//! Runs drawn from seeds, in which hosts that were started by hand are paused just before they would print. Each line
//! is held against all hosts' earlier lines.

use warpsim_model::Time;
use warpsim_recovery::{HostId, Input, Plan, timeouts};

use crate::random::{for_each_seed, keep_running};
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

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

#[test]
fn no_leader_that_a_firewall_makes_seem_dead_is_overtaken_as_it_prints() {
    for_each_seed(|world| {
        start_by_hand(world);
        (world.setup.checkpoint_every, world.late_lines, world.cuts_reset) = (Some(STEP), 0.4, true);
        for _ in 0..4 {
            world.heal();
            world.run_for(2 * SECOND);
            // Leases are longer after failures.
            for _ in 0..12 {
                let host = world.pick_host();
                world.kill_worker(host);
                world.run_for(STEP * 6);
            }
            let wait = STEP * world.random.below(10) as u32;
            world.run_for(wait);
            let Some(leader) = world.promises.plans.last().map(|plan| plan.leader) else { return };
            let span = STEP * world.random.below(75) as u32;
            world.pause(leader, span);
            world.cut_off(&[leader]);
            world.run_for(2 * SECOND);
        }
    });
}

/// One leader's epochs follow each other quickly, and a host is cut off from one of them as it prints.
#[test]
fn no_host_is_overtaken_though_the_wait_for_its_lease_runs_on_through_epochs() {
    for_each_seed(|world| {
        start_by_hand(world);
        (world.setup.checkpoint_every, world.late_lines) = (Some(STEP), 0.4);
        world.boot_all();
        for _ in 0..40 {
            let host = world.pick_host();
            match world.random.below(6) {
                0 => world.heal(),
                1 => {
                    let span = STEP * world.random.below(40) as u32;
                    world.pause(host, span);
                    world.run_for(STEP);
                    world.cut_off(&[host]);
                }
                2 => {
                    world.crash(host);
                    world.boot(host);
                }
                _ => world.kill_worker(host),
            }
            let wait = STEP * world.random.below(50) as u32;
            world.run_for(wait);
        }
    });
}

/// The leader has led for far longer than a lease lasts. That must not count for a host which has only just left.
#[test]
fn the_wait_for_leases_begins_again_whenever_another_host_leaves() {
    let setup = Setup { starter: Starter::Hand, checkpoint_every: Some(STEP), ..Setup::of(7) };
    let mut world = under_way(setup);
    for host in hosts([6, 5, 4]) {
        world.run_for(20 * SECOND);
        world.cut_off(&[host]);
        let cut_at = world.now;
        let leader = world.last_plan().leader;
        // A firewall that refuses connections is noticed at once, and long before the lease ends.
        if host == HostId(5) {
            world.run_for(STEP);
            world.tell(leader, Input::Gone(host));
        }
        let is_without_it = |plan: &Plan| plan.leader == leader && plan.member(host).is_none();
        assert!(world.run_until(10 * SECOND, |world| is_without_it(&world.last_plan())));
        let lease = timeouts::LEASE + timeouts::PRINTING;
        assert!(
            !world.commits_within((cut_at + lease).saturating_sub(world.now + STEP)),
            "{host} may still print"
        );
        assert!(world.commits_within(10 * SECOND));
        world.crash(host);
    }
}

/// Each group has its own leader and grants it a lease, so only etcd can tell it of the other.
#[test]
fn no_group_that_the_sites_etcd_has_shut_out_prints_a_line_below_the_others_commit() {
    for_each_seed(|world| {
        let (checkpoint_every, hosts) = (Some(STEP * 5), 2 + world.random.below(4) as usize);
        let (has_store, has_site_etcd, starter, end) = (true, true, Starter::Hand, Time::MAX);
        let setup = Setup { has_store, has_site_etcd, starter, checkpoint_every, end, ..Setup::of(hosts) };
        *world = World::new(world.random.bits(), setup);
        world.boot_all();
        assert!(world.commits_within(5 * SECOND));
        let hosts = Vec::from_iter(world.hosts());
        let side = 1 + world.random.below(hosts.len() as u64 - 1) as usize;
        world.cut_off(&hosts[..side]);
        world.run_for(12 * SECOND);
        world.late_lines = [0.0, 0.3][world.random.below(2) as usize];
        for _ in 0..6 {
            assert!(world.commits_within(20 * SECOND), "the groups keep each other from committing");
            let wait = STEP * world.random.below(10) as u32;
            world.run_for(wait);
            let span = STEP * world.random.below(300) as u32;
            let group = if world.random.chance(0.5) { &hosts[..side] } else { &hosts[side..] };
            group.iter().for_each(|&host| world.pause(host, span));
            world.run_for(span + SECOND);
        }
    });
}

fn start_by_hand(world: &mut World) {
    world.cut_power();
    world.run_for(3 * SECOND);
    world.setup.starter = Starter::Hand;
}

#[test]
fn a_commit_that_waits_for_the_leases_of_absent_hosts_says_so() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(5) });
    world.cut_power();
    world.boot_all();
    assert!(world.run_until(SECOND, |world| world.last_plan().recoveries > 0));
    world.run_for(STEP * 10);
    world.crash(HostId(4));
    assert!(
        world.commits_within(10 * SECOND) && world.has_said("until the leases of the hosts that are absent")
    );
}

#[test]
fn hosts_started_by_hand_commit_though_etcd_takes_longer_to_answer_than_its_lease_lasts() {
    let setup = Setup { has_site_etcd: true, starter: Starter::Hand, end: Time::MAX, ..Setup::of(4) };
    let mut world = World::new(1, setup);
    world.etcd_delay = 2 * SECOND;
    world.boot_all();
    assert!((0..3).all(|_| world.commits_within(20 * SECOND)));
}

/// The answer to the first group's commit is still on its way when the second shuts that group out.
#[test]
fn no_slow_answer_of_etcd_lets_a_group_print_below_the_commit_of_one_that_it_answers_at_once() {
    for wait in 0..10 {
        let setup = Setup { has_site_etcd: true, starter: Starter::Hand, end: Time::MAX, ..Setup::of(7) };
        let mut world = World::new(wait.into(), Setup { most_working: 1, ..setup });
        world.etcd_delay = 8 * SECOND;
        world.boot_all();
        assert!(world.commits_within(60 * SECOND));
        world.run_for(STEP * 10 * wait);
        let plan = world.last_plan();
        world.cut_off(&Vec::from_iter(world.hosts().filter(|&host| plan.needs(host))));
        // The second group has the checkpoint too, or it would be far behind.
        let files = world.machines[plan.leader.index()].disk.files.clone();
        world.machines.iter_mut().for_each(|machine| machine.disk.files.extend(&files));
        world.etcd_delay = STEP;
        world.run_for(30 * SECOND);
        assert!(world.commits_within(30 * SECOND));
    }
}

#[test]
fn a_launched_run_makes_no_commit_until_its_leader_has_said_where_it_resumes() {
    let mut world = under_way(Setup::of(5));
    world.crash(HostId(4));
    assert!(world.run_until(SECOND, |world| world.working().len() == 4));
    world.late_lines = 1.0;
    let records = world.promises.records.len();
    assert!(!world.commits_within(4 * SECOND));
    assert!(world.promises.records.len() > records, "there was nothing to commit");
    world.late_lines = 0.0;
    assert!(world.commits_within(SECOND));
}
