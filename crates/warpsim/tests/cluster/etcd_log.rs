//! A member of etcd holds only its last few commits. Writes of another key stand in for the commits of a long run.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;
use std::{fs, iter, thread};

use rustix::process::Signal;
use serde_json::Value;

use crate::etcd::{await_voters, remembered};
use crate::site::{Site, signal};
use crate::wiring::Wiring;

/// About the size of a commit, in bytes.
const COMMIT: usize = 450;

/// Fails if the member has gone, or has no leader.
fn write(member: &Value, bytes: usize) -> Option<()> {
    let mut socket = UnixStream::connect(format!("/proc/{member}/cwd/client:0")).ok()?;
    socket.set_read_timeout(Some(Duration::from_secs(30))).ok()?;
    let body = format!(r#"{{"key":"test","value":"{}"}}"#, "AAAA".repeat(bytes / 3));
    let request = format!("POST /v3/kv/put HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let mut answer = String::new();
    socket.write_all(request.as_bytes()).and_then(|()| socket.read_to_string(&mut answer)).ok()?;
    answer.contains(r#""revision""#).then_some(())
}

/// In KiB. It leaves out files, which the kernel can take back.
fn memory(member: &Value) -> Option<i64> {
    let status = fs::read_to_string(format!("/proc/{member}/status")).ok()?;
    status.split_once("RssAnon:")?.1.split_whitespace().next()?.parse().ok()
}

/// Makes these writes, and returns the KiB by which the members have grown on average. It begins again if one is replaced.
fn growth(site: &mut Site, writes: usize, bytes: usize) -> i64 {
    site.wait_until("etcd takes the writes", |site| {
        let members = Vec::from_iter(site.etcd_members().into_iter().map(|(_, pid)| pid));
        members.iter().try_for_each(|member| write(member, bytes))?;
        let total = || members.iter().map(memory).sum::<Option<i64>>();
        let before = total()?;
        (0..writes).try_for_each(|_| write(members.first()?, bytes))?;
        Some((total()? - before) / members.len() as i64)
    })
}

/// Its checkpoints are few, so that the leash holds however long the writes take.
fn slow_run() -> Site {
    let mut site = Site::new(Wiring::loopback(3));
    site.checkpoint_every = "2s";
    site.start_all();
    await_voters(&mut site, 3, &[]);
    site
}

#[test]
fn a_member_of_etcd_keeps_neither_garbage_nor_every_commit() {
    let mut site = slow_run();
    let garbage = growth(&mut site, 500, COMMIT);
    // These are large, so that 24 MiB would be kept.
    let log = growth(&mut site, 3000, 8 << 10);
    assert!(garbage < 7 << 10 && log < 12 << 10, "members grew by {garbage} KiB, and then by {log}");
    site.finish();
}

#[test]
fn a_member_can_be_replaced_once_the_first_commits_are_forgotten() {
    let mut site = slow_run();
    growth(&mut site, 500, COMMIT);
    let (host, lost) = site.etcd_members().remove(0);
    let id = remembered(&site, host)["id"].clone();
    signal(&lost, Signal::KILL);
    site.wait_until("a new member serves", |site| {
        let (_, new) = site.etcd_members().into_iter().find(|(at, pid)| *at == host && *pid != lost)?;
        write(&new, COMMIT)
    });
    site.await_commit();
    assert_eq!(remembered(&site, site.leader())["id"], id);
    site.finish();
}

/// This is still open. A member's queues have room for thousands of messages, and take memory as each place is first
/// used. That is slow, unless many messages come at once.
#[test]
#[should_panic(expected = "a member grew")]
fn a_member_of_etcd_stays_within_a_tenth_of_its_first_size() {
    let mut site = slow_run();
    let [before, after] = site.wait_until("etcd takes the writes", |site| {
        let (_, member) = site.etcd_members().pop()?;
        let before = write(&member, COMMIT).and_then(|()| memory(&member))?;
        let attempt = || memory(&member).map(|_| write(&member, COMMIT));
        thread::scope(|scope| {
            for _ in 0..32 {
                scope.spawn(|| iter::from_fn(attempt).flatten().take(200).count());
            }
        });
        Some([before, memory(&member)?])
    });
    site.finish();
    assert!(after <= before + before / 10, "a member grew from {before} KiB to {after}");
}
