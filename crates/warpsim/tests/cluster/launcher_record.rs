//! A launcher's record of the last commit, when it is lost, copied or can't be written, and when the hosts change.

use std::fs;

use rustix::process::Signal;

use crate::files::records_in;
use crate::floors::{assert_commits_wait, go_on, kill_launch, launch_unless_off, run_on_one_machine};
use crate::launcher::{launch, launch_on_own_disks, own_disk};
use crate::site::{Site, has_root, signal};
use crate::wiring::{Wiring, shell};

const LACKS_LAUNCHER: &str =
    "the launcher's folder that keeps this run's last commit is found again, or --take-over";

#[test]
fn a_launchers_record_outlives_every_hosts_disk_and_binds_a_plain_run_too() {
    let mut site = Site::new(Wiring::loopback(3));
    launch(&mut site, "3", "");
    (0..3).for_each(|_| site.await_commit());
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        fs::remove_dir_all(site.disk(0).join("hosts")).unwrap();
        launch(site, "3", "");
        site.await_line("recomputing", |_| true);
    });
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        fs::remove_dir_all(site.disk(0).join("hosts")).unwrap();
        site.run(&["--workers", "2"]);
        site.await_line("recomputing", |_| true);
    });
    site.finish();
}

#[test]
fn a_launcher_that_has_lost_its_folder_waits_until_it_takes_over() {
    let mut site = Site::new(Wiring::loopback(6));
    launch_unless_off(&mut site);
    site.await_commit();
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        fs::remove_dir_all(site.disk(0).join("launcher")).unwrap();
        let switch = site.path(&site.wiring.address(5));
        fs::write(&switch, "").unwrap();
        launch_unless_off(site);
        assert_commits_wait(site, LACKS_LAUNCHER, 0);
        kill_launch(site);
        site.flags = "--take-over".into();
        launch_unless_off(site);
        assert_commits_wait(site, "--take-over has waited 30 s", 0);
        fs::remove_file(&switch).unwrap();
    });
}

/// The only former machine that is still listed has missed the same commits as the copy.
#[test]
fn an_old_copy_of_a_launchers_folder_does_not_stand_in_for_its_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(8));
    site.list_hosts(6);
    let prelude = format!("[ -e {:?}/$machine ] && exit 255; {}", site.path(""), own_disk(&site));
    launch(&mut site, "6", &prelude);
    let last_disk = site.path(&format!("disk-of-{}", site.wiring.address(5)));
    site.await_commit();
    site.wait_until("the last machine has recorded commits", |_| records_in(&last_disk).get(1).map(drop));
    kill_launch(&mut site);
    let (folder, backup) = (site.disk(0).join("launcher"), site.path("backup"));
    shell(&format!("cp -a {folder:?} {backup:?}"));
    fs::write(site.path(&site.wiring.address(5)), "").unwrap();
    go_on(&mut site, |site| launch(site, "6", &prelude));
    (0..3).for_each(|_| site.await_commit());
    kill_launch(&mut site);

    shell(&format!("rm -r {folder:?} {:?}; cp -a {backup:?} {folder:?}", site.path(&site.wiring.address(5))));
    let list = |site: &Site, machines: &[usize]| {
        let lines = machines.iter().map(|&machine| site.wiring.address(machine) + "\n");
        fs::write(site.path("hosts"), String::from_iter(lines)).unwrap();
    };
    go_on(&mut site, |site| {
        let earlier = site.lines().len();
        list(site, &[5, 6, 7]);
        launch(site, "6", &prelude);
        site.wait_until("the run says why it waits", |site| {
            assert!(site.lines()[earlier..].iter().all(|(_, it)| it["type"] != "commit"), "it has committed");
            site.stderr().contains(LACKS_LAUNCHER).then_some(())
        });
        kill_launch(site);
        list(site, &[5, 0, 1, 2]);
        site.flags = "--take-over".into();
        launch(site, "6", &prelude);
    });
}

#[test]
fn a_copy_of_a_launchers_folder_that_lacks_its_secret_does_not_stand_in_for_its_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    launch_on_own_disks(&mut site);
    let last_disk = site.path(&format!("disk-of-{}", site.wiring.address(3)));
    site.await_commit();
    site.wait_until("the last machine has recorded commits", |_| records_in(&last_disk).get(2).map(drop));
    kill_launch(&mut site);
    let (launcher, out) = (site.disk(0).join("launcher"), site.disk(3));
    shell(&format!("cp -a {last_disk:?} {out:?}; cp -a {launcher:?} {out:?}; rm {out:?}/launcher/secret"));
    run_on_one_machine(&mut site, 3);
    assert_commits_wait(&mut site, LACKS_LAUNCHER, 3);
}

/// As when a job is queued again, and its new nodes include the one on which it was launched before.
#[test]
fn a_former_launchers_record_on_a_listed_machine_stands_in_for_its_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(7));
    site.list_hosts(5);
    launch_on_own_disks(&mut site);
    site.await_commit();
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        let kept = site.path(&format!("disk-of-{}", site.wiring.address(0)));
        fs::rename(site.disk(0).join("launcher"), kept.join("launcher")).unwrap();
        let lines = [5, 0, 6].map(|host| site.wiring.address(host) + "\n");
        fs::write(site.path("hosts"), lines.concat()).unwrap();
        launch_on_own_disks(site);
    });
}

#[test]
fn a_run_that_began_on_the_launchers_machine_goes_on_from_its_last_commit_on_others() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(2));
    site.run(&["--workers", "2"]);
    site.await_commit();
    go_on(&mut site, |site| {
        // Only its records are left to go by.
        site.assert_no_process_is_left();
        let files = crate::files::files_in(&site.disk(0)).into_iter();
        let checkpoints = files.filter(|file| file.iter().any(|part| part == "checkpoints"));
        checkpoints.for_each(|file| fs::remove_file(file).unwrap());
        launch_on_own_disks(site);
        site.await_line("recomputing", |_| true);
    });
}

#[test]
fn a_launcher_holds_back_the_commits_that_it_cannot_record() {
    let mut site = Site::new(Wiring::loopback(2));
    launch(&mut site, "2", "");
    site.await_commit();
    let folder = records_in(&site.disk(0).join("launcher"))[0].parent().unwrap().to_owned();
    // A write makes its folder again if that is missing.
    site.wait_until("a file is in its place", |_| {
        _ = fs::remove_dir_all(&folder);
        fs::write(&folder, "").ok()
    });
    assert_commits_wait(&mut site, "until the launcher can record them", 0);
    fs::remove_file(&folder).unwrap();
    site.await_commit();
    site.finish();
}

#[test]
fn a_launch_commits_though_a_machine_never_starts_and_again_after_a_power_cut() {
    let mut site = Site::new(Wiring::loopback(6));
    fs::write(site.path(&site.wiring.address(5).to_string()), "").unwrap();
    launch_unless_off(&mut site);
    site.await_commit();
    kill_launch(&mut site);
    go_on(&mut site, launch_unless_off);
    site.finish();
}

#[test]
fn a_launch_with_fewer_lines_stops_every_host_of_the_last() {
    let mut site = Site::new(Wiring::loopback(3));
    launch(&mut site, "3", "");
    site.await_commit();
    site.wait_until("all hosts have started", |site| {
        (site.disk(0).join("hosts/2/control/socket").exists()).then_some(())
    });
    go_on(&mut site, |site| {
        site.list_hosts(2);
        launch(site, "3", "");
    });
    let is_third =
        |pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|words| words.ends_with(b"--index\x002\0"));
    site.wait_until("the third host is gone", |site| {
        site.alive().into_iter().all(|(pid, _)| !is_third(pid)).then_some(())
    });
    let log = fs::read_to_string(site.disk(0).join("hosts/2/log")).unwrap();
    assert!(log.contains("taken over by another launch"), "it went on to the end");
    signal(&site.pid(0), Signal::INT);
    site.assert_no_process_is_left();
}
