//! The longest of the shortest paths between endpoints.

use std::collections::{BTreeMap, VecDeque};

use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_topology::topology::Trip;

use super::cost::{Cost, Costs};
use crate::parts::Parts;

/// The paths to every router are compared if that means looking at no more links than this.
const MOST_LINKS: u64 = 1 << 21;
/// Otherwise it is the paths to so many, of which each is the furthest from the one before.
const SWEEPS: usize = 3;

/// A path's cost, and the routers at which it begins and ends.
type Found = (Cost, [RouterId; 2]);

/// Its cost, and an endpoint at each of its ends.
pub fn find(costs: &Costs, parts: Parts) -> (Cost, [EndpointId; 2]) {
    let Parts { placement, topology, .. } = parts;
    let mut search = Search { parts, costs, ends: BTreeMap::new() };
    for position in 0..placement.numbering.count() {
        let (router, _, link) = placement.attachment(placement.numbering.nth(position), 0, topology);
        let (cost, [longest, second]) = (costs.of(link), search.ends.entry(router).or_default());
        (*longest, *second) = (cost.max(*longest), cost.min(*longest).max(*second));
    }
    let mut routers = search.ends.keys().map(|&router| search.furthest_from(router));
    let longest = if search.ends.len() as u64 * topology.shape().links <= MOST_LINKS {
        routers.max()
    } else {
        let sweep = |last: &mut Found, _| {
            *last = search.furthest_from(last.1[0]);
            Some(*last)
        };
        routers.next().and_then(|first| (1..SWEEPS).scan(first, sweep).max().max(Some(first)))
    };
    let (cost, routers) = longest.expect("a network has endpoints");
    let furthest_at = |router| {
        let endpoints = placement.endpoints_at(router);
        endpoints.max_by_key(|&end| costs.of(topology.endpoint_link_at(router, end))).expect("it is an end")
    };
    (cost, routers.map(furthest_at))
}

struct Search<'a> {
    parts: Parts<'a>,
    costs: &'a Costs,
    /// For each router that has endpoints, the two longest of their links.
    ends: BTreeMap<RouterId, [Cost; 2]>,
}

impl Search<'_> {
    /// The longest of the shortest paths to an endpoint at a router.
    fn furthest_from(&self, to: RouterId) -> Found {
        let (topology, [last_link, other_link]) = (self.parts.topology, self.ends[&to]);
        // Where routers have tables, any path with the fewest hops is taken, and asking would fill them all in.
        let has_tables = topology.table_bytes() > 0;
        let mut found = vec![None; topology.shape().routers as usize];
        found[to.index()] = Some((0_u32, last_link));
        let (mut queue, mut furthest) =
            (VecDeque::from([to]), (self.costs.join(last_link, other_link), [to, to]));
        while let Some(router) = queue.pop_front()
            && let Some((hops, cost)) = found[router.index()]
        {
            if let Some(&[first_link, _]) = self.ends.get(&router).filter(|_| router != to) {
                furthest = furthest.max((self.costs.join(first_link, cost), [router, to]));
            }
            for wire in (0..topology.ports(router)).filter_map(|port| topology.wire(router, PortId(port))) {
                let (at, before) = (wire.router, found[wire.router.index()]);
                let is_taken = || topology.next_hops(Trip { at, to, salt: 0 }).contains(wire.port);
                if before.is_none_or(|(other, _)| other > hops)
                    && (has_tables || is_taken())
                    && let Some(back) = topology.wire(at, wire.port)
                {
                    found[at.index()] =
                        before.max(Some((hops + 1, self.costs.join(self.costs.of(back.link), cost))));
                    queue.extend(before.is_none().then_some(at));
                }
            }
        }
        furthest
    }
}
