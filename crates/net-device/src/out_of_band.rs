//! What one endpoint tells another without a packet.

use warpsim_model::{Context, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_topology::shortest_path;

use crate::any_network::AnyNetwork;

/// Sends an event that must get to another endpoint before any packet that starts now, and need be there no sooner.
/// Those between two endpoints all take the same time, so they keep their order.
#[inline(always)]
pub fn send_ahead<M: AnyNetwork>(
    from: EndpointId,
    to: EndpointId,
    event: Event<M::Packet>,
    network: &Network,
    cx: &mut Context<M>,
) {
    cx.send(network.placement.endpoint_lp(to), delay_ahead([from, to], network), event);
}

/// Just less than a packet of no size could take on any path, since the longer an event takes the less it holds up a
/// parallel run. It is never less than [`least_delay`].
#[inline]
pub fn delay_ahead(ends: [EndpointId; 2], network: &Network) -> Time {
    let listed =
        network.nic.as_ref().and_then(|nic| nic.tiers.as_ref()?.delay_ahead(ends, &network.placement));
    debug_assert!(listed.is_none_or(|delay| delay == work_out_delay_ahead(ends, network)));
    listed.unwrap_or_else(|| work_out_delay_ahead(ends, network))
}

#[inline]
fn work_out_delay_ahead(ends: [EndpointId; 2], network: &Network) -> Time {
    let ([from, to], delay) = (ends.map(|end| network.placement.home(end).0), network.router.least_delay);
    let links = if from == to { 0 } else { network.topology.distance_bound(from, to).max(1) };
    let way = delay * (u64::from(links) + 1) + network.placement.least_latency(from, to, links);
    way.saturating_sub(Time(1)).max(least_delay(ends, network))
}

/// How long it takes to [tell](warpsim_net_workload::traffic::Host::tell) an endpoint something, or to do so `ahead` of any packet.
pub fn telling(ends @ [from, to]: [EndpointId; 2], ahead: bool, network: &Network) -> Time {
    let switch = network.servers.switch_between(from, to);
    let least = switch.map_or_else(|| least_delay(ends, network), |switch| switch.latency);
    // If it took no time, a rank could never know that it has heard all that a moment brings.
    least.max(if ahead { Time::ZERO } else { idle_delay(ends, network) }).max(Time(1))
}

/// What a packet of no size takes on an idle shortest path, which may begin with a scale-up switch.
pub fn idle_delay([from, to]: [EndpointId; 2], network: &Network) -> Time {
    let Network { servers, topology, placement, links, .. } = network;
    let switched = servers.through_switch(from, to).zip(servers.scale_up);
    let (gateway, in_server) = switched.map_or((from, Time::ZERO), |(peer, switch)| (peer, switch.latency));
    let path = (gateway != to).then(|| shortest_path::links([gateway, to], &**topology, placement));
    in_server + shortest_path::latency(&path.flatten().unwrap_or_default(), links)
}

/// The least time from one endpoint to another that the layout promises.
#[inline]
pub fn least_delay(ends: [EndpointId; 2], network: &Network) -> Time {
    let [from, to] = ends.map(|end| network.placement.home(end).0);
    network.least_delay.max(network.router.least_delay + network.placement.separation(from, to))
}
