//! What selective retransmission and go-back-N both report to a flow.

use warpsim_model::Time;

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
