//! The run's authority decides what is announced.

use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::files::{files_in, records_in};
use crate::floors::assert_commits_wait;
use crate::launcher::{launch, pid_of};
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::Wiring;

/// Stops these processes until the run has said why it announces nothing, and has recorded more checkpoints.
fn assert_no_commit_while_stopped(site: &mut Site, etcd: &[Value]) {
    site.await_notice("until etcd answers", |_| etcd.iter().for_each(|pid| signal(pid, Signal::STOP)));
    let records = |site: &Site| records_in(&site.disk(site.leader())).len();
    let (committed, recorded) = (site.committed(), records(site));
    site.wait_until("checkpoints go on", |site| (records(site) >= recorded + 3).then_some(()));
    assert_eq!(site.committed(), committed);
    etcd.iter().for_each(|pid| signal(pid, Signal::CONT));
    site.await_commit();
}

#[test]
fn after_a_power_cut_commits_resume_once_the_line_of_a_machine_that_stays_away_is_removed() {
    let mut site = Site::under_way(Wiring::loopback(6));
    (0..3).for_each(|_| site.await_commit());
    site.cut_power();
    (0..5).for_each(|host| site.start(host));
    assert_commits_wait(&mut site, "such as host 5 is gone for good, remove its line", 1);
    site.survive(5, |site| {
        site.cut_power();
        site.list_hosts(5);
        (0..5).for_each(|host| site.start(host));
    });
    site.finish();
}

#[test]
fn the_same_command_resumes_if_three_disks_of_four_are_lost_in_a_power_cut() {
    let mut site = Site::under_way(Wiring::loopback(4));
    site.survive(4, |site| {
        site.cut_power();
        (0..3).for_each(|host| std::fs::remove_dir_all(site.disk(host)).unwrap());
        (0..4).for_each(|host| site.start(host));
    });
    site.finish();
}

#[test]
fn commits_go_on_when_two_machines_of_five_are_destroyed() {
    let mut site = Site::under_way(Wiring::loopback(5));
    site.survive(3, |site| (0..2).for_each(|host| site.destroy(host)));
    site.finish();
}

#[test]
fn the_sites_etcd_holds_each_commit_before_it_is_announced() {
    let mut site = Site::new(Wiring::loopback(4));
    let [client, peer] = [2379, 2380].map(|port| format!("http://{}:{}", site.wiring.address(0), port + 100));
    let flags = [
        format!("--listen-client-urls={client}"),
        format!("--advertise-client-urls={client}"),
        format!("--listen-peer-urls={peer}"),
    ];
    let mut etcd =
        Command::new("etcd").args(flags).current_dir(site.path("")).stderr(Stdio::null()).spawn().unwrap();
    site.flags = format!("--etcd {client}");
    site.start_all();
    site.survive(3, |site| site.destroy(site.leader()));
    let key = format!("\"time\":\"{}\"", warpsim_model::Time(site.committed()));
    let holds_key = |file: &std::path::PathBuf| {
        String::from_utf8_lossy(&std::fs::read(file).unwrap_or_default()).contains(&key)
    };
    assert!(files_in(&site.path("default.etcd")).iter().any(holds_key));
    assert_no_commit_while_stopped(&mut site, &[etcd.id().into()]);
    etcd.kill().and(etcd.wait()).unwrap();
    site.finish();
}

#[test]
fn half_of_the_hosts_announce_nothing_if_the_hosts_are_the_authority() {
    let mut site = Site::under_way(Wiring::loopback(6));
    site.await_notice("most of the hosts", |site| (3..6).for_each(|host| site.kill(host)));
    let before = site.committed();
    site.finish();
    assert_eq!(site.committed(), before);
}

#[test]
fn a_run_on_several_hosts_needs_no_other_program() {
    let (mut site, mut command) = (Site::new(Wiring::loopback(1)), Command::new(WARPSIM));
    command.args(["run", SCENARIO, "--hosts", "3", "--workers", "3"]).env("PATH", "");
    site.spawn(command, site.disk(0));
    site.await_commit();
    site.finish();
}

#[test]
fn two_hosts_of_five_go_on_committing_in_a_store() {
    let mut site = Site::new(Wiring::loopback(5));
    site.flags = format!("--store {}", site.path("store").display());
    site.start_all();
    site.survive(2, |site| (0..3).for_each(|host| site.destroy(host)));
    site.finish();
}

#[test]
fn four_launched_hosts_of_seven_go_on_committing_and_three_do_not() {
    let mut site = Site::new(Wiring::loopback(7));
    let prelude = format!("[ -e {:?}/$machine ] && exit 255;", site.path(""));
    launch(&mut site, "7", &prelude);
    site.await_commit();
    let last = site.wait_until("all hosts work", |site| site.roster()["hosts"].get(6).cloned());
    // A host that starts calls the others in its folder, which must not take it for a new launcher.
    signal(&last["pid"], Signal::KILL);
    site.wait_until("it is back", |site| site.roster()["hosts"].get(6).filter(|&now| *now != last).map(drop));
    site.await_commit();
    let lose = |site: &mut Site, hosts: std::ops::Range<usize>| {
        for host in hosts {
            std::fs::write(site.path(&site.wiring.address(host)), "").unwrap();
            signal(&pid_of(site, host), Signal::KILL);
        }
    };
    site.survive(4, |site| lose(site, 0..3));
    site.await_notice("commits need most of the hosts", |site| lose(site, 3..4));
    site.finish();
}
