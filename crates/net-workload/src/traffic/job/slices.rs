//! Cutting a step's messages into slices, which go to its peers in turn.
//!
//! A NIC sends one message after another. Where several ranks send to one in a step, whole messages would meet at its
//! link and fill the switch's buffers, while their senders' other peers wait. Slices share each link evenly.
//! That is the NIC's work, so it costs the host nothing, and what takes no NIC is not cut.

use warpsim_model::{Bandwidth, Bytes, Time};

/// A few of these fit in a switch's buffer, and smaller ones would only add messages.
pub const SMALLEST: Bytes = Bytes(8 << 10);

#[derive(Clone, Copy)]
pub struct Slices {
    size: Bytes,
    /// Connections take turns whatever the order of the slices, so a rank that ran ahead would take bandwidth from the chunks
    /// that are waited for. Each step then lasts as long as the busiest rank's NIC needs.
    are_paced: bool,
}

impl Slices {
    /// They are whole packets.
    pub fn new(mtu: Bytes, has_connections: bool) -> Self {
        Self { size: Bytes(SMALLEST.0.next_multiple_of(mtu.0)), are_paced: has_connections }
    }

    pub fn count(self, message: Bytes) -> u32 {
        (message.0 / self.size.0).clamp(1, (u32::MAX / 4).into()) as u32
    }

    /// How long a step lasts at least among so many ranks, if its messages have this `size` and their links this `bandwidth`.
    pub fn pace(self, [ranks, per_server]: [u32; 2], size: Bytes, bandwidth: Bandwidth) -> Time {
        let is_paced = self.are_paced && self.count(size) > 1 && per_server == 1;
        if is_paced { bandwidth.time_for(size * u64::from(2 * (ranks - 1).min(2))) } else { Time::ZERO }
    }

    /// The bytes of a message in its first so many slices. The last takes what is left over.
    pub fn bytes_in(self, slices: u32, message: Bytes) -> Bytes {
        if slices < self.count(message) { self.size * slices.into() } else { message }
    }
}
