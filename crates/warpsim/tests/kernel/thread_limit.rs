//! The limit on processes. It does not bind root, so a preloaded library stands in for it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::program::{Program, Running};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kernel/thread_limit.c");
const SHORTAGE: &str = "shortage";

fn scenario() -> Program {
    Program::phold("lps=1000 end=10us")
}

/// Starts a run whose shortage, once it is begun, is `of` what `thread_limit.c` explains.
fn start(program: &Program, flags: &str, of: &str, folder: &TempDir) -> Running {
    let [library, shortage] = ["library.so", SHORTAGE].map(|name| folder.path().join(name));
    let built = Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    let (mut command, out) = program.command(flags);
    command.env("LD_PRELOAD", library).env("SHORT_OF", of).env("SHORTAGE", shortage);
    command.env("RUST_BACKTRACE", "0");
    Running::new((command, out))
}

fn begin_shortage(folder: &TempDir) {
    fs::write(folder.path().join(SHORTAGE), "").unwrap();
}

fn launch_with_shortage(of: &str, folder: &TempDir) -> Running {
    begin_shortage(folder);
    start(&scenario(), "--hosts 1 --workers 2", of, folder)
}

/// Reads standard error until the words have come so often, or it ends.
fn await_complaints(run: &mut Running, words: &str, count: usize) {
    let lines = BufReader::new(run.child.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    lines.filter(|line| line.contains(words)).nth(count - 1);
}

fn end_shortage_and_finish(run: Running, folder: &TempDir) {
    fs::remove_file(folder.path().join(SHORTAGE)).unwrap();
    assert_eq!(run.finish().result(), scenario().run("--sequential").result());
}

#[test]
fn a_passing_shortage_of_threads_does_not_end_a_launch() {
    let folder = TempDir::new().unwrap();
    let mut run = launch_with_shortage("host", &folder);
    await_complaints(&mut run, "warpsim can't start a thread", 1);
    end_shortage_and_finish(run, &folder);
}

#[test]
fn a_passing_shortage_of_threads_does_not_end_a_run_on_one_machine() {
    let lone = (0..8).map(|spared| ("--workers 2", spared));
    for (flags, spared) in lone.chain([("--sequential", 0), ("--hosts 1 --workers 2", 1)]) {
        let folder = TempDir::new().unwrap();
        begin_shortage(&folder);
        let mut run = start(&scenario(), flags, &format!("after {spared}"), &folder);
        await_complaints(&mut run, "too many processes", 1);
        end_shortage_and_finish(run, &folder);
    }
}

#[test]
fn a_signal_stops_a_run_that_waits_for_threads() {
    let folder = TempDir::new().unwrap();
    begin_shortage(&folder);
    let mut run = start(&scenario(), "--workers 2", "after 0", &folder);
    await_complaints(&mut run, "tries again", 1);
    kill_process(Pid::from_child(&run.child), Signal::TERM).unwrap();
    let run = run.finish();
    assert!(
        run.status == Some(1) && run.lines.iter().any(|line| line["type"] == "preempted"),
        "{}",
        run.stderr
    );
}

#[test]
fn a_launcher_leaves_no_child_behind_for_which_it_could_start_no_threads() {
    let folder = TempDir::new().unwrap();
    let mut run = launch_with_shortage("pipes", &folder);
    await_complaints(&mut run, "can't run", 3);
    let parent = format!("\nPPid:\t{}\n", run.child.id());
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let statuses = processes.filter_map(|process| fs::read_to_string(process.path().join("status")).ok());
    let children = statuses.filter(|status| status.contains(&parent)).count();
    end_shortage_and_finish(run, &folder);
    // Later tries may come and go while the processes are listed, but each is there only for a moment.
    assert!(children < 3, "it had {children} children");
}

#[test]
fn a_shortage_at_any_of_a_runs_first_threads_gives_advice_or_the_right_result() {
    let expected = &scenario().run("--sequential").result();
    let cases = [
        ("--sequential", 0..4),
        ("--check-handlers", 0..5),
        ("--workers 1", 0..9),
        ("--hosts 1 --workers 1", 0..5),
    ];
    std::thread::scope(|scope| {
        for (flags, spared) in cases.into_iter().flat_map(|(flags, all)| all.map(move |it| (flags, it))) {
            scope.spawn(move || {
                crate::deadline::arm();
                let folder = TempDir::new().unwrap();
                begin_shortage(&folder);
                let run = start(&scenario(), flags, &format!("after {spared}"), &folder).finish();
                match run.status {
                    Some(0) => assert_eq!(&run.result(), expected),
                    status => assert!(
                        status == Some(1) && run.stderr.contains("ulimit"),
                        "{flags} after {spared}: {}",
                        run.stderr
                    ),
                }
            });
        }
    });
}

#[test]
fn commits_go_on_though_no_more_threads_can_be_started() {
    let (folder, endless) = (TempDir::new().unwrap(), Program::phold("lps=1000 end=1000s"));
    let mut run = start(&endless, "--workers 1 --checkpoint-every 200ms", "threads", &folder);
    run.wait_for("commit");
    begin_shortage(&folder);
    (0..15).for_each(|_| _ = run.wait_for("commit"));
    let status = run.child.try_wait().unwrap();
    run.child.kill().unwrap();
    assert_eq!(status, None, "{}", run.finish().stderr);
}
