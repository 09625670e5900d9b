//! Pieces of rows that are damaged in a shared store, or lost from it.

use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{flip_a_bit, pieces_in};
use crate::site::Site;
use crate::wiring::Wiring;

/// The first pieces of the second host.
fn first_pieces(folder: &Path) -> Vec<PathBuf> {
    pieces_in(folder).into_iter().filter(|piece| piece.to_str().unwrap().ends_with("-1-0")).collect()
}

/// Two hosts whose commits list such a piece, and its copies in the store.
fn with_rows() -> (Site, Vec<PathBuf>) {
    let mut site = Site::new(Wiring::loopback(2));
    site.flags = format!("--store {}", site.path("store").display());
    site.overrides.push(r#"output.records=["events"]"#);
    site.start_all();
    site.wait_until("the second host has stored rows", |site| first_pieces(&site.path("store")).pop());
    (0..2).for_each(|_| site.await_commit());
    let pieces = first_pieces(&site.path("store"));
    (site, pieces)
}

#[test]
fn commits_go_on_after_a_followers_piece_is_lost_from_the_store_and_from_its_disk() {
    let (mut site, _) = with_rows();
    let copies = [site.disk(1), site.path("store")].map(|folder| first_pieces(&folder));
    copies.iter().flatten().for_each(|piece| fs::remove_file(piece).unwrap());
    site.await_line("recomputing", |_| true);
    (0..2).for_each(|_| site.await_commit());
    site.finish();
}

#[test]
fn a_piece_that_is_damaged_in_the_store_is_replaced_while_the_run_goes_on() {
    let (mut site, pieces) = with_rows();
    let sound = fs::read(&pieces[0]).unwrap();
    flip_a_bit(&pieces[0]);
    site.wait_until("it is sound again", |_| (fs::read(&pieces[0]).ok()? == sound).then_some(()));
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn no_commit_is_computed_again_if_the_store_damages_or_loses_a_piece_just_before_the_end() {
    for spoil in [flip_a_bit, |piece: &PathBuf| fs::remove_file(piece).unwrap()] {
        let (mut site, pieces) = with_rows();
        let committed = site.committed();
        pieces.iter().for_each(spoil);
        site.finish();
        // A checkpoint that was about to be recorded may be taken again.
        assert!(!site.has_recomputed() || site.logged_start(0) >= committed);
    }
}

#[test]
fn a_launcher_gets_its_tables_at_until_though_a_piece_is_damaged_in_the_store() {
    if !crate::site::has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(2));
    site.overrides.push(r#"output.records=["events"]"#);
    for until in [10, 20] {
        pieces_in(&site.path("store")).iter().for_each(flip_a_bit);
        site.flags = format!("--store {} --until {until}us", site.path("store").display());
        crate::launcher::launch_on_own_disks(&mut site);
        assert_eq!(site.await_exit(0), Some(0));
        assert!(site.disk(0).join("tables/events.parquet").exists());
    }
}

fn run_alone(site: &mut Site, until: &str) {
    site.overrides = vec![r#"output.records=["events"]"#];
    site.flags = format!("--store {}", site.path("store").display());
    site.run(&["--workers", "1", "--until", until]);
    assert_eq!(site.await_exit(0), Some(0));
}

#[test]
fn pieces_that_a_run_takes_over_from_its_store_get_spares() {
    let mut site = Site::new(Wiring::loopback(1));
    run_alone(&mut site, "10us");
    fs::remove_dir_all(site.disk(0)).unwrap();
    run_alone(&mut site, "20us");
    assert!(pieces_in(&site.disk(0)).len() == pieces_in(&site.path("store")).len(), "a piece has no spare");
    pieces_in(&site.path("store")).iter().for_each(|piece| fs::remove_file(piece).unwrap());
    run_alone(&mut site, "30us");
    assert!(!site.has_recomputed());
}

#[test]
fn a_damaged_spare_is_replaced_from_the_store() {
    let mut site = Site::new(Wiring::loopback(1));
    run_alone(&mut site, "10us");
    let spare = pieces_in(&site.disk(0)).remove(0);
    let sound = fs::read(&spare).ok();
    flip_a_bit(&spare);
    run_alone(&mut site, "20us");
    assert!(fs::read(&spare).ok() == sound);
}
