//! Hosts go on while their launcher is stopped or its link to them stalls, so it can read lines that have outlived their leases.
//!
//! A ping's round trip shows when a new link has no backlog. From then on, how much later lines come than usual is told by the
//! clock that a host sends with each. A host that was only paused has held nothing back.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use warpsim_recovery::timeouts;

/// Pings wait in the link until the host reads them. They are so frequent that the last of those is fresh.
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// A link has stalled once its lag is this long. It has caught up once that is down to [`JITTER`], or has been shorter for as long.
const STALLED: Duration = Duration::from_secs(2);
const JITTER: Duration = Duration::from_millis(300);
/// A lag that is left this long after a stall is the usual one from then on. A link may have become slower, and a host's clock
/// may drift, or stand with its machine.
const SETTLED: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct LinkLag {
    /// When each ping was sent, and the last.
    pings: BTreeMap<u64, Instant>,
    last_ping: Option<Instant>,
    first_heard: Option<Instant>,
    /// Whether a round trip has shown that what had piled up before the first line is gone.
    is_measured: bool,
    least_round_trip: Option<Duration>,
    /// That of the link before, if its host ended before it could be measured.
    allowance: Duration,
    /// For how long the end of an earlier command was held up, if that was taken for old.
    late_ending: Option<Duration>,
    /// The host's last clock, and when it came.
    last_clock: Option<(Duration, Instant)>,
    lag: Duration,
    /// While it has not caught up: when the first stall ended, or the last that was longer than [`SETTLED`], and when the lag was last that long.
    stall: Option<(Instant, Instant)>,
    /// Since when every message has come too late to be shown.
    late_since: Option<Instant>,
}

impl LinkLag {
    /// That of the host's next command. A network that is always slow must not keep a short run from ending.
    pub fn successor(&self) -> Self {
        let allowance = self.least_round_trip.filter(|_| !self.is_measured).unwrap_or_default();
        Self { allowance, late_ending: self.late_ending, ..Self::default() }
    }

    /// The number of a ping that is to be sent now. It is random, since other launchers get the answer too.
    pub fn next_ping(&mut self, now: Instant) -> Option<u64> {
        if self.is_measured || self.last_ping.is_some_and(|last| now - last < PING_INTERVAL) {
            return None;
        }
        let number = warpsim_transport::random();
        self.pings.insert(number, *self.last_ping.insert(now));
        Some(number)
    }

    pub fn note_pong(&mut self, number: u64, now: Instant) {
        let Some(sent) = self.pings.remove(&number) else { return };
        let round_trip = now - sent;
        self.least_round_trip = Some(self.least_round_trip.map_or(round_trip, |least| least.min(round_trip)));
        // Lines keep their order, so a ping that was sent after the first has come behind the whole backlog.
        if round_trip <= STALLED + self.allowance || self.first_heard.is_some_and(|first| first < sent) {
            (self.is_measured, self.pings) = (true, BTreeMap::new());
        }
    }

    pub fn note_clock(&mut self, hosts_clock: Duration, now: Instant) {
        self.first_heard.get_or_insert(now);
        let Some((last_clock, came)) = self.last_clock.replace((hosts_clock, now)) else { return };
        let (at_host, here) = (hosts_clock.saturating_sub(last_clock), now - came);
        self.lag = (self.lag + here).saturating_sub(at_host);
        self.late_since = (self.lag > timeouts::LEASE).then(|| self.late_since.unwrap_or(now));
        if self.lag > STALLED {
            let ended = self.stall.filter(|_| here <= at_host + SETTLED).map_or(now, |(ended, _)| ended);
            self.stall = Some((ended, now));
        }
        self.stall.take_if(|(_, last_long)| self.lag <= JITTER || now - *last_long > STALLED);
        if self.stall.is_some_and(|(ended, _)| now - ended > SETTLED) {
            (self.lag, self.stall) = (Duration::ZERO, None);
        }
    }

    /// Whether a host's end at `--until` may be old, so that it must be started again to confirm it.
    /// A delay that comes again is the usual one, or a launcher that is always slow would never end.
    pub fn is_ending_old(&mut self, now: Instant) -> bool {
        let unanswered = self.pings.values().min().map(|&sent| now - sent);
        let delay = unanswered.max(self.last_clock.map(|(_, came)| self.lag + (now - came)));
        let is_usual = self.late_ending.zip(delay).is_some_and(|(last, delay)| delay <= last + STALLED);
        let is_old = self.is_behind(now) && !is_usual;
        self.late_ending = delay.filter(|_| is_old);
        is_old
    }

    /// Whether the message that has come after the last clock may be old.
    fn is_behind(&self, now: Instant) -> bool {
        !self.is_measured
            || self.stall.is_some()
            || self.last_clock.is_some_and(|(_, came)| self.lag + (now - came) > STALLED)
    }

    /// Until when a time in that message may be shown, if it still may. A start that overtakes this one waits for a lease.
    pub fn fresh_until(&self, now: Instant) -> Option<Instant> {
        let came = self.last_clock.map_or(now, |(_, came)| came);
        let is_always_late = self.late_since.is_some_and(|since| came - since > SETTLED);
        let end = (came + if is_always_late { STALLED } else { timeouts::LEASE }).checked_sub(self.lag)?;
        (now <= end && !self.is_behind(now)).then_some(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of these messages are taken for old. Each has the seconds at which it was sent and at which it came.
    fn old(messages: &[(u64, u64)]) -> Vec<u64> {
        let began = Instant::now();
        let mut link = LinkLag { is_measured: true, ..LinkLag::default() };
        link.note_clock(Duration::ZERO, began);
        let is_old = |&&(sent, came): &&(u64, u64)| {
            let now = began + Duration::from_secs(came);
            link.note_clock(Duration::from_secs(sent), now);
            link.is_behind(now)
        };
        messages.iter().filter(is_old).map(|&(sent, _)| sent).collect()
    }

    /// Whether the answer to a ping is taken for old. It has the seconds at which that was sent and at which it came.
    fn is_answer_old(link: &mut LinkLag, began: Instant, seconds: [u64; 2]) -> bool {
        let [sent, came] = seconds.map(|seconds| began + Duration::from_secs(seconds));
        let number = link.next_ping(sent).unwrap();
        link.note_clock(sent - began, came);
        link.note_pong(number, came);
        link.is_behind(came)
    }

    #[test]
    fn no_message_is_shown_once_another_start_need_no_longer_wait_for_it() {
        let (began, mut link) = (Instant::now(), LinkLag { is_measured: true, ..LinkLag::default() });
        let [early, late] = [timeouts::LEASE / 2, timeouts::LEASE * 11 / 10].map(|lag| began + lag);
        [began, early].into_iter().for_each(|now| link.note_clock(Duration::ZERO, now));
        assert_eq!([early, late].map(|now| link.fresh_until(now).is_some()), [true, false]);
    }

    #[test]
    fn a_link_that_has_become_a_little_slower_for_good_is_not_silenced() {
        let (began, mut link) = (Instant::now(), LinkLag { is_measured: true, ..LinkLag::default() });
        link.note_clock(Duration::ZERO, began);
        let are_shown = [1, 4, 7].map(|sent| {
            let came = began + Duration::from_secs(sent + 1);
            link.note_clock(Duration::from_secs(sent), came);
            link.fresh_until(came).is_some()
        });
        assert_eq!(are_shown, [false, false, true]);
    }

    #[test]
    fn a_links_first_messages_are_old_until_a_ping_comes_back_soon() {
        let (mut link, began) = (LinkLag::default(), Instant::now());
        let answers = [[0, 30], [20, 30], [29, 30]].map(|seconds| is_answer_old(&mut link, began, seconds));
        assert_eq!(answers, [true, true, false]);
    }

    #[test]
    fn a_link_that_is_always_slow_is_believed_at_its_second_round_trip_or_its_second_command() {
        let (mut link, began) = (LinkLag::default(), Instant::now());
        assert!(is_answer_old(&mut link, began, [0, 3]));
        assert!(!is_answer_old(&mut link.successor(), began, [4, 7]));
        assert!(!is_answer_old(&mut link, began, [4, 7]));
    }

    #[test]
    fn a_late_ending_is_believed_only_once_one_has_been_about_as_late_before() {
        let (mut link, began) = (LinkLag::default(), Instant::now());
        let are_old = [4, 60, 61].map(|seconds| {
            let came = began + Duration::from_secs(seconds);
            link = LinkLag { is_measured: true, ..link.successor() };
            [began, came].into_iter().for_each(|now| link.note_clock(Duration::ZERO, now));
            link.is_ending_old(came)
        });
        assert_eq!(are_old, [true, true, false]);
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
