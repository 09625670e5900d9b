//! Running the program as a user would.

#[path = "../recoveries/mod.rs"]
mod recoveries;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

const WARPSIM: &str = env!("CARGO_BIN_EXE_warpsim");

/// A program and the scenario that it runs.
pub struct Program {
    path: PathBuf,
    scenario: PathBuf,
    flags: String,
}

impl Program {
    pub fn warpsim(scenario: &Path) -> Self {
        Self::at(WARPSIM.as_ref(), scenario)
    }

    pub fn at(path: &Path, scenario: &Path) -> Self {
        Self { path: path.into(), scenario: scenario.into(), flags: String::new() }
    }

    /// `phold-remote.toml`, with some of its `[phold]` values replaced.
    pub fn phold(values: &str) -> Self {
        let flags = values.split_whitespace().map(|value| format!("--set phold.{value} ")).collect();
        Self { flags, ..Self::warpsim("../../scenarios/phold-remote.toml".as_ref()) }
    }

    /// The program in `fixtures`, which `cargo test` builds.
    pub fn relay_race(flags: &str) -> Self {
        let path = Path::new(WARPSIM).with_file_name("examples/relay_race");
        Self { path, scenario: "tests/fixtures/relay_race.toml".into(), flags: flags.to_owned() }
    }

    /// The one whose LPs read from outside.
    pub fn clocks(flags: &str) -> Self {
        let path = Path::new(WARPSIM).with_file_name("examples/clocks");
        Self { path, scenario: "tests/fixtures/clocks.toml".into(), flags: flags.to_owned() }
    }

    /// The one whose LPs share a flag or a cache, with some `KEY=VALUE` settings.
    pub fn flags(settings: &str) -> Self {
        let path = Path::new(WARPSIM).with_file_name("examples/flags");
        let flags = settings.split_whitespace().map(|setting| format!("--set {setting} ")).collect();
        Self { path, scenario: "tests/fixtures/flags.toml".into(), flags }
    }

    /// The one with bad habits.
    pub fn habit(habit: &str) -> Self {
        let path = Path::new(WARPSIM).with_file_name("examples/habits");
        Self { path, scenario: "tests/fixtures/habits.toml".into(), flags: format!("--set habit={habit}") }
    }

    /// The one that has `hops`, or else is advanced.
    pub fn ring(flaw: &str, hops: bool) -> Self {
        let path = Path::new(WARPSIM).with_file_name("examples/ring");
        Self {
            path,
            scenario: "tests/fixtures/ring.toml".into(),
            flags: format!("--set flaw={flaw} --set hops={hops}"),
        }
    }

    pub fn command(&self, flags: &str) -> (Command, TempDir) {
        self.command_in(TempDir::new().unwrap(), flags)
    }

    fn command_in(&self, out: TempDir, flags: &str) -> (Command, TempDir) {
        crate::deadline::arm();
        let mut command = Command::new(&self.path);
        command.arg("run").arg(&self.scenario).arg("--json").arg("--out").arg(out.path());
        command.args(self.flags.split_whitespace()).args(flags.split_whitespace());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        (command, out)
    }

    pub fn start(&self, flags: &str) -> Running {
        Running::new(self.command(flags))
    }

    /// Runs under the limits that these flags of `ulimit` set.
    pub fn run_with_limit(&self, limit: &str, flags: &str) -> Finished {
        Self::run_limited(limit, self.command(flags))
    }

    /// The same in the folder of an earlier run.
    pub fn run_with_limit_after(&self, earlier: Finished, limit: &str, flags: &str) -> Finished {
        Self::run_limited(limit, self.command_in(earlier.out, flags))
    }

    /// Explains a run, under such limits.
    pub fn explain_with_limit(&self, run: Finished, limit: &str) -> Finished {
        let mut command = Command::new(&self.path);
        command.arg("explain").arg(run.out.path());
        Self::run_limited(limit, (command, run.out))
    }

    fn run_limited(limit: &str, (inner, out): (Command, TempDir)) -> Finished {
        let mut shell = Command::new("bash");
        shell.args(["-c", &format!("ulimit {limit} && exec \"$@\""), "-"]);
        shell.arg(inner.get_program()).args(inner.get_args()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Running::new((shell, out)).finish()
    }

    pub fn run(&self, flags: &str) -> Finished {
        self.finish_undisturbed(self.start(flags))
    }

    /// Only the fixtures have handlers that run away.
    fn finish_undisturbed(&self, running: Running) -> Finished {
        let run = running.finish();
        if run.status != Some(1) {
            let planted = (self.path != Path::new(WARPSIM)).then_some("a handler ran away");
            recoveries::assert_none_but(planted.as_slice(), run.status, &run.stderr);
        }
        run
    }

    /// Runs in the folder of an earlier run.
    pub fn run_after(&self, earlier: Finished, flags: &str) -> Finished {
        self.finish_undisturbed(Running::new(self.command_in(earlier.out, flags)))
    }
}

pub struct Running {
    pub child: Child,
    pub out: TempDir,
    stdout: BufReader<std::process::ChildStdout>,
}

impl Running {
    pub fn new((mut command, out): (Command, TempDir)) -> Self {
        let mut child = command.spawn().unwrap();
        Self { stdout: BufReader::new(child.stdout.take().unwrap()), child, out }
    }

    pub fn lines(&mut self) -> impl Iterator<Item = Value> {
        (&mut self.stdout).lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap())
    }

    pub fn wait_for(&mut self, kind: &str) -> Value {
        self.lines().find(|line| line["type"] == kind).unwrap_or_else(|| panic!("no {kind} line came"))
    }

    pub fn finish(mut self) -> Finished {
        let lines = self.lines().collect();
        let output = self.child.wait_with_output().unwrap();
        Finished {
            status: output.status.code(),
            stderr: String::from_utf8(output.stderr).unwrap(),
            lines,
            out: self.out,
        }
    }
}

pub struct Finished {
    pub status: Option<i32>,
    pub stderr: String,
    pub lines: Vec<Value>,
    out: TempDir,
}

impl Finished {
    pub fn folder(&self) -> &Path {
        self.out.path()
    }

    pub fn file(&self, name: &str) -> Option<Vec<u8>> {
        std::fs::read(self.out.path().join(name)).ok()
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_slice(&self.file(name).unwrap_or_else(|| panic!("no {name}: {}", self.stderr)))
            .unwrap()
    }

    /// The text of `result.json`, from a run that must have ended well.
    pub fn result(&self) -> String {
        assert_eq!(self.status, Some(0), "{}", self.stderr);
        String::from_utf8(self.file("result.json").unwrap()).unwrap()
    }

    /// A number from `run.json`.
    pub fn count(&self, name: &str) -> u64 {
        self.json("run.json")[name].as_u64().unwrap()
    }
}
