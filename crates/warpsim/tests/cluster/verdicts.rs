//! Exit status 3 is for what the scenario alone decides, and is the same however it is run. A limit of the
//! machine or of the simulator is status 1, and publishes nothing. The model is the fixture that `cargo test` builds.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

use crate::site::WARPSIM;

const SEQUENTIAL: &str = "--sequential";
const PARALLEL: [&str; 3] = ["--workers 1", "--workers 8 --optimism unbounded", "--workers 4 --hosts 2"];

/// A relay race with a planted bug, and its folder.
struct Race {
    bug: &'static str,
    out: TempDir,
    /// The limit on each process's data, in KiB.
    memory: &'static str,
}

/// All that a run tells and leaves.
#[derive(Debug, PartialEq)]
struct Ending {
    status: Option<i32>,
    result: Option<String>,
    diagnostic: Option<String>,
}

const UNDECIDED: Ending = Ending { status: Some(1), result: None, diagnostic: None };

impl Race {
    fn new(bug: &'static str) -> Self {
        crate::deadline::arm();
        Self { bug, out: TempDir::new().unwrap(), memory: "hard" }
    }

    /// Also returns the standard error, without its line breaks.
    fn run(&self, flags: &str) -> (Ending, String) {
        let mut command = Command::new("bash");
        command.args(["-c", &format!("ulimit -S -d {} && exec \"$@\"", self.memory), "-"]);
        command.arg(Path::new(WARPSIM).with_file_name("examples/relay_race"));
        command.args(["run", "tests/fixtures/relay_race.toml", "--set", &format!("bug={}", self.bug)]);
        let limit = if self.bug.starts_with("loop") { "500ms" } else { "1h" };
        command.args(["--handler-limit", limit, "--out"]).arg(self.out.path());
        let output = command.args(flags.split(' ')).output().unwrap();
        let (result, diagnostic) = (self.file("result.json"), self.file("diagnostic.json"));
        let told = String::from_utf8(output.stderr).unwrap().replace('│', "");
        let told = Vec::from_iter(told.split_whitespace()).join(" ");
        (Ending { status: output.status.code(), result, diagnostic }, told)
    }

    fn file(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.out.path().join(name)).ok()
    }

    fn count(&self, name: &str) -> u64 {
        serde_json::from_str::<Value>(&self.file("run.json").unwrap()).unwrap()[name].as_u64().unwrap()
    }

    #[track_caller]
    fn assert_undecided(&self, flags: &str, words: &[&str]) {
        let (ending, told) = self.run(flags);
        assert_eq!(ending, UNDECIDED, "{} {flags}: {told}", self.bug);
        assert!(words.iter().all(|word| told.contains(word)), "{} {flags}: {told}", self.bug);
    }
}

#[test]
fn a_mistake_in_a_model_gets_one_diagnostic_however_it_is_run() {
    for (bug, lp, words) in [
        ("too-fast", "runner 1", "layout promises 10ns"),
        ("panic-in-start", "runner 1", "`start` panicked"),
        ("panic-in-tally", "runner ", "`tally` panicked"),
        ("panic-in-finish", "runner 1", "`finish` panicked"),
        ("panic-in-conclude", "the model", "`conclude` panicked"),
    ] {
        let (expected, told) = Race::new(bug).run(SEQUENTIAL);
        assert_eq!((expected.status, &expected.result), (Some(3), &None), "{bug}: {told}");
        assert!(told.contains(&format!("where {lp}")) && told.contains(words), "{told}");
        for flags in PARALLEL.into_iter().chain(["--check-handlers"]) {
            assert_eq!(Race::new(bug).run(flags).0, expected, "{bug} {flags}");
        }
    }
}

#[test]
fn equal_plans_and_a_sum_of_floats_give_one_result_however_they_are_run() {
    let (expected, _) = Race::new("two-plans").run(SEQUENTIAL);
    let result: Value = serde_json::from_str(expected.result.as_ref().unwrap()).unwrap();
    // Each plan starts a pulse of its own, half way through the race.
    assert_eq!(result["events"]["maintenance"], 8 * (400 / 3) + 2 * (1 + 200 / 3));
    for flags in PARALLEL {
        assert_eq!(Race::new("two-plans").run(flags).0, expected, "{flags}");
    }
}

#[test]
fn a_tally_that_panics_on_speculation_is_only_a_suspension() {
    let race = Race::new("panic-in-tally-after-the-race");
    let (ending, told) = race.run("--workers 4 --optimism unbounded --delay-messages 1ms --memory 1MiB");
    assert_eq!((ending.status, told.contains("panicked")), (Some(0), false));
    assert_eq!(ending, Race::new(race.bug).run(SEQUENTIAL).0);
    assert!(race.count("suspensions") > 0);
}

#[test]
fn a_handler_that_runs_away_on_speculation_costs_a_recovery() {
    for bug in ["loop-after-the-race", "abort-after-the-race"] {
        let (expected, _) = Race::new(bug).run(SEQUENTIAL);
        assert_eq!(expected.status, Some(0));
        for shape in ["--workers 4", "--workers 4 --hosts 2"] {
            let race = Race::new(bug);
            assert_eq!(race.run(&format!("{shape} --optimism unbounded")).0, expected, "{bug}");
            assert!(race.count("recoveries") > 0, "{bug} was never met");
        }
    }
}

#[test]
fn a_bug_is_found_although_a_later_event_of_the_same_picosecond_would_never_return() {
    let (expected, _) = Race::new("loop-after-a-failure").run(SEQUENTIAL);
    assert_eq!(expected.status, Some(3));
    for flags in ["--workers 2", "--workers 2 --hosts 2"] {
        assert_eq!(Race::new("loop-after-a-failure").run(flags).0, expected, "{flags}");
    }
}

#[test]
fn a_handler_that_never_returns_is_named_and_nothing_is_published() {
    let handler = "the handler of runner 1 at 20ns, for an event from runner 0, did not return";
    for (bug, shape, words) in [
        ("loop", "--workers 3", [handler, "--handler-limit"]),
        ("abort", "--workers 4 --hosts 3", [handler, "aborted"]),
        ("loop-in-start", "--workers 2", ["the start of runner 1", "did not return"]),
    ] {
        for flags in [SEQUENTIAL, shape] {
            Race::new(bug).assert_undecided(flags, &words);
        }
    }
}

#[test]
fn a_handler_that_takes_all_memory_is_named_and_nothing_is_published() {
    for (bug, place) in [("hoard", "the handler of runner 1"), ("hoard-in-start", "the start of runner 1")] {
        for flags in [SEQUENTIAL, "--workers 2"] {
            Race { memory: "300000", ..Race::new(bug) }.assert_undecided(flags, &["out of memory", place]);
        }
    }
}

#[test]
fn a_run_that_was_short_of_memory_ends_well_once_it_has_enough() {
    let mut results = Vec::new();
    for flags in [SEQUENTIAL, "--workers 2", "--workers 2 --hosts 2"] {
        let race = Race { memory: "900000", ..Race::new("appetite") };
        race.assert_undecided(flags, &["out of memory", "run it again"]);
        let (ending, told) = Race { memory: "hard", ..race }.run(flags);
        assert_eq!((ending.status, ending.diagnostic), (Some(0), None), "{told}");
        results.push(ending.result.unwrap());
    }
    assert!(results.iter().all(|result| *result == results[0]));
}

#[test]
fn too_many_steps_at_one_instant_are_no_verdict_either() {
    for flags in PARALLEL.into_iter().chain([SEQUENTIAL, "--check-handlers"]) {
        let told = ["4095 events in a row", "runner 1, at 180ns", "a limit of the simulator"];
        Race::new("endless-echo").assert_undecided(flags, &told);
    }
}

#[test]
fn the_end_of_virtual_time_is_no_verdict_and_the_run_can_be_had_up_to_it() {
    for flags in PARALLEL.into_iter().chain([SEQUENTIAL]) {
        let race = Race::new("end-of-time");
        race.assert_undecided(flags, &["end of virtual time", "runner 1, at 180ns", "--until"]);
        assert_eq!(race.run(&format!("{flags} --until 180ns")).0.status, Some(0), "{flags}");
    }
}

#[test]
fn a_folder_never_holds_both_a_result_and_a_diagnostic() {
    for (bug, stale) in [("two-plans", "diagnostic.json"), ("too-fast", "result.json")] {
        let race = Race::new(bug);
        let (expected, _) = race.run(SEQUENTIAL);
        warpsim_run_folder::write_output(race.out.path(), stale, b"{}").unwrap();
        assert_eq!(race.run(SEQUENTIAL).0, expected);
    }
}
