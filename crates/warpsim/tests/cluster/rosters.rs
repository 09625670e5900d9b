//! All hosts go by one roster, whoever has told them of it.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;

use crate::bucket::Bucket;
use crate::files::files_in;
use crate::launcher::{launch, launched, pid_of};
use crate::membership::{guest_command, guest_of_launcher, list};
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::Wiring;

#[test]
fn hosts_whose_lines_get_another_name_and_a_rack_stay_as_they_are() {
    let mut site = launched(3);
    let pids = [0, 1, 2].map(|host| pid_of(&mut site, host));
    // The same addresses, with their first number in hexadecimal.
    let line = |host| format!("{} rack=r{host}\n", site.wiring.address(host).replacen("127", "0x7f", 1));
    fs::write(site.path("hosts"), String::from_iter((0..3).map(line))).unwrap();
    site.await_notice("now lists 3 hosts", |site| signal(&site.pid(0), Signal::HUP));
    (0..5).for_each(|_| site.await_commit());
    site.survive(3, |site| site.kill_worker(0));
    assert!(site.roster()["hosts"].as_array().unwrap().iter().all(|host| pids.contains(&host["pid"])));
    site.survive(3, |_| signal(&pids[1], Signal::KILL));
    site.finish();
}

/// A run that was launched on three of four machines.
fn with_room_to_grow() -> Site {
    let mut site = Site::new(Wiring::loopback(4));
    list(&site, 0..3);
    launch(&mut site, "6", "");
    site.await_commit();
    site
}

fn grow(site: &mut Site) {
    list(site, 0..4);
    signal(&site.pid(0), Signal::HUP);
}

#[test]
fn a_guest_works_with_a_machine_that_is_listed_after_it_has_joined() {
    let mut site = with_room_to_grow();
    site.survive(4, |site| site.spawn(guest_of_launcher(site), site.disk(4)));
    site.survive(5, grow);
    site.finish();
}

#[test]
fn a_launch_with_the_first_hosts_file_has_a_host_that_was_added_since_hand_over() {
    let mut site = with_room_to_grow();
    site.survive(4, grow);
    let added = pid_of(&mut site, 3);
    site.kill(0);
    list(&site, 0..3);
    launch(&mut site, "6", "");
    site.wait_until("it has left", |site| site.alive().iter().all(|(pid, _)| *pid != added).then_some(()));
    site.await_commit();
    site.survive(3, |site| signal(&pid_of(site, 2), Signal::KILL));
    site.finish();
}

#[test]
fn a_guest_whose_flags_name_another_run_is_refused() {
    let mut site = Site::under_way(Wiring::loopback(3));
    for (flag, value) in [("--until", "1s"), ("--store", site.path("store").to_str().unwrap())] {
        let mut command = guest_command(&site);
        command.args([flag, value]);
        site.spawn(command, site.disk(3));
        assert_eq!(site.await_exit(3), Some(2));
        assert!(site.stderr().contains(flag), "{}", site.stderr());
    }
    site.finish();
}

#[test]
fn a_launched_host_hands_over_at_sigterm_though_the_checkpoint_takes_over_ten_seconds() {
    let (mut site, bucket) = (Site::new(Wiring::loopback(1)), Bucket::start());
    let mut command = Command::new(WARPSIM);
    bucket.name_to(command.args([
        "run",
        SCENARIO,
        "--hosts",
        "3",
        "--workers",
        "3",
        "--store",
        "s3://bucket/runs",
    ]));
    command.env("AWS_ALLOW_HTTP", "true");
    site.spawn(command, site.disk(0));
    site.await_commit();
    let mut delay = Duration::from_secs(12);
    bucket.fail(move |request| {
        if request.starts_with("PUT") && request.contains("/checkpoints/") {
            std::thread::sleep(std::mem::take(&mut delay));
        }
        None
    });
    signal(&pid_of(&mut site, 2), Signal::TERM);
    site.wait_until("it has gone", |site| site.stderr().contains("host 2 has ").then_some(()));
    assert!(site.stderr().contains("host 2 has handed over"), "{}", site.stderr());
    site.finish();
}

#[test]
fn a_host_that_leaves_hands_over_the_checkpoints_that_are_kept() {
    hand_over_kept_checkpoints(|_| {});
}

#[test]
fn kept_checkpoints_are_handed_over_though_the_run_has_gone_on_without_the_flag() {
    hand_over_kept_checkpoints(|site| {
        site.cut_power();
        site.flags.clear();
        site.start_all();
    });
}

fn hand_over_kept_checkpoints(meanwhile: fn(&mut Site)) {
    let mut site = Site::new(Wiring::loopback(4));
    site.flags = "--keep-checkpoints".into();
    site.start_all();
    let first = format!("{:020}", site.committed());
    (0..3).for_each(|_| site.await_commit());
    meanwhile(&mut site);
    signal(&site.pid(3), Signal::TERM);
    assert_eq!(site.await_exit(3), Some(1));
    // The copies must outlast a pruning.
    (0..2).for_each(|_| site.await_commit());
    let [files @ .., handed_over] = [0, 1, 2, 3].map(|host| {
        let folder = site.disk(host).join(format!("hosts/{host}"));
        let names = files_in(&folder)
            .into_iter()
            .map(|file| file.strip_prefix(&folder).unwrap().display().to_string());
        std::collections::BTreeSet::from_iter(
            names.filter(|name| name.contains("checkpoints/") && name.contains(&first)),
        )
    });
    assert!(
        !handed_over.is_empty() && files.iter().all(|files| files.is_superset(&handed_over)),
        "some were not handed over: {files:?}"
    );
    site.finish();
}
