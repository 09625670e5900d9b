//! Selective retransmission: what a sender knows of each packet from its first unacknowledged one on.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, prefetch_at};
use warpsim_net_design::wire::frame::{Flag, Frame, serial_difference};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::feedback::{Feedback, Overdue, Progress};
use super::packet_set::PacketSet;
use super::send_queue::SendQueue;

/// So many records need no allocation.
const FIRST_RECORDS: usize = 4;
/// And so many need only one.
const SECOND_RECORDS: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Scoreboard {
    /// Of each packet that has been sent, from the first unacknowledged one on.
    records: Ring,
    arrived: PacketSet,
    /// No packet before this one is outstanding for the first time.
    oldest_new: u32,
    /// The size of the packets in `arrived` that have overtaken a missing one.
    early_bytes: u32,
    /// Once it has lost a packet.
    losses: Option<Box<Losses>>,
}

/// Its length is a power of two.
#[derive(Debug, Serialize, Deserialize, Portable)]
enum Ring {
    Few([Record; FIRST_RECORDS]),
    Many(#[serde(with = "warpsim_model::in_bulk")] Vec<Record>),
}

impl Default for Ring {
    #[inline(always)]
    fn default() -> Self {
        Self::Few(Default::default())
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Losses {
    /// The packets that are to be sent again, in order.
    packets: VecDeque<u32>,
    /// The copies that have been sent again, in that order. Some are no longer outstanding.
    resent: VecDeque<(u32, Record)>,
    /// How often each packet has timed out, if it has.
    timeouts: BTreeMap<u32, u16>,
    /// A packet, and how often it has been trimmed while it was the first unacknowledged one.
    trims: (u32, u32),
}

/// When a packet's latest copy left. Below that is a bit for whether it is lost, and two for whether it is the first, the
/// second or a later one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    Portable,
    IntoBytes,
    FromBytes,
    Immutable,
)]
struct Record(u64);

impl Record {
    const MANY: u64 = 3;
    const LOST: u64 = 4;
    const TIME_SHIFT: u32 = 3;

    #[inline(always)]
    fn new(sent: Time, copies: u64) -> Self {
        Self(sent.0 << Self::TIME_SHIFT | copies.min(Self::MANY))
    }

    #[inline(always)]
    fn copies(self) -> u64 {
        self.0 & Self::MANY
    }

    /// The time has lost its highest bits, but is within weeks of `now`.
    #[inline(always)]
    fn sent(self, now: Time) -> Time {
        Time(
            now.0.wrapping_add_signed(
                self.0.wrapping_sub(now.0 << Self::TIME_SHIFT) as i64 >> Self::TIME_SHIFT,
            ),
        )
    }
}

impl Scoreboard {
    #[inline(always)]
    fn ring(&self) -> &[Record] {
        match &self.records {
            Ring::Few(ring) => ring,
            Ring::Many(ring) => ring,
        }
    }

    #[inline(always)]
    fn ring_mut(&mut self) -> &mut [Record] {
        match &mut self.records {
            Ring::Few(ring) => ring,
            Ring::Many(ring) => ring,
        }
    }

    #[inline(always)]
    fn record(&self, packet: u32) -> &Record {
        let ring = self.ring();
        &ring[packet as usize & (ring.len() - 1)]
    }

    #[inline(always)]
    fn record_mut(&mut self, packet: u32) -> &mut Record {
        let ring = self.ring_mut();
        &mut ring[packet as usize & (ring.len() - 1)]
    }

    /// Prefetches the records that are a few past each end; and those of the packets that are about to be `answered`, if
    /// they may be out of order.
    #[inline(always)]
    pub fn prefetch(&self, progress: &Progress, answered: impl Iterator<Item = u32>) {
        let prefetch = |packet| prefetch_at(self.record(packet));
        prefetch(progress.unsent.wrapping_add(4));
        match self.arrived.has_gaps() {
            true => answered.for_each(prefetch),
            false => prefetch(progress.unacknowledged.wrapping_add(3)),
        }
    }

    /// How many records it has room for.
    #[inline(always)]
    pub fn capacity(&self) -> u32 {
        self.ring().len() as u32
    }

    #[cold]
    fn grow(&mut self, progress: &Progress) {
        let length = (2 * self.capacity() as usize).max(SECOND_RECORDS);
        let mut records = vec![Record(0); length];
        for packet in progress.unacknowledged..progress.unsent {
            records[packet as usize & (length - 1)] = *self.record(packet);
        }
        self.records = Ring::Many(records);
    }

    /// Notes that the next packet leaves.
    #[inline(always)]
    pub fn send(&mut self, progress: &mut Progress, now: Time) {
        if progress.next < progress.unsent {
            return self.send_again(progress, now);
        }
        if progress.unsent - progress.unacknowledged == self.capacity() {
            self.grow(progress);
        }
        self.send_new(progress, now);
    }

    /// The same for a new packet whose record fits.
    #[inline(always)]
    pub fn send_new(&mut self, progress: &mut Progress, now: Time) {
        self.noting_new()(progress.next, now);
        (progress.next, progress.unsent) = (progress.next + 1, progress.next + 1);
    }

    /// What makes the record of such a packet.
    #[inline(always)]
    pub fn noting_new(&mut self) -> impl FnMut(u32, Time) {
        let ring = self.ring_mut();
        let mask = ring.len().checked_sub(1).expect("a ring has room");
        move |packet, now| ring[packet as usize & mask] = Record::new(now, 1)
    }

    #[inline(always)]
    pub fn has_gaps(&self) -> bool {
        self.arrived.has_gaps()
    }

    /// When an unacknowledged packet left, unless it has been lost.
    #[inline(always)]
    pub fn first_copy_sent(&self, packet: u32, now: Time) -> Option<Time> {
        let record = *self.record(packet);
        (record.0 & (Record::LOST | Record::MANY) == 1).then(|| record.sent(now))
    }

    #[inline(always)]
    pub fn acknowledge_before(&mut self, packet: u32) {
        self.arrived.insert_before(packet);
    }

    #[cold]
    fn send_again(&mut self, progress: &mut Progress, now: Time) {
        let record = Record::new(now, self.record(progress.next).copies() + 1);
        *self.record_mut(progress.next) = record;
        self.oldest_resent();
        let losses = self.losses.get_or_insert_default();
        losses.resent.push_back((progress.next, record));
        losses.packets.pop_front();
        losses.choose_next(progress);
    }

    /// Takes the acknowledgement of a `packet`.
    #[inline(always)]
    pub fn on_ack(
        &mut self,
        (ack, packet): (&Frame, u32),
        progress: &mut Progress,
        queue: &mut SendQueue,
        now: Time,
    ) -> Result<Feedback, Impossible> {
        const UNSENT: &str = "a packet is acknowledged that has not been sent";
        let (cumulative, round_trip) = (ack.cumulative(packet), self.round_trip(ack, packet, now));
        ensure!(cumulative <= progress.unsent, "{UNSENT}");
        let (start, map) = (ack.map_start(packet), ack.map());
        ensure!(map == 0 || start + map.ilog2() < progress.unsent, "{UNSENT}");
        let acknowledged = self.note_arrivals(cumulative, (start, map), queue);
        progress.unacknowledged = self.arrived.cumulative;
        if progress.next < progress.unsent {
            self.withdraw_losses(start, progress, queue);
        }
        // The receiver's count can tell of packets that no map has named yet. But what is acknowledged is never in flight.
        let ahead = |total| serial_difference(total, progress.arrived_bytes as u32).max(0) as u64;
        let counted = ack.acknowledged_bytes().map_or(0, ahead);
        let bytes = counted.max(acknowledged.saturating_sub(progress.arrived_bytes));
        progress.arrived_bytes += bytes;
        ensure!(
            progress.arrived_bytes <= progress.sent_bytes
                || progress.arrived_bytes <= queue.bytes_before(progress.unsent),
            "more bytes are acknowledged than have been sent"
        );
        Ok(Feedback { bytes, round_trip })
    }

    /// Adds the packets before the `cumulative` one, and those of a `map` that begins at `start`. Returns the size of all that it has.
    #[inline(always)]
    fn note_arrivals(&mut self, cumulative: u32, (start, map): (u32, u64), queue: &SendQueue) -> u64 {
        if self.arrived.has_gaps() || map != 0 {
            return self.note_arrivals_out_of_order(cumulative, (start, map), queue);
        }
        self.arrived.insert_before(cumulative);
        queue.bytes_before(self.arrived.cumulative)
    }

    #[inline]
    fn note_arrivals_out_of_order(
        &mut self,
        cumulative: u32,
        (start, map): (u32, u64),
        queue: &SendQueue,
    ) -> u64 {
        let mut bytes = queue.bytes_before(self.arrived.cumulative) + u64::from(self.early_bytes);
        for first in (self.arrived.cumulative..cumulative).step_by(u64::BITS as usize) {
            let covered = !u64::MAX.unbounded_shl(cumulative - first);
            bytes += queue.bytes_in_map(first, covered & self.arrived.missing(first));
        }
        self.arrived.insert_before(cumulative);
        bytes += queue.bytes_in_map(start, map & self.arrived.missing(start));
        self.arrived.insert_map(start, map);
        self.early_bytes = (bytes - queue.bytes_before(self.arrived.cumulative)) as u32;
        bytes
    }

    /// Packets that have arrived after all need not be sent again. They are the first, or in the map from `map_start` on.
    #[cold]
    fn withdraw_losses(&mut self, map_start: u32, progress: &mut Progress, queue: &mut SendQueue) {
        let losses = self.losses.get_or_insert_default();
        for news in [0..self.arrived.cumulative, map_start..map_start.saturating_add(u64::BITS)] {
            let mut place = losses.packets.partition_point(|&packet| packet < news.start);
            while let Some(&packet) = losses.packets.get(place).filter(|packet| news.contains(packet)) {
                if self.arrived.contains(packet) {
                    losses.packets.remove(place);
                    progress.sent_bytes += u64::from(queue.packet(packet).bytes);
                } else {
                    place += 1;
                }
            }
        }
        losses.choose_next(progress);
    }

    /// Marks a trimmed packet for retransmission, unless it is marked or acknowledged already.
    pub fn on_nack(
        &mut self,
        (nack, packet): (&Frame, u32),
        progress: &mut Progress,
        queue: &mut SendQueue,
        now: Time,
    ) -> Option<Feedback> {
        self.outstanding(packet).filter(|_| packet < progress.unsent)?;
        let round_trip = self.round_trip(nack, packet, now);
        if packet == progress.unacknowledged {
            self.losses.get_or_insert_default().trims = (packet, self.trims_of_oldest() + 1);
        }
        Some(Feedback { bytes: self.lose(packet, progress, queue), round_trip })
    }

    /// How often the first unacknowledged packet has been trimmed, since it became the first.
    pub fn trims_of_oldest(&self) -> u32 {
        let losses = self.losses.as_ref().filter(|losses| losses.trims.0 == self.arrived.cumulative);
        losses.map_or(0, |losses| losses.trims.1)
    }

    /// Marks for retransmission the unanswered packets that left at the `cutoff` or before.
    pub fn expire(&mut self, cutoff: Time, progress: &mut Progress, queue: &mut SendQueue) -> Overdue {
        let mut overdue = Overdue::default();
        while let Some((packet, sent)) = self.oldest(progress, cutoff)
            && sent <= cutoff
        {
            overdue.bytes += self.lose(packet, progress, queue);
            let timeouts = &mut self.losses.get_or_insert_default().timeouts;
            while let Some(stale) = timeouts.first_entry().filter(|it| *it.key() < progress.unacknowledged) {
                stale.remove();
            }
            let count = timeouts.entry(packet).or_default();
            *count += 1;
            overdue.timeouts = overdue.timeouts.max(*count);
        }
        overdue
    }

    /// Marks an outstanding packet for retransmission, and returns its size.
    fn lose(&mut self, packet: u32, progress: &mut Progress, queue: &mut SendQueue) -> u64 {
        self.record_mut(packet).0 |= Record::LOST;
        let (losses, bytes) = (self.losses.get_or_insert_default(), queue.packet(packet).bytes.into());
        losses.packets.insert(losses.packets.partition_point(|&other| other < packet), packet);
        losses.choose_next(progress);
        progress.sent_bytes -= bytes;
        bytes
    }

    /// The packet whose copy has been unanswered for longest, and when that left.
    pub fn oldest(&mut self, progress: &Progress, now: Time) -> Option<(u32, Time)> {
        let both = self.oldest_new(progress).into_iter().chain(self.oldest_resent());
        both.map(|(packet, record)| (packet, record.sent(now))).min_by_key(|&(_, sent)| sent)
    }

    /// Marks for retransmission the first packet before one that is outstanding for the first time.
    pub fn lose_one_before(
        &mut self,
        later: u32,
        progress: &mut Progress,
        queue: &mut SendQueue,
    ) -> Option<Feedback> {
        let (packet, _) = self.oldest_new(progress).filter(|&(packet, _)| packet < later)?;
        Some(Feedback { bytes: self.lose(packet, progress, queue), round_trip: None })
    }

    /// The first packet that is outstanding for the first time.
    fn oldest_new(&mut self, progress: &Progress) -> Option<(u32, Record)> {
        let mut packets = self.oldest_new.max(progress.unacknowledged)..progress.unsent;
        let new = packets
            .find_map(|packet| Some((packet, self.outstanding(packet).filter(|it| it.copies() == 1)?)));
        self.oldest_new = new.map_or(progress.unsent, |(packet, _)| packet);
        new
    }

    /// The first copy that has been sent again and is outstanding. It forgets those before.
    fn oldest_resent(&mut self) -> Option<(u32, Record)> {
        loop {
            let (packet, record) = *self.losses.as_ref()?.resent.front()?;
            if self.outstanding(packet) == Some(record) {
                return Some((packet, record));
            }
            self.losses.as_mut()?.resent.pop_front();
        }
    }

    /// The record of a packet that has been sent, and has neither arrived nor been given up for lost.
    #[inline(always)]
    fn outstanding(&self, packet: u32) -> Option<Record> {
        Some(*self.record(packet))
            .filter(|record| record.0 & Record::LOST == 0 && !self.arrived.contains(packet))
    }

    /// The round trip of the packet that is answered, unless it is in doubt which transmission that is. An answer says
    /// only whether it is for a retransmission, so there is no sample from the third transmission on.
    #[inline(always)]
    fn round_trip(&self, answer: &Frame, packet: u32, now: Time) -> Option<Time> {
        let record = self.outstanding(packet)?;
        let is_latest = record.copies() == 1 + u64::from(answer.has(Flag::Retransmitted));
        (is_latest && !answer.has(Flag::Probe)).then(|| now - record.sent(now))
    }
}

impl Losses {
    /// The first lost packet goes next, or else the first new one.
    fn choose_next(&self, progress: &mut Progress) {
        progress.next = self.packets.front().copied().unwrap_or(progress.unsent);
    }
}
