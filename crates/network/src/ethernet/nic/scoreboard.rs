//! Selective retransmission: what a sender knows of each packet from its first unacknowledged one on.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, prefetch_one};

use super::feedback::{Feedback, Overdue};
use super::segmentation::Segmentation;
use crate::ethernet::frame::{Flag, Frame, serial_difference};
use crate::port_set::bits;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Scoreboard {
    /// All packets before this one are acknowledged. There is a record for each from here on that has been sent.
    pub acknowledged: u32,
    /// How often the first unacknowledged packet has been trimmed, since it became the first.
    pub trims_of_oldest: u32,
    records: VecDeque<Record>,
    /// The packets that are to be sent again, and their bytes.
    lost: BTreeSet<u32>,
    lost_bytes: u64,
    /// The most bytes that an acknowledgement has counted.
    arrived: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(4))]
struct Record {
    /// When its latest copy left.
    sent: Time,
    status: Status,
    copies: u8,
    timeouts: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
enum Status {
    Outstanding,
    Lost,
    Arrived,
}

impl Scoreboard {
    /// How many packets have been sent at least once.
    #[inline(always)]
    pub fn sent(&self) -> u32 {
        self.acknowledged + self.records.len() as u32
    }

    /// The packet to send next: the first lost one, or else the first new one.
    #[inline(always)]
    pub fn next(&self) -> u32 {
        if self.lost_bytes == 0 { self.sent() } else { self.lost.first().copied().unwrap_or_default() }
    }

    /// The bytes in flight, and those still to send. A packet that is given up too early can count both as lost and
    /// as arrived, until it is sent again or acknowledged.
    #[inline(always)]
    pub fn flight_and_backlog(&self, segments: Segmentation) -> (u64, u64) {
        let out = segments.bytes_before(self.sent()) - self.lost_bytes;
        (out.saturating_sub(self.arrived), segments.bytes_before(segments.packets) - out)
    }

    /// Notes that the [next](Self::next) packet leaves.
    #[inline]
    pub fn send(&mut self, segments: Segmentation, now: Time) {
        if self.lost_bytes > 0
            && let Some(packet) = self.lost.pop_first()
        {
            self.lost_bytes -= u64::from(segments.bytes(packet));
            let record = &mut self.records[(packet - self.acknowledged) as usize];
            (record.sent, record.status, record.copies) =
                (now, Status::Outstanding, record.copies.saturating_add(1));
        } else {
            self.records.push_back(Record { sent: now, status: Status::Outstanding, copies: 1, timeouts: 0 });
        }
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
        let (cumulative, map_start) = (ack.cumulative() - first, ack.map_start() - first);
        let round_trip = self.round_trip(ack, ack.sequence - first, now);
        let past_map = map_start + u64::BITS - ack.map().leading_zeros();
        ensure!(
            cumulative <= self.sent() && (ack.map() == 0 || past_map <= self.sent()),
            "a packet is acknowledged that has not been sent"
        );
        let oldest = self.acknowledged;
        while self.acknowledged < cumulative {
            self.settle(self.acknowledged, segments);
            self.records.pop_front();
            self.acknowledged += 1;
        }
        let known = self.acknowledged.saturating_sub(map_start);
        let newly_acknowledged = ack.map() & u64::MAX.checked_shl(known).unwrap_or(0);
        bits(newly_acknowledged).for_each(|bit| self.settle(map_start + bit, segments));
        while self.records.pop_front_if(|record| record.status == Status::Arrived).is_some() {
            self.acknowledged += 1;
        }
        self.trims_of_oldest *= u32::from(self.acknowledged == oldest);
        let bytes = serial_difference(ack.running_total(), self.arrived as u32).max(0) as u64;
        self.arrived += bytes;
        ensure!(
            self.arrived <= segments.bytes_before(self.sent()),
            "more bytes are acknowledged than have been sent"
        );
        Ok(Feedback { bytes, round_trip })
    }

    /// Marks a trimmed packet for retransmission, unless it is marked or acknowledged already.
    pub fn on_nack(
        &mut self,
        nack: &Frame,
        packet: u32,
        segments: Segmentation,
        now: Time,
    ) -> Option<Feedback> {
        let round_trip = self.round_trip(nack, packet, now);
        let record = self.records.get_mut(packet.checked_sub(self.acknowledged)? as usize);
        record.filter(|record| record.status == Status::Outstanding)?.status = Status::Lost;
        self.trims_of_oldest += u32::from(packet == self.acknowledged);
        self.lost.insert(packet);
        self.lost_bytes += u64::from(segments.bytes(packet));
        Some(Feedback { bytes: segments.bytes(packet).into(), round_trip })
    }

    /// Marks for retransmission the unanswered packets that left at the `cutoff` or before.
    pub fn expire(&mut self, cutoff: Time, segments: Segmentation) -> Overdue {
        let mut overdue = Overdue::default();
        for (packet, record) in (self.acknowledged..).zip(&mut self.records) {
            if record.status == Status::Outstanding && { record.sent } <= cutoff {
                (record.status, record.timeouts) = (Status::Lost, record.timeouts + 1);
                overdue.bytes += u64::from(segments.bytes(packet));
                overdue.timeouts = overdue.timeouts.max(record.timeouts);
                self.lost.insert(packet);
            }
        }
        self.lost_bytes += overdue.bytes;
        overdue
    }

    /// When the oldest copy that is still unanswered left.
    pub fn waiting_since(&self) -> Option<Time> {
        self.records
            .iter()
            .filter(|record| record.status == Status::Outstanding)
            .map(|record| record.sent)
            .min()
    }

    #[inline(always)]
    fn settle(&mut self, packet: u32, segments: Segmentation) {
        let status = &mut self.records[(packet - self.acknowledged) as usize].status;
        if std::mem::replace(status, Status::Arrived) == Status::Lost {
            self.lost.remove(&packet);
            self.lost_bytes -= u64::from(segments.bytes(packet));
        }
    }

    /// The round trip of the packet that is answered, unless it is in doubt which transmission that is. An answer says
    /// only whether it is for a retransmission, so there is no sample from the third transmission on.
    #[inline(always)]
    fn round_trip(&self, answer: &Frame, packet: u32, now: Time) -> Option<Time> {
        let record = self.records.get(packet.checked_sub(self.acknowledged)? as usize)?;
        let is_latest = record.copies == 1 + u8::from(answer.has(Flag::Retransmitted));
        (record.status == Status::Outstanding && is_latest && !answer.has(Flag::Probe))
            .then(|| now - record.sent)
    }

    /// Prefetches the records that sending and an acknowledgement will probably touch.
    #[inline(always)]
    pub fn prefetch(&self) {
        if let (Some(oldest), Some(newest)) = (self.records.front(), self.records.back()) {
            prefetch_one(oldest);
            prefetch_one(newest);
        }
    }
}
