//! What the model needs of a fabric's routers and endpoints.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use warpsim_model::{Context, Credits, Impossible, Portable, Time};
use warpsim_net_base::ids::{EndpointId, EntryId, PortId};
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_figures::readings::{ConnectionReading, OutputReading};
use warpsim_net_topology::layout::placement::Node;

use crate::cargo::Carrier;
use crate::host::HostState;
use crate::link_layer::link_end::{Booking, Loan, Stretch};
use crate::reduction::Aggregator;

/// The state of one LP in some kind of fabric: a router or an endpoint. Most methods are those of
/// [`Model`](warpsim_model::Model).
pub trait AnyDevice: Portable + Debug + Serialize + DeserializeOwned + 'static {
    type Model: warpsim_model::Model;
    type Packet: Carrier;

    fn start(node: Node, network: &Network, cx: &mut Context<Self::Model>) -> Self;

    fn handle(
        &mut self,
        event: &Event<Self::Packet>,
        network: &Network,
        cx: &mut Context<Self::Model>,
    ) -> Result<(), Impossible>;

    #[inline(always)]
    fn credits(&mut self, _port: u16) -> Option<&mut Credits> {
        None
    }

    /// See [`FastPaths::fetch_for`](warpsim_model::FastPaths::fetch_for).
    #[inline(always)]
    fn fetch_for(&self, _event: &Event<Self::Packet>) {
        warpsim_model::prefetch_one(self);
    }

    fn anticipate(&self, event: &Event<Self::Packet>, network: &Network);

    fn warm_up(&self);

    /// For a probe, if it is a router.
    fn read_output(&self, output: PortId, now: Time, network: &Network) -> Option<OutputReading>;

    /// For a probe, if it is an endpoint that has connections.
    fn read_connections(&self, _peer: EndpointId, _now: Time, _network: &Network) -> Vec<ConnectionReading> {
        Vec::new()
    }

    fn aggregator(&mut self) -> &mut Option<Box<Aggregator>>;

    /// Books the next free `stretch` of a port's link, for a reduction.
    fn lend_link(
        &mut self,
        port: PortId,
        stretch: Stretch,
        network: &Network,
        cx: &mut Context<Self::Model>,
    ) -> Loan<'_>;

    /// When a port's link will have sent all that it has begun to, or is booked for.
    fn link_free_at(&mut self, port: PortId, network: &Network, cx: &mut Context<Self::Model>) -> Time;

    /// The endpoint that it is, if it is one.
    fn endpoint(&self) -> Option<EndpointId>;

    /// What an endpoint has above its NIC.
    fn host(&mut self) -> Option<&mut HostState>;

    /// Fits its ports to the faults and reductions of another network, and returns how far those that are wired are booked.
    fn refit_ports(&mut self, network: &Network) -> Vec<Booking>;

    /// Exchanges an endpoint's parts in the traffic entries. A router has none.
    fn replace_roles(&mut self, roles: Vec<(EntryId, AnyState)>) -> Vec<(EntryId, AnyState)> {
        self.host().map_or(Vec::new(), |host| std::mem::replace(&mut host.roles, roles.into()).into())
    }
}
