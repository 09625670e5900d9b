//! A run whose name in its store changes, as when it is moved, and one whose machine gets another number.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::site::{Site, signal};
use crate::wiring::{Wiring, shell};

/// Runs to its end in the folder of a machine, and returns its exit status.
fn run(site: &mut Site, machine: usize, flags: &str) -> Option<i32> {
    let mut command = std::process::Command::new(crate::site::WARPSIM);
    command.args(["run", crate::site::SCENARIO, "--workers", "1", "--store"]).arg(site.path("store"));
    command.args(flags.split(' '));
    site.spawn(command, site.disk(machine));
    site.await_exit(machine)
}

/// Likewise for a lone host that is started by hand.
fn by_hand(site: &mut Site, machine: usize, flags: &str) -> Option<i32> {
    let mut command = site.host_command(0);
    command.args(flags.split(' ')).arg("--store").arg(site.path("store"));
    site.spawn(command, site.disk(machine));
    site.await_exit(machine)
}

#[test]
fn an_old_copy_of_a_folder_prints_nothing_below_the_last_commit_under_its_former_name() {
    let mut site = Site::new(Wiring::loopback(1));
    let keeping = "--keep-checkpoints --checkpoint-at 5us,15us,25us";
    assert_eq!(run(&mut site, 0, &format!("{keeping} --until 10us")), Some(0));
    shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(1)));
    assert_eq!(run(&mut site, 0, &format!("{keeping} --until 30us")), Some(0));
    let committed = site.committed();
    assert_eq!(run(&mut site, 1, "--until 20us"), Some(2));
    assert_eq!(run(&mut site, 1, &format!("{keeping} --until 40us")), Some(0));
    assert!(
        site.lines_by(1).iter().filter_map(|line| line["time_ps"].as_u64()).all(|time| time >= committed)
    );
    assert!(!site.has_recomputed());
}

#[test]
fn a_run_under_a_new_name_commits_though_its_leader_has_an_empty_disk() {
    let mut site = Site::new(Wiring::loopback(2));
    assert_eq!(run(&mut site, 1, "--until 20us"), Some(0));
    site.flags = format!("--store {}", site.path("store").display());
    (0..2).for_each(|host| site.start(host));
    site.wait_until("it commits", |site| {
        assert!(!site.stderr().contains("is found again"));
        (site.committed() > 20_000_000).then_some(())
    });
}

#[test]
fn a_moved_run_that_is_past_its_until_computes_nothing_again() {
    let mut site = Site::new(Wiring::loopback(1));
    assert_eq!(run(&mut site, 0, "--until 20us"), Some(0));
    fs::rename(site.disk(0), site.disk(1)).unwrap();
    assert_eq!(run(&mut site, 1, "--until 10us"), Some(0));
    assert!(!site.has_recomputed());
}

#[test]
fn a_sequential_runs_checkpoint_is_found_though_its_machine_is_not_listed_first() {
    let mut site = Site::new(Wiring::loopback(3));
    site.run(&["--sequential", "--until", "20us"]);
    assert_eq!(site.await_exit(0), Some(0));
    fs::rename(site.disk(0), site.disk(1)).unwrap();
    site.start_all();
    assert!(!site.has_recomputed());
}

#[test]
fn a_shared_folder_that_only_one_machine_still_sees_gives_all_its_hosts_files() {
    let mut site = Site::new(Wiring::loopback(5));
    (0..5).for_each(|host| site.spawn(site.host_command(host), site.disk(0)));
    site.await_commit();
    site.cut_power();
    let committed = site.committed();
    site.skip_lines();
    site.start_all();
    assert!(site.logged_start(0) >= committed);
}

#[test]
fn a_clone_that_nothing_tells_from_its_original_leaves_its_last_checkpoint_in_the_store() {
    let mut site = Site::new(Wiring::loopback(1));
    assert_eq!(run(&mut site, 0, "--until 10us"), Some(0));
    // The copy stands for the original, which is stopped.
    shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(1)));
    (21..24).for_each(|until| assert_eq!(run(&mut site, 0, &format!("--until {until}us")), Some(0)));
    assert_eq!(run(&mut site, 1, "--until 15us --run-name original"), Some(0));
    assert!(!site.has_recomputed(), "its checkpoint was removed");
}

#[test]
fn a_folder_that_missed_a_change_to_or_from_hosts_started_by_hand_takes_no_commit_back() {
    for [former, next] in [[by_hand, run], [run, by_hand]] {
        let mut site = Site::new(Wiring::loopback(1));
        let (out, old) = (site.disk(0), site.path("old"));
        assert_eq!(former(&mut site, 0, "--until 10us"), Some(0));
        shell(&format!("cp -a {out:?} {old:?}"));
        assert_eq!(next(&mut site, 0, "--until 30us"), Some(0));
        shell(&format!("rm -r {out:?}; mv {old:?} {out:?}"));
        assert_eq!(former(&mut site, 0, "--until 20us"), Some(2), "it goes back");
        assert_eq!(former(&mut site, 0, "--until 40us"), Some(0));
        assert!(site.lines_by(0).iter().filter_map(|line| line["time_ps"].as_u64()).is_sorted());
        assert!(!site.has_recomputed());
    }
}

#[test]
fn a_copy_is_the_same_run_as_its_original_unless_it_is_given_a_name() {
    let mut site = Site::new(Wiring::loopback(1));
    site.flags = format!("--until 10us --store {}", site.path("store").display());
    site.start(0);
    assert_eq!(site.await_exit(0), Some(0));
    site.flags.clear();
    assert_eq!(run(&mut site, 0, "--until 20us"), Some(0));
    shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(1)));
    shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(2)));
    assert_eq!(run(&mut site, 1, "--until 60us --run-name copy"), Some(0));
    assert_eq!(run(&mut site, 0, "--until 30us"), Some(0));
    assert_eq!(run(&mut site, 2, "--until 50us"), Some(0));
    assert_eq!(run(&mut site, 0, "--until 40us"), Some(2), "it goes back");
}

#[test]
fn a_folder_that_is_restored_where_it_was_before_two_moves_takes_no_commit_back() {
    for engine in ["--until 30us", "--until 30us --hosts 1"] {
        let mut site = Site::new(Wiring::loopback(1));
        let old = site.path("old");
        assert_eq!(run(&mut site, 0, "--until 10us"), Some(0));
        shell(&format!("cp -a {:?} {old:?}", site.disk(0)));
        for (machine, until) in [(1, "--until 20us"), (2, "--until 40us")] {
            shell(&format!("cp -a {0:?} {1:?}; rm -r {0:?}", site.disk(machine - 1), site.disk(machine)));
            assert_eq!(run(&mut site, machine, until), Some(0));
        }
        shell(&format!("mv {old:?} {:?}", site.disk(0)));
        assert_eq!(run(&mut site, 0, engine), Some(2), "it goes back");
    }
}

#[test]
fn a_host_that_is_started_by_hand_again_takes_back_no_commit_of_the_runs_second_path() {
    for (change, first) in [("mv", 0), ("cp -a", 1)] {
        let mut site = Site::new(Wiring::loopback(1));
        assert_eq!(by_hand(&mut site, 0, "--until 10us"), Some(0));
        shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(2)));
        for (machine, until) in [(first, "--until 20us"), (1 - first, "--until 40us")] {
            if machine == 1 {
                shell(&format!("{change} {:?} {:?}", site.disk(0), site.disk(1)));
            }
            assert_eq!(run(&mut site, machine, until), Some(0));
        }
        assert_eq!(by_hand(&mut site, 2, "--until 30us"), Some(2), "it goes back after {change}");
    }
}

#[test]
fn a_launchers_folder_shares_the_commits_of_hosts_started_by_hand_whether_it_is_moved_or_copied() {
    if !crate::site::has_root() {
        return;
    }
    for change in ["mv", "cp -a"] {
        let mut site = Site::new(Wiring::loopback(1));
        let launch = |site: &mut Site, machine, until| {
            // The host has an empty disk each time.
            let login = format!(
                "unshare --mount sh -c 'mount -t tmpfs disk $0; exec \"$@\"' {:?}",
                site.disk(machine)
            );
            let mut command = std::process::Command::new(crate::site::WARPSIM);
            command.args([
                "run",
                crate::site::SCENARIO,
                "--workers",
                "1",
                "--until",
                until,
                "--launch",
                &login,
            ]);
            command.arg("--store").arg(site.path("store")).arg("--hosts").arg(site.path("hosts"));
            site.spawn(command, site.disk(machine));
            assert_eq!(site.await_exit(machine), Some(0));
        };
        assert_eq!(by_hand(&mut site, 0, "--until 10us"), Some(0));
        launch(&mut site, 0, "20us");
        shell(&format!(
            "cd {:?}; mkdir machine2; mv machine0/hosts machine2; cp machine0/job.json machine2",
            site.path("")
        ));
        shell(&format!("{change} {:?} {:?}", site.disk(0), site.disk(1)));
        launch(&mut site, 1, "40us");
        assert_eq!(by_hand(&mut site, 2, "--until 30us"), Some(2), "after {change}");
    }
}

/// With the run's `flags`, the original is paused while its copy goes on.
pub fn assert_original_heeds_its_running_copy(site: &mut Site) {
    site.run(&["--workers", "1", "--until", "10us"]);
    assert_eq!(site.await_exit(0), Some(0));
    shell(&format!("cp -a {:?} {:?}", site.disk(0), site.disk(1)));
    site.run(&["--workers", "1"]);
    site.await_commit();
    signal(&site.pid(0), Signal::STOP);
    let later = 700_000_000;
    site.is_paced = false;
    let mut copy = std::process::Command::new(crate::site::WARPSIM);
    copy.args(["run", crate::site::SCENARIO, "--workers", "1", "--until", &format!("{later}ps")]);
    site.spawn(copy, site.disk(1));
    assert_eq!(site.await_exit(1), Some(0));
    let printed = site.lines_by(0).len();
    site.remove_pause_file();
    signal(&site.pid(0), Signal::CONT);
    assert_eq!(site.await_exit(0), Some(0));
    // It may have been paused between its last check and one line.
    let is_low = |line: &&Value| line["type"] == "commit" && line["time_ps"].as_u64() < Some(later);
    assert!(site.lines_by(0)[printed..].iter().filter(is_low).count() <= 1, "it commits below its copy");
}

/// The other start names its time as soon as it may, and the launcher is woken at once.
#[test]
fn a_launcher_that_is_held_up_briefly_prints_nothing_below_a_later_start() {
    let mut site = Site::new(Wiring::loopback(1));
    site.flags = format!("--run-name one --store {}", site.path("store").display());
    site.checkpoint_every = "20ms";
    site.run(&["--workers", "1", "--hosts", "1"]);
    site.await_commit();
    signal(&site.pid(0), Signal::STOP);
    crate::stores::await_marks(&mut site);
    let mut later = std::process::Command::new(crate::site::WARPSIM);
    later.args(["run", crate::site::SCENARIO, "--workers", "1"]);
    let host = site.roster()["hosts"][0]["pid"].clone();
    signal(&host, Signal::STOP);
    site.spawn(later, site.disk(1));
    let time_of = |line: &Value| line["time_ps"].as_u64();
    let floor = site.wait_until("it names a time", |site| site.lines_by(1).iter().find_map(time_of));
    let printed = site.lines_by(0).len();
    site.kill(1);
    [site.pid(0), host].iter().for_each(|it| signal(it, Signal::CONT));
    site.wait_until("it goes on", |site| site.lines_by(0).iter().filter_map(time_of).find(|&it| it > floor));
    // It may have been paused between its last check and one line.
    let low = site.lines_by(0)[printed..].iter().filter_map(time_of).filter(|&time| time < floor).count();
    assert!(low <= 1, "{low} lines are below the later start's");
}

#[test]
fn a_folder_commits_nothing_below_its_copy_that_runs_on_the_same_store() {
    let mut site = Site::new(Wiring::loopback(1));
    site.flags = format!("--store {}", site.path("store").display());
    assert_original_heeds_its_running_copy(&mut site);
    assert!(!site.has_recomputed(), "it passes over its copy's checkpoint");
}
