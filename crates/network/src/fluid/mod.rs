//! A network as `warpsim-flow` sees it: its parts, and the rules that it shares with the packets.

mod paths;
mod screening;

use std::ops::Range;

use serde_json::{Value, json};
use warpsim_model::{Bytes, FromScenario, Random, Time, Warning};
use warpsim_net_base::host_costs::HostCosts;
use warpsim_net_base::ids::{EndpointId, EntryId, PortId};
use warpsim_net_base::link::{LinkKind, Links};
use warpsim_net_design::congestion::Protocol;
use warpsim_net_design::idle_latency::{self, Stage};
use warpsim_net_device::host::start;
use warpsim_net_device::out_of_band;
use warpsim_net_figures::inventory::Inventory;
use warpsim_net_topology::layout::placement::{Node, Placement};
use warpsim_net_topology::layout::servers::Servers;
use warpsim_net_topology::routing::Detours;
use warpsim_net_topology::topology::Topology;
use warpsim_net_workload::traffic::AnyPattern;

pub use self::paths::{Spreading, Strand};
use crate::Network;

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub topology: &'a dyn Topology,
    pub placement: &'a Placement,
    pub links: &'a Links,
    pub detours: &'a Detours,
    pub servers: &'a Servers,
    pub host: &'a HostCosts,
    pub traffic: &'a [Box<dyn AnyPattern>],
    pub names: &'a [Option<String>],
    pub classes: &'a [u8],
    pub mtu: u32,
    network: &'a Network,
}

impl<'a> View<'a> {
    pub fn of(network: &'a Network) -> Self {
        Self {
            topology: &*network.topology,
            placement: &network.placement,
            links: &network.links,
            detours: &network.routing.detours,
            servers: &network.servers,
            host: &network.host,
            traffic: &network.traffic,
            names: &network.traffic_names,
            classes: &network.classes,
            mtu: network.transport.mtu,
            network,
        }
    }

    /// How many endpoints have lower numbers.
    #[inline]
    pub fn position(&self, endpoint: EndpointId) -> u32 {
        self.placement.numbering.position(endpoint).expect("messages go between endpoints that exist")
    }

    /// Whether it is a fat tree or a Clos, in which all the links that lead up from a group of switches are as good.
    pub fn is_tree(&self) -> bool {
        self.network.deadlock.is_topology_built_in
            && ["clos", "fat-tree"].contains(&self.network.topology_kind)
    }

    /// Whether it holds packets back for want of room.
    pub fn is_lossless(&self) -> bool {
        self.network.ethernet.as_ref().is_none_or(|fabric| fabric.switch.is_lossless())
    }

    /// Whether a NIC sends one message after another, whatever their destinations.
    pub fn sends_in_order(&self) -> bool {
        self.network.nic.is_none() && !self.network.transport.may_take_turns
    }

    /// What each packet takes on the wire besides its payload: its header, and its share of acknowledgements.
    pub fn overheads(&self) -> [f64; 2] {
        let transport = &self.network.transport;
        let acknowledgement = match &self.network.nic {
            Some(nic) => nic.acks_per_packet(transport.largest_packet()) * f64::from(nic.ack_bytes),
            None if transport.reliable => transport.wire_bytes(0).into(),
            None => 0.0,
        };
        [transport.header.into(), acknowledgement]
    }

    /// The most that a source may have on its way to one destination, if there is a limit.
    pub fn window(&self, source: EndpointId) -> Option<Bytes> {
        match &self.network.nic {
            // A NIC's window holds whole packets, with their headers.
            Some(nic) => (nic.protocol == Protocol::Uet).then(|| {
                let transport = &self.network.transport;
                Bytes(
                    (nic.window.0 / u64::from(transport.largest_packet())).max(1) * u64::from(transport.mtu),
                )
            }),
            None => self.network.transport.reliable.then(|| Bytes(self.network.window_of(source))),
        }
    }

    /// How long a sender waits before it sends a lost packet again.
    pub fn timeout(&self) -> Time {
        self.network.transport.retransmit_after
    }

    /// How long a lone packet of so many wire `bytes` takes over these links.
    pub fn transit(&self, path: &[LinkKind], bytes: Bytes) -> Time {
        let stages = path.iter().map(|&link| Stage { link, rate: self.links[link].bandwidth, ahead: 0 });
        idle_latency::along(stages, bytes, self.network)
    }

    /// How long one endpoint takes to [tell](warpsim_net_workload::traffic::Host::tell) another something, perhaps `ahead` of packets.
    pub fn telling(&self, ends: [EndpointId; 2], ahead: bool) -> Time {
        out_of_band::telling(ends, ahead, self.network)
    }

    /// Each port that is ever down, and when.
    pub fn outages(&self) -> impl Iterator<Item = (Node, PortId, &'a [Range<Time>])> + use<'a> {
        let network = self.network;
        network.faults.outages().map(|(lp, port, times)| (network.placement.node(lp), port, times))
    }

    /// An endpoint's random numbers at time zero.
    pub fn random(&self, endpoint: EndpointId) -> Random {
        Random::new(self.network.seed, self.placement.ordinal(self.placement.endpoint_lp(endpoint)))
    }

    /// Those that an entry has in their place while it is started, if any.
    pub fn own_random(&self, entry: EntryId, endpoint: EndpointId) -> Option<Random> {
        start::own_random(entry, endpoint, self.network)
    }

    /// Whether an entry waits for the end of another at an endpoint, and the pause before its `start` counts.
    pub fn awaited(&self, entry: EntryId, endpoint: EndpointId) -> (bool, Time) {
        let (earlier, pause) = start::awaited(entry.index(), endpoint, self.network);
        (earlier.is_some(), pause)
    }

    /// The entries that wait for this one there, each with that pause.
    pub fn followers(&self, entry: EntryId, endpoint: EndpointId) -> Vec<(EntryId, Time)> {
        start::followers(entry, endpoint, self.network).collect()
    }

    /// Whether an entry neither follows another nor is followed.
    pub fn stands_alone(&self, entry: EntryId) -> bool {
        let scopes = &self.network.traffic_scopes;
        scopes[entry.index()].after.is_none() && scopes.iter().all(|scope| scope.after != Some(entry.index()))
    }

    /// Whether what begins at this time is in the measuring window.
    pub fn measures(&self, time: Time) -> bool {
        self.network.recording.window.contains(time)
    }

    /// Those that are known without running.
    pub fn warnings(&self) -> Vec<Warning> {
        self.network.warnings()
    }

    pub fn inventory(&self) -> Value {
        json!(Inventory::new(self.network, 0))
    }

    pub fn is_deadlock_free(&self) -> Option<bool> {
        self.network.is_deadlock_free(0)
    }

    /// The figures that `[[expect]]` names.
    pub fn expected_figures(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        self.network.expectations.iter().map(|expectation| expectation.figure.as_str())
    }
}
