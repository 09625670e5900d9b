//! A trace as it is run: every rank's tasks, and which of them wait for which.

use std::ops::Range;

use crate::traffic::job::program::Task;

/// Nodes are numbered rank by rank, and within a rank in the order of its file.
#[derive(Default)]
pub struct Graph {
    pub nodes: Vec<Vertex>,
    /// By rank.
    pub ranks: Vec<Range<u32>>,
    /// The ranks of every group, one group after another. A task's group begins at a position in this.
    pub members: Vec<u32>,
    /// The nodes that wait for each node, one node's after another's.
    pub waiters: Vec<u32>,
}

pub struct Vertex {
    pub task: Task,
    /// How many of its rank's nodes it waits for.
    pub inputs: u32,
    /// Where its waiters end, and the next node's begin.
    pub waiters_end: u32,
}

impl Graph {
    pub fn waiters_of(&self, node: u32) -> &[u32] {
        let end = |node: u32| self.nodes[node as usize].waiters_end as usize;
        &self.waiters[node.checked_sub(1).map_or(0, end)..end(node)]
    }

    pub fn rank_of(&self, node: u32) -> u32 {
        self.ranks.partition_point(|nodes| nodes.end <= node) as u32
    }
}
