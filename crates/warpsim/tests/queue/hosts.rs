//! Sweeps and searches that deal their runs out to hosts.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

use crate::session::{Session, WARPSIM, Workdir, of_type};

/// A host starts in another folder, so it can't read the scenario's files. `before-N` prepares host N, or replaces it.
const SSH: &str = r#"#!/bin/sh
here=$PWD index=$1
shift
echo "Welcome to host $index"
echo $$ > pid-$index
if test -e before-$index; then . ./before-$index; fi
cd /
exec "$@"
"#;
const DESIGN: &str = r#"
topology = { kind = "graph", file = "ring.csv", endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "100ns" } }
router = { delay = "100ns", buffer = "32KiB" }
traffic = [{ kind = "uniform", messages = 40, size = "4KiB", load = 0.2 }]
"#;

/// Every host has one worker.
pub fn workdir(hosts: usize) -> Workdir {
    let workdir = Workdir::new();
    let list = String::from_iter((0..hosts).map(|host| format!("node{host}\n")));
    for (name, text) in
        [("ssh", SSH), ("hosts", &list), ("design.toml", DESIGN), ("ring.csv", "0,1\n1,2\n2,0\n")]
    {
        fs::write(workdir.path(name), text).unwrap();
    }
    workdir
}

pub fn command(workdir: &Workdir, words: &str) -> Command {
    let mut command = Command::new(WARPSIM);
    command.args(words.split_whitespace()).current_dir(workdir.path("")).env_remove("SLURM_JOB_ID");
    command
}

pub fn on_hosts(workdir: &Workdir, verb: &str, flags: &str) -> Command {
    let hosts = workdir.read("hosts").lines().count();
    let mut command =
        command(workdir, &format!("{verb} design.toml --json --out out --hosts hosts --workers {hosts}"));
    command.args(["--launch", "sh ssh {index}"]).args(flags.split_whitespace());
    command
}

pub fn start(workdir: &Workdir, verb: &str, flags: &str) -> Session {
    Session::start(on_hosts(workdir, verb, flags))
}

pub fn pause_file(workdir: &Workdir) -> String {
    workdir.hold_back();
    format!("-- --pause-file {}", workdir.path("pause_file").display())
}

pub fn signal_host(workdir: &Workdir, host: usize, signal: Signal) {
    let pid = workdir.read(&format!("pid-{host}")).trim().parse().unwrap();
    kill_process_group(Pid::from_raw(pid).unwrap(), signal).unwrap();
}

pub fn await_running(sweep: &mut Session, count: usize) {
    let started = |line: &Value| {
        line["running"].as_array().into_iter().flatten().filter(|run| run["started"] == true).count()
    };
    sweep.wait_for(|line| started(line) == count);
}

/// Holds `out` against one machine's sweep: its tables but for the timings, and each run's files.
pub fn assert_is_one_machines(workdir: &Workdir, flags: &str) {
    let local =
        command(workdir, &format!("sweep design.toml --workers 2 --out local {flags}")).output().unwrap();
    assert!(local.status.success());
    let cells = |folder: &str, table: &str| {
        let mut table = csv::Reader::from_path(workdir.path(folder).join(table)).unwrap();
        let (names, rows) = (table.headers().unwrap().clone(), table.records());
        let cells = rows.flat_map(|row| {
            Vec::from_iter(names.iter().zip(&row.unwrap()).map(|(name, cell)| format!("{name}={cell}")))
        });
        Vec::from_iter(
            cells.filter(|cell| !["wall_s", "cpu_s", "workers"].iter().any(|it| cell.starts_with(it))),
        )
    };
    for table in ["results.csv", "summary.csv"] {
        assert_eq!(cells("out", table), cells("local", table));
    }
    for run in fs::read_dir(workdir.path("local/runs")).unwrap().map(|run| run.unwrap().file_name()) {
        for file in
            ["job.json", "result.json", "summary.txt", "tables/links.parquet", "tables/latency.parquet"]
        {
            let read =
                |sweep: &str| fs::read(workdir.path(sweep).join("runs").join(&run).join(file)).unwrap();
            assert!(read("out") == read("local"), "{run:?}: {file}");
        }
    }
}

fn hosts_used(lines: &[Value]) -> BTreeSet<u64> {
    of_type(lines, "run_started").iter().map(|line| line["host"].as_u64().unwrap()).collect()
}

#[test]
fn hosts_give_one_machines_sweep_and_keep_nothing_of_it() {
    let (workdir, flags) = (workdir(3), "--vary traffic.0.load=0.1:0.4:0.1 --seeds 5");
    let (status, lines) = start(&workdir, "sweep", flags).finish();
    assert_eq!((status, of_type(&lines, "run_started").len()), (Some(0), 20));
    assert_is_one_machines(&workdir, flags);
    assert!(!workdir.path("out/dealt").exists());
    let (status, lines) = start(&workdir, "sweep", "--vary traffic.0.load=0.1:0.4:0.1 --seeds 6").finish();
    assert_eq!((status, of_type(&lines, "run_started").len()), (Some(0), 4));
}

#[test]
fn the_runs_of_a_killed_host_and_a_frozen_one_go_to_the_host_that_is_left() {
    let workdir = workdir(3);
    let mut sweep = start(&workdir, "sweep", &format!("--seeds 6 {}", pause_file(&workdir)));
    await_running(&mut sweep, 3);
    for (host, signal) in [(0, Signal::KILL), (1, Signal::STOP)] {
        fs::write(workdir.path(&format!("before-{host}")), "exit 255").unwrap();
        signal_host(&workdir, host, signal);
    }
    workdir.release();
    let (status, lines) = sweep.finish();
    assert_eq!((status, of_type(&lines, "run_ended").len()), (Some(0), 6));
    assert_is_one_machines(&workdir, "--seeds 6");
}

#[test]
fn a_sweeps_only_host_is_started_again_when_it_is_killed() {
    let workdir = workdir(1);
    let mut sweep = start(&workdir, "sweep", &format!("--seeds 2 {}", pause_file(&workdir)));
    await_running(&mut sweep, 1);
    signal_host(&workdir, 0, Signal::KILL);
    sweep.wait_for(|line| line["type"] == "run_started");
    workdir.release();
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 2");
}

#[test]
fn a_stopped_sweep_resumes_each_run_from_the_checkpoint_on_its_host() {
    let workdir = workdir(2);
    let flags = format!("--seeds 3 {}", pause_file(&workdir));
    let mut sweep = start(&workdir, "sweep", &flags);
    await_running(&mut sweep, 2);
    kill_process(Pid::from_child(&sweep.child), Signal::TERM).unwrap();
    assert_eq!(sweep.finish().0, Some(1));
    assert_eq!(workdir.read("out/results.csv").matches("unfinished").count(), 3);

    let mut sweep = start(&workdir, "sweep", &format!("{flags} --checkpoint-every 1h"));
    let resumed = |line: &Value| {
        line["running"].as_array().into_iter().flatten().filter(|run| run["committed_ps"] != 0).count()
    };
    sweep.wait_for(|line| resumed(line) == 2);
    workdir.release();
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 3");
}

#[test]
fn a_killed_sweep_keeps_its_finished_runs() {
    let workdir = workdir(2);
    let mut sweep = start(&workdir, "sweep", "--seeds 40");
    let finished = [(); 3].map(|()| sweep.wait_for(|line| line["type"] == "run_ended")["folder"].clone());
    drop(sweep);
    let (status, lines) = start(&workdir, "sweep", "--seeds 40").finish();
    assert_eq!(status, Some(0));
    assert!(of_type(&lines, "run_started").iter().all(|line| !finished.contains(&line["folder"])));
    assert_is_one_machines(&workdir, "--seeds 40");
}

/// The agents of a killed sweep keep their folders until their runs have taken checkpoints.
#[test]
fn a_sweep_waits_for_a_host_on_which_an_earlier_sweep_is_still_stopping() {
    let workdir = workdir(1);
    fs::create_dir_all(workdir.path("out/dealt/host-node0.0")).unwrap();
    let earlier = warpsim_cluster::lock(&workdir.path("out/dealt/host-node0.0"), true).unwrap();
    let mut command = on_hosts(&workdir, "sweep", "--seeds 2");
    command.stderr(Stdio::piped());
    let mut sweep = Session::start(command);
    let mut said = BufReader::new(sweep.child.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("waiting for host 0")));
    drop(earlier);
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 2");
}

#[test]
fn a_host_that_can_write_no_table_fails_no_run_while_another_is_sound() {
    let workdir = workdir(2);
    let limit = |host| fs::write(workdir.path(&format!("before-{host}")), "ulimit -f 2").unwrap();
    limit(0);
    let (status, lines) = start(&workdir, "sweep", "--seeds 8").finish();
    assert_eq!((status, hosts_used(&lines).len()), (Some(0), 2));
    assert_is_one_machines(&workdir, "--seeds 8");
    limit(1);
    assert_eq!(start(&workdir, "sweep", "--seeds 9").finish().0, Some(1));
    assert!(workdir.read("out/results.csv").lines().last().unwrap().contains("failed,"));
}

#[test]
fn runs_that_fail_on_the_only_host_that_answers_wait_for_one_that_is_away() {
    let workdir = workdir(2);
    fs::write(workdir.path("before-0"), "ulimit -f 2").unwrap();
    fs::write(workdir.path("before-1"), "exit 255").unwrap();
    let mut sweep = start(&workdir, "sweep", "--seeds 2");
    // The second run starts only once the first has failed.
    for _ in 0..2 {
        sweep.wait_for(|line| line["type"] == "run_started");
    }
    fs::remove_file(workdir.path("before-1")).unwrap();
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 2");
}

#[test]
fn a_bug_on_a_host_is_a_row_and_status_3() {
    let workdir = workdir(2);
    fs::write(workdir.path("design.toml"), include_str!("../../../../examples/protocol-bug.toml")).unwrap();
    let (status, lines) = start(&workdir, "sweep", "--seeds 1").finish();
    assert_eq!((status, &of_type(&lines, "run_ended")[0]["status"]), (Some(3), &"bug".into()));
}

/// What gives a host one.
fn another_build() -> String {
    let hash = env!("WARPSIM_SOURCE_HASH");
    let other = String::from_iter(hash.chars().rev());
    format!(
        "LC_ALL=C sed s/{hash}/{other}/g \"$1\" > other; chmod +x other; shift; set -- \"$here/other\" \"$@\""
    )
}

#[test]
fn a_sweep_that_never_gets_a_host_leaves_the_table_as_it_was_however_slow_the_logins() {
    let workdir = workdir(1);
    let first = "--seeds 2 --fidelity flow";
    assert_eq!(start(&workdir, "sweep", first).finish().0, Some(0));
    let files = || ["out/sweep.json", "out/results.csv", "out/ranking.json"].map(|file| workdir.read(file));
    let before = files();
    for (script, flags, status) in [
        (format!("sleep 6; {}", another_build()), "--seeds 3", 2),
        ("exit 127".into(), "--seeds 3", 1),
        (another_build(), "--seeds 1 --fidelity flow --refine 1", 2),
    ] {
        fs::write(workdir.path("before-0"), &script).unwrap();
        assert_eq!(start(&workdir, "sweep", flags).finish().0, Some(status));
        assert!(files() == before, "{flags}, with {script}");
    }
}

#[test]
fn a_sweep_says_why_it_has_no_host() {
    let workdir = workdir(1);
    let rebuild = another_build();
    let cases =
        [("echo No route to host >&2; exit 255", 1, "No route to host"), (&*rebuild, 2, "another build")];
    for (script, status, words) in cases {
        fs::write(workdir.path("before-0"), script).unwrap();
        let output = on_hosts(&workdir, "sweep", "--seeds 2").output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(status) && said.contains(words), "{}: {said}", output.status);
    }
}

#[test]
fn a_search_on_hosts_gives_one_machines_answer_though_one_is_lost() {
    let workdir = workdir(3);
    let mut search = start(&workdir, "saturate", "--messages 100");
    search.wait_for(|line| line["type"] == "probe");
    signal_host(&workdir, 0, Signal::KILL);
    assert_eq!(search.finish().0, Some(0));
    let mut local = command(&workdir, "saturate design.toml --messages 100 --workers 1 --out local");
    assert!(local.output().unwrap().status.success());
    assert!(workdir.read("local/saturation.json").contains("stopped_at_ps"));
    assert_eq!(workdir.read("out/saturation.json"), workdir.read("local/saturation.json"));
    let runs = fs::read_dir(workdir.path("out/runs")).unwrap();
    assert!(runs.flatten().all(|run| !run.path().join("hosts").exists()), "a run was made here");
}
