//! Ctrl-C, SIGTERM and SIGUSR1, with no Slurm.

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

use crate::session::{Workdir, eventually, of_type};

/// No checkpoint is due, so any commit is the signal's doing.
const HELD_BACK: &str = "--checkpoint-every 1h --pause-file pause_file";

#[test]
fn a_signal_brings_a_commit_which_the_next_run_goes_on_from() {
    let cases = [
        ("--workers 2", Signal::TERM, false),
        ("--workers 2", Signal::TERM, true),
        ("--workers 2", Signal::USR1, true),
        ("--workers 2", Signal::INT, true),
        ("--workers 3 --hosts 3", Signal::INT, true),
        ("--workers 3 --hosts 3", Signal::TERM, false),
        ("--workers 3 --hosts 3", Signal::USR1, true),
    ];
    for (flags, signal, is_for_all) in cases {
        let workdir = Workdir::new();
        workdir.hold_back();
        let mut run = workdir.start("run", &format!("{flags} {HELD_BACK}"));
        run.wait_for(|line| line["type"] == "started");
        if is_for_all {
            kill_process_group(Pid::from_child(&run.child), signal)
        } else {
            kill_process(Pid::from_child(&run.child), signal)
        }
        .unwrap();
        let (status, lines) = run.finish();
        let commit =
            *of_type(&lines, "commit").last().unwrap_or_else(|| panic!("{flags} {signal:?}: {lines:?}"));
        assert_eq!((status, &of_type(&lines, "preempted")[0]["time_ps"]), (Some(1), &commit["time_ps"]));
        Workdir::assert_commit_matches_sequential(commit);
        eventually(|| workdir.processes().is_empty());

        let (status, lines) = workdir.start("run", "--workers 3").finish();
        assert!(of_type(&lines, "resumed")[0]["time_ps"].as_u64() >= commit["time_ps"].as_u64());
        assert_eq!((status, workdir.read("out/result.json")), (Some(0), Workdir::reference("")));
    }
}

#[test]
fn hosts_that_die_while_the_run_is_stopping_are_started_again_for_its_last_commit() {
    for (signal, victims) in [(Signal::TERM, 3), (Signal::USR1, 1)] {
        let workdir = Workdir::new();
        workdir.hold_back();
        let mut run = workdir.start("run", &format!("--workers 3 --hosts 3 {HELD_BACK}"));
        let started = run.wait_for(|line| line["type"] == "started");
        let signal_victims = |signal| {
            for host in &started["hosts"].as_array().unwrap()[..victims] {
                kill_process(Pid::from_raw(host["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
            }
        };
        // A commit needs all three hosts, so there can be none before the victims are back.
        signal_victims(Signal::STOP);
        kill_process(Pid::from_child(&run.child), signal).unwrap();
        signal_victims(Signal::KILL);
        let (status, lines) = run.finish();
        let commit = *of_type(&lines, "commit").last().unwrap_or_else(|| panic!("{signal:?}: {lines:?}"));
        assert_eq!((status, &of_type(&lines, "preempted")[0]["time_ps"]), (Some(1), &commit["time_ps"]));
        Workdir::assert_commit_matches_sequential(commit);
        eventually(|| workdir.processes().is_empty());
    }
}

#[test]
fn a_signal_has_every_run_of_a_sweep_take_a_checkpoint() {
    let workdir = Workdir::new();
    workdir.hold_back();
    let flags = format!("--vary seed=1,2,3 --workers 2 -- {HELD_BACK}");
    let have_both = |line: &Value, key: &str| {
        (0..2).all(|run| line["running"][run][key].as_u64().is_some_and(|time| time > 0))
    };
    let mut sweep = workdir.start("sweep", &flags);
    sweep.wait_for(|line| (0..2).all(|run| line["running"][run]["started"] == true));
    kill_process(Pid::from_child(&sweep.child), Signal::TERM).unwrap();
    assert_eq!(sweep.finish().0, Some(1));
    assert_eq!(workdir.read("out/results.csv").matches("unfinished").count(), 3);

    let mut sweep = workdir.start("sweep", &flags);
    eventually(|| have_both(&sweep.wait_for(|_| true), "committed_ps"));
    workdir.release();
    assert_eq!(sweep.finish().0, Some(0));
    workdir.assert_runs_match_sequential(3);
}
