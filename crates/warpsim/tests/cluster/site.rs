//! A set of machines, each with a folder of its own, and a record of all that runs on them print.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::files::files_in;
use crate::promises;
use crate::wiring::{Wiring, shell};

pub const WARPSIM: &str = env!("CARGO_BIN_EXE_warpsim");
pub const SCENARIO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/scenario.toml");
const OWN_CORES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/own_cores.c");
/// Makes every round of GVT last some milliseconds, and a run a thousand rounds or so.
const PACE: &str = "--json --optimism 1us --delay-messages 6ms";
/// A third of the run. Until [`Site::finish`], it goes further only by a few rounds for each checkpoint,
/// so a slow test is not outrun.
const PAUSE_POINT: &str = "300us";
/// Only a hang takes this long.
const DEADLINE: Duration = Duration::from_secs(240);

/// A line of JSON, and the folder of the process that printed it.
pub type Line = (PathBuf, Value);

pub struct Site {
    processes: Vec<Process>,
    lines: Arc<Mutex<Vec<Line>>>,
    /// How many lines have been waited past.
    read: usize,
    pub wiring: Wiring,
    /// Further flags, for every process.
    pub flags: String,
    /// Changes to the scenario that leave its events alone, each as `KEY=VALUE`.
    pub overrides: Vec<&'static str>,
    pub checkpoint_every: &'static str,
    /// Whether runs have the [`PACE`] and the pause file, which keep them from changing their number of hosts.
    pub is_paced: bool,
    /// The `--workers` of hosts that are started by hand. With none, each may use one core.
    pub workers: Option<&'static str>,
    root: TempDir,
}

struct Process {
    out: PathBuf,
    child: Child,
    reader: JoinHandle<()>,
}

fn one_of_our_cores(turn: usize) -> usize {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).cycle().nth(turn).unwrap()
}

pub fn signal(pid: &Value, signal: Signal) {
    kill_process(Pid::from_raw(pid.as_i64().expect("a pid") as i32).unwrap(), signal).unwrap();
}

impl Site {
    pub fn new(wiring: Wiring) -> Self {
        crate::deadline::arm();
        let root = TempDir::new().unwrap();
        let site = Self {
            processes: Vec::new(),
            lines: Arc::default(),
            read: 0,
            wiring,
            flags: String::new(),
            overrides: Vec::new(),
            checkpoint_every: "200ms",
            is_paced: true,
            workers: Some("8"),
            root,
        };
        site.list_hosts(site.wiring.hosts());
        site.write_pause_file();
        site
    }

    /// Hosts started by hand, that have announced their first commit.
    pub fn under_way(wiring: Wiring) -> Self {
        let mut site = Self::new(wiring);
        site.start_all();
        site
    }

    /// Like [`Self::start_all`], for a test that will [starve](Self::starve) a host. None is relieved while others are short
    /// of cores too, so they must not see how busy this machine is.
    pub fn start_all_on_own_cores(&mut self) {
        let library = self.own_cores();
        for host in 0..self.wiring.hosts() {
            let mut command = self.host_command(host);
            command.env("LD_PRELOAD", &library);
            self.spawn(command, self.disk(host));
        }
        self.await_commit();
    }

    /// Builds the library that does that.
    pub fn own_cores(&self) -> PathBuf {
        let library = self.path("own-cores.so");
        shell(&format!("cc -shared -fPIC {OWN_CORES:?} -o {library:?} -ldl"));
        library
    }

    pub fn start_all(&mut self) {
        (0..self.wiring.hosts()).for_each(|host| self.start(host));
        self.await_commit();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// The `--out` of one machine.
    pub fn disk(&self, host: usize) -> PathBuf {
        self.path(&format!("machine{host}"))
    }

    /// Rewrites the hosts file, with the first this many machines.
    pub fn list_hosts(&self, hosts: usize) {
        self.list_racks(&vec![""; hosts]);
    }

    /// Likewise, with a machine for each of these words, which end its line.
    pub fn list_racks(&self, racks: &[&str]) {
        let lines =
            racks.iter().enumerate().map(|(host, rack)| format!("{} {rack}\n", self.wiring.address(host)));
        fs::write(self.path("hosts"), lines.collect::<String>()).unwrap();
    }

    pub fn start(&mut self, host: usize) {
        self.spawn(self.host_command(host), self.disk(host));
    }

    pub fn host_command(&self, host: usize) -> Command {
        let mut command = self.wiring.command(host, self.workers.map_or("taskset", |_| WARPSIM));
        if self.workers.is_none() {
            command.args(["-c", &one_of_our_cores(host).to_string(), WARPSIM]);
        }
        command.args(["host", SCENARIO, "--index", &host.to_string(), "--hosts"]).arg(self.path("hosts"));
        command.args(self.workers.iter().flat_map(|workers| ["--workers", workers]));
        command
    }

    /// Starts `warpsim run` in the folder of machine 0.
    pub fn run(&mut self, flags: &[&str]) {
        let mut command = Command::new(WARPSIM);
        command.args(["run", SCENARIO]).args(flags);
        self.spawn(command, self.disk(0));
    }

    pub fn spawn(&mut self, command: Command, out: PathBuf) {
        self.spawn_as(command, &out.clone(), out)
    }

    /// Likewise in any `folder`. It counts as a process of the machine whose folder is `out`.
    pub fn spawn_as(&mut self, mut command: Command, folder: &Path, out: PathBuf) {
        let errors = File::options().create(true).append(true).open(self.path("stderr")).unwrap();
        match self.is_paced {
            true => command.args(PACE.split(' ')).arg("--pause-file").arg(self.path("pause_file")),
            false => command.arg("--json"),
        };
        command.args(self.flags.split_whitespace()).arg("--out").arg(folder);
        command.args(self.overrides.iter().flat_map(|change| ["--set", change]));
        command.args(["--checkpoint-every", self.checkpoint_every]);
        command.env("HOME", self.root.path()).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(errors);
        let mut child = command.spawn().unwrap();
        let (stdout, lines, source) =
            (BufReader::new(child.stdout.take().unwrap()), self.lines.clone(), out.clone());
        let reader = thread::spawn(move || {
            let parsed = stdout.lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
            let news = parsed.filter(|line| line["type"] != "progress");
            news.for_each(|line| lines.lock().unwrap().push((source.clone(), line)));
        });
        self.processes.push(Process { out, child, reader });
    }

    /// The pid of what was last started on a machine.
    pub fn pid(&self, host: usize) -> Value {
        self.processes[self.position(host)].child.id().into()
    }

    fn position(&self, host: usize) -> usize {
        self.processes.iter().rposition(|process| process.out == self.disk(host)).expect("it is running")
    }

    pub fn kill(&mut self, host: usize) {
        signal(&self.pid(host), Signal::KILL);
        self.await_exit(host);
    }

    /// Kills a worker, by its place in the latest `started` line.
    pub fn kill_worker(&self, worker: usize) {
        signal(&self.roster()["workers"][worker]["pid"], Signal::KILL);
    }

    pub fn destroy(&mut self, host: usize) {
        self.kill(host);
        self.wait_until("its files can be removed", |site| fs::remove_dir_all(site.disk(host)).ok());
    }

    /// Kills everything at once.
    pub fn cut_power(&mut self) {
        self.processes.iter_mut().for_each(|process| drop(process.child.kill()));
        while !self.processes.is_empty() {
            self.reap(0);
        }
    }

    pub fn await_exit(&mut self, host: usize) -> Option<i32> {
        self.reap(self.position(host))
    }

    fn reap(&mut self, position: usize) -> Option<i32> {
        let status =
            self.wait_until("a process exits", |site| site.processes[position].child.try_wait().unwrap());
        self.processes.remove(position).reader.join().unwrap();
        println!("a process has ended with {status}");
        status.code()
    }

    pub fn wait_until<T>(&mut self, what: &str, mut ready: impl FnMut(&mut Self) -> Option<T>) -> T {
        let began = Instant::now();
        loop {
            if let Some(value) = ready(self) {
                return value;
            }
            assert!(began.elapsed() < DEADLINE, "waited in vain until {what}");
            thread::sleep(Duration::from_millis(2));
        }
    }

    pub fn lines(&self) -> Vec<Line> {
        self.lines.lock().unwrap().clone()
    }

    /// What was printed on one machine.
    pub fn lines_by(&self, host: usize) -> Vec<Value> {
        self.lines().into_iter().filter(|(out, _)| *out == self.disk(host)).map(|(_, line)| line).collect()
    }

    pub fn has_recomputed(&self) -> bool {
        self.lines().iter().any(|(_, line)| line["type"] == "recomputing")
    }

    pub fn stderr(&self) -> String {
        fs::read_to_string(self.path("stderr")).unwrap_or_default()
    }

    /// The time from which a host's latest epoch began. Without its authority, only its log says so.
    pub fn logged_start(&self, host: usize) -> u64 {
        let log = fs::read_to_string(self.disk(host).join(format!("hosts/{host}/log"))).unwrap();
        let line = log.lines().rfind(|line| line.contains("starting an epoch")).unwrap();
        let time = line.split_whitespace().find_map(|word| word.strip_prefix("from=")).unwrap();
        time.parse::<warpsim_model::Time>().unwrap().0
    }

    /// The hosts that have been relieved of work. A busy machine may starve any, so no test can rule it out.
    pub fn relieved(&self) -> Vec<usize> {
        let moves = self.lines().into_iter().filter(|(_, line)| line["reason"] == "slow");
        let hosts = moves.flat_map(|(_, line)| line["hosts"].as_array().unwrap().clone());
        hosts.map(|host| host.as_u64().unwrap() as usize).collect()
    }

    /// Whether a host has workers, by the latest `started` line.
    pub fn works(&self, host: usize) -> bool {
        self.roster()["workers"].as_array().unwrap().iter().any(|worker| worker["host"] == host)
    }

    /// Keeps a host stopped for most of the time, until the run goes on without its workers.
    pub fn starve(&mut self, host: usize) {
        let pid = self.pid(host);
        _ = std::os::unix::fs::symlink(pid.to_string(), self.path("starved"));
        self.wait_until("it is relieved", |site| {
            for (how, millis) in [(Signal::STOP, 150), (Signal::CONT, 50)] {
                signal(&pid, how);
                thread::sleep(Duration::from_millis(millis));
            }
            (site.relieved().contains(&host) && !site.works(host)).then_some(())
        });
    }

    /// Cuts the power of the `old` machines, wipes their disks, and starts this many `new` ones.
    pub fn replace_all_machines(&mut self, old: usize, new: usize) {
        self.cut_power();
        (0..old).for_each(|host| fs::remove_dir_all(self.disk(host)).unwrap());
        self.list_hosts(new);
        (0..new).for_each(|host| self.start(host));
    }

    /// Passes over all that has been printed so far.
    pub fn skip_lines(&mut self) {
        self.read = self.lines().len();
    }

    /// The next line of this type that is `wanted`.
    pub fn await_line(&mut self, kind: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        self.wait_until(&format!("a {kind} line comes"), |site| {
            let is_over = site.processes.iter().all(|process| process.reader.is_finished());
            for (_, line) in &site.lines.lock().unwrap()[site.read..] {
                site.read += 1;
                if line["type"] == kind && wanted(line) {
                    return Some(line.clone());
                }
            }
            assert!(!is_over, "the run ended before the {kind} line that was awaited");
            None
        })
    }

    /// The time of the latest commit that anyone has announced.
    pub fn committed(&self) -> u64 {
        let commits = self.lines().into_iter().filter(|(_, line)| line["type"] == "commit");
        commits.filter_map(|(_, line)| line["time_ps"].as_u64()).max().unwrap_or(0)
    }

    pub fn await_commit(&mut self) {
        let before = self.committed();
        self.await_line("commit", |line| line["time_ps"].as_u64() > Some(before));
    }

    /// Does a fault, and waits until the run says these words of it. A slow start may have printed the same words, and a
    /// notice is not repeated until its cause has passed. So the fault comes right after a commit.
    pub fn await_notice(&mut self, words: &str, fault: impl FnOnce(&mut Self)) {
        self.await_commit();
        let earlier = self.stderr().len();
        fault(self);
        self.wait_until("the run says why", |site| site.stderr()[earlier..].contains(words).then_some(()));
    }

    /// The latest `started` line.
    pub fn roster(&self) -> Value {
        self.lines().into_iter().rfind(|(_, line)| line["type"] == "started").unwrap().1
    }

    pub fn leader(&self) -> usize {
        self.roster()["leader"].as_u64().unwrap() as usize
    }

    /// Waits for the next epoch of this many hosts. Those that a busy machine has starved, and that the run has
    /// rightly left out and said so, count too.
    pub fn await_epoch(&mut self, hosts: usize, wanted: impl Fn(&Value) -> bool) {
        let mut line = self.await_line("started", &wanted);
        loop {
            let members = line["hosts"].as_array().unwrap();
            let is_left_out = |host: &usize| {
                members.iter().all(|member| member["host"] != *host) && self.relieved().contains(host)
            };
            let left_out = (0..self.wiring.hosts()).filter(is_left_out).count();
            if (members.len()..=members.len() + left_out).contains(&hosts) {
                return;
            }
            line = self.await_line("started", &wanted);
        }
    }

    /// Does a fault, and waits until this many hosts have gone on from the last commit to a new one.
    pub fn survive(&mut self, hosts: usize, fault: impl FnOnce(&mut Self)) {
        let (before, earlier) = (self.committed(), self.lines());
        fault(self);
        let is_new = |line: &Value| earlier.iter().all(|(_, old)| old != line);
        self.await_epoch(hosts, is_new);
        let resumed = self.await_line("resumed", |_| true);
        assert!(resumed["time_ps"].as_u64() >= Some(before), "{resumed} after a commit at {before}");
        self.await_commit();
    }

    /// The processes that are alive, and were started here or by one that was.
    pub fn alive(&self) -> Vec<(Value, PathBuf)> {
        let mark = format!("HOME={}\0", self.root.path().display());
        let processes = fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| {
            let pid: u32 = entry.file_name().to_str()?.parse().ok()?;
            let is_ours =
                String::from_utf8_lossy(&fs::read(entry.path().join("environ")).ok()?).contains(&mark);
            let folder = fs::read_link(entry.path().join("cwd")).ok()?;
            (is_ours || folder.starts_with(self.root.path())).then(|| (pid.into(), folder))
        });
        processes.collect()
    }

    /// Holds runs back at [`PAUSE_POINT`], as it does to begin with.
    pub fn write_pause_file(&self) {
        fs::write(self.path("pause_file"), PAUSE_POINT).unwrap();
    }

    /// Lets the run go on to its end.
    pub fn remove_pause_file(&self) {
        _ = fs::remove_file(self.path("pause_file"));
    }

    /// Waits for the run's end, and checks every promise.
    pub fn finish(&mut self) {
        assert!(!self.processes.is_empty());
        self.remove_pause_file();
        let outs: Vec<_> = self.processes.iter().map(|process| process.out.clone()).collect();
        while !self.processes.is_empty() {
            assert_eq!(self.reap(0), Some(0));
        }
        promises::check_lines(&self.lines());
        promises::check_files(&outs, &self.overrides);
        self.assert_no_process_is_left();
    }

    pub fn assert_no_process_is_left(&mut self) {
        self.wait_until("no process is left", |site| site.alive().is_empty().then_some(()));
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for Process { out, child, .. } in self.processes.iter_mut().filter(|_| thread::panicking()) {
            println!("{}: {:?}", out.display(), child.try_wait());
        }
        for (pid, _) in self.alive() {
            _ = kill_process(Pid::from_raw(pid.as_i64().unwrap() as i32).unwrap(), Signal::KILL);
        }
        if thread::panicking() {
            let name = |out: &Path| out.file_name().unwrap().display().to_string();
            self.lines().iter().for_each(|(out, line)| println!("{}: {line}", name(out)));
            println!("{}", self.stderr());
            for log in files_in(self.root.path()).into_iter().filter(|file| file.ends_with("log")) {
                println!("{}:\n{}", log.display(), fs::read_to_string(&log).unwrap_or_default());
            }
        }
    }
}

/// Whether the test may go on. If not, it says so where the harness does not hide it.
pub fn has_root() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    assert!(is_root || std::env::var_os("CI").is_none(), "it needs root, and CI may skip no test");
    if !is_root {
        _ = writeln!(
            std::io::stderr(),
            "SKIPPED, for it needs root: {}",
            thread::current().name().unwrap_or("a test")
        );
    }
    is_root
}
