//! One of the shortest paths between two endpoints.

use std::collections::{BTreeMap, VecDeque};

use warpsim_model::{Bandwidth, Time};

use crate::ids::{EndpointId, RouterId};
use crate::layout::placement::Placement;
use crate::link::{LinkKind, Links};
use crate::topology::{Topology, Trip, wires};

/// A graph works out a table at each router that it is asked about, so the rest of a longer path is searched for.
const MOST_TABLES: usize = 256;

/// Its links, in the order in which a packet crosses them, if there is a path.
pub fn links(
    [from, to]: [EndpointId; 2],
    topology: &dyn Topology,
    placement: &Placement,
) -> Option<Vec<LinkKind>> {
    links_onward(
        vec![placement.attachment(from, 0, topology).2],
        placement.home(from).0,
        to,
        topology,
        placement,
    )
}

/// The same for a `path` that has come as far as a router.
pub fn links_onward(
    mut path: Vec<LinkKind>,
    at: RouterId,
    to: EndpointId,
    topology: &dyn Topology,
    placement: &Placement,
) -> Option<Vec<LinkKind>> {
    let last = placement.attachment(to, 0, topology).2;
    let mut trip = Trip { at, to: placement.home(to).0, salt: 0 };
    while trip.at != trip.to {
        if path.len() == MOST_TABLES && topology.table_bytes() > 0 {
            path.extend(search(trip, topology)?);
            break;
        }
        let wire = topology.wire(trip.at, topology.next_hops(trip).iter().last()?)?;
        path.push(wire.link);
        trip.at = wire.router;
    }
    path.push(last);
    Some(path)
}

/// The least `time` of any shortest path between two endpoints.
///
/// It goes a hop at a time. Of the ways to a router, it keeps the quickest for each bandwidth that their slowest link may have.
pub fn least_time(
    [from, to]: [EndpointId; 2],
    (topology, placement, links): (&dyn Topology, &Placement, &Links),
    time: impl Fn(&[LinkKind]) -> Time,
) -> Option<Time> {
    let (first, goal) = (placement.attachment(from, 0, topology).2, placement.home(to).0);
    let mut ways = BTreeMap::<(RouterId, Bandwidth), (Time, Vec<LinkKind>)>::new();
    ways.insert((placement.home(from).0, links.full_rate(first)), (Time::ZERO, vec![first]));
    let mut least = None;
    while !ways.is_empty() {
        for ((at, slowest), (_, mut path)) in std::mem::take(&mut ways) {
            if at == goal || path.len() == MOST_TABLES - 1 {
                let whole = links_onward(path, at, to, topology, placement).map(|path| time(&path));
                least = least.into_iter().chain(whole).min();
                continue;
            }
            let ports = topology.next_hops(Trip { at, to: goal, salt: 0 });
            for wire in ports.iter().filter_map(|port| topology.wire(at, port)) {
                path.push(wire.link);
                let (key, so_far) = ((wire.router, slowest.min(links.full_rate(wire.link))), time(&path));
                if ways.get(&key).is_none_or(|&(known, _)| so_far < known) {
                    ways.insert(key, (so_far, path.clone()));
                }
                path.pop();
            }
        }
    }
    least
}

/// The time in a path's links, and in the routers between them.
pub fn latency(path: &[LinkKind], links: &Links) -> Time {
    let in_routers = path.iter().rev().skip(1).map(|&link| links[link].delay);
    path.iter().map(|&link| links[link].latency).chain(in_routers).fold(Time::ZERO, Time::saturating_add)
}

/// The links between routers that all shortest paths between two endpoints begin with, up to their first choice.
pub fn links_without_choice(
    [from, to]: [EndpointId; 2],
    topology: &dyn Topology,
    placement: &Placement,
) -> impl Iterator<Item = LinkKind> {
    let (mut at, to) = (placement.home(from).0, placement.home(to).0);
    let next = move || {
        let ways = (at != to).then(|| [0, u64::MAX].map(|salt| topology.next_hops(Trip { at, to, salt })))?;
        let mut ports = ways.iter().flat_map(|ports| ports.iter());
        let port = ports.next().filter(|&first| ports.all(|other| other == first))?;
        let wire = topology.wire(at, port)?;
        at = wire.router;
        Some(wire.link)
    };
    std::iter::from_fn(next).take(MOST_TABLES)
}

/// The links between a trip's two routers, found breadth first from its end.
fn search(Trip { mut at, to, .. }: Trip, topology: &dyn Topology) -> Option<Vec<LinkKind>> {
    let mut onward = vec![None; topology.shape().routers as usize];
    let mut frontier = VecDeque::<RouterId>::from([to]);
    while onward[at.index()].is_none() {
        for (_, back) in wires(topology, frontier.pop_front()?) {
            if onward[back.router.index()].is_none() {
                onward[back.router.index()] = Some(back.port);
                frontier.push_back(back.router);
            }
        }
    }
    let mut path = Vec::new();
    while at != to {
        let wire = topology.wire(at, onward[at.index()]?)?;
        path.push(wire.link);
        at = wire.router;
    }
    Some(path)
}
