//! Two binary trees over the same ranks, each of which reduces half of a vector to its root and broadcasts the sum, in chunks.
//! No rank has children in both, so each sends and receives about as much as in a ring, with far fewer steps.
//!
//! The nodes of a tree are numbered from 1, left to right, so a node's height is the number of zeros that its number ends in.
//! Rank r is node r + 1 of the first tree, and node r of the second, in which rank 0 comes last.

use warpsim_model::Bytes;

use crate::traffic::collectives::part::Part;

/// More chunks add steps, and fewer take longer to fill the trees. The two balance if there are √(height × vector / this),
/// where a message's latency is worth about four times this on the wire.
const CHUNK_SCALE: Bytes = Bytes(16 << 10);

pub struct DoubleTree {
    ranks: u32,
    height: u32,
    /// Of each half.
    pub chunks: u32,
}

impl DoubleTree {
    pub fn new(ranks: u32, vector: Bytes) -> Self {
        let height = ranks.ilog2();
        Self { ranks, height, chunks: (vector.0 / CHUNK_SCALE.0 * u64::from(height)).isqrt().max(1) as u32 }
    }

    pub fn in_chunks(ranks: u32, chunks: u32) -> Self {
        Self { ranks, height: ranks.ilog2(), chunks }
    }

    pub fn steps(&self) -> u32 {
        if self.height == 0 { 0 } else { self.chunks + 2 * self.height - 1 }
    }

    pub fn part(&self, rank: u32, step: u32) -> Part {
        let (mut part, p) = (Part::default(), self.ranks);
        // Whether a chunk crosses the link above a node in this step, upwards and downwards.
        let crossings = |node: u32| {
            let firsts = [node.trailing_zeros(), 2 * self.height - 1 - node.trailing_zeros()];
            firsts.map(|first| (first..first + self.chunks).contains(&step))
        };
        for shift in [0, 1] {
            let (node, rank_of) = ((rank + p - shift) % p + 1, |node: u32| (node - 1 + shift) % p);
            if let Some(parent) = self.parent(node) {
                let [up, down] = crossings(node);
                part.other_peers.extend(up.then(|| rank_of(parent)));
                part.senders.extend(down.then(|| rank_of(parent)));
                part.only_copied += u32::from(down);
            }
            for child in self.children(node) {
                let [up, down] = crossings(child);
                part.other_peers.extend(down.then(|| rank_of(child)));
                part.senders.extend(up.then(|| rank_of(child)));
            }
        }
        Part { receives: part.senders.len() as u32, ..part }
    }

    /// Nodes beyond the last are passed over.
    fn parent(&self, node: u32) -> Option<u32> {
        let heights = node.trailing_zeros() + 1..=self.height;
        heights.map(|height| (node >> height | 1) << height).find(|&above| above <= self.ranks)
    }

    fn children(&self, node: u32) -> impl Iterator<Item = u32> {
        let mut distances = (0..node.trailing_zeros()).rev().map(|height| 1 << height);
        let left = distances.clone().next().map(|distance| node - distance);
        left.into_iter().chain(distances.find(|distance| node + distance <= self.ranks).map(|it| node + it))
    }
}
