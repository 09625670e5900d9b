//! What a host's own failures mean: how long to wait before it is started again, and whether to count on it.
//!
//! A host is always started again, since the launcher can't tell which faults will pass. Failures only decide when the
//! whole run is given up, which needs most of the hosts to be beyond hope.

use std::time::{Duration, Instant};

use warpsim_cluster::Error;

use super::outage::OUTAGE_TIMEOUT;

/// How long a host may keep failing before any work has begun. Its predecessor may be slow to stop, or its disk full.
const LAUNCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A host that keeps failing costs the others an epoch each time, so it waits a quarter of the time for which it has
/// been failing, up to this.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// How often a host may crash, run out of memory or be out of reach at the launch, with no commit between.
pub(super) const MAX_CRASHES: u32 = 3;

/// A host's failures since it was last well.
pub(super) struct Failures {
    first: Instant,
    latest: Instant,
    error: Error,
    crashes: u32,
}

impl Failures {
    /// Adds a failure to those so far, if there are any.
    pub fn add(so_far: &mut Option<Self>, error: Error, is_crash: bool, now: Instant) {
        let (first, crashes) = so_far.as_ref().map_or((now, 0), |so_far| (so_far.first, so_far.crashes));
        *so_far = Some(Self { first, latest: now, error, crashes: crashes + u32::from(is_crash) });
    }

    pub fn note_commit(&mut self) {
        self.crashes = 0;
    }

    /// Its crashes still count, but its next failure has not lasted since them.
    pub fn note_well(&mut self, now: Instant) {
        (self.first, self.latest) = (now, now);
    }

    pub fn has_crashed(&self) -> bool {
        self.crashes > 0
    }

    pub fn delay(&self) -> Duration {
        ((self.latest - self.first) / 4).min(MAX_DELAY)
    }

    /// The latest error, if the host is not expected to get over it. `worked_at` is when work began or the run
    /// last committed. Input that was good enough for that is not to blame any more.
    pub fn hopeless(&self, worked_at: Option<Instant>) -> Option<&Error> {
        let is_hopeless = match worked_at {
            None => matches!(self.error, Error::BadInput(_)) || self.latest > self.first + LAUNCH_TIMEOUT,
            Some(worked_at) => self.latest > self.first.max(worked_at) + OUTAGE_TIMEOUT,
        };
        (is_hopeless || self.crashes >= MAX_CRASHES).then_some(&self.error)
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
}
