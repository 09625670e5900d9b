//! A launch with `--overwrite` that a host refuses removes nothing, on any machine.

use std::fs;

use rustix::process::Signal;

use crate::files::records_in;
use crate::launcher::{launch, launch_on_own_disks, own_disk};
use crate::site::{Site, has_root, signal};
use crate::wiring::Wiring;

#[test]
fn overwriting_removes_nothing_if_a_host_refuses_its_own_disk() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--until 10us --overwrite".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.assert_no_process_is_left();
    let disks = [0, 1, 2].map(|host| site.path(&format!("disk-of-{}", site.wiring.address(host))));
    let (out, job) = (site.disk(0), fs::read(disks[0].join("job.json")).unwrap());
    let has_old_run = |folder: &std::path::Path| fs::read(folder.join("job.json")).is_ok_and(|it| it == job);
    fs::write(disks[2].join("summary.txt"), "the user's").unwrap();
    site.overrides = vec!["seed=99"];
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(2));
    assert!(has_old_run(&out) && has_old_run(&disks[0]) && site.stderr().contains("summary.txt"));

    // The hosts' copies are now the only ones.
    fs::remove_dir_all(&out).unwrap();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(2));
    assert!(has_old_run(&disks[0]));

    fs::remove_file(disks[2].join("summary.txt")).unwrap();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    assert!(!has_old_run(&disks[0]));
}

#[test]
fn a_launch_that_is_refused_removes_none_of_its_scenarios_earlier_commits() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    let run = |site: &mut Site, flags: &str| {
        site.flags = flags.into();
        launch_on_own_disks(site);
        let status = site.await_exit(0);
        site.assert_no_process_is_left();
        // A launch that is refused leaves no folder.
        assert_eq!(fs::remove_dir_all(site.disk(0)).is_ok(), status == Some(0));
        status
    };
    assert_eq!(run(&mut site, "--until 20us"), Some(0));
    let disks = [0, 1, 2].map(|host| site.path(&format!("disk-of-{}", site.wiring.address(host))));
    let job = fs::read(disks[0].join("job.json")).unwrap();
    for disk in &disks {
        fs::create_dir_all(disk.join("warpsim-replaced/1")).unwrap();
        fs::write(disk.join("warpsim-replaced/1/job.json"), "{}").unwrap();
    }
    assert_eq!(run(&mut site, "--until 10us --overwrite"), Some(2));
    assert!(disks.iter().all(|disk| fs::read(disk.join("job.json")).unwrap() == job));
}

#[test]
fn hosts_remove_the_old_run_once_their_launcher_has_announced_a_commit() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--until 10us".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.assert_no_process_is_left();
    site.skip_lines();
    site.flags = "--set seed=99 --overwrite".into();
    launch_on_own_disks(&mut site);
    site.await_line("commit", |_| true);
    let disks = [0, 1, 2].map(|host| site.path(&format!("disk-of-{}", site.wiring.address(host))));
    site.wait_until("it is removed", |_| {
        disks.iter().all(|it| !it.join("warpsim-replaced").exists()).then_some(())
    });
}

#[test]
fn a_failed_launch_gives_up_no_checkpoint_of_a_run_that_had_begun_on_another_machine() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    let disks = [0, 1, 2].map(|host| site.path(&format!("disk-of-{}", site.wiring.address(host))));
    let prelude = format!("[ -e {:?}$machine ] && exit 255; {}", site.path("down-"), own_disk(&site));
    let stop_early = |site: &mut Site, flags: &str| {
        site.flags = format!("--until 10us {flags}");
        launch(site, "3", &prelude);
        assert_eq!(site.await_exit(0), Some(0));
        site.assert_no_process_is_left();
        fs::remove_dir_all(site.disk(0)).unwrap();
    };
    stop_early(&mut site, "--set seed=99");
    fs::rename(&disks[1], site.path("other")).unwrap();
    stop_early(&mut site, "--overwrite");
    fs::remove_dir_all(&disks[1]).unwrap();
    fs::rename(site.path("other"), &disks[1]).unwrap();

    // Two machines take checkpoints, but announce none.
    fs::write(site.path(&format!("down-{}", site.wiring.address(2))), "").unwrap();
    site.flags = "--overwrite".into();
    site.skip_lines();
    launch(&mut site, "3", &prelude);
    site.await_line("started", |_| true);
    let has_records =
        || disks[1].join("warpsim-replaced/1").exists() && !records_in(&disks[1].join("hosts")).is_empty();
    site.wait_until("a checkpoint is recorded", |_| has_records().then_some(()));
    signal(&site.pid(0), Signal::INT);
    site.wait_until("it is stopping", |site| site.stderr().contains("Ctrl-C again").then_some(()));
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    assert!(has_records(), "its checkpoints have been given up");
}
