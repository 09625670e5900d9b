//! A launcher that does not get a run's last lines or files at the first try.

use std::fs;
use std::process::Command;

use crate::files::flip_a_bit;
use crate::launcher::launch_on_own_disks;
use crate::site::{SCENARIO, Site, WARPSIM, has_root};
use crate::wiring::Wiring;

/// Launches one host to `--until`, through this script. Only the host has mounted the store.
fn launch_through(script: &str) -> Site {
    let mut site = Site::new(Wiring::loopback(1));
    site.flags = "--store /proc/self/cwd/store --until 5us".into();
    fs::create_dir(site.path("mounted")).unwrap();
    fs::write(site.path("ssh"), script).unwrap();
    let mut launcher = Command::new(WARPSIM);
    launcher.args(["run", SCENARIO, "--workers", "1", "--hosts", "hosts", "--launch", "sh ssh"]);
    launcher.current_dir(site.path(""));
    site.spawn(launcher, site.disk(0));
    site
}

#[test]
fn hosts_that_end_before_they_have_sent_the_partial_result_are_started_again() {
    // A `Partial` message is known by its first byte, in base 64.
    let mut site = launch_through(
        r#"cd mounted; [ -e tried ] && exec "$@"; touch tried
           "$@" | LC_ALL=C grep --line-buffered -avE '^warpsim>A[w-z0-9+/]'"#,
    );
    assert_eq!(site.await_exit(0), Some(0));
    assert!(site.disk(0).join("partial.json").exists());
}

#[test]
fn a_slow_login_is_not_taken_for_a_link_that_has_stalled() {
    let mut site = launch_through(r#"sleep 3; cd mounted; exec "$@""#);
    assert_eq!((site.await_exit(0), site.committed()), (Some(0), 5_000_000));
}

#[test]
fn a_launcher_ends_at_until_though_it_reads_each_last_line_seconds_late() {
    // Heartbeats, clocks and pongs pass at once. The first status holds up all that follows.
    let mut site = launch_through(
        r#"echo >> logins; cd mounted; "$@" | while read -r line; do
             case "$late$line" in 'warpsim>A'[Q-Za-f]*) late=yes; sleep 4;; esac; printf '%s\n' "$line"; done"#,
    );
    let has_ended = site.wait_until("it ends, or logs in a third time", |site| {
        let has_ended = site.disk(0).join("partial.json").exists();
        (has_ended || fs::read(site.path("logins")).ok()?.len() > 2).then_some(has_ended)
    });
    assert!(has_ended, "it starts its host again and again");
}

#[test]
fn a_table_that_is_damaged_on_every_host_is_made_again() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(1));
    site.is_paced = false;
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    let (disk, table) = (site.path(&format!("disk-of-{}", site.wiring.address(0))), "tables/links.parquet");
    let sound = fs::read(disk.join(table)).unwrap();
    flip_a_bit(&disk.join(table));
    let changed = fs::read(disk.join(table)).unwrap();
    fs::remove_dir_all(site.disk(0).join("tables")).unwrap();
    fs::remove_file(site.disk(0).join("result.json")).unwrap();
    launch_on_own_disks(&mut site);
    let has_ended = site.wait_until("it ends, or asks for help", |site| {
        let has_ended = site.disk(0).join("result.json").exists();
        (has_ended || site.stderr().contains("move it away")).then_some(has_ended)
    });
    assert!(has_ended, "it needs a person");
    assert!(fs::read(site.disk(0).join(table)).unwrap() == sound);
    // The change may have been its user's.
    assert!(fs::read(disk.join("changed-1-links.parquet")).unwrap() == changed);
}
