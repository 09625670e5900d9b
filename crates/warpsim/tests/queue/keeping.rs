//! No work that a study has done is lost or computed again, wherever it is and however the study goes on.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::hosts::{self, assert_is_one_machines, await_running, workdir};
use crate::joining::{
    PAUSE, assert_goes_on_elsewhere, await_copy, command, committed, files_in, join, join_held_at_the_start,
    listen, shell, shelved, signal,
};
use crate::session::{Session, WARPSIM, Workdir, eventually, of_type};

const SOON: &str = "--seeds 1 --checkpoint-every 200ms";
const AMONG_MACHINES: &str = "--seeds 1 --checkpoint-every 200ms --checkpoint-traffic 1B";
const SERVICE: &str = r#"
topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 4 }
servers = { machine = "dgx-h100", endpoints = 2 }
links = { bandwidth = "400Gbps", latency = { endpoint = "50ns" } }
router = { delay = "300ns", buffer = "8MiB" }
transport = { mtu = "1MiB", retransmit_after = "1s" }
output = { sample_every = "100ms" }
[[traffic]]
kind = "inference"
preset = "llama3-70b"
parallel = { tensor = 2 }
prefill = { count = 2 }
decode = { first = 2, count = 2 }
requests = 16
rate = 4
prompt = 16
output = 2
"#;

fn terminate(process: &Session) {
    kill_process(Pid::from_child(&process.child), Signal::TERM).unwrap();
}

fn await_pause(sweep: &mut Session) {
    sweep.wait_for(|line| committed(line) >= PAUSE);
}

fn sweep_here(workdir: &Workdir, flags: &str) -> Session {
    Session::start(command(workdir, &format!("sweep design.toml --json --out out --workers 1 {flags}")))
}

/// The flags that hold a run back as soon as it has begun.
fn held_at_the_start(workdir: &Workdir) -> String {
    fs::write(workdir.path("at_the_start"), "1ns").unwrap();
    format!("-- --pause-file {}", workdir.path("at_the_start").display())
}

#[test]
fn a_run_that_was_dealt_goes_on_on_the_sweeps_own_machine() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", SOON);
    let machine = join(&workdir, &address, "a");
    await_pause(&mut sweep);
    terminate(&sweep);
    assert_eq!(sweep.finish().0, Some(1));
    drop(machine);
    assert_goes_on_elsewhere(
        &workdir,
        sweep_here(&workdir, &format!("{SOON} {}", held_at_the_start(&workdir))),
    );
}

#[test]
fn a_run_that_began_on_the_sweeps_own_machine_goes_on_when_it_is_dealt() {
    let workdir = workdir(0);
    let mut sweep = sweep_here(&workdir, &format!("{SOON} {}", hosts::pause_file(&workdir)));
    await_pause(&mut sweep);
    drop(sweep);
    let (sweep, address) = listen(&workdir, "127.0.0.1:0", SOON);
    let _machine = join_held_at_the_start(&workdir, &address, "a");
    assert_goes_on_elsewhere(&workdir, sweep);
}

#[test]
fn a_row_that_changes_in_the_sweeps_copy_is_sent_again() {
    let workdir = workdir(0);
    fs::write(workdir.path("design.toml"), workdir.read("design.toml") + r#"output.records = ["messages"]"#)
        .unwrap();
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", SOON);
    let first = join(&workdir, &address, "a");
    await_copy(&workdir, &mut sweep, "out/dealt/shelf");
    let file = shelved(&workdir, "out/dealt/shelf", "rows").remove(0);
    let sound = fs::read(&file).unwrap();
    fs::write(&file, Vec::from_iter(sound.iter().map(|byte| !byte))).unwrap();
    await_copy(&workdir, &mut sweep, "out/dealt/shelf");
    assert!(fs::read(&file).unwrap() == sound);
    signal(&first, Signal::KILL);
    let _second = join_held_at_the_start(&workdir, &address, "b");
    assert_goes_on_elsewhere(&workdir, sweep);
}

#[test]
fn a_machine_that_is_told_to_end_while_its_sweep_is_away_waits_to_hand_over() {
    let (workdir, flags) = (workdir(0), "--seeds 1 --checkpoint-every 1h");
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let first = join(&workdir, &address, "a");
    sweep.wait_for(|line| line["running"][0]["time_ps"].as_u64() >= Some(PAUSE));
    drop(sweep);
    terminate(&first);
    // Its run has stopped.
    let children = format!("/proc/{}/task", first.child.id());
    eventually(|| files_in(&workdir, &children, "children").concat().is_empty());
    let sweep = listen(&workdir, &address, flags).0;
    assert_eq!(first.finish().0, Some(0));
    drop(sweep);
    let sweep = listen(&workdir, &address, flags).0;
    let _second = join_held_at_the_start(&workdir, &address, "b");
    assert_goes_on_elsewhere(&workdir, sweep);
}

/// Leaves the only run waiting, with its copy on a keeper that is busy with another. Returns the sweep and that keeper.
fn strand_a_run(workdir: &Workdir) -> (Session, Session, Value) {
    workdir.hold_back();
    let (mut sweep, address) = listen(workdir, "127.0.0.1:0", &AMONG_MACHINES.replace("seeds 1", "seeds 2"));
    let keeper = join(workdir, &address, "a");
    sweep.wait_for(|line| line["type"] == "run_started");
    let doomed = join(workdir, &address, "b");
    let stranded = sweep.wait_for(|line| line["type"] == "run_started")["folder"].clone();
    sweep.wait_for(|line| commit_of(line, &stranded) >= PAUSE);
    await_copy(workdir, &mut sweep, "a/warpsim-machine-0/shelf");
    signal(&doomed, Signal::KILL);
    sweep.wait_for(|line| line["machines"] == 1);
    (sweep, keeper, stranded)
}

fn commit_of(line: &Value, folder: &Value) -> u64 {
    let run = line["running"].as_array().into_iter().flatten().find(|run| run["folder"] == *folder);
    run.and_then(|run| run["committed_ps"].as_u64()).unwrap_or(0)
}

fn assert_goes_on_on_new_machines(workdir: &Workdir, run: &Value) {
    let (mut sweep, address) = listen(workdir, "127.0.0.1:0", "--seeds 2");
    let _new = ["c", "d"].map(|name| join_held_at_the_start(workdir, &address, name));
    assert!(commit_of(&sweep.wait_for(|line| commit_of(line, run) > 0), run) >= PAUSE, "it began again");
}

#[test]
fn a_sweep_that_is_stopped_calls_in_the_copy_of_a_waiting_run() {
    let workdir = workdir(0);
    let (sweep, keeper, run) = strand_a_run(&workdir);
    terminate(&sweep);
    assert_eq!(sweep.finish().0, Some(1));
    drop(keeper);
    assert_goes_on_on_new_machines(&workdir, &run);
}

#[test]
fn a_keeper_that_is_told_to_end_hands_over_the_copy_of_a_waiting_run() {
    let workdir = workdir(0);
    let (sweep, keeper, run) = strand_a_run(&workdir);
    terminate(&keeper);
    assert_eq!(keeper.finish().0, Some(0));
    drop(sweep);
    assert_goes_on_on_new_machines(&workdir, &run);
}

#[test]
fn a_host_keeps_its_checkpoints_when_its_line_of_the_hosts_file_changes() {
    let (workdir, flags) = (workdir(1), "--seeds 1 --checkpoint-every 1h");
    let mut sweep = hosts::start(&workdir, "sweep", &format!("{flags} {}", hosts::pause_file(&workdir)));
    sweep.wait_for(|line| line["running"][0]["time_ps"].as_u64() >= Some(PAUSE));
    terminate(&sweep);
    assert_eq!(sweep.finish().0, Some(1));
    fs::remove_dir_all(workdir.path("out/dealt/shelf")).unwrap();
    fs::write(workdir.path("hosts"), "new\nnode0\n").unwrap();
    let mut sweep = hosts::start(&workdir, "sweep", &format!("{flags} {}", held_at_the_start(&workdir)));
    assert_eq!(sweep.wait_for(|line| line["type"] == "run_started")["host"], 1);
    assert!(committed(&sweep.wait_for(|line| committed(line) > 0)) >= PAUSE, "it began again");
}

/// A machine finishes the only run while its sweep is dead. Returns the sweep's address, the machine, and the run's `run.json`.
fn finish_while_the_sweep_is_dead(workdir: &Workdir) -> (String, Session, Vec<Vec<u8>>) {
    workdir.hold_back();
    let (mut sweep, address) = listen(workdir, "127.0.0.1:0", "--seeds 1");
    let machine = join(workdir, &address, "a");
    await_running(&mut sweep, 1);
    drop(sweep);
    workdir.release();
    eventually(|| !files_in(workdir, "a/warpsim-machine-0", "result.json").is_empty());
    (address, machine, files_in(workdir, "a/warpsim-machine-0", "run.json"))
}

#[test]
fn a_search_leaves_the_run_that_a_machine_keeps_for_a_sweep() {
    let workdir = workdir(0);
    let (address, machine, timings) = finish_while_the_sweep_is_dead(&workdir);
    let mut search = command(&workdir, &format!("saturate design.toml --messages 16 --listen {address}"));
    assert!(search.output().unwrap().status.success());
    assert_eq!(machine.finish().0, Some(0));
    let _machine = join(&workdir, &address, "a");
    assert_eq!(listen(&workdir, &address, "--seeds 1").0.finish().0, Some(0));
    assert_eq!(files_in(&workdir, "out/runs", "run.json"), timings);
}

#[test]
fn a_run_whose_folder_on_a_machine_is_damaged_is_made_again_there() {
    for name in ["log.txt", "job.json", "result.json"] {
        let workdir = workdir(1);
        let mut sweep =
            hosts::start(&workdir, "sweep", &format!("--seeds 1 {}", hosts::pause_file(&workdir)));
        await_running(&mut sweep, 1);
        terminate(&sweep);
        assert_eq!(sweep.finish().0, Some(1));
        let damage = format!("for run in out/dealt/*/*/hosts; do echo '?' > $run/../{name}; done");
        assert!(shell(&workdir, &damage).status().unwrap().success());
        assert_eq!(hosts::start(&workdir, "sweep", "--seeds 1").finish().0, Some(0), "{name}");
        assert_is_one_machines(&workdir, "--seeds 1");
    }
}

#[test]
fn a_search_for_a_rate_deals_no_run_that_it_has_finished() {
    let workdir = workdir(1);
    fs::write(workdir.path("design.toml"), SERVICE).unwrap();
    let search = || hosts::start(&workdir, "saturate", "--messages 16").finish().0;
    assert_eq!(search(), Some(0));
    // From now on a run that is dealt fails.
    fs::write(workdir.path("before-0"), "exit 1").unwrap();
    assert_eq!(search(), Some(0));
}

#[test]
fn adding_seeds_repeats_no_run_of_a_scenario_that_names_no_seed() {
    let (workdir, loads) = (workdir(0), "--vary traffic.0.load=0.1,0.2");
    for (flags, new) in [("", 2), ("--seeds 2", 2), ("--vary seed=2,1,0", 2), ("", 0)] {
        let (status, lines) = sweep_here(&workdir, &format!("{loads} {flags}")).finish();
        assert_eq!((status, of_type(&lines, "run_started").len()), (Some(0), new), "{flags}");
    }
}

#[test]
fn a_finished_sweep_lets_a_waiting_machine_go_and_that_leaves_the_folder_it_was_given() {
    let workdir = workdir(0);
    fs::create_dir(workdir.path("a")).unwrap();
    fs::set_permissions(workdir.path("a"), fs::Permissions::from_mode(0o1777)).unwrap();
    let (sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let machine = join(&workdir, &address, "a");
    assert_eq!([sweep.finish().0, machine.finish().0], [Some(0); 2]);
    assert_eq!(fs::metadata(workdir.path("a")).unwrap().permissions().mode() & 0o7777, 0o1777);
    let mut late = join(&workdir, &address, "b/below");
    // A crowded machine may be too slow for the first.
    eventually(|| {
        assert_eq!(listen(&workdir, &address, "--seeds 1").0.finish().0, Some(0));
        late.child.try_wait().unwrap().is_some()
    });
    assert!(late.finish().0 == Some(0) && !workdir.path("b").exists());
}

#[test]
fn a_sweep_with_more_cores_than_open_files_makes_fewer_runs_at_a_time() {
    let workdir = workdir(0);
    let line = format!(
        "ulimit -n 40; exec {WARPSIM} sweep design.toml --json --out out --seeds 48 --listen 127.0.0.1:0"
    );
    let mut sweep = Session::start(shell(&workdir, &line));
    let address = sweep.wait_for(|line| line["type"] == "listening")["address"].as_str().unwrap().to_owned();
    let _machine =
        Session::start(command(&workdir, &format!("join {address} --workers 48 --total-memory 64GiB")));
    assert_eq!(sweep.finish().0, Some(0));
}

#[test]
fn a_sweep_with_no_machine_ends_once_another_process_has_made_its_runs() {
    let workdir = workdir(0);
    let (mut sweep, _) = listen(&workdir, "127.0.0.1:0", "--seeds 2");
    sweep.wait_for(|line| line["type"] == "progress");
    assert_eq!([sweep_here(&workdir, "--seeds 2").finish().0, sweep.finish().0], [Some(0); 2]);
}

#[test]
fn a_sequential_run_that_is_handed_over_goes_on_elsewhere() {
    let (workdir, flags) = (workdir(0), "--seeds 1 --set traffic.0.messages=100000000 -- --sequential");
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let join = |name| Session::start(command(&workdir, &format!("join {address} --workers 1 --out {name}")));
    let first = join("a");
    sweep.wait_for(|line| line["running"][0]["time_ps"].as_u64() > Some(0));
    terminate(&first);
    assert_eq!(first.finish().0, Some(0));
    let _second = join("b");
    sweep.wait_for(|line| line["type"] == "run_started");
    // Such a run commits nothing by itself.
    let line = sweep.wait_for(|line| line["running"][0]["time_ps"].as_u64() > Some(0));
    assert!(committed(&line) > 0, "it began again");
}
