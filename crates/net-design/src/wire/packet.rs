//! What the engines need to know of a packet in a fabric with credits.

use warpsim_net_base::ids::EndpointId;
use warpsim_net_topology::packet::{Leg, Packet};

use super::credit_signal::Signal;
use crate::wire::any_packet::AnyPacket;

impl AnyPacket for Packet {
    type Signal = Signal;

    #[inline(always)]
    fn event_kind(&self) -> u8 {
        self.is_ack().into()
    }

    /// Data or not, and direct or not, since in each of those some numbers never vary.
    #[inline]
    fn form(&self) -> u8 {
        u8::from(self.is_ack()) | u8::from(self.leg != Leg::Direct) << 1
    }

    #[inline(always)]
    fn to_header(&self) -> Option<(u16, warpsim_model::Header)> {
        Some((self.input.0, self.words()))
    }

    #[inline(always)]
    fn from_header(port: u16, words: &warpsim_model::Header) -> Option<Self> {
        Self::from_words(port, words)
    }

    fn ends(&self) -> [EndpointId; 2] {
        [self.source, self.destination]
    }
}
