//! A sequential run's `commit` lines promise what any other's do.

use crate::desk::Desk;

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
fn a_diagnostic_stands_whatever_until_is_given_later() {
    let desk = Desk::new();
    desk.write("bug.toml", include_str!("../../../../examples/protocol-bug.toml"));
    for flags in ["--sequential", "--sequential --until 1us", "--workers 1 --until 1us"] {
        desk.call(&format!("run bug.toml {flags}")).ends_with(3, "impossible state");
    }
}
