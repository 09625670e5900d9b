//! The time scales of a network under load, for those who must choose how long to run it.

use warpsim_model::Time;

use crate::traffic::OfferedLoad;
use crate::{Network, round_trip};

impl Network {
    /// What the first traffic entry offers, if it is a stream with a `load`.
    pub fn first_stream(&self) -> Option<&OfferedLoad> {
        self.traffic.first()?.offered_load()
    }

    /// Whether a packet may be lost however light the load is, on a lossy link or on one that goes down.
    pub fn loses_packets_when_idle(&self) -> bool {
        self.links.given.loss > 0.0 || self.faults.outages().next().is_some()
    }

    /// About the longest round trip while the network is empty.
    pub fn round_trip(&self) -> Time {
        round_trip::longest(self).map_or(Time::ZERO, |(time, ..)| time)
    }
}
