//! What becomes of the worker processes when they are paused, interrupted or orphaned.

use std::os::unix::process::CommandExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::program::{Finished, Program, Running};
use crate::undisturbed;

/// Waits until the workers are at work, and returns their process ids.
fn workers(run: &mut Running) -> Vec<Pid> {
    let started = run.wait_for("started");
    run.wait_for("progress");
    let pid = |worker: &serde_json::Value| Pid::from_raw(worker["pid"].as_i64().unwrap() as i32).unwrap();
    started["workers"].as_array().unwrap().iter().map(pid).collect()
}

pub fn is_alive(pid: &Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| !status.contains("(zombie)"))
}

fn assert_all_end(pids: &[Pid]) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while pids.iter().any(is_alive) {
        assert!(Instant::now() < deadline, "workers were left behind");
        sleep(Duration::from_millis(10));
    }
}

#[test]
fn the_death_of_the_parent_leaves_no_worker_not_even_a_paused_one() {
    let mut run = Program::phold("lps=1000 end=1000s").start("--workers 4");
    let workers = workers(&mut run);
    kill_process(workers[1], Signal::STOP).unwrap();
    run.child.kill().unwrap();
    assert_all_end(&workers);
    run.finish();
}

#[test]
fn ctrl_c_leaves_no_worker_and_no_result() {
    let (mut command, out) = Program::phold("lps=1000 end=1000s").command("--workers 4");
    command.process_group(0);
    let mut run = Running::new((command, out));
    let workers = workers(&mut run);
    kill_process_group(Pid::from_child(&run.child), Signal::INT).unwrap();
    assert_all_end(&workers);
    assert_eq!(run.finish().file("result.json"), None);
}

/// With so few remote events, workers could run far ahead: each has millions of events to go.
const LOOSELY_COUPLED: &str = "lps=5000 remote=0.001 lookahead=1us mean=1us end=4ms";
const FAR_AHEAD: &str = "--workers 4 --optimism unbounded --memory 32MiB --pause-limit 1h";

/// Returns the most memory that one of the run's workers used.
fn peak_of(run: &Finished) -> u64 {
    assert_eq!(run.result(), Program::phold(LOOSELY_COUPLED).run("--sequential").result());
    run.count("peak_worker_rss_bytes")
}

#[test]
fn the_others_keep_to_their_memory_while_one_worker_is_paused() {
    // The run is so short that on a busy machine it could be over before the pause.
    let pause_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&pause_file, "10us").unwrap();
    let flags = format!("{FAR_AHEAD} --pause-file {}", pause_file.path().display());
    let mut run = Program::phold(LOOSELY_COUPLED).start(&flags);
    let paused = workers(&mut run)[2];
    kill_process(paused, Signal::STOP).unwrap();
    drop(pause_file);
    sleep(Duration::from_secs(10));
    let resumed = kill_process(paused, Signal::CONT);
    let run = run.finish();
    // A recovery would have ended the pause early.
    assert_eq!((resumed, run.count("recoveries")), (Ok(()), 0), "{}", run.stderr);
    let peak = peak_of(&run);
    assert!(peak <= 96 << 20, "{peak}");
}

/// The workers of one host keep in step, so only another host can run ahead until its memory is full.
#[test]
fn the_others_keep_to_their_memory_while_one_host_is_held_back() {
    undisturbed::once(|| hold_first_host_back(|_| sleep(Duration::from_secs(10))));
}

/// That host is evicted, so the last epoch has one host, which needs little memory.
#[test]
fn the_peak_of_memory_covers_the_epochs_before_the_last() {
    undisturbed::once(|| {
        hold_first_host_back(|host| {
            sleep(Duration::from_secs(10));
            for (signal, millis) in [(Signal::STOP, 150), (Signal::CONT, 50)].repeat(15) {
                kill_process(host, signal).unwrap();
                sleep(Duration::from_millis(millis));
            }
        })
    });
}

/// Returns whether the run was [undisturbed].
fn hold_first_host_back(meanwhile: impl FnOnce(Pid)) -> bool {
    let pause_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&pause_file, "10us").unwrap();
    let flags =
        format!("{FAR_AHEAD} --hosts 2 --checkpoint-every 1h --pause-file {}", pause_file.path().display());
    let mut run = Program::phold(LOOSELY_COUPLED).start(&flags);
    // It may be held back before it has printed any progress.
    let first_host = run.wait_for("started")["hosts"][0]["pid"].as_i64().unwrap();
    meanwhile(Pid::from_raw(first_host as i32).unwrap());
    drop(pause_file);
    let run = run.finish();
    let peak = peak_of(&run);
    assert!(run.count("memory_stalls") > 0);
    assert!((16 << 20..=96 << 20).contains(&peak), "{peak}");
    if run.stderr.contains("it does not answer") || run.stderr.contains("lost touch") {
        return undisturbed::void(&run.stderr);
    }
    assert_eq!(run.count("recoveries"), 0, "{}", run.stderr);
    true
}

#[test]
fn workers_share_their_heap_within_a_limit_on_address_space() {
    let phold = Program::phold("lps=1000 end=10us");
    assert_eq!(
        phold.run_with_limit("-v 8000000", "--workers 4").result(),
        phold.run("--sequential").result()
    );
}

#[test]
fn a_host_that_cannot_open_a_socket_for_each_worker_names_the_limit() {
    let run = Program::phold("lps=1000 end=10us").run_with_limit("-n 64", "--workers 100");
    assert!(run.status == Some(1) && run.stderr.contains("ulimit -n"), "{}", run.stderr);
}

/// More workers than any machine that runs this test has cores for.
fn crowd() -> usize {
    3 * std::thread::available_parallelism().unwrap().get().max(2)
}

#[test]
fn workers_that_outnumber_the_cores_take_turns_until_each_has_worked() {
    let mut run = Program::phold("lps=5000 end=1000s").start(&format!("--workers {}", crowd()));
    let workers = workers(&mut run);
    // A worker that has only ever slept has used no tick of processor time.
    let has_worked = |pid: &Pid| {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).unwrap();
        let fields = Vec::from_iter(stat.rsplit_once(')').unwrap().1.split_whitespace());
        fields[11..13].iter().map(|ticks| ticks.parse::<u64>().unwrap()).sum::<u64>() > 1
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    while !workers.iter().all(has_worked) {
        assert!(Instant::now() < deadline, "some workers never had a turn");
        sleep(Duration::from_millis(50));
    }
    assert_eq!(workers.len(), crowd());
    // Whether it has a seat or waits for one, a worker's death starts a new epoch.
    kill_process(workers[crowd() - 1], Signal::KILL).unwrap();
    run.wait_for("started");
    run.child.kill().unwrap();
    assert_all_end(&workers);
    run.finish();
}

#[test]
fn taking_turns_through_checkpoints_changes_no_result() {
    let scenario = || Program::phold("lps=2000 end=2ms");
    let flags = "--optimism 4us --checkpoint-every 100ms --delay-messages 2ms";
    let run = scenario().run(&format!("--workers {} {flags}", crowd()));
    assert_eq!(run.result(), scenario().run("--sequential").result());
    assert_eq!([run.count("workers"), 3 * run.count("workers_at_once")], [crowd() as u64; 2]);
}
