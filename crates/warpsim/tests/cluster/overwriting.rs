//! A launch with `--overwrite` that a host refuses removes nothing, on any machine.

use std::fs;

use crate::launcher::launch_on_own_disks;
use crate::site::{Site, has_root};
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
