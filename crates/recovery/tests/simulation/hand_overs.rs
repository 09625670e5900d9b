//! The law of copies: nothing is removed, let go or announced while that would leave less than the promised copies.
//! Commits are held against it by [`Promises`](crate::promises::Promises), and hand-overs here, by what is on the disks.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::Commit;
use warpsim_model::Time;
use warpsim_recovery::{Ending, HostId, Input};

use crate::machine::{Disk, Sickness};
use crate::membership::{endless, with_guests};
use crate::random::for_each_seed;
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts};

/// What keeps some hosts from doing their part for a while.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    None,
    Paused,
    CutOff,
    FailingReads,
    SlowListings,
    Off,
    Sick(Sickness),
}

const TROUBLES: [Trouble; 8] = [
    Trouble::None,
    Trouble::Paused,
    Trouble::CutOff,
    Trouble::FailingReads,
    Trouble::SlowListings,
    Trouble::Off,
    Trouble::Sick(Sickness::DiskHangs),
    Trouble::Sick(Sickness::AcceptsNoConnections),
];

impl World {
    fn disks(&self) -> impl Iterator<Item = (Option<HostId>, &Disk)> {
        self.hosts().map(|host| (Some(host), &self.machines[host.index()].disk)).chain([(None, &self.store)])
    }

    /// Whether a checkpoint's record, files and rows are in the store, or far enough apart on the hosts that stay. Only
    /// what the `leaver` has is looked at, unless the checkpoint is not whole.
    fn survives(&self, commit: &Commit, leaver: HostId, staying: &BTreeSet<HostId>) -> bool {
        let is_safe = |has: &dyn Fn(&Disk) -> bool| {
            let holders = BTreeSet::from_iter(self.disks().filter(|(_, it)| has(it)).map(|(host, _)| host));
            !holders.is_empty() && !holders.contains(&Some(leaver))
                || holders.contains(&None)
                || self.promises.is_spread_among(&holders, staying)
        };
        let all = self.disks().flat_map(|(_, disk)| disk.files.keys());
        let files = BTreeSet::from_iter(all.filter(|file| file.checkpoint == commit.checkpoint));
        let mut pieces = commit.rows.iter().flat_map(|rows| rows.ids());
        files.first().is_some_and(|file| file.of as usize == files.len())
            && files.iter().all(|file| is_safe(&|disk| disk.files.contains_key(file)))
            && pieces.all(|piece| is_safe(&|disk| disk.pieces.contains(&piece)))
            && self
                .disks()
                .any(|(host, disk)| host != Some(leaver) && disk.commits.contains_key(&commit.checkpoint))
    }

    /// The last commit or a later checkpoint, and all that are `kept`, can do without this host.
    fn assert_can_do_without(&self, leaver: HostId, staying: &BTreeSet<HostId>, kept: &[Commit]) {
        let records = self.disks().flat_map(|(_, disk)| disk.commits.values().rev().take(8).flatten());
        let mut recent = records.filter(|commit| commit.time() >= self.promises.announced);
        assert!(recent.any(|it| self.survives(it, leaver, staying)), "{leaver} takes the last commit along");
        for commit in kept {
            assert!(self.survives(commit, leaver, staying), "{leaver} takes {:?} along", commit.checkpoint);
        }
    }

    /// The records of all that has been announced, if that is kept.
    fn kept(&self) -> Vec<Commit> {
        let record = |id| self.disks().find_map(|(_, disk)| disk.commits.get(id)?.clone());
        self.promises.checked.iter().filter(|_| self.setup.keeps_checkpoints).filter_map(record).collect()
    }

    /// Does so much work at once that no test lasts long enough to compute it again.
    fn leap_ahead(&mut self) {
        assert!((0..3).all(|_| self.commits_within(60 * SECOND)));
        let epoch = self.last_plan().epoch;
        self.progress.get_mut(&epoch).unwrap().time = Time(1_000_000);
        assert!(self.commits_again_within(60 * SECOND));
    }

    fn trouble(&mut self, group: &[HostId], trouble: Trouble) {
        self.log(format_args!("{group:?} have trouble: {trouble:?}"));
        for &host in group {
            let machine = &mut self.machines[host.index()];
            match trouble {
                Trouble::None => {}
                Trouble::Paused => machine.paused_until = Duration::MAX,
                Trouble::CutOff => self.cut_off(group),
                Trouble::FailingReads => machine.disk.fails_reads = true,
                Trouble::SlowListings => machine.listing_delay = 5 * SECOND,
                Trouble::Off => self.crash(host),
                Trouble::Sick(sickness) => machine.sickness = Some(sickness),
            }
        }
        self.store.fails_reads = trouble == Trouble::FailingReads && self.random.chance(0.5);
    }

    fn end_troubles(&mut self) {
        self.log(format_args!("the troubles end"));
        self.cuts.clear();
        self.mend_reads();
        for machine in &mut self.machines {
            (machine.paused_until, machine.listing_delay, machine.sickness) = Default::default();
        }
    }

    /// Runs until the `leavers` are gone, and ends all troubles after a while. The disk of each that has handed over is
    /// wiped. Returns the others.
    fn see_off(&mut self, leavers: &BTreeSet<HostId>, mends_after: Duration, kept: &[Commit]) -> Vec<HostId> {
        let staying = &self.roster().voters - leavers;
        let (mut mends_at, mut failed) = (Some(self.now + mends_after), leavers.clone());
        let are_gone = self.run_until(200 * SECOND, |world| {
            if mends_at.take_if(|at| world.now >= *at).is_some() {
                world.end_troubles();
                staying.iter().for_each(|&host| world.boot(host));
            }
            for (host, ending) in std::mem::take(&mut world.departures) {
                if ending == Ending::Left(true) {
                    world.assert_can_do_without(host, &staying, kept);
                    world.destroy(host);
                    failed.remove(&host);
                }
            }
            leavers.iter().all(|&host| world.process(host).is_none())
        });
        assert!(are_gone);
        self.end_troubles();
        failed.into_iter().collect()
    }

    fn gain_store(&mut self) {
        self.log(format_args!("the run gains a store"));
        self.cut_power();
        self.run_for(3 * SECOND);
        (self.setup.has_store, self.promises.has_store) = (true, true);
    }

    fn pick_some(&mut self, hosts: impl IntoIterator<Item = HostId>, chance: f64) -> BTreeSet<HostId> {
        hosts.into_iter().filter(|_| self.random.chance(chance)).collect()
    }

    fn relist(&mut self, listed: &BTreeSet<HostId>) {
        self.log(format_args!("the hosts are now {listed:?}"));
        self.promises.before_edit();
        self.list_only(listed.iter().map(|host| host.0));
    }
}

#[test]
fn no_host_is_let_go_and_no_commit_is_announced_that_would_leave_too_few_copies() {
    for_each_seed(|world| {
        let (all, trace) = (world.machines.len(), world.trace);
        let known = Vec::from_iter(world.hosts().take(all - world.random.below(all as u64 / 3 + 1) as usize));
        let setup = Setup {
            starter: Starter::Launcher,
            most_working: [1, 3, usize::MAX][world.random.below(3) as usize],
            keeps_checkpoints: world.random.chance(0.7),
            checkpoint_every: Some(2 * SECOND),
            ..world.setup.clone()
        };
        *world = with_guests(world.random.bits(), known.len(), setup);
        (world.trace, world.has_tables) = (trace, world.random.chance(0.5));
        world.launcher.drops_late_lines = true;
        let draw_roster = |world: &mut World| {
            let one = known[world.random.below(known.len() as u64) as usize];
            &world.pick_some(known.iter().copied(), 0.5) | &[one].into()
        };
        let (first, guests) = (draw_roster(world), world.guests.clone());
        world.relist(&first);
        guests.iter().for_each(|&guest| world.boot(guest));
        world.leap_ahead();
        let kept = world.kept();
        if world.random.chance(0.3) {
            world.gain_store();
        }
        for _ in 0..2 {
            let listed = &world.roster().voters | &draw_roster(world);
            world.relist(&listed);
            guests.iter().for_each(|&guest| world.boot(guest));
            assert!(world.commits_again_within(200 * SECOND), "commits never resume");
            leave_amid_trouble(world, &listed, &kept);
        }
    });
}

/// Some of the `listed` hosts lose their lines, or get a signal, while some hosts have trouble.
fn leave_amid_trouble(world: &mut World, listed: &BTreeSet<HostId>, kept: &[Commit]) {
    let mut leavers = world.pick_some(listed.iter().copied(), 0.5);
    if leavers == *listed {
        leavers.pop_last();
    }
    let group = match world.random.below(3) {
        0 => leavers.clone(),
        1 => world.pick_some(listed - &leavers, 0.7),
        _ => world.pick_some(world.hosts(), 0.4),
    };
    let trouble = TROUBLES[world.random.below(TROUBLES.len() as u64) as usize];
    world.trouble(&Vec::from_iter(group), trouble);
    let (lead, mends_after) = (STEP * world.random.below(500) as u32, STEP * world.random.below(700) as u32);
    world.run_for(lead);
    let is_by_signal = world.random.chance(0.25);
    if is_by_signal {
        world.log(format_args!("{leavers:?} get a signal"));
        leavers.iter().for_each(|&host| world.tell(host, Input::Leave));
    } else {
        world.relist(&(listed - &leavers));
    }
    let failed = world.see_off(&leavers, mends_after, kept);
    let may_fail = matches!(trouble, Trouble::Off | Trouble::Sick(_));
    assert!(failed.is_empty() || may_fail, "{failed:?} could not hand over");
    let wanted =
        listed.iter().copied().filter(|it| !leavers.contains(it) || failed.contains(it) || is_by_signal);
    world.relist(&wanted.collect());
    assert!(world.commits_again_within(200 * SECOND), "the run does not go on from its last commit");
}

/// A launched run that has kept some checkpoints on the first three of eight machines, and now lists so many.
fn grown_to(listed: u32) -> (World, Vec<Commit>) {
    let mut world = World::new(1, Setup { keeps_checkpoints: true, ..endless(Starter::Launcher, 8) });
    world.has_tables = true;
    world.list_only(0..3);
    world.leap_ahead();
    let kept = world.kept();
    world.list_only(0..listed);
    world.run_for(10 * SECOND);
    (world, kept)
}

/// The first three are removed, and must all hand over to these.
fn assert_hand_over(mut world: World, kept: &[Commit], heirs: impl Iterator<Item = u32>, after: Duration) {
    world.relist(&heirs.map(HostId).collect());
    assert_eq!(world.see_off(&hosts([0, 1, 2]).into(), after, kept), []);
    assert!(world.commits_again_within(60 * SECOND));
}

#[test]
fn hosts_that_are_away_or_slow_or_cannot_read_as_they_are_removed_hand_over_once_they_can() {
    for trouble in [Trouble::Paused, Trouble::CutOff, Trouble::FailingReads, Trouble::SlowListings] {
        let (mut world, kept) = grown_to(8);
        world.trouble(&hosts([0, 1, 2]), trouble);
        world.run_for(5 * SECOND);
        assert_hand_over(world, &kept, 3..8, 15 * SECOND);
    }
}

#[test]
fn hosts_do_not_hand_over_to_one_disk_while_other_listed_hosts_sit_out() {
    let (mut world, kept) = grown_to(6);
    world.trouble(&hosts([4, 5]), Trouble::Sick(Sickness::DiskHangs));
    world.run_for(15 * SECOND);
    assert_hand_over(world, &kept, 3..6, 20 * SECOND);
}

#[test]
fn a_run_that_gains_a_store_puts_its_kept_checkpoints_there() {
    let (mut world, kept) = grown_to(3);
    world.gain_store();
    world.list_only(0..3);
    assert!(world.commits_again_within(60 * SECOND));
    assert_hand_over(world, &kept, 3..6, Duration::ZERO);
}

#[test]
fn guests_do_not_make_up_the_copies_under_an_etcd() {
    let mut world = with_guests(1, 3, Setup { has_site_etcd: true, ..endless(Starter::Hand, 5) });
    world.boot_all();
    assert!(world.commits_again_within(10 * SECOND));
    world.trouble(&hosts([1, 2]), Trouble::Off);
    world.run_for(SECOND);
    assert!(!world.commits_within(30 * SECOND));
}

#[test]
fn a_run_goes_on_from_its_last_commit_once_its_files_can_be_read_again() {
    for has_store in [false, true] {
        let mut world = World::new(1, Setup { has_store, ..endless(Starter::Launcher, 3) });
        world.boot_all();
        world.leap_ahead();
        world.trouble(&hosts([0, 1, 2]), Trouble::FailingReads);
        world.store.fails_reads = true;
        world.kill_worker(HostId(1));
        world.run_for(20 * SECOND);
        assert!(world.last_plan().lost().is_some());
        world.end_troubles();
        assert!(world.commits_within(20 * SECOND));
    }
}
