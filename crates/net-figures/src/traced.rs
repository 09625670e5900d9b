//! What handlers observe only for `warpsim explain`, since their events do not show it. It counts for nothing in the results.

use warpsim_model::{LpId, Portable, Time};
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_design::wire::reduction::PieceId;

/// One sending of a data packet. A retry is another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Portable)]
pub struct Transmission {
    pub source: EndpointId,
    pub sequence: u32,
    pub sent: Time,
}

#[derive(Clone, Copy, Debug, Portable)]
pub struct SentFlit {
    /// There is none for an acknowledgement.
    pub packet: Option<Transmission>,
    /// When its first bit and its last bit leave.
    pub times: [Time; 2],
    pub far_end: (LpId, PortId),
    /// The bytes of its packet that are ahead of it.
    pub offset: u32,
    pub channel: Channel,
    pub is_tail: bool,
    pub is_lost: bool,
}

impl SentFlit {
    pub fn is_head(&self) -> bool {
        self.offset == 0
    }
}

/// A reduction's packet, in one turn on a link.
#[derive(Clone, Copy, Debug, Portable)]
pub struct SentPiece {
    pub id: PieceId,
    pub bytes: u32,
    /// Those of them that go in this turn, and whether they are the last.
    pub stretch: u32,
    pub is_whole: bool,
    pub far_end: (LpId, PortId),
    pub start: Time,
    pub gets_across: bool,
}
