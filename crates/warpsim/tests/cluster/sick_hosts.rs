//! One host runs and sends its heartbeats, but can't do its part. It is the one that leads.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::site::{Site, has_root};
use crate::wiring::{Wiring, shell};

/// Every sync waits for as long as the file `HANG` exists.
const HANGING_SYNC: &str = r#"
    int usleep(unsigned), access(const char *, int);
    int fsync(int file) { while (!access(HANG, 0)) usleep(10000); return 0; }
    int fdatasync(int file) { return fsync(file); }"#;

/// Starts all hosts. The disk of host 0 hangs once the file `hang` is made.
pub fn start_with_failing_disk(site: &mut Site) {
    let (library, hang, mut sick) = (site.path("hang.so"), site.path("hang"), site.host_command(0));
    shell(&format!("echo '{HANGING_SYNC}' | cc -shared -fPIC '-DHANG={hang:?}' -xc - -o {library:?}"));
    sick.env("LD_PRELOAD", library);
    site.spawn(sick, site.disk(0));
    (1..site.wiring.hosts()).for_each(|host| site.start(host));
}

fn finish_without_host_0(site: &mut Site) {
    site.remove_pause_file();
    site.await_line("done", |_| true);
    site.kill(0);
    site.finish();
}

/// A checkpoint is not begun on until the rows before it are stored.
#[test]
fn a_copy_of_rows_that_is_stuck_is_not_waited_for_in_silence() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::namespaces(3));
    site.overrides.push("output.records=[\"messages\"]");
    site.start_all();
    // The firewall may come just after the rows have been copied, and is then tried again.
    site.wait_until("the run says what it waits for", |site| {
        site.await_commit();
        let earlier = site.stderr().len();
        site.wiring.drop_connections_to(2);
        let has_told = site.wait_until("it says anything", |site| {
            let said = &site.stderr()[earlier..];
            let has_told = said.contains("to store its rows on");
            (has_told || said.contains("recovering")).then_some(has_told)
        });
        site.wiring.heal();
        has_told.then_some(())
    });
}

#[test]
fn a_leader_whose_firewall_drops_incoming_connections_is_replaced() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::namespaces(5));
    site.wiring.drop_connections_to(0);
    // With no copies to be late, nothing is amiss until the others send the leader their results.
    site.checkpoint_every = "1h";
    (0..5).for_each(|host| site.start(host));
    site.remove_pause_file();
    site.await_line("started", |line| line["leader"] != 0);
    let is_for_late_copies = |line: &Value| line["why"].as_str().is_some_and(|why| why.contains("network"));
    // But a host that a busy machine has kept out of an epoch is admitted at a checkpoint, whose copies are late.
    let lacks_a_host =
        |line: &Value| line["type"] == "started" && line["hosts"].as_array().unwrap().len() < 5;
    let mut before_any_checkpoint = site.lines().into_iter().take_while(|(_, line)| !lacks_a_host(line));
    assert!(!before_any_checkpoint.any(|(_, line)| is_for_late_copies(&line)), "it is blamed before that");
    site.finish();
}

#[test]
fn a_leader_whose_disk_hangs_says_so_and_is_left_out_until_it_answers() {
    let mut site = Site::new(Wiring::loopback(4));
    site.overrides.push(r#"output.records=["messages"]"#);
    start_with_failing_disk(&mut site);
    site.await_commit();
    site.survive(3, |site| fs::write(site.path("hang"), "").unwrap());
    site.wait_until("it says so", |site| {
        site.stderr().contains("disk of host 0 does not answer").then_some(())
    });
    site.survive(4, |site| fs::remove_file(site.path("hang")).unwrap());
    site.finish();
}

#[test]
fn another_host_publishes_if_the_leaders_disk_hangs_at_the_very_end() {
    let mut site = Site::new(Wiring::loopback(3));
    site.checkpoint_every = "1h";
    start_with_failing_disk(&mut site);
    site.await_line("started", |_| true);
    fs::write(site.path("hang"), "").unwrap();
    finish_without_host_0(&mut site);
}

#[test]
fn a_leader_that_can_open_too_few_files_does_not_end_the_run() {
    let mut site = Site::new(Wiring::loopback(4));
    site.workers = Some("200");
    let (host, mut limited) = (site.host_command(0), Command::new("sh"));
    limited.args(["-c", r#"ulimit -n 64; exec "$@""#, "sh"]).arg(host.get_program()).args(host.get_args());
    site.spawn(limited, site.disk(0));
    site.workers = Some("8");
    (1..4).for_each(|host| site.start(host));
    finish_without_host_0(&mut site);
}
