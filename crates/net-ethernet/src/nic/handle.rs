//! How timers and queues name a connection.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_base::ids::EndpointId;

/// A connection's place in its table. A timer or a queue may hold one for longer than the connection is there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Handle {
    /// How many the table had taken in before it.
    pub serial: u32,
    pub slot: u32,
}

impl Handle {
    /// No table has a slot with this bit, and no endpoint's number has it.
    const SEED: u32 = 1 << 31;

    /// That of a [seed](super::table), which has no slot yet.
    #[inline(always)]
    pub fn of_seed(serial: u32, peer: EndpointId) -> Self {
        Self { serial, slot: Self::SEED | peer.0 }
    }

    /// Its peer, if it is one of those.
    #[inline(always)]
    pub fn peer_of_seed(self) -> Option<EndpointId> {
        self.slot.checked_sub(Self::SEED).map(EndpointId)
    }
}
