//! What one rank does in one step of an exchange.

use smallvec::SmallVec;
use warpsim_model::Bytes;

#[derive(Clone, Debug, Default)]
pub struct Part {
    /// It sends to `sends` ranks, from this one on and wrapping round.
    pub first_peer: u32,
    pub sends: u32,
    /// It sends to these too.
    pub other_peers: SmallVec<[u32; 4]>,
    /// It sends to each other rank of its server, which has so many, a message of a size of its own.
    pub to_server: Option<(u32, Bytes)>,
    pub receives: u32,
    /// Who sends those, where they come in [slices](crate::traffic::job::slices).
    pub senders: SmallVec<[u32; 4]>,
    /// Of those, the ones that it does not reduce, even if the phase does.
    pub only_copied: u32,
    /// Whether it also sends to the switches, whose result is one of those that it receives.
    pub uses_switches: bool,
}

impl Part {
    pub fn new(first_peer: u32, sends: u32, receives: u32) -> Self {
        Self { first_peer, sends, receives, ..Self::default() }
    }
}
