//! The program does what `docs/tutorial-model.md` says.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_queue-lock");
const TUTORIAL: &str = include_str!("../../../docs/tutorial-model.md");
const SHORT_HANDED: &str = "going on with 2 of 3 hosts;";
const TRIALS: usize = 8;

/// Whether some host's log has an epoch without all three.
fn has_lacked_a_host(out: &Path) -> bool {
    let log = |host| fs::read_to_string(out.join(format!("hosts/{host}/log"))).unwrap_or_default();
    let lacks_one = |line: &str| line.contains("starting an epoch") && !line.ends_with("members=[0, 1, 2]");
    (0..3).any(|host| log(host).lines().any(lacks_one))
}

/// Whether this line says that a host has fallen silent, and some host's log has a second epoch.
fn tells_of_a_recovery(line: &str, out: &Path) -> bool {
    let log = |host| fs::read_to_string(out.join(format!("hosts/{host}/log"))).unwrap_or_default();
    (0..3).any(|host| line == format!("recovering, because of host {host}: it does not answer\n"))
        && (0..3).any(|host| log(host).matches("starting an epoch").count() > 1)
}

struct Run {
    status: Option<i32>,
    stdout: String,
    stderr: String,
    /// Whether it also said that a host had fallen silent.
    was_disturbed: bool,
    out: TempDir,
}

impl Run {
    fn with(flags: &str) -> Self {
        let out = TempDir::new().unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["run", "lock.toml", "--out"]).arg(out.path()).args(flags.split(' '));
        let output = command.output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        // A host that looks for one that has yet to start may find another run's on its ports, and rightly says so.
        let is_ours = |line: &&str| !line.contains(", in whose place a stranger answers at 127.0.0.1:");
        // On a busy machine a host may be too late for an epoch, and the others rightly say that too.
        let is_excused = |line: &&str| {
            line.starts_with(SHORT_HANDED) && has_lacked_a_host(out.path())
                || tells_of_a_recovery(line, out.path())
        };
        let was_disturbed = stderr.split_inclusive('\n').any(|line| is_excused(&line));
        let stderr = stderr.split_inclusive('\n').filter(|line| is_ours(line) && !is_excused(line)).collect();
        Self { status: output.status.code(), stdout, stderr, was_disturbed, out }
    }

    /// A false suspicion looks like a busy machine, but comes every time. So these are as many runs as it takes to have one in
    /// which all hosts answer.
    fn until_undisturbed(flags: &str) -> Vec<Self> {
        let mut runs = vec![Self::with(flags)];
        while runs.iter().all(|run| run.was_disturbed) {
            assert!(runs.len() < TRIALS, "a host fell silent in each of {TRIALS} runs with {flags}");
            runs.push(Self::with(flags));
        }
        runs
    }

    fn file(&self, name: &str) -> String {
        fs::read_to_string(self.out.path().join(name))
            .unwrap_or_else(|_| panic!("no {name}: {}", self.stderr))
    }
}

#[test]
fn the_planted_bug_is_reported_alike_however_it_is_run() {
    for way in ["--sequential", "--workers 4", "--workers 4 --optimism unbounded", "--workers 3 --hosts 3"] {
        for run in Run::until_undisturbed(way) {
            assert_eq!(run.status, Some(3), "{}", run.stderr);
            assert!(run.stderr.contains("why") && TUTORIAL.contains(&run.stderr), "{way}:\n{}", run.stderr);
        }
    }
}

#[test]
fn once_fixed_it_runs_clean_although_speculation_shows_it_impossible_states() {
    let fixed = |way| Run::with(&format!("--set planted_bug=false {way}"));
    let (reference, run) = (fixed("--sequential"), fixed("--workers 4 --optimism unbounded"));
    assert_eq!((run.status, &*run.stderr), (Some(0), ""));
    assert!(TUTORIAL.contains(run.stdout.lines().next().unwrap()), "{}", run.stdout);
    let account: Value = serde_json::from_str(&run.file("run.json")).unwrap();
    assert!(account["suspensions"].as_u64() > Some(0));
    let on_hosts = Run::until_undisturbed("--set planted_bug=false --workers 3 --hosts 3");
    for run in [run, fixed("--check-handlers")].into_iter().chain(on_hosts) {
        assert_eq!(run.file("result.json"), reference.file("result.json"));
    }
}

#[test]
fn it_has_a_schema_and_a_reference_of_its_own() {
    let schema = |flags: &[&str]| Command::new(PROGRAM).arg("schema").args(flags).output().unwrap().stdout;
    let json: Value = serde_json::from_slice(&schema(&[])).unwrap();
    assert_eq!(json["properties"]["nodes"]["description"], "How many nodes there are.");
    let reference = String::from_utf8(schema(&["--markdown"])).unwrap();
    assert!(reference.contains("| `latency` | a time |  | How long any message takes. |"), "{reference}");
}
