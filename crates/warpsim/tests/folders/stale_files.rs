//! No file stays that says what is no longer so, or that was cut short.

use std::process::Command;

use crate::desk::{Desk, WARPSIM};

#[test]
fn a_report_of_an_unfinished_run_goes_when_the_verdict_comes() {
    let desk = Desk::new();
    desk.write("bug.toml", include_str!("../../../../examples/protocol-bug.toml"));
    for (name, flags, status) in [("bug", "--workers 1", 3), ("design", "--sequential", 0)] {
        desk.call(&format!("run {name}.toml {flags} --until 1us")).ends_with(0, "");
        for is_kept in [false, true] {
            desk.call(&format!("report {name}")).ends_with(0, "");
            desk.call(&format!("run {name}.toml {flags}")).ends_with(status, "");
            assert_eq!(desk.path(name).join("report.html").exists(), is_kept);
        }
    }
}

#[test]
fn a_partial_results_window_never_ends_after_it() {
    let desk = Desk::new();
    desk.run("--sequential --out out --until 5us --set output.measure.from=20us");
    let window = &desk.json("out/partial.json")["network"]["measuring_window_ps"];
    assert_eq!([&window["from"], &window["to"]], [5_000_000; 2]);
}

#[test]
fn an_example_that_could_not_be_written_whole_is_written_the_next_time() {
    let desk = Desk::new();
    desk.write("limited", &format!("trap '' XFSZ; ulimit -f 1; exec '{WARPSIM}' examples --out short"));
    desk.spawn(Command::new("sh"), "limited").finish().ends_with(1, "");
    for out in ["short", "whole"] {
        desk.call(&format!("examples --out {out}")).ends_with(0, "");
    }
    assert!(desk.files("short") == desk.files("whole"));
}

#[test]
fn a_sweeps_report_goes_when_its_table_changes() {
    let desk = Desk::new();
    let sweep = |seeds| desk.call(&format!("sweep design.toml --seeds {seeds} --workers 1 --out out"));
    sweep(1).ends_with(0, "");
    desk.call("report out").ends_with(0, "");
    for (seeds, is_kept) in [(1, true), (2, false)] {
        sweep(seeds).ends_with(0, "");
        assert_eq!(desk.path("out/report.html").exists(), is_kept);
    }
}

#[test]
fn the_partial_tables_of_a_backup_do_not_pass_for_those_of_the_result() {
    let desk = Desk::new();
    desk.run("--workers 1 --until 10us --out out");
    desk.shell("cp -r out backup");
    desk.run("--workers 1 --out out");
    let tables = desk.files("out/tables");
    desk.shell("cp -r backup/* out");
    for command in ["run design.toml --out out", "report out"] {
        desk.call(command).ends_with(2, "partial result");
    }
    desk.run("--sequential --out out");
    desk.run("--out out");
    assert!(desk.files("out/tables") == tables);
}
