//! Predicting how much memory a run takes, and saying what can't be predicted.
//!
//! The constants were fitted to the peak resident memory of sequential runs; see `journal/memory.md`.

use warpsim_model::{Bytes, Time};
use warpsim_net_design::round_trip;
use warpsim_net_figures::event_estimate;
use warpsim_net_workload::traffic::Volume;

use warpsim_net_design::Network;

/// A port and a node with nothing to do, with their rows in the tables.
const PORT_BYTES: f64 = 270.0;
const NODE_BYTES: f64 = 600.0;
/// The lists that an endpoint allocates once it sends and receives.
const BUSY_ENDPOINT_BYTES: f64 = 1200.0;
/// A packet on its way, with its credits and its sender's and receiver's notes.
const PACKET_BYTES: f64 = 215.0;
/// A message that waits at its source, and can't be generated again.
const WAITING_MESSAGE_BYTES: f64 = 24.0;
/// In an Ethernet fabric, where each message is known at both of its ends from its creation on, and may need a connection.
const FLOW_BYTES: f64 = 600.0;
/// An interval of the time series, and its row.
const SAMPLE_BYTES: f64 = 230.0;
/// A recorded row while it is sorted and written, and the most that rows take before they go to disk.
const ROW_BYTES: f64 = 170.0;
const MOST_ROW_BYTES: f64 = 400e6;
/// This much is less than the program itself takes.
const NEGLIGIBLE_BYTES: f64 = 8e6;
/// About this many intervals are in memory at most. A longer time series goes to disk.
const MOST_SAMPLES: f64 = 1e5;

/// The memory of a run whose network keeps up with its traffic.
pub struct Footprint<'a> {
    network: &'a Network,
    volumes: Vec<Volume>,
}

impl<'a> Footprint<'a> {
    pub fn new(network: &'a Network) -> Self {
        Self { network, volumes: network.traffic.iter().map(|pattern| pattern.volume()).collect() }
    }

    /// The total, and the key that most decides it.
    pub fn estimate(&self) -> (Bytes, &'static str) {
        let parts = [
            (self.devices(), self.network.topology.shape().key),
            (self.traffic(), "traffic"),
            (self.time_series(), "output.sample_every"),
            (self.rows(), "output.records"),
        ];
        let largest = parts.into_iter().reduce(|one, other| if other.0 > one.0 { other } else { one });
        (Bytes(parts.iter().map(|part| part.0).sum::<f64>() as u64), largest.map_or("", |part| part.1))
    }

    /// What depends on how the run goes, and could more than double the estimate.
    pub fn caveats(&self) -> Vec<String> {
        let (messages, packets) = (self.sum(|volume| volume.messages), self.sum(|volume| volume.packets));
        let all_through_one_link = self.sum(|volume| volume.wire_time);
        let is_lossy = self.network.links.numbers().any(|kind| self.network.links.corruption(kind, 1) > 0.0);
        // A job's messages wait for earlier ones, and so can't pile up.
        let traffic = self.network.traffic.iter().filter(|it| !it.reacts() || it.offered_load().is_some());
        let unprompted: f64 = traffic.map(|pattern| pattern.volume().messages).sum();
        let risks = [
            (
                "if the network saturates, packets fill its buffers",
                packets.min(self.buffer_slots()) * PACKET_BYTES,
            ),
            (
                "if congestion draws the run out, the time series grows",
                self.samples_in(all_through_one_link) * SAMPLE_BYTES - self.time_series(),
            ),
            (
                "if sources on lossy links are overloaded, they log their backlog",
                if is_lossy { messages * WAITING_MESSAGE_BYTES } else { 0.0 },
            ),
            (
                "if Ethernet sources are overloaded, they keep a record of each message that waits",
                if self.network.nic.is_some() { unprompted * FLOW_BYTES } else { 0.0 },
            ),
        ];
        let negligible = (self.estimate().0.0 as f64).max(NEGLIGIBLE_BYTES);
        let significant = risks.into_iter().filter(|&(_, bytes)| bytes > negligible);
        significant.map(|(risk, bytes)| format!("{risk} (up to {:.2} more)", Bytes(bytes as u64))).collect()
    }

    fn devices(&self) -> f64 {
        let shape = self.network.topology.shape();
        let nodes = f64::from(shape.routers + shape.endpoints);
        self.ports() * PORT_BYTES + nodes * NODE_BYTES + self.network.topology.table_bytes() as f64
    }

    fn traffic(&self) -> f64 {
        let endpoints = f64::from(self.network.topology.shape().endpoints);
        // While a trace is compiled it takes a little more than afterwards, or much more if it must be sorted.
        let traces: u64 = self.network.traffic.iter().map(|pattern| pattern.footprint().0 * 3 / 2).sum();
        endpoints.min(self.sum(|volume| volume.messages)) * BUSY_ENDPOINT_BYTES
            + self.packets_in_flight() * PACKET_BYTES
            + self.sum(|volume| volume.at_once)
                * if self.network.nic.is_some() { FLOW_BYTES } else { WAITING_MESSAGE_BYTES }
            + traces as f64
    }

    /// By Little's law: the rate of packets, times how long each is on its way.
    fn packets_in_flight(&self) -> f64 {
        let numbering = &self.network.placement.numbering;
        let [first, far] = [0, numbering.count() / 2].map(|position| numbering.nth(position));
        let round_trip = round_trip::idle(first, far, self.network).map_or(Time::ZERO, |trip| trip.time);
        let lifetime = round_trip.0 as f64 / if self.network.transport.reliable { 1.0 } else { 2.0 };
        let share_in_flight =
            |volume: &Volume| (lifetime / volume.end.saturating_sub(volume.start).0 as f64).min(1.0);
        self.sum(|volume| volume.packets * share_in_flight(volume)).min(self.buffer_slots())
    }

    /// How many packets of the mean size all buffers have room for.
    fn buffer_slots(&self) -> f64 {
        let Network { router, routing, .. } = self.network;
        let wire_bytes =
            self.sum(|volume| volume.wire_time) * self.network.injection_bandwidth.0 as f64 / 8e12;
        let mean_size = (wire_bytes / self.sum(|volume| volume.packets)).max(1.0);
        let channels = f64::from(routing.channels.count) * self.network.priorities.count() as f64;
        let inputs = router.buffers().map(|it| channels * f64::from(it.largest()) + f64::from(it.shared));
        self.ports() * inputs.fold(0.0, f64::max) / mean_size
    }

    fn time_series(&self) -> f64 {
        let end = self.volumes.iter().map(|volume| volume.end).max().unwrap_or_default();
        self.samples_in(end.0 as f64) * SAMPLE_BYTES
    }

    fn samples_in(&self, picoseconds: f64) -> f64 {
        (picoseconds / self.network.recording.sample_every.0 as f64).min(MOST_SAMPLES)
    }

    fn rows(&self) -> f64 {
        let recording = &self.network.recording;
        let messages = if recording.messages { self.sum(|volume| volume.messages) } else { 0.0 };
        let events =
            if recording.events { event_estimate::expected_events(self.network) as f64 } else { 0.0 };
        ((messages + events) * ROW_BYTES).min(MOST_ROW_BYTES)
    }

    fn ports(&self) -> f64 {
        let shape = self.network.topology.shape();
        2.0 * shape.links as f64
            + f64::from(shape.endpoints) * f64::from(2 * self.network.placement.planes - 1)
    }

    fn sum(&self, part: impl Fn(&Volume) -> f64) -> f64 {
        self.volumes.iter().map(part).sum()
    }
}
