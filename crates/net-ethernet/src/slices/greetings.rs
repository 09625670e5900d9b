//! How far ahead the switches of a sliced tree send their greetings.

use warpsim_model::Time;
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::link::Links;
use warpsim_net_topology::topology::{Topology, wires};

/// A what-if must start before the greetings that it changes are sent, so they are sent no earlier than this.
const LONGEST_LEAD: Time = Time::from_ns(10_000);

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

/// Greetings are sent a whole path ahead, where each switch adds this `overhead`. So they end no long window between hosts.
pub fn lead_of_greetings(topology: &dyn Topology, links: &Links, overhead: Time) -> Time {
    let way_up =
        tiers(topology, links).1.into_iter().fold(Time::ZERO, |sum, latency| sum + latency + overhead);
    (way_up * 2).min(LONGEST_LEAD).max(overhead)
}
