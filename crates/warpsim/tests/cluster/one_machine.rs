//! Checkpoints on one machine, the folder that holds them, and `warpsim verify`.

use std::fs;
use std::process::{Command, Output};

use rustix::process::Signal;

use crate::files::{checkpoint_files_in, files_in, flip_a_bit, records_in, whole};
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::Wiring;

fn under_way(flags: &[&str]) -> Site {
    let mut site = Site::new(Wiring::loopback(1));
    site.run(flags);
    site.await_commit();
    site
}

fn warpsim(site: &Site, words: &[&str]) -> Output {
    Command::new(WARPSIM).args(words).arg(site.disk(0)).output().unwrap()
}

#[test]
fn a_killed_run_resumes_with_any_number_of_hosts_and_workers() {
    let mut site = under_way(&["--workers", "3"]);
    for (hosts, flags) in
        [(1, "--workers 5"), (6, "--hosts 6 --workers 7"), (2, "--hosts 2 --workers 4"), (1, "--workers 2")]
    {
        site.survive(hosts, |site| {
            site.kill(0);
            site.assert_no_process_is_left();
            site.run(&Vec::from_iter(flags.split(' ')));
        });
    }
    assert!(!site.has_recomputed());
    site.finish();
    assert!(warpsim(&site, &["verify"]).status.success());
}

#[test]
fn one_machine_replaces_a_dead_worker_and_a_finished_run_is_not_run_again() {
    // A worker that a busy machine starves would be replaced too, and count as a second recovery.
    let mut site = under_way(&["--workers", "3", "--pause-limit", "1h"]);
    site.survive(1, |site| site.kill_worker(1));
    site.finish();
    let account = fs::read_to_string(site.disk(0).join("run.json")).unwrap();
    assert!(account.contains("\"recoveries\": 1,"), "{account}");
    let before = site.lines().len();
    site.run(&["--hosts", "3"]);
    site.finish();
    assert_eq!(Vec::from_iter(site.lines()[before..].iter().map(|(_, line)| &line["type"])), ["done"]);
}

/// On the pause file, a run would wait for a checkpoint however late it came.
#[test]
fn checkpoints_keep_up_with_the_work_after_a_recovery() {
    let mut site = under_way(&["--workers", "3"]);
    site.survive(1, |site| {
        site.kill_worker(1);
        site.remove_pause_file();
    });
    site.finish();
}

#[test]
fn until_commits_at_that_time_and_the_run_goes_on_from_it() {
    let mut site = Site::new(Wiring::loopback(1));
    for (flags, time) in
        [("--until 0ps", 0), ("--until 20us --hosts 3", 20_000_000), ("--until 20us", 20_000_000)]
    {
        site.run(&Vec::from_iter(flags.split(' ').chain(["--workers", "3"])));
        assert_eq!(site.await_exit(0), Some(0));
        let (_, last) = site.lines().pop().unwrap();
        assert!(last["type"] == "commit" && last["time_ps"] == time, "{last}");
    }
    assert!(!site.disk(0).join("result.json").exists());
    site.survive(1, |site| site.run(&["--workers", "2"]));
    site.finish();
}

#[test]
fn a_run_that_is_already_past_its_until_copies_that_commit_to_three_disks_before_it_prints_it() {
    let mut site = Site::new(Wiring::loopback(1));
    for flags in ["--until 20us", "--until 10us --hosts 3"] {
        site.run(&Vec::from_iter(flags.split(' ').chain(["--workers", "3"])));
        assert_eq!(site.await_exit(0), Some(0));
        let (_, last) = site.lines().pop().unwrap();
        assert!(last["type"] == "commit" && last["time_ps"] == 20_000_000, "{last}");
    }
    for disk in (0..3).map(|host| site.disk(0).join(format!("hosts/{host}"))) {
        for files in [records_in(&disk), checkpoint_files_in(&disk)] {
            assert!(whole(files).iter().any(|name| name.starts_with("00000000000020000000-")), "{disk:?}");
        }
    }
}

#[test]
fn reruns_at_one_until_keep_two_checkpoints_and_no_more() {
    let mut site = Site::new(Wiring::loopback(1));
    for _ in 0..4 {
        site.run(&["--until", "20us", "--workers", "2"]);
        assert_eq!(site.await_exit(0), Some(0));
    }
    assert_eq!(checkpoint_files_in(&site.disk(0)).len(), 2);
}

#[test]
fn commits_do_not_go_back_when_every_record_of_them_is_damaged() {
    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--workers", "3", "--until", "600us"]);
    site.remove_pause_file();
    assert_eq!(site.await_exit(0), Some(0));
    let damaged = records_in(&site.disk(0));
    damaged.iter().for_each(flip_a_bit);
    // Or it would be past them before it had a checkpoint to keep quiet about.
    site.write_pause_file();
    site.run(&["--workers", "1"]);
    site.wait_until("an earlier checkpoint is recorded", |site| {
        (records_in(&site.disk(0)).len() > damaged.len()).then_some(())
    });
    // At full speed, it could end before it had a checkpoint past them.
    site.await_line("resumed", |_| true);
    site.finish();
    assert!(site.lines().iter().any(|(_, line)| line["type"] == "resumed" && line["time_ps"] == 600_000_000));
    assert!(site.stderr().contains("is damaged"));
}

#[test]
fn a_damaged_checkpoint_is_found_by_verify_and_computed_again_by_run() {
    let mut site = under_way(&["--workers", "2"]);
    site.await_commit();
    site.kill(0);
    assert!(warpsim(&site, &["verify"]).status.success());
    checkpoint_files_in(&site.disk(0)).iter().for_each(flip_a_bit);
    assert_eq!(warpsim(&site, &["verify"]).status.code(), Some(1));
    site.survive(1, |site| site.run(&["--workers", "3"]));
    assert!(site.stderr().contains("is damaged"));
    site.finish();
}

#[test]
fn verify_fails_if_there_is_nothing_to_compare() {
    let site = Site::new(Wiring::loopback(1));
    assert!(warpsim(&site, &["run", SCENARIO, "--workers=2", "--until=50us", "--out"]).status.success());
    fs::remove_dir_all(site.disk(0).join("hosts")).unwrap();
    let verified = warpsim(&site, &["verify"]);
    assert_eq!(verified.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&verified.stderr).contains("nothing was verified"));
}

#[test]
fn hosts_on_one_machine_fail_at_once_if_loopback_is_down() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    // A new network namespace has its loopback interface down.
    let mut command = Command::new("unshare");
    command.args(["--net", WARPSIM, "run", SCENARIO, "--hosts", "2"]);
    site.spawn(command, site.disk(0));
    assert_eq!(site.await_exit(0), Some(2));
    assert!(site.stderr().contains("loopback"), "{}", site.stderr());
}

#[test]
fn verify_finds_a_result_or_a_commit_that_is_not_the_scenarios() {
    let site = Site::new(Wiring::loopback(1));
    let run = |flags: &[&str]| {
        assert!(
            warpsim(&site, &[&["run", SCENARIO, "--workers=2"], flags, &["--out"]].concat()).status.success()
        )
    };
    let store = || {
        fs::read_dir(site.disk(0).join("hosts/0"))
            .unwrap()
            .flatten()
            .find(|entry| entry.path().is_dir())
            .unwrap()
            .path()
    };
    run(&["--set=seed=2", "--until=50us"]);
    fs::rename(store(), site.path("foreign")).unwrap();
    fs::remove_dir_all(site.disk(0)).unwrap();
    run(&[]);
    assert!(warpsim(&site, &["verify"]).status.success());

    let result = site.disk(0).join("result.json");
    flip_a_bit(&result);
    assert_eq!(warpsim(&site, &["verify"]).status.code(), Some(1));
    flip_a_bit(&result);
    let ours = store();
    fs::remove_dir_all(&ours).and_then(|()| fs::rename(site.path("foreign"), ours)).unwrap();
    assert!(String::from_utf8_lossy(&warpsim(&site, &["verify"]).stderr).contains("the checkpoint at 50us"));
}

#[test]
fn another_scenarios_folder_is_refused_untouched() {
    let mut site = under_way(&["--workers", "2"]);
    site.kill(0);
    let contents =
        || Vec::from_iter(files_in(&site.disk(0)).into_iter().map(|file| (fs::read(&file).unwrap(), file)));
    let before = contents();
    for mode in ["--sequential", "--workers=2", "--hosts=3"] {
        assert_eq!(
            warpsim(&site, &["run", SCENARIO, mode, "--set", "seed=2", "--out"]).status.code(),
            Some(2)
        );
    }
    assert!(contents() == before);
}

#[test]
fn a_second_run_in_a_busy_folder_is_refused_and_does_no_harm() {
    let mut site = under_way(&["--workers", "2"]);
    signal(&site.pid(0), Signal::STOP);
    let second = warpsim(&site, &["run", SCENARIO, "--hosts", "2", "--out"]);
    signal(&site.pid(0), Signal::CONT);
    assert_eq!(second.status.code(), Some(2));
    site.finish();
}
