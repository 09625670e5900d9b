//! Launch commands that are many, slow, stuck or particular about their words.

use std::fs;
use std::process::Command;

use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::Wiring;

/// Launches through a script, which gets the host's index and then its command.
fn launch_with(site: &mut Site, mut warpsim: Command, script: &str) {
    fs::write(site.path("login"), script).unwrap();
    warpsim.args(["run", SCENARIO, "--workers", "3", "--hosts"]).arg(site.path("hosts"));
    warpsim.args(["--launch", "sh login {index}"]).current_dir(site.path(""));
    site.spawn(warpsim, site.disk(0));
}

#[test]
fn the_soft_limit_of_open_files_does_not_limit_the_hosts_or_the_workers() {
    let limited = || {
        let mut command = Command::new("prlimit");
        command.args(["--nofile=40:", WARPSIM]);
        command
    };
    let mut site = Site::new(Wiring::loopback(30));
    launch_with(&mut site, limited(), "touch in.$1; exec sleep 1000");
    site.wait_until("all log in", |site| {
        (0..30).all(|host| site.path(&format!("in.{host}")).exists()).then_some(())
    });

    let (mut site, mut command) = (Site::new(Wiring::loopback(1)), limited());
    command.args(["run", SCENARIO, "--workers", "40"]);
    site.spawn(command, site.disk(0));
    site.await_commit();
}
