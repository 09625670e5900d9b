//! Nothing on a clone of a whole disk tells it from its original.

use crate::desk::{Desk, WARPSIM};
use crate::other_users::has_root;

#[test]
fn a_clone_of_a_disk_leaves_the_originals_checkpoint_in_the_store() {
    if !has_root() || !std::path::Path::new("/dev/loop-control").exists() {
        return;
    }
    let desk = Desk::new();
    let run_on = |image: &str, times: &str| {
        let run = format!("{WARPSIM} run design.toml --workers 1 --store store --out disk/out");
        let runs = format!("for time in {times}; do {run} --until $time --json >lines; done");
        desk.shell(&format!("unshare --mount sh -ec 'mount -o loop {image} disk; {runs}'"));
    };
    desk.shell("mkdir disk; truncate -s 32M original; PATH=$PATH:/usr/sbin mkfs.ext4 -q original");
    run_on("original", "5us");
    desk.shell("ls store/*/*/*/checkpoints/* >first; cp original clone");
    let is_there = || desk.path(desk.read("first").trim()).exists();
    run_on("clone", "6us 7us 8us");
    assert!(is_there(), "the clone has pruned it");
}
