//! Only a whole copy of a finished run's files is handed on.

use std::fs;

use rustix::process::Signal;

use crate::files::flip_a_bit;
use crate::launcher::{launch, own_disk};
use crate::promises;
use crate::site::{Site, has_root, signal};
use crate::wiring::Wiring;

const TABLE: &str = "tables/links.parquet";

#[test]
fn a_launcher_gets_the_files_as_they_were_published_though_its_only_host_has_lost_some() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    let (prelude, out) = (own_disk(&site), site.disk(0));
    launch(&mut site, "1", &prelude);
    site.finish();
    let table = fs::read(out.join(TABLE)).unwrap();
    let is_disk = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with("disk-of-");
    let disk = fs::read_dir(site.path("")).unwrap().flatten().find(is_disk).unwrap().path();
    // The launcher was away, and so has nothing.
    for folder in [&disk, &out] {
        fs::remove_dir_all(folder.join("tables")).unwrap();
    }
    fs::remove_file(out.join("result.json")).unwrap();
    launch(&mut site, "1", &prelude);
    assert_eq!(site.await_exit(0), Some(0));
    assert!(fs::read(out.join(TABLE)).ok() == Some(table));
    assert!(site.stderr().contains("are not handed on"));
}

#[test]
fn a_host_whose_copy_has_changed_is_done_and_a_late_one_gets_anothers() {
    let mut site = Site::under_way(Wiring::loopback(3));
    site.finish();
    let changed = site.disk(0).join(TABLE);
    flip_a_bit(&changed);
    let as_changed = fs::read(&changed).unwrap();
    fs::remove_dir_all(site.disk(2)).unwrap();
    site.start(2);
    site.wait_until("it listens", |site| site.disk(2).join("hosts/2/probe").exists().then_some(()));
    site.start(0);
    assert_eq!(site.await_exit(0), Some(0));
    assert!(site.stderr().contains(TABLE) && fs::read(&changed).unwrap() == as_changed);
    // One that has finished stays only a moment.
    site.wait_until("the late host has the files", |site| {
        site.start(1);
        assert_eq!(site.await_exit(1), Some(0));
        site.disk(2).join("result.json").exists().then_some(())
    });
    assert_eq!(site.await_exit(2), Some(0));
    promises::check_files(&[site.disk(1), site.disk(2)], &[]);
}

#[test]
fn a_paused_host_that_wakes_in_a_finished_folder_is_done_though_a_file_was_edited() {
    let mut site = Site::new(Wiring::loopback(3));
    fs::create_dir(site.disk(0)).unwrap();
    (1..3).for_each(|host| std::os::unix::fs::symlink(site.disk(0), site.disk(host)).unwrap());
    site.start_all();
    signal(&site.pid(2), Signal::STOP);
    site.remove_pause_file();
    assert_eq!([site.await_exit(0), site.await_exit(1)], [Some(0); 2]);
    let (summary, metrics) = (site.disk(0).join("summary.txt"), site.disk(0).join("run.json"));
    fs::write(&summary, "a note").unwrap();
    let before = fs::read(&metrics).unwrap();
    signal(&site.pid(2), Signal::CONT);
    assert_eq!(site.await_exit(2), Some(0));
    assert!(fs::read(summary).unwrap() == b"a note" && fs::read(metrics).unwrap() == before);
}
