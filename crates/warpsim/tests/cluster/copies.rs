//! What must survive gets its copies again, and what need not is pruned, however the epochs go.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use crate::files::{checkpoint_files_in, pieces_in, pieces_listed_in, records_in, whole};
use crate::floors::kill_launch;
use crate::launcher::launch_on_own_disks;
use crate::membership::list;
use crate::site::{Site, has_root};
use crate::wiring::Wiring;

const HOSTS: usize = 5;

/// Hosts that keep their checkpoints, and the files of their first commit.
fn keeping_site() -> (Site, BTreeSet<String>) {
    let mut site = Site::new(Wiring::loopback(HOSTS));
    (site.flags, site.overrides) = ("--keep-checkpoints".into(), vec![r#"output.records=["messages"]"#]);
    site.start_all();
    let first = format!("{:020}", site.committed());
    (0..2).for_each(|_| site.await_commit());
    let files = whole(checkpoint_files_in(&site.path(""))).into_iter();
    (site, files.filter(|name| name.starts_with(&first)).collect())
}

/// Waits until three disks have each of these files, with its record, and each of these pieces.
fn await_copies(site: &mut Site, files: &BTreeSet<String>, pieces: &BTreeSet<String>) {
    site.wait_until("the lost copies are made again", |site| {
        let mut copies = BTreeMap::<String, usize>::new();
        for disk in (0..HOSTS).map(|host| site.disk(host)) {
            let names = |list: fn(&Path) -> Vec<PathBuf>| whole(list(&disk)).into_iter();
            let records = Vec::from_iter(names(records_in));
            let usable =
                names(checkpoint_files_in).filter(|file| records.iter().any(|it| file.starts_with(it)));
            let listed = pieces_listed_in(&disk);
            usable.chain(listed).for_each(|name| *copies.entry(name).or_default() += 1);
        }
        files.iter().chain(pieces).all(|name| copies.get(name) >= Some(&3)).then_some(())
    });
}

#[test]
fn a_kept_checkpoint_outlives_the_loss_of_one_disk_after_another() {
    let (mut site, files) = keeping_site();
    let pieces = whole(pieces_in(&site.disk(0))).into_iter().filter(|name| name.ends_with("-0")).collect();
    assert!(!files.is_empty());
    // The kept ones are looked after though the run goes on without the flag.
    site.cut_power();
    site.flags.clear();
    site.start_all();
    for host in 0..HOSTS {
        site.destroy(host);
        site.start(host);
        await_copies(&mut site, &files, &pieces);
        site.await_commit();
    }
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn a_file_of_a_kept_checkpoint_that_vanishes_under_a_running_host_is_copied_again() {
    let (mut site, files) = keeping_site();
    let is_old = |file: &PathBuf| files.iter().any(|name| file.ends_with(name));
    let victim = checkpoint_files_in(&site.path("")).into_iter().find(is_old).unwrap();
    fs::remove_file(victim).unwrap();
    await_copies(&mut site, &files, &BTreeSet::new());
    site.finish();
}

#[test]
fn epochs_that_each_live_for_one_commit_fill_no_disk() {
    let mut site = Site::new(Wiring::loopback(3));
    site.checkpoint_every = "1s";
    site.start_all();
    for round in 0..8 {
        site.survive(3, |site| site.kill_worker(round % 3));
    }
    let files = whole(checkpoint_files_in(&site.disk(0)));
    let checkpoints = BTreeSet::from_iter(files.iter().map(|name| &name[..20]));
    assert!(checkpoints.len() <= 4, "{checkpoints:?}");
}

#[test]
fn a_machine_that_gets_another_line_keeps_no_checkpoint_of_its_former_one() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    for machines in [0..3, 1..4] {
        list(&site, machines.clone());
        launch_on_own_disks(&mut site);
        site.await_commit();
        if machines.start == 0 {
            kill_launch(&mut site);
        }
    }
    let former = site.path(&format!("disk-of-{}/hosts/1", site.wiring.address(1)));
    assert!(!records_in(&former).is_empty());
    site.wait_until("they are pruned", |_| checkpoint_files_in(&former).is_empty().then_some(()));
    site.finish();
    assert!(!site.has_recomputed());
}
