//! Which host has each node of a graph, and moving nodes to where they cost less.
//!
//! What matters of a phase is its busiest host. But moving one node seldom changes that, so every host that is over
//! its share is charged, by the square of the excess.

use super::{Aim, Graph};

/// The charges for a host's load, as a multiple of its fair share: for the square of its excess, and of all of it.
/// The second only breaks ties.
const OVERLOAD: f64 = 20.0;
const FULLNESS: f64 = 0.01;
/// How many times each node of a level is considered for a move, at most.
const PASSES: usize = 4;
/// How many hosts it is tried on each time.
const TRIED: usize = 16;

pub(super) struct Assignment<'a> {
    aim: &'a Aim,
    /// By node.
    pub hosts: Vec<usize>,
    /// Each host's share of each phase.
    shares: Vec<Vec<f64>>,
}

impl<'a> Assignment<'a> {
    /// Gives each node to the host where it costs least, so that the lightest are left to even the hosts out.
    pub fn heaviest_first(graph: &Graph, aim: &'a Aim) -> Self {
        let nowhere = aim.hosts.len();
        let mut assignment = Self {
            aim,
            hosts: vec![nowhere; graph.len()],
            shares: vec![vec![0.0; aim.phases.len()]; nowhere],
        };
        let mut order =
            Vec::from_iter(graph.shares.iter().map(|shares| aim.load_above(shares, 0.0)).zip(0..));
        order.sort_by(|a, b| b.0.total_cmp(&a.0));
        order.into_iter().for_each(|(_, node)| assignment.place(graph, node, 0..nowhere));
        assignment
    }

    /// Moves nodes while that lowers the cost.
    pub fn refine(&mut self, graph: &Graph) {
        let count = self.aim.hosts.len();
        for pass in 0..PASSES {
            let before = self.hosts.clone();
            for (node, &own) in before.iter().enumerate() {
                self.add(graph, node, -1.0);
                // With many hosts, each node tries only some besides its own, and others in each pass.
                let others = (0..count.min(TRIED)).map(|other| (other + (node + pass) * TRIED) % count);
                self.place(graph, node, [own].into_iter().chain(others));
            }
            if self.hosts == before {
                break;
            }
        }
    }

    /// Adds a node to the cheapest of these hosts, or to the first of those that are equally cheap.
    fn place(&mut self, graph: &Graph, node: usize, hosts: impl Iterator<Item = usize>) {
        let mut pulls = vec![0.0; self.aim.hosts.len() + 1];
        for &(neighbour, cost) in &graph.edges[node] {
            pulls[self.hosts[neighbour as usize]] += f64::from(cost);
        }
        let costs = hosts.map(|host| (self.cost_of_adding(&graph.shares[node], host) - pulls[host], host));
        (_, self.hosts[node]) = costs.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a host");
        self.add(graph, node, 1.0);
    }

    fn add(&mut self, graph: &Graph, node: usize, times: f64) {
        for &(phase, share) in &graph.shares[node] {
            self.shares[self.hosts[node]][phase as usize] += times * f64::from(share);
        }
    }

    fn cost_of_adding(&self, shares: &[(u32, f32)], host: usize) -> f64 {
        let (fair, own) = (self.aim.hosts[host], &self.shares[host]);
        let charge = |share: f64| FULLNESS * share * share + OVERLOAD * (share - fair).max(0.0).powi(2);
        let added = |&(phase, share): &(u32, f32)| {
            let before = own[phase as usize];
            self.aim.phases[phase as usize] * (charge(before + f64::from(share)) - charge(before))
        };
        shares.iter().map(added).sum::<f64>() / fair
    }
}
