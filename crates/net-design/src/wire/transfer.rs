//! What the events of a server's scale-up switch carry.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};

/// A message on its way through the switch.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Transfer {
    pub source: EndpointId,
    /// It is in another server if the message is to be forwarded.
    pub destination: EndpointId,
    pub size: Bytes,
    pub created: Time,
    pub entry: EntryId,
    pub tag: u32,
}

/// The messages that one port has for another, or from it, in one class. They keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub struct Flow {
    pub class: u8,
    pub peer: EndpointId,
}

/// One direction of a port.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Side {
    Sending,
    Receiving,
}
