//! A worker that dies may hold a lock in the shared heap. No other may then be left waiting for it.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::processes::is_alive;
use crate::program::{Program, Running};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kernel/dead_holders.c");

fn scenario() -> Program {
    Program::phold("lps=1000 end=10us")
}

fn comes_true(mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        sleep(Duration::from_millis(10));
    }
    true
}

/// Starts a run, and returns once one of its workers is stuck at this `place`, which `dead_holders.c` explains.
fn stuck_at(place: &str, notes: &TempDir) -> (Running, Pid) {
    let [library, stuck, killed] = ["library.so", "stuck", "killed"].map(|name| notes.path().join(name));
    let built = Command::new("cc").args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    let (mut command, out) = scenario().command("--workers 2");
    command.env("LD_PRELOAD", library).env("STUCK_AT", place);
    command.env("STUCK_NOTE", &stuck).env("KILLED_NOTE", killed);
    let run = Running::new((command, out));
    let worker = || Pid::from_raw(fs::read_to_string(&stuck).ok()?.strip_suffix('\n')?.parse().ok()?);
    assert!(comes_true(|| worker().is_some()), "no worker got there");
    (run, worker().unwrap())
}

#[test]
fn a_worker_that_waits_for_its_first_lock_dies_with_its_host() {
    let notes = TempDir::new().unwrap();
    let (mut run, worker) = stuck_at("orders", &notes);
    run.child.kill().unwrap();
    if !comes_true(|| !is_alive(&worker)) {
        kill_process(worker, Signal::KILL).unwrap();
        panic!("the worker has outlived its host");
    }
    run.finish();
}

#[test]
fn a_worker_that_is_killed_after_sending_its_result_leaves_no_other_waiting() {
    let notes = TempDir::new().unwrap();
    let (mut run, _) = stuck_at("result", &notes);
    if !comes_true(|| run.child.try_wait().unwrap().is_some()) {
        run.child.kill().unwrap();
        panic!("the run waits for ever");
    }
    assert_eq!(run.finish().result(), scenario().run("--sequential").result());
}
