//! Go-back-N: a receiver takes packets only in order, so a sender goes back to the first that is missing.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure};

use super::feedback::{Feedback, Overdue};
use super::segmentation::Segmentation;
use crate::ethernet::frame::Frame;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct GoBackN {
    /// All packets before this one are acknowledged.
    pub acknowledged: u32,
    /// The packet to send next.
    pub next: u32,
    /// How many packets have been sent at least once.
    pub sent: u32,
    /// Since when the first unacknowledged packet has been awaited, and how often it has timed out.
    since: Time,
    timeouts: u16,
}

impl GoBackN {
    /// The bytes in flight, and those still to send.
    #[inline(always)]
    pub fn flight_and_backlog(&self, segments: Segmentation) -> (u64, u64) {
        let out = segments.bytes_before(self.next);
        (out - segments.bytes_before(self.acknowledged), segments.bytes_before(segments.packets) - out)
    }

    /// Notes that the next packet leaves.
    #[inline]
    pub fn send(&mut self, now: Time) {
        if self.next == self.acknowledged {
            self.since = now;
        }
        self.next += 1;
        self.sent = self.sent.max(self.next);
    }

    /// `first` is the sequence number of the flow's first packet.
    #[inline]
    pub fn on_ack(
        &mut self,
        ack: &Frame,
        first: u32,
        segments: Segmentation,
        now: Time,
    ) -> Result<Feedback, Impossible> {
        let (cumulative, before) = (ack.cumulative() - first, segments.bytes_before(self.acknowledged));
        ensure!(cumulative <= self.sent, "a packet is acknowledged that has not been sent");
        if cumulative > self.acknowledged {
            (self.acknowledged, self.next) = (cumulative, self.next.max(cumulative));
            (self.since, self.timeouts) = (now, 0);
        }
        Ok(Feedback {
            bytes: segments.bytes_before(self.acknowledged) - before,
            round_trip: Some(now - ack.sent()),
        })
    }

    /// Goes back to the `packet` that the receiver expects, unless that is acknowledged or due to be sent anyway.
    pub fn on_nack(&mut self, packet: u32, segments: Segmentation) -> Option<Feedback> {
        (self.acknowledged..self.next).contains(&packet).then(|| {
            self.next = packet;
            Feedback { bytes: segments.bytes(packet).into(), round_trip: None }
        })
    }

    /// Goes back if nothing has been acknowledged since the `cutoff`.
    pub fn expire(&mut self, cutoff: Time, segments: Segmentation) -> Overdue {
        if self.waiting_since().is_none_or(|since| since > cutoff) {
            return Overdue::default();
        }
        let (bytes, _) = self.flight_and_backlog(segments);
        (self.next, self.timeouts) = (self.acknowledged, self.timeouts + 1);
        Overdue { bytes, timeouts: self.timeouts }
    }

    pub fn waiting_since(&self) -> Option<Time> {
        (self.next > self.acknowledged).then_some(self.since)
    }
}
