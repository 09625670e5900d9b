//! A path that can't be used is bad input.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use crate::desk::{Desk, WARPSIM};

#[test]
fn an_empty_store_is_refused() {
    Desk::new().call("run design.toml --store=").ends_with(2, "--store");
}

#[test]
fn a_folder_whose_name_is_not_text_is_refused_only_if_hosts_must_be_told_it() {
    let desk = Desk::new();
    for (flags, status) in [("--hosts 1", 2), ("", 0)] {
        let mut command = Command::new(WARPSIM);
        command.args(["run", "design.toml", "--workers=1", "--out"]).arg(OsStr::from_bytes(b"caf\xe9"));
        desk.spawn(command, flags).finish().ends_with(status, "");
    }
}
