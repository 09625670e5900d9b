//! An LP of a fabric with credits: a router or an endpoint.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Credits, Impossible, Portable, Time};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::any_device::AnyDevice;
use warpsim_net_device::host::HostState;
use warpsim_net_device::host::view::HostInterface;
use warpsim_net_device::link_layer::link_end::{Booking, Loan, Stretch};
use warpsim_net_device::reduction::Aggregator;
use warpsim_net_figures::readings::{ConnectionReading, OutputReading};
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_topology::packet::Packet;

use crate::connected::ConnectedEndpoint;
use crate::endpoint::{Endpoint, MultiQueueNic};
use crate::model::{Context, CreditModel};
use crate::port::Port;
use crate::router::Router;
use crate::router::express::MaybeRouter;

/// The state of one LP.
#[derive(Serialize, Deserialize, Portable)]
#[repr(u8)]
#[allow(
    clippy::large_enum_variant,
    reason = "most LPs are endpoints, and a box would cost each event a cache miss"
)]
pub enum Device {
    Router(Router),
    Endpoint(Endpoint),
    /// An endpoint of a network with several planes or priority classes, or with flits.
    MultiQueue(Box<Endpoint<MultiQueueNic>>),
    /// One whose transport has connections.
    Connected(Box<ConnectedEndpoint>),
}

// With its tag, and what the engine keeps for it, an LP fills nine cache lines.
const _: () = assert!(size_of::<Device>() <= 8 * 64 + 8);

impl fmt::Debug for Device {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Router(router) => router.fmt(f),
            Self::Endpoint(endpoint) => endpoint.fmt(f),
            Self::MultiQueue(endpoint) => endpoint.fmt(f),
            Self::Connected(endpoint) => endpoint.fmt(f),
        }
    }
}

impl MaybeRouter for Device {
    #[inline(always)]
    fn router(&self) -> Option<&Router> {
        if let Self::Router(router) = self { Some(router) } else { None }
    }

    #[inline(always)]
    fn router_mut(&mut self) -> Option<&mut Router> {
        if let Self::Router(router) = self { Some(router) } else { None }
    }
}

impl AnyDevice for Device {
    type Model = CreditModel;
    type Packet = Packet;

    fn start(node: Node, network: &Network, cx: &mut Context) -> Self {
        match node {
            Node::Router(id) => Self::Router(Router::start(id, network, cx)),
            Node::Endpoint(id) if network.nic.is_some() => {
                Self::Connected(Box::new(ConnectedEndpoint::start(id, network, cx)))
            }
            Node::Endpoint(id)
                if network.placement.planes > 1
                    || network.priorities.are_several()
                    || network.router.is_wormhole =>
            {
                Self::MultiQueue(Box::new(Endpoint::start(id, network, cx)))
            }
            Node::Endpoint(id) => Self::Endpoint(Endpoint::start(id, network, cx)),
        }
    }

    #[inline(always)]
    fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match self {
            Self::Router(router) => router.handle(event, network, cx),
            Self::Endpoint(endpoint) => endpoint.handle(event, network, cx),
            Self::MultiQueue(endpoint) => {
                std::hint::cold_path();
                endpoint.handle(event, network, cx)
            }
            Self::Connected(endpoint) => {
                std::hint::cold_path();
                endpoint.handle(event, network, cx)
            }
        }
    }

    #[inline(always)]
    fn credits(&mut self, port: u16) -> Option<&mut Credits> {
        #[cold]
        #[inline(never)]
        fn of_other(device: &mut Device, port: u16) -> Option<&mut Credits> {
            match device {
                Device::MultiQueue(endpoint) => endpoint.nic.credits(port),
                Device::Connected(endpoint) => {
                    Some(&mut endpoint.ports_mut().all.get_mut(usize::from(port))?.credits)
                }
                _ => None,
            }
        }

        match self {
            Self::Router(router) => router.ports.all.get_mut(usize::from(port)).map(|port| &mut port.credits),
            Self::Endpoint(endpoint) => (port == 0).then_some(&mut endpoint.nic.port.credits),
            _ => of_other(self, port),
        }
    }

    #[inline(always)]
    fn fetch_for(&self, event: &Event) {
        // Its tag is not yet in the cache. If it is a boxed endpoint, the wrong lines do no harm.
        Endpoint::fetch_for(std::ptr::from_ref(self).wrapping_byte_add(align_of::<Self>()).cast(), event);
    }

    #[inline(always)]
    fn anticipate(&self, event: &Event, network: &Network) {
        match self {
            Self::Router(router) => router.anticipate(event, network),
            Self::Endpoint(endpoint) => endpoint.anticipate(event, network),
            Self::MultiQueue(_) | Self::Connected(_) => {}
        }
    }

    #[inline]
    fn warm_up(&self) {
        match self {
            Self::Router(router) => router.warm_up(),
            Self::Endpoint(endpoint) => endpoint.warm_up(),
            Self::MultiQueue(_) | Self::Connected(_) => {}
        }
    }

    fn read_output(&self, output: PortId, now: Time, network: &Network) -> Option<OutputReading> {
        if let Self::Router(router) = self { Some(router.read_output(output, now, network)) } else { None }
    }

    fn read_connections(&self, peer: EndpointId, now: Time, network: &Network) -> Vec<ConnectionReading> {
        let Self::Connected(it) = self else { return Vec::new() };
        it.endpoint.sender.read_connections(peer, now, network)
    }

    fn aggregator(&mut self) -> &mut Option<Box<Aggregator>> {
        match self {
            Self::Router(router) => &mut router.aggregator,
            Self::Endpoint(endpoint) => endpoint.host.aggregator(),
            Self::MultiQueue(endpoint) => endpoint.host.aggregator(),
            Self::Connected(it) => it.endpoint.host.aggregator(),
        }
    }

    fn lend_link(&mut self, port: PortId, stretch: Stretch, network: &Network, cx: &mut Context) -> Loan<'_> {
        match self {
            Self::Router(router) => router.ports.lend(port, stretch, network, cx),
            Self::Endpoint(Endpoint { nic, .. }) => {
                nic.port.lend(stretch, &mut nic.counters.port, network, cx)
            }
            Self::MultiQueue(endpoint) => endpoint.nic.ports_mut().lend(port, stretch, network, cx),
            Self::Connected(endpoint) => endpoint.lend(port, stretch, network, cx),
        }
    }

    fn link_free_at(&mut self, port: PortId, _: &Network, _: &mut Context) -> Time {
        self.ports_mut()[port.index()].free_at
    }

    fn endpoint(&self) -> Option<EndpointId> {
        match self {
            Self::Endpoint(endpoint) => Some(endpoint.nic.id()),
            Self::MultiQueue(endpoint) => Some(endpoint.nic.id()),
            Self::Connected(it) => Some(it.endpoint.sender.id),
            Self::Router(_) => None,
        }
    }

    fn host(&mut self) -> Option<&mut HostState> {
        match self {
            Self::Endpoint(endpoint) => Some(&mut endpoint.host),
            Self::MultiQueue(endpoint) => Some(&mut endpoint.host),
            Self::Connected(it) => Some(&mut it.endpoint.host),
            Self::Router(_) => None,
        }
    }

    fn refit_ports(&mut self, network: &Network) -> Vec<Booking> {
        if let Self::Router(router) = self {
            router.refit_egress(network);
        }
        self.ports_mut().iter_mut().filter_map(|port| port.refit(network)).collect()
    }
}

impl Device {
    fn ports_mut(&mut self) -> &mut [Port] {
        match self {
            Self::Router(router) => &mut router.ports.all,
            Self::Endpoint(endpoint) => std::slice::from_mut(&mut endpoint.nic.port),
            Self::MultiQueue(endpoint) => &mut endpoint.nic.ports_mut().all,
            Self::Connected(endpoint) => &mut endpoint.ports_mut().all,
        }
    }
}
