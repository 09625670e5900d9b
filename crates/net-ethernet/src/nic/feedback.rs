//! What selective retransmission and go-back-N both report to a flow.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

/// How far a connection has got.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Progress {
    /// In packet numbers: the first that is not acknowledged, the one to send next, and the first that has never been sent.
    pub unacknowledged: u32,
    pub next: u32,
    pub unsent: u32,
    /// The bytes that have been sent and are not to be sent again, and those that are known to have arrived.
    pub sent_bytes: u64,
    pub arrived_bytes: u64,
}

impl Progress {
    /// A packet that is given up too early can count both as lost and as arrived, until it is sent again or acknowledged.
    #[inline(always)]
    pub fn in_flight(&self) -> u64 {
        self.sent_bytes.saturating_sub(self.arrived_bytes)
    }
}

/// What a sender has learnt from an acknowledgement, or from a negative one.
#[derive(Clone, Copy, Default)]
pub struct Feedback {
    /// So many more bytes have arrived; or in a negative acknowledgement, must be sent again.
    pub bytes: u64,
    pub round_trip: Option<Time>,
}

/// What a timer has found overdue.
#[derive(Clone, Copy, Default)]
pub struct Overdue {
    pub bytes: u64,
    /// The most timeouts that any of those packets has had.
    pub timeouts: u16,
}
