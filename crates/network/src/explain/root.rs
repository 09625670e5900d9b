//! What can be to blame for a wait or a loss.

use warpsim_model::{LpId, Time};
use warpsim_net_base::ids::PortId;

use warpsim_net_design::Network;

/// One direction of a link, by the LP and the port that send on it.
pub type LinkId = (LpId, PortId);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reason {
    /// More wanted the link than it could carry.
    Congested,
    /// The buffer at its far end is too small for a credit's round trip.
    ShortOfCredit,
    Down,
    Corrupting,
    /// The router at its far end had no way on.
    NoPath,
}

impl Reason {
    /// Why a link itself has lost a packet.
    pub fn of_loss(far_end: (LpId, PortId), time: Time, network: &Network) -> Self {
        if network.is_out(far_end, time) { Self::Down } else { Self::Corrupting }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Root {
    pub link: LinkId,
    pub reason: Reason,
}
