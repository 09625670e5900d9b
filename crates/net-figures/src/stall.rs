//! What a sender notes when the transport's window holds it back. `window_stalls.rs` draws the conclusions.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_topology::packet::Packet;

/// A time for which an endpoint had data and a free link, but no room in its window.
#[derive(Clone, Copy, Debug, Portable)]
pub struct WindowStall {
    pub(crate) duration: Time,
    /// Of the packet whose acknowledgement ended it.
    pub(crate) round_trip: Time,
    pub(crate) hops: u16,
    pub(crate) flow: [EndpointId; 2],
    /// How many times their size its packets took up of the window, rounded.
    pub(crate) overcharge: u16,
}

impl WindowStall {
    /// One that `ack` has ended `now`.
    pub fn new(ack: &Packet, idle_since: Time, now: Time) -> Self {
        Self {
            duration: now - idle_since,
            round_trip: now - ack.transmission,
            hops: ack.hops,
            flow: [ack.destination, ack.source],
            overcharge: 1,
        }
    }

    /// One of so long a `duration`, that an Ethernet `answer` has ended.
    pub fn of_frame(answer: &Frame, duration: Time, round_trip: Time, overcharge: f32) -> Self {
        let flow = [answer.destination(), answer.source()];
        Self { duration, round_trip, hops: answer.hops(), flow, overcharge: overcharge.round() as u16 }
    }
}

/// The stalls of one sender, which it adds up itself so that the run's totals need no entry for each.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct SenderStalls {
    pub(crate) duration: Time,
    /// The sum of their round trips, each times its duration.
    pub(crate) weighted_round_trips: u128,
    pub(crate) overcharge: u16,
    /// The hops and the ends of the longest path among them.
    pub(crate) longest: (u16, [EndpointId; 2]),
}

impl SenderStalls {
    pub fn add(&mut self, stall: WindowStall) {
        self.duration += stall.duration;
        self.weighted_round_trips += u128::from(stall.round_trip.0) * u128::from(stall.duration.0);
        self.overcharge = self.overcharge.max(stall.overcharge);
        self.longest = self.longest.max((stall.hops, stall.flow));
    }
}
