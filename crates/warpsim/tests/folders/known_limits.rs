//! What is known to go wrong with folders, locks and secrets. `journal/bugs/limits-of-folders-and-locks.md` says why.

use std::process::Command;

use crate::desk::{Desk, WARPSIM};
use crate::failing_writes::{self, call_with_fault};
use crate::other_users::has_root;
use crate::refused_locks::SOURCE;

const HELD_UP: &str = "run design.toml --json --workers 1 --out out --pause-file pause_file";

// Expected to fail: a table that is removed just before the rename is put back after it, unless the run is killed by then.
#[test]
#[should_panic(expected = "the result lacks a table")]
fn a_run_that_is_killed_as_it_publishes_leaves_no_result_without_a_removed_table() {
    let desk = failing_writes::desk();
    desk.write("before-result", "rm out/tables/links.parquet");
    desk.write("after-result", "exit 1");
    call_with_fault(&desk, "run design.toml --sequential --out out", ("result", ""), 1).unwrap();
    let [result, table] =
        ["out/result.json", "out/tables/links.parquet"].map(|file| desk.path(file).exists());
    assert!(table || !result, "the result lacks a table");
}

// Expected to fail: a user's folder in a store has a name that another user can take first.
#[test]
#[should_panic(expected = "the run is kept out")]
fn another_user_cannot_keep_a_run_out_of_a_store_that_all_may_write_in() {
    assert!(has_root(), "without root it is assumed that the run is kept out");
    let (desk, run) = (Desk::new(), "run design.toml --workers 1 --until 5us --store");
    desk.call(&format!("{run} first --out trial")).ends_with(0, "");
    desk.shell("mkdir -m 1777 store; mkdir store/$(ls first); chown 65534 store/*");
    assert_eq!(desk.call(&format!("{run} store --out out")).status, Some(0), "the run is kept out");
}

// Expected to fail: a secret is judged by its looks, and the hash of a word looks random.
#[test]
#[should_panic(expected = "the secret is accepted")]
fn a_secret_that_is_the_hash_of_a_word_is_refused() {
    let (desk, mut command) = (Desk::new(), Command::new(WARPSIM));
    desk.write("hosts.txt", "127.0.0.1\n");
    command.env("WARPSIM_SECRET", blake3::hash(b"password").to_string());
    let host = desk.spawn(command, "host design.toml --hosts hosts.txt --index 0 --workers 1").finish();
    assert_ne!(host.status, Some(0), "the secret is accepted");
}

// Expected to fail: without locks, a run sees only those rivals whose processes it can see.
#[test]
#[should_panic(expected = "a second run has got in")]
fn a_second_run_from_another_pid_namespace_is_refused_though_there_are_no_locks() {
    assert!(has_root(), "without root it is assumed that a second run has got in");
    let desk = Desk::new();
    desk.shell(&format!("cc -shared -fPIC -DERROR=ENOLCK '{SOURCE}' -o refused-locks.so"));
    let start = |arguments: &str| {
        let mut command = Command::new("unshare");
        command.args(["--pid", "--kill-child", "--mount-proc", WARPSIM]);
        command.env("LD_PRELOAD", desk.path("refused-locks.so"));
        desk.spawn(command, arguments)
    };
    desk.write("pause_file", "10us");
    let first = start(HELD_UP);
    first.await_line("started");
    assert_ne!(
        start("run design.toml --sequential --out out").finish().status,
        Some(0),
        "a second run has got in"
    );
}

// Expected to fail: the copy has the very files that the original has locked.
#[test]
#[should_panic(expected = "another warpsim is running")]
fn a_copy_of_hard_links_can_be_run_while_its_original_is() {
    let desk = Desk::new();
    desk.write("pause_file", "10us");
    let original = desk.start(HELD_UP);
    original.await_line("started");
    desk.shell("mkdir copy; ln out/job.json out/.lock copy");
    desk.run("--workers 1 --out copy");
}

// Expected to fail: a report holds each verdict against its folder's job, but not that job against the sweep's list.
#[test]
#[should_panic(expected = "another run is drawn")]
fn a_sweeps_report_draws_no_run_that_was_put_in_the_place_of_its_own() {
    let desk = Desk::new();
    desk.call("sweep design.toml --seeds 1 --workers 1 --out out").ends_with(0, "");
    desk.run("--set seed=7 --sequential --out other");
    desk.shell("set out/runs/*; rm -r $1; mv other $1");
    assert_ne!(desk.call("report out").status, Some(0), "another run is drawn");
}
