//! The sums that observations add up to.

use std::collections::BTreeMap;

use warpsim_model::{Bytes, Distribution, Keyed, Max, Output, SeriesTable, Sum, Time, Upcoming, statistics};
use warpsim_net_base::ids::EntryId;
use warpsim_net_design::Network;
use warpsim_net_topology::packet::Leg;
use warpsim_net_workload::traffic;

use crate::arrival::{self, Arrival};
use crate::awaited::AwaitedTally;
use crate::backlog::BacklogTally;
use crate::bottleneck::BottleneckTally;
use crate::credits::AuditTally;
use crate::deadlock::WaitTally;
use crate::loss_causes::LossTally;
use crate::observation::{Deliveries, Delivery, DropSite, Observation};
use crate::records;
use crate::series::{self, SampleTally};
use crate::window_stalls::StallTally;

statistics! {
    /// All that a run counts.
    pub struct Tally => Totals {
        /// By the start of each interval in which anything happened.
        pub(crate) series: SeriesTable<SampleTally, { series::TABLE }>,
        /// Of the drops in that, those of packets that are booked for a later turn on their link.
        pub(crate) booked_drops: Upcoming,
        /// Of a packet, even if its message fails.
        pub(crate) last_delivery: Max<Time>,
        /// When the last bit of any kind left any port.
        pub last_sending: Max<Time>,
        /// The packets that were delivered in the measuring window, and the routers on their paths.
        pub(crate) measured_packets: Sum,
        pub(crate) hops: Sum,
        /// How long after the traffic's start data packets were dropped, or sent again.
        pub(crate) setbacks: Distribution,
        /// The data that has [arrived](Arrival) in the measuring window: as the bytes of packets that were
        /// far from any edge of it or of an interval, and as the amounts of the others.
        accepted_whole: Sum,
        accepted_at_edges: Sum<u128>,
        /// What has come through scale-up switches.
        pub(crate) scale_up_messages: Sum,
        pub(crate) scale_up_bytes: Sum,
        pub(crate) forwarded_messages: Sum,
        /// The losses of reductions' packets that were made good, and those that were not.
        pub(crate) reduction_losses: [Sum; 2],
        pub(crate) duplicates: Sum,
        pub(crate) reordered: Sum,
        pub(crate) link_replays: Sum,
        pub(crate) losses: LossTally,
        /// Delivered by way of a waypoint, and round dead links.
        pub(crate) indirect: Sum,
        pub(crate) detoured: Sum,
        /// The most virtual channels that any detour needed.
        pub(crate) channels_needed: Max<u16>,
        /// The messages that were given up because of `transport.max_trims`.
        pub trimmed_out: Sum,
        /// Left in routers' buffers at the end.
        pub stuck: Sum,
        /// The bytes that senders have not been credited at the end.
        pub credits_owed: Sum,
        pub audit: AuditTally,
        pub awaited: AwaitedTally,
        pub waits: WaitTally,
        /// Those that still wait at the end for a message, without which their job can't go on.
        pub waiting_endpoints: Sum,
        pub packet_latency: Distribution,
        pub(crate) entries: Keyed<EntryId, MessageTally>,
        pub patterns: Keyed<EntryId, traffic::Tally>,
        /// Of the messages of each stream and each timed list, and of each kind of wait that a service measures for itself.
        pub(crate) backlogs: Keyed<(EntryId, Option<u8>), BacklogTally>,
        /// The bandwidth of all endpoints' links, in bits a second.
        pub capacity: Sum<u128>,
        pub window_stalls: StallTally,
        pub bottleneck: BottleneckTally,
    }
}

statistics! {
    /// The messages of one traffic entry, or of all.
    pub struct MessageTally => Messages {
        pub sent: Sum,
        pub delivered: Sum,
        /// Those that are known to have failed before the run is over.
        pub lost: Sum,
        pub last_delivery: Max<Time>,
        /// From the creation of the first that was delivered, to the end of time.
        pub since_first: Max<Time>,
        pub latency: Distribution,
        /// The payload of those that `latency` counts.
        pub measured_bytes: Sum,
        /// For RPCs: of the requests that were created in the measuring window.
        pub response_time: Distribution,
    }
}

impl Messages {
    /// The mean payload of those that `latency` counts.
    pub fn mean_size(&self) -> Bytes {
        Bytes(self.measured_bytes / self.latency.count().max(1))
    }

    /// Adds the messages of another entry. What only makes sense for one entry is left out.
    pub fn add(&mut self, other: &Self) {
        self.sent += other.sent;
        self.delivered += other.delivered;
        self.lost += other.lost;
        self.last_delivery = self.last_delivery.max(other.last_delivery);
        self.latency.merge(&other.latency);
        self.measured_bytes += other.measured_bytes;
    }
}

impl Totals {
    /// Leaves the drops that are yet to come at the `stop` out of the series' sum, and returns them.
    pub(crate) fn take_drops_from(&mut self, stop: Time) -> BTreeMap<Time, u64> {
        let later = self.booked_drops.split_off(&stop);
        self.series.sum.dropped -= later.values().sum::<u64>();
        later
    }

    /// The amount that has [arrived](Arrival) in the measuring window.
    pub(crate) fn accepted(&self) -> u128 {
        arrival::amount(self.accepted_whole) + self.accepted_at_edges
    }
}

impl Tally {
    /// The interval of the time series that holds `time`.
    #[inline(always)]
    fn sample(&mut self, time: Time, network: &Network) -> &mut SampleTally {
        self.series.containing(time, network.recording.sample_every)
    }

    /// Notes a queue in each interval that it has lasted into.
    #[inline(never)]
    pub fn hold_queue(&mut self, [from, to]: [Time; 2], bytes: u32, network: &Network) {
        let every = network.recording.sample_every;
        for nth in (from.0 / every.0..=to.0 / every.0).take(if bytes > 0 {
            series::MOST_SAMPLES as usize
        } else {
            0
        }) {
            self.sample(every * nth, network).longest_queue.record(bytes);
        }
    }

    #[inline(always)]
    fn deliver(&mut self, delivery: Delivery, network: &Network) {
        let Delivery { latency, payload, leg, measured, .. } = delivery;
        let mut alone = Deliveries::default();
        alone.add(delivery.time, latency, delivery.hops);
        if let Some(start) = self.deliver_many(alone, payload, network) {
            self.arrive_at_edge(Arrival::of(delivery, network), start, network);
        }
        if leg != Leg::Direct {
            self.indirect += u64::from(leg != Leg::Detour);
            self.detoured += u64::from(leg == Leg::Detour);
        }
        if measured {
            self.packet_latency.record(latency.0);
        }
    }

    /// Counts packets with room for one `payload`, between the same edges. If the last may lie across one, it leaves their arrival
    /// out, and returns the start of their interval.
    #[inline(always)]
    fn deliver_many(&mut self, deliveries: Deliveries, payload: u32, network: &Network) -> Option<Time> {
        let (Deliveries { hops, latency_sum, latency_max, last: time, .. }, packets) =
            (deliveries, u64::from(deliveries.packets));
        let (window, bytes) = (
            &network.recording.window,
            packets * u64::from(network.transport.wire_bytes(payload)) - deliveries.unused,
        );
        self.last_delivery.record(time);
        if window.from() <= time && time <= window.end() {
            self.measured_packets += packets;
            self.hops += hops;
        }
        let (start, sample) = self.series.start_and_containing(time, network.recording.sample_every);
        sample.delivered += packets;
        sample.payload += packets * u64::from(payload) - deliveries.unused;
        sample.latency_sum += u128::from(latency_sum);
        sample.latency_max.record(latency_max);
        // No packet begins to arrive before this, unless it has wrapped round.
        let earliest = Time(time.0.wrapping_sub(network.links.longest_packet_time.0));
        let is_whole = start <= earliest && earliest <= time;
        if is_whole && window.from() <= earliest && time <= window.end() {
            sample.arrived_whole += bytes;
            self.accepted_whole += bytes;
        } else if is_whole && (time <= window.from() || window.end() <= earliest) {
            sample.arrived_whole += bytes;
        } else {
            std::hint::cold_path();
            return Some(start);
        }
        None
    }

    /// Counts a packet that may lie across an edge of the window, or the `start` of its last interval.
    #[inline(never)]
    fn arrive_at_edge(&mut self, arrival: Arrival, start: Time, network: &Network) {
        let window = network.recording.window;
        self.accepted_at_edges += arrival.within(window.from()..window.end());
        if arrival.first_bit >= start {
            self.sample(start, network).arrived += arrival.amount;
        } else {
            self.share_out(arrival, start, network);
        }
    }

    /// Shares out the bits of a packet that began to arrive before the `last` of its intervals. Those between its first
    /// and its last, which can be many, get only its rate.
    fn share_out(&mut self, arrival: Arrival, last: Time, network: &Network) {
        let every = network.recording.sample_every;
        let second = every * (arrival.first_bit.0 / every.0 + 1);
        let sample = self.sample(arrival.first_bit, network);
        sample.arrived += arrival.within(Time::ZERO..second);
        sample.rate_begun += arrival.rate;
        let sample = self.sample(last, network);
        sample.arrived += arrival.within(last..Time::MAX);
        sample.rate_ended += arrival.rate;
    }
}

#[inline(always)]
pub fn tally(observation: Observation, network: &Network, output: &mut Output<Tally>) {
    let (totals, recording) = (&mut output.statistics, &network.recording);
    match observation {
        Observation::Created(entry) => totals.entries.at(entry).sent += 1,
        Observation::Sent { time, retry: false } => totals.sample(time, network).sent += 1,
        Observation::Sent { time, retry: true } => {
            totals.sample(time, network).retransmitted += 1;
            totals.setbacks.record(time.saturating_sub(recording.start).0);
        }
        Observation::SentMany { time, packets } => totals.sample(time, network).sent += packets.into(),
        Observation::DeliveredMany(many) => _ = totals.deliver_many(many, network.transport.mtu, network),
        Observation::Latency(latency) => totals.packet_latency.record(latency.0),
        Observation::Latencies { least, of } => totals.packet_latency.record_alike(
            [least.0, of.latency_max],
            of.packets.into(),
            of.latency_sum.into(),
        ),
        Observation::Dropped(time) => {
            totals.sample(time, network).dropped += 1;
            totals.setbacks.record(time.saturating_sub(recording.start).0);
        }
        Observation::Discarded(time) => {
            totals.sample(time, network).dropped += 1;
            totals.losses.add_discarded();
            totals.setbacks.record(time.saturating_sub(recording.start).0);
        }
        Observation::Stranded(time) => totals.last_sending.record(time),
        Observation::DropBooked { now, time } => totals.booked_drops.record(now, time),
        Observation::Lost { time, site, .. } => totals.losses.add(site, time, network),
        Observation::OtherLost { site: DropSite::Queue(..), .. } => totals.losses.control_dropped += 1,
        Observation::OtherLost { time, site } => totals.losses.add(site, time, network),
        Observation::Overflowed { class, behind } => *totals.losses.trims.at((class, behind)) += 1,
        Observation::FlitSent(_) | Observation::PieceQueued(_) | Observation::PieceSent(_) => {}
        Observation::Delivered(delivery) => totals.deliver(delivery, network),
        Observation::Replayed { .. } => totals.link_replays += 1,
        Observation::Duplicate => totals.duplicates += 1,
        Observation::Reordered => totals.reordered += 1,
        Observation::Probed(sample) => records::record_sample(sample, network, output),
        Observation::ChannelsNeeded(channels) => totals.channels_needed.record(channels),
        Observation::Marked(time) => totals.sample(time, network).marked += 1,
        Observation::Trimmed(time) => totals.sample(time, network).trimmed += 1,
        Observation::Paused(time) => totals.sample(time, network).pauses += 1,
        Observation::Queued { time, bytes } => totals.sample(time, network).longest_queue.record(bytes),
        Observation::QueueHeld { times, bytes } => totals.hold_queue(times, bytes, network),
        Observation::Closed { message, acknowledged } => {
            records::record_message(&message, acknowledged, network, output)
        }
        Observation::Completed(message) => {
            let messages = totals.entries.at(message.entry);
            messages.delivered += 1;
            messages.last_delivery.record(message.delivered);
            messages.since_first.record(Time::MAX - message.created);
            let latency = message.delivered - message.created;
            if recording.window.contains(message.created) {
                messages.latency.record(latency.0);
                messages.measured_bytes += message.size.0;
            }
            let pattern = &network.traffic[message.entry.index()];
            if pattern.is_timed() || pattern.offered_load().is_some() {
                let age = recording.since_beginning(message.entry, message.created);
                totals.backlogs.at((message.entry, None)).add(age, message.size.0, latency);
            }
            if recording.messages && network.nic.is_none() {
                records::record_message(&message, Time::MAX, network, output);
            }
        }
        Observation::Failed(message) => {
            totals.entries.at(message.entry).lost += 1;
            network.traffic[message.entry.index()]
                .note_failed(message.tag, totals.patterns.at(message.entry));
            records::record_message(&message, Time::MAX, network, output);
        }
        Observation::Answered { entry, asked, answered } => {
            if recording.window.contains(asked) {
                totals.entries.at(entry).response_time.record((answered - asked).0);
            }
        }
        Observation::Waited { entry, distribution, since, until } => {
            if recording.window.contains(since) {
                totals.patterns.at(entry).distributions.at(distribution).record((until - since).0);
            }
            if network.traffic[entry.index()].requests().is_some() {
                let age = recording.since_beginning(entry, since);
                totals.backlogs.at((entry, Some(distribution))).add(age, 1, until - since);
            }
        }
        Observation::ReductionLoss { time, is_final } => {
            totals.reduction_losses[usize::from(is_final)] += 1;
            totals.setbacks.record(time.saturating_sub(recording.start).0);
        }
        Observation::Forwarded => totals.forwarded_messages += 1,
        Observation::ScaledUp { time, size } => {
            totals.scale_up_messages += 1;
            totals.scale_up_bytes += size.0;
            totals.last_delivery.record(time);
        }
        Observation::Activity { .. } => records::record_activity(observation, network, output),
        Observation::WindowStall(stall) => totals.window_stalls.add(stall),
        Observation::Event { .. } => records::record_event(observation, network, output),
    }
}
