//! Handlers that never return, in the fixture program that `cargo test` builds.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::site::WARPSIM;

/// The exit status, `result.json` or else `diagnostic.json`, and the number of recoveries.
fn race(bug: &str, flags: &str) -> (Option<i32>, String, u64) {
    let out = TempDir::new().unwrap();
    let mut command = Command::new(Path::new(WARPSIM).with_file_name("examples/relay_race"));
    command
        .args(["run", "tests/fixtures/relay_race.toml", "--set", &format!("bug={bug}"), "--out"])
        .arg(out.path());
    let limit = if bug == "hoard" { "1h" } else { "500ms" };
    let output = command.args(["--handler-limit", limit]).args(flags.split(' ')).output().unwrap();
    let read = |name| fs::read_to_string(out.path().join(name));
    let verdict = read("result.json").or(read("diagnostic.json")).unwrap_or_else(|_| panic!("{output:?}"));
    let account: Value = serde_json::from_str(&read("run.json").unwrap()).unwrap();
    (output.status.code(), verdict, account["recoveries"].as_u64().unwrap())
}

#[test]
fn one_that_runs_away_on_speculation_costs_a_recovery() {
    for bug in ["loop-after-the-race", "abort-after-the-race"] {
        let (_, sequential, _) = race(bug, "--sequential");
        for shape in ["--workers 4", "--workers 4 --hosts 2"] {
            let (status, result, recoveries) = race(bug, &format!("{shape} --optimism unbounded"));
            assert_eq!((status, &result), (Some(0), &sequential));
            assert!(recoveries > 0, "{bug} was never met");
        }
    }
}

#[test]
fn one_that_runs_away_for_real_is_a_bug_with_the_sequential_diagnostic() {
    for (bug, shape) in
        [("loop", "--workers 3"), ("abort", "--workers 4 --hosts 3"), ("hoard", "--workers 2")]
    {
        let (status, sequential, _) = race(bug, "--sequential");
        assert!(status == Some(3) && sequential.contains("runner 1"), "{sequential}");
        let (status, diagnostic, _) = race(bug, shape);
        assert_eq!((status, diagnostic), (Some(3), sequential));
    }
}
