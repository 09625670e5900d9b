//! Cutting a step's messages into slices, which go to its peers in turn.
//!
//! A NIC sends one message after another. Where several ranks send to one in a step, whole messages would meet at its
//! link and fill the switch's buffers, while their senders' other peers wait. Slices share each link evenly.

use warpsim_model::Bytes;

use crate::traffic::blueprint::Blueprint;

/// A few of these fit in a switch's buffer, and smaller ones would only add messages.
pub const SMALLEST: Bytes = Bytes(8 << 10);

/// The size of a slice.
#[derive(Clone, Copy)]
pub struct Slices(Bytes);

impl Slices {
    pub const WHOLE: Self = Self(Bytes(u64::MAX));

    /// They are whole packets, each at least twice as long on the wire as the host takes to send a message.
    pub fn new(entry: &Blueprint) -> Self {
        let packets = 2.0 * entry.host_costs().message_overhead.0 as f64 / entry.cost(entry.mtu()).wire_time;
        let packets = (packets.ceil() as u64).max(SMALLEST.0.div_ceil(entry.mtu().0));
        Self(Bytes(entry.mtu().0.saturating_mul(packets)))
    }

    pub fn count(self, message: Bytes) -> u32 {
        (message.0 / self.0.0).clamp(1, (u32::MAX / 4).into()) as u32
    }

    /// The bytes of a message in its first so many slices. The last takes what is left over.
    pub fn bytes_in(self, slices: u32, message: Bytes) -> Bytes {
        if slices < self.count(message) { self.0 * slices.into() } else { message }
    }
}
