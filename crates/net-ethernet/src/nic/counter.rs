//! Counting the packets that NICs send and deliver. Those of a quantum are mostly added up here, and it observes only the sums.

use std::ops::Range;

use warpsim_model::{Context, Distribution, Portable, Time};
use warpsim_net_design::Network;
use warpsim_net_device::any_network::AnyNetwork;
use warpsim_net_figures::observation::{Deliveries, Delivery, Observation};
use warpsim_net_topology::packet::Leg;

/// A longer latency could make a sum overflow.
pub const LONGEST_LATENCY: Time = Time(1 << 31);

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

/// Adds up the packets of one [plain period](warpsim_net_design::recording::Recording::plain_period). It must be [flushed](Self::flush).
#[derive(Default, Portable)]
pub struct Summing {
    period: Range<Time>,
    sent: u32,
    delivered: Deliveries,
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

    /// So many new packets have left within its period.
    #[inline(always)]
    pub fn count_sent_many(&mut self, packets: u32) {
        self.sent += packets;
    }

    /// Some routine packets have come within its period, with this `least` latency. If their message is measured, all are given.
    #[inline(always)]
    pub fn count_delivered_many(
        &mut self,
        (all, least): (Deliveries, Time),
        latencies: Option<impl Iterator<Item = Time>>,
        cx: &mut Context<impl AnyNetwork>,
    ) {
        self.delivered.merge(all);
        match latencies {
            Some(_) if Distribution::are_alike(least.0, all.latency_max) => {
                cx.observe(Observation::Latencies { least, of: all })
            }
            Some(latencies) => latencies.for_each(|latency| cx.observe(Observation::Latency(latency))),
            None => {}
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
        let is_usual = leg == Leg::Direct && latency < LONGEST_LATENCY;
        if !(is_usual && self.period.contains(&time)) {
            return self.count_unusual(delivery, network, cx);
        }
        self.delivered.add(time, latency, delivery.hops);
        self.delivered.unused += u64::from(network.transport.mtu - payload);
        if measured {
            cx.observe(Observation::Latency(latency));
        }
    }
}
