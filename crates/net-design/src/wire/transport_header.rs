//! What a frame says to the NIC at the other end, apart from what a credit router's packet says too.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

/// The fields are a [frame's](super::frame::Frame).
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed)]
pub struct TransportHeader {
    pub(super) source_and_kind: u32,
    pub(super) flags: u8,
    pub(super) time_or_map: u64,
    pub(super) running_total: u32,
    pub(super) entropy: u16,
    pub(super) payload_or_offset: u16,
}

/// Where and when a packet left its source. No two of one source's have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed)]
pub struct Departure {
    pub plane: u8,
    pub time: Time,
}
