//! Machines join a running run, and leave it.

use std::fs;
use std::ops::Range;
use std::process::Command;

use rustix::process::Signal;

use crate::launcher::{launch, launch_on_own_disks, launched};
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::Wiring;

pub fn list(site: &Site, machines: Range<usize>) {
    fs::write(site.path("hosts"), String::from_iter(machines.map(|it| site.wiring.address(it) + "\n")))
        .unwrap();
}

pub fn guest_command(site: &Site) -> Command {
    let mut command = Command::new(WARPSIM);
    command.args(["host", SCENARIO, "--join", &site.wiring.address(1)]);
    command
}

pub fn guest_of_launcher(site: &Site) -> Command {
    let mut command = guest_command(site);
    command.env("WARPSIM_SECRET", fs::read_to_string(site.disk(0).join("launcher/secret")).unwrap().trim());
    command
}

#[test]
fn at_sighup_a_launched_run_moves_to_the_machines_that_are_now_listed_and_computes_nothing_again() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(10));
    list(&site, 0..8);
    launch_on_own_disks(&mut site);
    (0..3).for_each(|_| site.await_commit());
    list(&site, 7..10);
    signal(&site.pid(0), Signal::HUP);
    for host in 0..7 {
        let words = format!("host {host} has handed over and left");
        site.wait_until(&words, |site| site.stderr().contains(&words).then_some(()));
        let disk = site.path(&format!("disk-of-{}", site.wiring.address(host)));
        site.wait_until("its disk is gone", |_| fs::remove_dir_all(&disk).ok());
    }
    site.survive(3, |site| site.kill_worker(0));
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn the_rows_of_hosts_that_have_left_are_collected_from_those_that_took_them_over() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(6));
    site.overrides.push(r#"output.records=["events"]"#);
    // The new hosts then all come before the next epoch.
    site.checkpoint_every = "3s";
    list(&site, 0..3);
    launch_on_own_disks(&mut site);
    site.await_commit();
    list(&site, 3..6);
    signal(&site.pid(0), Signal::HUP);
    site.wait_until("all have left", |site| {
        (site.stderr().matches("has handed over and left").count() == 3).then_some(())
    });
    let said = site.stderr().len();
    site.finish();
    assert!((0..3).all(|host| !site.stderr()[said..].contains(&format!("can't reach host {host}"))));
}

#[test]
fn machines_that_are_added_at_sighup_before_they_are_up_do_not_end_the_run_and_join_later() {
    let mut site = Site::new(Wiring::loopback(5));
    // A commit makes up for earlier failures, and a real run's are far apart.
    site.checkpoint_every = "4s";
    let down = site.path("down");
    fs::write(&down, String::from_iter((2..5).map(|it| site.wiring.address(it) + "\n"))).unwrap();
    list(&site, 0..2);
    launch(&mut site, "2", &format!("grep -qsxF $machine {down:?} && exit 255;"));
    site.await_commit();
    list(&site, 0..5);
    signal(&site.pid(0), Signal::HUP);
    site.wait_until("each has been tried more often than at a launch", |site| {
        let said = site.stderr();
        assert!(!said.contains("can't be started"), "{said}");
        (2..5).all(|host| said.matches(&format!("host {host} has ended")).count() > 3).then_some(())
    });
    site.survive(5, |_| fs::remove_file(down).unwrap());
    site.finish();
}

#[test]
fn a_hosts_file_that_cannot_be_used_at_sighup_is_named_and_changes_nothing() {
    let mut site = launched(3);
    site.await_notice("the hosts stay as they are", |site| {
        fs::write(site.path("hosts"), "node:port").unwrap();
        signal(&site.pid(0), Signal::HUP);
    });
    site.await_commit();
    site.finish();
}

#[test]
fn a_new_name_that_has_no_address_is_refused_at_sighup() {
    let mut site = launched(3);
    // No name server is asked about a label of over 63 letters.
    let name = "x".repeat(64);
    site.await_notice(&format!("no address can be found for {name}"), |site| {
        fs::write(site.path("hosts"), format!("{}\n{name}\n", site.wiring.address(0))).unwrap();
        signal(&site.pid(0), Signal::HUP);
    });
    (0..3).for_each(|_| site.await_commit());
    site.finish();
    assert!(!site.stderr().contains("handed over"), "{}", site.stderr());
}

#[test]
fn a_machine_that_no_file_lists_joins_and_takes_over_from_a_leader_that_leaves_at_sigterm() {
    let mut site = Site::under_way(Wiring::loopback(4));
    site.survive(5, |site| site.spawn(guest_command(site), site.disk(4)));
    let leader = site.leader();
    site.survive(4, |site| signal(&site.pid(leader), Signal::TERM));
    assert_eq!(site.await_exit(leader), Some(1));
    assert!(site.stderr().contains("has handed over"), "{}", site.stderr());
    fs::remove_dir_all(site.disk(leader)).unwrap();
    site.finish();
    assert!(!site.has_recomputed() && site.lines_by(4).iter().any(|line| line["type"] == "commit"));
}

#[test]
fn a_machine_joins_a_launched_run_only_with_its_secret() {
    let mut site = launched(3);
    site.spawn(guest_command(&site), site.disk(3));
    assert_eq!(site.await_exit(3), Some(2));
    assert!(site.stderr().contains("another secret"), "{}", site.stderr());
    site.survive(4, |site| site.spawn(guest_of_launcher(site), site.disk(3)));
    site.finish();
}

#[test]
fn hosts_that_all_get_sigterm_commit_their_work_and_stop() {
    let mut site = Site::under_way(Wiring::loopback(3));
    (0..3).for_each(|host| signal(&site.pid(host), Signal::TERM));
    assert_eq!([0, 1, 2].map(|host| site.await_exit(host)), [Some(1); 3]);
    assert_eq!(site.await_line("preempted", |_| true)["time_ps"], site.committed());
    site.start_all();
    site.finish();
}
