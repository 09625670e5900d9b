//! The events that only a fabric with credits has, besides its packets.

use serde::{Deserialize, Serialize};
use warpsim_model::{Credit, Packed, Portable};
use warpsim_net_base::ids::{Channel, EndpointId, PortId};

use crate::wire::any_packet::{AnySignal, SIGNAL_FORM};
use crate::wire::signal::Signal as NicSignal;
use crate::wire::transport_header::{Departure, TransportHeader};

/// The digest tells these from other [events](crate::wire::event::Event) by their numbers.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(u8)]
pub enum Signal {
    /// So many bytes of the buffer at the far end of a port are free again.
    Credit { port: PortId, channel: Channel, bytes: u32 } = 1,
    /// An endpoint's oldest unacknowledged packet may be overdue.
    Timeout = 5,
    /// A transmission of a data packet to this endpoint has been dropped.
    Loss { source: EndpointId, sequence: u32 } = 9,
    /// A source has given up a message to this endpoint, and will not send this packet of it, or any later one.
    Abandonment { source: EndpointId, sequence: u32 } = 17,
    /// A watched transmission of this endpoint's has been dropped, or the answer to it has.
    OwnLoss { destination: EndpointId, sequence: u32 } = 18,
    /// Under wormhole switching, a flit behind a packet's head has come through a router's delay.
    Flit { port: PortId, channel: Channel } = 29,
    /// One for a NIC that has connections.
    Nic(NicSignal) = 40,
    /// What a packet that is on its way to such a NIC has to say.
    Header(Departure, TransportHeader) = 41,
    /// That packet has been dropped.
    HeaderLoss { source: EndpointId, departure: Departure } = 42,
}

impl AnySignal for Signal {
    fn event_kind(&self) -> u8 {
        match self {
            Self::Credit { .. } => 2,
            Self::Timeout => 6,
            Self::Flit { .. } => 24,
            Self::Loss { .. } | Self::Abandonment { .. } | Self::OwnLoss { .. } | Self::HeaderLoss { .. } => {
                10
            }
            Self::Nic(signal) => signal.event_kind(),
            Self::Header(..) => 25,
        }
    }

    fn bytes(&self) -> u32 {
        if let Self::Credit { bytes, .. } = *self { bytes } else { 0 }
    }

    #[inline]
    fn released_port(&self, has_sent: bool) -> Option<PortId> {
        match *self {
            Self::Credit { port, .. } if has_sent => Some(port),
            _ => None,
        }
    }
}

impl warpsim_model::Event for Signal {
    #[inline]
    fn is_maintenance(&self) -> bool {
        matches!(
            self,
            Self::Loss { .. } | Self::Abandonment { .. } | Self::OwnLoss { .. } | Self::HeaderLoss { .. }
        )
    }

    #[inline(always)]
    fn as_credit(&self) -> Option<Credit> {
        match *self {
            Self::Credit { port, channel, bytes } => Credit::new(port.0, channel.0, bytes),
            _ => None,
        }
    }

    #[inline(always)]
    fn from_credit(credit: Credit) -> Option<Self> {
        Some(Self::Credit {
            port: PortId(credit.port()),
            channel: Channel(credit.channel()),
            bytes: credit.amount(),
        })
    }

    #[inline]
    fn pack(&self) -> Option<Packed> {
        let Self::Credit { port: PortId(port), channel: Channel(channel), bytes } = *self else {
            return None;
        };
        let fits = bytes >> 16 == 0 && port >> 10 == 0 && channel >> 6 == 0;
        let all = bytes << 16 | u32::from(channel) << 10 | u32::from(port);
        fits.then(|| Packed::new(SIGNAL_FORM, [all]).on_link())
    }

    #[inline]
    fn unpack(&Packed { fields: [all, ..], .. }: &Packed) -> Option<Self> {
        Some(Self::Credit {
            port: PortId(all as u16 % (1 << 10)),
            channel: Channel((all as u16 >> 10) as u8),
            bytes: all >> 16,
        })
    }
}
