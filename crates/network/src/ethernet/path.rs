//! The longest path of an idle network, from which windows, queues and timers take their default sizes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use warpsim_model::{Bandwidth, Bytes, Time};

use super::parts::Parts;
use crate::ids::{PortId, RouterId};
use crate::link::{BIT_PICOSECONDS_PER_BYTE, LinkKind};
use crate::topology::Trip;

/// The paths to every router are compared if that means looking at no more links than this.
const MOST_LINKS: u64 = 1 << 21;
/// Otherwise it is the paths to so many, of which each is the furthest from the one before.
const SWEEPS: usize = 3;

pub struct LongestPath {
    /// Of a full packet and its acknowledgement.
    pub round_trip: Time,
    /// Those that endpoints' links have, each once, the lowest first.
    pub bandwidths: Vec<Bandwidth>,
}

impl LongestPath {
    /// Links that `links.slow` names count at their full rate, since NICs do not know that they are slow.
    pub fn find(ack_bytes: u32, cuts_through: bool, parts: Parts) -> Self {
        let Parts { links, placement, topology, .. } = parts;
        let bytes = Bytes((parts.transport.largest_packet() + ack_bytes).into());
        let mut search = Search { parts, bytes, cuts_through, ends: BTreeMap::new() };
        let mut bandwidths = BTreeSet::new();
        for position in 0..placement.numbering.count() {
            let (router, _, link) = placement.attachment(placement.numbering.nth(position), 0, topology);
            let cost = search.cost(link);
            let [longest, second] = search.ends.entry(router).or_default();
            (*longest, *second) = (cost.max(*longest), cost.min(*longest).max(*second));
            bandwidths.insert(links.full_rate(link));
        }
        let mut routers = search.ends.keys().map(|&router| search.furthest_from(router));
        let longest = if search.ends.len() as u64 * topology.shape().links <= MOST_LINKS {
            routers.max()
        } else {
            let sweep = |last: &mut (Cost, RouterId), _| {
                *last = search.furthest_from(last.1);
                Some(*last)
            };
            routers.next().and_then(|first| (1..SWEEPS).scan(first, sweep).max().max(Some(first)))
        };
        // A path has one router fewer than it has links.
        let round_trip = longest.map_or(Time::ZERO, |(cost, _)| cost.total - parts.router.delay * 2);
        Self { round_trip: round_trip.max(Time(1)), bandwidths: Vec::from_iter(bandwidths) }
    }

    pub fn slowest_link(&self) -> Bandwidth {
        self.bandwidths[0]
    }

    pub fn fastest_link(&self) -> Bandwidth {
        self.bandwidths[self.bandwidths.len() - 1]
    }

    /// What a `link` carries in the round trip.
    pub fn bytes_on(&self, link: Bandwidth) -> u64 {
        (u128::from(self.round_trip.0) * u128::from(link.0) / u128::from(BIT_PICOSECONDS_PER_BYTE)) as u64
    }
}

/// The round trip of some links, each with a router; and the part of that which is spent in transmitting.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    total: Time,
    on_wires: Time,
}

struct Search<'a> {
    parts: Parts<'a>,
    /// Of a full packet and its acknowledgement.
    bytes: Bytes,
    cuts_through: bool,
    /// For each router that has endpoints, the two longest of their links.
    ends: BTreeMap<RouterId, [Cost; 2]>,
}

impl Search<'_> {
    fn cost(&self, link: LinkKind) -> Cost {
        let Parts { links, router, .. } = self.parts;
        let on_wires = links.full_rate(link).time_for(self.bytes);
        Cost { total: (links[link].latency + router.delay) * 2 + on_wires, on_wires }
    }

    fn join(&self, a: Cost, b: Cost) -> Cost {
        let overlap = if self.cuts_through { a.on_wires.min(b.on_wires) } else { Time::ZERO };
        // A round trip that is too long is refused later.
        Cost {
            total: a.total.saturating_add(b.total) - overlap,
            on_wires: a.on_wires.saturating_add(b.on_wires) - overlap,
        }
    }

    /// The longest of the shortest paths to an endpoint at a router, and the router where that begins.
    fn furthest_from(&self, to: RouterId) -> (Cost, RouterId) {
        let (topology, [last_link, other_link]) = (self.parts.topology, self.ends[&to]);
        // Where routers have tables, any path with the fewest hops is taken, and asking would fill them all in.
        let has_tables = topology.table_bytes() > 0;
        let mut found = vec![None; topology.shape().routers as usize];
        found[to.index()] = Some((0_u32, last_link));
        let (mut queue, mut furthest) = (VecDeque::from([to]), (self.join(last_link, other_link), to));
        while let Some(router) = queue.pop_front()
            && let Some((hops, cost)) = found[router.index()]
        {
            if let Some(&[first_link, _]) = self.ends.get(&router).filter(|_| router != to) {
                furthest = furthest.max((self.join(first_link, cost), router));
            }
            for wire in (0..topology.ports(router)).filter_map(|port| topology.wire(router, PortId(port))) {
                let (at, before) = (wire.router, found[wire.router.index()]);
                let is_taken = || topology.next_hops(Trip { at, to, salt: 0 }).contains(wire.port);
                if before.is_none_or(|(other, _)| other > hops)
                    && (has_tables || is_taken())
                    && let Some(back) = topology.wire(at, wire.port)
                {
                    found[at.index()] = before.max(Some((hops + 1, self.join(self.cost(back.link), cost))));
                    queue.extend(before.is_none().then_some(at));
                }
            }
        }
        furthest
    }
}
