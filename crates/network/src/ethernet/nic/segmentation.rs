//! The packets that a message is cut into.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable};

use crate::endpoint::transport::Transport;

/// Packets are numbered from 0 here, and their sizes are on the wire.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Segmentation {
    pub packets: u32,
    full: u16,
    last: u16,
}

impl Segmentation {
    pub fn new(size: Bytes, transport: &Transport) -> Self {
        let packets = transport.packets(size);
        let last = (size.0 - (packets - 1) * u64::from(transport.mtu)) as u32;
        let [full, last] = [transport.mtu, last].map(|payload| transport.wire_bytes(payload) as u16);
        Self { packets: packets as u32, full, last }
    }

    #[inline(always)]
    pub fn bytes(self, packet: u32) -> u32 {
        if packet + 1 == self.packets { self.last } else { self.full }.into()
    }

    /// The size of all the packets before one.
    #[inline(always)]
    pub fn bytes_before(self, packet: u32) -> u64 {
        let short_by = if packet == self.packets { self.full - self.last } else { 0 };
        u64::from(packet) * u64::from(self.full) - u64::from(short_by)
    }
}
