//! Hosts started by hand, whose processes are killed or paused.

use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::files::{checkpoint_files_in, files_in, records_in};
use crate::floors::assert_commits_wait;
use crate::site::{Site, has_root, signal};
use crate::wiring::Wiring;

#[test]
fn hosts_may_start_in_any_order_and_a_late_one_takes_a_share() {
    let mut site = Site::new(Wiring::loopback(6));
    [3, 5, 1, 4, 2].into_iter().for_each(|host| site.start(host));
    assert_commits_wait(&mut site, "such as host 0 is gone for good", 1);
    assert_eq!(site.committed(), 0);
    site.survive(6, |site| site.start(0));
    site.finish();
}

#[test]
fn a_worker_that_is_killed_or_paused_is_replaced() {
    let mut site = Site::under_way(Wiring::loopback(3));
    for (worker, how) in [(0, Signal::KILL), (4, Signal::STOP)] {
        site.survive(3, |site| signal(&site.roster()["workers"][worker]["pid"], how));
    }
    site.finish();
}

#[test]
fn survivors_go_on_without_a_destroyed_leader_which_returns_with_an_empty_disk() {
    let mut site = Site::under_way(Wiring::loopback(4));
    let leader = site.leader();
    site.survive(3, |site| site.destroy(leader));
    site.survive(4, |site| site.start(leader));
    site.finish();
}

#[test]
fn a_paused_leader_and_a_paused_follower_are_left_out_until_they_wake() {
    let mut site = Site::under_way(Wiring::loopback(4));
    for offset in [0, 1] {
        let pid = site.pid((site.leader() + offset) % 4);
        site.survive(3, |_| signal(&pid, Signal::STOP));
        site.survive(4, |_| signal(&pid, Signal::CONT));
    }
    site.finish();
}

#[test]
fn the_leader_may_die_during_a_recovery() {
    let mut site = Site::under_way(Wiring::loopback(5));
    let leader = site.leader();
    site.survive(3, |site| {
        site.destroy((leader + 1) % 5);
        site.await_line("started", |line| line["hosts"].as_array().unwrap().len() == 4);
        site.destroy(leader);
    });
    site.finish();
}

#[test]
fn a_host_may_die_while_a_checkpoint_is_being_stored() {
    let mut site = Site::under_way(Wiring::loopback(5));
    for (survivors, victim) in [(4, (site.leader() + 1) % 5), (3, site.leader())] {
        site.survive(survivors, |site| {
            let known = checkpoint_files_in(&site.disk(victim));
            let new_one = |site: &mut Site| {
                checkpoint_files_in(&site.disk(victim)).into_iter().find(|file| !known.contains(file))
            };
            site.wait_until("a checkpoint file is written", new_one);
            site.kill(victim);
        });
    }
    site.finish();
}

#[test]
fn after_a_power_cut_fewer_hosts_resume() {
    let mut site = Site::under_way(Wiring::loopback(5));
    site.survive(3, |site| {
        site.cut_power();
        site.list_hosts(3);
        (0..3).for_each(|host| site.start(host));
    });
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn the_one_survivor_of_two_finishes_but_announces_no_more() {
    let mut site = Site::under_way(Wiring::loopback(2));
    site.destroy(0);
    site.await_epoch(1, |_| true);
    let before = site.committed();
    assert!(site.logged_start(1) >= before);
    site.finish();
    assert_eq!(site.committed(), before);
}

#[test]
fn a_host_that_has_worked_with_others_goes_on_alone_though_it_restarts_with_no_checkpoint() {
    let mut site = Site::new(Wiring::loopback(2));
    site.checkpoint_every = "1h";
    (0..2).for_each(|host| site.start(host));
    site.wait_until("it has marked its disk", |site| {
        files_in(&site.disk(1)).into_iter().find(|file| file.ends_with("joined"))
    });
    site.cut_power();
    assert!(checkpoint_files_in(&site.disk(1)).is_empty() && records_in(&site.disk(1)).is_empty());
    site.start(1);
    site.finish();
}

#[test]
fn a_host_with_another_scenario_takes_no_part_and_says_why() {
    let mut site = Site::under_way(Wiring::loopback(4));
    site.survive(3, |site| site.destroy(2));
    site.flags = "--set seed=2".into();
    site.start(2);
    site.wait_until("it says why it waits", |site| {
        site.stderr()
            .lines()
            .any(|line| line.contains("waiting for host 0") && line.contains("scenario"))
            .then_some(())
    });
    site.await_commit();
    assert!(
        !site.works(2)
            && site
                .lines_by(2)
                .iter()
                .all(|line| line["type"] != "started" || line["hosts"][2]["pid"] != site.pid(2))
    );
    site.kill(2);
    site.finish();
}

/// This debugger stops the process, and never collects its death either. It leaves when it is waited for.
pub fn attach_debugger(pid: &str) -> std::process::Child {
    const ATTACH: &str =
        "import ctypes, sys; ctypes.CDLL(None).ptrace(16, int(sys.argv[1]), 0, 0); sys.stdin.read()";
    Command::new("python3").args(["-c", ATTACH, pid]).stdin(Stdio::piped()).spawn().unwrap()
}

#[test]
fn a_lone_host_replaces_a_worker_that_a_debugger_has_stopped() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--workers", "2"]);
    site.await_commit();
    let worker = site.roster()["workers"][1]["pid"].to_string();
    let mut debugger = attach_debugger(&worker);
    let words = format!("its worker with pid {worker} is stopped");
    site.wait_until("the worker is named", |site| site.stderr().contains(&words).then_some(()));
    (0..2).for_each(|_| site.await_commit());
    debugger.wait().unwrap();
    site.finish();
}

#[test]
fn a_host_that_starts_again_waits_for_the_name_server() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    let lines = format!("{}\n{}\nlocalhost\n", site.wiring.address(0), site.wiring.address(1));
    std::fs::write(site.path("hosts"), lines).unwrap();
    site.start_all();
    site.kill(2);
    // The host alone sees these files in `/etc`. Nothing answers at that name server's address.
    let mut script = String::new();
    for (name, text) in
        [("hosts", ""), ("resolv.conf", "nameserver 127.0.9.54"), ("nsswitch.conf", "hosts: files dns")]
    {
        let file = site.path(&format!("etc-{name}"));
        std::fs::write(&file, format!("{text}\n")).unwrap();
        script += &format!("mount --bind {} /etc/{name}; ", file.display());
    }
    let (host, mut command) = (site.host_command(2), Command::new("unshare"));
    command
        .args(["-m", "sh", "-c", &(script + r#"exec "$@""#), "-"])
        .arg(host.get_program())
        .args(host.get_args());
    site.spawn(command, site.disk(2));
    site.wait_until("it says why it waits", |site| {
        site.stderr().contains("waiting for the name server").then_some(())
    });
    std::fs::write(site.path("etc-hosts"), std::fs::read("/etc/hosts").unwrap()).unwrap();
    (0..2).for_each(|_| site.await_commit());
    site.finish();
}

/// It would count as two machines, so that a commit might have too few copies.
#[test]
fn a_machine_that_is_listed_under_two_names_is_refused() {
    let mut site = Site::new(Wiring::loopback(3));
    std::fs::write(site.path("hosts"), "192.0.2.1\n192.0.2.2\n192.0.513:9000\n").unwrap();
    site.start(1);
    assert_eq!(site.await_exit(1), Some(2));
    assert!(site.stderr().contains("192.0.513"), "{}", site.stderr());
}

/// A dead machine's address may have gone to another. Here the file is changed instead.
#[test]
fn a_run_that_has_begun_resumes_though_two_of_its_names_now_stand_for_one_address() {
    let mut site = Site::under_way(Wiring::loopback(3));
    site.cut_power();
    let lines = format!("198.51.100.1\n{}\n198.51.25601:9000\n", site.wiring.address(1));
    std::fs::write(site.path("hosts"), lines).unwrap();
    site.start(1);
    site.wait_until("it gets as far as listening", |site| {
        assert!(!site.stderr().contains("198.51.25601"), "it is refused");
        site.stderr().contains("is the loopback address").then_some(())
    });
}

#[test]
fn a_rack_of_a_third_of_the_machines_may_be_lost_with_its_disks() {
    for lost in [0, 2] {
        let mut site = Site::new(Wiring::loopback(6));
        site.list_racks(&["rack=a", "rack=b", "rack=c", "rack=a", "rack=b", "rack=c"]);
        site.start_all();
        site.survive(4, |site| [lost, lost + 3].into_iter().for_each(|host| site.destroy(host)));
        assert!(!site.has_recomputed());
        site.finish();
    }
}
