//! A sequential run's `commit` lines promise what any other's do.

use rustix::process::{Pid, Signal, kill_process};

use crate::desk::{Desk, Finished};
use crate::failing_writes::call_with_fault;

/// Sends a signal to a sequential run that would take hours. Returns it and the time that it says it has saved.
fn interrupt(desk: &Desk, signal: Signal, flags: &str) -> (Finished, u64) {
    let run = desk.start(&format!("run design.toml --json {ENDLESS} --sequential --out out {flags}"));
    run.await_line("started");
    kill_process(Pid::from_child(&run.child), signal).unwrap();
    let run = run.finish().ends_with(1, "with a checkpoint at");
    let saved = picoseconds(&run, "preempted")[0];
    assert_eq!(picoseconds(&run, "commit"), [saved]);
    (run, saved)
}

const ENDLESS: &str = "--set traffic.0.messages=100000000 --set output.records=['events']";

fn picoseconds(run: &Finished, kind: &str) -> Vec<u64> {
    crate::desk::lines_of(kind, &run.stdout).iter().map(|line| line["time_ps"].as_u64().unwrap()).collect()
}

#[test]
fn a_sequential_run_commits_its_work_at_a_signal_and_either_engine_resumes_from_there() {
    let (desk, mut saved) = (Desk::new(), Vec::new());
    for signal in [Signal::TERM, Signal::INT, Signal::USR1] {
        let (run, time) = interrupt(&desk, signal, "");
        assert_eq!(picoseconds(&run, "resumed").last(), saved.last());
        saved.push(time);
    }
    desk.shell(
        "cp -r out parallel; cp -r out damaged; set damaged/hosts/0/*/checkpoints/*; [ $# = 2 ]; echo >$2",
    );
    let flags = format!("{ENDLESS} --until {}ps", saved[2] + 5_000_000);
    desk.run(&format!("{flags} --sequential --out right"));
    for (engine, out) in [("--sequential", "out"), ("--workers 2", "parallel"), ("--sequential", "damaged")] {
        assert_eq!(
            picoseconds(&desk.run(&format!("{flags} {engine} --out {out}")), "resumed").first(),
            (out != "damaged").then_some(&saved[2])
        );
        assert_eq!(desk.read(&format!("{out}/partial.json")), desk.read("right/partial.json"));
        assert!(desk.files(&format!("{out}/tables")) == desk.files("right/tables"));
    }
}

#[test]
fn a_sequential_run_loads_no_checkpoint_of_the_parallel_engine() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --until 10us");
    assert!(desk.run("--sequential --out out").times("resumed").is_empty());

    let desk = Desk::new();
    desk.run(&format!("{ENDLESS} --workers 1 --out parent --until 10us"));
    interrupt(&desk, Signal::TERM, "--from parent");
    assert!(desk.run(&format!("{ENDLESS} --sequential --out out --until 10us")).times("resumed").is_empty());
}

#[test]
fn a_sequential_run_keeps_its_checkpoint_though_later_ones_were_lost() {
    let desk = Desk::new();
    interrupt(&desk, Signal::TERM, "");
    desk.shell("cd out/hosts/0/*/interrupted; touch 9000000000000-1 9000000000000-2");
    let (_, saved) = interrupt(&desk, Signal::TERM, "");
    assert_eq!(picoseconds(&interrupt(&desk, Signal::TERM, "").0, "resumed"), [saved]);
}

#[test]
fn what_a_sequential_run_commits_is_saved() {
    let desk = Desk::new();
    desk.run("--sequential --out right");
    for (until, out) in [(10, "later"), (0, "at-zero")] {
        assert_eq!(desk.run(&format!("--sequential --out {out} --until {until}us")).times("commit"), [until]);
        let resumed = desk.run(&format!("--workers 2 --out {out}")).times("resumed");
        assert_eq!(resumed.first().copied().unwrap_or(0), until);
        assert_eq!(desk.read(&format!("{out}/result.json")), desk.read("right/result.json"));
        assert!(desk.files(&format!("{out}/tables")) == desk.files("right/tables"));
    }
}

#[test]
fn a_sequential_run_announces_nothing_below_its_folders_last_commit() {
    for first in ["--sequential", "--workers 1"] {
        let desk = Desk::new();
        desk.run(&format!("{first} --out out --until 20us"));
        let partial = desk.read("out/partial.json");
        assert_eq!(desk.run("--sequential --out out --until 10us").times("commit"), [20]);
        assert_eq!(desk.read("out/partial.json"), partial);
        let flags = "--keep-checkpoints --checkpoint-at 5us --checkpoint-at 30us";
        assert_eq!(desk.run(&format!("--sequential --out out {flags}")).times("commit"), [30]);
    }
}

#[test]
fn a_sequential_runs_commit_uses_take_over_up() {
    let desk = Desk::new();
    desk.run("--workers 1 --store store --out out --until 10us");
    assert_eq!(desk.run("--sequential --take-over --out out --until 20us").times("commit"), [20]);
    assert_eq!(desk.run("--sequential --out out --until 30us").times("commit"), [30]);
}

#[test]
fn a_sequential_runs_folder_remembers_the_store_that_has_its_commit() {
    let desk = Desk::new();
    let (_, first) = interrupt(&desk, Signal::TERM, "--store store");
    let (run, second) = interrupt(&desk, Signal::TERM, "--store store");
    assert_eq!(picoseconds(&run, "resumed"), [first]);
    let without = desk.run(&format!("{ENDLESS} --sequential --out out --until {}ps", second + 1));
    assert!(without.ends_with(0, "--take-over").times("commit").is_empty());
}

#[test]
fn a_sequential_run_mends_either_copy_of_its_checkpoint_from_the_other() {
    let desk = Desk::new();
    let (_, mut saved) = interrupt(&desk, Signal::TERM, "--store store");
    for harm in ["set out/hosts/0/*/rows/*; echo >$1", "set store/*/*/*/rows/*; echo >$1", "rm -r out"] {
        desk.shell(harm);
        let (run, next) = interrupt(&desk, Signal::TERM, "--store store");
        assert_eq!(picoseconds(&run, "resumed"), [std::mem::replace(&mut saved, next)], "{harm}");
    }
}

#[test]
fn a_diagnostic_stands_whatever_until_is_given_later() {
    let desk = Desk::new();
    desk.write("bug.toml", include_str!("../../../../examples/protocol-bug.toml"));
    for flags in ["--sequential", "--sequential --until 1us", "--workers 1 --until 1us"] {
        desk.call(&format!("run bug.toml {flags}")).ends_with(3, "impossible state");
    }
}

#[test]
fn either_engine_resumes_from_the_store_of_a_sequential_run_that_has_lost_its_disk() {
    let (desk, store) = (Desk::new(), "--store store");
    let (_, first) = interrupt(&desk, Signal::TERM, store);
    desk.shell("rm -r out");
    let (run, second) = interrupt(&desk, Signal::USR1, store);
    assert_eq!(picoseconds(&run, "resumed"), [first]);
    desk.shell("rm -r out");
    let flags = format!("{ENDLESS} --until {}ps", second + 5_000_000);
    let parallel = desk.run(&format!("{flags} {store} --workers 1 --out out"));
    assert_eq!(picoseconds(&parallel, "resumed").first(), Some(&second));
    assert!(picoseconds(&parallel, "recomputing").is_empty());
    desk.run(&format!("{flags} --sequential --out right"));
    assert_eq!(desk.read("out/partial.json"), desk.read("right/partial.json"));
    assert!(desk.files("out/tables") == desk.files("right/tables"));
}

#[test]
fn a_sequential_run_saves_its_work_but_announces_nothing_below_its_stores_last_commit() {
    let desk = Desk::new();
    interrupt(&desk, Signal::TERM, "--store store");
    desk.shell("cd store/*/*/*/commits; touch 9000000000000-1");
    let run = desk.start(&format!("run design.toml --json {ENDLESS} --sequential --store store --out out"));
    run.await_line("started");
    kill_process(Pid::from_child(&run.child), Signal::TERM).unwrap();
    let run = run.finish().ends_with(1, "with a checkpoint at");
    assert!(["resumed", "commit"].iter().all(|kind| picoseconds(&run, kind).is_empty()), "{}", run.stdout);
}

#[test]
fn a_sequential_run_with_a_store_commits_its_work_at_a_signal() {
    let desk = Desk::new();
    let run = desk.start(&format!("run design.toml --json {ENDLESS} --sequential --store store --out out"));
    run.await_line("started");
    kill_process(Pid::from_child(&run.child), Signal::TERM).unwrap();
    assert_eq!(run.finish().status, Some(1), "it died at the signal");
}

/// The commits of a run with a store that is stopped at once.
fn commits_at_a_signal(desk: &Desk, out: &str) -> Vec<u64> {
    let run = desk.start(&format!("run design.toml --json {ENDLESS} --sequential --store store --out {out}"));
    run.await_line("started");
    kill_process(Pid::from_child(&run.child), Signal::TERM).unwrap();
    picoseconds(&run.finish().ends_with(1, "with a checkpoint at"), "commit")
}

#[test]
fn a_sequential_run_announces_nothing_below_a_part_of_the_store_that_shares_its_id() {
    let desk = Desk::new();
    interrupt(&desk, Signal::TERM, "--store store");
    let other = "0".repeat(32);
    desk.shell(&format!(
        "cd store/*/*; cp -r $(ls | grep -v ^id-) {other}; touch {other}/commits/9000000000000-1"
    ));
    assert_eq!(commits_at_a_signal(&desk, "out"), [0u64; 0]);
}

#[test]
fn a_sequential_run_with_a_store_commits_after_a_move() {
    let desk = Desk::new();
    interrupt(&desk, Signal::TERM, "--store store");
    desk.shell("mv out moved");
    assert!(!commits_at_a_signal(&desk, "moved").is_empty(), "it is silent");
}

#[test]
fn a_sequential_run_that_has_been_moved_announces_nothing_below_its_former_part_of_the_store() {
    let desk = Desk::new();
    interrupt(&desk, Signal::TERM, "--store store");
    desk.shell("mv out moved; cd store/*/*/*/commits; touch 9000000000000-1");
    assert_eq!(commits_at_a_signal(&desk, "moved"), [0u64; 0]);
}

#[test]
fn a_sequential_run_commits_after_a_host_that_was_started_by_hand_which_then_takes_nothing_back() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    let by_hand = |out: &str| {
        let flags = format!("--hosts hosts.txt --index 0 --workers 1 --store store --until 1ps --out {out}");
        desk.call(&format!("host design.toml {ENDLESS} {flags}"))
    };
    by_hand("out").ends_with(0, "");
    desk.shell("cp -a out old");
    assert!(!commits_at_a_signal(&desk, "out").is_empty(), "it is silent");
    by_hand("old").ends_with(2, "--until");
}

#[test]
fn a_sequential_run_prints_no_commit_that_its_folder_could_not_remember() {
    let desk = crate::failing_writes::desk();
    desk.run("--workers 1 --store store --out out --until 10us");
    let arguments = "run design.toml --json --sequential --take-over --out out --until 20us";
    let run = call_with_fault(&desk, arguments, ("sync", "authority.json"), 1).unwrap();
    assert_eq!(run.ends_with(1, "").times("commit"), [0u64; 0]);
}

#[test]
fn a_store_that_is_given_again_at_the_same_commit_is_missed_again() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    for _ in 0..2 {
        desk.run("--hosts hosts.txt --launch env --workers 1 --store store --out out --until 10us");
        for (flag, commits) in [("", &[][..]), ("--take-over", &[10]), ("", &[10])] {
            assert_eq!(
                desk.run(&format!("--sequential {flag} --out out --until 10us")).times("commit"),
                commits
            );
        }
    }
}

#[test]
fn a_sequential_run_that_repeats_a_launchers_last_commit_uses_take_over_up() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.run("--hosts hosts.txt --launch env --workers 1 --store store --out out --until 10us");
    assert_eq!(desk.run("--sequential --take-over --out out --until 10us").times("commit"), [10]);
    assert_eq!(desk.run("--sequential --out out --until 20us").times("commit"), [20], "it is needed again");
}

#[test]
fn a_resumed_sequential_run_that_loses_its_folder_commits_all_its_rows() {
    let desk = Desk::new();
    interrupt(&desk, Signal::TERM, "");
    let run = desk.start(&format!("run design.toml --json {ENDLESS} --sequential --out out"));
    run.await_line("resumed");
    desk.shell(&format!("mv out lost; kill {}", run.child.id()));
    let saved = picoseconds(&run.finish().ends_with(1, "with a checkpoint at"), "commit")[0];
    let flags = format!("{ENDLESS} --until {}ps", saved + 5_000_000);
    desk.run(&format!("{flags} --sequential --out right"));
    let next = desk.run(&format!("{flags} --workers 1 --out out"));
    assert!(!next.stdout.contains("recomputing"), "{}", next.stdout);
    assert_eq!(picoseconds(&next, "resumed"), [saved]);
    desk.shell("diff -r right/tables out/tables");
}
