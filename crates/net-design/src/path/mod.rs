//! Round trips in an idle network, from which windows, queues and timers take their default sizes.
//!
//! A connection goes by its own path, and a port by its own link, so that a link which no packet takes changes nothing.
//! Links that `links.slow` names count at their full rate, since NICs do not know that they are slow.

mod cost;
mod longest;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Invalid, Portable, Time, mix};
use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_base::link::{BIT_PICOSECONDS_PER_BYTE, LinkKind, Tier};
use warpsim_net_base::scenario::keys::{Keys, LONGEST_DELAY};
use warpsim_net_topology::topology::Trip;

use self::cost::{Cost, Costs};
use crate::parts::Parts;
use crate::scenario::{Forwarding, RouterKind, Scenario};

/// The standard path is that across a tree of three tiers, with latencies within these.
const STANDARD_LINKS: u64 = 6;
const STANDARD_LATENCIES: [Time; 2] = [Time::from_ns(250), Time::from_ns(1000)];
/// In a graph the shortest paths may have different links, so the slowest of so many is taken.
const SAMPLES: u64 = 4;
/// So many paths are tried for one that ends at a dead link. The rarer those are, the fewer connections look for one.
const SEARCHED_FOR_DETOURS: u16 = 4096;
/// So many are tried again later, besides the one that was found.
const SEARCHED_AGAIN: u16 = 16;

/// What a `link` carries in a `time`.
pub fn bytes_in(time: Time, link: Bandwidth) -> u64 {
    let bytes = u128::from(time.0) * u128::from(link.0) / u128::from(BIT_PICOSECONDS_PER_BYTE);
    bytes.try_into().unwrap_or(u64::MAX)
}

/// Where a connection's packets have been seen to go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Portable)]
pub struct Way {
    /// Its own, or if it sprays, the first in which it met a detour.
    pub plane: u8,
    pub has_waypoints: bool,
    pub detour: Detour,
}

/// What a connection knows of detours that only some of its paths have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Portable)]
pub enum Detour {
    #[default]
    None,
    /// An answer has told of one, which is yet to be looked for.
    Reported,
    /// The path with this number had one when it last looked.
    Found(u16),
    /// It has looked in vain, and does not again while the links stay as they are.
    NotFound,
    /// The one that it had found is gone, but answers that took it may still come.
    Ended,
}

impl Detour {
    /// The numbers of the paths to try for it.
    fn samples(self) -> impl Iterator<Item = u16> {
        match self {
            Self::Reported => (0..SEARCHED_FOR_DETOURS).chain(None),
            Self::Found(sample) => (0..SEARCHED_AGAIN).chain(Some(sample)),
            Self::None | Self::NotFound | Self::Ended => (0..0).chain(None),
        }
    }

    fn after_search(self, found: Option<u16>) -> Self {
        match (found, self) {
            (Some(sample), _) => Self::Found(sample),
            (None, Self::Reported) => Self::NotFound,
            (None, Self::Found(_)) => Self::Ended,
            (None, _) => Self::None,
        }
    }
}

/// What a connection knows of its path.
pub struct Path {
    pub round_trip: Time,
    /// The longest, if its packets can go by way of a waypoint. Only its timeout goes by that before one has.
    pub by_waypoint: Time,
    /// How much of a round trip goes on transmitting.
    pub on_wires: Time,
    /// The sum of its links' queue times.
    pub queues: Time,
    pub detour: Detour,
}

pub struct Paths {
    costs: Costs,
    /// `transport.base_rtt`.
    pub given: Option<Time>,
    /// Whether packets may go anywhere by way of waypoints, and whether even those between two ends at one router may.
    has_waypoints: bool,
    leaves_own_router: bool,
    /// If they do so even in an idle network: their longest round trip. A waypoint can double all of a path but the links of its ends.
    always_by_waypoint: Option<Time>,
    /// The ends of the longest path, and its round trip.
    pub furthest: [EndpointId; 2],
    pub longest: Time,
}

impl Paths {
    pub fn new(given: &Scenario, ack_bytes: u32, parts: Parts) -> Result<Self, Invalid> {
        let has_credits = given.router.kind == RouterKind::Credit;
        let cuts_through = has_credits || given.router.forwarding == Forwarding::CutThrough;
        let costs = Costs::new(ack_bytes, cuts_through, parts);
        let ((longest, furthest), given) = (self::longest::find(&costs, parts), given.transport.base_rtt);
        let longest = Keys("transport").period("base_rtt", given.unwrap_or(costs.round_trip(longest)))?;
        let has_waypoints = parts.routing.waypoints_from < u64::MAX;
        let always_by_waypoint = (parts.routing.waypoints_from == 0).then(|| {
            let end_links = parts.links.numbers().filter(|&link| parts.links[link].tier == Tier::Endpoint);
            let end = end_links.map(|link| costs.of(link)).min().unwrap_or_default();
            (longest + longest.saturating_sub(costs.round_trip(costs.join(end, end)))).min(LONGEST_DELAY)
        });
        Ok(Self {
            costs,
            given,
            has_waypoints,
            leaves_own_router: has_credits,
            always_by_waypoint,
            furthest,
            longest,
        })
    }

    /// The least and the greatest round trip that a connection can go by.
    pub fn round_trips(&self, Parts { routing, topology, .. }: Parts) -> [Time; 2] {
        let least = self.costs.round_trip(self.costs.least()).min(self.longest);
        let detour_links = if routing.detours.are_none() { 0 } else { topology.shape().routers };
        let detour = Time(self.costs.most().total.0.saturating_mul(detour_links.into()));
        let longest = self.always_by_waypoint.unwrap_or(self.longest);
        self.given.map_or([least, longest.saturating_add(detour).min(LONGEST_DELAY)], |given| [given; 2])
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

    /// A shortest path; or a detour, if routers `now` hold all of those to be dead, or one that the `way` has met.
    pub fn between(
        &self,
        ends: [EndpointId; 2],
        now: Option<Time>,
        way: Way,
        queue_time: impl Fn(LinkKind) -> Time,
        parts @ Parts { topology, placement, routing, .. }: Parts,
    ) -> Path {
        let ends @ [from, to] = ends.map(|end| placement.attachment(end, way.plane, topology));
        let follow = |[(start, _, first), (goal, _, last)]: [_; 2], sample: u64, outages_at: Option<Time>| {
            let (mut trip, mut origin) = (Trip { at: start, to: goal, salt: mix(sample) }, None);
            let between_routers = std::iter::from_fn(|| {
                let port = (trip.at != goal).then(|| next_hop(trip, &mut origin, outages_at, parts))??;
                let wire = topology.wire(trip.at, port)?;
                trip.at = wire.router;
                Some(wire.link)
            });
            let sums = between_routers.chain([last]).fold(
                (self.costs.of(first), queue_time(first)),
                |(cost, queues), link| {
                    (self.costs.join(cost, self.costs.of(link)), queues.saturating_add(queue_time(link)))
                },
            );
            (sums, origin.is_some())
        };
        let samples = if topology.table_bytes() > 0 { SAMPLES } else { 1 };
        let shortest = (0..samples).map(|sample| follow(ends, sample, None)).max();
        let samples = if now.is_none() || routing.detours.are_none() { 0 } else { SAMPLES };
        // Only the least of these matters, and only if it is longer.
        let mut live = None;
        for path in (0..samples).map(|sample| follow(ends, sample, now)) {
            live = Some(live.map_or(path, |least: (_, _)| least.min(path)));
            if live <= shortest {
                break;
            }
        }
        let may_have_detours = || now.is_some_and(|now| routing.detours.is_any_dead(now));
        let samples = (way.detour != Detour::Reported || may_have_detours()).then(|| way.detour.samples());
        let met = samples.into_iter().flatten().find_map(|sample| {
            let mut both_ways = [ends, [to, from]].into_iter().map(|it| follow(it, sample.into(), now));
            Some((sample, both_ways.find(|&(_, is_detour)| is_detour)?))
        });
        let (found, met) = met.unzip();
        let ((cost, queues), _) = shortest.max(live).max(met).unwrap_or_default();
        let own = self.costs.round_trip(cost).min(LONGEST_DELAY);
        let may_go_anywhere = self.has_waypoints && (from.0 != to.0 || self.leaves_own_router);
        let longest = self.always_by_waypoint.unwrap_or(self.longest);
        Path {
            round_trip: self.given.unwrap_or(own),
            by_waypoint: self.given.unwrap_or(if may_go_anywhere { own.max(longest) } else { own }),
            on_wires: cost.on_wires,
            queues,
            detour: way.detour.after_search(found),
        }
    }
}

/// The next hop of a `trip`, which heeds the `outages_at` some time, if any. It notes the `origin` of a detour.
fn next_hop(
    trip: Trip,
    origin: &mut Option<RouterId>,
    outages_at: Option<Time>,
    Parts { topology, routing, .. }: Parts,
) -> Option<PortId> {
    let hashed = topology.hashed_hop(trip, mix(trip.salt ^ u64::from(trip.at.0)));
    let Some(now) = outages_at else { return hashed };
    let is_live = |&port: &PortId| routing.detours.is_live(trip.at, port, now);
    let shortest = || hashed.filter(is_live).or_else(|| topology.next_hops(trip).iter().find(is_live));
    let shortest = origin.is_none().then(shortest).flatten();
    shortest.or_else(|| routing.detours.next_hop(topology, now, *origin.get_or_insert(trip.at), trip))
}
