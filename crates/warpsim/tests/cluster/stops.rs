//! What a launched run that was stopped leaves to the next launch.

use std::fs;

use rustix::process::Signal;

use crate::files::files_in;
use crate::launcher::{launch, launch_on_own_disks, own_disk, pid_of};
use crate::membership::list;
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::{Wiring, shell};

fn resumes_on_other_machines(flags: &str, stop: fn(&mut Site), resume: fn(&mut Site)) {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(7));
    list(&site, 0..4);
    site.flags = flags.into();
    launch_on_own_disks(&mut site);
    stop(&mut site);
    site.assert_no_process_is_left();
    for host in 0..4 {
        fs::remove_dir_all(site.path(&format!("disk-of-{}", site.wiring.address(host)))).unwrap();
    }
    list(&site, 4..7);
    site.flags.clear();
    resume(&mut site);
    assert!(!site.has_recomputed());
    site.finish();
}

fn launch_again(site: &mut Site) {
    site.survive(3, launch_on_own_disks);
    site.await_commit();
    assert!(files_in(&site.disk(0)).iter().all(|file| file.iter().all(|part| part != "gathered")));
}

#[test]
fn a_run_that_was_stopped_by_a_signal_resumes_on_other_machines() {
    resumes_on_other_machines(
        "",
        |site| {
            (0..2).for_each(|_| site.await_commit());
            signal(&site.pid(0), Signal::TERM);
            assert_eq!(site.await_exit(0), Some(1));
        },
        launch_again,
    );
}

#[test]
fn a_run_that_has_reached_until_resumes_on_other_machines() {
    resumes_after_until(launch_again);
}

fn resumes_after_until(resume: fn(&mut Site)) {
    resumes_on_other_machines("--until 100us", |site| assert_eq!(site.await_exit(0), Some(0)), resume);
}

#[test]
fn a_stopped_run_resumes_on_machines_whose_disks_were_cleaned_though_it_gains_a_store() {
    resumes_after_until(|site| {
        list(site, 0..3);
        site.flags = format!("--store {}", site.path("store").display());
        launch_again(site);
    });
}

#[test]
fn a_stopped_run_resumes_on_its_launchers_machine_alone() {
    resumes_after_until(|site| site.survive(1, |site| site.run(&["--workers", "2"])));
}

#[test]
fn a_host_that_reads_an_earlier_launchers_order_to_stop_does_not_end_the_next_launch() {
    let mut site = Site::new(Wiring::loopback(7));
    // As behind `ssh`, a host outlives the command that has started it.
    launch(&mut site, "7", "setsid");
    site.await_commit();
    let late = pid_of(&mut site, 6);
    site.survive(6, |_| signal(&late, Signal::STOP));
    signal(&site.pid(0), Signal::TERM);
    site.await_line("preempted", |_| true);
    let first = pid_of(&mut site, 0);
    site.wait_until("the order is given", |site| {
        site.alive().iter().all(|(pid, _)| *pid != first).then_some(())
    });
    site.kill(0);
    site.skip_lines();
    launch(&mut site, "7", "setsid");
    site.await_line("started", |_| true);
    signal(&late, Signal::CONT);
    (0..3).for_each(|_| site.await_commit());
    site.finish();
}

#[test]
fn a_new_launcher_is_not_told_of_a_commit_that_was_made_before_it_came() {
    let mut site = Site::new(Wiring::loopback(3));
    site.checkpoint_every = "3s";
    launch(&mut site, "6", "");
    site.await_commit();
    site.kill(0);
    site.skip_lines();
    let last = site.committed();
    launch(&mut site, "6", "");
    assert!(site.await_line("commit", |_| true)["time_ps"].as_u64() > Some(last));
    site.finish();
}

#[test]
fn one_backup_of_a_launchers_folder_can_be_restored_twice() {
    let mut site = Site::new(Wiring::loopback(3));
    let (folder, backup) = (site.disk(0).join("launcher"), site.path("backup"));
    for until in [20, 40, 60] {
        site.flags = format!("--until {until}us");
        launch(&mut site, "6", "");
        assert_eq!(site.await_exit(0), Some(0));
        shell(&format!(
            "[ -e {backup:?} ] || cp -a {folder:?} {backup:?}; rm -r {folder:?}; cp -a {backup:?} {folder:?}"
        ));
    }
}

#[test]
fn a_launchers_folder_remembers_its_store_though_no_host_shares_it() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    list(&site, 0..2);
    site.flags = format!("--until 20us --store {}", site.path("store").display());
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.flags.clear();
    list(&site, 2..4);
    for start in [launch_on_own_disks, |site: &mut Site| site.run(&["--workers", "1"])] {
        let earlier = site.stderr().len();
        start(&mut site);
        site.wait_until("it misses the store", |site| {
            assert_eq!(site.committed(), 20_000_000);
            site.stderr()[earlier..].contains("the store that keeps").then_some(())
        });
        site.kill(0);
    }
}

#[test]
fn a_sequential_runs_checkpoint_is_found_though_its_machine_is_not_listed_first() {
    let mut site = Site::new(Wiring::loopback(3));
    let out = site.disk(1);
    shell(&format!("{WARPSIM:?} run {SCENARIO:?} --sequential --until 20us --out {out:?}"));
    site.start_all();
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn the_partial_result_is_published_before_the_checkpoint_is_gathered() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--until 20us".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    let written = |name: &str| {
        let file = files_in(&site.disk(0)).into_iter().find(|file| file.to_string_lossy().contains(name));
        file.unwrap().metadata().unwrap().modified().unwrap()
    };
    assert!(written("machine0/partial.json") <= written("gathered/checkpoints/"));
}

#[test]
fn a_launcher_that_attaches_is_told_which_store_to_remember() {
    let mut site = Site::new(Wiring::loopback(2));
    site.flags = format!("--store {}", site.path("store").display());
    launch(&mut site, "2", "");
    site.await_commit();
    site.kill(0);
    let memory = site.disk(0).join("launcher/authority.json");
    fs::remove_file(&memory).unwrap();
    launch(&mut site, "2", "");
    site.await_commit();
    assert!(fs::read_to_string(memory).is_ok_and(|text| text.contains("Store")));
    site.finish();
}

#[test]
fn a_run_that_stops_without_a_new_commit_resumes_on_other_machines() {
    let stop = |site: &mut Site| {
        site.await_commit();
        // Two of four are too few to commit, and have a copy of every file.
        let dead = [2, 3].map(|host| pid_of(site, host));
        fs::remove_file(site.path("ssh")).unwrap();
        site.await_notice("going on with 2 of 4", |_| dead.iter().for_each(|pid| signal(pid, Signal::KILL)));
        signal(&site.pid(0), Signal::TERM);
        assert_eq!(site.await_exit(0), Some(1));
    };
    resumes_on_other_machines("", stop, launch_again);
}

#[test]
fn a_checkpoint_in_the_hosts_folders_on_the_launchers_disk_is_given_to_other_machines() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(6));
    list(&site, 0..3);
    site.flags = "--until 20us".into();
    launch(&mut site, "6", "");
    assert_eq!(site.await_exit(0), Some(0));
    fs::remove_file(site.path("ssh")).unwrap();
    list(&site, 3..6);
    site.flags.clear();
    launch_again(&mut site);
    assert!(!site.has_recomputed());
    site.finish();
}

/// Has each login but the first signal the launcher at its first line that begins with these letters, and hold that line up.
fn signal_launcher_at(site: &Site, letters: &str, how: &str) {
    let filter = format!(
        r#"while read -r line; do case "$seen$line" in 'warpsim>'{letters}*)
             seen=yes; mkdir {:?} || {{ sleep 1; kill -{how} $PPID; sleep 2; }};; esac; printf '%s\n' "$line"; done"#,
        site.path("first")
    );
    let login = format!("machine=$1; shift; {} sh -c \"$*\" | {filter}", own_disk(site));
    fs::write(site.path("ssh"), login).unwrap();
}

#[test]
fn a_signal_while_the_partial_result_is_sent_does_not_skip_the_gathering() {
    let stop = |site: &mut Site| {
        assert_eq!(site.await_exit(0), Some(0));
        signal_launcher_at(site, "A[w-z0-9+/]", "TERM");
        site.flags = "--until 100us".into();
        launch_on_own_disks(site);
        site.await_exit(0);
        assert!(site.committed() == 100_000_000 && site.path("first").exists());
        fs::remove_file(site.path("ssh")).unwrap();
    };
    resumes_on_other_machines("--until 10us", stop, launch_again);
}

#[test]
fn hosts_whose_launcher_is_killed_as_they_fetch_the_checkpoint_fetch_it_from_the_next() {
    resumes_after_until(|site| {
        list(site, 0..4);
        fs::create_dir(site.path("first")).unwrap();
        signal_launcher_at(site, "C[Q-Za-f]", "KILL");
        launch_on_own_disks(site);
        assert_eq!(site.await_exit(0), None);
        site.wait_until("the hosts have ended", |site| {
            let has_begun = files_in(&site.path("")).iter().any(|file| file.ends_with("probe"));
            assert!(!has_begun, "a host has begun without the checkpoint");
            site.alive().is_empty().then_some(())
        });
        fs::remove_file(site.path("ssh")).unwrap();
        site.survive(4, launch_on_own_disks);
    });
}

#[test]
fn hosts_that_have_the_record_of_a_stop_fetch_the_files_that_they_have_lost() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--until 20us".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.assert_no_process_is_left();
    shell(&format!("rm {:?}*/hosts/*/*/checkpoints/*", site.path("disk-of-")));
    site.flags.clear();
    launch_again(&mut site);
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_launcher_gets_the_partial_result_from_hosts_that_have_sent_it_to_a_paused_one() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--until 400us".into();
    launch_on_own_disks(&mut site);
    site.await_commit();
    signal(&site.pid(0), Signal::STOP);
    site.remove_pause_file();
    for host in 0..3 {
        let log = site.path(&format!("disk-of-{}/hosts/{host}/log", site.wiring.address(host)));
        let is_last_commit = |line: &str| line.contains("Commit(") && line.contains("time: 400us");
        site.wait_until("it has stopped", |_| {
            fs::read_to_string(&log).ok()?.lines().any(is_last_commit).then_some(())
        });
    }
    site.skip_lines();
    launch_on_own_disks(&mut site);
    site.await_epoch(3, |_| true);
    assert_eq!(site.await_exit(0), Some(0));
    assert!(site.disk(0).join("partial.json").exists());
}

#[test]
fn a_launcher_forgets_a_store_that_a_run_on_its_machine_has_taken_over_from() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    list(&site, 0..2);
    site.flags = format!("--until 10us --store {}", site.path("store").display());
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.flags.clear();
    site.run(&["--workers", "1", "--until", "20us", "--take-over"]);
    assert_eq!(site.await_exit(0), Some(0));
    list(&site, 2..4);
    launch_on_own_disks(&mut site);
    site.wait_until("it commits", |site| {
        assert!(!site.stderr().contains("the store that keeps"), "it asks for --take-over again");
        (site.committed() > 20_000_000).then_some(())
    });
}
