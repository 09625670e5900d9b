//! The time scales of a network under load, for those who must choose how long to run it.

use warpsim_model::Time;

use crate::traffic::OfferedLoad;
use crate::{Network, round_trip};

impl Network {
    /// What the first traffic entry offers, if it is a stream with a `load`.
    pub fn first_stream(&self) -> Option<&OfferedLoad> {
        self.traffic.first()?.offered_load()
    }

    /// About the longest round trip while the network is empty.
    pub fn round_trip(&self) -> Time {
        round_trip::longest(self).map_or(Time::ZERO, |(time, ..)| time)
    }
}
