//! What the two ways of recovering from loss tell a flow.

use warpsim_model::Time;

/// What an answer has told a sender.
#[derive(Clone, Copy, Default)]
pub struct News {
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
