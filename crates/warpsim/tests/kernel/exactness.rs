//! Promise 1: the result does not depend on how it was computed.

use crate::program::Program;

const RECKLESS: &str = "--optimism unbounded --delay-messages 200us";

fn matches_the_sequential_run(phold: &Program) {
    let expected = phold.run("--sequential").result();
    for workers in [1, 2, 7, 32, 100] {
        assert_eq!(phold.run(&format!("--workers {workers}")).result(), expected, "{workers} workers");
        let reckless = phold.run(&format!("--workers {workers} {RECKLESS}"));
        assert_eq!(reckless.result(), expected, "{workers} reckless workers");
        assert_eq!(reckless.count("events_rolled_back") > 0, workers > 1);
        assert_eq!(reckless.count("anti_messages") > 0, workers > 1);
    }
}

#[test]
fn any_number_of_workers_gives_the_sequential_result() {
    matches_the_sequential_run(&Program::phold("lps=2000 remote=0.3 lookahead=100ns end=40us"));
}

#[test]
fn a_model_with_no_lookahead_gives_the_sequential_result() {
    matches_the_sequential_run(&Program::phold("lps=1000 lookahead=0ps end=30us"));
}

#[test]
fn masses_of_equal_timestamps_give_the_sequential_result() {
    matches_the_sequential_run(&Program::phold("lps=2000 start_events=2 lookahead=1ns mean=0ps end=20ns"));
}

#[test]
fn chains_of_events_that_take_no_time_give_the_sequential_result() {
    matches_the_sequential_run(&Program::phold("lps=1000 lookahead=0ps mean=1ps end=25ps"));
}

#[test]
fn gvt_advances_with_no_memory_and_with_no_optimism() {
    let phold = Program::phold("lps=100 lookahead=0ps end=10us");
    let expected = phold.run("--sequential").result();
    for flags in ["--memory 0B", "--memory 2KiB --optimism unbounded", "--optimism 0ps", "--optimism none"] {
        assert_eq!(phold.run(&format!("--workers 3 {flags}")).result(), expected, "{flags}");
    }
}

#[test]
fn the_table_of_events_is_the_same_file() {
    let phold = Program::phold("lps=300 end=20us");
    let table = |flags| {
        phold
            .run(&format!("--set output.records=[\"events\"] {flags}"))
            .file("tables/events.parquet")
            .unwrap()
    };
    assert!(table("--sequential") == table("--workers 5 --optimism unbounded"));
}

#[test]
fn until_stops_at_the_sequential_prefix_and_publishes_no_result() {
    let phold = Program::phold("lps=1000 end=40us");
    let commit = |flags| {
        let run = phold.run(&format!("--until 12345678ps {flags}"));
        assert_eq!((run.status, run.file("result.json")), (Some(0), None));
        run.lines.into_iter().rfind(|line| line["type"] == "commit").unwrap()
    };
    let expected = commit("--sequential");
    assert_eq!(expected["time_ps"], 12_345_678);
    assert_eq!(commit("--workers 7 --optimism unbounded"), expected);
}

#[test]
fn a_run_that_ends_before_until_ends_as_usual() {
    let phold = Program::phold("lps=100 end=5us");
    assert_eq!(phold.run("--workers 3 --until 5us").result(), phold.run("--sequential").result());
}

#[test]
fn a_sequential_prefix_leaves_a_finished_runs_account_alone() {
    let phold = Program::phold("lps=100 end=5us");
    let whole = phold.run("--workers 3");
    let account = whole.json("run.json");
    let prefix = phold.run_after(whole, "--sequential --until 1us");
    assert_eq!(Vec::from_iter(prefix.lines.iter().map(|line| &line["type"])), ["done"]);
    assert_eq!(prefix.file("partial.json"), None);
    assert_eq!(prefix.json("run.json"), account);
}
