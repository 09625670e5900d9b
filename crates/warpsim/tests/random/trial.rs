//! One seed's folder, and the runs of the program in it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Once;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use warpsim_model::coverage;

use crate::generator::{Scenario, generate};
use crate::recoveries;
use crate::table::Table;

const WARPSIM: &str = env!("CARGO_BIN_EXE_warpsim");
/// A run hangs if it gets no further for this long. One with no lookahead between its hosts may take much longer in all.
const STALL_TIMEOUT: Duration = Duration::from_secs(150);
/// However busy the machine, no command but a run takes longer.
const LONGEST_COMMAND: Duration = Duration::from_secs(450);
/// The budget of a run that has no reference. The longest of the default seeds takes a third of it.
const MOST_EVENTS: u64 = 1 << 25;
/// The folder of the sequential run of the seed's own scenario.
const REFERENCE: &str = "sequential";

pub struct Trial {
    pub seed: u64,
    pub scenario: Scenario,
    folder: TempDir,
}

/// A run that has ended.
pub struct Run {
    pub status: Option<i32>,
    pub out: PathBuf,
    pub stderr: String,
    /// The names of those that it has taken, unless it is a release build.
    pub fast_paths: BTreeSet<String>,
    stdout: String,
}

impl Trial {
    /// Runs `check` on a seed's scenario. If it panics, the folder is kept, and the error says where.
    pub fn attempt<T>(seed: u64, check: impl Fn(&Self) -> T) -> Result<T, String> {
        let folder = TempDir::with_prefix(format!("warpsim-seed-{seed}-")).unwrap();
        let scenario = generate(seed);
        fs::write(folder.path().join("scenario.toml"), toml::to_string(&scenario.keys).unwrap()).unwrap();
        scenario.files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
        let trial = Self { seed, scenario, folder };
        catch_unwind(AssertUnwindSafe(|| check(&trial))).map_err(|panic| {
            let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            format!("seed {seed}, in {}: {}", trial.folder.keep().display(), why.unwrap_or_default())
        })
    }

    /// Runs the scenario, with the subfolder `out` for its results.
    pub fn run(&self, out: &str, flags: &str) -> Run {
        self.run_with(WARPSIM.as_ref(), out, flags)
    }

    pub fn run_with(&self, program: &Path, out: &str, flags: &str) -> Run {
        self.finish(self.start(program, &run_arguments(out, flags)), out, REFERENCE, || false)
    }

    /// Like [`Self::run`], but kills the program when it announces its first commit.
    pub fn run_and_crash(&self, out: &str, flags: &str) -> Run {
        let child = self.start(WARPSIM.as_ref(), &run_arguments(out, flags));
        self.finish(child, out, REFERENCE, || self.read("stdout").contains(r#""type":"commit""#))
    }

    /// Like [`Self::run`], but kills one of its workers then. Its fast paths are those that later workers take.
    pub fn run_and_lose_a_worker(&self, out: &str, flags: &str) -> Run {
        let (child, once) = (self.start(WARPSIM.as_ref(), &run_arguments(out, flags)), Once::new());
        let kill = |started: Value| {
            let pid = started["workers"][0]["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32));
            self.write("killed", "");
            _ = kill_process(pid.unwrap(), Signal::KILL);
            self.write("fast-paths", "");
        };
        self.finish(child, out, REFERENCE, || {
            let lines = Vec::from_iter(json_lines(&self.read("stdout")));
            if lines.iter().any(|line| line["type"] == "commit") {
                once.call_once(|| kill(lines.into_iter().rfind(|line| line["type"] == "started").unwrap()));
            }
            false
        })
    }

    /// Writes another scenario beside the seed's own.
    pub fn write_variant(&self, name: &str, keys: &Value) {
        self.write(&format!("{name}.toml"), &toml::to_string(keys).unwrap());
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.folder.path().join(file), text).unwrap();
    }

    /// Runs such a scenario sequentially. Its other runs are then held to this one's number of events.
    pub fn run_reference(&self, name: &str) -> Run {
        self.run_variant(name, &reference_of(name), "--sequential", None)
    }

    /// Runs such a scenario. It is killed when it prints a line of the type `last_line`.
    pub fn run_variant(&self, name: &str, out: &str, flags: &str, last_line: Option<&str>) -> Run {
        let child = self.start(WARPSIM.as_ref(), &format!("run {name}.toml --json --out {out} {flags}"));
        let has_printed = |line| self.read("stdout").contains(&format!(r#""type":"{line}""#));
        self.finish(child, out, &reference_of(name), || last_line.is_some_and(has_printed))
    }

    /// What `warpsim check --json` says of such a scenario.
    pub fn check_variant(&self, name: &str) -> Value {
        let child = self.start(WARPSIM.as_ref(), &format!("check {name}.toml --json"));
        self.finish(child, name, REFERENCE, || false).last_line("check").unwrap()
    }

    pub fn verify(&self, out: &str) -> Run {
        self.finish(self.start(WARPSIM.as_ref(), &format!("verify {out}")), out, REFERENCE, || false)
    }

    pub fn verify_windows(&self, out: &str, flags: &str) -> Run {
        let child = self.start(WARPSIM.as_ref(), &format!("verify {out} --windows 1000 --jobs 1 {flags}"));
        self.finish(child, out, REFERENCE, || false)
    }

    pub fn explain(&self, out: &str) -> Run {
        self.finish(self.start(WARPSIM.as_ref(), &format!("explain {out}")), out, REFERENCE, || false)
    }

    fn start(&self, program: &Path, arguments: &str) -> Child {
        let path = |name| self.folder.path().join(name);
        let mut log = File::options().create(true).append(true).open(path("commands")).unwrap();
        writeln!(log, "{} {arguments}", program.display()).unwrap();
        let mut command = Command::new(program);
        command.args(arguments.split_whitespace()).current_dir(self.folder.path());
        command.stdout(File::create(path("stdout")).unwrap()).stderr(File::create(path("stderr")).unwrap());
        self.write("fast-paths", "");
        command.env(coverage::VARIABLE, path("fast-paths")).spawn().unwrap()
    }

    fn finish(&self, mut child: Child, out: &str, reference: &str, should_kill: impl Fn() -> bool) -> Run {
        let command = self.read("commands").lines().last().unwrap().to_owned();
        let is_a_run = command.contains(" run ");
        let (began, mut last_look, mut earlier) = (Instant::now(), Instant::now(), None);
        while child.try_wait().unwrap().is_none() && !should_kill() {
            sleep(Duration::from_millis(2));
            if last_look.elapsed() > STALL_TIMEOUT {
                let events =
                    json_lines(&self.read("stdout")).filter_map(|line| line["events"].as_u64()).max();
                let (latest, budget) = match is_a_run {
                    true => (events, self.reference_events(reference)),
                    // Other commands tell of no events.
                    false => (processor_nanoseconds(&child), Some(STALL_TIMEOUT.as_nanos() as u64)),
                };
                if !gets_on([earlier, latest], budget) || !is_a_run && began.elapsed() > LONGEST_COMMAND {
                    _ = child.kill().and(child.wait());
                    panic!("the last command hangs");
                }
                (last_look, earlier) = (Instant::now(), latest);
            }
        }
        _ = child.kill();
        let status = child.wait().unwrap().code();
        let killed = fs::remove_file(self.folder.path().join("killed")).ok().map(|()| "worker 0 died");
        recoveries::assert_none_but(killed.as_slice(), status, &self.read("stderr"));
        let run = Run {
            status,
            out: self.folder.path().join(out),
            stderr: self.read("stderr"),
            fast_paths: self.read("fast-paths").lines().map(String::from).collect(),
            stdout: self.read("stdout"),
        };
        let is_reference = is_a_run && command.contains("--sequential");
        assert!(!is_reference || run.fast_paths.is_empty(), "the reference takes {:?}", run.fast_paths);
        if is_a_run { run.with_verdicts_checked() } else { run }
    }

    /// How many events the same scenario's sequential run took, once it has ended.
    pub fn reference_events(&self, reference: &str) -> Option<u64> {
        let text = fs::read(self.folder.path().join(reference).join("run.json")).ok()?;
        serde_json::from_slice::<Value>(&text).ok()?["events_processed"].as_u64()
    }

    fn read(&self, name: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.folder.path().join(name)).unwrap()).into()
    }
}

fn processor_nanoseconds(child: &Child) -> Option<u64> {
    fs::read_to_string(format!("/proc/{}/schedstat", child.id())).ok()?.split(' ').next()?.parse().ok()
}

/// By a run's events at two looks. Going past those of its `reference` is no progress, since maintenance events could go
/// on for ever.
fn gets_on([earlier, later]: [Option<u64>; 2], reference: Option<u64>) -> bool {
    earlier < later && later <= Some(reference.unwrap_or(MOST_EVENTS))
}

#[test]
fn a_slow_run_hangs_only_if_it_stands_still_or_passes_its_count_of_events() {
    assert!(gets_on([None, Some(5)], None) && gets_on([Some(4), Some(5)], Some(5)));
    assert!(!gets_on([None, None], None) && !gets_on([Some(5), Some(5)], None));
    assert!(!gets_on([Some(5), Some(6)], Some(5)) && !gets_on([None, Some(MOST_EVENTS + 1)], None));
}

fn reference_of(variant: &str) -> String {
    format!("{variant}-from-zero")
}

fn run_arguments(out: &str, flags: &str) -> String {
    format!("run scenario.toml --json --out {out} {flags}")
}

fn json_lines(text: &str) -> impl DoubleEndedIterator<Item = Value> {
    text.lines().filter_map(|line| serde_json::from_str(line).ok())
}

impl Run {
    /// The generated expectations always hold, so only traffic that gets stuck may miss one, which is the implied one. Its
    /// status must then be 4, and counts as 0 from here on.
    fn with_verdicts_checked(self) -> Self {
        let Some(result) = self.json("result.json").filter(|_| matches!(self.status, Some(0 | 4))) else {
            return self;
        };
        let (verdicts, outcome) =
            (result["network"]["expectations"].as_array(), &result["network"]["outcome"]);
        let misses = verdicts.is_some() && (outcome == "deadlocked" || outcome == "unfinished");
        let unmet = verdicts.into_iter().flatten().filter(|it| it["met"] != true).map(|it| &it["figure"]);
        assert_eq!(Vec::from_iter(unmet), Vec::from_iter(misses.then_some("outcome")));
        assert_eq!(self.status, Some(if misses { 4 } else { 0 }), "{}", self.stderr);
        Self { status: Some(0), ..self }
    }

    pub fn file(&self, name: &str) -> Option<Vec<u8>> {
        fs::read(self.out.join(name)).ok()
    }

    pub fn json(&self, name: &str) -> Option<Value> {
        self.file(name).map(|bytes| serde_json::from_slice(&bytes).unwrap())
    }

    pub fn table(&self, name: &str) -> Option<Table> {
        Table::read(&self.out.join(format!("tables/{name}.parquet")))
    }

    /// The names of the files in `tables`, in order.
    pub fn table_files(&self) -> Vec<String> {
        let entries = fs::read_dir(self.out.join("tables")).into_iter().flatten();
        let mut names =
            Vec::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()));
        names.sort();
        names
    }

    pub fn last_line(&self, of_type: &str) -> Option<Value> {
        json_lines(&self.stdout).rfind(|line| line["type"] == of_type)
    }

    /// The time, the count of events and the digest in the last `commit` line.
    pub fn last_commit(&self) -> Option<[Value; 3]> {
        let commit = self.last_line("commit")?;
        Some(["time_ps", "events", "digest"].map(|key| commit[key].clone()))
    }

    /// When its last packet was delivered, or it met a bug.
    pub fn busy_until(&self) -> u64 {
        let time = match (self.json("result.json"), self.json("diagnostic.json")) {
            (Some(result), _) => result["network"]["completion_time_ps"].as_u64(),
            (_, diagnostic) => diagnostic.and_then(|diagnostic| diagnostic["time_ps"].as_u64()),
        };
        time.unwrap()
    }

    pub fn outcome(&self) -> String {
        let result = self.json("result.json");
        result.map_or("design bug".into(), |result| result["network"]["outcome"].as_str().unwrap().into())
    }
}
