//! Runs with tables that go through hundreds of epochs. Each epoch adds to the rows that a commit lists.

use warpsim_catalog::{Commit, EpochId, PieceRange};
use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::world::{STEP, Setup, World};
use crate::{SECOND, under_way};

#[test]
fn neither_messages_nor_the_value_in_etcd_grow_with_the_number_of_epochs() {
    for loss in [0.0, 0.05] {
        let setup =
            Setup { has_site_etcd: true, checkpoint_every: Some(SECOND / 5), end: Time::MAX, ..Setup::of(7) };
        let mut world = World::new(1, setup);
        (world.has_tables, world.loss) = (true, loss);
        world.boot_all();
        for epoch in 0..300 {
            assert!(
                world.commits_within(100 * SECOND) && world.commits_within(100 * SECOND),
                "epoch {epoch}"
            );
            let host = HostId(epoch % 7);
            if epoch % 10 == 0 {
                world.crash(host);
                world.boot(host);
            } else {
                world.kill_worker(host);
            }
        }
        let in_etcd = postcard::to_stdvec(&world.site_etcd).unwrap().len();
        assert!(in_etcd < 200 && world.largest_message < 10_000, "{in_etcd}, {}", world.largest_message);

        // All of the rows are still listed, and no checkpoint has had to be computed again.
        assert!(world.promises.plans.iter().all(|plan| plan.lost().is_none()));
        let (plan, plans) = (world.last_plan(), &world.promises.plans);
        let rows = &plan.origin.as_ref().unwrap().commit.rows;
        assert!(rows.len() > 1400, "{} ranges", rows.len());
        for origin in plans.iter().filter_map(|plan| plan.origin.as_ref()) {
            assert!(rows.starts_with(&origin.commit.rows));
        }
    }
}

#[test]
fn the_notice_that_ends_a_run_at_until_does_not_grow_with_the_epochs() {
    let setup =
        Setup { has_site_etcd: true, checkpoint_every: Some(SECOND / 5), end: Time::MAX, ..Setup::of(7) };
    let mut world = World::new(1, setup);
    world.has_tables = true;
    world.boot_all();
    for epoch in 0..300 {
        assert!(world.commits_within(100 * SECOND) && world.commits_within(100 * SECOND));
        world.kill_worker(HostId(epoch % 7));
    }
    world.cut_power();
    world.setup.until = Some(world.promises.announced + Time(100));
    world.boot_all();
    assert!(world.largest_message < 10_000);
    world.run_for(60 * SECOND);
    assert!(world.promises.has_stopped);
    assert!(world.largest_message < 10_000, "the notice has grown to {} bytes", world.largest_message);
}

#[test]
fn messages_do_not_grow_without_etcd_while_hosts_keep_falling_silent() {
    let mut world =
        World::new(1, Setup { checkpoint_every: Some(SECOND / 5), end: Time::MAX, ..Setup::of(7) });
    world.has_tables = true;
    world.boot_all();
    while world.promises.plans.len() < 300 {
        assert!(world.commits_within(100 * SECOND), "after {} epochs", world.promises.plans.len());
        let (host, plan) = (world.pick_host(), world.last_plan());
        match world.random.below(10) {
            0 => world.cut_power(),
            1..5 => world.pause(host, 2 * SECOND),
            _ => world.kill_worker(plan.leader),
        }
        world.boot_all();
    }
    assert!(world.largest_message < 10_000, "{}", world.largest_message);
}

/// Reports and plans then take hundreds of round trips each, which is longer than any timeout stretches to.
#[test]
fn a_recovery_gets_through_with_as_many_rows_as_a_thousand_epochs_of_a_hundred_hosts_leave() {
    let log = |index: u32| {
        let epoch = EpochId(u64::MAX - u64::from(index / 100));
        PieceRange { epoch, rank: index % 100, first: 0, end: 1 }
    };
    let rows = Vec::from_iter((0..100_000).map(log));
    for hosts in [3, 5] {
        let mut world = under_way(Setup { end: Time::MAX, ..Setup::of(hosts) });
        world.cut_power();
        for (index, machine) in world.machines.iter_mut().enumerate() {
            machine.disk.commits.values_mut().flatten().for_each(|commit| commit.rows.clone_from(&rows));
            let held = rows.iter().filter(|log| (log.rank as usize + index) % hosts < 3);
            machine.disk.pieces.extend(held.flat_map(|log| log.ids()));
        }
        let epochs = world.promises.plans.len();
        world.boot_all();
        assert!(world.commits_within(200 * SECOND), "{hosts} hosts commit nothing");
        let plan = world.last_plan();
        let inherited = &plan.origin.as_ref().unwrap().commit.rows;
        assert_eq!((plan.members.len(), inherited.len(), plan.lost()), (hosts, rows.len(), None));
        assert_eq!(world.promises.plans.len(), epochs + 1);
    }
}

/// Nobody may begin until every member has nearly all of the plan, so none must be waited for that never will.
#[test]
fn a_recovery_with_long_reports_gets_through_whatever_strikes_a_host_meanwhile() {
    let log = |rank| PieceRange { epoch: EpochId(u64::MAX), rank, first: 0, end: 1 };
    let rows = Vec::from_iter((0..3_000).map(log));
    let faults: [fn(&mut World, HostId); 6] = [
        World::crash,
        |world, host| {
            world.crash(host);
            world.boot(host);
        },
        |world, host| world.pause(host, SECOND),
        |world, host| world.cut_off(&[host]),
        |world, host| world.one_way_cuts.extend(world.hosts().map(|other| (other, host))),
        |world, host| world.one_way_cuts.extend(world.hosts().map(|other| (host, other))),
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        for instant in 0..20 {
            // Without etcd it would take every host after the power cut.
            let mut world = under_way(Setup { end: Time::MAX, has_site_etcd: true, ..Setup::of(5) });
            world.cut_power();
            for machine in &mut world.machines {
                machine.disk.commits.values_mut().flatten().for_each(|commit| commit.rows.clone_from(&rows));
                machine.disk.pieces.extend(rows.iter().flat_map(|log| log.ids()));
            }
            world.boot_all();
            world.run_for(STEP * 3 * instant);
            fault(&mut world, HostId(instant % 3));
            world.one_way_cuts.retain(|(from, to)| from != to);
            assert!(world.commits_within(30 * SECOND), "fault {index} at {instant}");
        }
    }
}

/// One host was away when the others pruned the checkpoint, and its copy is all that is left.
#[test]
fn every_member_gets_the_whole_record_of_the_checkpoint_that_it_resumes_from() {
    let mut world = under_way(Setup::of(3));
    world.cut_power();
    let last = world.machines[0].disk.commits.values().flatten().next_back().unwrap().clone();
    world.machines[1].disk.commits.clear();
    let abridged = Commit::abridged(last.checkpoint, last.totals);
    world.machines[2].disk.commits.insert(last.checkpoint, Some(abridged));
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    let records = world.machines.iter().map(|machine| machine.disk.commits[&last.checkpoint].as_ref());
    assert_eq!(Vec::from_iter(records), [Some(&last); 3]);
}
