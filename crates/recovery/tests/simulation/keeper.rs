//! Whatever must survive has all its copies, and nothing else takes up room. Both are judged by what is on the disks.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::{CheckpointId, Commit, PieceId};
use warpsim_model::Time;
use warpsim_recovery::{Failure, HostId, Input, Location};

use crate::machine::Disk;
use crate::random::{for_each_seed, keep_running};
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

impl World {
    fn holders(&self, has: impl Fn(&Disk) -> bool) -> BTreeSet<Option<HostId>> {
        let disks = self.hosts().map(|host| (Some(host), &self.machines[host.index()].disk));
        disks.chain([(None, &self.store)]).filter(|(_, disk)| has(disk)).map(|(host, _)| host).collect()
    }

    /// The records of the checkpoints that have been announced, in order.
    fn announced(&self) -> Vec<&Commit> {
        let record = |id| self.machines.iter().find_map(|it| it.disk.commits.get(id)?.as_ref());
        self.promises.checked.iter().filter_map(record).collect()
    }

    /// A piece of this commit's that lacks a copy. One in a store must have a spare on some disk.
    fn piece_that_lacks_copies(&self, commit: &Commit) -> Option<PieceId> {
        commit.rows.iter().flat_map(|rows| rows.ids()).find(|piece| {
            let holders = self.holders(|disk| disk.pieces.contains(piece));
            !self.promises.is_durable(Some(&holders)) || holders.iter().all(Option::is_none)
        })
    }

    fn lacks_copies(&self, id: CheckpointId) -> bool {
        let disks = self.machines.iter().map(|machine| &machine.disk).chain([&self.store]);
        let files =
            BTreeSet::from_iter(disks.flat_map(|disk| disk.files.keys()).filter(|it| it.checkpoint == id));
        files.first().is_none_or(|file| file.of as usize != files.len())
            || files.iter().any(|&file| {
                let has = |disk: &Disk| disk.files.contains_key(file) && disk.commits.contains_key(&id);
                !self.promises.is_durable(Some(&self.holders(has)))
            })
    }

    /// The last commit or a later checkpoint, the rows, and every checkpoint that is kept have all their copies.
    fn assert_all_has_copies(&self) {
        let announced = self.announced();
        let last = announced.last().expect("there is a commit");
        assert_eq!(self.piece_that_lacks_copies(last), None);
        let mut recent = self.promises.records.keys().filter(|id| id.time >= last.time());
        assert!(recent.any(|&id| !self.lacks_copies(id)), "the last commit lacks copies");
        for commit in announced.iter().filter(|_| self.setup.keeps_checkpoints) {
            assert!(!self.lacks_copies(commit.checkpoint), "{:?} lacks copies", commit.checkpoint);
        }
    }

    /// How many checkpoints the fullest disk of these has files of.
    fn most_checkpoints(&self, hosts: impl Iterator<Item = HostId>) -> usize {
        hosts.map(|host| self.machines[host.index()].disk.checkpoints().len()).max().unwrap_or(0)
    }

    fn assert_nothing_was_computed_again(&self) {
        assert!(self.promises.plans.iter().all(|plan| plan.lost().is_none()), "a commit was lost");
    }
}

fn with_rows(setup: Setup) -> World {
    let mut world = World::new(1, Setup { starter: Starter::Launcher, end: Time::MAX, ..setup });
    world.has_tables = true;
    world.boot_all();
    assert!((0..3).all(|_| world.commits_within(10 * SECOND)));
    world
}

#[test]
fn after_any_faults_the_last_commit_and_its_rows_get_all_their_copies_and_the_rest_is_pruned() {
    for_each_seed(|world| {
        world.cut_power();
        world.run_for(3 * SECOND);
        (world.has_tables, world.setup.most_working) = (true, 1 + world.random.below(8) as usize);
        world.boot_all();
        world.suffer(20 * SECOND);
        world.heal();
        let has_all = |world: &World| {
            let last = world.promises.checked.last();
            world.machines.iter().all(|it| last.is_some_and(|last| it.disk.commits.contains_key(last)))
        };
        for _ in 0..3 {
            let before = world.promises.announced;
            assert!(keep_running(world, |world| world.promises.announced > before && has_all(world)));
        }
        world.run_for(3 * STEP);
        world.assert_all_has_copies();
        assert!(world.most_checkpoints(world.hosts()) <= 4);
    });
}

#[test]
fn a_disk_that_is_lost_every_two_seconds_costs_no_checkpoint_and_fills_no_other() {
    for_each_seed(|world| {
        if world.machines.len() < 5 || world.setup.starter != Starter::Launcher {
            return;
        }
        world.cut_power();
        world.run_for(3 * SECOND);
        world.setup.keeps_checkpoints = world.random.chance(0.5);
        world.setup.most_working = 1 + world.random.below(8) as usize;
        world.setup.checkpoint_every = Some(SECOND * (1 + world.random.below(5) as u32));
        world.has_tables = true;
        world.boot_all();
        assert!((0..2).all(|_| world.commits_within(20 * SECOND)));
        let before = world.promises.announced;
        for _ in 0..20 {
            let host = world.pick_host();
            world.destroy(host);
            world.boot(host);
            world.run_for(2 * SECOND);
            assert!(world.setup.keeps_checkpoints || world.most_checkpoints(world.hosts()) <= 5);
        }
        assert!(world.promises.announced > before);
        assert!((0..3).all(|_| world.commits_within(20 * SECOND)));
        world.assert_nothing_was_computed_again();
        world.assert_all_has_copies();
    });
}

#[test]
fn the_last_commit_is_copied_though_no_epoch_lives_to_take_a_checkpoint_or_to_finish_a_copy() {
    let mut world = under_way(Setup { starter: Starter::Launcher, ..Setup::of(6) });
    world.copy_time = SECOND * 3 / 5;
    for host in world.hosts() {
        let before = world.promises.announced;
        world.destroy(host);
        world.boot(host);
        for _ in 0..7 {
            world.run_for(SECOND * 2 / 5);
            let plan = world.last_plan();
            world.tell(plan.leader, Input::Failed(plan.epoch, Failure::Transient("it is unlucky".into())));
        }
        assert_eq!(world.promises.announced, before);
        world.assert_all_has_copies();
        assert!(world.commits_within(100 * SECOND));
    }
    world.assert_nothing_was_computed_again();
}

#[test]
fn what_a_spare_held_is_copied_again_with_no_new_epoch() {
    let mut world = with_rows(Setup { keeps_checkpoints: true, ..Setup::of(7) });
    world.cut_power();
    world.setup.most_working = 1;
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    let plan = world.last_plan();
    for spare in world.hosts().filter(|&host| !plan.needs(host)) {
        world.destroy(spare);
        world.boot(spare);
        world.run_for(3 * SECOND);
        world.assert_all_has_copies();
    }
    assert_eq!(world.last_plan().epoch, plan.epoch);
}

#[test]
fn a_kept_checkpoint_is_copied_from_a_spare_that_comes_late_with_its_last_copy() {
    let mut world = with_rows(Setup { keeps_checkpoints: true, has_site_etcd: true, ..Setup::of(7) });
    let (plan, first) = (world.last_plan(), world.announced()[0].checkpoint);
    world.cut_power();
    let holders = Vec::from_iter([HostId(3)].into_iter().chain(plan.members[3].replicas.clone()));
    for host in &holders[1..] {
        world.machines[host.index()].disk.files.retain(|file, _| file.checkpoint != first || file.rank != 3);
    }
    world.setup.most_working = 1;
    world.hosts().filter(|&host| host != holders[0]).for_each(|host| world.boot(host));
    assert!(world.commits_within(60 * SECOND) && world.lacks_copies(first));
    world.boot(holders[0]);
    world.run_for(3 * SECOND);
    world.assert_all_has_copies();
}

#[test]
fn no_commit_comes_between_the_naming_of_racks_and_the_spreading_of_old_rows() {
    let mut world = with_rows(Setup { keeps_checkpoints: true, ..Setup::of(9) });
    // The first epoch's copies are three hosts apart, so they will all be in one rack. Those of the next will not.
    world.cut_power();
    world.setup.most_working = 4;
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    world.copy_time = SECOND / 2;
    let in_rack = |host: HostId| Location { machine: host, rack: Some(HostId(host.0 % 3)) };
    world.promises.before_edit();
    world.promises.locations = world.hosts().map(in_rack).collect();
    world.list_only(0..9);
    assert!(world.piece_that_lacks_copies(world.announced().last().unwrap()).is_some());
    assert!(world.commits_within(30 * SECOND));
    assert_eq!(world.piece_that_lacks_copies(world.announced().last().unwrap()), None);
    world.run_for(20 * SECOND);
    world.assert_all_has_copies();
    hosts([0, 3, 6]).into_iter().for_each(|host| world.destroy(host));
    assert!(world.commits_within(30 * SECOND));
    world.assert_nothing_was_computed_again();
}

#[test]
fn a_host_that_leaves_stays_until_its_kept_checkpoints_are_copied() {
    let mut world = with_rows(Setup { keeps_checkpoints: true, ..Setup::of(5) });
    world.copy_time = SECOND;
    world.list_only(0..4);
    assert!(world.run_until(50 * SECOND, |world| !world.departures.is_empty()));
    world.destroy(HostId(4));
    world.assert_all_has_copies();
}

/// Kills a worker so often, for a minute. Returns the most checkpoints that any of these hosts' disks has had meanwhile.
fn most_checkpoints_under_kills(world: &mut World, every: Duration, hosts: &[HostId]) -> usize {
    let end = world.now + 60 * SECOND;
    let mut most = 0;
    while world.now < end {
        world.run_for(every);
        world.kill_worker(hosts[0]);
        most = most.max(world.most_checkpoints(hosts.iter().copied()));
    }
    most
}

#[test]
fn epochs_that_can_commit_nothing_leave_the_last_commit_and_fill_no_disk() {
    let mut world = with_rows(Setup { has_site_etcd: true, ..Setup::of(5) });
    world.is_etcd_down = true;
    world.run_for(2 * SECOND);
    let (last, records) = (world.announced().last().unwrap().checkpoint, world.promises.records.len());
    assert!(most_checkpoints_under_kills(&mut world, 2 * SECOND, &hosts([0, 1, 2, 3, 4])) <= 8);
    assert!(world.promises.records.len() > records + 20 && !world.lacks_copies(last));
}

#[test]
fn hosts_that_restart_while_nothing_can_be_committed_leave_the_last_commit_and_fill_no_disk() {
    for restarted in [&hosts([2])[..], &hosts([0, 1, 2])] {
        let mut world = with_rows(Setup { has_site_etcd: true, ..Setup::of(3) });
        world.is_etcd_down = true;
        world.run_for(2 * SECOND);
        let last = world.announced().last().unwrap().checkpoint;
        for _ in 0..10 {
            restarted.iter().for_each(|&host| world.crash(host));
            world.boot_all();
            world.run_for(8 * SECOND);
        }
        assert!(world.most_checkpoints(world.hosts()) <= 8 && !world.lacks_copies(last));
    }
}

#[test]
fn checkpoints_that_are_never_recorded_fill_no_disk() {
    let mut world = with_rows(Setup::of(5));
    let records = world.promises.records.len();
    for _ in 0..30 {
        let written = world.promises.files.len();
        assert!(world.run_until(100 * SECOND, |world| world.promises.files.len() > written));
        world.cut_power();
        world.boot_all();
    }
    assert_eq!(world.promises.records.len(), records);
    assert!(world.most_checkpoints(world.hosts()) <= 3);
}

#[test]
fn a_start_prunes_all_its_own_in_a_store_whoever_leads_and_leaves_what_it_resumed_from() {
    let mut world = with_rows(Setup { has_store: true, ..Setup::of(4) });
    world.cut_power();
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    let resumed = world.last_plan().origin.as_ref().unwrap().commit.checkpoint;
    for _ in 0..12 {
        let leader = world.last_plan().leader;
        world.destroy(leader);
        assert!(world.commits_within(20 * SECOND));
        world.boot(leader);
        world.run_for(8 * SECOND);
    }
    let left = world.store.checkpoints();
    assert!(left.first() == Some(&resumed) && left.len() <= 4, "{left:?}");
}
