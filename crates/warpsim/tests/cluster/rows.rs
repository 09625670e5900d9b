//! Runs that record every message and event. Their rows are stored once, and outlive what checkpoints outlive.
//!
//! [`Site::finish`] holds each table to the sequential run's, byte for byte.

use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{checkpoint_files_in, flip_a_bit, pieces_in, records_in};
use crate::site::Site;
use crate::wiring::Wiring;

fn recording_site(hosts: usize) -> Site {
    let mut site = Site::new(Wiring::loopback(hosts));
    site.overrides = vec![r#"output.records=["messages","events"]"#];
    site
}

/// Hosts that have committed rows several times.
fn under_way(hosts: usize) -> Site {
    let mut site = recording_site(hosts);
    site.start_all();
    (0..2).for_each(|_| site.await_commit());
    site
}

/// The copies of the first piece that the first host wrote in each epoch.
fn copies_of_first_piece(site: &Site) -> Vec<PathBuf> {
    pieces_in(&site.path("")).into_iter().filter(|file| file.to_string_lossy().ends_with("-0-0")).collect()
}

fn largest(files: Vec<PathBuf>) -> u64 {
    files.iter().filter_map(|file| fs::metadata(file).ok()).map(|file| file.len()).max().unwrap_or(0)
}

#[test]
fn tables_are_whole_after_crashes_and_changes_in_the_number_of_workers() {
    let mut site = recording_site(1);
    site.run(&["--workers", "3"]);
    site.await_commit();
    site.survive(1, |site| site.kill_worker(1));
    for workers in ["5", "2"] {
        site.survive(1, |site| {
            site.cut_power();
            site.run(&["--workers", workers]);
        });
    }
    site.finish();
}

#[test]
fn a_log_does_not_list_all_the_rows_at_each_commit() {
    let mut site = under_way(1);
    site.finish();
    let log = fs::read_to_string(site.disk(0).join("hosts/0/log")).unwrap();
    assert!(log.contains("INFO Commit") && !log.contains("PieceRange"), "{log}");
}

#[test]
fn checkpoints_do_not_hold_rows() {
    let largest_file = |mut site: Site| {
        site.remove_pause_file();
        site.checkpoint_every = "1h";
        // With more workers the size varies by a sixth from run to run.
        site.run(&["--workers", "1", "--until", "300us"]);
        site.await_exit(0);
        largest(checkpoint_files_in(&site.disk(0)))
    };
    let (with, without) = (largest_file(recording_site(1)), largest_file(Site::new(Wiring::loopback(1))));
    assert!(0 < with && with < without * 101 / 100, "{with} bytes with records, and {without} without");
}

#[test]
fn rows_outlive_the_loss_of_one_disk_after_another() {
    let mut site = under_way(5);
    for (lost, left) in [(0, 4), (1, 3)] {
        site.survive(left, |site| site.destroy(lost));
    }
    // Host 2 had the last original copy of what host 0 wrote.
    site.survive(5, |site| {
        site.cut_power();
        fs::remove_dir_all(site.disk(2)).unwrap();
        (0..5).for_each(|host| site.start(host));
    });
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_piece_that_vanishes_under_a_running_host_is_copied_again() {
    let mut site = under_way(3);
    site.survive(3, |site| pieces_in(&site.disk(1)).iter().for_each(|file| drop(fs::remove_file(file))));
    assert!(copies_of_first_piece(&site).iter().any(|file| file.starts_with(site.disk(1))));
    site.finish();
}

#[test]
fn a_spare_that_is_sent_no_checkpoints_notices_that_its_pieces_have_vanished() {
    let mut site = Site::new(Wiring::loopback(4));
    site.overrides =
        vec![r#"output.records=["messages"]"#, "traffic.0.messages=1000000", "traffic.0.load=0.002"];
    site.start_all();
    site.wait_until("each has rows", |site| {
        (0..4).all(|host| !pieces_in(&site.disk(host)).is_empty()).then_some(())
    });
    (0..2).for_each(|_| site.await_commit());
    // So thin a run is left to one host. Two keep its copies, and the fourth has only the pieces from before.
    site.cut_power();
    (site.workers, site.is_paced) = (None, false);
    (0..4).for_each(|host| site.start(host));
    let newest = |disk: &PathBuf| {
        checkpoint_files_in(disk).iter().filter_map(|file| fs::metadata(file).ok()?.modified().ok()).max()
    };
    // Any other new epoch would find the loss too, as when the run tries more hosts. The fault is then done again.
    let is_noticed = (0..10).any(|_| {
        site.wait_until("one host works", |site| {
            let count = |key: &str| site.roster()[key].as_array().unwrap().len();
            ((count("workers"), count("hosts")) == (1, 4)).then_some(())
        });
        let (roster, said) = (site.roster(), site.stderr().len());
        (0..3).for_each(|_| site.await_commit());
        let idle = (0..4).map(|host| site.disk(host)).min_by_key(newest).unwrap();
        pieces_in(&idle).iter().for_each(|file| drop(fs::remove_file(file)));
        let next = site.wait_until("an epoch starts", |site| Some(site.roster()).filter(|it| *it != roster));
        next["workers"].as_array().unwrap().len() == 1 && site.stderr()[said..].contains("rows have vanished")
    });
    assert!(is_noticed, "no spare noticed the loss");
}

#[test]
fn a_damaged_piece_is_named_and_another_copy_is_used() {
    let mut site = under_way(3);
    let copies = copies_of_first_piece(&site).into_iter();
    copies.filter(|file| !file.starts_with(site.disk(2))).for_each(|file| flip_a_bit(&file));
    site.finish();
    assert!(site.stderr().contains("is damaged"));
    assert!(!site.has_recomputed());
}

/// Spoils some files of one disk while the power is off, and demands that they are mended once the run commits again.
fn assert_damage_is_mended(files_in: fn(&Path) -> Vec<PathBuf>) {
    let mut site = under_way(3);
    (0..2).for_each(|_| site.await_commit());
    let mut spoilt = Vec::new();
    site.survive(3, |site| {
        site.cut_power();
        for file in files_in(&site.disk(1)) {
            flip_a_bit(&file);
            spoilt.push((fs::read(&file).ok(), file));
        }
        (0..3).for_each(|host| site.start(host));
    });
    assert!(spoilt.iter().all(|(bytes, file)| fs::read(file).ok() != *bytes), "it is still damaged");
}

#[test]
fn a_damaged_piece_is_copied_again() {
    assert_damage_is_mended(pieces_in);
}

#[test]
fn a_damaged_record_of_an_earlier_commit_is_replaced() {
    assert_damage_is_mended(records_in);
}

#[test]
fn rows_with_no_copy_left_are_computed_again() {
    let mut site = under_way(3);
    site.survive(3, |site| {
        site.cut_power();
        copies_of_first_piece(site).iter().for_each(|file| fs::remove_file(file).unwrap());
        (0..3).for_each(|host| site.start(host));
    });
    assert!(site.has_recomputed());
    site.finish();
}

#[test]
fn rows_that_are_found_damaged_only_at_the_end_are_computed_again() {
    let mut site = recording_site(1);
    site.run(&["--workers", "3"]);
    (0..2).for_each(|_| site.await_commit());
    copies_of_first_piece(&site).iter().for_each(flip_a_bit);
    site.finish();
    assert!(site.has_recomputed());
}

#[test]
fn rows_move_into_a_shared_store_and_then_outlive_every_machine() {
    let mut site = under_way(3);
    site.flags = format!("--store file://{}", site.path("store").display());
    site.survive(3, |site| {
        site.cut_power();
        (0..3).for_each(|host| site.start(host));
    });
    site.survive(2, |site| site.replace_all_machines(3, 2));
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_lost_disks_many_pieces_are_copied_in_packs_from_which_the_tables_can_be_made() {
    let mut site = recording_site(3);
    site.checkpoint_every = "20ms";
    site.start_all();
    site.wait_until("there are many", |site| (pieces_in(&site.disk(0)).len() >= 150).then_some(()));
    for host in 0..3 {
        site.survive(3, |site| {
            site.destroy(host);
            site.start(host);
        });
        assert!(pieces_in(&site.disk(host)).iter().any(|file| file.to_string_lossy().contains("/pack-")));
    }
    site.finish();
    assert!(!site.has_recomputed());
}
