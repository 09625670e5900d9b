//! Running sweeps as a user would.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

pub const WARPSIM: &str = env!("CARGO_BIN_EXE_warpsim");
pub const SCENARIO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/scenario.toml");

/// A folder to work in. Runs and sweeps go to `out` in it.
pub struct Workdir(TempDir);

pub struct Session {
    pub child: Child,
    lines: Box<dyn Iterator<Item = Value>>,
}

impl Workdir {
    pub fn new() -> Self {
        crate::deadline::arm();
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    pub fn command(&self, verb: &str, flags: &str) -> Command {
        let mut command = Command::new(WARPSIM);
        command
            .args([verb, SCENARIO])
            .args(flags.split_whitespace())
            .current_dir(self.path(""))
            .process_group(0);
        // The tests may themselves be in a Slurm job.
        command.env_remove("SLURM_JOB_ID");
        command
    }

    pub fn start(&self, verb: &str, flags: &str) -> Session {
        Session::start(self.command(verb, &format!("--json --out out {flags}")))
    }

    /// Keeps runs with `--pause-file pause_file` from ending, until the file is removed.
    pub fn hold_back(&self) {
        fs::write(self.path("pause_file"), "5us").unwrap();
    }

    pub fn release(&self) {
        fs::remove_file(self.path("pause_file")).unwrap();
    }

    /// The text of the sequential run's `result.json`.
    pub fn reference(flags: &str) -> String {
        let workdir = Self::new();
        assert_eq!(workdir.start("run", &format!("--sequential {flags}")).finish().0, Some(0));
        workdir.read("out/result.json")
    }

    /// Checks a `commit` line against the sequential run's.
    pub fn assert_commit_matches_sequential(commit: &Value) {
        let workdir = Self::new();
        let (_, lines) =
            workdir.start("run", &format!("--sequential --until {}ps", commit["time_ps"])).finish();
        assert_eq!(of_type(&lines, "commit"), [commit]);
    }

    /// Checks that the sweep has this many runs, and that each has the result of its own values.
    pub fn assert_runs_match_sequential(&self, runs: usize) {
        let manifest: Value = serde_json::from_str(&self.read("out/sweep.json")).unwrap();
        assert_eq!(manifest["runs"].as_array().unwrap().len(), runs);
        for run in manifest["runs"].as_array().unwrap() {
            let values = run["values"].as_object().unwrap().iter();
            let flags: String =
                values.map(|(key, value)| format!("--set {key}={} ", value.as_str().unwrap())).collect();
            let result = self.read(&format!("out/{}/result.json", run["folder"].as_str().unwrap()));
            assert_eq!(result, Self::reference(&flags), "{run}");
        }
    }

    /// The processes that work in this folder.
    pub fn processes(&self) -> Vec<PathBuf> {
        let all = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
        all.filter(|process| fs::read_link(process.join("cwd")).is_ok_and(|cwd| cwd == self.0.path()))
            .collect()
    }
}

impl Session {
    pub fn start(mut command: Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, lines: Box::new(lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap())) }
    }

    pub fn wait_for(&mut self, test: impl FnMut(&Value) -> bool) -> Value {
        self.lines.find(test).expect("the line never came")
    }

    /// Its exit status, and the rest of its lines.
    pub fn finish(mut self) -> (Option<i32>, Vec<Value>) {
        let lines = self.lines.by_ref().collect();
        (self.child.wait().unwrap().code(), lines)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

pub fn of_type<'a>(lines: &'a [Value], kind: &str) -> Vec<&'a Value> {
    lines.iter().filter(|line| line["type"] == kind).collect()
}

/// Waits for something that must come, however slow the machine is.
#[track_caller]
pub fn eventually(mut condition: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !condition() {
        assert!(began.elapsed().as_secs() < 300, "it never happened");
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
}
