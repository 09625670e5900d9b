//! Hosts go on while a launcher's link to them stalls, so it can bring lines that have outlived their leases. How much later
//! they come than usual is told by the clock that a host sends with each. A host that was only paused has held nothing back.

use std::time::{Duration, Instant};

/// A link has stalled once its lag is this long, and until it is down to [`JITTER`].
const STALLED: Duration = Duration::from_secs(2);
const JITTER: Duration = Duration::from_millis(300);
/// A lag that stays the same for this long is the usual one from then on. A host's clock may drift, or stand with its machine.
const SETTLED: Duration = Duration::from_secs(5);

pub(super) struct LinkLag {
    hosts_clock: Duration,
    last_look: Instant,
    lag: Duration,
    /// Since when the lag has been about so long.
    steady: (Instant, Duration),
    has_stalled: bool,
}

impl LinkLag {
    pub fn new(hosts_clock: Duration, now: Instant) -> Self {
        Self {
            hosts_clock,
            last_look: now,
            lag: Duration::ZERO,
            steady: (now, Duration::ZERO),
            has_stalled: false,
        }
    }

    pub fn note_clock(&mut self, hosts_clock: Duration, now: Instant) {
        let at_host = hosts_clock.saturating_sub(std::mem::replace(&mut self.hosts_clock, hosts_clock));
        self.lag = (self.lag + (now - std::mem::replace(&mut self.last_look, now))).saturating_sub(at_host);
        if self.lag.abs_diff(self.steady.1) > JITTER {
            self.steady = (now, self.lag);
        } else if now - self.steady.0 > SETTLED {
            *self = Self::new(hosts_clock, now);
        }
        self.has_stalled = self.lag > if self.has_stalled { JITTER } else { STALLED };
    }

    /// Whether the message that has come after the last clock may be old.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.has_stalled || self.lag + (now - self.last_look) > STALLED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these messages are taken for old. Each has the seconds at which it was sent and at which it came.
    fn old(messages: &[(u64, u64)]) -> Vec<u64> {
        let began = Instant::now();
        let mut link = LinkLag::new(Duration::ZERO, began);
        let is_old = |&&(sent, came): &&(u64, u64)| {
            let now = began + Duration::from_secs(came);
            link.note_clock(Duration::from_secs(sent), now);
            link.is_behind(now)
        };
        messages.iter().filter(is_old).map(|&(sent, _)| sent).collect()
    }

    #[test]
    fn messages_are_old_until_a_link_has_caught_up_however_slowly() {
        assert_eq!(old(&[(1, 1), (2, 20), (9, 24), (10, 40), (40, 41), (42, 42), (43, 44)]), [2, 9, 10, 40]);
    }

    #[test]
    fn but_not_after_a_pause_of_the_host_nor_for_good_if_its_clock_has_stood() {
        assert_eq!(old(&[(1, 1), (60, 60)]), [0; 0]);
        assert_eq!(old(&[(1, 1), (2, 62), (5, 65), (8, 68), (9, 69)]), [2, 5]);
    }
}
