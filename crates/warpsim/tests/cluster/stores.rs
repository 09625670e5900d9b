//! Whose checkpoints are whose: several runs and builds on one store, kept checkpoints, and a store that is not shared.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use warpsim_store::Store;

use crate::files::{checkpoint_files_in, files_in, flip_a_bit, json_in, records_in, whole};
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::{Wiring, shell};

const MICROSECOND: u64 = 1_000_000;
/// Runs that are started like this have one name, whatever their folders.
const BY_HAND: &str = "host --hosts hosts --index 0";

fn with_store(hosts: usize) -> Site {
    let mut site = Site::new(Wiring::loopback(hosts));
    site.flags = format!("--store {}", site.path("store").display());
    site
}

fn start_program(site: &mut Site, program: &Path, machine: usize, words: &str) {
    let (mut command, mut words) = (Command::new(program), words.split(' '));
    command.args(words.next()).arg(SCENARIO).args(words).current_dir(site.path(""));
    site.spawn(command, site.disk(machine));
}

/// Runs a program to its end in the folder of a `machine`, and returns its exit status.
fn run_program(site: &mut Site, program: &Path, machine: usize, words: &str) -> Option<i32> {
    start_program(site, program, machine, words);
    site.await_exit(machine)
}

/// Leaves a run on machine 0 stopped by a signal, after its first commit.
fn start_and_pause(site: &mut Site, words: &str) {
    start_program(site, WARPSIM.as_ref(), 0, words);
    site.await_commit();
    signal(&site.pid(0), Signal::STOP);
}

fn run(site: &mut Site, machine: usize, words: &str) {
    assert_eq!(run_program(site, WARPSIM.as_ref(), machine, words), Some(0), "{words}");
}

/// The times, in microseconds, of the lines of one type that a machine has printed.
fn times(site: &Site, machine: usize, kind: &str) -> Vec<u64> {
    let lines = site.lines_by(machine).into_iter().filter(|line| line["type"] == kind);
    lines.map(|line| line["time_ps"].as_u64().unwrap() / MICROSECOND).collect()
}

fn partial_time(site: &Site, machine: usize) -> u64 {
    json_in(&site.disk(machine).join("partial.json")).unwrap()["until_ps"].as_u64().unwrap() / MICROSECOND
}

/// Takes a run through three more starts.
fn go_on(site: &mut Site, machine: usize, command: &str) {
    (31..34).for_each(|until| run(site, machine, &format!("{command} --workers 2 --until {until}us")));
}

/// Whether the checkpoint at 20 µs is still there. A start that resumes from it may prune any that it has superseded.
fn is_last_left(earlier: &[PathBuf]) -> bool {
    let time = format!("{:020}", 20 * MICROSECOND);
    let last = Vec::from_iter(
        earlier.iter().filter(|file| file.file_name().unwrap().to_string_lossy().starts_with(&time)),
    );
    !last.is_empty() && last.iter().all(|file| file.exists())
}

/// Beside the `earlier` files, the store has what each of those starts began with, and the last one's last two checkpoints.
fn assert_one_checkpoint_of_each_start(site: &Site, earlier: &[PathBuf]) {
    let mut files = checkpoint_files_in(&site.path("store"));
    files.retain(|file| !earlier.contains(file));
    let mut times = Vec::from_iter(whole(files).iter().map(|name| name[..20].parse::<u64>().unwrap()));
    times.sort();
    // The first start has pruned its copy of another run's checkpoint only if it took two itself.
    times.retain(|&time| time != 20 * MICROSECOND);
    if times.len() == 4 {
        times.remove(2);
    }
    assert_eq!(times, [31, 32, 33].map(|time| time * MICROSECOND));
}

#[test]
fn a_start_prunes_all_but_the_checkpoint_that_it_resumed_from_and_its_last_two_whatever_its_disk_has() {
    let mut site = with_store(1);
    let mut resumed = Vec::new();
    for _ in 0..3 {
        site.run(&["--workers", "2"]);
        (0..5).for_each(|_| site.await_commit());
        site.cut_power();
        site.assert_no_process_is_left();
        fs::remove_dir_all(site.disk(0)).unwrap();
        let records = whole(records_in(&site.path("store")));
        let files = whole(checkpoint_files_in(&site.path("store")));
        let is_left = |record: &&String| files.iter().any(|file| file.starts_with(*record));
        let left = BTreeSet::from_iter(records.iter().filter(is_left).cloned());
        // The power may have gone between a record and its pruning.
        assert!(resumed.iter().all(|it| left.contains(it)) && left.len() <= resumed.len() + 3, "{left:?}");
        resumed.extend(left.last().cloned());
    }
}

#[test]
fn a_run_resumes_from_anothers_checkpoint_and_prunes_only_its_own() {
    for command in ["run", BY_HAND] {
        let mut site = with_store(1);
        run(&mut site, 0, &format!("{command} --workers 2 --until 20us"));
        let first = checkpoint_files_in(&site.path("store"));
        go_on(&mut site, 1, command);
        assert_eq!(times(&site, 1, "resumed")[0], 20);
        assert!(is_last_left(&first), "{command}");
        assert!(command == BY_HAND || first.iter().all(|file| file.exists()), "another run's were pruned");
        assert_one_checkpoint_of_each_start(&site, &first);
    }
}

#[test]
fn another_runs_later_commit_is_no_floor() {
    let mut site = with_store(1);
    run(&mut site, 0, "run --workers 2 --until 30us");
    run(&mut site, 1, "run --workers 2 --until 10us");
    assert_eq!((times(&site, 1, "commit").pop(), partial_time(&site, 1)), (Some(10), 10));

    checkpoint_files_in(&site.path("store")).iter().for_each(flip_a_bit);
    run(&mut site, 2, "run --workers 2 --until 40us");
    assert!(!site.has_recomputed());
}

#[test]
fn a_runs_own_commit_in_the_store_is_a_floor_though_its_folder_and_its_checkpoint_are_lost() {
    let mut site = with_store(1);
    run(&mut site, 0, "run --workers 2 --until 30us");
    fs::remove_dir_all(site.disk(0)).unwrap();
    checkpoint_files_in(&site.path("store")).iter().for_each(|file| fs::remove_file(file).unwrap());
    run(&mut site, 0, "run --workers 2 --until 40us");
    assert!(site.has_recomputed() && times(&site, 0, "commit").is_sorted());
}

#[test]
fn a_new_folder_is_refused_if_its_name_in_the_store_is_past_its_until() {
    let mut site = with_store(1);
    run(&mut site, 0, "run --workers 2 --until 30us");
    fs::remove_dir_all(site.disk(0)).unwrap();
    for command in ["run --workers 2 --until 10us", "run --hosts 2 --workers 2 --until 10us"] {
        assert_eq!(run_program(&mut site, WARPSIM.as_ref(), 0, command), Some(2));
    }
    run(&mut site, 0, "run --workers 2 --until 10us --run-name second");
    assert_eq!(partial_time(&site, 0), 10);
}

#[test]
fn a_folder_that_only_copied_a_checkpoint_is_refused_if_its_name_in_the_store_is_past_its_until() {
    let mut site = with_store(1);
    site.run(&["--workers", "1", "--run-name", "first", "--keep-checkpoints"]);
    site.await_commit();
    let until = site.committed();
    site.await_commit();
    site.cut_power();
    site.assert_no_process_is_left();
    for (name, status) in [("second", 0), ("first", 2)] {
        let command = format!("run --workers 1 --until {until}ps --run-name {name}");
        assert_eq!(run_program(&mut site, WARPSIM.as_ref(), 1, &command), Some(status));
    }
}

#[test]
fn a_copy_of_a_folder_leaves_the_originals_last_checkpoint() {
    let mut site = with_store(1);
    run(&mut site, 0, &format!("{BY_HAND} --workers 2 --until 20us"));
    let originals = checkpoint_files_in(&site.path("store"));
    shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(1)));
    go_on(&mut site, 1, BY_HAND);
    assert!(is_last_left(&originals));
    assert_one_checkpoint_of_each_start(&site, &originals);
    run(&mut site, 0, &format!("{BY_HAND} --workers 2 --until 25us --run-name original"));
    assert!(times(&site, 0, "resumed").contains(&20) && !site.has_recomputed());
}

#[test]
fn a_copy_of_a_folder_does_not_answer_with_a_later_commit_of_the_original() {
    let mut site = with_store(1);
    site.run(&["--workers", "1", "--run-name", "first"]);
    site.await_commit();
    signal(&site.pid(0), Signal::STOP);
    // A write that was under way may still end.
    shell(&format!("until cp -aT {:?} {:?}; do :; done", site.disk(0), site.disk(1)));
    signal(&site.pid(0), Signal::CONT);
    let copied = fs::read_dir(site.disk(1).join("hosts/0")).unwrap();
    let copied = copied.filter_map(|entry| Store::last_recorded(&entry.unwrap().path()).ok()).max();
    let until = copied.unwrap().0 + 1;
    site.await_line("commit", |line| line["time_ps"].as_u64() > Some(until));
    site.cut_power();
    site.assert_no_process_is_left();
    let command = format!("run --workers 1 --until {until}ps --run-name first");
    assert_eq!(run_program(&mut site, WARPSIM.as_ref(), 1, &command), Some(2));
}

#[test]
fn a_host_that_was_left_running_prints_nothing_below_a_later_start_from_its_store() {
    for (command, name) in [("run", "--run-name one"), (BY_HAND, "")] {
        let mut site = with_store(1);
        let words = format!("{command} --workers 1 {name}");
        let words = words.trim_end();
        start_and_pause(&mut site, words);
        let later = site.committed() + 200 * MICROSECOND;
        run(&mut site, 1, &format!("{words} --until {later}ps"));
        signal(&site.pid(0), Signal::CONT);
        site.await_commit();
        // It may have been paused between its last check and one line.
        let woken = site.lines().into_iter().skip_while(|(_, line)| line["time_ps"] != later);
        let is_low = |line: &Value| line["type"] == "commit" && line["time_ps"].as_u64() < Some(later);
        assert!(woken.filter(|(_, line)| is_low(line)).count() <= 1, "{words}");
    }
}

/// Its hosts go on, and another start may pass the lines that pile up.
#[test]
fn a_launcher_that_was_stopped_prints_no_old_lines() {
    wake_a_launcher(&[Signal::CONT]);
}

/// That is what a shell's `kill` sends to a stopped job.
#[test]
fn a_launcher_that_was_stopped_prints_no_old_lines_when_it_is_told_to_end() {
    wake_a_launcher(&[Signal::TERM, Signal::CONT]);
}

#[test]
fn a_launcher_that_was_stopped_prints_no_last_commit_once_the_run_is_past_its_until() {
    for is_passed in [true, false] {
        let mut site = with_store(1);
        start_and_pause(&mut site, "run --workers 1 --hosts 1 --run-name one --until 400us");
        let host = format!("/proc/{}/stat", site.roster()["hosts"][0]["pid"]);
        site.remove_pause_file();
        site.wait_until("its host has ended", |_| {
            fs::read_to_string(&host).ok()?.contains(") Z ").then_some(())
        });
        std::thread::sleep(std::time::Duration::from_secs(3));
        if is_passed {
            run(&mut site, 1, "run --workers 1 --run-name one --until 450us");
        }
        signal(&site.pid(0), Signal::CONT);
        assert_eq!(site.await_exit(0), Some(if is_passed { 2 } else { 0 }));
        assert_eq!(times(&site, 0, "commit").contains(&400), !is_passed);
    }
}

/// Waits until the hosts have handed on several commits, and returns the time of the last.
pub fn await_marks(site: &mut Site) -> Option<u64> {
    let marked = |site: &Site| {
        let marks = files_in(&site.path("store"))
            .into_iter()
            .filter(|it| it.parent().unwrap().ends_with("announced"));
        marks.filter_map(|mark| mark.file_name()?.to_str()?.split('-').next()?.parse::<u64>().ok()).max()
    };
    let mut old = None;
    for _ in 0..5 {
        old = site.wait_until("the hosts commit", |site| Some(marked(site)).filter(|&latest| latest > old));
    }
    old
}

/// Has a launcher's link hold back what its host says while the run is started again, and returns the commits that the
/// launcher then prints below that start's. The link stalls at once, unless it `has_worked`.
fn commits_after_a_stall(has_worked: bool) -> Vec<u64> {
    let mut site = with_store(1);
    let script = r#""$@" | while read -r line; do
        while [ -e stall ]; do touch stalled; sleep 0.1; done; printf '%s\n' "$line"; done"#;
    fs::write(site.path("ssh"), script).unwrap();
    let stall = |site: &Site| fs::write(site.path("stall"), "").unwrap();
    if !has_worked {
        stall(&site);
    }
    let mut launcher = Command::new(WARPSIM);
    launcher.args(["run", SCENARIO, "--workers", "1", "--run-name", "one"]);
    launcher.args(["--hosts", "hosts", "--launch", "sh ssh"]).current_dir(site.path(""));
    site.spawn(launcher, site.disk(0));
    if has_worked {
        site.await_commit();
        stall(&site);
    }
    site.wait_until("the link stalls", |site| site.path("stalled").exists().then_some(()));
    let later = await_marks(&mut site).unwrap() / MICROSECOND + 300;
    // It is refused if the first start gets past that time before it, and then the store has a later commit all the same.
    site.is_paced = false;
    run_program(&mut site, WARPSIM.as_ref(), 1, &format!("run --workers 1 --run-name one --until {later}us"));
    std::thread::sleep(std::time::Duration::from_secs(4));
    let printed = times(&site, 0, "commit").len();
    fs::remove_file(site.path("stall")).unwrap();
    site.await_line("commit", |line| line["time_ps"].as_u64() > Some(later * MICROSECOND));
    times(&site, 0, "commit").split_off(printed).into_iter().filter(|&time| time < later).collect()
}

#[test]
fn a_launcher_whose_link_has_stalled_prints_no_old_lines() {
    assert_eq!(commits_after_a_stall(true), [0; 0]);
}

#[test]
fn a_link_that_stalls_before_its_first_line_brings_no_late_commits() {
    assert!(commits_after_a_stall(false).is_empty(), "it printed late lines");
}

fn wake_a_launcher(signals: &[Signal]) {
    let mut site = with_store(1);
    start_and_pause(&mut site, "run --workers 1 --hosts 1");
    let old = await_marks(&mut site);
    std::thread::sleep(std::time::Duration::from_secs(3));
    let printed = times(&site, 0, "commit").len();
    signals.iter().for_each(|&how| signal(&site.pid(0), how));
    site.await_line("commit", |line| line["time_ps"].as_u64() > old);
    // It may have been stopped just before it wrote one.
    let woken = times(&site, 0, "commit").split_off(printed);
    assert!(woken.iter().filter(|&&time| Some(time * MICROSECOND) <= old).count() <= 1, "{woken:?}");
}

/// A mark follows its record, and may be far behind it.
#[test]
fn a_host_with_no_name_prints_no_lower_commit_once_a_later_start_has_passed_its_until() {
    for mark in [750 * MICROSECOND, 700 * MICROSECOND - 1] {
        let mut site = with_store(1);
        start_and_pause(&mut site, &format!("{BY_HAND} --workers 1 --until 700us"));
        site.is_paced = false;
        run(&mut site, 1, &format!("{BY_HAND} --workers 1 --until 750us"));
        shell(&format!("cd {:?}/*/*/*/announced && rm * && touch {mark:020}-7", site.path("store")));
        let printed = times(&site, 0, "commit").len();
        signal(&site.pid(0), Signal::CONT);
        assert_eq!(site.await_exit(0), Some(2));
        // It may have been paused between its last check and one line.
        assert!(times(&site, 0, "commit").len() <= printed + 1);
        assert!(site.stderr().contains("run-name") && !site.disk(0).join("partial.json").exists());
    }
}

#[test]
fn a_sequential_run_goes_no_lower_than_its_folders_last_commit() {
    let mut site = Site::new(Wiring::loopback(1));
    run(&mut site, 0, "run --workers 2 --until 30us");
    run(&mut site, 0, "run --sequential --until 10us --keep-checkpoints --checkpoint-at 5us");
    assert!(times(&site, 0, "commit").is_sorted());
    assert_eq!(partial_time(&site, 0), 30);
}

#[test]
fn a_sequential_what_if_prints_no_resumed_line_below_its_folders_last_commit() {
    let mut site = Site::new(Wiring::loopback(1));
    run(&mut site, 1, "run --sequential --until 10us");
    for until in [20, 30] {
        run(&mut site, 0, &format!("run --sequential --from machine1 --until {until}us"));
    }
    assert_eq!((times(&site, 0, "resumed"), times(&site, 0, "commit")), (vec![10], vec![20, 30]));
}

#[test]
fn a_sequential_run_announces_no_commit_that_a_store_or_an_etcd_was_to_keep() {
    let mut site = Site::new(Wiring::loopback(1));
    for flag in ["--store store", "--etcd http://127.0.0.1:1", "--store store --from earlier"] {
        let words = format!("run --sequential --until 10us {flag}");
        assert_eq!(run_program(&mut site, WARPSIM.as_ref(), 0, &words), Some(2));
    }
    assert_eq!(site.stderr().matches("a sequential run keeps").count(), 3);
}

#[test]
fn another_builds_checkpoints_are_neither_loaded_nor_pruned() {
    let mut site = with_store(1);
    let other = site.path("other-build");
    crate::another_build::write(&other);
    assert_eq!(run_program(&mut site, &other, 0, &format!("{BY_HAND} --workers 2 --until 20us")), Some(0));
    let first = checkpoint_files_in(&site.path("store"));
    go_on(&mut site, 1, BY_HAND);
    assert!(!times(&site, 1, "resumed").contains(&20) && first.iter().all(|file| file.exists()));
}

#[test]
fn kept_checkpoints_stay_when_the_run_goes_on_without_the_flag() {
    for (mut site, how) in [
        (Site::new(Wiring::loopback(1)), "--sequential"),
        (Site::new(Wiring::loopback(1)), "--workers 2"),
        (with_store(1), "--workers 2"),
    ] {
        run(&mut site, 0, &format!("run {how} --keep-checkpoints --checkpoint-at 5us,10us --until 20us"));
        let kept = checkpoint_files_in(&site.path(""));
        go_on(&mut site, 0, "run");
        assert!(kept.len() >= 3 && kept.iter().all(|file| file.exists()), "{how}");
        match site.flags.is_empty() {
            true => assert_eq!(checkpoint_files_in(&site.path("")).len(), kept.len() + 2),
            false => assert_one_checkpoint_of_each_start(&site, &kept),
        }
    }
}

#[test]
fn another_runs_checkpoint_makes_a_run_skip_none_that_it_is_to_keep() {
    let mut site = with_store(1);
    run(&mut site, 0, "run --workers 1 --until 30us");
    let keeping = "run --workers 1 --keep-checkpoints --checkpoint-at 5us,10us";
    run(&mut site, 1, &format!("{keeping} --until 40us"));
    assert!([5, 10].iter().all(|&time| has_checkpoint(&site.path("store"), time * MICROSECOND)));
    assert!([5, 10].iter().all(|time| times(&site, 1, "commit").contains(time)));
    // A folder that is moved has a new name in the store, and is past those times.
    fs::rename(site.disk(1), site.disk(2)).unwrap();
    run(&mut site, 2, &format!("{keeping} --until 50us"));
    assert!(times(&site, 2, "resumed").contains(&40) && !site.has_recomputed());
}

/// That is what a leader leaves if it fails once only its followers have the record.
#[test]
fn a_kept_checkpoint_that_only_a_disk_has_recorded_gets_its_record_in_the_store() {
    let mut site = with_store(1);
    let keeping = "run --workers 1 --keep-checkpoints --checkpoint-at 5us";
    run(&mut site, 0, &format!("{keeping} --until 10us"));
    let record = records_in(&site.path("store")).into_iter().max().unwrap();
    fs::remove_file(&record).unwrap();
    run(&mut site, 0, &format!("{keeping} --until 20us"));
    assert!(record.exists() && !site.has_recomputed());
}

/// Whether a store has every file of a checkpoint at this time.
fn has_checkpoint(store: &Path, time: u64) -> bool {
    let names = whole(checkpoint_files_in(store));
    let files = Vec::from_iter(names.iter().map(|name| Vec::from_iter(name.split('-'))));
    let is_whole =
        |file: &Vec<&str>| Ok(files.iter().filter(|it| it[..2] == file[..2]).count()) == file[3].parse();
    files.iter().any(|file| file[0].parse() == Ok(time) && is_whole(file))
}

#[test]
fn commits_are_in_the_store_though_one_machine_has_not_mounted_it() {
    for unmounted in [0, 2] {
        let mut site = Site::new(Wiring::loopback(3));
        // Each host finds another folder under this name, unless they work in the same one.
        site.flags = "--store /proc/self/cwd/store --keep-checkpoints --checkpoint-at 1s".into();
        for host in 0..3 {
            let folder: PathBuf = site.path(if host == unmounted { "local" } else { "mounted" });
            fs::create_dir_all(&folder).unwrap();
            let mut command = site.host_command(host);
            command.current_dir(folder);
            site.spawn(command, site.disk(host));
        }
        (0..2).for_each(|_| site.await_commit());
        assert!(has_checkpoint(&site.path("mounted"), site.committed()));
    }
}

#[test]
fn a_launcher_that_has_not_mounted_the_store_writes_the_partial_result() {
    let mut site = Site::new(Wiring::loopback(4));
    site.flags = "--store /proc/self/cwd/store --until 20us".into();
    fs::create_dir(site.path("mounted")).unwrap();
    let mut launcher = Command::new(WARPSIM);
    launcher.args(["run", SCENARIO, "--workers", "4", "--hosts", "hosts", "--launch", "env -C mounted"]);
    launcher.current_dir(site.path(""));
    site.spawn(launcher, site.disk(0));
    assert_eq!(site.await_exit(0), Some(0));
    site.flags.clear();
    run(&mut site, 1, "run --sequential --until 20us");
    let partial = |machine| fs::read(site.disk(machine).join("partial.json")).unwrap();
    assert_eq!(partial(0), partial(1));
}

/// Those are the three that would send one of the files if all were up.
#[test]
fn a_launcher_without_the_store_writes_the_partial_result_though_every_third_host_is_down() {
    let mut site = Site::new(Wiring::loopback(9));
    site.flags = "--store /proc/self/cwd/store --until 20us".into();
    fs::create_dir(site.path("mounted")).unwrap();
    fs::write(site.path("ssh"), "[ $(($1 % 3)) = 2 ] && exit 255; shift; exec env -C mounted \"$@\"")
        .unwrap();
    let mut launcher = Command::new(WARPSIM);
    launcher.args(["run", SCENARIO, "--workers", "9", "--hosts", "hosts", "--launch", "sh ssh {index}"]);
    launcher.current_dir(site.path(""));
    site.spawn(launcher, site.disk(0));
    assert_eq!((site.await_exit(0), partial_time(&site, 0)), (Some(0), 20));
}

#[test]
fn hosts_that_were_started_by_hand_write_the_partial_result_though_the_first_is_down() {
    let mut site = with_store(3);
    site.flags += " --until 600us";
    site.start_all();
    site.kill(0);
    site.remove_pause_file();
    (1..3).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    assert!((0..3).any(|host| site.disk(host).join("partial.json").exists()));
}

#[test]
fn a_host_that_writes_no_partial_result_does_not_keep_an_earlier_one() {
    let mut site = Site::new(Wiring::loopback(3));
    for machine in 0..3 {
        run(&mut site, machine, "run --sequential --until 10us");
        fs::remove_dir_all(site.disk(machine).join("hosts")).unwrap();
    }
    site.flags = format!("--store {} --until 600us", site.path("store").display());
    site.skip_lines();
    site.start_all();
    site.remove_pause_file();
    (0..3).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    for host in (0..3).filter(|&host| site.disk(host).join("partial.json").exists()) {
        assert_eq!(partial_time(&site, host), 600);
    }
}

/// With a store, at most two hosts write it, so one of the three folders gets none.
#[test]
fn hosts_that_share_a_folder_keep_no_earlier_partial_result() {
    let mut site = Site::new(Wiring::loopback(6));
    for machine in 0..3 {
        run(&mut site, machine, "run --sequential --until 10us");
        fs::remove_dir_all(site.disk(machine).join("hosts")).unwrap();
    }
    site.flags = format!("--store {} --until 400us", site.path("store").display());
    site.skip_lines();
    (0..6).for_each(|host| site.spawn(site.host_command(host), site.disk(host / 2)));
    site.await_commit();
    site.remove_pause_file();
    (0..6).for_each(|host| assert_eq!(site.await_exit(host / 2), Some(0)));
    assert_eq!(partial_time(&site, 0), 400);
    for machine in (1..3).filter(|&machine| site.disk(machine).join("partial.json").exists()) {
        assert_eq!(partial_time(&site, machine), 400);
    }
}

#[test]
fn a_launcher_that_is_stopped_as_it_waits_for_the_partial_result_names_its_commit() {
    let mut site = Site::new(Wiring::loopback(2));
    site.flags = "--store /proc/self/cwd/store --until 20us".into();
    fs::create_dir(site.path("mounted")).unwrap();
    // No `Partial` message arrives, nor the second host's `Finished`. Each is known by its first byte, in base 64.
    let script = r#"lost='A[w-z0-9+/]'; [ $1 = 1 ] && lost="$lost|B[g-v]"; shift
        env -C mounted "$@" | LC_ALL=C grep --line-buffered -avE "^warpsim>($lost)"
        while read -r line; do :; done"#;
    fs::write(site.path("ssh"), script).unwrap();
    let mut launcher = Command::new(WARPSIM);
    launcher.args(["run", SCENARIO, "--workers", "2", "--hosts", "hosts", "--launch", "sh ssh {index}"]);
    launcher.current_dir(site.path(""));
    site.spawn(launcher, site.disk(0));
    site.wait_until("it waits", |site| site.stderr().contains("parts of the partial result").then_some(()));
    signal(&site.pid(0), Signal::TERM);
    assert_eq!(site.await_exit(0), Some(1));
    let last = site.lines_by(0).pop().unwrap();
    assert_eq!(last, serde_json::json!({ "type": "preempted", "time_ps": 20 * MICROSECOND }));
}
