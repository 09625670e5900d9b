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

/// Starts a host for each of these buckets.
fn start_hosts(site: &mut Site, buckets: &[&Bucket]) {
    for (host, bucket) in buckets.iter().enumerate() {
        let mut command = site.host_command(host);
        bucket.name_to(&mut command);
        site.spawn(command, site.disk(host));
    }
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
fn a_sequential_run_is_refused_for_a_wrong_key_too() {
    let (mut site, bucket) = site_and_bucket();
    bucket.fail(|_| Some((403, "InvalidAccessKeyId")));
    start(&mut site, &bucket, 0, "s3://bucket/runs --sequential");
    assert_eq!(site.await_exit(0), Some(2));
    assert!(site.stderr().contains("AWS_ACCESS_KEY_ID"));
}

#[test]
fn an_endpoint_that_is_empty_or_has_no_scheme_is_refused_by_name() {
    for (variable, url) in [
        ("AWS_ENDPOINT_URL_S3", ""),
        ("AWS_ENDPOINT_URL", "127.0.0.1:1"),
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:1 "),
    ] {
        let ((mut site, bucket), mut command) = (site_and_bucket(), Command::new(WARPSIM));
        bucket.name_to(command.args(["run", SCENARIO, "--workers", "1", "--store", "s3://bucket/runs"]));
        command.env(variable, url);
        site.spawn(command, site.disk(0));
        assert_eq!(site.await_exit(0), Some(2));
        assert!(site.stderr().contains(variable));
    }
}

#[test]
fn a_run_that_has_been_moved_waits_until_its_former_part_of_the_store_answers() {
    let errors = [(400, "RequestTimeout"), (403, "AccessDenied")];
    for (part, error) in
        ["/run-ids/", "/checkpoints/"].into_iter().flat_map(|part| errors.map(|it| (part, it)))
    {
        let (mut site, bucket) = site_and_bucket();
        start(&mut site, &bucket, 0, "s3://bucket/runs --until 5us");
        assert_eq!(site.await_exit(0), Some(0));
        fs::rename(site.disk(0), site.disk(1)).unwrap();
        let former = bucket.keys_with(part)[0].rsplit_once('/').unwrap().0.to_owned();
        // The client would repeat a 503 by itself for some seconds.
        let mut failures = 0..3;
        bucket.fail(move |request| (request.contains(&former) && failures.next().is_some()).then_some(error));
        start(&mut site, &bucket, 1, "s3://bucket/runs --until 10us");
        assert_eq!(site.await_exit(1), Some(0));
        assert!(!site.has_recomputed());
    }
}

#[test]
fn a_run_that_has_given_up_its_former_part_of_the_store_commits_once_that_answers() {
    let (mut site, bucket) = site_and_bucket();
    start(&mut site, &bucket, 0, "s3://bucket/runs --until 5us");
    assert_eq!(site.await_exit(0), Some(0));
    fs::rename(site.disk(0), site.disk(1)).unwrap();
    let former = bucket.keys_with("/run-ids/")[0].rsplit_once("/run-ids/").unwrap().0.to_owned();
    bucket.fail(move |request| request.contains(&former).then_some((403, "AccessDenied")));
    start(&mut site, &bucket, 1, "s3://bucket/runs --until 10us");
    site.wait_until("it says what it lacks", |site| site.stderr().contains("is found again").then_some(()));
    bucket.fail(|_| None);
    assert_eq!(site.await_exit(1), Some(0));
    assert_eq!(site.committed(), 10_000_000);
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

#[test]
fn a_leader_with_an_empty_disk_waits_for_the_former_part_that_another_host_remembers() {
    let (mut site, bucket) = (Site::new(Wiring::loopback(2)), Bucket::start());
    let flags = "s3://bucket/runs --keep-checkpoints --checkpoint-at 2us";
    start(&mut site, &bucket, 1, &format!("{flags} --until 20us"));
    assert_eq!(site.await_exit(1), Some(0));
    let (former, mut failures) =
        (bucket.keys_with("/run-ids/")[0].rsplit_once('/').unwrap().0.to_owned(), 0..4);
    bucket.fail(move |request| {
        (request.contains(&former) && failures.next().is_some()).then_some((400, "RequestTimeout"))
    });
    site.flags = format!("--store {flags}");
    start_hosts(&mut site, &[&bucket; 2]);
    site.wait_until("it commits", |site| {
        assert!(!site.stderr().contains("is found again") && !site.has_recomputed());
        (site.committed() > 20_000_000).then_some(())
    });
}

#[test]
fn a_host_with_a_wrong_key_exits_before_it_meets_the_others() {
    let (mut site, bucket) = (Site::new(Wiring::loopback(4)), Bucket::start());
    let refusing = Bucket::start();
    refusing.fail(|_| Some((403, "InvalidAccessKeyId")));
    site.flags = "--store s3://bucket/runs".into();
    start_hosts(&mut site, &[&bucket, &bucket, &bucket, &refusing]);
    assert_eq!(site.await_exit(3), Some(2));
    assert!(!fs::read_to_string(site.disk(3).join("hosts/3/log")).unwrap().contains("starting an epoch"));
}

#[test]
fn a_run_says_that_it_reads_no_profile() {
    let ((mut site, bucket), mut command) = (site_and_bucket(), Command::new(WARPSIM));
    bucket.name_to(command.args(["run", SCENARIO, "--workers=1", "--store=s3://bucket/runs", "--until=1us"]));
    command.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    command.env("AWS_SKIP_SIGNATURE", "true").env("AWS_PROFILE", "work");
    site.spawn(command, site.disk(0));
    assert_eq!(site.await_exit(0), Some(0));
    assert!(site.stderr().contains("AWS_PROFILE is not read"));
}

#[test]
fn a_host_that_has_stored_nothing_yet_waits_out_a_refusal_of_the_key_that_it_started_with() {
    let (mut site, [leaders, followers]) =
        (Site::new(Wiring::loopback(2)), [(); 2].map(|()| Bucket::start()));
    followers.fail(|request| request.starts_with("PUT").then_some((403, "InvalidAccessKeyId")));
    site.flags = "--store s3://bucket/runs".into();
    start_hosts(&mut site, &[&leaders, &followers]);
    site.wait_until("it is refused", |site| site.stderr().contains("InvalidAccessKeyId").then_some(()));
    assert!(site.stderr().contains("waiting for the shared store"));
}

#[test]
fn a_checkpoint_is_not_given_up_because_a_few_reads_of_it_are_refused() {
    let (mut site, bucket) = site_and_bucket();
    for until in [5, 10] {
        start(&mut site, &bucket, 0, &format!("s3://bucket/runs --until {until}us"));
        assert_eq!(site.await_exit(0), Some(0));
        let (file, mut failures) = (bucket.keys_with("/checkpoints/").remove(0), 0..4);
        bucket.fail(move |request| {
            (request.contains(&file) && failures.next().is_some()).then_some((403, "AccessDenied"))
        });
    }
    assert!(!site.has_recomputed());
}
