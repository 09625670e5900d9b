//! Calls that fail, once or for a while. An error is never taken for damage or for an absence.

use std::fs;
use std::process::Command;

use crate::files::{checkpoint_files_in, flip_a_bit, whole};
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::{Wiring, shell};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/failing_calls.c");
/// The files that make the calls fail.
const ONCE: &str = "fail-once";
const ALWAYS: &str = "fail-always";

/// Has a command's `call` fail for the paths that contain `part`, when [`fail`] says so.
fn with_fault(site: &Site, mut command: Command, call: &str, part: &str) -> Command {
    let library = site.path("failing-calls.so");
    if !library.exists() {
        shell(&format!("cc -shared -fPIC {SOURCE:?} -o {library:?} -ldl"));
    }
    command.env("LD_PRELOAD", library).env("FAILING_CALL", call).env("FAILING_PATH", part);
    command.env("FAILING_ONCE", site.path(ONCE)).env("FAILING_ALWAYS", site.path(ALWAYS));
    command
}

fn fail(site: &Site, how: &str) {
    fs::write(site.path(how), "").unwrap();
}

fn run_with_fault(site: &mut Site, flags: &str, call: &str, part: &str) {
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO]).args(flags.split(' '));
    site.spawn(with_fault(site, command, call, part), site.disk(0));
}

/// A machine whose only checkpoint is at 20 µs.
fn stopped_once() -> Site {
    let mut site = Site::new(Wiring::loopback(1));
    site.checkpoint_every = "1h";
    site.run(&["--workers", "2", "--until", "20us"]);
    assert_eq!(site.await_exit(0), Some(0));
    site
}

#[test]
fn a_run_resumes_though_a_read_or_a_listing_fails_once() {
    for (call, part) in [("open", "/checkpoints/0"), ("open", "/commits/0"), ("list", "/checkpoints")] {
        let mut site = stopped_once();
        fail(&site, ONCE);
        run_with_fault(&mut site, "--workers 2 --until 30us", call, part);
        assert_eq!(site.await_exit(0), Some(0), "{call} {part}");
        assert!(!site.path(ONCE).exists() && !site.has_recomputed());
        assert_eq!(site.committed(), 30_000_000);
    }
}

#[test]
fn a_checkpoint_that_stays_unreadable_is_computed_again_and_not_deleted() {
    let mut site = stopped_once();
    let files = checkpoint_files_in(&site.disk(0));
    fail(&site, ALWAYS);
    run_with_fault(&mut site, "--workers 2 --until 30us", "open", files[0].to_str().unwrap());
    assert_eq!(site.await_exit(0), Some(0));
    assert!(site.has_recomputed() && files[0].exists());
    assert_eq!(site.committed(), 30_000_000);
}

#[test]
fn a_damaged_file_that_cannot_be_removed_is_passed_over() {
    let mut site = stopped_once();
    checkpoint_files_in(&site.disk(0)).iter().for_each(flip_a_bit);
    fail(&site, ALWAYS);
    run_with_fault(&mut site, "--workers 2 --until 30us", "remove", "/checkpoints/0");
    site.wait_until("it commits", |site| {
        assert!(site.stderr().matches("is damaged").count() < 100, "it keeps trying that file");
        (site.committed() == 30_000_000).then_some(())
    });
    assert_eq!(site.await_exit(0), Some(0));
}

#[test]
fn a_run_fails_if_its_partial_result_cannot_be_made_and_the_same_command_makes_it() {
    for (flags, call, part) in [
        ("--sequential", "create", "partial.json"),
        ("--workers 2", "create", "partial.json"),
        ("--workers 2", "open", "/checkpoints/0"),
    ] {
        let (mut site, flags) = (Site::new(Wiring::loopback(1)), format!("{flags} --until 20us"));
        site.checkpoint_every = "1h";
        fail(&site, ALWAYS);
        run_with_fault(&mut site, &flags, call, part);
        assert_eq!(site.await_exit(0), Some(1), "{flags}: {call} {part}");
        site.run(&Vec::from_iter(flags.split(' ')));
        assert_eq!(site.await_exit(0), Some(0));
        assert!(site.disk(0).join("partial.json").exists());
    }
}

/// Three hosts with a store, of which the `faulty` ones have a call fail there when they are told to.
fn start_with_store(site: &mut Site, faulty: &[usize], call: &str, part: &str) {
    site.flags = format!("--store {}", site.path("store").display());
    for host in 0..3 {
        let command = site.host_command(host);
        let command = if faulty.contains(&host) { with_fault(site, command, call, part) } else { command };
        site.spawn(command, site.disk(host));
    }
}

#[test]
fn a_run_waits_for_a_store_that_fails_for_a_while_and_says_so() {
    let mut site = Site::new(Wiring::loopback(3));
    start_with_store(&mut site, &[0, 1, 2], "create", "/store/");
    site.await_commit();
    fail(&site, ALWAYS);
    site.wait_until("the run says why", |site| site.stderr().contains("can't use").then_some(()));
    fs::remove_file(site.path(ALWAYS)).unwrap();
    (0..3).for_each(|_| site.await_commit());
    assert!(site.stderr().contains("waiting for the shared store"));
    site.finish();
}

#[test]
fn commits_go_on_without_the_one_host_for_which_the_store_fails() {
    let mut site = Site::new(Wiring::loopback(3));
    start_with_store(&mut site, &[2], "create", "/store/");
    site.await_commit();
    site.survive(2, |site| fail(site, ALWAYS));
    fs::remove_file(site.path(ALWAYS)).unwrap();
    site.finish();
}

#[test]
fn commits_go_on_without_a_host_that_cannot_list_the_store() {
    let mut site = Site::new(Wiring::loopback(3));
    // The first host looks for each checkpoint there, whichever leads.
    start_with_store(&mut site, &[0], "list", "/store/");
    site.await_commit();
    site.survive(2, |site| fail(site, ALWAYS));
    fs::remove_file(site.path(ALWAYS)).unwrap();
    site.finish();
}

#[test]
fn a_file_in_the_store_that_no_host_can_read_is_computed_again() {
    let mut site = Site::new(Wiring::loopback(3));
    start_with_store(&mut site, &[], "", "");
    site.await_commit();
    site.cut_power();
    // The last file of each of the last epoch's checkpoints, which the leader has no need to read.
    let names = whole(checkpoint_files_in(&site.path("store")));
    let files = names.iter().map(|name| Vec::from_iter(name.split('-')));
    let last = files.filter(|file| Ok(file[2].parse::<u32>().unwrap() + 1) == file[3].parse()).max().unwrap();
    fail(&site, ALWAYS);
    start_with_store(&mut site, &[0, 1, 2], "open", &last[1..].join("-"));
    site.await_commit();
    site.finish();
}
