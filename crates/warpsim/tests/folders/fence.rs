//! Where locks don't reach other machines, a run that is paused can lose its folder. It must then change nothing.

use std::collections::BTreeMap;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use crate::desk::{Desk, Finished, Running, WARPSIM, wait_until};
use crate::other_users::has_root;
use crate::{failing_writes, refused_locks};

const LOST: &str = "has lost its lock";
/// A pattern for the notes beside a lock.
const NOTES: &str = ".??????????";

fn desk() -> Desk {
    let desk = failing_writes::desk();
    desk.shell(&format!("cc -shared -fPIC -DERROR=ENOLCK '{}' -o refused-locks.so", refused_locks::SOURCE));
    desk.write("pause_file", "10us");
    desk
}

/// Starts a command without locks, in a process group of its own. `words` go before the program.
fn start(desk: &Desk, words: &[&str], arguments: &str) -> Running {
    let mut command = Command::new("env");
    command.args(words).arg(WARPSIM).env("LD_PRELOAD", desk.path("refused-locks.so")).process_group(0);
    desk.spawn(command, arguments)
}

fn saved(desk: &Desk) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = desk.files("out");
    let parts = ["checkpoints", "commits", "rows", "tables"];
    let is_saved = |path: &PathBuf| path.iter().any(|step| parts.iter().any(|&part| step == part));
    files.retain(|path, _| is_saved(path) || path.extension().is_some_and(|kind| kind == "json"));
    files
}

#[test]
fn a_run_that_wakes_in_a_folder_that_another_machine_has_taken_commits_and_publishes_nothing() {
    if !has_root() {
        return;
    }
    let elsewhere = ["unshare", "--kill-child", "--mount-proc", "--pid", "--net"];
    for (first, second) in [("--workers 1", "--workers 1"), ("--workers 2 --hosts 2", "--sequential")] {
        let (desk, run) = (desk(), "run design.toml --json --out out");
        let first = start(&desk, &[], &format!("{run} {first} --until 20us --pause-file pause_file"));
        first.await_line("started");
        // Hosts have process groups of their own.
        let signal = |name| {
            desk.shell(&format!(
                "for it in /proc/[0-9]*; do if [ $it/cwd -ef . ] && [ $it/exe -ef '{WARPSIM}' ]; then kill -{name} ${{it#/proc/}} || :; fi; done"
            ))
        };
        signal("STOP");
        let second = start(&desk, &elsewhere, &format!("{run} {second} --until 30us")).finish();
        let before = saved(&desk);
        desk.shell("rm pause_file");
        signal("CONT");
        assert_eq!(second.ends_with(0, "").times("commit").last(), Some(&30));
        assert!(first.finish().ends_with(1, LOST).times("commit").iter().all(|&time| time <= 10));
        assert!(saved(&desk) == before);
    }
}

/// Runs a command without locks, whose first `fault` on a file under `part` is [made to happen](failing_writes).
fn call(desk: &Desk, arguments: &str, (fault, part): (&str, &str)) -> Finished {
    let libraries =
        ["failing-writes.so", "refused-locks.so"].map(|name| desk.path(name).display().to_string());
    let mut command = Command::new(WARPSIM);
    command.env("LD_PRELOAD", libraries.join(":")).env("FAILING_CALL", fault).env("FAILING_PATH", part);
    command.env("FAILING_COUNT", desk.path("count")).env("FAILING_TURN", "1");
    desk.write("count", "");
    let finished = desk.spawn(command, arguments).finish();
    assert!(!desk.read("count").is_empty(), "there was no such call");
    finished
}

#[test]
fn a_commit_is_not_announced_if_the_lock_is_lost_as_it_is_recorded() {
    for way in ["--sequential", "--workers 1", "--workers 1 --hosts 1"] {
        let desk = desk();
        desk.write("meanwhile", &format!("rm out/.lock{NOTES}"));
        let run = format!("run design.toml --json --until 20us --out out {way}");
        let deposed = call(&desk, &run, ("pause", "/commits/")).ends_with(1, LOST);
        assert!(deposed.times("commit").is_empty() && !desk.path("out/partial.json").exists(), "{way}");
    }
}

#[test]
fn a_result_is_not_published_if_the_lock_is_lost_as_its_tables_are_written() {
    let desk = desk();
    desk.write("meanwhile", &format!("rm out/.lock{NOTES}"));
    call(&desk, "run design.toml --sequential --out out", ("pause", "links.parquet")).ends_with(1, LOST);
    assert!(
        ["result.json", "summary.txt", "tables/links.parquet"]
            .iter()
            .all(|it| !desk.path("out").join(it).exists())
    );
}

#[test]
fn a_launcher_that_has_lost_its_lock_announces_nothing_and_stops() {
    let desk = desk();
    desk.write("hosts", "127.0.0.2");
    // Its host has locks, and so no notes.
    desk.write("launch", "#!/bin/sh\nunset LD_PRELOAD; exec env \"$@\"");
    desk.set_mode("launch", 0o755);
    let flags = "--workers 1 --hosts hosts --launch ./launch --until 20us --pause-file pause_file";
    let launcher = start(&desk, &[], &format!("run design.toml --json --out out {flags}"));
    launcher.await_line("started");
    desk.shell(&format!("rm out/.lock{NOTES} pause_file"));
    assert!(!launcher.finish().ends_with(1, LOST).times("commit").contains(&20));
    assert!(!desk.path("out/partial.json").exists());
}

#[test]
fn a_sweep_that_has_lost_a_run_to_another_writes_no_more() {
    let desk = desk();
    desk.write("meanwhile", &format!("rm out/runs/*/.claim{NOTES} out/runs/*/.lock{NOTES}"));
    let sweep = "sweep design.toml --seeds 2 --workers 1 --out out";
    call(&desk, sweep, ("pause", "links.parquet")).ends_with(1, LOST);
    let is_late =
        |path: &PathBuf| ["failure.txt", "result.json", "results.csv"].iter().any(|it| path.ends_with(it));
    assert!(!desk.files("out").keys().any(is_late));
    desk.call(sweep).ends_with(0, "");
}

#[test]
fn a_folder_that_is_removed_with_its_notes_is_only_a_lost_disk() {
    let desk = desk();
    let run = start(&desk, &[], "run design.toml --json --workers 1 --out out --pause-file pause_file");
    run.await_line("started");
    wait_until("it is removed", || std::fs::remove_dir_all(desk.path("out")).ok());
    desk.shell("rm pause_file");
    run.finish().ends_with(0, "");
}

#[test]
fn a_run_that_cannot_leave_a_note_replaces_no_other() {
    let desk = desk();
    desk.run("--sequential --out out");
    let before = saved(&desk);
    call(&desk, "run design.toml --set seed=2 --sequential --overwrite --out out", ("write", "/.lock."))
        .ends_with(1, "can't lock");
    assert!(saved(&desk) == before);
}
