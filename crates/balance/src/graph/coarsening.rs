//! Joining the nodes that talk most into *clusters*, which are the nodes of a smaller graph.

use super::{Aim, Graph};

/// A cluster has at most this many nodes, so that each level has some to move that are a little smaller than the last.
const MOST_MEMBERS: usize = 4;
/// A node is not joined along an edge with less than this share of the cost of its strongest. It waits for a later level.
const WEAK: f32 = 0.25;
/// Measurements are rough, so a cluster fits on a host if no more than this share of it is too much.
const SLACK: f64 = 0.08;
/// A level that keeps more than this share of the nodes is not worth having.
const LEAST_SHRINKING: f64 = 0.95;

impl Graph {
    /// A smaller graph, if there is one, and which of its nodes has each of these.
    pub(super) fn coarsen(&self, aim: &Aim) -> Option<(Self, Vec<usize>)> {
        // Each cluster is kept at the place of its first member.
        let (mut firsts, mut members) = (Vec::from_iter(0..self.len()), vec![1; self.len()]);
        let (mut shares, room) = (self.shares.clone(), aim.hosts.iter().copied().fold(0.0, f64::max));
        for (node, neighbour) in self.strong_edges() {
            let cluster = firsts[neighbour];
            if members[node] == 1 && members[cluster] < MOST_MEMBERS {
                let joined = super::added_up([&shares[cluster][..], &shares[node]].concat());
                if aim.fits(&joined, room) {
                    (firsts[node], members[node], shares[cluster]) = (cluster, 0, joined);
                    members[cluster] += 1;
                }
            }
        }
        let kept = Vec::from_iter((0..self.len()).filter(|&node| members[node] > 0));
        if kept.len() as f64 >= LEAST_SHRINKING * self.len() as f64 {
            return None;
        }
        let clusters = Vec::from_iter(firsts.iter().map(|first| kept.partition_point(|other| other < first)));
        let mut edges = vec![Vec::new(); kept.len()];
        for (own, &cluster) in self.edges.iter().zip(&clusters) {
            let outward = own.iter().map(|&(neighbour, cost)| (clusters[neighbour as usize] as u32, cost));
            edges[cluster].extend(outward.filter(|&(other, _)| other as usize != cluster));
        }
        let shares = kept.iter().map(|&first| std::mem::take(&mut shares[first])).collect();
        Some((Self { shares, edges: edges.into_iter().map(super::added_up).collect() }, clusters))
    }

    /// The few strongest edges of each node, each as that node and its neighbour. The strongest of all come first.
    fn strong_edges(&self) -> impl Iterator<Item = (usize, usize)> {
        let mut strong = Vec::new();
        for (node, edges) in self.edges.iter().enumerate() {
            let mut edges = edges.clone();
            edges.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
            let own = edges.iter().take(MOST_MEMBERS).filter(|edge| edge.1 >= WEAK * edges[0].1);
            strong.extend(own.map(|&(neighbour, cost)| (cost, node, neighbour as usize)));
        }
        strong.sort_by(|a, b| b.0.total_cmp(&a.0));
        strong.into_iter().map(|(_, node, neighbour)| (node, neighbour))
    }
}

impl Aim {
    /// Whether a node with these `shares` fits on a host that has `room` for this share of each phase.
    fn fits(&self, shares: &[(u32, f32)], room: f64) -> bool {
        self.load_above(shares, room) <= SLACK * self.load_above(shares, 0.0)
    }

    /// By how much the `shares` exceed a `level`, in all phases together.
    pub(super) fn load_above(&self, shares: &[(u32, f32)], level: f64) -> f64 {
        shares
            .iter()
            .map(|&(phase, share)| self.phases[phase as usize] * (f64::from(share) - level).max(0.0))
            .sum()
    }
}
