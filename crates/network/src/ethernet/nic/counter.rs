//! Counting the packets that NICs send and deliver. Those of a quantum are mostly added up here, and it observes only the sums.

use std::ops::Range;

use warpsim_model::{Distribution, Time};

use crate::packet::Leg;
use crate::report::{Deliveries, Delivery, Observation};
use crate::{AnyNetwork, Context, Network};

/// A longer latency could make a sum overflow.
const LONGEST_LATENCY: Time = Time(1 << 31);

pub trait Counter {
    /// A packet begins to leave now, for the first time.
    fn count_sent(&mut self, network: &Network, cx: &mut Context<impl AnyNetwork>);

    fn count_delivered(&mut self, delivery: Delivery, network: &Network, cx: &mut Context<impl AnyNetwork>);
}

/// Observes each packet by itself.
pub struct OneByOne;

impl Counter for OneByOne {
    #[inline(always)]
    fn count_sent(&mut self, _: &Network, cx: &mut Context<impl AnyNetwork>) {
        cx.observe(Observation::Sent { time: cx.now(), retry: false });
    }

    #[inline(always)]
    fn count_delivered(&mut self, delivery: Delivery, _: &Network, cx: &mut Context<impl AnyNetwork>) {
        cx.observe(Observation::Delivered(delivery));
    }
}

/// The least and the greatest of some latencies that have been measured in one period, and that [are alike](Distribution::are_alike).
/// Any between them changes no extreme, and needs only to be added up.
#[derive(Clone, Copy)]
pub struct Band {
    least: Time,
    width: Time,
}

impl Default for Band {
    /// It holds no latency.
    fn default() -> Self {
        Self { least: Time::MAX, width: Time::ZERO }
    }
}

/// The full packets that one NIC has sent and taken in a [steady](super::steady) stretch.
pub struct Stretch {
    pub sent: u32,
    pub delivered: u32,
    reordered: u32,
    hops: u32,
    last: Time,
    band: Band,
    /// The sum of the latencies in that band, and the others.
    sum: u64,
    others: usize,
    latencies: [u32; Self::PACKETS],
}

impl Stretch {
    /// It takes no more.
    pub const PACKETS: usize = 16;

    #[inline(always)]
    pub fn has_room_for(&self, latency: Time) -> bool {
        (self.delivered as usize) < Self::PACKETS && latency < LONGEST_LATENCY
    }

    /// A packet has come `now`.
    #[inline(always)]
    pub fn add(&mut self, now: Time, latency: Time, hops: u16, is_early: bool) {
        (self.delivered, self.hops, self.last) = (self.delivered + 1, self.hops + u32::from(hops), now);
        self.reordered += u32::from(is_early);
        if latency.0.wrapping_sub(self.band.least.0) <= self.band.width.0 {
            self.sum += latency.0;
        } else {
            self.latencies[self.others % Self::PACKETS] = latency.0 as u32;
            self.others += 1;
        }
    }
}

/// Adds up the packets of one [plain period](crate::report::Recording::plain_period). It must be [flushed](Self::flush).
#[derive(Default)]
pub struct Summing {
    period: Range<Time>,
    sent: u32,
    delivered: Deliveries,
    /// How many latencies in the band are yet to be observed, and their sum.
    band: Band,
    in_band: (u32, u64),
}

impl Summing {
    #[inline(never)]
    pub fn flush(&mut self, cx: &mut Context<impl AnyNetwork>) {
        let (sent, delivered) = (std::mem::take(&mut self.sent), std::mem::take(&mut self.delivered));
        if sent > 0 {
            cx.observe(Observation::SentMany { time: self.period.start, packets: sent });
        }
        if delivered.packets > 0 {
            cx.observe(Observation::DeliveredMany(delivered));
        }
        self.flush_band(cx);
    }

    #[inline(always)]
    fn flush_band(&mut self, cx: &mut Context<impl AnyNetwork>) {
        let (Band { least, width }, (packets, sum)) =
            (std::mem::take(&mut self.band), std::mem::take(&mut self.in_band));
        if packets > 0 {
            cx.observe(Observation::Latencies { extremes: [least, least + width], packets, sum });
        }
    }

    #[inline(never)]
    fn move_to(&mut self, now: Time, network: &Network, cx: &mut Context<impl AnyNetwork>) {
        self.flush(cx);
        self.period = network.recording.plain_period(now, network.links.longest_packet_time);
    }

    /// Goes to the period that holds a `time`, or that begins just after it.
    #[inline(always)]
    pub fn period_of(
        &mut self,
        time: Time,
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) -> Range<Time> {
        if time >= self.period.end
            || time.saturating_add(network.links.longest_packet_time) < self.period.start
        {
            self.move_to(time, network, cx);
        }
        self.period.clone()
    }

    /// Begins a stretch within its period. The message that comes in that may be `measured`.
    #[inline(always)]
    pub fn stretch(&self, measured: bool) -> Stretch {
        let band = if measured { self.band } else { Band::default() };
        Stretch {
            sent: 0,
            delivered: 0,
            reordered: 0,
            hops: 0,
            last: Time::ZERO,
            band,
            sum: 0,
            others: 0,
            latencies: [0; _],
        }
    }

    #[inline(always)]
    pub fn count_stretch(&mut self, stretch: &Stretch, measured: bool, cx: &mut Context<impl AnyNetwork>) {
        let Stretch { sent, delivered, reordered, hops, last, sum, others, .. } = *stretch;
        self.sent += sent;
        self.delivered.add_many(delivered, last, sum, hops.into());
        self.in_band = (self.in_band.0 + delivered - others as u32, self.in_band.1 + sum);
        if reordered > 0 {
            cx.observe(Observation::ReorderedMany(reordered));
        }
        if others > 0 {
            self.count_latencies(&stretch.latencies[..others], measured, cx);
        }
    }

    /// Those of packets that are counted otherwise. The band then takes in the last, or moves there.
    #[inline(never)]
    fn count_latencies(&mut self, latencies: &[u32], measured: bool, cx: &mut Context<impl AnyNetwork>) {
        let all = latencies.iter().map(|&latency| Time(latency.into()));
        all.clone().for_each(|latency| self.delivered.add_latency(latency));
        let Some(last) = all.clone().next_back().filter(|_| measured) else { return };
        all.for_each(|latency| cx.observe(Observation::Latency(latency)));
        let Band { least, width } = self.band;
        if Distribution::are_alike(last.0, least.0) {
            self.band = Band { least: least.min(last), width: (least + width).max(last) - least.min(last) };
        } else {
            self.flush_band(cx);
            self.band = Band { least: last, width: Time::ZERO };
        }
    }

    #[cold]
    #[inline(never)]
    fn count_unusual(&mut self, delivery: Delivery, network: &Network, cx: &mut Context<impl AnyNetwork>) {
        OneByOne.count_delivered(delivery, network, cx);
        if cx.now() >= self.period.end {
            self.move_to(cx.now(), network, cx);
        }
    }
}

impl Counter for Summing {
    #[inline(always)]
    fn count_sent(&mut self, network: &Network, cx: &mut Context<impl AnyNetwork>) {
        if self.period.contains(&cx.now()) {
            self.sent += 1;
            return;
        }
        std::hint::cold_path();
        OneByOne.count_sent(network, cx);
        if cx.now() >= self.period.end {
            self.move_to(cx.now(), network, cx);
        }
    }

    #[inline(always)]
    fn count_delivered(&mut self, delivery: Delivery, network: &Network, cx: &mut Context<impl AnyNetwork>) {
        let Delivery { time, latency, payload, leg, measured, .. } = delivery;
        let is_usual = payload == network.transport.mtu && leg == Leg::Direct && latency < LONGEST_LATENCY;
        if !(is_usual && self.period.contains(&time)) {
            return self.count_unusual(delivery, network, cx);
        }
        self.delivered.add(delivery);
        if measured {
            cx.observe(Observation::Latency(latency));
        }
    }
}
