//! Hosts go on while a launcher's link to them stalls, so it can bring lines that have outlived their leases. How much later
//! they come than usual is told by the clock that a host sends with each. A host that was only paused has held nothing back.

use std::time::{Duration, Instant};

/// A link has stalled once its lag is this long. It has caught up once that is down to [`JITTER`], or has been shorter for as long.
const STALLED: Duration = Duration::from_secs(2);
const JITTER: Duration = Duration::from_millis(300);
/// A lag that is left this long after a stall is the usual one from then on. A link may have become slower, and a host's clock
/// may drift, or stand with its machine.
const SETTLED: Duration = Duration::from_secs(5);

pub(super) struct LinkLag {
    hosts_clock: Duration,
    last_look: Instant,
    lag: Duration,
    /// While it has not caught up: when the first stall ended, or the last that was longer than [`SETTLED`], and when the lag was last that long.
    stall: Option<(Instant, Instant)>,
}

impl LinkLag {
    pub fn new(hosts_clock: Duration, now: Instant) -> Self {
        Self { hosts_clock, last_look: now, lag: Duration::ZERO, stall: None }
    }

    pub fn note_clock(&mut self, hosts_clock: Duration, now: Instant) {
        let at_host = hosts_clock.saturating_sub(std::mem::replace(&mut self.hosts_clock, hosts_clock));
        let here = now - std::mem::replace(&mut self.last_look, now);
        self.lag = (self.lag + here).saturating_sub(at_host);
        if self.lag > STALLED {
            let ended = self.stall.filter(|_| here <= at_host + SETTLED).map_or(now, |(ended, _)| ended);
            self.stall = Some((ended, now));
        }
        self.stall.take_if(|(_, last_long)| self.lag <= JITTER || now - *last_long > STALLED);
        if self.stall.is_some_and(|(ended, _)| now - ended > SETTLED) {
            *self = Self::new(hosts_clock, now);
        }
    }

    /// Whether the message that has come after the last clock may be old.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.stall.is_some() || self.lag + (now - self.last_look) > STALLED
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
    fn messages_are_not_old_for_good_on_a_link_whose_lag_keeps_changing() {
        for least in [1, 3] {
            let busy = (2..40).step_by(2).map(|sent| (sent, sent + least + sent / 2 % 2));
            let messages = Vec::from_iter([(0, 3)].into_iter().chain(busy));
            assert!(old(&messages).iter().all(|&sent| sent < 10));
        }
    }

    #[test]
    fn messages_are_not_old_for_good_on_a_link_that_keeps_stalling() {
        let messages =
            Vec::from_iter([(0, 0)].into_iter().chain((1..60).map(|sent| (sent, (sent / 4 + 1) * 4))));
        let old = old(&messages);
        assert!((40..60).any(|sent| !old.contains(&sent)), "{old:?}");
    }

    #[test]
    fn messages_do_not_stay_old_after_a_host_has_paused_or_its_clock_has_stood() {
        assert_eq!(old(&[(1, 1), (60, 60)]), [0; 0]);
        assert_eq!(old(&[(1, 1), (2, 62), (5, 65), (8, 68), (9, 69)]), [2, 5]);
    }
}
