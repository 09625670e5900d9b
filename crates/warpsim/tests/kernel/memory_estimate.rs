//! What `check` says of memory, against what a run takes.

use std::process::Command;

use serde_json::Value;

use crate::program::Program;

const SCENARIO: &str = "../../scenarios/corvane-1k.toml";

fn check(settings: &str) -> Value {
    crate::deadline::arm();
    let mut command = Command::new(env!("CARGO_BIN_EXE_warpsim"));
    let output = command.args(["check", "--json", SCENARIO]).args(settings.split_whitespace()).output();
    serde_json::from_slice(&output.unwrap().stdout).unwrap()
}

#[test]
fn check_predicts_memory_within_a_factor_of_two() {
    let small_packets = "--set traffic.0.size=64B --set traffic.0.messages=200";
    let all_to_all = "--set traffic=[{kind='alltoall',size='4KiB'}] --set transport.kind=none";
    for settings in ["", small_packets, all_to_all] {
        let predicted = check(settings)["memory_bytes"].as_u64().unwrap();
        let run = Program::warpsim(SCENARIO.as_ref()).run(&format!("--sequential {settings}"));
        let taken = run.count("peak_worker_rss_bytes");
        assert!((taken / 2..taken * 2).contains(&predicted), "{predicted} for {taken} with {settings}");
    }
}

#[test]
fn check_says_what_only_the_run_can_tell() {
    let caveats = |settings| check(settings)["memory_caveats"].to_string();
    assert!(caveats("--set router.buffer=1MiB").contains("saturates"));
    assert_eq!(caveats("--set traffic=[]"), "[]");
}
