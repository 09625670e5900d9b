//! How long a message would take in an idle network, which its slowdown is measured against.

use warpsim_model::{Bytes, Time};

use crate::ids::EndpointId;
use crate::{Network, shortest_path};

/// By one of the shortest paths, with no host costs, and with all links at their full rate.
pub fn of(ends @ [from, to]: [EndpointId; 2], size: Bytes, network: &Network) -> Option<Time> {
    let Network { links, transport, .. } = network;
    if let Some(switch) = network.servers.switch_between(from, to) {
        return Some(switch.latency + switch.bandwidth.time_for(size));
    }
    let (is_sprayed, cuts_through) = match &network.ethernet {
        Some(fabric) => (fabric.nic.is_sprayed(), fabric.switch.cuts_through_to.is_some()),
        None => (!network.routing.keeps_flows_together(), true),
    };
    // The first plane has the most to carry, and the last packet if it has more packets than all others.
    let planes = if is_sprayed { network.placement.planes.into() } else { 1 };
    let (packets, full) = (transport.packets(size), u64::from(transport.largest_packet()));
    let short_by = if (packets - 1) % planes == 0 { packets * u64::from(transport.mtu) - size.0 } else { 0 };
    let bytes = Bytes(packets.div_ceil(planes) * full - short_by);

    let path = shortest_path::links(ends, &*network.topology, &network.placement)?;
    let rates = || path.iter().map(|&kind| links.full_rate(kind));
    let latencies = path.iter().fold(Time::ZERO, |sum, &kind| sum + links[kind].latency);
    let cut_through =
        latencies + network.router.delay * (path.len() as u64 - 1) + rates().min()?.time_for(bytes);
    if cuts_through {
        return Some(cut_through);
    }
    // A switch that stores and forwards adds one packet's time on each link but the slowest.
    let first = || rates().map(|rate| rate.time_for(bytes.min(Bytes(full))));
    Some(first().fold(cut_through, Time::saturating_add) - first().max()?)
}
