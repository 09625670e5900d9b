//! Signals that reach more than the launcher, and hosts that fail as the run stops.

use std::fs::File;
use std::io::{BufRead, BufReader, PipeReader, Read, Write};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{Winsize, tcsetwinsize};
use warpsim_model::Time;

use crate::files::{records_in, whole};
use crate::launcher::launch;
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::Wiring;

#[test]
fn sigterm_to_every_process_brings_a_commit_outside_slurm_too() {
    let local: fn(&mut Site) = |site| site.run(&["--hosts", "3", "--workers", "3"]);
    for start in [local, |site| launch(site, "3", "exec")] {
        let mut site = Site::new(Wiring::loopback(3));
        site.checkpoint_every = "1h";
        start(&mut site);
        site.await_line("started", |_| true);
        for (pid, _) in site.alive() {
            _ = kill_process(Pid::from_raw(pid.as_i64().unwrap() as i32).unwrap(), Signal::TERM);
        }
        assert_eq!(site.await_line("preempted", |_| true)["time_ps"], site.committed());
        assert_eq!(site.await_exit(0), Some(1));
        site.assert_no_process_is_left();
        start(&mut site);
        site.finish();
    }
}

/// Its first line is held back for seconds, since the store has a former start's mark.
#[test]
fn a_run_that_is_stopped_just_after_it_has_resumed_from_a_store_records_nothing_past_its_last_line() {
    let mut site = Site::new(Wiring::loopback(1));
    (site.flags, site.checkpoint_every) = (format!("--store {}", site.path("store").display()), "1h");
    site.run(&["--workers", "1", "--until", "10us"]);
    assert_eq!(site.await_exit(0), Some(0));
    site.skip_lines();
    site.run(&["--workers", "1"]);
    site.await_line("started", |_| true);
    signal(&site.pid(0), Signal::TERM);
    let stop = site.await_line("preempted", |_| true)["time_ps"].as_u64();
    assert_eq!(site.await_exit(0), Some(1));
    assert_eq!(last_record(&site.path("store")), stop);
}

fn run_with_pause_point(site: &Site, flags: &[&str], checkpoint_every: &str) -> Command {
    let mut command = Command::new(WARPSIM);
    command
        .args(["run", SCENARIO, "--checkpoint-every", checkpoint_every, "--pause-file"])
        .arg(site.path("pause_file"));
    command.args(flags).arg("--out").arg(site.disk(0)).env("HOME", site.path("").components().as_path());
    command
}

fn has_room(output: impl AsFd) -> bool {
    poll(&mut [PollFd::new(&output, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
}

/// Starts a run, and fills the pipe of its output once it is at work.
fn run_with_full_pipe(site: &mut Site, flags: &[&str], checkpoint_every: &str) -> (Child, PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    let run = run_with_pause_point(site, flags, checkpoint_every)
        .arg("--json")
        .stderr(writer.try_clone().unwrap())
        .stdout(writer.try_clone().unwrap())
        .spawn()
        .unwrap();
    assert!(BufReader::new(&reader).lines().any(|line| line.unwrap().contains(r#""started""#)));
    let (size, probe) = (rustix::pipe::fcntl_getpipe_size(&writer).unwrap(), writer.try_clone().unwrap());
    std::thread::spawn(move || writer.write_all(&vec![b'\n'; 2 * size]));
    site.wait_until("the pipe is full", |_| (!has_room(&probe)).then_some(()));
    (run, reader)
}

fn last_record(folder: &Path) -> Option<u64> {
    whole(records_in(folder)).iter().filter_map(|name| name.split('-').next()?.parse().ok()).max()
}

#[test]
fn a_signal_brings_a_checkpoint_while_nobody_reads_the_output_and_no_line_is_lost() {
    for flags in [&["--workers", "1"][..], &["--workers", "1", "--hosts", "1"]] {
        let mut site = Site::new(Wiring::loopback(1));
        let (mut run, mut reader) = run_with_full_pipe(&mut site, flags, "1h");
        signal(&run.id().into(), Signal::TERM);
        site.wait_until("it takes a checkpoint", |site| whole(records_in(&site.disk(0))).pop());
        let mut said = String::new();
        reader.read_to_string(&mut said).unwrap();
        assert_eq!(run.wait().unwrap().code(), Some(1));
        let lines = [r#""commit""#, r#""preempted""#].map(|kind| said.find(kind));
        assert!(
            lines[0].is_some() && lines.is_sorted() && said.contains("with a checkpoint at"),
            "{}",
            said.trim()
        );
    }
}

#[test]
fn a_commit_that_piled_up_before_the_signal_is_not_the_one_to_stop_at() {
    let mut site = Site::new(Wiring::loopback(1));
    let (mut run, reader) = run_with_full_pipe(&mut site, &["--workers", "1"], "3s");
    let log = |site: &Site| std::fs::read_to_string(site.disk(0).join("hosts/0/log")).unwrap_or_default();
    // The log tells of a commit as it is queued to be shown.
    let commits = |site: &Site| log(site).matches("Commit(").count();
    let earlier = commits(&site);
    site.wait_until("commits pile up", |site| (commits(site) >= earlier + 2).then_some(()));
    let records = whole(records_in(&site.disk(0)));
    let times = records.iter().filter_map(|name| name.split('-').next()?.parse().ok());
    let said = log(&site);
    let queued = times.filter(|&time| said.contains(&format!("time: {:?}", Time(time)))).max().unwrap();
    std::thread::sleep(Duration::from_secs(1));
    signal(&run.id().into(), Signal::TERM);
    let lines = Vec::from_iter(BufReader::new(reader).lines().map(Result::unwrap));
    assert_eq!(run.wait().unwrap().code(), Some(1));
    let stop = lines.iter().find(|line| line.contains(r#""preempted""#)).unwrap();
    let stop = serde_json::from_str::<serde_json::Value>(stop).unwrap()["time_ps"].as_u64();
    assert!(stop > Some(queued), "it stopped at {stop:?}, after a commit at {queued}");
}

/// Waits until each thread has been seen asleep, with no signal left for the process to take.
fn await_each_threads_sleep(site: &mut Site, run: &Child) {
    let is_asleep =
        |status: String| status.contains("(sleeping)") && status.contains("ShdPnd:\t0000000000000000");
    for thread in std::fs::read_dir(format!("/proc/{}/task", run.id())).unwrap().flatten() {
        let status = || std::fs::read_to_string(thread.path().join("status")).ok();
        site.wait_until("its thread sleeps", |_| status().is_none_or(is_asleep).then_some(()));
    }
}

#[test]
fn a_run_that_has_finished_fails_if_a_signal_makes_it_drop_its_last_lines() {
    let mut site = Site::new(Wiring::loopback(1));
    let (_reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO, "--json", "--workers", "1", "--out"]).arg(site.disk(0));
    let mut run = command.stdout(writer).stderr(File::create(site.path("stderr")).unwrap()).spawn().unwrap();
    site.wait_until("it has finished", |site| site.disk(0).join("result.json").exists().then_some(()));
    // A second Ctrl-C saves the wait of a minute, unless the two are taken for one.
    for _ in 0..2 {
        // A signal wakes one thread, which then wakes another.
        for _ in 0..2 {
            await_each_threads_sleep(&mut site, &run);
        }
        signal(&run.id().into(), Signal::INT);
    }
    assert_eq!(run.wait().unwrap().code(), Some(1));
    assert!(site.stderr().contains("standard output are lost"), "{}", site.stderr());
}

/// A terminal says that it has room for as long as it has any, so it is left to the run's own output to fill it.
#[test]
fn a_signal_brings_a_checkpoint_on_a_terminal_that_fills_up_in_the_middle_of_a_write() {
    let mut site = Site::new(Wiring::loopback(1));
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let far_end = openpt(flags).unwrap();
    unlockpt(&far_end).unwrap();
    let terminal = ioctl_tiocgptpeer(&far_end, flags).unwrap();
    // One bar is then more than the terminal holds.
    tcsetwinsize(&terminal, Winsize { ws_row: 50, ws_col: 60_000, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
    let mut run = run_with_pause_point(&site, &["--workers", "1"], "1h")
        .env("TERM", "xterm")
        .env_remove("NO_COLOR")
        .stdout(terminal.try_clone().unwrap())
        .stderr(terminal.try_clone().unwrap())
        .spawn()
        .unwrap();
    site.wait_until("the terminal is full", |_| (!has_room(&terminal)).then_some(()));
    drop(terminal);
    signal(&run.id().into(), Signal::TERM);
    site.wait_until("it takes a checkpoint", |site| last_record(&site.disk(0)));
    let mut said = Vec::new();
    // A terminal ends with an error.
    _ = File::from(far_end).read_to_end(&mut said);
    assert_eq!(run.wait().unwrap().code(), Some(1));
    assert!(String::from_utf8_lossy(&said).contains("stopped by a signal, with a checkpoint at"));
}
