//! Disks that are old, damaged, wiped or full, and the shared store that stands in for them.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::files::{checkpoint_files_in, files_in, flip_a_bit, records_in, whole};
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::undisturbed;
use crate::wiring::{Wiring, shell};

/// How many machines hold each file of the commit at this time, by rank.
fn copies(site: &Site, time: u64) -> Vec<usize> {
    // A record is named `TIME-ROUND`, and a checkpoint file `TIME-ROUND-RANK-RANKS-…`.
    let records = whole(records_in(&site.path("")));
    let record = records.iter().find(|name| name.starts_with(&format!("{time:020}-"))).unwrap();
    let mut copies = Vec::new();
    for file in whole(checkpoint_files_in(&site.path(""))) {
        if let Some(rest) = file.strip_prefix(&format!("{record}-")) {
            let numbers: Vec<usize> = rest.split('-').map(|number| number.parse().unwrap()).collect();
            copies.resize(numbers[1], 0);
            copies[numbers[0]] += 1;
        }
    }
    copies
}

/// Whether an epoch has lacked a host that was not relieved, from this line on. A busy machine may silence any. The
/// others then rightly make up for its copies, and take a checkpoint to admit it.
fn has_missed_a_host(site: &Site, since: usize) -> bool {
    let (mut relieved, mut has_missed) = (Vec::new(), false);
    for (at, (_, line)) in site.lines().into_iter().enumerate() {
        let hosts = line["hosts"].as_array().cloned().unwrap_or_default();
        if line["reason"] == "slow" {
            relieved.extend(hosts);
        } else if line["type"] == "started" && at >= since {
            let absent = Vec::from_iter((0..5).filter(|&host| hosts.iter().all(|it| it["host"] != host)));
            has_missed |= absent.len() > 1 || absent.iter().any(|&host| !relieved.contains(&host.into()));
        }
    }
    has_missed
}

/// A relieved host stores no file. If it is relieved after the first this many `reliefs`, it may still have a
/// copy, for which the others make up.
fn has_three_copies(site: &Site, time: u64, reliefs: usize) -> bool {
    let (copies, relieved) = (copies(site, time), site.relieved());
    let files = if relieved.is_empty() { 5 } else { 4 };
    let allowed = 3..=3 + usize::from(relieved.len() > reliefs);
    copies.len() >= files && copies.iter().all(|count| allowed.contains(count))
}

/// Holds a site of five hosts to the rules for copies. Returns whether it was [undisturbed].
fn check_copies(mut site: Site) -> bool {
    let reliefs = site.relieved().len();
    let since = site.lines().iter().rposition(|(_, line)| line["type"] == "started").unwrap();
    (0..6).for_each(|_| site.await_commit());
    site.cut_power();
    let counts = copies(&site, site.committed());
    assert!(counts.len() >= 3 && counts.iter().all(|&count| count >= 3), "{counts:?}");
    if has_missed_a_host(&site, since) {
        return undisturbed::void(&site.stderr());
    }
    assert!(has_three_copies(&site, site.committed(), reliefs), "{counts:?}");
    assert!(
        checkpoint_files_in(&site.disk(0)).len() <= 3 * 4,
        "two checkpoints, and two on their way in or out"
    );

    let victim = (1..5).find(|host| !site.relieved().contains(host)).unwrap();
    fs::remove_dir_all(site.disk(victim)).unwrap();
    let files = |site: &Site| whole(checkpoint_files_in(&site.path(""))).len();
    let survivors = files(&site);
    site.checkpoint_every = "1h";
    site.skip_lines();
    (0..5).for_each(|host| site.start(host));
    let origin = site.await_line("resumed", |_| true)["time_ps"].as_u64().unwrap();
    site.wait_until("the lost copies are made again", |site| {
        (has_three_copies(site, origin, reliefs) || has_missed_a_host(site, since)).then_some(())
    });
    site.finish();
    // Only a fresh relief takes a further checkpoint, or makes more copies than were lost.
    let is_undisturbed = site.relieved().len() == reliefs && !has_missed_a_host(&site, since);
    if is_undisturbed {
        assert_eq!(files(&site), survivors + 3);
    }
    is_undisturbed || undisturbed::void(&site.stderr())
}

#[test]
fn a_commit_is_on_three_disks_old_ones_go_and_lost_copies_are_made_again() {
    undisturbed::once(|| check_copies(Site::under_way(Wiring::loopback(5))));
}

#[test]
fn copies_that_vanish_under_a_running_host_are_made_again_before_the_next_checkpoint() {
    let mut site = Site::under_way(Wiring::loopback(4));
    site.cut_power();
    site.checkpoint_every = "1h";
    site.skip_lines();
    (0..4).for_each(|host| site.start(host));
    // Any other new epoch would find the loss too. The fault is then done again.
    let is_noticed = (0..5).any(|_| {
        site.await_line("resumed", |_| true);
        let (roster, said) = (site.roster(), site.stderr().len());
        checkpoint_files_in(&site.disk(2)).iter().for_each(|file| drop(fs::remove_file(file)));
        site.wait_until("an epoch starts", |site| (site.roster() != roster).then_some(()));
        site.stderr()[said..].contains("checkpoint has vanished")
    });
    assert!(is_noticed, "no host noticed the loss");
    site.wait_until("the lost copies are made again", |site| {
        let last = whole(records_in(&site.path(""))).into_iter().max()?;
        let copies = copies(site, last.split('-').next()?.parse().ok()?);
        (!copies.is_empty() && copies.iter().all(|&count| count >= 3)).then_some(())
    });
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn a_commit_is_on_three_disks_though_a_host_is_relieved() {
    undisturbed::once(|| {
        let mut site = Site::new(Wiring::loopback(5));
        site.start_all_on_own_cores();
        site.starve(1);
        check_copies(site)
    });
}

#[test]
fn no_started_line_lists_a_host_before_its_slow_disk_says_that_it_has_joined() {
    let mut site = Site::new(Wiring::loopback(2));
    let (library, mut slow_host) = (site.path("slow-sync.so"), site.host_command(1));
    let source = "int usleep(unsigned); int fsync(int file) { return usleep(500000); }";
    shell(&format!("echo '{source}' | cc -shared -fPIC -xc - -o {library:?}"));
    slow_host.env("LD_PRELOAD", library);
    site.start(0);
    site.spawn(slow_host, site.disk(1));
    site.await_line("started", |_| true);
    site.cut_power();
    assert!(files_in(&site.disk(1)).iter().any(|file| file.ends_with("joined")));
}

#[test]
fn a_host_that_returns_with_an_old_disk_catches_up() {
    let mut site = Site::under_way(Wiring::loopback(3));
    let (disk, image) = (site.disk(0), site.path("image"));
    site.survive(3, |site| {
        site.kill(0);
        shell(&format!("cp -a {disk:?} {image:?}"));
        site.start(0);
    });
    (0..3).for_each(|_| site.await_commit());
    site.survive(3, |site| {
        site.destroy(0);
        fs::rename(&image, &disk).unwrap();
        site.start(0);
    });
    site.finish();
}

#[test]
fn a_folder_may_be_wiped_under_a_running_host() {
    let mut site = Site::under_way(Wiring::loopback(3));
    site.survive(3, |site| {
        fs::rename(site.disk(1).join("hosts/1"), site.path("wiped")).unwrap();
        site.kill_worker(0);
    });
    site.finish();
}

#[test]
fn a_damaged_copy_is_named_and_another_is_used() {
    let mut site = Site::under_way(Wiring::loopback(3));
    site.survive(3, |site| {
        site.cut_power();
        checkpoint_files_in(&site.disk(1)).iter().for_each(flip_a_bit);
        (0..3).for_each(|host| site.start(host));
    });
    assert!(site.stderr().contains("is damaged"));
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_file_with_no_copy_left_is_computed_again() {
    let mut site = Site::under_way(Wiring::loopback(5));
    (0..3).for_each(|_| site.await_commit());
    site.survive(5, |site| {
        site.cut_power();
        // Every disk that holds the second file of any checkpoint loses all that it has.
        let holds_one = |host: &usize| {
            whole(checkpoint_files_in(&site.disk(*host)))
                .iter()
                .any(|name| name.split('-').nth(2) == Some("1"))
        };
        let mut holders = Vec::from_iter((0..5).filter(holds_one));
        // If work has been moved, that may be all five. One must keep its records.
        let spared = holders.split_off(3).into_iter().flat_map(|host| checkpoint_files_in(&site.disk(host)));
        spared.for_each(|file| fs::remove_file(file).unwrap());
        holders.into_iter().for_each(|host| fs::remove_dir_all(site.disk(host)).unwrap());
        (0..5).for_each(|host| site.start(host));
    });
    assert!(site.lines().iter().any(|(_, line)| line["type"] == "recomputing" && line["from_ps"] == 0));
    site.finish();
}

#[test]
fn a_shared_store_outlives_every_machine() {
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = format!("--store file://{}", site.path("store").display());
    site.start_all();
    assert_eq!(checkpoint_files_in(&site.disk(0)), [] as [PathBuf; 0]);
    // Hosts with no disk left can't tell these from another run's.
    let mut earlier = Vec::new();
    site.survive(2, |site| {
        site.cut_power();
        earlier = checkpoint_files_in(&site.path("store"));
        site.replace_all_machines(3, 2);
    });
    assert!(!site.has_recomputed());
    site.finish();
    assert!(earlier.iter().all(|file| file.exists()));
    assert!(checkpoint_files_in(&site.path("store")).len() <= earlier.len() + 2 * 4);
}

/// A file system of its own, which can be filled.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn at(folder: PathBuf) -> Self {
        shell(&format!("mkdir -p {folder:?}; mount -t tmpfs -o size=200m tmpfs {folder:?}"));
        Self(folder)
    }

    /// Room that old checkpoints leave is taken too, until the run has stopped.
    fn fill(&self, site: &mut Site) {
        site.wait_until("the run says that the disk is full", |site| {
            shell(&format!("cat /dev/zero >> {:?} || true", self.0.join("ballast")));
            site.stderr().contains("the disk is full").then_some(())
        });
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        shell(&format!("umount --lazy {:?}", self.0));
    }
}

#[test]
fn a_full_disk_stops_one_machine_clearly_and_loses_nothing() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    let disk = SmallDisk::at(site.disk(0));
    site.run(&["--workers", "3"]);
    site.await_commit();
    disk.fill(&mut site);
    assert_eq!(site.await_exit(0), Some(1));
    site.survive(1, |site| {
        fs::remove_file(disk.0.join("ballast")).unwrap();
        site.run(&["--workers", "2"]);
    });
    site.finish();
}

#[test]
fn a_run_that_is_stopping_for_a_signal_waits_for_room_for_its_last_checkpoint() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    let disk = SmallDisk::at(site.disk(0));
    site.checkpoint_every = "1h";
    site.run(&["--workers", "2"]);
    site.await_line("started", |_| true);
    shell(&format!("cat /dev/zero >> {:?} || true", disk.0.join("ballast")));
    signal(&site.pid(0), Signal::TERM);
    disk.fill(&mut site);
    fs::remove_file(disk.0.join("ballast")).unwrap();
    let stop = site.await_line("preempted", |_| true)["time_ps"].as_u64();
    assert_eq!((stop, site.await_exit(0)), (Some(site.committed()), Some(1)));
    site.checkpoint_every = "200ms";
    site.run(&["--workers", "2"]);
    site.finish();
}

#[test]
fn a_stopping_run_prints_no_earlier_commit_if_its_records_are_lost_meanwhile() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    let disk = SmallDisk::at(site.disk(0));
    site.flags = "--until 200us".into();
    site.run(&["--workers", "2"]);
    assert_eq!(site.await_exit(0), Some(0));
    (site.checkpoint_every, site.flags) = ("1h", String::new());
    site.skip_lines();
    site.run(&["--workers", "2"]);
    site.await_line("resumed", |_| true);
    shell(&format!("cat /dev/zero >> {:?} || true", disk.0.join("ballast")));
    signal(&site.pid(0), Signal::TERM);
    site.wait_until("it is to try again", |site| {
        shell(&format!("cat /dev/zero >> {:?} || true", disk.0.join("ballast")));
        site.stderr().contains("will be tried again").then_some(())
    });
    signal(&site.pid(0), Signal::STOP);
    records_in(&site.disk(0)).iter().for_each(|record| drop(fs::remove_file(record)));
    fs::remove_file(disk.0.join("ballast")).unwrap();
    let earlier = site.lines().len();
    signal(&site.pid(0), Signal::CONT);
    assert_eq!(site.await_exit(0), Some(1));
    for (_, line) in site.lines().split_off(earlier).iter().filter(|(_, line)| line["type"] == "commit") {
        assert!(line["time_ps"].as_u64() >= Some(200_000_000), "{line}");
    }
}

#[test]
fn a_cluster_goes_on_without_a_host_whose_disk_is_full() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    let disk = SmallDisk::at(site.disk(0));
    site.start_all();
    site.survive(3, |site| disk.fill(site));
    assert_eq!(site.await_exit(0), Some(1));
    site.finish();
}

#[test]
fn a_host_whose_disk_is_full_hands_over_the_only_copy_before_it_exits() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::namespaces(3));
    let disk = SmallDisk::at(site.disk(0));
    site.start_all();
    site.cut_power();
    (1..3).for_each(|host| fs::remove_dir_all(site.disk(host)).unwrap());
    // Its folder is opened as it starts, which takes room.
    site.start(0);
    site.wait_until("it waits", |site| site.stderr().contains("waiting for more hosts").then_some(()));
    shell(&format!("cat /dev/zero >> {:?} || true", disk.0.join("ballast")));
    (1..3).for_each(|host| site.start(host));
    disk.fill(&mut site);
    assert_eq!(site.await_exit(0), Some(1));
    assert!(site.stderr().contains("host 0 hands over"));
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn copies_are_on_three_machines_though_one_is_listed_by_three_addresses() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::namespaces(3));
    // Copies go to hosts a third of the list apart, so by their addresses alone the first machine would get all three.
    let machines = [0, 1, 0, 0, 2];
    let addresses = ["10.0.0.1", "10.0.0.2", "10.0.0.11", "10.0.0.12", "10.0.0.3"];
    fs::write(site.path("hosts"), addresses.join("\n")).unwrap();
    for address in &addresses[2..4] {
        let add = ["address", "add", &format!("{address}/24"), "dev", "wire"];
        assert!(site.wiring.command(0, "ip").args(add).status().unwrap().success());
    }
    for (host, machine) in machines.into_iter().enumerate() {
        let mut command = site.wiring.command(machine, WARPSIM);
        command.args(["host", SCENARIO, "--workers", "5", "--index", &host.to_string(), "--hosts"]);
        command.arg(site.path("hosts"));
        site.spawn(command, site.disk(machine));
    }
    (0..2).for_each(|_| site.await_commit());
    site.cut_power();
    let last = format!("{:020}-", site.committed());
    let held = [0, 1, 2].map(|machine| {
        let files = whole(checkpoint_files_in(&site.disk(machine))).into_iter();
        BTreeSet::from_iter(files.filter(|file| file.starts_with(&last)))
    });
    assert!(!held[0].is_empty() && held[0] == held[1] && held[1] == held[2], "{held:?}");
    assert!(site.stderr().contains("are on one machine, which counts once"), "{}", site.stderr());
}
