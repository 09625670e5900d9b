//! The real limit on processes. It counts all of a user's, so each run here has a user of its own.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use rustix::process::geteuid;
use serde_json::Value;
use tempfile::TempDir;

use crate::program::{Finished, Program, Running};

const LIMIT: usize = 80;
const PHOLD: &str = "lps=1000 end=10us";

/// If not, it says so where the harness does not hide it.
fn has_root() -> bool {
    if !geteuid().is_root() {
        assert!(std::env::var_os("CI").is_none(), "it needs root, and CI may skip no test");
        _ = writeln!(std::io::stderr(), "SKIPPED, for it needs root: {}", thread::current().name().unwrap());
    }
    geteuid().is_root()
}

struct User {
    id: u32,
    /// It has copies of the program and the scenario, since the user may be unable to get at the originals.
    home: TempDir,
}

impl User {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        fs::set_permissions(home.path(), Permissions::from_mode(0o777)).unwrap();
        // A copy that this process wrote would be busy for as long as any child that it forked meanwhile had it open.
        let mut copy = Command::new("install");
        copy.args([env!("CARGO_BIN_EXE_warpsim"), "../../scenarios/phold-remote.toml"]).arg(home.path());
        assert!(copy.status().unwrap().success());
        Self { id: 2_000_000 + (warpsim_transport::random() % 1_000_000_000) as u32, home }
    }

    fn start(&self, limit: usize, flags: &str) -> Running {
        self.call("run", limit, flags)
    }

    fn call(&self, verb: &str, limit: usize, flags: &str) -> Running {
        let [program, scenario] = ["warpsim", "phold-remote.toml"].map(|name| self.home.path().join(name));
        let values = String::from_iter(PHOLD.split(' ').map(|value| format!("--set phold.{value} ")));
        let (inner, out) = Program::at(&program, &scenario).command(&(values + flags));
        std::os::unix::fs::chown(out.path(), Some(self.id), None).unwrap();
        let mut command = self.command(limit);
        command.arg(verb).args(inner.get_args().skip(1));
        Running::new((command, out))
    }

    /// One that never ends meets the test's deadline.
    fn await_end_of_all_processes(&self) {
        let is_alive = |process: fs::DirEntry| {
            let status = fs::read_to_string(process.path().join("status")).unwrap_or_default();
            status.contains(&format!("\nUid:\t{}\t", self.id)) && !status.contains("\nState:\tZ")
        };
        while fs::read_dir("/proc").unwrap().flatten().any(is_alive) {
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn command(&self, limit: usize) -> Command {
        let mut command = Command::new("prlimit");
        command.arg(format!("--nproc={limit}")).arg(self.home.path().join("warpsim"));
        command.uid(self.id).current_dir(self.home.path()).env("HOME", self.home.path());
        command.env("RUST_BACKTRACE", "0").env("RAYON_NUM_THREADS", "100");
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }
}

fn assert_is_right(run: &Finished) {
    assert_eq!(run.result(), Program::phold(PHOLD).run("--sequential").result());
}

/// Each limit runs out at another step: the first threads, the host's, or the workers.
#[test]
fn a_limit_that_is_too_low_ends_the_run_with_advice() {
    let (lone, launched) = ("--workers 30", "--hosts 1 --workers 30");
    let cases = [
        ("--sequential", 1),
        ("--check-handlers", 4),
        (lone, 3),
        (lone, 25),
        // With more workers than cores, helpers fork them.
        ("--workers 70", 50),
        (launched, 3),
        (launched, 12),
        (launched, 13),
        (launched, 32),
    ];
    thread::scope(|scope| {
        for (flags, limit) in cases.into_iter().filter(|_| has_root()) {
            scope.spawn(move || {
                let user = User::new();
                let run = user.start(limit, flags).finish();
                assert_eq!(run.status, Some(1), "{flags} under {limit}: {}", run.stderr);
                assert!(run.stderr.contains("ulimit"), "{}", run.stderr);
                assert_eq!([run.file("result.json"), run.file("diagnostic.json")], [None, None]);
                user.await_end_of_all_processes();
            });
        }
    });
}

#[test]
fn a_run_that_has_failed_for_want_of_processes_resumes_from_its_last_commit() {
    if has_root() {
        let user = User::new();
        let run = |limit, until: &str| {
            let words = "run phold-remote.toml --json --set=phold.lps=1000 --workers=30 --out=out --until";
            user.command(limit).args(words.split(' ')).arg(until).output().unwrap()
        };
        let runs = [run(10 * LIMIT, "2us"), run(25, "4us"), run(10 * LIMIT, "4us")];
        assert_eq!(runs.each_ref().map(|run| run.status.code()), [0, 1, 0].map(Some), "{runs:?}");
        assert!(
            String::from_utf8_lossy(&runs[2].stdout).contains(r#""resumed","time_ps":2000000"#),
            "{runs:?}"
        );
        let right = Program::phold("lps=1000").run("--sequential --until 4us").file("partial.json");
        assert!(Some(fs::read(user.home.path().join("out/partial.json")).unwrap()) == right);
    }
}

#[test]
fn a_sweep_whose_runs_have_failed_for_want_of_processes_is_finished_by_the_same_command() {
    if has_root() {
        let user = User::new();
        let words = "sweep phold-remote.toml --set=phold.lps=1000 --set=phold.end=10us --seeds=2 --workers=16 --workers-per-run=16 --out=out";
        let [short, ample] =
            [20, 10 * LIMIT].map(|limit| user.command(limit).args(words.split(' ')).output().unwrap());
        assert_eq!([short.status.code(), ample.status.code()], [Some(1), Some(0)], "{short:?} {ample:?}");
        assert!(String::from_utf8_lossy(&[short.stdout, short.stderr].concat()).contains("ulimit"));
        let out = user.home.path().join("out");
        let sweep: Value = serde_json::from_slice(&fs::read(out.join("sweep.json")).unwrap()).unwrap();
        for run in [&sweep["runs"][0], &sweep["runs"][1]] {
            let [folder, seed] = [&run["folder"], &run["values"]["seed"]].map(|text| text.as_str().unwrap());
            let right = Program::phold(PHOLD).run(&format!("--sequential --set seed={seed}")).result();
            assert_eq!(fs::read_to_string(out.join(folder).join("result.json")).unwrap(), right);
        }
    }
}

#[test]
fn a_result_is_added_up_with_the_threads_that_can_be_had() {
    if has_root() {
        assert_is_right(&User::new().start(LIMIT, "--workers 2").finish());
    }
}

#[test]
fn a_run_is_explained_with_the_threads_that_can_be_had() {
    if has_root() {
        let user = User::new();
        fs::copy("../../examples/torus.toml", user.home.path().join("torus.toml")).unwrap();
        for words in ["run torus.toml --sequential --out out", "explain out"] {
            let output = user.command(LIMIT).args(words.split(' ')).output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
    }
}

/// A heap for each of many threads would take up nearly all of any of these.
#[test]
fn many_threads_do_not_use_up_a_limit_on_addresses() {
    let out = TempDir::new().unwrap();
    for megabytes in (900..1500).step_by(50) {
        for words in ["run ../../examples/torus.toml --sequential --out", "explain"] {
            let mut command = Command::new("prlimit");
            command.args([&format!("--as={megabytes}000000"), env!("CARGO_BIN_EXE_warpsim")]);
            let output = command
                .args(words.split(' '))
                .arg(out.path())
                .env("RAYON_NUM_THREADS", "32")
                .output()
                .unwrap();
            assert!(output.status.success(), "{megabytes}: {}", String::from_utf8_lossy(&output.stderr));
        }
    }
}
