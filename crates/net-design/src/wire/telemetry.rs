//! What one switch adds to one packet.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::link::{LinkKind, Links};

use crate::congestion::Telemetry;

/// A [`Telemetry`], in the room that an event has.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed)]
pub struct Record {
    /// Of the packet.
    destination: [u8; 3],
    sequence: u32,
    kind: LinkKind,
    link: u16,
    time: Time,
    bytes_sent: u32,
    queue: u32,
}

impl Record {
    pub fn new((destination, sequence): (EndpointId, u32), kind: LinkKind, reading: Telemetry) -> Self {
        let ([destination @ .., _], Telemetry { link, time, bytes_sent, queue, .. }) =
            (destination.0.to_le_bytes(), reading);
        Self { destination, sequence, kind, link, time, bytes_sent, queue }
    }

    /// The destination and the sequence number of its packet.
    pub fn packet(self) -> (EndpointId, u32) {
        let [low, middle, high] = self.destination;
        (EndpointId(u32::from_le_bytes([low, middle, high, 0])), self.sequence)
    }

    pub fn reading(self, links: &Links) -> Telemetry {
        let Self { kind, link, time, bytes_sent, queue, .. } = self;
        Telemetry { link, bandwidth: links[kind].bandwidth, time, bytes_sent, queue }
    }
}
