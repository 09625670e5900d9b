//! The events of Ethernet switches and of NICs with connections, besides their packets.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_base::ids::{EndpointId, PortId};

use super::telemetry::Record;
use crate::wire::any_packet::AnySignal;

/// Why a packet will not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub enum Loss {
    /// A queue was full.
    Congestion,
    /// A link corrupted it or was down, or there was no path.
    Failure,
}

/// An event that is not a packet.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Signal {
    /// The neighbour on a port wants no more data of a class.
    Pause { port: PortId, class: u8 },
    /// It has room again.
    Resume { port: PortId, class: u8 },
    /// A [watched](Flag::Watched) packet is lost, or the answer to it.
    Lost { destination: EndpointId, sequence: u32, cause: Loss },
    /// A sender has given up the part of a message that has this `first` packet; or if messages are recorded, it may have seen that
    /// acknowledged. Like a manifest, this and the next two take no bandwidth.
    Close { source: EndpointId, first: u32, is_acknowledged: bool },
    /// The part that has this `first` packet goes on a connection which its receiver may have forgotten. That got busy with the
    /// packet `since`, and has carried so many `bytes`.
    Sequel { source: EndpointId, first: u32, since: u32, bytes: u32 },
    /// The connection that got busy with this `first` packet has ended, and needs no more grants.
    EndOfGrants { source: EndpointId, first: u32 },
    /// What a switch has added to one of this endpoint's packets.
    Telemetry(Record),
}

impl warpsim_model::Event for Signal {}

impl AnySignal for Signal {
    fn event_kind(&self) -> u8 {
        match self {
            Self::Sequel { .. } => 4,
            Self::Lost { .. } => 10,
            Self::Pause { .. } => 15,
            Self::Resume { .. } => 16,
            Self::Close { .. } | Self::EndOfGrants { .. } => 17,
            Self::Telemetry(_) => 25,
        }
    }

    #[inline]
    fn released_port(&self, _: bool) -> Option<PortId> {
        if let Self::Resume { port, .. } = *self { Some(port) } else { None }
    }
}
