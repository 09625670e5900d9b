//! No commit is taken back by old disks or by another hosts file; and commits resume.

use std::fs;
use std::process::Command;

use crate::files::{records_in, whole};
use crate::launcher::launch;
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::{Wiring, shell};

/// Waits until the run has said these words and has taken more checkpoints, none of which it may announce.
pub fn assert_commits_wait(site: &mut Site, words: &str, disk: usize) {
    site.wait_until("the run says why", |site| site.stderr().contains(words).then_some(()));
    site.skip_lines();
    let records = |site: &Site| records_in(&site.disk(disk)).len();
    let commits = |site: &Site| site.lines().iter().filter(|(_, line)| line["type"] == "commit").count();
    let (recorded, announced) = (records(site), commits(site));
    site.wait_until("checkpoints go on", |site| (records(site) >= recorded + 6).then_some(()));
    assert_eq!(commits(site), announced);
}

pub fn go_on(site: &mut Site, change: impl FnOnce(&mut Site)) {
    site.cut_power();
    assert_no_line_goes_back(site, change);
}

/// Does something, and demands a new commit before which no host prints a line below the last.
pub fn assert_no_line_goes_back(site: &mut Site, change: impl FnOnce(&mut Site)) {
    site.skip_lines();
    let (floor, earlier) = (site.committed(), site.lines().len());
    change(site);
    site.await_commit();
    for (_, line) in site.lines().split_off(earlier) {
        let is_claim = line["type"] == "commit" || line["type"] == "resumed";
        assert!(!is_claim || line["time_ps"].as_u64() >= Some(floor), "{line} after a commit at {floor}");
    }
}

/// A machine is off while there is a file of its name.
pub fn launch_unless_off(site: &mut Site) {
    launch(site, "6", &format!("[ -e {:?}/$machine ] && exit 255;", site.path("")));
}

/// Ends a launcher, and then the hosts that outlive it.
pub fn kill_launch(site: &mut Site) {
    site.kill(0);
    site.wait_until("no process is left", |site| {
        let alive = site.alive();
        alive.iter().for_each(|(pid, _)| shell(&format!("kill -9 {pid} || true")));
        alive.is_empty().then_some(())
    });
}

pub fn run_on_one_machine(site: &mut Site, machine: usize) {
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO, "--workers", "2"]);
    site.spawn(command, site.disk(machine));
}

#[test]
fn hosts_started_by_hand_wait_for_the_one_disk_that_knows_the_last_commit() {
    let mut site = Site::under_way(Wiring::loopback(6));
    go_on(&mut site, |site| {
        (0..5).for_each(|host| fs::remove_dir_all(site.disk(host)).unwrap());
        (0..5).for_each(|host| site.start(host));
        assert_commits_wait(site, "such as host 5 is gone for good, remove its line", 0);
        site.start(5);
    });
}

#[test]
fn machines_find_their_checkpoints_under_other_numbers_and_addresses() {
    let mut site = Site::under_way(Wiring::loopback(4));
    for disks in [&[1, 2, 3, 0][..], &[2, 3, 1]] {
        go_on(&mut site, |site| {
            site.list_hosts(disks.len());
            for (host, &disk) in disks.iter().enumerate() {
                site.spawn(site.host_command(host), site.disk(disk));
            }
        });
    }
    assert!(!site.has_recomputed());
}

#[test]
fn under_another_hosts_file_commits_wait_for_half_of_the_former_machines() {
    let mut site = Site::under_way(Wiring::loopback(5));
    let start = |site: &mut Site, disks: [usize; 3]| {
        (0..3).for_each(|host| site.spawn(site.host_command(host), site.disk(disks[host])))
    };
    // So that the two disks which are kept have synced the run's id.
    site.wait_until("all hosts print it", |site| {
        (0..5).all(|host| site.lines_by(host).iter().any(|line| line["type"] == "commit")).then_some(())
    });
    go_on(&mut site, |site| {
        site.list_hosts(3);
        start(site, [5, 3, 4]);
        assert_commits_wait(site, "only 2 of the former 5 machines", 3);
        site.cut_power();
        start(site, [2, 3, 4]);
    });
}

#[test]
fn a_store_that_is_not_mounted_does_not_stand_in_for_the_former_machines_until_it_is() {
    let mut site = Site::new(Wiring::loopback(4));
    let (store, away) = (site.path("store"), site.path("away"));
    site.flags = format!("--store {} --run-name day1", store.display());
    // The last machine lacks the mount at its first start too.
    site.start(3);
    site.wait_until("it waits", |site| site.stderr().contains("waiting for more hosts").then_some(()));
    site.cut_power();
    let bare = site.path("bare");
    fs::rename(&store, &bare).unwrap();
    site.start_all();
    site.wait_until("the last host prints a commit", |site| {
        site.lines_by(3).iter().any(|line| line["type"] == "commit").then_some(())
    });
    site.kill(3);
    (0..3).for_each(|_| site.await_commit());
    go_on(&mut site, |site| {
        fs::rename(&store, &away).and_then(|()| fs::rename(&bare, &store)).unwrap();
        for _ in 0..2 {
            run_on_one_machine(site, 3);
            assert_commits_wait(site, "the store that keeps this run's last commit is found again", 3);
            site.cut_power();
        }
        shell(&format!("rm -r {store:?}; mv {away:?} {store:?}"));
        run_on_one_machine(site, 3);
    });
}

#[test]
fn a_mounted_store_stands_in_for_machines_that_recorded_nothing_in_it() {
    let mut site = Site::new(Wiring::loopback(4));
    site.flags = format!("--store {} --run-name day1", site.path("store").display());
    site.start_all();
    site.wait_until("the last host has a record", |site| whole(records_in(&site.disk(3))).pop());
    site.cut_power();
    site.list_racks(&["rack=a", "rack=a", "rack=b", "rack=b"]);
    let interval = std::mem::replace(&mut site.checkpoint_every, "1h");
    site.skip_lines();
    (0..4).for_each(|host| site.start(host));
    site.await_line("resumed", |_| true);
    site.checkpoint_every = interval;
    go_on(&mut site, |site| run_on_one_machine(site, 3));
}

#[test]
fn a_hosts_folder_does_not_answer_for_another_host_of_its_machine() {
    let mut site = Site::new(Wiring::loopback(6));
    let lines = (0..6).map(|host| site.wiring.address(host / 2) + "\n");
    fs::write(site.path("hosts"), String::from_iter(lines)).unwrap();
    site.start_all();
    site.wait_until("all hosts have the run's id", |site| {
        (0..6).all(|host| site.disk(host).join(format!("hosts/{host}/authority.json")).exists()).then_some(())
    });
    let start = |site: &mut Site, disks: &[usize]| {
        site.list_hosts(disks.len());
        disks
            .iter()
            .enumerate()
            .for_each(|(host, &disk)| site.spawn(site.host_command(host), site.disk(disk)))
    };
    go_on(&mut site, |site| {
        start(site, &[0, 2, 6]);
        assert_commits_wait(site, "the folders of 2 of the 6 hosts", 0);
        site.cut_power();
        start(site, &[0, 2, 3, 5]);
    });
}
