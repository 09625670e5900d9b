//! The sums that observations add up to.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_model::{Histogram, Output, Statistics, Time};

use super::deadlock::Waits;
use super::series::Series;
use super::steadiness::Quarter;
use super::utilisation::PendingRow;
use super::window_stalls::{StallClass, Stalls};
use super::{Delivery, Observation, steadiness, tables};
use crate::Network;
use crate::ids::EntryId;
use crate::packet::Leg;
use crate::traffic::PatternTotals;

#[derive(Default, Serialize, Deserialize)]
pub struct Totals {
    pub(super) series: Series,
    pub(super) last_delivery: Time,
    pub(super) hops: u64,
    /// The wire bytes delivered in the measuring window.
    pub(super) accepted: u64,
    pub(super) duplicates: u64,
    /// Delivered by way of a waypoint, and round dead links.
    pub(super) indirect: u64,
    pub(super) detoured: u64,
    /// Left in routers' buffers at the end.
    pub(super) stuck: u64,
    /// The bytes that senders have not been credited at the end.
    pub(super) credits_owed: u64,
    pub(super) waits: Waits,
    /// Those that still wait at the end for a message, without which their job can't go on.
    pub(super) waiting_endpoints: u64,
    pub(super) packet_latency: Histogram,
    pub(super) entries: Vec<Messages>,
    pub(super) patterns: PatternTotals,
    /// The bandwidth of all endpoints' links, in bits a second.
    pub(super) capacity: u128,
    pub(super) pending_rows: BTreeSet<PendingRow>,
    pub(super) window_stalls: BTreeMap<StallClass, Stalls>,
}

/// The messages of one traffic entry, or of all.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Messages {
    pub sent: u64,
    pub delivered: u64,
    pub last_delivery: Time,
    pub latency: Histogram,
    /// The payload of those that `latency` counts.
    pub measured_bytes: u64,
    /// For a stream: those again, by when they were created.
    pub quarters: [Quarter; 4],
}

impl Statistics for Messages {
    fn merge(&mut self, other: Self) {
        self.sent += other.sent;
        self.delivered += other.delivered;
        self.last_delivery = self.last_delivery.max(other.last_delivery);
        self.latency.merge(other.latency);
        self.measured_bytes += other.measured_bytes;
        self.quarters.iter_mut().zip(other.quarters).for_each(|(quarter, other)| quarter.merge(other));
    }
}

impl Totals {
    #[inline]
    pub(super) fn entry(&mut self, entry: EntryId) -> &mut Messages {
        if self.entries.len() <= entry.index() {
            self.entries.resize_with(entry.index() + 1, Messages::default);
        }
        &mut self.entries[entry.index()]
    }

    #[inline]
    fn deliver(&mut self, delivery: Delivery, network: &Network) {
        let Delivery { time, latency, payload, hops, leg, measured } = delivery;
        let sample = self.series.at(time, network.recording.sample_every);
        sample.delivered += 1;
        sample.payload += u64::from(payload);
        sample.latency_sum += u128::from(latency.0);
        sample.latency_max = sample.latency_max.max(latency.0);
        self.last_delivery = self.last_delivery.max(time);
        self.hops += u64::from(hops);
        self.indirect += u64::from(matches!(leg, Leg::Outbound | Leg::Inbound));
        self.detoured += u64::from(leg == Leg::Detour);
        if network.recording.window.contains(time) {
            self.accepted += u64::from(network.transport.wire_bytes(payload));
        }
        if measured {
            self.packet_latency.record(latency.0);
        }
    }
}

impl Statistics for Totals {
    fn merge(&mut self, other: Self) {
        self.series.merge(other.series);
        self.last_delivery = self.last_delivery.max(other.last_delivery);
        self.hops += other.hops;
        self.accepted += other.accepted;
        self.duplicates += other.duplicates;
        self.indirect += other.indirect;
        self.detoured += other.detoured;
        self.stuck += other.stuck;
        self.credits_owed += other.credits_owed;
        self.waits.merge(other.waits);
        self.waiting_endpoints += other.waiting_endpoints;
        self.packet_latency.merge(other.packet_latency);
        self.capacity += other.capacity;
        self.pending_rows.extend(other.pending_rows);
        for (class, stalls) in other.window_stalls {
            self.window_stalls.entry(class).or_default().merge(stalls);
        }
        self.patterns.merge(other.patterns);
        (0..).map(EntryId).zip(other.entries).for_each(|(entry, messages)| self.entry(entry).merge(messages));
    }
}

#[inline]
pub fn tally(observation: Observation, network: &Network, output: &mut Output<Totals>) {
    let (totals, recording) = (&mut output.statistics, &network.recording);
    match observation {
        Observation::Created(entry) => totals.entry(entry).sent += 1,
        Observation::Sent { time, retry: false } => totals.series.at(time, recording.sample_every).sent += 1,
        Observation::Sent { time, retry: true } => {
            totals.series.at(time, recording.sample_every).retransmitted += 1
        }
        Observation::Dropped(time) => totals.series.at(time, recording.sample_every).dropped += 1,
        Observation::Delivered(delivery) => totals.deliver(delivery, network),
        Observation::Duplicate => totals.duplicates += 1,
        Observation::Completed(message) => {
            let messages = totals.entry(message.entry);
            messages.delivered += 1;
            messages.last_delivery = messages.last_delivery.max(message.delivered);
            if recording.window.contains(message.created) {
                let latency = message.delivered - message.created;
                messages.latency.record(latency.0);
                messages.measured_bytes += message.size.0;
                if let Some(quarter) = steadiness::quarter_of(message.created, message.entry, network) {
                    messages.quarters[quarter].add(latency);
                }
            }
            tables::record_message(&message, network, output);
        }
        Observation::WindowStall(stall) if recording.window.contains(stall.ended) => {
            totals.window_stalls.entry(stall.class()).or_default().merge(stall.into());
        }
        Observation::WindowStall(_) => {}
        Observation::Event { .. } => tables::record_event(observation, network, output),
    }
}
