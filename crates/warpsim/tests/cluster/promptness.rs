//! A run on a leash waits for a commit however late that is, so the other tests would pass if every recovery dawdled.

use std::time::{Duration, Instant};

use crate::site::Site;
use crate::wiring::Wiring;

/// About as long as the run would take to end, if it had no leash.
const PROMPT: Duration = Duration::from_secs(5);
const TRIALS: usize = 6;

/// A recovery does the work of a start, so on a slow machine it is given longer in proportion. A busy one may hold any
/// single recovery up for any time, so the quickest counts. A delay that is built in holds them all up.
fn assert_commits_come_promptly_after(fault: fn(&mut Site)) {
    let mut times = Vec::new();
    for _ in 0..TRIALS {
        let began = Instant::now();
        let mut site = Site::under_way(Wiring::loopback(3));
        let start = began.elapsed();
        site.survive(3, fault);
        let recovery = began.elapsed() - start;
        if recovery < PROMPT + start * 2 {
            return site.finish();
        }
        times.push((start, recovery));
    }
    panic!("the starts and the recoveries took {times:?}");
}

#[test]
fn a_commit_comes_within_seconds_of_a_hosts_return() {
    assert_commits_come_promptly_after(|site| {
        site.kill(2);
        site.start(2);
    });
}

#[test]
fn and_of_a_power_cut() {
    assert_commits_come_promptly_after(|site| {
        site.cut_power();
        (0..3).for_each(|host| site.start(host));
    });
}
