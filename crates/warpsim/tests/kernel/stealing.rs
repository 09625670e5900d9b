//! A host's workers run each other's blocks, and whatever befalls one of them costs only time.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::program::{Finished, Program, Running};

/// With so many blocks, no round is left to one worker alone.
const THIEF: &str = "--set bug=stop-as-thief --set runners=64 --set laps=2";

/// Runs a race in which one process stops itself, and sends that process `signal`. The result must be right.
fn run_with_stop(race: &str, flags: &str, signal: Option<Signal>) -> Finished {
    let (race, folder) = (Program::relay_race(race), TempDir::new().unwrap());
    let (link, (mut command, out)) = (folder.path().join("pid"), race.command(flags));
    command.env("STOPPED_PID", &link);
    let mut run = Running::new((command, out));
    let find_stopped = || {
        let pid: i32 = std::fs::read_link(&link).ok()?.to_str()?.parse().ok()?;
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Pid::from_raw(pid).filter(|_| status.contains("(stopped)"))
    };
    if let Some(signal) = signal {
        while find_stopped().is_none() {
            assert!(run.child.try_wait().unwrap().is_none(), "the run ended, and no process had stopped");
            sleep(Duration::from_millis(2));
        }
        kill_process(find_stopped().unwrap(), signal).unwrap();
    }
    let run = run.finish();
    assert!(link.is_symlink(), "no process stopped");
    assert_eq!(run.result(), race.run("--sequential").result());
    run
}

#[test]
fn a_worker_that_is_killed_with_anothers_block_in_hand_costs_a_recovery() {
    for shape in ["--workers 4", "--workers 4 --hosts 2"] {
        let flags = format!("{shape} --optimism unbounded --memory 1MiB --pause-limit 1h");
        assert!(run_with_stop(THIEF, &flags, Some(Signal::KILL)).count("recoveries") > 0, "{shape}");
    }
}

#[test]
fn one_that_stays_stopped_is_replaced() {
    assert!(run_with_stop(THIEF, "--workers 4", None).count("recoveries") > 0);
}

#[test]
fn one_that_goes_on_again_costs_no_recovery() {
    let run = run_with_stop(THIEF, "--workers 4 --pause-limit 1h", Some(Signal::CONT));
    assert_eq!(run.count("recoveries"), 0);
    assert!(run.count("tasks_stolen") > 0);
}

#[test]
fn the_process_that_forks_the_workers_is_replaced_if_it_is_killed_or_stays_stopped() {
    for signal in [Some(Signal::KILL), None] {
        run_with_stop("--set bug=stop-in-build", "--workers 4", signal);
    }
}

#[test]
fn uneven_load_on_one_machine_is_evened_out_with_no_new_epoch() {
    // All the traffic is in the first worker's groups, and lasts for long enough to be measured.
    let traffic = "[{kind='uniform',endpoints={first=0,count=16},messages=40000,size='4KiB',load=0.3}]";
    let changes = format!("--set traffic={traffic} --set links.latency.local=1us --set output.records=[]");
    let uneven = Program::warpsim("../../faults/loads/uneven.toml".as_ref());
    let run = uneven.run(&format!("{changes} --workers 4 --optimism none --pause-limit 1h"));
    assert_eq!(run.result(), uneven.run(&format!("{changes} --sequential")).result());
    assert_eq!(run.lines.iter().filter(|line| line["type"] == "started").count(), 1);
    assert_eq!((run.count("moves"), run.count("recoveries")), (0, 0));
    assert!(run.count("tasks_stolen") > 0);
}

#[test]
fn a_hot_group_is_split_among_the_workers_and_the_result_is_the_same() {
    let traffic = "[{kind='uniform',endpoints={first=0,count=16},messages=4000,size='256B',load=0.5}]";
    let changes = format!("--set traffic={traffic} --set links.latency.local=400ns --set output.records=[]");
    let uneven = Program::warpsim("../../faults/loads/uneven.toml".as_ref());
    let expected = uneven.run(&format!("{changes} --sequential")).result();
    for optimism in ["none", "auto"] {
        let run = uneven.run(&format!("{changes} --workers 4 --optimism {optimism} --pause-limit 1h"));
        assert_eq!(run.result(), expected);
        assert!(run.count("blocks_recut") > 0, "{optimism}");
    }
}
