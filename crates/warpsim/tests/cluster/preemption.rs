//! Signals that reach more than the launcher, and hosts that fail as the run stops.

use rustix::process::{Pid, Signal, kill_process};

use crate::launcher::launch;
use crate::site::Site;
use crate::wiring::Wiring;

#[test]
fn sigterm_to_every_process_brings_a_commit_outside_slurm_too() {
    let local: fn(&mut Site) = |site| site.run(&["--hosts", "3", "--workers", "3"]);
    for start in [local, |site| launch(site, "3", "exec")] {
        let mut site = Site::new(Wiring::loopback(3));
        site.checkpoint_every = "1h";
        start(&mut site);
        site.await_line("started", |_| true);
        for (pid, _) in site.alive() {
            _ = kill_process(Pid::from_raw(pid.as_i64().unwrap() as i32).unwrap(), Signal::TERM);
        }
        assert_eq!(site.await_line("preempted", |_| true)["time_ps"], site.committed());
        assert_eq!(site.await_exit(0), Some(1));
        site.assert_no_process_is_left();
        start(&mut site);
        site.finish();
    }
}
