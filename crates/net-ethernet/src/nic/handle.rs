//! How timers and queues name a connection.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

/// A connection's place in its table. A timer or a queue may hold one for longer than the connection is there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Handle {
    /// How many the table had taken in before it.
    pub serial: u32,
    pub slot: u32,
}
