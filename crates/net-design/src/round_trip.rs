//! Round trips in an empty network, and a warning of a `retransmit_after` that is shorter than one.

use warpsim_model::{Inputs, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_topology::shortest_path;

use crate::idle_latency::{Stage, there_and_back};
use crate::network::Network;

/// About the longest round trip, and its two ends. It tries two destinations only: the last is far in a mesh or a tree,
/// and the middle one in a torus.
pub fn longest(network: &Network) -> Option<(Time, EndpointId, EndpointId)> {
    let endpoints = network.topology.shape().endpoints;
    let [from, middle, last] =
        [0, endpoints / 2, endpoints - 1].map(|nth| network.placement.numbering.nth(nth));
    [middle, last].into_iter().filter_map(|to| Some((idle(from, to, network)?.time, from, to))).max()
}

/// The longest among some evenly spread endpoints. An imported graph may have near ones in the middle and at the end, and on a
/// rail-only fabric those may have no path. Only their wires' and routers' delays count, since a slow link may be unused.
pub fn longest_of_many(network: &Network) -> Time {
    const DESTINATIONS: u32 = 31;
    let (endpoints, numbering) = (network.topology.shape().endpoints, &network.placement.numbering);
    let step = (endpoints / DESTINATIONS).max(1) as usize;
    let pairs = [0, endpoints / 2, endpoints - 1]
        .into_iter()
        .flat_map(|from| (0..endpoints).step_by(step).map(move |to| [from, to]));
    let time = |pair: [u32; 2]| {
        let [from, to] = pair.map(|nth| numbering.nth(nth));
        let gateway = network.servers.through_switch(from, to).unwrap_or(from);
        let ends = [Some(gateway).filter(|&it| it != to)?, to];
        let path = shortest_path::links(ends, &*network.topology, &network.placement)?;
        let delays = path.iter().map(|&link| network.links[link].latency + network.links[link].delay);
        Some(delays.fold(Time::ZERO, |sum, delay| sum.saturating_add(delay).saturating_add(delay)))
    };
    pairs.filter_map(time).fold(network.round_trip(), Time::max)
}

pub fn check(network: &Network, inputs: &mut dyn Inputs) {
    let rto = network.transport.rto(0);
    if let Some((time, from, to)) = longest(network)
        && rto < time
    {
        let problem = format!(
            "{rto} is less than an idle round trip from {from:?} to {to:?}, which takes about {time}, \
             so packets will be sent again although none is lost"
        );
        let fix = "allow for the longest round trip under load";
        inputs.warn(Keys("transport").invalid("retransmit_after", problem, fix));
    }
}

/// A full packet on one shortest path, and its acknowledgement over the same links.
pub struct RoundTrip {
    pub time: Time,
    /// The routers on the way there.
    pub hops: u16,
    /// What a full packet takes to be sent on each link in turn.
    pub on_wires: Time,
}

/// The round trip between two endpoints while nothing else is sent, if there is a path.
pub fn idle(from: EndpointId, to: EndpointId, network: &Network) -> Option<RoundTrip> {
    let Network { topology, placement, links, .. } = network;
    let path = shortest_path::links([from, to], &**topology, placement)?;
    let stages = path.iter().map(|&link| Stage { link, rate: links[link].bandwidth, ahead: 0 });
    let time = there_and_back(stages, network);
    let packet = network.transport.largest_packet();
    let on_wires = Time(path.iter().map(|&link| links[link].time_for(packet).0).sum());
    Some(RoundTrip { time, on_wires, hops: (path.len() - 1).try_into().unwrap_or(u16::MAX) })
}
