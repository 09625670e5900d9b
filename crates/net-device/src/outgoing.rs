//! A message that is being sent, and the pieces that it is cut into.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Random};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::transport::Transport;
use warpsim_net_design::wire::event::Manifest;

/// A packet's worth of a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Piece {
    pub destination: EndpointId,
    pub sequence: u32,
    pub payload: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
#[repr(C, packed(4))]
pub struct Outgoing {
    pub manifest: Manifest,
    pub destination: EndpointId,
    pub packets_sent: u32,
    /// The endpoint's random numbers, from which a backlog can generate the messages that follow: as they
    /// were before an open-loop source drew this message, or after any other did.
    pub random: Random,
}

impl Outgoing {
    #[inline]
    pub fn unsent(&self, transport: &Transport) -> u64 {
        self.manifest.size.0 - u64::from(self.packets_sent) * u64::from(transport.mtu)
    }

    #[inline]
    pub fn next_piece(&self, transport: &Transport) -> Piece {
        let payload = self.unsent(transport).min(transport.mtu.into()) as u32;
        Piece { destination: self.destination, sequence: self.manifest.first + self.packets_sent, payload }
    }
}
