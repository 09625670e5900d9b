//! What the tables and `warpsim explain` read of a packet, in any kind of fabric.

use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::any_packet::AnyPacket;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_figures::traced::Transmission;
use warpsim_net_topology::packet::{Header, Packet};

/// What a packet carries over a link.
pub struct Cargo {
    /// There is none in an acknowledgement or any other control packet.
    pub data: Option<Transmission>,
    pub is_trimmed: bool,
    pub bytes: u32,
    pub input: PortId,
}

pub trait Carrier: AnyPacket {
    fn cargo(&self, network: &Network) -> Cargo;
}

impl Carrier for Packet {
    #[inline]
    fn cargo(&self, network: &Network) -> Cargo {
        let Header { source, sequence, transmission: sent, .. } = self.header;
        Cargo {
            data: (!self.is_ack()).then_some(Transmission { source, sequence, sent }),
            is_trimmed: false,
            bytes: network.transport.wire_bytes(self.payload()),
            input: self.input,
        }
    }
}

impl Carrier for Frame {
    #[inline]
    fn cargo(&self, network: &Network) -> Cargo {
        let data = Transmission { source: self.source(), sequence: self.sequence, sent: self.sent() };
        Cargo {
            data: self.is_counted().then_some(data),
            is_trimmed: self.kind() == Kind::Trimmed,
            bytes: network.ethernet().wire_bytes(self),
            input: self.input,
        }
    }
}
