//! Runs drawn from seeds, whose calls on the disk fail now and then, or that share their store with another run.

use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId};
use warpsim_model::Time;
use warpsim_recovery::{Failure, HostId, Input};

use crate::SECOND;
use crate::machine::DiskTask;
use crate::promises::totals;
use crate::random::for_each_seed;
use crate::world::World;

#[test]
fn no_calls_that_fail_now_and_then_take_a_commit_back_or_stop_the_commits() {
    for_each_seed(|world| {
        let chance = [0.005, 0.02][world.random.below(2) as usize];
        keep_committing(world, |world, host| {
            if world.random.chance(chance) {
                fail_next_task(world, host);
            }
        });
    });
}

#[test]
fn no_checkpoint_of_another_run_in_the_store_takes_a_commit_back_or_stops_the_commits() {
    for_each_seed(|world| {
        world.cut_power();
        (world.setup.has_store, world.promises.has_store) = (true, true);
        keep_committing(world, |world, host| {
            let next = world.process(host).and_then(|process| process.disk_queue.front());
            if matches!(next, Some(DiskTask::List(_, true))) && world.random.chance(0.3) {
                adopt_checkpoint(world);
            }
        });
    });
}

/// Crashes some hosts again and again, and each time demands a commit, though the disturbance goes on.
fn keep_committing(world: &mut World, disturb: impl Fn(&mut World, HostId)) {
    for _ in 0..5 {
        let before = world.promises.announced;
        let commits = world.run_until(300 * SECOND, |world| {
            world.boot_all();
            world.hosts().for_each(|host| disturb(world, host));
            world.promises.announced > before
        });
        assert!(commits, "commits stop");
        let share = [0.2, 1.0][world.random.below(2) as usize];
        for host in world.hosts() {
            if world.random.chance(share) {
                world.crash(host);
            }
        }
    }
    assert_eq!(world.failures, [""; 0]);
}

/// Does what a host does when that task meets an error.
fn fail_next_task(world: &mut World, host: HostId) {
    let Some(task) = world.process(host).and_then(|process| process.disk_queue.pop_front()) else { return };
    world.log(format_args!("a call fails on {host}"));
    let (may_go_on, failure) = (world.random.chance(0.7), Failure::Transient("a call has failed".into()));
    match task {
        // What can't be read is passed over. The name of a record still tells its time.
        DiskTask::List(epoch, false) if may_go_on => {
            let mut inventory = world.machines[host.index()].disk.inventory();
            inventory.commits.retain(|_| world.random.chance(0.5));
            inventory.files.retain(|_| world.random.chance(0.5));
            world.tell(host, Input::DiskListed(epoch, inventory));
        }
        DiskTask::Write(CheckpointFileId { checkpoint, .. }, _) if may_go_on => {
            world
                .hosts()
                .for_each(|writer| world.tell(writer, Input::Failed(checkpoint.epoch, failure.clone())));
        }
        DiskTask::Record(commit, _) if may_go_on => {
            world.tell(host, Input::Failed(commit.checkpoint.epoch, failure))
        }
        DiskTask::Prune(..) => {}
        _ => world.crash(host),
    }
}

/// A leader that lists the store first copies another run's checkpoint, if that is later than any of its own.
fn adopt_checkpoint(world: &mut World) {
    let time = world.store.inventory().recorded + Time(1 + world.random.below(100));
    let checkpoint = CheckpointId { time, epoch: EpochId(world.random.bits()) };
    world.log(format_args!("{checkpoint:?} is copied from another run"));
    world.store.files.insert(CheckpointFileId { checkpoint, rank: 0, of: 1, first_lp: 0, end_lp: 1 }, true);
    world
        .store
        .commits
        .insert(checkpoint, Some(Commit { checkpoint, totals: totals(time, 0, 1), rows: Vec::new() }));
}
