//! The events of Ethernet switches and of NICs with connections, besides their packets.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::telemetry::record::Record;
use crate::fabric::AnySignal;
use crate::ids::{EndpointId, PortId};

/// A connection's place in its NIC's table. A timer or a queue may hold one for longer than the connection is there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub struct Handle {
    pub slot: u32,
    /// How many the table had taken in before it.
    pub serial: u32,
}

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
    /// A connection's oldest unanswered packet may be overdue.
    Timeout(Handle),
    /// A connection's congestion control lets its next packet go.
    Pace(Handle),
    /// A [watched](Flag::Watched) packet is lost, or the answer to it.
    Lost { destination: EndpointId, sequence: u32, cause: Loss },
    /// One of a receiver's pacers may give its next grant.
    NextGrant { pacer: u16 },
    /// What a receiver has not acknowledged on a connection may have waited long enough.
    AckDue(Handle),
    /// A sender has forgotten the part of a message that has this `first` packet, so its receiver can. It takes no
    /// bandwidth, like the manifest that opened it.
    Close { source: EndpointId, first: u32, is_acknowledged: bool },
    /// What a switch has added to one of this endpoint's packets.
    Telemetry(Record),
    /// A receiver stops granting to a connection that has closed, and that began with this `first` packet.
    EndOfGrants { source: EndpointId, first: u32 },
}

impl warpsim_model::Event for Signal {}

impl AnySignal for Signal {
    fn event_kind(&self) -> u8 {
        match self {
            Self::Pace { .. } | Self::NextGrant { .. } | Self::AckDue { .. } | Self::EndOfGrants { .. } => 3,
            Self::Timeout { .. } => 6,
            Self::Lost { .. } => 10,
            Self::Pause { .. } => 15,
            Self::Resume { .. } => 16,
            Self::Close { .. } => 17,
            Self::Telemetry(_) => 25,
        }
    }

    #[inline]
    fn released_port(&self, _: bool) -> Option<PortId> {
        if let Self::Resume { port, .. } = *self { Some(port) } else { None }
    }
}
