//! Round trips in an idle network, from which windows, queues and timers take their default sizes.
//!
//! A connection goes by its own path, and a port by its own link, so that a link which no packet takes changes nothing.
//! Links that `links.slow` names count at their full rate, since NICs do not know that they are slow.

use warpsim_model::{Bandwidth, Invalid, Time, mix};

use super::longest_path;
use super::parts::Parts;
use super::path_cost::{Cost, Costs};
use crate::ids::EndpointId;
use crate::link_layer::link::{BIT_PICOSECONDS_PER_BYTE, LinkKind};
use crate::scenario::keys::{Keys, LONGEST_DELAY};
use crate::scenario::{Forwarding, RouterKind, Scenario};
use crate::topology::Trip;

/// The standard path is that across a tree of three tiers, with latencies within these.
const STANDARD_LINKS: u64 = 6;
const STANDARD_LATENCIES: [Time; 2] = [Time::from_ns(250), Time::from_ns(1000)];
/// In a graph the shortest paths may have different links, so the slowest of so many is taken.
const SAMPLES: u64 = 4;

/// What a `link` carries in a `time`.
pub fn bytes_in(time: Time, link: Bandwidth) -> u64 {
    let bytes = u128::from(time.0) * u128::from(link.0) / u128::from(BIT_PICOSECONDS_PER_BYTE);
    bytes.try_into().unwrap_or(u64::MAX)
}

pub struct Paths {
    costs: Costs,
    /// `transport.base_rtt`.
    given: Option<Time>,
    /// The round trip of every connection, if that is given, or if packets may go anywhere by way of waypoints.
    pub fixed: Option<Time>,
    /// The ends of the longest path, and its round trip.
    pub furthest: [EndpointId; 2],
    longest: Time,
}

impl Paths {
    pub fn new(given: &Scenario, ack_bytes: u32, parts: Parts) -> Result<Self, Invalid> {
        let cuts_through =
            given.router.kind == RouterKind::Credit || given.router.forwarding == Forwarding::CutThrough;
        let costs = Costs::new(ack_bytes, cuts_through, parts);
        let ((longest, furthest), given) = (longest_path::find(&costs, parts), given.transport.base_rtt);
        let longest = Keys("transport").period("base_rtt", given.unwrap_or(costs.round_trip(longest)))?;
        let is_fixed = given.is_some() || parts.routing.waypoints_from < u64::MAX;
        Ok(Self { costs, given, fixed: is_fixed.then_some(longest), furthest, longest })
    }

    /// The least and the greatest that a connection can start from.
    pub fn round_trips(&self) -> [Time; 2] {
        let least = self.costs.round_trip(self.costs.least());
        [self.fixed.unwrap_or(least.min(self.longest)), self.longest]
    }

    /// The round trip that a port with this `link` is built for: that of six such links, if they were of an ordinary
    /// length. A long-haul link's own may be longer.
    pub fn standard_round_trip(&self, link: LinkKind, parts: Parts) -> Time {
        let (own, latency) = (self.costs.of(link), parts.links[link].latency);
        let [least, most] = STANDARD_LATENCIES;
        let each = Cost { total: own.total - latency * 2 + latency.clamp(least, most) * 2, ..own };
        let path = (1..STANDARD_LINKS).fold(each, |path, _| self.costs.join(path, each));
        self.given.unwrap_or(self.costs.round_trip(path.max(own)).min(LONGEST_DELAY))
    }

    /// The round trip that a connection starts from, and the sum of each link's `queue_time` on its path.
    pub fn between(
        &self,
        [from, to]: [EndpointId; 2],
        queue_time: impl Fn(LinkKind) -> Time,
        Parts { topology, placement, .. }: Parts,
    ) -> (Time, Time) {
        let [(start, _, first), (goal, _, last)] =
            [from, to].map(|end| placement.attachment(end, 0, topology));
        let follow = |sample: u64| {
            let mut trip = Trip { at: start, to: goal, salt: mix(sample) };
            let between_routers = std::iter::from_fn(|| {
                let hash = mix(trip.salt ^ u64::from(trip.at.0));
                let port = (trip.at != goal).then(|| topology.hashed_hop(trip, hash))??;
                let wire = topology.wire(trip.at, port)?;
                trip.at = wire.router;
                Some(wire.link)
            });
            between_routers.chain([last]).fold(
                (self.costs.of(first), queue_time(first)),
                |(cost, queues), link| {
                    (self.costs.join(cost, self.costs.of(link)), queues.saturating_add(queue_time(link)))
                },
            )
        };
        let samples = if topology.table_bytes() > 0 { SAMPLES } else { 1 };
        let (cost, queues) = (0..samples).map(follow).max().unwrap_or_default();
        (self.fixed.unwrap_or(self.costs.round_trip(cost).min(LONGEST_DELAY)), queues)
    }
}
