//! Dropping a packet, and telling its endpoints so.
//!
//! A destination keeps a message open until all of its packets have come, and no real one could tell a lost
//! packet from a late one. So that memory does not grow with every message that fails, the simulator tells it.
//! The notice takes no bandwidth, and changes nothing that the network does.
//!
//! Nor could a real sender tell a dead destination from a queue that outlasts its retries. It should stop trying only for
//! the first, so it is told when one of a packet's last few transmissions is dropped, or the answer to one.

use warpsim_model::{Context, Time};
use warpsim_net_base::ids::{EndpointId, RouterId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_figures::observation::{DropSite, Observation};
use warpsim_net_figures::traced::Transmission;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_topology::shortest_path;

use crate::any_network::AnyNetwork;

/// Counts a data packet that is dropped at `time`.
pub fn count_drop(packet: Transmission, time: Time, site: DropSite, cx: &mut Context<impl AnyNetwork>) {
    let now = cx.now();
    cx.observe(Observation::Dropped(time.max(now)));
    if time > now {
        cx.observe(Observation::DropBooked { now, time });
    }
    cx.observe(Observation::Lost { packet, time, site });
}

/// Sends a sender the notice of a loss, on which it acts. So that takes as long as an idle path from this LP's router.
pub fn tell_sender<M: AnyNetwork>(
    sender: EndpointId,
    notice: Event<M::Packet>,
    network: &Network,
    cx: &mut Context<M>,
) {
    let Network { topology, placement, links, .. } = network;
    let path =
        shortest_path::links_onward(Vec::new(), own_router(network, cx), sender, &**topology, placement);
    let delay = network.router.least_delay + shortest_path::latency(&path.unwrap_or_default(), links);
    tell(sender, notice, delay, network, cx);
}

/// This LP's, in the first plane.
fn own_router(Network { placement, .. }: &Network, cx: &Context<impl AnyNetwork>) -> RouterId {
    match placement.node(cx.me()) {
        Node::Router(router) => placement.twin(router),
        Node::Endpoint(endpoint) => placement.home(endpoint).0,
    }
}

/// Sends a notice from this LP, as soon as the layout allows if that is `longer_than` so long.
pub fn tell<M: AnyNetwork>(
    endpoint: EndpointId,
    notice: Event<M::Packet>,
    longer_than: Time,
    network: &Network,
    cx: &mut Context<M>,
) {
    let (placement, here) = (&network.placement, own_router(network, cx));
    let delay = network.router.least_delay + placement.separation(here, placement.home(endpoint).0) + Time(1);
    cx.send(
        placement.endpoint_lp(endpoint),
        delay.max(longer_than + Time(1)).max(network.least_delay),
        notice,
    );
}
