//! Reading from a packet's arrival which link it crossed, and when. It undoes what the two kinds of port do.

use warpsim_model::{LpId, Time};
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::cargo::{Cargo, Carrier};
use warpsim_net_figures::bottleneck::LinkName;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_workload::reduction::TreeId;

use super::root::{LinkId, Reason, Root};
use warpsim_net_design::Network;

/// The buffer at the far end of a link. Only those of flits are told apart by their channels.
pub type BufferId = (LinkId, Channel);

/// A message's source, and the sequence number of its first packet.
pub type MessageId = (EndpointId, u32);

/// What a packet is part of.
#[derive(Clone, Copy, PartialEq)]
pub enum Owner {
    Message(MessageId),
    /// With its tag.
    Reduction(TreeId, u32),
}

/// A link with all that is fixed about it.
#[derive(Clone, Copy)]
pub struct Wiring {
    pub name: LinkName,
    pub kind: LinkKind,
}

impl Wiring {
    /// The link from `sender` that ends at a port of `receiver`.
    pub fn between(sender: LpId, (receiver, input): (LpId, PortId), network: &Network) -> Self {
        let Network { placement, topology, .. } = network;
        let (mut from, to) = (placement.node(sender), placement.node(receiver));
        let (port, kind) = match (from, to) {
            (Node::Router(_), Node::Router(to)) => {
                let wire = |router, port| topology.wire(router, port).expect("links go both ways");
                // The sender may be a slice, which has the ports of several routers.
                let back = wire(to, input);
                from = Node::Router(back.router);
                (back.port, wire(back.router, back.port).link)
            }
            (Node::Endpoint(endpoint), Node::Router(router)) => {
                (PortId(placement.plane_of(router).into()), topology.endpoint_link_at(router, endpoint))
            }
            (_, Node::Endpoint(endpoint)) => {
                let (_, port, kind) = placement.attachment(endpoint, input.0 as u8, &**topology);
                (port, kind)
            }
        };
        Self { name: LinkName { from, port, to }, kind }
    }
}

#[inline]
pub fn cargo_of(event: &Event<impl Carrier>, network: &Network) -> Option<Cargo> {
    if let Event::Arrival(packet) = event { Some(packet.cargo(network)) } else { None }
}

/// A packet's time on a link.
pub struct Crossing {
    pub link: LinkId,
    pub kind: LinkKind,
    pub channel: Channel,
    /// When its first bit and its last bit left.
    pub start: Time,
    pub end: Time,
    /// Since when the link has been full, and when a credit or a resume last let a packet go on it.
    pub full_since: Time,
    pub released_at: Time,
    /// When the link last carried anything but this packet's message.
    pub shared_until: Time,
    /// Whether replays have taken so much of the link's time that it would not have been full without them.
    pub is_replaying: bool,
    /// For a head flit: until when another packet had its channel, and what held that one up.
    pub taken: Option<(Time, Root)>,
}

impl Crossing {
    pub fn buffer(&self) -> BufferId {
        (self.link, self.channel)
    }

    /// The root of a wait for nothing but this link.
    pub fn as_root(&self) -> Root {
        Root {
            link: self.link,
            reason: if self.is_replaying { Reason::Corrupting } else { Reason::Congested },
        }
    }
}

/// What a packet's record keeps of that.
#[derive(Clone, Copy)]
pub struct Hop {
    pub link: LinkId,
    pub kind: LinkKind,
    pub ready: Time,
    pub start: Time,
    pub root: Option<Root>,
    /// Whether it waited only for packets of its own message, as it would in an idle network.
    pub is_own_wait: bool,
}

/// When the first bit and the last bit left, of so many `bytes` whose event at the far end of a link is due at `arrival`.
#[inline]
pub fn departure(bytes: u32, arrival: Time, kind: LinkKind, network: &Network, to_router: bool) -> [Time; 2] {
    let (length, delay) = (network.links[kind].time_for(bytes), network.links[kind].delay);
    let after_head = match &network.ethernet {
        _ if !to_router => length,
        Some(fabric) if !fabric.switch.cuts_through => length + delay,
        _ => delay,
    };
    let start = arrival - network.links[kind].latency - after_head;
    [start, start + length]
}
