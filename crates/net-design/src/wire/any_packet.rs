//! The parts of an [event](crate::wire::event::Event) that each kind of fabric has its own of.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use warpsim_model::{Header, Portable};
use warpsim_net_base::ids::{EndpointId, PortId};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

/// The [form](warpsim_model::Packed::form) of a packed signal. Those below are packets.
pub const SIGNAL_FORM: u8 = 4;

/// What crosses a fabric's links, at the port that it comes to.
pub trait AnyPacket:
    Copy + Debug + Send + Portable + Serialize + DeserializeOwned + IntoBytes + TryFromBytes + Immutable + 'static
{
    type Signal: AnySignal;

    /// Its place in [`Event::KINDS`](crate::wire::event::Event::KINDS).
    fn event_kind(&self) -> u8;

    /// Its [form](warpsim_model::Packed::form) between hosts, which is below [`SIGNAL_FORM`].
    fn form(&self) -> u8;

    /// See [`warpsim_model::Event::as_packet`].
    fn to_header(&self) -> Option<(u16, Header)>;

    /// Its inverse.
    fn from_header(port: u16, header: &Header) -> Option<Self>;

    /// Its source and its destination.
    fn ends(&self) -> [EndpointId; 2];
}

/// An event that is no packet, and that only one kind of fabric has.
pub trait AnySignal: warpsim_model::Event {
    /// Its place in [`Event::KINDS`](crate::wire::event::Event::KINDS).
    fn event_kind(&self) -> u8;

    /// What the table of events gives as its size.
    fn bytes(&self) -> u32 {
        0
    }

    /// The port that it has freed from back-pressure, given whether its handler `has_sent` a packet.
    fn released_port(&self, has_sent: bool) -> Option<PortId>;
}
