//! What a table asks of a connection.

use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::part::Lane;

pub trait Listed {
    fn key(&self) -> Key;

    /// The sequence numbers with which its parts begin, in order.
    fn firsts(&self) -> impl Iterator<Item = u32>;

    #[inline(always)]
    fn peer(&self) -> EndpointId {
        self.key().peer
    }

    #[inline(always)]
    fn first(&self) -> u32 {
        self.key().first
    }
}

/// What a connection is found by, or a part that needs one.
#[derive(Clone, Copy)]
pub struct Key {
    pub peer: EndpointId,
    /// Unless it ends with its one message.
    pub lane: Option<Lane>,
    /// The sequence number of its first packet.
    pub first: u32,
}
