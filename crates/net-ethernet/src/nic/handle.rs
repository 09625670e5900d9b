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
    /// No table has a slot with this bit.
    const SEED: u32 = 1 << 31;

    /// That of a [seed](super::table) at some `place` among the seeds. It has no slot yet.
    #[inline(always)]
    pub fn of_seed(peer: EndpointId, place: u32) -> Self {
        Self { serial: peer.0, slot: Self::SEED | place }
    }

    /// Its peer and its place, if it is one of those.
    #[inline(always)]
    pub fn seed(self) -> Option<(EndpointId, u32)> {
        self.slot.checked_sub(Self::SEED).map(|place| (EndpointId(self.serial), place))
    }
}
