//! Sweeps that machines join by themselves.

use std::fs;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

use crate::hosts::{assert_is_one_machines, await_running, workdir};
use crate::session::{Session, WARPSIM, Workdir, eventually, of_type};

const SECRET: &str = "q3Zr8LxT0bVw5KpN2mYdHg";
const JOB: &str = r#"kind = "allreduce", size = "64KiB""#;
/// Runs are held back here, in picoseconds.
pub const PAUSE: u64 = 5_000_000;

pub fn command(workdir: &Workdir, words: &str) -> Command {
    let mut command = crate::hosts::command(workdir, words);
    command.env("WARPSIM_SECRET", SECRET).process_group(0);
    command
}

pub fn shell(workdir: &Workdir, line: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", line]).current_dir(workdir.path("")).env("WARPSIM_SECRET", SECRET);
    shell
}

/// The sweep, and its address.
pub fn listen(workdir: &Workdir, address: &str, flags: &str) -> (Session, String) {
    let mut sweep = Session::start(command(
        workdir,
        &format!("sweep design.toml --json --out out --listen {address} {flags}"),
    ));
    let line = sweep.wait_for(|line| line["type"] == "listening");
    (sweep, line["address"].as_str().unwrap().into())
}

/// It has one worker, and starts in another folder, so it can't read the scenario's files.
pub fn machine(workdir: &Workdir, address: &str, name: &str, pause_file: &str) -> Command {
    let [folder, pause_file] = [name, pause_file].map(|name| workdir.path(name).display().to_string());
    let mut command =
        command(workdir, &format!("join {address} --workers 1 --out {folder} --pause-file {pause_file}"));
    command.current_dir("/");
    command
}

pub fn join(workdir: &Workdir, address: &str, name: &str) -> Session {
    Session::start(machine(workdir, address, name, "pause_file"))
}

pub fn signal(machine: &Session, signal: Signal) {
    kill_process_group(Pid::from_child(&machine.child), signal).unwrap();
}

/// The files of this name in the subfolders of a folder.
pub fn files_in(workdir: &Workdir, folder: &str, name: &str) -> Vec<Vec<u8>> {
    let runs = fs::read_dir(workdir.path(folder)).into_iter().flatten().flatten();
    runs.filter_map(|run| fs::read(run.path().join(name)).ok()).collect()
}

/// The files in one part of the copies on a shelf.
pub fn shelved(workdir: &Workdir, shelf: &str, part: &str) -> Vec<PathBuf> {
    let runs = fs::read_dir(workdir.path(shelf)).into_iter().flatten().flatten();
    let files = runs.flat_map(|run| fs::read_dir(run.path().join(part)).into_iter().flatten().flatten());
    // Others are being written.
    let is_whole = |file: &fs::DirEntry| {
        file.file_name().to_string_lossy().chars().all(|it| it == '-' || it.is_ascii_digit())
    };
    files.filter(is_whole).map(|file| file.path()).collect()
}

pub fn committed(line: &Value) -> u64 {
    line["running"][0]["committed_ps"].as_u64().unwrap_or(0)
}

/// Has the only run go on on a new machine, which holds it back at the very start, and checks that it is further on than that.
pub fn assert_goes_on_elsewhere(workdir: &Workdir, mut sweep: Session) {
    sweep.wait_for(|line| line["type"] == "run_started");
    assert!(committed(&sweep.wait_for(|line| committed(line) > 0)) >= PAUSE, "it began again");
    fs::remove_file(workdir.path("at_the_start")).unwrap();
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(workdir, "--seeds 1");
    assert!(!workdir.path("out/dealt").exists());
}

pub fn join_held_at_the_start(workdir: &Workdir, address: &str, name: &str) -> Session {
    fs::write(workdir.path("at_the_start"), "1ns").unwrap();
    Session::start(machine(workdir, address, name, "at_the_start"))
}

/// Waits until a shelf has the checkpoint at the pause. The run has then made a later one, and another copy.
pub fn await_copy(workdir: &Workdir, sweep: &mut Session, shelf: &str) {
    sweep.wait_for(|line| committed(line) >= PAUSE);
    for _ in 0..2 {
        let before = shelved(workdir, shelf, "commits");
        eventually(|| shelved(workdir, shelf, "commits").iter().any(|copy| !before.contains(copy)));
    }
}

#[test]
fn machines_that_join_give_one_machines_sweep_get_the_longest_runs_first_and_keep_nothing() {
    let (workdir, flags) = (workdir(0), "--vary traffic.0.messages=40,400,120 --seeds 4");
    // It is large enough for machines to pass it on to each other.
    let remarks = String::from_iter(
        (0..9000u64).map(|nth| format!("# {:x}\n", nth.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
    );
    fs::write(workdir.path("ring.csv"), workdir.read("ring.csv") + &remarks).unwrap();
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let machines = ["a", "b", "c"].map(|name| {
        let machine = join(&workdir, &address, name);
        assert_eq!(
            sweep.wait_for(|line| line["type"] == "run_started")["values"]["traffic.0.messages"],
            "400"
        );
        machine
    });
    workdir.release();
    let (status, lines) = sweep.finish();
    assert_eq!((status, of_type(&lines, "run_started").len()), (Some(0), 9));
    assert_is_one_machines(&workdir, flags);
    assert_eq!(machines.map(|machine| machine.finish().0), [Some(0); 3]);
    assert!(["a", "b", "c", "out/dealt"].iter().all(|folder| !workdir.path(folder).exists()));
}

#[test]
fn a_killed_machines_run_goes_on_from_the_sweeps_copy_of_its_checkpoint() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1 --checkpoint-every 200ms");
    let first = join(&workdir, &address, "a");
    await_copy(&workdir, &mut sweep, "out/dealt/shelf");
    signal(&first, Signal::KILL);
    let _second = join_held_at_the_start(&workdir, &address, "b");
    assert_goes_on_elsewhere(&workdir, sweep);
}

#[test]
fn rows_that_a_power_cut_has_taken_from_the_sweeps_copy_are_sent_again() {
    let (workdir, flags) = (workdir(0), "--seeds 1 --checkpoint-every 200ms");
    let design = workdir.read("design.toml") + r#"output.records = ["messages"]"#;
    fs::write(workdir.path("design.toml"), design).unwrap();
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let first = join(&workdir, &address, "a");
    await_copy(&workdir, &mut sweep, "out/dealt/shelf");
    drop(sweep);
    let files = ["rows", "checkpoints"].map(|part| shelved(&workdir, "out/dealt/shelf", part));
    assert!(files.iter().all(|files| !files.is_empty()));
    files.concat().iter().for_each(|file| fs::write(file, "").unwrap());
    let (mut sweep, _) = listen(&workdir, &address, flags);
    await_copy(&workdir, &mut sweep, "out/dealt/shelf");
    signal(&first, Signal::KILL);
    let _second = join_held_at_the_start(&workdir, &address, "b");
    assert_goes_on_elsewhere(&workdir, sweep);
}

#[test]
fn when_copies_are_too_many_for_the_sweep_they_are_kept_by_machines_even_while_it_is_dead() {
    let (workdir, flags) = (workdir(0), "--seeds 1 --checkpoint-every 200ms --checkpoint-traffic 1B");
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let first = join(&workdir, &address, "a");
    await_running(&mut sweep, 1);
    let _keeper = join_held_at_the_start(&workdir, &address, "b");
    await_copy(&workdir, &mut sweep, "b/warpsim-machine-0/shelf");
    drop(sweep);
    signal(&first, Signal::KILL);
    _ = fs::remove_dir_all(workdir.path("out/dealt"));
    assert_goes_on_elsewhere(&workdir, listen(&workdir, &address, flags).0);
}

#[test]
fn a_machine_that_is_told_to_end_hands_its_checkpoint_over() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1 --checkpoint-every 1h");
    let first = join(&workdir, &address, "a");
    sweep.wait_for(|line| line["running"][0]["time_ps"].as_u64() >= Some(PAUSE));
    kill_process(Pid::from_child(&first.child), Signal::TERM).unwrap();
    assert_eq!(first.finish().0, Some(0));
    let _second = join_held_at_the_start(&workdir, &address, "b");
    assert_goes_on_elsewhere(&workdir, sweep);
}

#[test]
fn a_stopped_sweep_goes_on_on_new_machines_though_the_old_ones_kept_the_copies() {
    let (workdir, flags) = (workdir(0), "--seeds 1 --checkpoint-every 200ms --checkpoint-traffic 1B");
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let first = join(&workdir, &address, "a");
    await_running(&mut sweep, 1);
    let keeper = join(&workdir, &address, "b");
    await_copy(&workdir, &mut sweep, "b/warpsim-machine-0/shelf");
    _ = fs::remove_dir_all(workdir.path("out/dealt"));
    kill_process(Pid::from_child(&sweep.child), Signal::TERM).unwrap();
    assert_eq!(sweep.finish().0, Some(1));
    drop((first, keeper));
    let (sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let _new = join_held_at_the_start(&workdir, &address, "c");
    assert_goes_on_elsewhere(&workdir, sweep);
}

#[test]
fn machines_may_share_a_folder_and_leave_the_runs_that_it_has_alone() {
    let workdir = workdir(0);
    assert!(command(&workdir, "sweep design.toml --seeds 2 --out out").output().unwrap().status.success());
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 4");
    let _machines = [(); 2].map(|()| join(&workdir, &address, "out/runs"));
    await_running(&mut sweep, 2);
    workdir.release();
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 4");
}

#[test]
fn a_sweep_that_is_started_again_copies_the_checkpoints_of_the_runs_under_way_at_once() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let _machine = join(&workdir, &address, "a");
    sweep.wait_for(|line| committed(line) > 0);
    drop(sweep);
    // A progress line comes every quarter of a second at most, and an ordinary copy after 30 s at the earliest.
    let (mut sweep, mut lines) = (listen(&workdir, &address, "--seeds 1").0, 0);
    sweep.wait_for(|line| line["type"] == "run_started");
    sweep.wait_for(|_| {
        lines += 1;
        assert!(lines < 80, "no copy was made");
        !shelved(&workdir, "out/dealt/shelf", "commits").is_empty()
    });
}

#[test]
fn a_machine_that_comes_back_with_a_damaged_copy_of_the_scenarios_files_fetches_them_again() {
    let workdir = workdir(0);
    fs::write(workdir.path("ring.csv"), "0,1\n1,2\n2,3\n3,4\n4,0\n0,2\n").unwrap();
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 2");
    let first = join(&workdir, &address, "a");
    await_running(&mut sweep, 1);
    signal(&first, Signal::KILL);
    drop(first);
    let mut inputs = fs::read_dir(workdir.path("a/warpsim-machine-0/shelf/inputs")).unwrap();
    let file = inputs.next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    // The last link then leads to another router.
    *bytes.iter_mut().rfind(|byte| **byte == b'2').unwrap() = b'3';
    fs::write(file, bytes).unwrap();
    workdir.release();
    let _again = join(&workdir, &address, "a");
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 2");
}

#[test]
fn machines_finish_their_runs_while_the_sweep_is_dead_and_none_is_computed_again() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 4");
    let machines = ["a", "b"].map(|name| join(&workdir, &address, name));
    await_running(&mut sweep, 2);
    drop(sweep);
    workdir.release();
    let finished = |name| {
        ["a", "b"].map(|folder| files_in(&workdir, &format!("{folder}/warpsim-machine-0"), name)).concat()
    };
    eventually(|| finished("result.json").len() == 2);
    let timings = finished("run.json");
    assert_eq!(listen(&workdir, &address, "--seeds 4").0.finish().0, Some(0));
    assert!(timings.iter().all(|timing| files_in(&workdir, "out/runs", "run.json").contains(timing)));
    assert_is_one_machines(&workdir, "--seeds 4");
    assert_eq!(machines.map(|machine| machine.finish().0), [Some(0); 2]);
}

#[test]
fn a_frozen_machines_run_goes_elsewhere_and_the_machine_works_again_when_it_wakes() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 3");
    let frozen = join(&workdir, &address, "a");
    await_running(&mut sweep, 1);
    signal(&frozen, Signal::STOP);
    sweep.wait_for(|line| line["machines"] == 0);
    let _other = join(&workdir, &address, "b");
    await_running(&mut sweep, 1);
    signal(&frozen, Signal::CONT);
    sweep.wait_for(|line| line["machines"] == 2);
    workdir.release();
    let (status, lines) = sweep.finish();
    assert_eq!((status, of_type(&lines, "run_ended").len(), frozen.finish().0), (Some(0), 3, Some(0)));
    assert_is_one_machines(&workdir, "--seeds 3");
}

#[test]
fn an_idle_machine_takes_the_last_run_over_from_one_that_answers_and_hardly_gets_on() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let _slow = join(&workdir, &address, "a");
    await_running(&mut sweep, 1);
    let _idle = Session::start(machine(&workdir, &address, "b", "no_file"));
    let (status, lines) = sweep.finish();
    assert_eq!((status, &of_type(&lines, "run_challenged")[0]["host"]), (Some(0), &1.into()));
    assert_is_one_machines(&workdir, "--seeds 1");
}

#[test]
fn machines_that_can_write_no_table_fail_no_run_though_they_join_first() {
    let workdir = workdir(0);
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 3");
    let _full = ["a", "b"].map(|name| {
        Session::start(shell(
            &workdir,
            &format!("ulimit -f 2; exec {WARPSIM} join {address} --workers 1 --out {name}"),
        ))
    });
    (0..6).for_each(|_| _ = sweep.wait_for(|line| line["type"] == "run_started"));
    let _sound = join(&workdir, &address, "c");
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 3");
}

#[test]
fn a_machine_with_another_secret_or_build_is_told_so_and_gets_no_run() {
    let workdir = workdir(0);
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let hash = env!("WARPSIM_SOURCE_HASH");
    let other = String::from_iter(hash.chars().rev());
    let rebuild = format!("LC_ALL=C sed s/{hash}/{other}/g {WARPSIM} > other; chmod +x other; exec ./other");
    for (start, words) in
        [(format!("WARPSIM_SECRET=7{SECRET} exec {WARPSIM}"), "another secret"), (rebuild, "another build")]
    {
        let output =
            shell(&workdir, &format!("{start} join {address}")).stderr(Stdio::piped()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(words), "{}: {said}", output.status);
    }
    let _fit = join(&workdir, &address, "a");
    assert_eq!(sweep.wait_for(|line| line["type"] == "run_started")["host"], 0);
    assert_eq!(sweep.finish().0, Some(0));
}

#[test]
fn a_sweep_that_listens_passes_on_no_flag_that_names_a_file() {
    let workdir = workdir(0);
    let output = command(&workdir, "sweep design.toml --seeds 1 --listen 127.0.0.1:0 -- --store copies")
        .output()
        .unwrap();
    assert!(output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains("--store"));
}

#[test]
fn machines_that_join_serve_the_estimates_and_then_the_finalists() {
    let (workdir, flags) =
        (workdir(0), "--vary links.bandwidth=50Gbps,100Gbps,200Gbps --fidelity flow --refine 2");
    let design = workdir
        .read("design.toml")
        .replace("kind = \"uniform\", messages = 40, size = \"4KiB\", load = 0.2", JOB);
    fs::write(workdir.path("design.toml"), design).unwrap();
    let (sweep, address) = listen(&workdir, "127.0.0.1:0", flags);
    let _machine = join(&workdir, &address, "a");
    let (status, lines) = sweep.finish();
    assert_eq!((status, of_type(&lines, "run_started").len()), (Some(0), 5));
    assert!(
        command(&workdir, &format!("sweep design.toml --out local {flags}"))
            .output()
            .unwrap()
            .status
            .success()
    );
    assert_eq!(workdir.read("out/ranking.json"), workdir.read("local/ranking.json"));
}

#[test]
fn a_machine_that_has_been_linked_outlasts_a_stranger_on_its_sweeps_port() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let mut machine = machine(&workdir, &address, "a", "pause_file");
    machine.stderr(fs::File::create(workdir.path("said")).unwrap());
    let mut machine = Session::start(machine);
    sweep.wait_for(|line| line["type"] == "run_started");
    drop(sweep);
    let mut stranger =
        command(&workdir, &format!("sweep design.toml --seeds 1 --json --out other --listen {address}"));
    stranger.env("WARPSIM_SECRET", format!("7{SECRET}"));
    let stranger = Session::start(stranger);
    eventually(|| {
        assert!(machine.child.try_wait().unwrap().is_none(), "it has given up: {}", workdir.read("said"));
        workdir.read("said").contains("waiting for a sweep")
    });
    drop(stranger);
    workdir.release();
    assert_eq!(listen(&workdir, &address, "--seeds 1").0.finish().0, Some(0));
}

#[test]
fn a_machine_that_joins_by_loopback_listens_on_no_other_address() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let machine = join(&workdir, &address, "a");
    sweep.wait_for(|line| line["type"] == "run_started");
    let sockets = String::from_utf8(Command::new("ss").arg("-Hltnp").output().unwrap().stdout).unwrap();
    let own =
        Vec::from_iter(sockets.lines().filter(|it| it.contains(&format!("pid={},", machine.child.id()))));
    assert!(
        !own.is_empty() && own.iter().all(|it| it.contains(" 127.0.0.1:") || it.contains(" [::1]:")),
        "it listens on {own:?}"
    );
}

#[test]
fn the_secret_of_a_run_does_not_open_its_owners_sweeps() {
    let workdir = workdir(0);
    let at_home = |words: &str| {
        let mut command = command(&workdir, words);
        command.env_remove("WARPSIM_SECRET").env("HOME", workdir.path(""));
        command
    };
    fs::write(workdir.path("by-hand"), "127.0.0.1\n").unwrap();
    let host = "host design.toml --hosts by-hand --index 0 --workers 1 --until 1us --json --out run";
    assert_eq!(Session::start(at_home(host)).finish().0, Some(0));
    let mut sweep =
        Session::start(at_home("sweep design.toml --seeds 1 --json --out out --listen 127.0.0.1:0"));
    let address = sweep.wait_for(|line| line["type"] == "listening")["address"].as_str().unwrap().to_owned();
    let join = format!("join {address} --workers 1 --out a");
    let guest = at_home(&join).env("WARPSIM_SECRET", workdir.read("by-hand.secret").trim()).output().unwrap();
    assert_eq!(guest.status.code(), Some(2), "it was let in");
    let _own = Session::start(at_home(&join));
    assert_eq!(sweep.finish().0, Some(0));
}

#[test]
fn a_run_that_goes_on_does_not_fail_however_often_its_machines_link_breaks() {
    let workdir = workdir(0);
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1 --checkpoint-every 1h");
    let (proxy, (sender, links)) = (TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
    let _machine = join(&workdir, &proxy.local_addr().unwrap().to_string(), "a");
    std::thread::spawn(move || {
        for near in proxy.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&address) else { return };
            for ends in [[&near, &far], [&far, &near]] {
                let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
            _ = sender.send(near);
        }
    });
    await_running(&mut sweep, 1);
    for _ in 0..12 {
        links.try_iter().for_each(|link| _ = link.shutdown(Shutdown::Both));
        let line = sweep.wait_for(|line| line["type"] == "run_started" || line["type"] == "run_ended");
        assert_eq!(line["type"], "run_started", "{line}");
    }
    workdir.release();
    assert_eq!(sweep.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 1");
}

#[test]
fn a_finished_sweep_does_not_dismiss_a_machine_that_works_for_another() {
    let workdir = workdir(0);
    let finished = "sweep design.toml --vary seed=7 --workers 1 --out finished";
    assert!(command(&workdir, finished).output().unwrap().status.success());
    workdir.hold_back();
    let (mut sweep, address) = listen(&workdir, "127.0.0.1:0", "--seeds 1");
    let mut machine = join(&workdir, &address, "a");
    await_running(&mut sweep, 1);
    drop(sweep);
    let open = || command(&workdir, &format!("{finished} --listen {address}")).output().unwrap().status;
    assert!(open().success() && machine.child.try_wait().unwrap().is_none(), "it has left its run");
    workdir.release();
    eventually(|| files_in(&workdir, "a/warpsim-machine-0", "result.json").len() == 1);
    assert!(open().success() && machine.child.try_wait().unwrap().is_none(), "it has left with its result");
    assert_eq!(listen(&workdir, &address, "--seeds 1").0.finish().0, Some(0));
    assert_eq!(machine.finish().0, Some(0));
    assert_is_one_machines(&workdir, "--seeds 1");
}
