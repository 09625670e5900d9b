//! Launch commands that are many, slow, stuck or particular about their words.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process_group};

use crate::launcher::pid_of;
use crate::sick_hosts::start_with_failing_disk;
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::{Wiring, shell};

/// Launches through a script, which gets the host's index and then its command.
fn launch_with(site: &mut Site, mut warpsim: Command, script: &str) {
    fs::write(site.path("login"), script).unwrap();
    warpsim.args(["run", SCENARIO, "--workers", "3", "--hosts"]).arg(site.path("hosts"));
    warpsim.args(["--launch", "sh login {index}"]).current_dir(site.path(""));
    site.spawn(warpsim, site.disk(0));
}

#[test]
fn the_soft_limit_of_open_files_does_not_limit_the_hosts_or_the_workers() {
    let limited = || {
        let mut command = Command::new("prlimit");
        command.args(["--nofile=40:", WARPSIM]);
        command
    };
    let mut site = Site::new(Wiring::loopback(30));
    launch_with(&mut site, limited(), "touch in.$1; exec sleep 1000");
    site.wait_until("all log in", |site| {
        (0..30).all(|host| site.path(&format!("in.{host}")).exists()).then_some(())
    });

    let (mut site, mut command) = (Site::new(Wiring::loopback(1)), limited());
    command.args(["run", SCENARIO, "--workers", "40"]);
    site.spawn(command, site.disk(0));
    site.await_commit();
}

#[test]
fn ctrl_c_also_stops_a_host_whose_connection_hangs() {
    let mut site = Site::new(Wiring::loopback(3));
    // Like `ssh`, it leaves the host behind when it is killed. The first connection to host 2 passes only the first line on.
    let script = r#"index=$1; shift; [ $index = 2 ] && mkdir hung || exec "$@"; head -n1 | setsid "$@""#;
    launch_with(&mut site, Command::new(WARPSIM), script);
    site.await_epoch(3, |_| true);
    site.await_commit();
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    site.assert_no_process_is_left();
    assert!(!site.disk(0).join("result.json").exists(), "a host has gone on to the end");
}

#[test]
fn ctrl_c_also_stops_a_host_that_outlived_an_earlier_launcher_and_has_not_been_reached_yet() {
    let mut site = Site::new(Wiring::loopback(3));
    // Once the file is there, the next login to host 2 hangs.
    let script = r#"index=$1; shift; [ $index = 2 ] && rm hang && exec sleep 1000; exec "$@""#;
    launch_with(&mut site, Command::new(WARPSIM), script);
    site.await_epoch(3, |_| true);
    site.await_commit();
    site.kill(0);
    fs::write(site.path("hang"), "").unwrap();
    launch_with(&mut site, Command::new(WARPSIM), script);
    site.wait_until("the login hangs", |site| (!site.path("hang").exists()).then_some(()));
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    site.assert_no_process_is_left();
    assert!(!site.disk(0).join("result.json").exists(), "a host has gone on to the end");
}

#[test]
fn a_signal_that_comes_before_the_launcher_has_attached_still_brings_a_checkpoint() {
    signal_during_a_login_of(std::time::Duration::from_millis(500));
}

#[test]
fn a_signal_waits_for_a_login_of_over_ten_seconds_to_hosts_that_were_left_running() {
    signal_during_a_login_of(std::time::Duration::from_secs(12));
}

fn signal_during_a_login_of(login: std::time::Duration) {
    let mut site = Site::new(Wiring::loopback(1));
    site.checkpoint_every = "1h";
    let script = r#"shift; touch in; while [ -e slow ]; do sleep 0.1; done; exec "$@""#;
    launch_with(&mut site, Command::new(WARPSIM), script);
    site.await_line("started", |_| true);
    site.kill(0);
    fs::rename(site.path("in"), site.path("slow")).unwrap();
    launch_with(&mut site, Command::new(WARPSIM), script);
    site.wait_until("it logs in", |site| site.path("in").exists().then_some(()));
    signal(&site.pid(0), Signal::TERM);
    std::thread::sleep(login);
    fs::remove_file(site.path("slow")).unwrap();
    assert!(site.await_line("preempted", |_| true)["time_ps"].is_u64());
    site.assert_no_process_is_left();
}

#[test]
fn the_program_may_have_a_space_in_its_path_and_be_installed_again() {
    for script in [r#"shift; exec sh -c "exec $*""#, r#"shift; exec "$@""#] {
        let mut site = Site::new(Wiring::loopback(3));
        let (draft, program) = (site.path("draft"), site.path("my tool's warpsim"));
        // Another process copies it, since a file that any thread here has open for writing can't be run.
        let install = || {
            assert!(Command::new("cp").arg(WARPSIM).arg(&draft).status().unwrap().success());
            fs::rename(&draft, &program).unwrap();
        };
        install();
        launch_with(&mut site, Command::new(&program), script);
        let victim = pid_of(&mut site, 1);
        site.await_commit();
        install();
        site.survive(3, |_| signal(&victim, Signal::KILL));
    }
}

#[test]
fn a_host_is_stopped_though_another_build_has_been_installed_since_its_connection_dropped() {
    let mut site = Site::new(Wiring::loopback(3));
    let (program, draft) = (site.path("warpsim"), site.path("draft"));
    shell(&format!("cp {WARPSIM:?} {program:?}"));
    crate::another_build::write(&draft);
    // Like `ssh`, it leaves the host behind when it is killed.
    launch_with(&mut site, Command::new(&program), r#"echo $$ > login.$1; shift; cat | setsid "$@" | cat"#);
    let host = pid_of(&mut site, 2);
    site.await_commit();
    fs::rename(draft, program).unwrap();
    let login = fs::read_to_string(site.path("login.2")).unwrap().trim().parse().unwrap();
    kill_process_group(Pid::from_raw(login).unwrap(), Signal::KILL).unwrap();
    await_notice(&mut site, "host 2 has ended");
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    site.wait_until("it has ended", |site| site.alive().iter().all(|(pid, _)| *pid != host).then_some(()));
    let log = fs::read_to_string(site.disk(0).join("hosts/2/log")).unwrap();
    assert!(log.contains("taken over by another launch"), "it was not told to stop");
}

fn await_notice(site: &mut Site, words: &str) {
    site.wait_until(&format!("it says {words:?}"), |site| site.stderr().contains(words).then_some(()));
}

#[test]
fn a_launcher_says_that_it_waits_for_logins_and_for_paused_hosts() {
    let mut site = Site::new(Wiring::loopback(3));
    launch_with(
        &mut site,
        Command::new(WARPSIM),
        r#"shift; until [ -e open ]; do sleep 0.1; done; exec "$@""#,
    );
    await_notice(&mut site, "waiting for an answer from host 0, host 1, host 2");
    fs::write(site.path("open"), "").unwrap();
    let hosts = [0, 1, 2].map(|host| pid_of(&mut site, host));
    fs::write(site.path("stderr"), "").unwrap();
    hosts.iter().for_each(|host| signal(host, Signal::STOP));
    await_notice(&mut site, "waiting for an answer from host");
    hosts.iter().for_each(|host| signal(host, Signal::CONT));
    site.await_commit();
}

#[test]
fn a_login_that_asks_a_question_ends_the_launch_with_advice() {
    let mut site = Site::new(Wiring::loopback(3));
    // A terminal sends this to a process in the background that reads from it.
    launch_with(
        &mut site,
        Command::new(WARPSIM),
        "exec env --default-signal=TTIN sh -c 'kill -TTIN $$; sleep 1000'",
    );
    assert_eq!(site.await_exit(0), Some(1));
    assert!(site.stderr().contains("asks a question"), "{}", site.stderr());
}

#[test]
fn a_host_says_that_it_waits_for_a_disk_that_hangs_as_it_starts() {
    let mut site = Site::new(Wiring::loopback(3));
    fs::write(site.path("hang"), "").unwrap();
    start_with_failing_disk(&mut site);
    await_notice(&mut site, "waiting for the disk of");
    fs::remove_file(site.path("hang")).unwrap();
    site.await_commit();
}

#[test]
fn more_hosts_than_a_machine_has_ports_for_are_bad_input() {
    let (mut site, mut command) = (Site::new(Wiring::loopback(1)), Command::new("prlimit"));
    command.args(["--as=4000000000", WARPSIM, "run", SCENARIO, "--hosts", "4000000000"]);
    site.spawn(command, site.disk(0));
    assert_eq!(site.await_exit(0), Some(2));
    assert!(site.stderr().contains("that many hosts"), "{}", site.stderr());
}

#[test]
fn a_host_that_cannot_start_says_why_in_its_log() {
    let mut site = Site::new(Wiring::loopback(2));
    let mut host = site.host_command(0);
    host.args(["--etcd", "127.0.0.1:1"]).env("ETCDCTL_USER", "name").env_remove("ETCDCTL_PASSWORD");
    site.spawn(host, site.disk(0));
    assert_eq!(site.await_exit(0), Some(2));
    let log = fs::read_to_string(site.disk(0).join("hosts/0/log")).unwrap();
    assert!(log.contains("has no password"), "{log}");
}

#[test]
fn a_run_works_though_whoever_started_it_ignores_sigchld() {
    for flags in [&["--workers=2"][..], &["--workers=2", "--hosts=2"]] {
        let (mut site, mut command) = (Site::new(Wiring::loopback(1)), Command::new("env"));
        command.args(["--ignore-signal=CHLD", WARPSIM, "run", SCENARIO, "--until=20us"]).args(flags);
        site.spawn(command, site.disk(0));
        assert_eq!(site.await_exit(0), Some(0));
    }
}
