//! A system that refuses locks is no reason to refuse a run.

use std::fs::File;
use std::process::Command;

use rustix::fs::{FlockOperation, fcntl_lock};

use crate::desk::{Desk, WARPSIM};
use crate::other_users::has_root;

pub const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folders/refused_locks.c");

#[test]
fn a_run_that_may_lock_no_file_does_not_make_new_ones_for_ever() {
    let (desk, mut command) = (Desk::new(), Command::new(WARPSIM));
    desk.shell(&format!("cc -shared -fPIC '{SOURCE}' -o refused-locks.so"));
    command.env("LD_PRELOAD", desk.path("refused-locks.so"));
    desk.spawn(command, "run design.toml --workers 1 --out out").finish().ends_with(0, "");
    assert!(desk.path("out/.lock.1").exists(), "no lock was refused");
}

#[test]
fn a_second_run_is_refused_though_the_system_refuses_or_lacks_locks() {
    for error in ["EACCES", "ENOLCK"] {
        let desk = Desk::new();
        desk.shell(&format!("cc -shared -fPIC -DERROR={error} '{SOURCE}' -o refused-locks.so"));
        let start = |flags: &str| {
            let mut command = Command::new(WARPSIM);
            command.env("LD_PRELOAD", desk.path("refused-locks.so"));
            desk.spawn(command, &format!("run design.toml --json --out out {flags}"))
        };
        desk.write("pause_file", "10us");
        let first = start("--workers 2 --hosts 2 --pause-file pause_file");
        first.await_line("started");
        start("--sequential").finish().ends_with(2, "another warpsim is running");
        drop(first);
        start("--workers 1").finish().ends_with(0, "");
    }
}

#[test]
fn a_reader_who_is_in_the_way_of_many_locks_lets_no_second_run_in() {
    assert_readers_let_no_second_run_in(Desk::new(), || Command::new(WARPSIM));
}

#[test]
fn no_second_run_gets_in_where_a_lock_that_is_in_the_way_gives_eacces() {
    let desk = Desk::new();
    desk.shell(&format!("cc -shared -fPIC -DONLY_CONFLICTS '{SOURCE}' -o refused-locks.so"));
    let library = desk.path("refused-locks.so");
    assert_readers_let_no_second_run_in(desk, || {
        let mut command = Command::new(WARPSIM);
        command.env("LD_PRELOAD", &library);
        command
    });
}

fn assert_readers_let_no_second_run_in(desk: Desk, warpsim: impl Fn() -> Command) {
    let run = "run design.toml --json --workers 1 --out out";
    desk.run("--workers 1 --out out --until 5us");
    let read_lock = |path: String| {
        desk.write(&path, "");
        let file = File::open(desk.path(&path)).unwrap();
        fcntl_lock(&file, FlockOperation::NonBlockingLockShared).map(|()| file).unwrap()
    };
    let ends = || (0..20).map(|number| if number == 0 { String::new() } else { format!(".{number}") });
    let paths = ["out", "out/hosts/0"].map(|folder| ends().map(move |end| format!("{folder}/.lock{end}")));
    let _read = Vec::from_iter(paths.into_iter().flatten().map(read_lock));
    desk.write("pause_file", "10us");
    let first = desk.spawn(warpsim(), &format!("{run} --pause-file pause_file"));
    first.await_line("started");
    let second = desk.spawn(warpsim(), &format!("{run} --until 6us")).finish();
    assert!(second.stderr.contains("another warpsim is running"), "{}", second.stderr);
    desk.shell("rm pause_file");
    first.finish().ends_with(0, "");
}

/// Neither run can see the other's processes.
#[test]
fn without_locks_a_run_in_another_container_is_refused_until_the_first_is_killed() {
    if has_root() {
        assert_refused_from_another_container(&["--pid"]);
    }
}

#[test]
fn without_locks_a_paused_run_keeps_one_in_another_container_out_but_not_one_in_a_copy_of_hard_links() {
    if has_root() {
        assert_refused_while_paused();
    }
}

fn assert_refused_while_paused() {
    let desk = Desk::new();
    desk.shell(&format!("cc -shared -fPIC -DERROR=ENOLCK '{SOURCE}' -o refused-locks.so"));
    let start = |words: &[&str], flags: &str| {
        let mut command = Command::new("env");
        command.args(words).arg(WARPSIM).env("LD_PRELOAD", desk.path("refused-locks.so"));
        desk.spawn(command, &format!("run design.toml --json {flags}"))
    };
    let container = ["unshare", "--kill-child", "--mount-proc", "--pid"];
    desk.write("pause_file", "10us");
    let first = start(&[], "--workers 1 --out out --pause-file pause_file");
    first.await_line("started");
    desk.shell("mkdir copy; cp -l out/job.json out/.lock* copy");
    start(&container, "--sequential --out copy").finish().ends_with(0, "");
    desk.shell(&format!("kill -STOP {}", first.child.id()));
    let second = start(&container, "--sequential --out out").finish();
    assert_ne!(second.status, Some(0), "a second run has got in");
    second.ends_with(2, "another warpsim is running");
}

/// They have only the files in common, as on two machines.
#[test]
fn without_locks_a_run_is_refused_though_it_cannot_reach_the_first() {
    if has_root() {
        assert_refused_from_another_container(&["--pid", "--net"]);
    }
}

fn assert_refused_from_another_container(namespaces: &[&str]) {
    let desk = Desk::new();
    desk.shell(&format!("cc -shared -fPIC -DERROR=ENOLCK '{SOURCE}' -o refused-locks.so"));
    let start = |flags: &str| {
        let mut command = Command::new("unshare");
        command.args(namespaces).args(["--kill-child", "--mount-proc", WARPSIM]);
        command.env("LD_PRELOAD", desk.path("refused-locks.so"));
        desk.spawn(command, &format!("run design.toml --json {flags}"))
    };
    desk.write("pause_file", "10us");
    let first = start("--workers 1 --out out --pause-file pause_file");
    first.await_line("started");
    let second = start("--sequential --out out").finish();
    assert_ne!(second.status, Some(0), "a second run has got in");
    second.ends_with(2, "another warpsim is running");
    desk.shell("mkdir copy; cp out/job.json out/.lock* copy");
    start("--sequential --out copy").finish().ends_with(0, "");
    drop(first);
    start("--workers 1 --out out").finish().ends_with(0, "");
}
