//! Dropping a packet, and telling its endpoints so.
//!
//! A destination keeps a message open until all of its packets have come, and no real one could tell a lost
//! packet from a late one. So that memory does not grow with every message that fails, the simulator tells it.
//! The notice takes no bandwidth, and changes nothing that the network does.
//!
//! Nor could a real sender tell a dead destination from a queue that outlasts its retries. It should stop trying only for
//! the first, so it is told when one of a packet's last few transmissions is dropped, or the answer to one.

use warpsim_model::Time;

use crate::credits::signal::Signal;
use crate::design::shortest_path;
use crate::endpoint::out_of_band::{delay_ahead, idle_delay};
use crate::ethernet::signal::{self, Loss};
use crate::ethernet::transport_header::Departure;
use crate::event::Event;
use crate::ids::{EndpointId, RouterId};
use crate::layout::placement::Node;
use crate::packet::{Header, Packet};
use crate::report::{DropSite, Observation, Transmission};
use crate::{AnyNetwork, Context, Network};

impl Network {
    /// Whether a link may have lost a packet by this time, however light the load: it is lossy, or has been down.
    pub fn may_have_lost_packets(&self, time: Time) -> bool {
        let mut outages = self.outages().flat_map(|(.., outages)| outages);
        self.loss() > 0.0 || outages.any(|outage| outage.start <= time)
    }
}

/// Records that this LP drops a packet at `time`, which is now or when the packet's turn comes.
#[cold]
pub fn drop_packet(packet: Packet, time: Time, site: DropSite, network: &Network, cx: &mut Context) {
    let Header { source, destination, sequence, transmission: sent, .. } = packet.header;
    if packet.is_watched() {
        let [sender, destination] =
            if packet.is_ack() { [destination, source] } else { [source, destination] };
        let notice = match network.nic {
            None => Signal::OwnLoss { destination, sequence },
            Some(_) => Signal::Nic(signal::Signal::Lost { destination, sequence, cause: Loss::Failure }),
        };
        tell_sender(sender, Event::Signal(notice), network, cx);
    }
    // A notice must not come before the message's manifest, or the packet's transport header.
    let ahead = delay_ahead([source, destination], network);
    if network.nic.is_some() {
        let departure = Departure { plane: plane_of(site, network, cx), time: sent };
        tell(destination, Event::Signal(Signal::HeaderLoss { source, departure }), ahead, network, cx);
    }
    if packet.is_ack() {
        return;
    }
    count_drop(Transmission { source, sequence, sent }, time, site, cx);
    if network.nic.is_none() && network.transport.has_few_retries() {
        let after = ahead.max(idle_delay([source, destination], network)).max(time.saturating_sub(cx.now()));
        tell(destination, Event::Signal(Signal::Loss { source, sequence }), after, network, cx);
    }
}

/// Counts a data packet that is dropped at `time`.
pub fn count_drop(packet: Transmission, time: Time, site: DropSite, cx: &mut Context<impl AnyNetwork>) {
    let now = cx.now();
    cx.observe(Observation::Dropped(time.max(now)));
    if time > now {
        cx.observe(Observation::DropBooked { now, time });
    }
    cx.observe(Observation::Lost { packet, time, site });
}

/// The plane in which this LP drops a packet. One end of every link is a router.
fn plane_of(site: DropSite, Network { placement, .. }: &Network, cx: &Context) -> u8 {
    let far = if let DropSite::Link(far, _) = site { far } else { cx.me() };
    match [cx.me(), far].map(|lp| placement.node(lp)) {
        [Node::Router(router), _] | [_, Node::Router(router)] => placement.plane_of(router),
        _ => unreachable!("only links and routers drop packets"),
    }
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
