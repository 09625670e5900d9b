//! A temporary folder with a scenario in it, in which commands are run.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub const WARPSIM: &str = env!("CARGO_BIN_EXE_warpsim");
/// Only a hang takes this long.
const DEADLINE: Duration = Duration::from_secs(240);
/// A search has tried more loads than this only if it will never end.
const MOST_LOADS: usize = 20;
/// Its traffic lasts for about 50 µs.
const DESIGN: &str = r#"
topology = { kind = "hyperx", dimensions = [2, 2], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "100ns" } }
router = { delay = "100ns", buffer = "32KiB" }
traffic = [{ kind = "uniform", messages = 60, size = "4KiB", load = 0.4 }]
"#;

pub struct Desk {
    root: TempDir,
    commands: AtomicUsize,
}

pub struct Running {
    pub child: Child,
    stdout: PathBuf,
    stderr: PathBuf,
    is_search: bool,
}

pub struct Finished {
    pub status: Option<i32>,
    pub stdout: String,
    /// On one line, since errors are wrapped.
    pub stderr: String,
}

pub fn wait_until<T>(what: &str, mut ready: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = ready() {
            return value;
        }
        assert!(began.elapsed() < DEADLINE, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

impl Desk {
    pub fn new() -> Self {
        let desk = Self { root: TempDir::new().unwrap(), commands: AtomicUsize::new(0) };
        desk.write("design.toml", DESIGN);
        desk.set_mode("", 0o755);
        desk.set_mode("design.toml", 0o644);
        desk
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    pub fn set_mode(&self, name: &str, mode: u32) {
        fs::set_permissions(self.path(name), Permissions::from_mode(mode)).unwrap();
    }

    /// The contents of every file under a folder, by its path from there.
    pub fn files(&self, folder: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        fn walk(folder: &Path) -> Vec<PathBuf> {
            let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
            paths.flat_map(|path| if path.is_dir() { walk(&path) } else { vec![path] }).collect()
        }
        let top = self.path(folder);
        let entry =
            |path: PathBuf| (path.strip_prefix(&top).unwrap().into(), fs::read(&path).unwrap_or_default());
        walk(&top).into_iter().map(entry).collect()
    }

    pub fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(self.path("")).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// A copy of the program that anyone may run, with the hash of other sources. Another process writes it, since a child that
    /// another test forked meanwhile would keep it open, and so keep it from being run.
    pub fn another_build(&self) -> PathBuf {
        crate::another_build::write(&self.path("rebuilt"));
        self.path("rebuilt")
    }

    pub fn spawn(&self, mut program: Command, arguments: &str) -> Running {
        let number = self.commands.fetch_add(1, Relaxed);
        let [stdout, stderr] = ["stdout", "stderr"].map(|name| self.path(&format!("{number}.{name}")));
        program.args(arguments.split_whitespace()).current_dir(self.path("")).env("HOME", self.path(""));
        program
            .stdin(Stdio::null())
            .stdout(File::create(&stdout).unwrap())
            .stderr(File::create(&stderr).unwrap());
        Running {
            child: program.spawn().unwrap(),
            stdout,
            stderr,
            is_search: arguments.starts_with("saturate"),
        }
    }

    pub fn start(&self, arguments: &str) -> Running {
        self.spawn(Command::new(WARPSIM), arguments)
    }

    pub fn call(&self, arguments: &str) -> Finished {
        self.start(arguments).finish()
    }

    /// Runs the scenario, which must end well.
    pub fn run(&self, flags: &str) -> Finished {
        self.call(&format!("run design.toml --json {flags}")).ends_with(0, "")
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        if thread::panicking() {
            self.root.disable_cleanup(true);
            println!("the folder has been kept: {}", self.root.path().display());
        }
    }
}

pub fn lines_of(kind: &str, text: &str) -> Vec<Value> {
    let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.filter(|line| line["type"] == kind).collect()
}

impl Running {
    pub fn await_line(&self, kind: &str) -> Value {
        wait_until(kind, || lines_of(kind, &fs::read_to_string(&self.stdout).unwrap()).pop())
    }

    /// Its own, and that of the children which it has waited for.
    fn processor_time(&self) -> Duration {
        let status = fs::read_to_string(format!("/proc/{}/stat", self.child.id())).unwrap_or_default();
        let ticks = status.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(4);
        Duration::from_millis(10 * ticks.map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>())
    }

    pub fn finish(mut self) -> Finished {
        // A search is dozens of runs, which a busy machine slows one after another. So each load that it prints has a deadline
        // by the clock, and the whole search has one in processor time.
        for lines in 0..if self.is_search { MOST_LOADS } else { 0 } {
            wait_until("the search gets further", || {
                assert!(self.processor_time() < DEADLINE, "the search takes too long");
                let has_next =
                    fs::read_to_string(&self.stdout).is_ok_and(|text| text.lines().count() > lines);
                (has_next || self.child.try_wait().unwrap().is_some()).then_some(())
            });
        }
        let status = wait_until("the command exits", || self.child.try_wait().unwrap()).code();
        let [stdout, stderr] = [&self.stdout, &self.stderr].map(|file| fs::read_to_string(file).unwrap());
        let words = stderr.split_whitespace().filter(|word| !["│", "|"].contains(word));
        Finished { status, stdout, stderr: Vec::from_iter(words).join(" ") }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

impl Finished {
    #[track_caller]
    pub fn ends_with(self, status: i32, words: &str) -> Self {
        assert!(
            self.status == Some(status) && self.stderr.contains(words),
            "{:?}: {}",
            self.status,
            self.stderr
        );
        self
    }

    /// The times of its lines of one kind, in microseconds.
    pub fn times(&self, kind: &str) -> Vec<u64> {
        lines_of(kind, &self.stdout)
            .iter()
            .map(|line| line["time_ps"].as_u64().unwrap() / 1_000_000)
            .collect()
    }
}
