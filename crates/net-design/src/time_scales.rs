//! The time scales of a network under load, for those who must choose how long to run it.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Time};
use warpsim_net_base::link::BIT_PICOSECONDS_PER_BYTE;
use warpsim_net_workload::traffic::OfferedLoad;

use crate::network::Network;
use crate::round_trip;

impl Network {
    /// What the first traffic entry offers, if it is a stream with a `load`.
    pub fn first_stream(&self) -> Option<&OfferedLoad> {
        self.traffic.first()?.offered_load()
    }

    /// The requests of the first traffic entry, if it is an inference job.
    pub fn first_requests(&self) -> Option<u64> {
        self.traffic.first()?.requests()
    }

    /// For how long each traffic entry would last if only endpoints' links held it up, and what it offers if it is a stream with a `load`.
    pub fn entries(&self) -> impl Iterator<Item = (Range<Time>, Option<&OfferedLoad>)> {
        self.traffic
            .iter()
            .map(|pattern| (pattern.volume().start..pattern.volume().end, pattern.offered_load()))
    }

    /// The last time at which a link goes down or comes up again.
    pub fn last_link_change(&self) -> Time {
        let outages = self.outages().flat_map(|(.., outages)| outages);
        let edges = outages.flat_map(|outage| [outage.start, outage.end]);
        edges.filter(|&edge| edge != Time::MAX).max().unwrap_or(Time::ZERO)
    }

    /// Whether some fault is never repaired.
    pub fn has_lasting_fault(&self) -> bool {
        self.faults.outages().flat_map(|(.., outages)| outages).any(|outage| outage.end == Time::MAX)
    }

    /// How long a lost packet may wait to be sent again for the first time. It is zero if none ever is.
    pub fn timeout(&self) -> Time {
        if self.transport.reliable { self.transport.retransmit_after } else { Time::ZERO }
    }

    /// How long routers may take to notice that a link has failed.
    pub fn detection_time(&self) -> Time {
        self.hello.map_or(Time::ZERO, |hello| Time(hello.every.0.saturating_mul(hello.dead_after + 1)))
    }

    /// The rate of the slowest link or scale-up port.
    pub fn slowest_port(&self) -> Bandwidth {
        let links = self.links.kinds().iter().map(|link| link.bandwidth);
        links
            .chain(self.servers.scale_up.map(|switch| switch.bandwidth))
            .fold(self.injection_bandwidth, Ord::min)
    }

    /// About the longest round trip while the network is empty.
    pub fn round_trip(&self) -> Time {
        round_trip::longest(self).map_or(Time::ZERO, |(time, ..)| time)
    }

    /// About the longest that a stream's messages spend outside the network while it is empty.
    pub fn delay_in_hosts(&self, stream: &OfferedLoad) -> Time {
        let size = Bytes((stream.bit_picoseconds / BIT_PICOSECONDS_PER_BYTE as f64).ceil() as u64);
        // If sizes vary, some may be large enough for a handshake.
        let (_, handshake) = self.host.sending(if stream.burstiness > 1.0 { Bytes(u64::MAX) } else { size });
        let in_server = self.servers.scale_up.map_or(Time::ZERO, |switch| switch.latency);
        self.host.sending(size).0 + handshake + in_server
    }
}
