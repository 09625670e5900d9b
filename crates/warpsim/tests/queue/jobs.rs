//! Runs and sweeps as Slurm jobs.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::session::{SCENARIO, WARPSIM, Workdir, eventually, of_type};
use crate::slurm::Slurm;

const HELD_BACK: &str = "--checkpoint-every 1h --pause-file pause_file";

/// Waits for a line after the first `seen`, and returns it.
fn wait_for(slurm: &Slurm, seen: usize, test: impl Fn(&Value) -> bool) -> Value {
    let find = || slurm.lines().into_iter().skip(seen).find(&test);
    eventually(|| find().is_some());
    find().unwrap()
}

fn wait_for_hosts(slurm: &Slurm, seen: usize, hosts: usize) -> Value {
    wait_for(slurm, seen, |line| {
        line["type"] == "started" && line["hosts"].as_array().unwrap().len() == hosts
    })
}

fn pid_of(process: &Value) -> Pid {
    Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap()
}

/// Stops the job by `command`, and checks that it commits, and goes on from there when it is back.
fn stop_and_resume(slurm: &Slurm, job: &str, hosts: usize, command: &str) {
    let seen = slurm.lines().len();
    slurm.must_run(command);
    let saved = wait_for(slurm, seen, |line| line["type"] == "preempted")["time_ps"].clone();
    assert!(saved.is_u64(), "{command} brought no commit");
    Workdir::assert_commit_matches_sequential(&wait_for(slurm, seen, |line| {
        line["type"] == "commit" && line["time_ps"] == saved
    }));
    let seen = slurm.lines().iter().rposition(|line| line["type"] == "preempted").unwrap();
    slurm.restart_when_requeued(job);
    assert!(wait_for(slurm, seen, |line| line["type"] == "resumed")["time_ps"].as_u64() >= saved.as_u64());
    wait_for_hosts(slurm, seen, hosts);
}

fn assert_completes(slurm: &Slurm, job: &str) {
    slurm.workdir.release();
    assert_eq!(slurm.outcome(job), "COMPLETED");
    assert_eq!(slurm.workdir.read("out/result.json"), Workdir::reference(""));
    let lines = slurm.lines();
    assert!(of_type(&lines, "commit").is_sorted_by_key(|commit| commit["time_ps"].as_u64()));
    assert!(of_type(&lines, "recomputing").is_empty());
}

#[test]
fn a_run_uses_the_cores_of_its_nodes_and_outlives_hosts_and_a_node() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit(
        "--nodes=4 --nodelist=n[1-4] --no-kill",
        "run",
        "--checkpoint-every 500ms --pause-file pause_file",
    );
    let started = wait_for_hosts(&slurm, 0, 4);
    let workers =
        started["workers"].as_array().unwrap().iter().map(|worker| worker["host"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(workers), [0, 0, 1, 1, 2, 2, 2, 3, 3]);
    let command = fs::read_to_string(format!("/proc/{}/cmdline", started["hosts"][1]["pid"])).unwrap();
    assert!(command.ends_with("\0host\0-\0--hosts\0-\0--index\x001\0"), "{command:?}");

    // SIGTERM for one host is a failure of that host, and no reason for the run to stop.
    let mut roster = started;
    for signal in [Signal::KILL, Signal::TERM] {
        let (seen, victim) = (slurm.lines().len(), roster["hosts"][1].clone());
        kill_process(pid_of(&victim), signal).unwrap();
        roster = wait_for(&slurm, seen, |line| {
            line["type"] == "started" && line["hosts"][3].is_object() && line["hosts"][1] != victim
        });
    }

    let seen = slurm.lines().len();
    slurm.must_run("scontrol update NodeName=n3 State=DOWN Reason=test");
    _ = kill_process(pid_of(&roster["hosts"][2]), Signal::KILL);
    wait_for_hosts(&slurm, seen, 3);
    Workdir::assert_commit_matches_sequential(&wait_for(&slurm, slurm.lines().len(), |line| {
        line["type"] == "commit"
    }));
    assert_completes(&slurm, &job);
}

#[test]
fn without_no_kill_a_job_that_loses_a_node_is_requeued_and_resumes() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=3", "run", "--checkpoint-every 500ms --pause-file pause_file");
    let committed = wait_for(&slurm, 0, |line| line["type"] == "commit")["time_ps"].as_u64();
    let nodes = slurm.output_of(&format!("squeue -h -j {job} -o %N"));
    let nodes = slurm.output_of(&format!("scontrol show hostnames {nodes}"));
    let lost = nodes.lines().next_back().unwrap();
    slurm.must_run(&format!("scontrol update NodeName={lost} State=DOWN Reason=test"));
    slurm.restart_when_requeued(&job);
    let resumed = wait_for(&slurm, slurm.lines().len(), |line| line["type"] == "resumed");
    assert!(resumed["time_ps"].as_u64() >= committed);
    assert_completes(&slurm, &job);
}

#[test]
fn with_no_kill_a_job_that_loses_the_node_of_its_script_is_requeued() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=3 --no-kill", "run", "--checkpoint-every 500ms --pause-file pause_file");
    let started = wait_for_hosts(&slurm, 0, 3);
    let committed = wait_for(&slurm, 0, |line| line["type"] == "commit")["time_ps"].as_u64();
    let first = slurm.output_of(&format!("squeue -h -j {job} -o %B"));
    // A machine that dies closes no connection, and tells nobody of its processes' ends.
    let frozen = slurm.freeze_node(&job, &first);
    kill_process(pid_of(&started["hosts"][0]), Signal::KILL).unwrap();
    slurm.must_run(&format!("scontrol update NodeName={first} State=DOWN Reason=test"));
    eventually(|| slurm.output_of(&format!("squeue -h -j {job} -o %T")) != "RUNNING");
    frozen.into_iter().for_each(|process| _ = kill_process(process, Signal::KILL));
    let seen = slurm.lines().len();
    slurm.restart_when_requeued(&job);
    assert!(wait_for(&slurm, seen, |line| line["type"] == "resumed")["time_ps"].as_u64() >= committed);
    assert_completes(&slurm, &job);
    assert!(slurm.output_of(&format!("scontrol show job {job}")).contains("Restarts=1 "));
}

/// Expected to fail: Slurm kills the script and all its steps at once, and takes that for the job's end.
#[test]
#[should_panic(expected = "it has not been requeued")]
fn with_no_kill_a_job_is_requeued_if_the_live_node_of_its_script_is_set_down() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=3 --no-kill", "run", HELD_BACK);
    wait_for_hosts(&slurm, 0, 3);
    let first = slurm.output_of(&format!("squeue -h -j {job} -o %B"));
    slurm.must_run(&format!("scontrol update NodeName={first} State=DOWN Reason=test"));
    let state = || slurm.output_of(&format!("squeue -h -j {job} -o %T"));
    eventually(|| !["RUNNING", "COMPLETING"].contains(&&*state()));
    assert!(state() == "PENDING", "it has not been requeued");
}

#[test]
fn a_preempted_job_commits_and_resumes_on_other_nodes() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=3", "run", HELD_BACK);
    wait_for_hosts(&slurm, 0, 3);
    let nodes = || {
        slurm.output_of(&format!(
            "scontrol show hostnames {}",
            slurm.output_of(&format!("squeue -h -j {job} -o %N"))
        ))
    };
    let taken = nodes().lines().take(2).collect::<Vec<_>>().join(",");
    let urgent =
        format!("sbatch --partition=high --exclusive --nodes=2 --nodelist={taken} --wrap='sleep 1000'");
    stop_and_resume(&slurm, &job, 3, &urgent);
    assert!(nodes().lines().all(|node| !taken.contains(node)));
    assert_completes(&slurm, &job);
}

#[test]
fn a_job_whose_time_is_nearly_up_commits_and_requeues_itself_whoever_gets_the_signal() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=3", "run", HELD_BACK);
    wait_for_hosts(&slurm, 0, 3);
    for whom in ["--batch", "", "--full"] {
        stop_and_resume(&slurm, &job, 3, &format!("scancel --signal=USR1 {whom} {job}"));
    }
    assert_completes(&slurm, &job);
}

#[test]
fn a_job_on_one_node_keeps_its_workers_for_the_last_commit_and_stays_cancelled() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=1 --nodelist=n3", "run", HELD_BACK);
    assert_eq!(wait_for_hosts(&slurm, 0, 1)["workers"].as_array().unwrap().len(), 3);
    // Only then is every worker past its first moments, in which a signal would end it.
    wait_for(&slurm, 0, |line| line["type"] == "progress");
    slurm.must_run(&format!("scancel {job}"));
    assert_eq!(slurm.outcome(&job), "CANCELLED");
    let lines = slurm.lines();
    assert_eq!(of_type(&lines, "started").len(), 1);
    Workdir::assert_commit_matches_sequential(of_type(&lines, "commit")[0]);
}

#[test]
fn the_tasks_of_an_array_share_a_sweep_and_leave_its_whole_table() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let flags = format!("--vary seed=1,2,3,4 --vary routing.kind=minimal,ugal --workers 2 -- {HELD_BACK}");
    let job = slurm.submit("--nodes=1 --array=0-2", "sweep", &flags);
    let starts = || of_type(&slurm.lines(), "run_started").len();
    eventually(|| starts() == 6);
    // This task has the array's own number, and must requeue none but itself.
    slurm.must_run(&format!("scancel --signal=USR1 --batch {job}_2"));
    slurm.restart_when_requeued(&format!("{job}_2"));
    eventually(|| starts() == 8);

    slurm.workdir.release();
    assert!(slurm.outcome(&job).lines().eq(["COMPLETED"; 3]));
    assert_eq!(starts(), 8 + 2, "only the two runs that were stopped may start twice");
    assert_eq!(slurm.workdir.read("out/results.csv").matches(",done,").count(), 8);
    slurm.workdir.assert_runs_match_sequential(8);
}

#[test]
fn a_job_that_has_inherited_another_steps_number_uses_all_its_nodes() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=2 --export=ALL,SLURM_STEP_ID=0", "run", HELD_BACK);
    wait_for(&slurm, 0, |line| line["type"] == "started");
    assert!(slurm.workdir.path("out/launcher").exists(), "it keeps to one node");
    wait_for_hosts(&slurm, 0, 2);
    assert_completes(&slurm, &job);
}

#[test]
fn a_job_that_has_inherited_another_kind_of_memory_limit_starts_its_hosts() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job = slurm.submit("--nodes=2 --export=ALL,SLURM_MEM_PER_NODE=0,SLURM_MEM_PER_CPU=1000", "run", "");
    assert_completes(&slurm, &job);
}

#[test]
fn a_job_that_has_inherited_an_arrays_numbers_requeues_itself() {
    let slurm = Slurm::start();
    slurm.workdir.hold_back();
    let job =
        slurm.submit("--nodes=1 --export=ALL,SLURM_ARRAY_JOB_ID=77,SLURM_ARRAY_TASK_ID=3", "run", HELD_BACK);
    wait_for(&slurm, 0, |line| line["type"] == "progress");
    stop_and_resume(&slurm, &job, 1, &format!("scancel --signal=USR1 --batch {job}"));
    assert_completes(&slurm, &job);
}

#[test]
fn a_step_keeps_to_its_node_though_its_job_was_submitted_from_an_interactive_session() {
    let slurm = Slurm::start();
    let run = format!("srun --nodes=1 --ntasks=1 {WARPSIM:?} run {SCENARIO:?} --out out --json --until 1us");
    slurm
        .must_run(&format!("sbatch --nodes=2 --export=ALL,SLURM_PTY_PORT=1 --output=job.out --wrap='{run}'"));
    let started = wait_for(&slurm, 0, |line| line["type"] == "started");
    assert_eq!(started["hosts"].as_array().unwrap().len(), 1);
}
