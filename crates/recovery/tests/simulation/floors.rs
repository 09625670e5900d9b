//! Runs drawn from seeds, on machines that have several hosts each. They lose any number of disks, and go on under
//! other hosts files. After each such fault, commits must resume.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_recovery::timeouts::LISTENING;
use warpsim_recovery::{HostId, RunState};

use crate::machine::{Disk, Machine, Sickness};
use crate::old_disks::{commit_with_every_host, take_over};
use crate::random::for_each_seed;
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, under_way};

pub const LACKS_ETCD: &str = "the etcd that keeps this run's last commit is found again, or --take-over";
pub const LACKS_LAUNCHER: &str =
    "the launcher's folder that keeps this run's last commit is found again, or --take-over";
pub const LACKS_STORE: &str = "the store that keeps this run's last commit is found again, or --take-over";

/// All the machines that a run may be given.
pub struct Site {
    /// Each one's disk, as it was when the hosts file last changed.
    disks: Vec<Disk>,
    /// The machine on each line of the hosts file.
    lines: Vec<usize>,
    /// What the sites' etcds hold that the run is not given now.
    etcds: BTreeMap<u64, RunState>,
}

impl Site {
    /// Whose first machines have the run's hosts, one each.
    pub fn of(hosts: usize) -> Self {
        Self { disks: vec![Disk::default(); 16], lines: (0..hosts).collect(), etcds: BTreeMap::new() }
    }

    /// Buys this many more machines.
    pub fn grow(&mut self, machines: usize) {
        self.disks.resize(self.disks.len() + machines, Disk::default());
    }

    /// Starts the run afresh, on these machines.
    pub fn new_on(world: &mut World, lines: Vec<usize>) -> Self {
        let mut site = Self::of(0);
        site.list(world, lines);
        site
    }

    /// Gives the run the site's etcd of this name, or none.
    pub fn give_etcd(&mut self, world: &mut World, name: Option<u64>) {
        self.etcds.extend(world.site_etcd.take().map(|state| (world.site_etcd_name, state)));
        world.site_etcd = name.map(|name| self.etcds.remove(&name).unwrap_or_default());
        (world.setup.has_site_etcd, world.site_etcd_name) = (name.is_some(), name.unwrap_or_default());
    }

    /// Starts the run afresh, on as many machines as it had hosts.
    fn new(world: &mut World) -> Self {
        let mut site = Self::of(0);
        let machines = Vec::from_iter(0..world.machines.len());
        site.crowd_and_list(world, &machines);
        site
    }

    pub fn listed(&self) -> Vec<usize> {
        BTreeSet::from_iter(self.lines.iter().copied()).into_iter().collect()
    }

    pub fn hosts_on(&self, machines: &[usize]) -> Vec<HostId> {
        (0..).zip(&self.lines).filter(|(_, at)| machines.contains(at)).map(|(host, _)| HostId(host)).collect()
    }

    /// Lists these machines in any order, and in small runs often several times.
    fn crowd_and_list(&mut self, world: &mut World, machines: &[usize]) {
        let most = if machines.len() < 7 && world.random.chance(0.5) { 3 } else { 1 };
        let is_even = world.random.chance(0.5);
        let mut lines = Vec::new();
        for &machine in machines {
            let count = if is_even { most.min(2) } else { 1 + world.random.below(most) };
            lines.extend((0..count).map(|_| machine));
        }
        let lines = pick(world, &lines, lines.len());
        self.list(world, lines);
    }

    /// Cuts the power, and rewrites the hosts file. Each host finds all that its machine's folders held.
    pub fn list(&mut self, world: &mut World, lines: Vec<usize>) {
        world.cut_power();
        world.run_for(3 * SECOND);
        world.log(format_args!("the hosts file now lists {lines:?}"));
        for at in self.listed() {
            let (hosts, disk) = (self.hosts_on(&[at]), &mut self.disks[at]);
            disk.files.clear();
            for host in hosts {
                let folder = &world.machines[host.index()].disk;
                disk.files.extend(folder.files.clone());
                disk.commits.extend(folder.commits.clone());
                disk.other_folders.insert(host, folder.memory.clone());
            }
        }
        let first_on = |at| lines.iter().position(|other| other == at).unwrap() as u32;
        (world.setup.machines, world.setup.racks) =
            (lines.iter().map(first_on).collect(), vec![0; lines.len()]);
        world.promises.locations = world.setup.locations();
        let machine = |(host, &at): (u32, &usize)| {
            let mut disk = self.disks[at].clone();
            disk.memory = disk.other_folders.remove(&HostId(host)).unwrap_or_default();
            Machine { disk, ..Machine::default() }
        };
        world.machines = (0..).zip(&lines).map(machine).collect();
        (world.lines, self.lines) = (lines.clone(), lines);
    }

    /// Empties these machines' disks, while the power is cut.
    pub fn empty_disks(&mut self, world: &mut World, machines: &[usize]) {
        self.hosts_on(machines).into_iter().for_each(|host| world.destroy(host));
        machines.iter().for_each(|&machine| self.disks[machine] = Disk::default());
    }

    /// Has fewer than half of the machines miss some commits, and returns the others.
    pub fn leave_some_behind(&self, world: &mut World) -> Vec<usize> {
        let listed = self.listed();
        let behind = pick(world, &listed, ((listed.len() - 1) / 2).min(listed.len().saturating_sub(3)));
        for machine in &behind {
            self.hosts_on(&[*machine]).into_iter().for_each(|host| world.crash(host));
            world.run_for(5 * SECOND);
        }
        (0..2).for_each(|_| _ = world.commits_within(5 * SECOND));
        listed.into_iter().filter(|machine| !behind.contains(machine)).collect()
    }

    /// Starts all but the `late` machines, and gives them time to commit. Within the listening, no other rule would be tried.
    pub fn boot_without(&self, world: &mut World, late: &[usize]) {
        self.boot_ahead_of(world, late, LISTENING + 13 * SECOND);
    }

    /// Likewise, with this much time.
    pub fn boot_ahead_of(&self, world: &mut World, late: &[usize], lead: std::time::Duration) {
        let late = self.hosts_on(late);
        world.hosts().filter(|host| !late.contains(host)).for_each(|host| world.boot(host));
        world.commits_within(lead);
    }
}

pub fn pick(world: &mut World, from: &[usize], count: usize) -> Vec<usize> {
    let mut rest = from.to_vec();
    (0..count).map(|_| rest.swap_remove(world.random.below(rest.len() as u64) as usize)).collect()
}

#[test]
fn a_commit_holds_while_the_launcher_or_any_listed_disk_has_it() {
    for_each_seed(|world| {
        let site = Site::new(world);
        commit_with_every_host(world);
        let old_disks = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.clone()));
        let witnesses = site.leave_some_behind(world);
        world.cut_power();
        // A heartbeat that was still on its way would tell the hosts what their disks have forgotten.
        world.run_for(STEP * 2);
        let most = match world.setup.starter {
            Starter::Launcher => witnesses.len(),
            Starter::Hand => witnesses.len() - 1,
            Starter::ForgetfulLauncher => (witnesses.len() - 1).min(2),
        };
        let count = most.saturating_sub(world.random.below(2) as usize);
        let lost = pick(world, &witnesses, count);
        for &machine in &lost {
            let is_old = world.random.chance(0.7);
            world.log(format_args!("machine {machine} loses its disk; it gets an old one: {is_old}"));
            for host in site.hosts_on(&[machine]).into_iter().map(HostId::index) {
                world.machines[host].disk = if is_old { old_disks[host].clone() } else { Disk::default() };
            }
        }
        let late = Vec::from_iter(witnesses.into_iter().filter(|machine| !lost.contains(machine)));
        site.boot_without(world, &late);
        commit_with_every_host(world);
    });
}

#[test]
fn a_commit_holds_under_any_hosts_file_that_has_a_launcher_or_one_of_the_former_machines() {
    for_each_seed(|world| {
        // Without its record, a launcher takes new machines for a new run.
        if world.setup.starter == Starter::ForgetfulLauncher {
            world.setup.starter = Starter::Hand;
        }
        let mut site = Site::new(world);
        commit_with_every_host(world);
        for _ in 0..2 {
            let (former, former_hosts) = (site.listed(), site.lines.len());
            site.leave_some_behind(world);
            let has_record = world.setup.starter == Starter::Launcher
                || world.setup.has_site_etcd
                || world.setup.has_store;
            let count = (world.random.below(former.len() as u64 + 1) as usize).max((!has_record).into());
            let kept = pick(world, &former, count);
            let are_enough = has_record
                || site.hosts_on(&kept).len() * 2 + usize::from(kept.contains(&site.lines[0])) > former_hosts;
            let others = Vec::from_iter((0..site.disks.len()).filter(|machine| !former.contains(machine)));
            let count = [0, 1, 2, 6][world.random.below(4) as usize].max(kept.is_empty().into());
            let added = pick(world, &others, others.len().min(count));
            site.crowd_and_list(world, &[&kept[..], &added].concat());
            site.boot_without(world, &kept);
            if !are_enough {
                site.boot_without(world, &[]);
                site.crowd_and_list(world, &[&former[..], &added].concat());
            }
            commit_with_every_host(world);
        }
    });
}

#[test]
fn hosts_started_by_hand_say_which_line_to_remove_and_commit_once_it_is() {
    // A machine with most of the hosts, or with the first half of them, may have gone on by itself.
    for (lines, may_have_gone_on) in [
        (vec![1, 0], false),
        (vec![0, 1, 2, 3, 4, 5, 6], false),
        (vec![1, 2, 0, 0], false),
        (vec![0, 1], true),
        (vec![1, 2, 0, 0, 0], true),
    ] {
        let mut world = World::new(1, Setup { starter: Starter::Hand, ..Setup::of(1) });
        let mut site = Site::new(&mut world);
        site.list(&mut world, lines.clone());
        commit_with_every_host(&mut world);
        world.cut_power();
        site.boot_without(&mut world, &[0]);
        assert!(!world.commits_within(40 * SECOND));
        assert!(lines.len() == 2 || world.has_said("remove its line"), "{:?}", world.promises.notices);
        site.list(&mut world, lines.into_iter().filter(|&machine| machine != 0).collect());
        if may_have_gone_on {
            world.boot_all();
            assert!(!world.commits_within(60 * SECOND) && world.has_said("of the former"));
            take_over(&mut world);
        }
        commit_with_every_host(&mut world);
    }
}

#[test]
fn hosts_that_lack_the_former_machines_say_so_and_reach_the_result() {
    for lines in [vec![4], vec![5, 6, 7, 3, 4]] {
        let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(5) });
        let mut site = Site::of(5);
        site.list(&mut world, lines);
        world.setup.end = warpsim_model::Time(1000);
        world.boot_all();
        assert!(!world.commits_within(10 * SECOND) && world.has_said("of the former 5 machines"));
        assert!(world.publishes_within(30 * SECOND, HostId(0)));
    }
}

#[test]
fn a_run_that_moves_to_the_sites_etcd_first_waits_for_half_of_the_former_machines() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(7) });
    let mut site = Site::of(7);
    let witnesses = site.leave_some_behind(&mut world);
    site.list(&mut world, site.lines.clone());
    (world.setup.has_site_etcd, world.site_etcd) = (true, Some(Default::default()));
    site.boot_without(&mut world, &witnesses);
    assert!(!world.commits_within(60 * SECOND) && world.has_said("only 3 of the former 7 machines"));
    commit_with_every_host(&mut world);

    // From then on that etcd knows of every commit.
    world.cut_power();
    site.boot_without(&mut world, &witnesses);
    assert!(world.commits_within(60 * SECOND));
}

#[test]
fn a_run_that_leaves_the_sites_etcd_waits_until_it_is_taken_over() {
    let mut world = under_way(Setup { starter: Starter::Hand, has_site_etcd: true, ..Setup::of(7) });
    let mut site = Site::of(7);
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));
    site.list(&mut world, (0..4).collect());
    site.give_etcd(&mut world, None);
    world.boot_all();
    assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_ETCD));
    site.list(&mut world, (0..5).collect());
    take_over(&mut world);
}

#[test]
fn a_run_that_goes_back_to_the_hosts_file_that_it_had_before_the_sites_etcd_waits() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(4) });
    let mut site = Site::of(4);
    site.list(&mut world, (0..7).collect());
    site.give_etcd(&mut world, Some(0));
    commit_with_every_host(&mut world);
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));

    site.list(&mut world, (0..4).collect());
    site.give_etcd(&mut world, None);
    world.boot_all();
    assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_ETCD));
    site.list(&mut world, (0..5).collect());
    take_over(&mut world);
}

#[test]
fn a_run_that_goes_back_to_a_site_etcd_that_it_had_before_waits() {
    let mut world = under_way(Setup { starter: Starter::Hand, has_site_etcd: true, ..Setup::of(7) });
    let mut site = Site::of(7);
    site.list(&mut world, site.lines.clone());
    site.give_etcd(&mut world, Some(1));
    take_over(&mut world);
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));

    site.list(&mut world, site.lines.clone());
    site.give_etcd(&mut world, Some(0));
    site.boot_without(&mut world, &[4, 5, 6]);
    assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_ETCD));
    take_over(&mut world);
}

#[test]
fn machines_that_have_been_under_the_sites_etcd_wait_for_it_though_it_has_gone_on_without_them() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(3) });
    let mut site = Site::of(3);
    for lines in [0..3, 3..10] {
        site.list(&mut world, lines.collect());
        site.give_etcd(&mut world, Some(0));
        commit_with_every_host(&mut world);
    }
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));

    site.list(&mut world, (0..5).collect());
    site.give_etcd(&mut world, None);
    world.boot_all();
    assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_ETCD));
    site.list(&mut world, (0..8).collect());
    take_over(&mut world);
}

#[test]
fn all_the_hosts_of_a_run_take_over_in_any_other_way_though_three_never_started_with_the_sites_etcd() {
    for (starter, etcd) in
        [(Starter::ForgetfulLauncher, None), (Starter::Hand, None), (Starter::Hand, Some(1))]
    {
        let mut world = World::new(1, Setup { starter: Starter::Hand, has_site_etcd: true, ..Setup::of(7) });
        let mut site = Site::of(7);
        site.boot_without(&mut world, &[4, 5, 6]);
        assert!(world.commits_within(60 * SECOND));
        site.list(&mut world, site.lines.clone());
        site.give_etcd(&mut world, etcd);
        world.setup.starter = starter;
        take_over(&mut world);
    }
}

/// The five that start can't tell this run from that of the next test.
#[test]
fn a_new_run_stops_at_until_though_a_machine_is_dead() {
    for (starter, has_site_etcd) in [(Starter::Launcher, false), (Starter::Hand, true)] {
        let until = Some(warpsim_model::Time(100));
        let mut world = World::new(1, Setup { starter, has_site_etcd, until, ..Setup::of(6) });
        Site::of(6).boot_without(&mut world, &[5]);
        assert!(world.run_until(60 * SECOND, |world| world.promises.has_stopped));
    }
}

/// One machine commits alone. Then it is the last of six to start. The others have never heard of the run, but they listen for it.
#[test]
fn a_new_run_listens_for_and_takes_up_the_record_of_a_machine_that_comes_late() {
    for (starter, site_etcd) in [(Starter::Launcher, None), (Starter::Hand, Some(0))] {
        let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(1) });
        let mut site = Site { lines: vec![5], ..Site::of(1) };
        world.run_for(60 * SECOND);
        site.list(&mut world, (0..6).collect());
        site.give_etcd(&mut world, site_etcd);
        world.setup.starter = starter;
        let former = world.promises.begin_another_run();
        site.boot_ahead_of(&mut world, &[5], 13 * SECOND);
        assert_eq!(world.promises.announced, warpsim_model::Time::ZERO);
        commit_with_every_host(&mut world);
        assert!(world.promises.announced > former);
    }
}

/// Had one of the others heard of the run, they would not have begun another.
#[test]
fn one_machine_that_remembers_the_run_makes_all_others_wait_for_its_authority() {
    let hand = Setup { starter: Starter::Hand, ..Setup::of(3) };
    let firsts = [
        (Setup { has_site_etcd: true, ..hand.clone() }, LACKS_ETCD),
        (Setup { has_store: true, ..hand.clone() }, LACKS_STORE),
        (Setup { starter: Starter::Launcher, ..hand.clone() }, LACKS_LAUNCHER),
    ];
    for (first, words) in firsts {
        let (mut world, mut site) = (under_way(first), Site::of(3));
        // The authority has gone on without that machine, and is then empty.
        site.list(&mut world, vec![3, 4, 5]);
        commit_with_every_host(&mut world);
        site.list(&mut world, vec![0, 6, 7, 8, 5]);
        world.store = Disk::default();
        world.site_etcd.iter_mut().for_each(|state| *state = RunState::default());
        (world.launcher.record, world.launcher.folder) = (Default::default(), 1);
        site.boot_without(&mut world, &[5]);
        let records = world.promises.records.len();
        assert!(!world.commits_within(100 * SECOND) && world.has_said(words), "{words}");
        assert!(world.promises.records.len() > records, "work has stopped");
        take_over(&mut world);
    }
}

#[test]
fn a_take_over_gives_slow_hosts_time_and_then_does_without_them() {
    for is_only_slow in [true, false] {
        let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(5) });
        world.cut_power();
        world.run_for(STEP * 2);
        (0..4).filter(|_| is_only_slow).for_each(|host| world.destroy(HostId(host)));
        world.setup.takes_over = true;
        (0..4).for_each(|host| world.boot(HostId(host)));
        assert!(!world.commits_within(25 * SECOND) && world.has_said("--take-over has waited 30 s"));
        if is_only_slow {
            world.boot_all();
        }
        assert!(world.commits_within(15 * SECOND));
    }
}

/// A new launcher starts from the last record in the hosts' folders on its machine, if there are any.
#[test]
fn a_commit_outlives_the_launchers_folder_and_three_disks() {
    for (are_disks_old, has_hosts_folder) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = under_way(Setup { starter: Starter::Launcher, ..Setup::of(7) });
        let site = Site::of(7);
        let old_disks = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.clone()));
        let witnesses = site.leave_some_behind(&mut world);
        world.cut_power();
        world.run_for(STEP * 2);
        for &machine in &witnesses[..3] {
            world.machines[machine].disk =
                if are_disks_old { old_disks[machine].clone() } else { Disk::default() };
        }
        let early = (0..7).filter(|&machine| has_hosts_folder && machine != witnesses[3]);
        let records = early.map(|machine| world.machines[machine].disk.inventory().recorded);
        (world.launcher.record, world.launcher.folder) = (records.max().unwrap_or_default(), 1);
        site.boot_without(&mut world, &witnesses[3..]);
        assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_LAUNCHER));
        take_over(&mut world);

        // From then on the new record stands in for a dead machine.
        world.cut_power();
        site.boot_without(&mut world, &[6]);
        assert!(world.commits_within(60 * SECOND));
    }
}

#[test]
fn a_commit_outlives_the_launchers_record_and_three_disks_if_a_fourth_is_only_slow() {
    let mut world = lose_the_launchers_record_and_three_disks();
    world.run_for(25 * SECOND);
    commit_with_every_host(&mut world);
}

#[test]
fn a_launcher_that_has_lost_its_record_does_not_stand_in_for_machines_that_it_drops() {
    let (mut world, mut site) = (under_way(Setup::of(7)), Site::of(7));
    let witnesses = site.leave_some_behind(&mut world);
    site.list(&mut world, (0..7).filter(|machine| !witnesses.contains(machine)).collect());
    world.boot_all();
    assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_LAUNCHER));
}

#[test]
fn two_groups_that_share_no_machine_cannot_take_a_run_over_in_turn() {
    for (all, split) in [(6, 3), (2, 1), (3, 2)] {
        let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(all) });
        let mut site = Site::of(all);
        site.list(&mut world, (0..split).collect());
        commit_with_every_host(&mut world);
        site.list(&mut world, (split..all).collect());
        world.boot_all();
        assert!(!world.commits_within(60 * SECOND));
    }
}

fn lose_the_launchers_record_and_three_disks() -> World {
    let mut world = under_way(Setup { starter: Starter::ForgetfulLauncher, ..Setup::of(7) });
    let site = Site::of(7);
    let old_disks = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.clone()));
    let witnesses = site.leave_some_behind(&mut world);
    world.cut_power();
    world.run_for(STEP * 2);
    witnesses[..3].iter().for_each(|&machine| world.machines[machine].disk = old_disks[machine].clone());
    site.boot_ahead_of(&mut world, &witnesses[3..], 13 * SECOND);
    world
}

#[test]
fn the_record_of_a_host_that_answers_is_the_floor_though_it_has_no_part_in_the_epoch() {
    for takes_over in [false, true] {
        let first = Setup { starter: Starter::Hand, has_site_etcd: takes_over, ..Setup::of(1) };
        let (mut world, mut site) = (under_way(first), Site { lines: vec![5], ..Site::of(1) });
        world.run_for(60 * SECOND);
        site.list(&mut world, (0..6).collect());
        site.give_etcd(&mut world, None);
        (world.setup.starter, world.setup.takes_over) = (Starter::Launcher, takes_over);
        world.machines[5].sickness = Some(Sickness::DiskHangs);
        world.boot_all();
        assert!(world.commits_within(120 * SECOND) && world.last_plan().member(HostId(5)).is_none());
    }
}

#[test]
fn a_launch_from_an_old_copy_of_its_folder_waits_for_all_of_the_same_machines() {
    for keeps_lines in [true, false] {
        let mut world = under_way(Setup { starter: Starter::Launcher, ..Setup::of(7) });
        let (mut site, old_record) = (Site::of(7), world.launcher.record);
        let witnesses = site.leave_some_behind(&mut world);
        site.list(&mut world, (0..7).filter(|it| keeps_lines || !witnesses.contains(it)).collect());
        world.launcher.copy_of = Some(world.launcher.run());
        (world.launcher.record, world.launcher.folder) = (old_record, 1);
        site.boot_without(&mut world, &witnesses[..1]);
        assert!(!world.commits_within(60 * SECOND) && world.has_said(LACKS_LAUNCHER));
        world.boot_all();
        assert_eq!(world.commits_within(60 * SECOND), keeps_lines);
    }
}

#[test]
fn a_take_over_that_only_repeats_the_commit_at_until_is_not_needed_again() {
    let until = Some(warpsim_model::Time(20));
    let mut world = World::new(1, Setup { starter: Starter::Hand, has_store: true, until, ..Setup::of(3) });
    for (has_store, takes_over) in [(true, false), (false, true), (false, false)] {
        (world.setup.has_store, world.promises.has_store, world.setup.takes_over) =
            (has_store, has_store, takes_over);
        world.promises.has_stopped = false;
        world.boot_all();
        assert!(world.run_until(10 * SECOND, |world| world.promises.has_stopped));
        world.run_for(20 * SECOND);
    }
}

#[test]
fn a_grown_run_that_cannot_commit_leaves_the_last_commits_checkpoint_on_the_former_machines() {
    let mut world =
        under_way(Setup { starter: Starter::Hand, end: warpsim_model::Time::MAX, ..Setup::of(3) });
    let mut site = Site::of(3);
    site.list(&mut world, (0..13).collect());
    world.hosts().take(12).for_each(|host| world.boot(host));
    assert!(!world.commits_within(30 * SECOND));
    let began = world.last_plan().origin.as_ref().unwrap().commit.time();
    assert!(world.machines[11].disk.commits.len() > 2, "it has recorded too little to prune anything");
    site.list(&mut world, (0..3).collect());
    world.boot_all();
    world.run_for(30 * SECOND);
    let plan = world.last_plan();
    assert_eq!(plan.members.len(), 3);
    assert!(plan.origin.as_ref().is_some_and(|origin| origin.commit.time() >= began), "it computes again");
}
