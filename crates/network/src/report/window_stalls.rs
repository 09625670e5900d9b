//! Finding out whether the transport's window, and not the network, held throughput back.
//!
//! A sender's link stands idle whenever its window is full. That alone proves nothing: in an incast every window
//! is full, because packets queue, and a larger one would only lengthen the queue. So idle time is blamed on the
//! window only if the round trip that ended it was about as quick as it would be in an empty network.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Max, Portable, Sum, Time, Warning, statistics};

use super::roughly;
use crate::ids::EndpointId;
use crate::packet::Packet;
use crate::{Network, round_trip};

/// A round trip counts as free of congestion up to this multiple of the same in an empty network.
const UNCONGESTED: f64 = 1.2;
/// The warning is given if senders lost this share of their time to the window.
const LEAST_SHARE_LOST: f64 = 0.03;
/// Round trips are rounded to so many leading bits, which is within 2%.
const ROUND_TRIP_BITS: u32 = 6;

/// A time for which an endpoint had data and a free link, but no room in its window.
#[derive(Clone, Copy, Debug, Portable)]
pub struct WindowStall {
    pub(super) ended: Time,
    duration: Time,
    /// Of the packet whose acknowledgement ended it.
    round_trip: Time,
    hops: u16,
    flow: [EndpointId; 2],
}

impl WindowStall {
    /// One that `ack` has ended `now`.
    pub fn new(ack: &Packet, idle_since: Time, now: Time) -> Self {
        Self {
            ended: now,
            duration: now - idle_since,
            round_trip: now - ack.transmission,
            hops: ack.hops,
            flow: [ack.destination, ack.source],
        }
    }

    pub(super) fn class(&self) -> StallClass {
        let dropped_bits = (self.round_trip.0.max(1).ilog2() + 1).saturating_sub(ROUND_TRIP_BITS);
        let middle = (self.round_trip.0 >> dropped_bits << dropped_bits) + (1 << dropped_bits) / 2;
        StallClass { hops: self.hops, round_trip: Time(middle) }
    }
}

/// Stalls are added up by the length of the path and the time that it took, which keeps the totals small.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StallClass {
    hops: u16,
    round_trip: Time,
}

statistics! {
    /// The stalls of one class.
    pub struct StallTally => Stalls {
        picoseconds: Sum<u128>,
        /// The source and destination of one of them, whose path stands for all.
        flow: Max<[EndpointId; 2]>,
    }
}

impl StallTally {
    pub fn add(&mut self, stall: WindowStall) {
        self.picoseconds += u128::from(stall.duration.0);
        self.flow.record(stall.flow);
    }
}

/// `sending` is the picoseconds for which all endpoints together sent the data of the measuring window.
pub fn warning(stalls: &BTreeMap<StallClass, Stalls>, sending: f64, network: &Network) -> Option<Warning> {
    let (mut lost, mut longest, mut needed) = (0.0, Time::ZERO, 0);
    for (class, &Stalls { picoseconds, flow: [from, to] }) in stalls {
        let Some(idle) = round_trip::idle(from, to, network) else { continue };
        // Routing by way of an intermediate router makes even an uncongested path longer than the shortest.
        let stretch = (f64::from(class.hops) / f64::from(idle.hops)).max(1.0);
        if class.round_trip.0 as f64 <= UNCONGESTED * stretch * idle.time.0 as f64 {
            lost += picoseconds as f64;
            longest = longest.max(class.round_trip);
            needed =
                needed.max(network.links[network.topology.endpoint_link(from)].bytes_in(class.round_trip));
        }
    }
    let stalled: u128 = stalls.values().map(|stalls| stalls.picoseconds).sum();
    let share = lost / (stalled as f64 + sending).max(1.0);
    (share >= LEAST_SHARE_LOST).then(|| Warning {
        code: "window_limited",
        text: format!(
            "The transport's window of {} held senders back: they spent {:.0}% of their sending time waiting for \
             acknowledgements on uncongested paths. To cover a round trip of {}, set `transport.window` to {} or more.",
            Bytes(network.transport.window),
            100.0 * share,
            roughly(longest.0 as f64),
            Bytes(needed.max(network.transport.window + 1).next_power_of_two()),
        ),
    })
}
