//! In-band telemetry: each switch adds a [record] to a data packet, and the acknowledgement brings them all back.
//!
//! The records take their bytes on the wire, but no room in a [`Frame`](super::frame::Frame). Each goes straight to the
//! sender, which [holds](held) it unread until that acknowledgement comes. `journal/hpcc.md` has the reasons.

pub mod held;
pub mod record;
