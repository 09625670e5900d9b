//! What a host's own failures mean: how long to wait before it is started again, and whether to count on it.
//!
//! A host is always started again, since the launcher can't tell which faults will pass. Failures only decide when the
//! whole run is given up, which needs most of the hosts to be beyond hope, or whichever of them leads.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use warpsim_cluster::{ETCD_REFUSAL, Error};
use warpsim_recovery::HostId;

use super::outage::OUTAGE_TIMEOUT;

/// How long a host may keep failing before any work has begun. Its predecessor may be slow to stop, or its disk full.
const LAUNCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A host that keeps failing costs the others an epoch each time, so it waits a quarter of the time for which it has
/// been failing, up to this.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// How often a host may crash, run out of memory or be out of reach at the launch, with no commit between.
pub(super) const MAX_CRASHES: u32 = 3;
/// A host that has run this long is well again, even with no commit. No wait after which a host gives up is longer.
pub(super) const WELL_AFTER: Duration = Duration::from_secs(180);
/// How often a host may fail after it seemed well again, with no commit between. That takes [`OUTAGE_TIMEOUT`] at least.
const MAX_RELAPSES: u64 = OUTAGE_TIMEOUT.as_secs() / WELL_AFTER.as_secs();
/// So many refusals stand for all hosts, since each takes a change of leader.
const MAX_REFUSALS: usize = 8;

/// A host's failures. An error or a crash may take any time to come again, so only a commit makes up for them all.
pub(super) struct Failures {
    /// The first since it was last well.
    first: Instant,
    latest: Instant,
    error: Error,
    crashes: u32,
    relapses: u64,
    is_well: bool,
}

impl Failures {
    /// Adds a failure to those so far, if there are any.
    pub fn add(so_far: &mut Option<Self>, error: Error, is_crash: bool, now: Instant) {
        let (first, crashes, relapses) = match so_far {
            None => (now, 0, 0),
            Some(so_far) if so_far.is_well => (now, so_far.crashes, so_far.relapses + 1),
            Some(so_far) => (so_far.first, so_far.crashes, so_far.relapses),
        };
        let crashes = crashes + u32::from(is_crash);
        *so_far = Some(Self { first, latest: now, error, crashes, relapses, is_well: false });
    }

    pub fn note_commit(&mut self) {
        (self.crashes, self.relapses) = (0, 0);
    }

    /// Its failures still count, but its next one has not lasted since them.
    pub fn note_well(&mut self) {
        (self.first, self.is_well) = (self.latest, true);
    }

    pub fn delay(&self) -> Duration {
        ((self.latest - self.first) / 4).min(MAX_DELAY)
    }

    /// The latest error, if the host is not expected to get over it. `worked_at` is when work began or the run
    /// last committed. Input that was good enough for that is not to blame any more.
    pub fn hopeless(&self, worked_at: Option<Instant>) -> Option<&Error> {
        let has_bad_input = matches!(self.error, Error::BadInput(_)) && !self.is_well;
        let is_hopeless = match worked_at {
            None => has_bad_input || self.latest > self.first + LAUNCH_TIMEOUT,
            Some(worked_at) => self.latest > self.first.max(worked_at) + OUTAGE_TIMEOUT,
        };
        (is_hopeless || self.crashes >= MAX_CRASHES || self.relapses >= MAX_RELAPSES).then_some(&self.error)
    }
}

/// The errors of one leader after another since the last commit, counted like a single host's. Only a leader writes the
/// result, so a few hosts may take turns at failing for ever, while most have no error at all.
#[derive(Default)]
pub(super) struct LeaderFailures {
    last: Option<HostId>,
    failures: Option<Failures>,
}

impl LeaderFailures {
    /// Adds the error of the host that led last. Returns it if no other leader is expected to do better.
    pub fn add(&mut self, leader: HostId, error: Error, now: Instant) -> Option<&Error> {
        // One host's errors say nothing of the others.
        if self.last.replace(leader) == Some(leader) {
            return None;
        }
        self.failures.iter_mut().filter(|it| now > it.latest + WELL_AFTER).for_each(Failures::note_well);
        Failures::add(&mut self.failures, error, false, now);
        self.failures.as_ref().and_then(|failures| failures.hopeless(Some(failures.first)))
    }
}

/// The hosts that etcd has refused. A host asks it only when it leads, so that is after work has begun, and one at a time.
#[derive(Default)]
pub(super) struct Refusals(BTreeSet<HostId>);

impl Refusals {
    /// Adds a host if that is its error. Returns whether it is in vain to try the rest of those that are `listed`.
    pub fn add(&mut self, host: HostId, error: &Error, listed: usize) -> bool {
        matches!(error, Error::BadInput(why) if why.starts_with(ETCD_REFUSAL))
            && self.0.insert(host)
            && self.0.len() >= (listed / 2 + 1).min(MAX_REFUSALS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_hopeless_only_once_they_have_lasted_with_no_commit() {
        let (began, mut failures) = (Instant::now(), None);
        let mut is_hopeless_after = |seconds, worked_after: Option<u64>| {
            let after = |seconds| began + Duration::from_secs(seconds);
            Failures::add(&mut failures, Error::Other("the disk is full".into()), false, after(seconds));
            failures.as_ref().unwrap().hopeless(worked_after.map(after)).is_some()
        };
        assert!((0..60).all(|seconds| !is_hopeless_after(seconds, None)));
        assert!(is_hopeless_after(61, None) && !is_hopeless_after(800, Some(0)));
        assert!(is_hopeless_after(1000, Some(0)) && !is_hopeless_after(1000, Some(500)));
    }

    #[test]
    fn leaders_that_take_turns_at_failing_are_hopeless_after_a_quarter_of_an_hour_and_a_single_one_never() {
        let tries_until_hopeless = |leaders: u32, seconds: u64| {
            let (began, mut failures) = (Instant::now(), LeaderFailures::default());
            (1..1000).find(|&tries| {
                let now = began + Duration::from_secs(seconds) * tries;
                failures.add(HostId(tries % leaders), Error::Other("the disk is full".into()), now).is_some()
            })
        };
        assert_eq!([100, 3600].map(|seconds| tries_until_hopeless(2, seconds)), [Some(11), Some(6)]);
        assert_eq!([100, 3600].map(|seconds| tries_until_hopeless(1, seconds)), [None; 2]);
    }
}
