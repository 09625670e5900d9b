//! A reader removes nothing. A file that fails is passed over and tried again, and what must survive is read wherever it is.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use crate::bucket::Bucket;
use crate::files::{checkpoint_files_in, flip_a_bit, whole};
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::Wiring;

/// The bucket sends other bytes than it has.
const GARBLED: (u16, &str) = (200, "Garbled");

fn start(site: &mut Site, bucket: &Bucket, flags: &str) {
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO, "--workers", "1", "--store", "s3://bucket/runs"]);
    bucket.name_to(command.args(flags.split_whitespace()));
    site.spawn(command, site.disk(0));
}

/// A run whose only checkpoint is at 20 µs, and the key of that one's file.
fn stopped_in_a_bucket() -> (Site, Bucket, String) {
    let (mut site, bucket) = (Site::new(Wiring::loopback(1)), Bucket::start());
    site.checkpoint_every = "1h";
    start(&mut site, &bucket, "--until 20us");
    assert_eq!(site.await_exit(0), Some(0));
    let file = bucket.keys_with("/checkpoints/").remove(0);
    (site, bucket, file)
}

/// Has so many reads of the keys with these words fail.
fn fail_reads(bucket: &Bucket, words: &str, count: usize, answer: (u16, &'static str)) {
    let (words, mut failures) = (words.to_owned(), 0..count);
    bucket.fail(move |request| {
        let is_read = request.starts_with("GET") && !request.contains("list-type");
        (is_read && request.contains(&words) && failures.next().is_some()).then_some(answer)
    });
}

#[test]
fn one_bad_read_costs_no_work() {
    let (mut site, bucket, file) = stopped_in_a_bucket();
    fail_reads(&bucket, &file, 1, GARBLED);
    start(&mut site, &bucket, "--until 30us");
    assert_eq!(site.await_exit(0), Some(0));
    assert!(!site.has_recomputed());
}

#[test]
fn a_file_that_fails_for_a_while_stays_and_is_tried_again() {
    for answer in [GARBLED, (403, "AccessDenied")] {
        let (mut site, bucket, file) = stopped_in_a_bucket();
        fail_reads(&bucket, &file, usize::MAX, answer);
        start(&mut site, &bucket, "--keep-checkpoints");
        site.await_line("recomputing", |_| true);
        assert_eq!(bucket.keys_with(&file).len(), 1);
        site.await_notice("can be read again", |_| bucket.fail(|_| None));
        site.wait_until("it is planned afresh", |site| (site.logged_start(0) >= 20_000_000).then_some(()));
        site.finish();
    }
}

#[test]
fn a_run_waits_while_its_bucket_refuses_all_reads() {
    let (mut site, bucket, _) = stopped_in_a_bucket();
    fail_reads(&bucket, "", usize::MAX, (403, "AccessDenied"));
    start(&mut site, &bucket, "--until 30us");
    site.wait_until("it waits", |site| {
        assert!(!site.has_recomputed());
        site.stderr().contains("waiting for the shared store").then_some(())
    });
    bucket.fail(|_| None);
    assert_eq!(site.await_exit(0), Some(0));
    assert!(!site.has_recomputed());
}

#[test]
fn a_run_finds_its_checkpoint_once_a_gateway_no_longer_answers_with_a_page_of_its_own() {
    let (mut site, bucket, _) = stopped_in_a_bucket();
    site.skip_lines();
    fs::write(site.path("pause_file"), "5us").unwrap();
    bucket.fail(|_| Some(GARBLED));
    start(&mut site, &bucket, "");
    site.await_line("started", |_| true);
    bucket.fail(|_| None);
    site.wait_until("it is planned afresh", |site| (site.logged_start(0) == 20_000_000).then_some(()));
    site.finish();
}

#[test]
fn a_new_checkpoint_takes_the_place_of_one_whose_only_copy_is_damaged() {
    let runs = [false, true].map(|has_store| {
        let mut site = Site::new(Wiring::loopback(1));
        site.checkpoint_every = "1h";
        site.flags = if has_store { format!("--store {}", site.path("store").display()) } else { "".into() };
        site.run(&["--workers", "1", "--until", "20us"]);
        assert_eq!(site.await_exit(0), Some(0));
        site.skip_lines();
        site.run(&["--workers", "1"]);
        site.await_line("resumed", |_| true);
        checkpoint_files_in(&site.path("")).iter().for_each(flip_a_bit);
        site
    });
    for mut site in runs {
        site.wait_until("it commits", |site| (site.committed() > 20_000_000).then_some(()));
        assert!(site.stderr().contains("is damaged"));
        site.finish();
        assert!(!site.has_recomputed());
    }
}

#[test]
fn checkpoints_that_were_kept_on_the_hosts_move_into_a_store_that_the_run_gains() {
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--keep-checkpoints".into();
    site.start_all();
    (0..3).for_each(|_| site.await_commit());
    let committed = site.committed();
    site.cut_power();
    let files_in = |folder: &Path| BTreeSet::from_iter(whole(checkpoint_files_in(folder)));
    let mut kept = files_in(&site.disk(0));
    kept.retain(|name| name[..20].parse::<u64>().unwrap() <= committed);
    assert!(kept.len() >= 3);
    site.flags = format!("--store {}", site.path("store").display());
    site.start_all();
    site.wait_until("the store has them", |site| {
        kept.is_subset(&files_in(&site.path("store"))).then_some(())
    });
    site.finish();
}
