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
    /// Who sends those: so many ranks from this one on, and the `senders`. Trees on rails name none.
    pub run_of_senders: (u32, u32),
    pub senders: SmallVec<[u32; 4]>,
    /// Of those, the ones that it does not reduce, even if the phase does.
    pub only_copied: u32,
    /// Whether it also sends to the switches, whose result is one of those that it receives.
    pub uses_switches: bool,
}

impl Part {
    /// Each is the first of a run of ranks, and its length.
    pub fn new((first_peer, sends): (u32, u32), run_of_senders: (u32, u32)) -> Self {
        Self { first_peer, sends, receives: run_of_senders.1, run_of_senders, ..Self::default() }
    }
}
