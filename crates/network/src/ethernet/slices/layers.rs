//! The [layers](Layers) of a sliced tree. A frame climbs through switches, and comes down through slices.
//!
//! ```text
//!  leaves, with their endpoints ══▶ spines ══▶ slices of spines ──▶ slices of leaves ──▶ leaves
//!               ╚══════════════════════════════════════════════════════▲
//! ```

use std::hash::Hash;

use foldhash::HashMap;
use warpsim_model::{Layers, LpId, Passage, Time};

use crate::Network;
use crate::endpoint::out_of_band;
use crate::ids::{PortId, RouterId};
use crate::link_layer::link::Links;
use crate::topology::{Topology, wires};

/// A what-if must start before the greetings that it changes are sent, so they are sent no earlier than this.
const LONGEST_LEAD: Time = Time::from_ns(10_000);
const LEAVES: u8 = 0;

/// The tier of each switch, and the least latency between each tier and the next.
fn tiers(topology: &dyn Topology, links: &Links) -> (Vec<u8>, Vec<Time>) {
    let routers = (0..topology.shape().routers).map(RouterId);
    let child = |&router: &RouterId| {
        let last = PortId(topology.ports(router) - 1);
        topology.fork(router)?.child_and_cable(last)?;
        Some(topology.wire(router, last)?.router)
    };
    let tiers =
        Vec::from_iter(routers.clone().map(|it| std::iter::successors(child(&it), child).count() as u8));
    let mut latencies = vec![Time::MAX; tiers.iter().copied().max().unwrap_or(0).into()];
    for router in routers {
        for (_, wire) in wires(topology, router) {
            let latency = &mut latencies[usize::from(tiers[router.index()].min(tiers[wire.router.index()]))];
            *latency = links[wire.link].latency.min(*latency);
        }
    }
    (tiers, latencies)
}

/// How far ahead greetings must be sent so as to hold no layer back, where each switch adds this `overhead`.
pub fn lead_of_greetings(topology: &dyn Topology, links: &Links, overhead: Time) -> Time {
    let way_up =
        tiers(topology, links).1.into_iter().fold(Time::ZERO, |sum, latency| sum + latency + overhead);
    (way_up * 2).min(LONGEST_LEAD).max(overhead)
}

/// See [`Model::layers`](warpsim_model::Model::layers).
pub fn layers(network: &Network, host_of: &dyn Fn(LpId) -> usize) -> Option<Layers> {
    let Network { placement, topology, links, .. } = network;
    // Under go-back-N, any switch may tell any endpoint of a loss, and with telemetry each tells every sender.
    let slicing = placement
        .slicing
        .as_ref()
        .filter(|_| network.nic().is_selective && !network.transport.has_telemetry)?;
    let (tiers, latencies) = tiers(&**topology, links);
    let (switches, slices) = (|tier: u8| 2 * tier, |tier: u8| 2 * tier + 1);
    let routers = (0..topology.shape().routers).map(RouterId);
    let mut of_lps = vec![LEAVES; placement.lps()];
    routers.clone().for_each(|it| of_lps[placement.router_lp(it).index()] = switches(tiers[it.index()]));
    slicing.slices.iter().for_each(|it| of_lps[it.lp.index()] = slices(tiers[it.child.index()]));

    let cuts_pods = is_any_cut(routers.map(|it| placement.locate(it)).map(|(lp, pod)| (pod, host_of(lp))));
    let (may_detour, mut passages) =
        (!network.routing.detours.are_none(), between_endpoints(network, cuts_pods, host_of)?);
    let mut add = |from, to, delay, crosses| passages.push(Passage { from, to, delay, crosses });
    for (tier, &latency) in (0..).zip(&latencies) {
        let (hop, is_below_top) = (latency + placement.overhead, usize::from(tier) + 1 == latencies.len());
        let crosses = cuts_pods || is_below_top;
        add(switches(tier), switches(tier + 1), hop, crosses);
        add(switches(tier), slices(tier), hop, crosses);
        if tier > 0 {
            add(slices(tier), slices(tier - 1), hop, cuts_pods);
        }
        if tier == 0 || may_detour {
            add(slices(tier), switches(tier), hop, false);
        }
        if let Some(hello) = network.hello {
            add(switches(tier + 1), switches(tier), latency + hello.lead, crosses);
        }
    }
    Some(Layers { of_lps, passages })
}

/// The passages of what endpoints send each other without a frame.
fn between_endpoints(
    network: &Network,
    cuts_pods: bool,
    host_of: &dyn Fn(LpId) -> usize,
) -> Option<Vec<Passage>> {
    let Network { placement, servers, traffic, .. } = network;
    let endpoints = (0..placement.numbering.count()).map(|nth| placement.numbering.nth(nth));
    let (first, tells) = (endpoints.clone().next()?, traffic.iter().any(|pattern| pattern.tells()));
    let leaf_and_pod = |endpoint| placement.locate(placement.home(endpoint).0);
    let (leaf, pod) = leaf_and_pod(first);
    // All leaves are alike, so the first one's nearest neighbours stand for those of all.
    let least_to = |is_wanted: &dyn Fn((LpId, u32)) -> bool| {
        let delay = if tells { out_of_band::least_delay } else { out_of_band::delay_ahead };
        endpoints
            .clone()
            .filter(|&it| is_wanted(leaf_and_pod(it)))
            .map(|it| delay([first, it], network))
            .min()
    };
    let by_server = endpoints.clone().map(|it| (servers.server_of(it), leaf_and_pod(it).0));
    let scale_up = servers.scale_up.filter(|_| is_any_cut(by_server.clone())).map(|switch| {
        let smallest = traffic.iter().map(|pattern| pattern.smallest_message()).min();
        let whole = smallest.filter(|_| network.contention.is_impossible && !tells);
        switch.latency + whole.map_or(Time::ZERO, |size| switch.bandwidth.time_for(size))
    });
    let delays = [
        (least_to(&|(other, _)| other != leaf), cuts_pods),
        (least_to(&|(_, other)| other != pod), true),
        (scale_up, is_any_cut(by_server.map(|(server, leaf)| (server, host_of(leaf))))),
    ];
    let passage = |(delay, crosses): (Option<Time>, bool)| {
        Some(Passage { from: LEAVES, to: LEAVES, delay: delay?, crosses })
    };
    Some(delays.into_iter().filter_map(passage).collect())
}

/// Whether any group has members in different places.
fn is_any_cut<G: Hash + Eq, P: Copy + Eq>(mut members: impl Iterator<Item = (G, P)>) -> bool {
    let mut places = HashMap::default();
    members.any(|(group, place)| *places.entry(group).or_insert(place) != place)
}
