//! A signal that comes while a command is starting.

use std::fs::File;
use std::io::Write;

use crate::desk::Desk;

#[test]
fn a_host_that_gets_sigterm_as_it_starts_leaves_and_loses_no_work() {
    let desk = Desk::new();
    desk.shell("mkfifo hosts.txt; echo 10us > pause_file");
    let host = desk.start(
        "host design.toml --hosts hosts.txt --index 0 --workers 1 --json --out out --pause-file pause_file",
    );
    // This returns once the host is reading the pipe.
    let mut hosts = File::options().write(true).open(desk.path("hosts.txt")).unwrap();
    desk.shell(&format!("kill -TERM {}", host.child.id()));
    _ = hosts.write_all(b"127.0.0.1\n");
    drop(hosts);
    let left = host.finish().ends_with(1, "stopped by a signal");
    // It may hear of the signal before its first epoch, and then has nothing to commit.
    let has_worked = left.stdout.contains(r#""type":"started""#);
    assert_eq!(left.times("preempted").len(), usize::from(has_worked), "{}", left.stderr);
}
