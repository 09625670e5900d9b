//! The parts that a network is built from: what an architect would have to buy.

use serde::Serialize;
use warpsim_model::Bandwidth;
use warpsim_net_base::ids::RouterId;
use warpsim_net_base::link::Tier;
use warpsim_net_design::Network;
use warpsim_net_design::cost::{Part, PartCounts, TotalCost};
use warpsim_net_topology::topology::wires;

#[derive(Serialize)]
pub struct Inventory {
    routers: u32,
    /// The ports of the largest router, wired or not.
    max_radix: u32,
    links: LinkCounts,
    /// The input buffers of the largest router: one for each virtual channel of each class of each port. In an
    /// Ethernet switch, the room for data.
    buffer_bytes_per_router: u64,
    /// In one direction. It is known only for topologies that have a formula for it, and whose links are as that assumes.
    bisection_bandwidth_bps: Option<u64>,
    #[serde(flatten)]
    cost: Option<TotalCost>,
}

/// The two directions of a link count as one.
#[derive(Serialize)]
struct LinkCounts {
    endpoint: u64,
    local: u64,
    global: u64,
}

impl Inventory {
    /// For a run whose detours have needed so many virtual channels.
    pub fn new(network: &Network, channels_needed: u16) -> Self {
        let Network { topology, links, .. } = network;
        let shape = topology.shape();
        let channels = network.routing.channels.built(channels_needed);
        let routers = || (0..shape.routers).map(RouterId);
        let max_radix = routers().map(|router| topology.radix(router)).max().unwrap_or(0);
        let has_global = links.has(Tier::Global);
        let outputs = routers().take_while(|_| has_global).flat_map(|router| wires(&**topology, router));
        let global = outputs.filter(|(_, wire)| links[wire.link].tier == Tier::Global).count() as u64 / 2;
        let cuts = topology.bisections().into_iter().filter(|&(count, _)| count > 0);
        let cuts = cuts.filter_map(|(count, tier)| count.checked_mul(links.bandwidth(tier).ok()?.0));
        let (endpoint, local) =
            (u64::from(shape.endpoints) * u64::from(network.placement.planes), shape.links - global);
        Self {
            routers: shape.routers,
            max_radix,
            links: LinkCounts { endpoint, local, global },
            cost: total_cost(network),
            buffer_bytes_per_router: match &network.ethernet {
                Some(fabric) => routers()
                    .map(|router| fabric.switch.buffer_bytes(router, network.parts()))
                    .max()
                    .unwrap_or(0),
                None => routers().map(|router| buffer_bytes(router, channels, network)).max().unwrap_or(0),
            },
            bisection_bandwidth_bps: cuts.min().filter(|_| has_all_links_at_full_rate(network)),
        }
    }
}

/// Whether no link between routers is dark or slow. Otherwise the narrowest cut may be any, and no formula gives it.
fn has_all_links_at_full_rate(Network { links, circuits, .. }: &Network) -> bool {
    let mut between_routers = links.numbers().filter(|&kind| links[kind].tier != Tier::Endpoint);
    circuits.darkness().all(|(.., times)| times.is_empty())
        && between_routers.all(|kind| links[kind].bandwidth == links.full_rate(kind))
}

fn total_cost(network @ Network { topology, placement, links, .. }: &Network) -> Option<TotalCost> {
    let prices = network.costs.as_ref()?;
    let speeds = Vec::from_iter(links.numbers().map(|kind| links.condition(kind).rated));
    let (mut counts, mut ends) = (PartCounts::new(), vec![0_u64; speeds.len()]);
    let mut add = |part, speed, count| *counts.entry((part, speed)).or_default() += count;
    for router in (0..topology.shape().routers).map(RouterId) {
        let to_endpoints = placement.endpoints_at(router).map(|end| topology.endpoint_link_at(router, end));
        let (mut fastest, mut unused) = (Bandwidth(0), u64::from(topology.radix(router)));
        for kind in wires(&**topology, router).map(|(_, wire)| wire.link).chain(to_endpoints) {
            (fastest, unused) = (fastest.max(speeds[kind.index()]), unused - 1);
            ends[kind.index()] += 1;
        }
        add(Part::Router, fastest, 1);
        add(Part::Port, fastest, unused);
    }
    for kind in links.numbers() {
        for part in [Part::Port, Part::Link(links[kind].tier)] {
            add(part, speeds[kind.index()], ends[kind.index()]);
        }
    }
    // A link between routers was seen from both its ends.
    let between_routers =
        counts.iter_mut().filter(|((part, _), _)| matches!(part, Part::Link(Tier::Local | Tier::Global)));
    between_routers.for_each(|(_, count)| *count /= 2);
    Some(prices.total(&counts))
}

/// The network's cost in words, if the scenario has a `[cost]`.
pub fn describe_cost(network: &Network) -> Option<String> {
    let TotalCost { price, watts } = total_cost(network)?;
    let known = [price.map(|price| format!("a price of {price}")), watts.map(|watts| format!("{watts} W"))];
    known.into_iter().flatten().reduce(|price, power| format!("{price}, and {power}"))
}

/// All of a credit router's buffers. An unused port counts as having the largest.
fn buffer_bytes(router: RouterId, channels: u16, network: &Network) -> u64 {
    let (Network { topology, links, .. }, buffers) =
        (network, &network.router[network.router.overrides.variant_of(router)].buffers);
    let between_routers = wires(&**topology, router).map(|(_, wire)| links[wire.link].tier);
    let tiers = between_routers.chain((0..topology.endpoints_at(router)).map(|_| Tier::Endpoint));
    let own = tiers.filter_map(|tier| buffers.own(tier).ok()).chain(std::iter::repeat(buffers.largest()));
    let channels = u64::from(channels) * network.priorities.count() as u64;
    let input = |own: u32| channels * u64::from(own) + u64::from(buffers.shared);
    own.take(topology.radix(router) as usize).map(input).sum()
}
