//! Runs drawn from seeds, on machines that have several hosts each. They lose any number of disks, and go on under
//! other hosts files. After each such fault, commits must resume.

use std::collections::BTreeSet;

use warpsim_recovery::{FormerHosts, HostId};

use crate::machine::{Disk, Machine};
use crate::old_disks::commit_with_every_host;
use crate::random::for_each_seed;
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, under_way};

/// All the machines that a run may be given.
struct Site {
    /// Each one's disk, as it was when the hosts file last changed.
    disks: Vec<Disk>,
    /// The machine on each line of the hosts file.
    lines: Vec<usize>,
}

impl Site {
    /// Starts the run afresh, on as many machines as it had hosts.
    fn new(world: &mut World) -> Self {
        let mut site = Self { disks: vec![Disk::default(); 16], lines: Vec::new() };
        let machines = Vec::from_iter(0..world.machines.len());
        site.crowd_and_list(world, &machines);
        site
    }

    fn listed(&self) -> Vec<usize> {
        BTreeSet::from_iter(self.lines.iter().copied()).into_iter().collect()
    }

    fn hosts_on(&self, machines: &[usize]) -> Vec<HostId> {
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
    fn list(&mut self, world: &mut World, lines: Vec<usize>) {
        world.cut_power();
        world.run_for(3 * SECOND);
        world.log(format_args!("the hosts file now lists {lines:?}"));
        let (id, machines) =
            (world.random.bits(), Vec::from_iter(world.promises.locations.iter().map(|at| at.machine)));
        let (had_store, has_record) = (world.setup.has_store, world.setup.starter == Starter::Launcher);
        for at in self.listed() {
            let (hosts, disk) = (self.hosts_on(&[at]), &mut self.disks[at]);
            let (seen, is_covered, machines) = ([hosts[0]].into(), had_store || has_record, machines.clone());
            let mut former = FormerHosts {
                id,
                generation: 0,
                machines,
                seen,
                had_store,
                has_left_site_etcd: false,
                is_covered,
            };
            disk.files.clear();
            for folder in hosts.iter().map(|host| &world.machines[host.index()].disk) {
                disk.files.extend(folder.files.clone());
                disk.commits.extend(folder.commits.clone());
                if let Some(etcd) = &folder.etcd {
                    former.generation = former.generation.max(etcd.generation);
                    disk.floor = disk.floor.max(etcd.floor);
                }
            }
            disk.former_hosts.push(former);
        }
        let first_on = |at| lines.iter().position(|other| other == at).unwrap() as u32;
        (world.setup.machines, world.setup.racks) =
            (lines.iter().map(first_on).collect(), vec![0; lines.len()]);
        world.promises.locations = world.setup.locations();
        let machine = |&at: &usize| Machine { disk: self.disks[at].clone(), ..Machine::default() };
        (world.machines, self.lines) = (lines.iter().map(machine).collect(), lines);
    }

    /// Has fewer than half of the machines miss some commits, and returns the others.
    fn leave_some_behind(&self, world: &mut World) -> Vec<usize> {
        let listed = self.listed();
        let behind = pick(world, &listed, ((listed.len() - 1) / 2).min(listed.len().saturating_sub(3)));
        for machine in &behind {
            self.hosts_on(&[*machine]).into_iter().for_each(|host| world.crash(host));
            // etcd replaces its members meanwhile.
            world.run_for(5 * SECOND);
        }
        (0..2).for_each(|_| _ = world.commits_within(5 * SECOND));
        listed.into_iter().filter(|machine| !behind.contains(machine)).collect()
    }

    /// Starts all but the `late` machines.
    fn boot_without(&self, world: &mut World, late: &[usize]) {
        let late = self.hosts_on(late);
        world.hosts().filter(|host| !late.contains(host)).for_each(|host| world.boot(host));
        world.commits_within(13 * SECOND);
    }
}

fn pick(world: &mut World, from: &[usize], count: usize) -> Vec<usize> {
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
            let has_record = world.setup.starter == Starter::Launcher || world.setup.has_site_etcd;
            let count = (world.random.below(former.len() as u64 + 1) as usize).max((!has_record).into());
            let kept = pick(world, &former, count);
            let are_enough = has_record || site.hosts_on(&kept).len() * 2 >= former_hosts;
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
    for lines in [vec![0, 1], vec![0, 1, 2, 3, 4, 5, 6], vec![1, 2, 0, 0, 0]] {
        let mut world = World::new(1, Setup { starter: Starter::Hand, ..Setup::of(1) });
        let mut site = Site::new(&mut world);
        site.list(&mut world, lines.clone());
        commit_with_every_host(&mut world);
        world.cut_power();
        site.boot_without(&mut world, &[0]);
        assert!(!world.commits_within(40 * SECOND));
        assert!(lines.len() == 2 || world.has_said("remove its line"), "{:?}", world.promises.notices);
        site.list(&mut world, lines.into_iter().filter(|&machine| machine != 0).collect());
        commit_with_every_host(&mut world);
    }
}

#[test]
fn hosts_that_lack_the_former_machines_say_so_and_reach_the_result() {
    for lines in [vec![4], vec![5, 6, 7, 3, 4]] {
        let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(5) });
        let mut site = Site { disks: vec![Disk::default(); 8], lines: (0..5).collect() };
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
    let mut site = Site { disks: vec![Disk::default(); 7], lines: (0..7).collect() };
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
fn a_run_that_leaves_the_sites_etcd_waits_until_the_rest_had_no_room_for_a_commit() {
    let mut world = under_way(Setup { starter: Starter::Hand, has_site_etcd: true, ..Setup::of(7) });
    let mut site = Site { disks: vec![Disk::default(); 7], lines: (0..7).collect() };
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));
    site.list(&mut world, (0..4).collect());
    (world.setup.has_site_etcd, world.site_etcd) = (false, None);
    let disks = site.disks.iter_mut().chain(world.machines.iter_mut().map(|machine| &mut machine.disk));
    disks.for_each(|disk| disk.former_hosts[0].has_left_site_etcd = true);
    world.boot_all();
    assert!(!world.commits_within(60 * SECOND) && world.has_said("only 4 of the former 7 machines"));
    site.list(&mut world, (0..5).collect());
    commit_with_every_host(&mut world);
}

#[test]
#[should_panic(expected = "printed")]
fn so_does_one_that_goes_back_to_the_hosts_file_that_it_had_before() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(4) });
    let mut site = Site { disks: vec![Disk::default(); 7], lines: (0..4).collect() };
    let own_etcds = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.etcd.clone()));
    site.list(&mut world, (0..7).collect());
    (world.setup.has_site_etcd, world.site_etcd) = (true, Some(Default::default()));
    commit_with_every_host(&mut world);
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));

    site.list(&mut world, (0..4).collect());
    (world.setup.has_site_etcd, world.site_etcd) = (false, None);
    for (machine, etcd) in world.machines.iter_mut().zip(own_etcds) {
        // The first hosts file is the present one again.
        machine.disk.etcd = etcd;
        machine.disk.former_hosts.remove(0);
        machine.disk.former_hosts[0].has_left_site_etcd = true;
    }
    world.boot_all();
    assert!(!world.commits_within(60 * SECOND));
}

#[test]
#[should_panic(expected = "printed")]
fn and_one_that_goes_back_to_a_site_etcd_that_it_had_before() {
    let mut world = under_way(Setup { starter: Starter::Hand, has_site_etcd: true, ..Setup::of(7) });
    let mut site = Site { disks: vec![Disk::default(); 7], lines: (0..7).collect() };
    site.list(&mut world, site.lines.clone());
    let first_etcd = world.site_etcd.replace(Default::default());
    commit_with_every_host(&mut world);
    (0..4).for_each(|host| world.crash(HostId(host)));
    assert!(world.commits_within(60 * SECOND) && world.commits_within(60 * SECOND));

    site.list(&mut world, site.lines.clone());
    world.site_etcd = first_etcd;
    for machine in &mut world.machines {
        machine.disk.former_hosts.remove(0);
        machine.disk.former_hosts[0].has_left_site_etcd = true;
    }
    site.boot_without(&mut world, &[4, 5, 6]);
    assert!(!world.commits_within(60 * SECOND));
}

/// One machine commits alone. Then it is the last of six to start, and the others have never heard of the run.
fn go_on_before_the_only_former_machine(change: impl FnOnce(&mut World)) {
    let mut world = under_way(Setup { starter: Starter::Hand, ..Setup::of(1) });
    let mut site = Site { disks: vec![Disk::default(); 6], lines: vec![5] };
    world.run_for(10 * SECOND);
    site.list(&mut world, (0..6).collect());
    change(&mut world);
    site.boot_without(&mut world, &[5]);
}

#[test]
#[should_panic(expected = "etcd took")]
fn a_first_launch_keeps_the_commits_of_a_plain_run_on_a_slow_machine() {
    // It has no record yet.
    go_on_before_the_only_former_machine(|world| world.setup.starter = Starter::ForgetfulLauncher);
}

#[test]
#[should_panic(expected = "etcd took")]
fn a_first_start_with_the_sites_etcd_keeps_the_commits_of_a_plain_run_on_a_slow_machine() {
    go_on_before_the_only_former_machine(|world| {
        (world.setup.has_site_etcd, world.site_etcd) = (true, Some(Default::default()))
    });
}

#[test]
#[should_panic(expected = "was announced")]
fn a_commit_outlives_the_launchers_record_and_three_disks() {
    let mut world = under_way(Setup { starter: Starter::ForgetfulLauncher, ..Setup::of(7) });
    let site = Site { disks: Vec::new(), lines: (0..7).collect() };
    let old_disks = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.clone()));
    let witnesses = site.leave_some_behind(&mut world);
    world.cut_power();
    world.run_for(STEP * 2);
    witnesses[..3].iter().for_each(|&machine| world.machines[machine].disk = old_disks[machine].clone());
    site.boot_without(&mut world, &witnesses[3..]);
    world.commits_within(60 * SECOND);
}
