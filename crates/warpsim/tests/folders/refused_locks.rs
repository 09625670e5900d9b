//! A system that refuses locks is no reason to refuse a run.

use std::process::Command;

use crate::desk::{Desk, WARPSIM};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folders/refused_locks.c");

#[test]
fn a_run_that_may_lock_no_file_does_not_make_new_ones_for_ever() {
    let (desk, mut command) = (Desk::new(), Command::new(WARPSIM));
    desk.shell(&format!("cc -shared -fPIC '{SOURCE}' -o refused-locks.so"));
    command.env("LD_PRELOAD", desk.path("refused-locks.so"));
    desk.spawn(command, "run design.toml --workers 1 --out out").finish().ends_with(0, "");
    assert!(desk.path("out/.lock.1").exists(), "no lock was refused");
}
