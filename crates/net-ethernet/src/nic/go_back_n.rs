//! Go-back-N: a receiver takes packets only in order, so a sender goes back to the first that is missing.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure};
use warpsim_net_base::scenario::keys::LONGEST_DELAY;
use warpsim_net_design::wire::frame::{Flag, Frame};

use super::feedback::{Feedback, Overdue, Progress};
use super::send_queue::SendQueue;

const MOST_DOUBLINGS: u8 = 10;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct GoBackN {
    /// Since when the first unacknowledged packet has been awaited, and how often it has timed out.
    since: Time,
    timeouts: u16,
    /// The tries that it has had beyond its last.
    extra_tries: u8,
    /// Whether its last try is on its way, for all that is known. That one is not timed.
    pub is_watching: bool,
}

impl GoBackN {
    /// Notes that the next packet leaves. Returns whether it is to be watched, as it is after `watch_after` timeouts.
    #[inline(always)]
    pub fn send(&mut self, progress: &mut Progress, now: Time, watch_after: Option<u16>) -> bool {
        let is_oldest = progress.next == progress.unacknowledged;
        if is_oldest {
            (self.since, self.is_watching) = (now, Some(self.timeouts) == watch_after);
        }
        progress.next += 1;
        progress.unsent = progress.unsent.max(progress.next);
        is_oldest && self.is_watching
    }

    /// Takes the acknowledgement of a `packet`.
    #[inline(always)]
    pub fn on_ack(
        &mut self,
        (ack, packet): (&Frame, u32),
        progress: &mut Progress,
        queue: &SendQueue,
        now: Time,
    ) -> Result<Feedback, Impossible> {
        let (cumulative, before) = (ack.cumulative(packet), progress.arrived_bytes);
        ensure!(cumulative <= progress.unsent, "a packet is acknowledged that has not been sent");
        self.acknowledge_before(cumulative, progress, queue, now);
        let round_trip = (!ack.has(Flag::Probe)).then(|| now - ack.sent());
        Ok(Feedback { bytes: progress.arrived_bytes - before, round_trip })
    }

    #[inline(always)]
    fn acknowledge_before(&mut self, cumulative: u32, progress: &mut Progress, queue: &SendQueue, now: Time) {
        if cumulative > progress.unacknowledged {
            (progress.unacknowledged, progress.arrived_bytes) = (cumulative, queue.bytes_before(cumulative));
            if cumulative > progress.next {
                (progress.next, progress.sent_bytes) = (cumulative, progress.arrived_bytes);
            }
            (self.since, self.timeouts, self.extra_tries, self.is_watching) = (now, 0, 0, false);
        }
    }

    /// Goes back to the `packet` that the receiver expects, unless that is acknowledged or due to be sent anyway. All before it have come.
    pub fn on_nack(
        &mut self,
        packet: u32,
        progress: &mut Progress,
        queue: &mut SendQueue,
        now: Time,
    ) -> Option<Feedback> {
        (progress.unacknowledged..progress.next).contains(&packet).then(|| {
            self.acknowledge_before(packet, progress, queue, now);
            (progress.next, progress.sent_bytes) = (packet, queue.bytes_before(packet));
            Feedback { bytes: queue.packet(packet).bytes.into(), round_trip: None }
        })
    }

    /// Goes back if nothing has been acknowledged since the `cutoff`.
    pub fn expire(&mut self, cutoff: Time, progress: &mut Progress) -> Overdue {
        if self.waiting_since(progress).is_none_or(|since| since > cutoff) {
            return Overdue::default();
        }
        let bytes = progress.in_flight();
        (progress.next, progress.sent_bytes) = (progress.unacknowledged, progress.arrived_bytes);
        self.timeouts += 1;
        Overdue { bytes, timeouts: self.timeouts }
    }

    /// Gives the first unacknowledged packet one more try. That waits longer than a `timeout`, by a `chance` share of a
    /// time that doubles at each, so that go-back-N's own retries can't keep a queue full for ever.
    pub fn forgive(&mut self, chance: f64, timeout: Time, now: Time) {
        self.extra_tries = (self.extra_tries + 1).min(MOST_DOUBLINGS);
        let wait = Time((chance * (timeout.0 << self.extra_tries) as f64) as u64).min(LONGEST_DELAY);
        (self.since, self.timeouts) = (now + wait, self.timeouts - 1);
    }

    pub fn waiting_since(&self, progress: &Progress) -> Option<Time> {
        (progress.next > progress.unacknowledged).then_some(self.since)
    }
}
