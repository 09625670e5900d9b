//! An allreduce in chunks that follow each other through three stages: each server's ranks reduce the vector and keep a share
//! each, a [double tree](crate::traffic::collectives::double_tree) on each rail reduces that share, and the servers' ranks collect the sums.
//!
//! Within a server each rank has a message for every other. Together those load the ports as a chain for each NIC would, or
//! as a switch that reduces does.

use warpsim_model::Bytes;

use crate::traffic::collectives::double_tree::DoubleTree;
use crate::traffic::collectives::part::Part;

/// More chunks add steps, and fewer take longer to fill the stages. The two balance at √(stages × share / this).
const CHUNK_SCALE: Bytes = Bytes(128 << 10);
const MOST_CHUNKS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RailTrees {
    rails: u32,
    servers: u32,
    chunks: u32,
    /// Of a message along a tree, and of one within a server for one stage.
    pub size: Bytes,
    size_in_server: Bytes,
}

impl RailTrees {
    pub fn new(vector: Bytes, ranks: u32, rails: u32, switch_reduces: bool) -> Self {
        let (share, servers) = (vector.0.div_ceil(rails.into()), ranks / rails);
        let chunks = match servers {
            1 => 1,
            _ => (share / CHUNK_SCALE.0 * u64::from(2 * servers.ilog2() + 1)).isqrt().clamp(1, MOST_CHUNKS),
        };
        let (chunk, mates) = (share.div_ceil(chunks).max(1), u64::from(rails - 1).max(1));
        // Over both stages a port sends a switch that reduces the whole vector and one share, and gets as much back.
        let in_server = if switch_reduces { chunk.div_ceil(2) + chunk / mates } else { chunk };
        Self {
            rails,
            servers,
            chunks: chunks as u32,
            size: Bytes(chunk.div_ceil(2)),
            size_in_server: Bytes(in_server),
        }
    }

    fn trees(&self) -> DoubleTree {
        DoubleTree::in_chunks(self.servers, self.chunks)
    }

    /// How many steps after a chunk's first it takes its last. In one server the stages overlap wholly.
    fn depth(&self) -> u32 {
        if self.servers > 1 { 2 * self.servers.ilog2() + 1 } else { 0 }
    }

    pub fn steps(&self) -> u32 {
        self.chunks + self.depth()
    }

    /// How many of the two stages in a server have a chunk in a step.
    fn stages_in_server(&self, step: u32) -> u32 {
        u32::from(step < self.chunks) + u32::from(step >= self.depth())
    }

    pub fn part(&self, rank: u32, step: u32) -> Part {
        let (server, rail, trees) = (rank / self.rails, rank % self.rails, self.trees());
        let on_rail = step.checked_sub(1).filter(|&step| step < trees.steps());
        let mut part = on_rail.map_or_else(Part::default, |step| trees.part(server, step));
        part.other_peers.iter_mut().for_each(|server| *server = *server * self.rails + rail);
        part.senders.clear();
        let stages = self.stages_in_server(step);
        if stages > 0 {
            part.to_server = Some((self.rails, self.size_in_server * stages.into()));
            part.receives += self.rails - 1;
            part.only_copied += if step < self.chunks { 0 } else { self.rails - 1 };
        }
        part
    }

    /// How many messages of which size all ranks send, and whether they stay within servers.
    pub fn messages(&self) -> impl Iterator<Item = (f64, Bytes, bool)> + use<> {
        let pairs = f64::from(self.servers * self.rails) * f64::from(self.rails - 1);
        let in_server = |stages: u32| {
            let steps = (0..self.steps()).filter(|&step| self.stages_in_server(step) == stages).count();
            (pairs * steps as f64, self.size_in_server * stages.into(), true)
        };
        let on_rails = 4.0 * f64::from(self.chunks) * f64::from((self.servers - 1) * self.rails);
        [in_server(1), in_server(2), (on_rails, self.size, false)].into_iter().filter(|it| it.0 > 0.0)
    }
}
