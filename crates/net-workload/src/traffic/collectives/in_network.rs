//! The steps of a collective that the [switches reduce](crate::reduction).
//!
//! Outside servers there is just one. In servers each rail has a tree, for its share of the vector. The vector then goes in chunks
//! through three stages, which overlap: within each server, through the switches, and within each server again.

use smallvec::SmallVec;
use warpsim_model::Bytes;

use crate::reduction::Portion;
use crate::traffic::collectives::part::Part;

/// A rail's share has so many chunks, unless they would be smaller than this. Each pays the latency of the tree.
const MOST_CHUNKS: u64 = 32;
const SMALLEST_CHUNK: Bytes = Bytes(512 << 10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InNetwork {
    /// What ranks put in, and what they have afterwards.
    pub portions: [Portion; 2],
    pub rails: u32,
    servers: u32,
    chunks: u32,
    /// Of every message.
    pub size: Bytes,
}

impl InNetwork {
    pub fn new(portions: [Portion; 2], vector: Bytes, ranks: u32, rails: u32) -> Self {
        let (share, servers) = (vector.0.div_ceil(rails.into()), ranks / rails);
        let chunks =
            (share / SMALLEST_CHUNK.0).clamp(1, if rails.min(servers) > 1 { MOST_CHUNKS } else { 1 });
        Self { portions, rails, servers, chunks: chunks as u32, size: Bytes(share.div_ceil(chunks).max(1)) }
    }

    pub fn steps(&self) -> u32 {
        self.chunks + 2
    }

    /// Whether its ranks are in several servers, and so need the switches.
    pub fn has_trees(&self) -> bool {
        self.servers > 1
    }

    pub fn part(&self, rank: u32, step: u32) -> Part {
        let has_chunk = |stage| (stage..stage + self.chunks).contains(&step);
        let [spreads_to, gets_from] = self.in_server(rank, self.portions[0], has_chunk(0));
        let [collects_from, gives_to] = self.in_server(rank, self.portions[1], has_chunk(2));
        let uses_switches = has_chunk(1) && self.has_trees();
        let only_copied = collects_from.len() as u32 + u32::from(uses_switches);
        Part {
            other_peers: spreads_to.into_iter().chain(gives_to).collect(),
            receives: gets_from.len() as u32 + only_copied,
            senders: gets_from.into_iter().chain(collects_from).collect(),
            only_copied,
            uses_switches,
            ..Part::default()
        }
    }

    /// While a server's ranks share out a portion among their rails: those that a rank gives a share to, and those that it
    /// gets one from. They collect it the other way round.
    fn in_server(&self, rank: u32, portion: Portion, is_due: bool) -> [SmallVec<[u32; 8]>; 2] {
        let first = rank - rank % self.rails;
        let others = || (1..self.rails).map(|ahead| first + (rank + ahead) % self.rails).collect();
        match portion {
            Portion::Whole if is_due => [others(), others()],
            Portion::AtRoot if is_due && rank == 0 => [others(), SmallVec::new()],
            Portion::AtRoot if is_due && first == 0 => [SmallVec::new(), SmallVec::from_slice(&[0])],
            _ => Default::default(),
        }
    }

    /// How many messages all ranks send within servers, and how many to the switches.
    pub fn messages(&self) -> [f64; 2] {
        let ranks = self.rails * self.servers;
        let senders = self.portions.map(|portion| match portion {
            Portion::Whole => ranks,
            Portion::AtRoot => 1,
            Portion::OwnBlock => 0,
        });
        let within = f64::from(senders[0] + senders[1]) * f64::from(self.rails - 1);
        [within, f64::from(ranks * u32::from(self.has_trees()))].map(|each| each * f64::from(self.chunks))
    }
}
