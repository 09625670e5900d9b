//! Choosing a group's tree, in any topology.
//!
//! Each rank's switch joins the tree at the nearest place on a shortest path to the first rank's, by the links that the fewest
//! other trees use. The root is then the tree's centre.

use std::collections::BTreeMap;

use foldhash::HashMap;

use crate::ids::{PortId, RouterId};
use crate::topology::{Topology, Trip};

/// A switch's place in a tree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Branch {
    pub parent: Option<PortId>,
    /// Ranks and switches.
    pub children: u32,
    /// How many links from the root it is.
    pub depth: u32,
}

/// A tree with no root: each switch's ports in it, and where they lead.
type Neighbours = HashMap<RouterId, Vec<(PortId, RouterId)>>;

/// Some links in a row, each by the port that sends on it.
type Path = Vec<(RouterId, PortId)>;

pub struct Planner<'a> {
    topology: &'a dyn Topology,
    /// How many trees use each port.
    uses: HashMap<(RouterId, PortId), u32>,
}

impl<'a> Planner<'a> {
    pub fn new(topology: &'a dyn Topology) -> Self {
        Self { topology, uses: HashMap::default() }
    }

    /// The tree for ranks at these switches. It fails with a rank that has no path to the first.
    pub fn plan(&mut self, homes: &[RouterId]) -> Result<HashMap<RouterId, Branch>, usize> {
        let mut tree = Neighbours::from_iter([(homes[0], Vec::new())]);
        for (rank, &home) in homes.iter().enumerate() {
            for (router, port) in
                self.way_into(&tree, Trip { at: home, to: homes[0], salt: 0 }).ok_or(rank)?
            {
                let wire = self.topology.wire(router, port).ok_or(rank)?;
                for (from, port, to) in [(router, port, wire.router), (wire.router, wire.port, router)] {
                    tree.entry(from).or_default().push((port, to));
                    *self.uses.entry((from, port)).or_default() += 1;
                }
            }
        }
        let mut branches = HashMap::from_iter(hang(&tree, centre(&tree, homes[0])));
        homes.iter().for_each(|home| _ = branches.entry(*home).and_modify(|branch| branch.children += 1));
        Ok(branches)
    }

    fn way_into(&self, tree: &Neighbours, trip: Trip) -> Option<Path> {
        // For each switch that is so many links on: the least use of a way there, and that way's last link.
        let mut levels = vec![BTreeMap::from([(trip.at, (0, None))])];
        loop {
            let level = levels.last().filter(|level| !level.is_empty())?;
            let joins = level.iter().filter(|(router, _)| tree.contains_key(router));
            if let Some((&(mut at), _)) = joins.min_by_key(|(_, way)| way.0) {
                let back = |level: &BTreeMap<_, (u32, Option<(RouterId, PortId)>)>| {
                    level[&at].1.inspect(|link| at = link.0)
                };
                return Some(levels.iter().rev().map_while(back).collect());
            }
            let mut next = BTreeMap::new();
            for (&at, &(uses, _)) in level {
                for port in self.topology.next_hops(Trip { at, ..trip }).iter() {
                    let way = (uses + self.uses.get(&(at, port)).unwrap_or(&0), Some((at, port)));
                    let best = next.entry(self.topology.wire(at, port)?.router).or_insert(way);
                    *best = way.min(*best);
                }
            }
            levels.push(next);
        }
    }
}

/// The middle of a longest path. One of its ends is the furthest switch from any.
fn centre(tree: &Neighbours, any: RouterId) -> RouterId {
    let furthest = |order: &[(RouterId, Branch)]| order[order.len() - 1];
    let from_end = hang(tree, furthest(&hang(tree, any)).0);
    let (other_end, Branch { depth: length, .. }) = furthest(&from_end);
    let from_other_end = HashMap::from_iter(hang(tree, other_end));
    let reach = |(router, branch): &(RouterId, Branch)| branch.depth.max(from_other_end[router].depth);
    from_end.iter().find(|it| reach(it) == length.div_ceil(2)).map_or(any, |it| it.0)
}

/// All switches, nearest to the `root` first. Only switches are counted as children.
fn hang(tree: &Neighbours, root: RouterId) -> Vec<(RouterId, Branch)> {
    let mut order = vec![(root, Branch { parent: None, children: tree[&root].len() as u32, depth: 0 })];
    for place in 0..tree.len() {
        let (router, Branch { parent, depth, .. }) = order[place];
        for &(_, child) in tree[&router].iter().filter(|link| Some(link.0) != parent) {
            let parent = tree[&child].iter().find(|link| link.1 == router).map(|link| link.0);
            order.push((child, Branch { parent, children: tree[&child].len() as u32 - 1, depth: depth + 1 }));
        }
    }
    order
}
