//! What a launched run that was stopped leaves to the next launch.

use std::fs;

use rustix::process::Signal;

use crate::files::files_in;
use crate::launcher::{launch, launch_on_own_disks, pid_of};
use crate::membership::list;
use crate::site::{Site, has_root, signal};
use crate::wiring::Wiring;

fn resumes_on_other_machines(flags: &str, stop: impl FnOnce(&mut Site)) {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(7));
    list(&site, 0..4);
    site.flags = flags.into();
    launch_on_own_disks(&mut site);
    stop(&mut site);
    site.assert_no_process_is_left();
    for host in 0..4 {
        fs::remove_dir_all(site.path(&format!("disk-of-{}", site.wiring.address(host)))).unwrap();
    }
    list(&site, 4..7);
    site.flags.clear();
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed());
    site.finish();
    assert!(files_in(&site.disk(0)).iter().all(|file| file.iter().all(|part| part != "gathered")));
}

#[test]
fn a_run_that_was_stopped_by_a_signal_resumes_on_other_machines() {
    resumes_on_other_machines("", |site| {
        (0..2).for_each(|_| site.await_commit());
        signal(&site.pid(0), Signal::TERM);
        assert_eq!(site.await_exit(0), Some(1));
    });
}

#[test]
fn a_run_that_has_reached_until_resumes_on_other_machines() {
    resumes_on_other_machines("--until 100us", |site| assert_eq!(site.await_exit(0), Some(0)));
}

#[test]
fn a_host_that_reads_an_earlier_launchers_order_to_stop_does_not_end_the_next_launch() {
    let mut site = Site::new(Wiring::loopback(7));
    // As behind `ssh`, a host outlives the command that has started it.
    launch(&mut site, "7", "setsid");
    site.await_commit();
    let late = pid_of(&mut site, 6);
    site.survive(6, |_| signal(&late, Signal::STOP));
    signal(&site.pid(0), Signal::TERM);
    site.await_line("preempted", |_| true);
    let first = pid_of(&mut site, 0);
    site.wait_until("the order is given", |site| {
        site.alive().iter().all(|(pid, _)| *pid != first).then_some(())
    });
    site.kill(0);
    site.skip_lines();
    launch(&mut site, "7", "setsid");
    site.await_line("started", |_| true);
    signal(&late, Signal::CONT);
    (0..3).for_each(|_| site.await_commit());
    site.finish();
}
