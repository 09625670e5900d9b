//! etcd decides what is announced. Its members are paused, killed, replaced and lost for good.

use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::crashes::attach_debugger;
use crate::files::{files_in, json_in, records_in};
use crate::floors::assert_commits_wait;
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::{Wiring, shell};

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

/// The etcd that a host's disk names.
pub fn remembered(site: &Site, host: usize) -> Value {
    json_in(&site.disk(host).join(format!("hosts/{host}/etcd.json"))).unwrap_or_default()
}

/// Waits until this many members vote, none of them on these hosts. Returns their hosts.
pub fn await_voters(site: &mut Site, count: usize, not_on: &[usize]) -> Vec<usize> {
    site.wait_until("etcd has its members", |site| {
        let voters = remembered(site, site.leader())["voters"].as_array()?.clone();
        let hosts = Vec::from_iter(voters.iter().map(|voter| voter["host"].as_u64().unwrap() as usize));
        let are_right = hosts.len() == count && hosts.iter().all(|host| !not_on.contains(host));
        (are_right && site.etcd_members().len() == count).then_some(hosts)
    })
}

#[test]
fn nothing_is_announced_while_most_members_are_stopped_and_the_run_says_why() {
    let mut site = Site::under_way(Wiring::loopback(3));
    await_voters(&mut site, 3, &[]);
    let most = Vec::from_iter(site.etcd_members().into_iter().map(|(_, pid)| pid).skip(1));
    assert_no_commit_while_stopped(&mut site, &most);
    site.finish();
}

#[test]
fn members_that_are_lost_one_after_another_are_replaced_through_learners() {
    let mut site = Site::under_way(Wiring::loopback(4));
    let first = await_voters(&mut site, 3, &[]);
    let id = remembered(&site, first[0])["id"].clone();
    for lost in first {
        site.survive(3, |site| site.destroy(lost));
        await_voters(&mut site, 3, &[lost]);
        site.survive(4, |site| site.start(lost));
    }
    assert_eq!(remembered(&site, site.leader())["id"], id);
    site.finish();
}

#[test]
fn after_a_power_cut_a_new_etcd_takes_over_once_the_line_of_a_machine_that_stays_away_is_removed() {
    let mut site = Site::under_way(Wiring::loopback(6));
    await_voters(&mut site, 5, &[]);
    (0..3).for_each(|_| site.await_commit());
    let id = remembered(&site, 1)["id"].clone();
    site.cut_power();
    (0..5).for_each(|host| site.start(host));
    assert_commits_wait(&mut site, "such as host 5 is gone for good, remove its line", 1);
    site.survive(5, |site| {
        site.cut_power();
        site.list_hosts(5);
        (0..5).for_each(|host| site.start(host));
    });
    assert_ne!(remembered(&site, 1)["id"], id);
    site.finish();
}

#[test]
fn if_every_member_is_lost_for_good_the_same_command_resumes_with_a_new_etcd() {
    let mut site = Site::under_way(Wiring::loopback(4));
    let members = await_voters(&mut site, 3, &[]);
    site.survive(4, |site| {
        site.cut_power();
        members.iter().for_each(|&host| std::fs::remove_dir_all(site.disk(host)).unwrap());
        (0..4).for_each(|host| site.start(host));
    });
    site.finish();
}

#[test]
fn if_the_machines_of_all_members_never_return_the_rest_finish_without_commits() {
    let mut site = Site::under_way(Wiring::loopback(8));
    let members = await_voters(&mut site, 5, &[]);
    site.await_notice("members is in reach", |site| members.into_iter().for_each(|host| site.destroy(host)));
    let before = site.committed();
    site.finish();
    assert_eq!(site.committed(), before);
}

#[test]
fn commits_go_on_when_one_etcd_member_is_paused_and_when_all_are_killed() {
    let mut site = Site::under_way(Wiring::loopback(4));
    let members =
        site.wait_until("all members run", |site| Some(site.etcd_members()).filter(|all| all.len() == 3));
    signal(&members[0].1, Signal::STOP);
    (0..2).for_each(|_| site.await_commit());
    site.etcd_members().iter().for_each(|(_, pid)| signal(pid, Signal::KILL));
    (0..2).for_each(|_| site.await_commit());
    site.finish();
}

#[test]
fn a_paused_member_is_replaced_so_that_commits_outlive_the_loss_of_another() {
    let mut site = Site::under_way(Wiring::loopback(4));
    await_voters(&mut site, 3, &[]);
    let (paused, pid) = site.etcd_members().remove(0);
    site.await_notice(&format!("the etcd member on host {paused} does not answer"), |_| {
        signal(&pid, Signal::STOP)
    });
    let voters = await_voters(&mut site, 3, &[paused]);
    site.survive(3, |site| site.destroy(voters[0]));
    site.finish();
}

#[test]
fn a_paused_member_on_the_only_host_of_a_third_rack_is_replaced_there() {
    assert_replaced_on_its_own_host(|pid| {
        signal(pid, Signal::STOP);
        None
    });
}

#[test]
fn so_is_one_that_a_debugger_keeps_from_being_reaped() {
    if !has_root() {
        return;
    }
    assert_replaced_on_its_own_host(|pid| {
        let debugger = attach_debugger(&pid.to_string());
        // It holds only one of the member's threads.
        signal(pid, Signal::STOP);
        Some(debugger)
    });
}

/// `stop` returns the debugger, if it uses one.
fn assert_replaced_on_its_own_host(stop: impl FnOnce(&Value) -> Option<Child>) {
    let mut site = Site::new(Wiring::loopback(4));
    site.list_racks(&["rack=a", "rack=b", "rack=a", "rack=c"]);
    site.start_all();
    await_voters(&mut site, 3, &[]);
    let member = |site: &Site| {
        let voters = remembered(site, site.leader())["voters"].as_array()?.clone();
        voters.into_iter().find(|voter| voter["host"] == 3)
    };
    let pid = |site: &Site| site.etcd_members().into_iter().find(|(host, _)| *host == 3);
    let (paused, (_, pid)) = site.wait_until("host 3 has a voter", |site| member(site).zip(pid(site)));
    let debugger = stop(&pid);
    site.wait_until("it has another", |site| member(site).filter(|new| *new != paused));
    site.await_commit();
    debugger.map(|mut debugger| debugger.wait()).transpose().unwrap();
    site.finish();
}

#[test]
fn commits_go_on_when_the_machines_of_two_etcd_members_are_destroyed() {
    let mut site = Site::under_way(Wiring::loopback(5));
    site.survive(3, |site| site.etcd_members()[..2].iter().for_each(|&(host, _)| site.destroy(host)));
    site.finish();
}

#[test]
fn the_sites_etcd_holds_each_commit_before_it_is_announced_and_no_member_is_started() {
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
    assert_eq!(site.etcd_members(), []);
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
fn half_of_the_hosts_announce_nothing_though_they_have_most_of_etcd() {
    let mut site = Site::under_way(Wiring::loopback(6));
    let voters = await_voters(&mut site, 5, &[]);
    let others = site.wiring.all_but(&voters[..3]);
    site.await_notice("most of the hosts", |site| others.into_iter().for_each(|host| site.kill(host)));
    let before = site.committed();
    site.finish();
    assert_eq!(site.committed(), before);
}

#[test]
fn a_run_whose_etcd_cannot_start_says_why_and_finishes() {
    let mut site = Site::new(Wiring::loopback(3));
    let (folder, etcd) = (site.path("bin"), site.path("bin/etcd"));
    shell(&format!(
        "mkdir {folder:?}; printf '#!/bin/sh\necho no room >&2; exit 1' > {etcd:?}; chmod +x {etcd:?}"
    ));
    for host in 0..3 {
        let mut command = site.host_command(host);
        command.env("PATH", &folder);
        site.spawn(command, site.disk(host));
    }
    for words in ["etcd can't run on host 1: no room", "until etcd answers"] {
        site.wait_until("the run says why", |site| site.stderr().contains(words).then_some(()));
    }
    site.finish();
}

#[test]
fn a_missing_etcd_gets_an_error_that_says_what_to_install() {
    let site = Site::new(Wiring::loopback(1));
    let mut run = Command::new(WARPSIM);
    let output = run
        .args(["run", SCENARIO, "--hosts", "2", "--out"])
        .arg(site.disk(0))
        .env("PATH", "")
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("etcd-server"));
}
