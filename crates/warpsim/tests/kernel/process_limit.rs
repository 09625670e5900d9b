//! The real limit on processes. It counts all of a user's, so each run here has a user of its own.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, geteuid, kill_process};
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
    /// Other programs of this user, which end when they are dropped.
    others: Vec<Child>,
}

impl User {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        fs::set_permissions(home.path(), Permissions::from_mode(0o777)).unwrap();
        // A copy that this process wrote would be busy for as long as any child that it forked meanwhile had it open.
        let mut copy = Command::new("install");
        copy.args([env!("CARGO_BIN_EXE_warpsim"), "../../scenarios/phold-remote.toml"]).arg(home.path());
        assert!(copy.status().unwrap().success());
        Self {
            id: 2_000_000 + (warpsim_transport::random() % 1_000_000_000) as u32,
            home,
            others: Vec::new(),
        }
    }

    fn use_places_up(&mut self, count: usize) {
        let start = |_| Command::new("cat").uid(self.id).stdin(Stdio::piped()).spawn().unwrap();
        self.others.extend((0..count).map(start));
    }

    fn free_places(&mut self) {
        self.others.drain(..).for_each(|mut other| _ = other.wait().unwrap());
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

/// Each number of free places runs out at another step: the first threads, the host's, or the workers.
#[test]
fn a_shortage_of_over_a_minute_is_waited_out() {
    let outlast = |flags, free| {
        crate::deadline::arm();
        let mut user = User::new();
        user.use_places_up(LIMIT - free);
        let run = user.start(LIMIT, flags);
        sleep(Duration::from_secs(75));
        user.free_places();
        let run = run.finish();
        assert_is_right(&run);
        assert!(run.stderr.contains("waiting"), "{flags} with {free}: {}", run.stderr);
    };
    let (lone, launched) = ("--workers 12", "--hosts 1 --workers 12");
    let cases = [("--sequential", 1), (lone, 1), (lone, 18), (launched, 1), (launched, 12), (launched, 28)];
    thread::scope(|scope| {
        for (flags, free) in cases.into_iter().filter(|_| has_root()) {
            scope.spawn(move || outlast(flags, free));
        }
    });
}

#[test]
fn a_limit_that_can_never_be_enough_is_bad_input() {
    let (lone, launched) = ("--workers 30", "--hosts 1 --workers 30");
    let cases = [
        ("--sequential", 1),
        ("--check-handlers", 4),
        (lone, 3),
        (lone, 25),
        (launched, 3),
        (launched, 12),
        (launched, 13),
        (launched, 32),
    ];
    thread::scope(|scope| {
        for (flags, limit) in cases.into_iter().filter(|_| has_root()) {
            scope.spawn(move || {
                let run = User::new().start(limit, flags).finish();
                assert_eq!(run.status, Some(2), "{flags} under {limit}: {}", run.stderr);
                assert!(run.stderr.contains("ulimit"), "{}", run.stderr);
            });
        }
    });
}

#[test]
fn a_result_is_added_up_with_the_threads_that_can_be_had() {
    if has_root() {
        assert_is_right(&User::new().start(LIMIT, "--workers 2").finish());
    }
}

/// Each run would get some of the processes that it needs, and wait for the rest.
#[test]
fn a_sweep_has_as_many_runs_side_by_side_as_there_are_processes_for() {
    thread::scope(|scope| {
        for limit in [40, 50, 60].into_iter().filter(|_| has_root()) {
            scope.spawn(move || {
                crate::deadline::arm();
                let user = User::new();
                let sweep = user.call("sweep", limit, "--seeds 6 --workers 12 --workers-per-run 2").finish();
                assert_eq!(sweep.status, Some(0), "under {limit}: {}", sweep.stderr);
            });
        }
    });
}

/// One that began beside others counts more places than it needs, even if they have all given way since.
#[test]
fn a_sweep_fails_a_run_for_want_of_processes_only_once_it_has_been_started_alone() {
    if has_root() {
        let user = User::new();
        let mut sweep = user.call("sweep", 20, "--seeds 2 --workers 16 --workers-per-run 8");
        let mut started = Vec::new();
        let end = sweep.lines().find(|line| {
            started.extend((line["type"] == "run_started").then(|| line["folder"].clone()));
            line["type"] == "run_ended"
        });
        kill_process(Pid::from_child(&sweep.child), Signal::KILL).unwrap();
        sweep.child.wait().unwrap();
        let end = end.unwrap();
        assert_eq!(end["status"], "failed");
        assert!(started.iter().filter(|&folder| *folder == end["folder"]).count() > 1, "{started:?}");
    }
}

#[test]
fn a_sweep_waits_out_a_shortage() {
    if has_root() {
        let mut user = User::new();
        user.use_places_up(LIMIT - 2);
        let mut sweep = user.call("sweep", LIMIT, "--seeds 2 --workers 1");
        sweep.child.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        user.free_places();
        let sweep = sweep.finish();
        assert_eq!(sweep.status, Some(0), "{}", sweep.stderr);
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

#[test]
fn a_signal_ends_the_wait_for_threads() {
    if has_root() {
        let mut user = User::new();
        user.use_places_up(LIMIT - 1);
        let mut run = user.start(LIMIT, "--workers 2");
        run.child.stderr.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        kill_process(Pid::from_child(&run.child), Signal::TERM).unwrap();
        run.wait_for("preempted");
        assert_eq!(run.finish().status, Some(1));
        user.free_places();
    }
}

/// Reads standard error until the words come.
fn await_complaint(run: &mut Running, words: &str) {
    let mut lines = BufReader::new(run.child.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(words)), "it has ended without saying {words}");
}

/// The limit has room for either run, but not beside the threads that the other keeps while it waits. It has `more`
/// than the workers take, and `free` places until both runs wait for theirs.
fn start_two_that_fit_only_one_at_a_time(flags: &str, more: usize, free: usize) {
    const WORKERS: usize = 28;
    let limit = WORKERS + (thread::available_parallelism().unwrap().get() + 2).min(WORKERS) + more;
    let mut user = User::new();
    user.use_places_up(limit - free);
    let runs = [(); 2].map(|()| {
        let mut run = user.start(limit, &format!("{flags} --workers {WORKERS}"));
        await_complaint(&mut run, "to be able to start workers");
        run
    });
    user.free_places();
    let freed = Instant::now();
    let finish = |run: Running| {
        let run = run.finish();
        // Each round of giving way takes up to 20 s, and the two may collide again.
        assert!(freed.elapsed() < Duration::from_secs(120), "they have not both finished in time");
        assert_is_right(&run)
    };
    // One that has ended keeps its place until it is waited for.
    thread::scope(|scope| runs.into_iter().for_each(|run| _ = scope.spawn(move || finish(run))));
}

#[test]
fn two_runs_that_fit_only_one_at_a_time_do_not_wait_for_each_other() {
    if has_root() {
        start_two_that_fit_only_one_at_a_time("", 15, 28);
    }
}

#[test]
fn nor_do_two_launchers() {
    if has_root() {
        start_two_that_fit_only_one_at_a_time("--hosts 1", 30, 46);
    }
}

/// With more workers than cores, helpers fork them. One that was not waited for kept its place.
#[test]
fn a_failed_start_of_workers_leaves_no_child_behind() {
    if has_root() {
        let workers = thread::available_parallelism().unwrap().get().max(28) + 1;
        let (mut user, limit) = (User::new(), 2 * workers + 28);
        user.use_places_up(limit - 28);
        let mut run = user.start(limit, &format!("--workers {workers}"));
        await_complaint(&mut run, "to be able to start workers");
        kill_process(Pid::from_child(&run.child), Signal::STOP).unwrap();
        let parent = format!("\nPPid:\t{}\n", run.child.id());
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let statuses = processes.filter_map(|process| fs::read_to_string(process.path().join("status")).ok());
        let children = statuses.filter(|status| status.contains(&parent)).count();
        run.child.kill().unwrap();
        run.finish();
        user.free_places();
        assert_eq!(children, 0);
    }
}

/// Starts a run that has room for its first threads but not for its workers, and waits until it has started afresh.
fn start_and_await_giving_way(user: &mut User, flags: &str) -> Running {
    user.use_places_up(LIMIT - 28);
    let mut run = user.start(LIMIT, &format!("{flags} --workers 24"));
    await_complaint(&mut run, "given up");
    let environment = format!("/proc/{}/environ", run.child.id());
    while !String::from_utf8_lossy(&fs::read(&environment).unwrap_or_default()).contains("HANDOVER") {
        sleep(Duration::from_millis(10));
    }
    run
}

#[test]
fn a_run_that_has_given_way_keeps_its_scenario_its_name_and_its_clock() {
    if has_root() {
        let mut user = User::new();
        let scenario = user.home.path().join("phold-remote.toml");
        let run = start_and_await_giving_way(&mut user, "");
        fs::write(scenario, "not a scenario").unwrap();
        while fs::read_to_string(format!("/proc/{}/comm", run.child.id())).unwrap() != "warpsim\n" {
            sleep(Duration::from_millis(10));
        }
        user.free_places();
        let run = run.finish();
        assert_is_right(&run);
        assert!(run.json("run.json")["wall_s"].as_f64().unwrap() > 12.0);
    }
}

#[test]
fn and_its_folder() {
    if has_root() {
        let mut user = User::new();
        let run = start_and_await_giving_way(&mut user, "");
        let mut second = user.command(10 * LIMIT);
        second.args(["run", "phold-remote.toml", "--workers", "1", "--out"]).arg(run.out.path());
        let second =
            second.args(PHOLD.split(' ').map(|value| format!("--set=phold.{value}"))).output().unwrap();
        user.free_places();
        assert_is_right(&run.finish());
        assert!(String::from_utf8_lossy(&second.stderr).contains("another warpsim"), "{second:?}");
    }
}

/// Each keeps four places while its run waits, and the limit has room for one such run.
#[test]
fn of_sweeps_that_leave_no_room_for_any_run_one_leaves() {
    if has_root() {
        let mut user = User::new();
        let mut sweeps =
            [(); 3].map(|()| user.call("sweep", 24, "--seeds 2 --workers 4 --workers-per-run 4"));
        while sweeps.iter_mut().all(|sweep| sweep.child.try_wait().unwrap().is_none()) {
            sleep(Duration::from_millis(100));
        }
        sweeps.iter_mut().for_each(|sweep| _ = sweep.child.kill().and_then(|()| sweep.child.wait()));
        user.free_places();
    }
}

#[test]
fn a_signal_ends_a_run_as_it_gives_way() {
    thread::scope(|scope| {
        for flags in ["", "--hosts 1"].into_iter().filter(|_| has_root()) {
            scope.spawn(move || {
                crate::deadline::arm();
                let mut user = User::new();
                let mut run = start_and_await_giving_way(&mut user, flags);
                kill_process(Pid::from_child(&run.child), Signal::TERM).unwrap();
                run.wait_for("preempted");
                assert_eq!(run.finish().status, Some(1));
                user.free_places();
            });
        }
    });
}

/// Each keeps its one place. The limit has room for a run's first ten threads only if it is alone.
#[test]
fn of_runs_whose_last_places_leave_no_room_for_any_the_youngest_leaves() {
    if has_root() {
        let mut user = User::new();
        user.use_places_up(2);
        let [mut older, younger] = [(); 2].map(|()| {
            let mut run = user.start(11, "--workers 1");
            await_complaint(&mut run, "waiting");
            run
        });
        let younger = younger.finish();
        assert_eq!(older.child.try_wait().unwrap(), None);
        older.child.kill().unwrap();
        older.finish();
        user.free_places();
        assert_eq!(younger.status, Some(1));
        assert!(younger.stderr.contains("so many runs wait"), "{}", younger.stderr);
    }
}
