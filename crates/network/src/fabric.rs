//! What a kind of fabric brings to the model: its devices, its packets, and the other events that only it has.
//!
//! There are two: [routers with credits](crate::device), and [Ethernet](crate::ethernet). Each is a model of its own to the
//! engines. Topologies, routing, links, faults, hellos, hosts and traffic are common to them.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use warpsim_model::{Credits, Header, Hops, Impossible, Output, Portable, Time};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use crate::endpoint::HostState;
use crate::event::Event;
use crate::ids::{EndpointId, EntryId, PortId};
use crate::placement::Node;
use crate::port::Booking;
use crate::probe::readings::{ConnectionReading, OutputReading};
use crate::report::Transmission;
use crate::report::totals::Tally;
use crate::state::AnyState;
use crate::{Context, Network, NetworkModel};

/// The state of one LP in some kind of fabric: a router or an endpoint. Most methods are those of
/// [`Model`](warpsim_model::Model).
#[doc(hidden)]
pub trait AnyDevice: Portable + Debug + Serialize + DeserializeOwned + 'static {
    type Packet: AnyPacket;

    fn start(node: Node, network: &Network, cx: &mut Context<Self>) -> Self;

    fn handle(
        &mut self,
        event: &Event<Self::Packet>,
        network: &Network,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible>;

    #[inline(always)]
    fn credits(&mut self, _port: u16) -> Option<&mut Credits> {
        None
    }

    #[inline(always)]
    fn hop(_network: &Network, _hops: impl Hops<NetworkModel<Self>>) {}

    fn anticipate(&self, event: &Event<Self::Packet>, network: &Network);

    fn warm_up(&self);

    fn finish(&self, end: Time, network: &Network, output: &mut Output<Tally>);

    /// For a probe, if it is a router.
    fn read_output(&self, output: PortId, now: Time, network: &Network) -> Option<OutputReading>;

    /// For a probe, if it is an endpoint that has connections.
    fn read_connections(&self, _peer: EndpointId, _now: Time, _network: &Network) -> Vec<ConnectionReading> {
        Vec::new()
    }

    /// The endpoint that it is, if it is one.
    fn endpoint(&self) -> Option<EndpointId>;

    /// What an endpoint has above its NIC.
    fn host(&mut self) -> Option<&mut HostState>;

    /// Fits its ports to the faults of another network, and returns how far those that are wired are booked.
    fn refit_ports(&mut self, network: &Network) -> Vec<Booking>;

    /// Exchanges an endpoint's parts in the traffic entries. A router has none.
    fn replace_roles(&mut self, roles: Vec<(EntryId, AnyState)>) -> Vec<(EntryId, AnyState)> {
        self.host().map_or(Vec::new(), |host| std::mem::replace(&mut host.roles, roles.into()).into())
    }
}

/// What crosses a fabric's links, at the port that it comes to.
pub trait AnyPacket:
    Copy + Debug + Send + Portable + Serialize + DeserializeOwned + IntoBytes + TryFromBytes + Immutable + 'static
{
    type Signal: AnySignal;

    /// What the digest puts before a packet, and before a signal, if anything.
    const TAGS: Option<[u8; 2]> = None;

    /// Its place in [`Event::KINDS`].
    fn event_kind(&self) -> u8;

    /// Its [form](warpsim_model::Packed::form) between hosts, which is below [`SIGNAL_FORM`](crate::event::SIGNAL_FORM).
    fn form(&self) -> u8;

    /// See [`warpsim_model::Event::as_packet`].
    fn to_header(&self) -> Option<(u16, Header)>;

    /// Its inverse.
    fn from_header(port: u16, header: &Header) -> Option<Self>;

    /// Its source and its destination.
    fn ends(&self) -> [EndpointId; 2];

    fn cargo(&self, network: &Network) -> Cargo;
}

/// What a packet carries over a link.
pub struct Cargo {
    /// There is none in an acknowledgement or any other control packet.
    pub data: Option<Transmission>,
    pub is_trimmed: bool,
    pub bytes: u32,
    pub input: PortId,
}

/// An event that is no packet, and that only one kind of fabric has.
pub trait AnySignal: warpsim_model::Event {
    /// Its place in [`Event::KINDS`].
    fn event_kind(&self) -> u8;

    /// What the table of events gives as its size.
    fn bytes(&self) -> u32 {
        0
    }

    /// The port that it has freed from back-pressure, given whether its handler `has_sent` a packet.
    fn released_port(&self, has_sent: bool) -> Option<PortId>;
}
