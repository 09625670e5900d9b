//! A store in S3: errors that may pass cost only time, and those that can't end the run with their cause.

use std::fs;
use std::process::Command;

use crate::bucket::Bucket;
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::Wiring;

fn site_and_bucket() -> (Site, Bucket) {
    (Site::new(Wiring::loopback(1)), Bucket::start())
}

fn start(site: &mut Site, bucket: &Bucket, machine: usize, flags: &str) {
    let mut command = Command::new(WARPSIM);
    bucket.name_to(command.args(["run", SCENARIO, "--workers", "1", "--store"]).args(flags.split(' ')));
    site.spawn(command, site.disk(machine));
}

#[test]
fn an_http_endpoint_is_used_and_keys_begin_with_the_path_as_it_was_given() {
    let (mut site, bucket) = site_and_bucket();
    start(&mut site, &bucket, 0, "s3://bucket/~jörg/[1]50%/ --until 5us");
    assert_eq!(site.await_exit(0), Some(0));
    assert!(bucket.keys_with("/checkpoints/")[0].starts_with("~jörg/[1]50%/"));
}

#[test]
fn old_checkpoints_are_removed_one_by_one_and_a_refusal_is_reported_once() {
    let (mut site, bucket) = site_and_bucket();
    start(&mut site, &bucket, 0, "s3://bucket/runs");
    (0..6).for_each(|_| site.await_commit());
    assert!(bucket.keys_with("/checkpoints/").len() < bucket.keys_with("/commits/").len());
    bucket.fail(|request| request.starts_with("DELETE").then_some((403, "AccessDenied")));
    (0..5).for_each(|_| site.await_commit());
    assert_eq!(site.stderr().matches("old checkpoints can't be removed").count(), 1);
}

#[test]
fn a_run_waits_while_a_gateway_answers_404_to_everything() {
    let (mut site, bucket) = site_and_bucket();
    start(&mut site, &bucket, 0, "s3://bucket/runs");
    site.await_commit();
    let mut failures = 0..12;
    bucket.fail(move |_| failures.next().map(|_| (404, "NoRoute")));
    (0..3).for_each(|_| site.await_commit());
    assert!(site.stderr().contains("waiting for the shared store") && !site.stderr().contains("missing"));
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn a_wrong_bucket_or_key_is_refused_by_name() {
    for (error, words) in
        [((404, "NoSuchBucket"), "bucket's"), ((403, "InvalidAccessKeyId"), "AWS_ACCESS_KEY_ID")]
    {
        let (mut site, bucket) = site_and_bucket();
        bucket.fail(move |_| Some(error));
        start(&mut site, &bucket, 0, "s3://bucket/runs --until 5us");
        assert_eq!(site.await_exit(0), Some(2));
        assert!(site.stderr().contains(words));
    }
}

#[test]
fn a_run_that_has_been_moved_waits_until_its_former_part_of_the_store_answers() {
    for part in ["/run-ids/", "/checkpoints/"] {
        let (mut site, bucket) = site_and_bucket();
        start(&mut site, &bucket, 0, "s3://bucket/runs --until 5us");
        assert_eq!(site.await_exit(0), Some(0));
        fs::rename(site.disk(0), site.disk(1)).unwrap();
        let former = bucket.keys_with(part)[0].rsplit_once('/').unwrap().0.to_owned();
        // The client would repeat a 503 by itself for some seconds.
        let mut failures = 0..3;
        bucket.fail(move |request| {
            (request.contains(&former) && failures.next().is_some()).then_some((400, "RequestTimeout"))
        });
        start(&mut site, &bucket, 1, "s3://bucket/runs --until 10us");
        assert_eq!(site.await_exit(1), Some(0));
        assert!(!site.has_recomputed());
    }
}

#[test]
fn a_what_if_waits_for_the_store_that_has_its_parents_checkpoint() {
    let (mut site, bucket) = site_and_bucket();
    start(&mut site, &bucket, 0, "s3://bucket/runs --until 5us");
    assert_eq!(site.await_exit(0), Some(0));
    let mut seen = std::collections::BTreeSet::new();
    bucket.fail(move |request| {
        (!request.contains("probe") && seen.insert(request.to_owned())).then_some((400, "RequestTimeout"))
    });
    let flags = format!("s3://bucket/runs --until 10us --from {}", site.disk(0).display());
    start(&mut site, &bucket, 1, &flags);
    assert_eq!(site.await_exit(1), Some(0));
    assert!(site.lines_by(1).iter().any(|line| line["type"] == "branched" && line["time_ps"] == 5_000_000));
}
