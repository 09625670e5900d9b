//! An LP of an Ethernet fabric.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_device::any_device::AnyDevice;
use warpsim_net_device::host::HostState;
use warpsim_net_device::link_layer::link_end::{Booking, Loan, Stretch};
use warpsim_net_device::reduction::Aggregator;
use warpsim_net_figures::readings::{ConnectionReading, OutputReading};
use warpsim_net_topology::layout::placement::Node;

use crate::model::{Context, EthernetModel, Event};
use crate::nic::endpoint::Endpoint;
use crate::nic::link_layer::Ethernet;
use crate::port::Port;
use crate::switch::Switch;

#[derive(Serialize, Deserialize, Portable)]
#[allow(
    clippy::large_enum_variant,
    reason = "most LPs are endpoints, and a box would cost each event a cache miss"
)]
pub enum Device {
    Switch(Switch),
    Endpoint(Endpoint),
}

impl AnyDevice for Device {
    type Model = EthernetModel;
    type Packet = Frame;

    fn start(node: Node, network: &Network, cx: &mut Context) -> Self {
        let mut device = match node {
            Node::Router(id) => Self::Switch(Switch::start(id, network, cx)),
            Node::Endpoint(id) => Self::Endpoint(Endpoint::start(id, Ethernet, network, cx)),
        };
        device.begin(network, cx);
        device
    }

    #[inline(always)]
    fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match self {
            Self::Switch(switch) => switch.handle(event, network, cx),
            Self::Endpoint(endpoint) => endpoint.handle(event, network, cx),
        }
    }

    #[inline(always)]
    fn anticipate(&self, event: &Event, network: &Network) {
        match self {
            Self::Switch(switch) => switch.anticipate(event, network),
            Self::Endpoint(endpoint) => endpoint.anticipate(event),
        }
    }

    #[inline]
    fn warm_up(&self) {
        match self {
            Self::Switch(switch) => switch.warm_up(),
            Self::Endpoint(endpoint) => _ = endpoint.prefetch_connections(),
        }
    }

    fn read_output(&self, output: PortId, now: Time, network: &Network) -> Option<OutputReading> {
        if let Self::Switch(switch) = self { Some(switch.read_output(output, now, network)) } else { None }
    }

    fn read_connections(&self, peer: EndpointId, now: Time, network: &Network) -> Vec<ConnectionReading> {
        if let Self::Endpoint(endpoint) = self {
            endpoint.sender.read_connections(peer, now, network)
        } else {
            Vec::new()
        }
    }

    fn aggregator(&mut self) -> &mut Option<Box<Aggregator>> {
        match self {
            Self::Switch(switch) => &mut switch.aggregator,
            Self::Endpoint(endpoint) => endpoint.host.aggregator(),
        }
    }

    fn lend_link(&mut self, port: PortId, stretch: Stretch, network: &Network, cx: &mut Context) -> Loan<'_> {
        self.ports_mut()[port.index()].lend(stretch.bytes, network, cx)
    }

    fn link_free_at(&mut self, port: PortId, _: &Network, _: &mut Context) -> Time {
        self.ports_mut()[port.index()].free_at
    }

    fn endpoint(&self) -> Option<EndpointId> {
        if let Self::Endpoint(endpoint) = self { Some(endpoint.sender.id) } else { None }
    }

    fn host(&mut self) -> Option<&mut HostState> {
        if let Self::Endpoint(endpoint) = self { Some(&mut endpoint.host) } else { None }
    }

    fn refit_ports(&mut self, network: &Network) -> Vec<Booking> {
        self.ports_mut().iter_mut().filter_map(|port| port.refit(network)).collect()
    }
}

impl Device {
    fn ports_mut(&mut self) -> &mut [Port] {
        match self {
            Self::Switch(switch) => switch.ports_mut(),
            Self::Endpoint(endpoint) => &mut endpoint.sender.ports,
        }
    }
}

impl fmt::Debug for Device {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Switch(switch) => switch.fmt(f),
            Self::Endpoint(endpoint) => endpoint.fmt(f),
        }
    }
}
