//! Choosing a group's tree, in any topology.
//!
//! Each rank's switch joins the tree at the nearest place on a shortest path to the first rank's, by the links that the fewest
//! other trees use. The first ranks may so leave a later one only a busy link. Then further trees are tried, each avoiding the links of
//! those before it, and the one whose busiest link has the fewest trees is kept. The root is then the tree's centre.
//!
//! Among circuits it takes only the links that stay lit until the traffic is surely over, or for as long as any tree can. A path is then the shortest over those.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use foldhash::HashMap;
use warpsim_model::Time;
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::topology::{Topology, Trip};

/// So many trees are tried for a group at most.
const MOST_TRIES: u16 = 32;
/// A link that has been tried counts as if so many more trees used it.
const TRIED: u32 = 1 << 12;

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

/// How many trees use each port.
type Uses = HashMap<(RouterId, PortId), u32>;

/// When ports next go dark.
#[derive(Default)]
pub struct Lit {
    until: BTreeMap<(RouterId, PortId), Time>,
    /// All those times, ascending, but zero.
    times: Vec<Time>,
    earliest: Option<Time>,
}

impl Lit {
    /// A port that goes dark only after the `horizon` is as good as one that never does.
    pub fn new(mut until: BTreeMap<(RouterId, PortId), Time>, horizon: Time) -> Self {
        until.retain(|_, time| *time <= horizon);
        let times = BTreeSet::from_iter(until.values().copied().chain([Time::MAX]));
        let earliest = until.values().copied().min();
        Self { until, times: Vec::from_iter(times.range(Time(1)..).copied()), earliest }
    }
}

pub struct Planner<'a> {
    topology: &'a dyn Topology,
    uses: Uses,
    lit: Rc<Lit>,
    /// The present tree must do without the ports that go dark before this time.
    needed_until: Time,
}

impl<'a> Planner<'a> {
    pub fn new(topology: &'a dyn Topology) -> Self {
        Self { topology, uses: HashMap::default(), lit: Rc::default(), needed_until: Time::ZERO }
    }

    /// Keeps the next tree to the links that join these switches for longest. Returns until when that is.
    pub fn keep_to_lit(&mut self, homes: &[RouterId], lit: &Rc<Lit>) -> Time {
        self.lit = lit.clone();
        let lasting = lit.times.partition_point(|&time| {
            self.needed_until = time;
            self.grow(homes, &Uses::default()).is_ok()
        });
        self.needed_until = lit.times[..lasting].last().copied().unwrap_or_default();
        self.needed_until
    }

    fn is_too_early(&self, dark_at: Option<Time>) -> bool {
        dark_at.is_some_and(|time| time < self.needed_until)
    }

    /// The tree for ranks at these switches. It fails with a rank that has no path to the first.
    pub fn plan(&mut self, homes: &[RouterId]) -> Result<HashMap<RouterId, Branch>, usize> {
        let (mut tried, mut best) = (Uses::default(), None::<((u32, u32), Neighbours)>);
        let uses = |link| self.uses.get(&link).copied().unwrap_or(0);
        let least_used =
            |&home: &RouterId| (0..self.topology.ports(home)).map(|port| uses((home, PortId(port)))).min();
        let unavoidable = BTreeSet::from_iter(homes).into_iter().filter_map(least_used).max().unwrap_or(0);
        for _ in 0..self.topology.shape().most_ports.clamp(1, MOST_TRIES) {
            let tree = self.grow(homes, &tried)?;
            let cost = links(&tree).map(uses).fold((0, 0), |(most, sum), uses| (uses.max(most), sum + uses));
            links(&tree).for_each(|link| *tried.entry(link).or_default() += TRIED);
            best = best.filter(|best| best.0 <= cost).or(Some((cost, tree)));
            if cost.0 <= unavoidable {
                break;
            }
        }
        let (_, tree) = best.expect("one has been tried");
        links(&tree).for_each(|link| *self.uses.entry(link).or_default() += 1);
        let mut branches = HashMap::from_iter(hang(&tree, centre(&tree, homes[0])));
        homes.iter().for_each(|home| _ = branches.entry(*home).and_modify(|branch| branch.children += 1));
        Ok(branches)
    }

    fn grow(&self, homes: &[RouterId], tried: &Uses) -> Result<Neighbours, usize> {
        let mut tree = Neighbours::from_iter([(homes[0], Vec::new())]);
        for (rank, &home) in homes.iter().enumerate() {
            let trip = Trip { at: home, to: homes[0], salt: 0 };
            let shortest = |at| Vec::from_iter(self.topology.next_hops(Trip { at, ..trip }).iter());
            let any = |at| Vec::from_iter((0..self.topology.ports(at)).map(PortId));
            let round_the_dark =
                || self.is_too_early(self.lit.earliest).then(|| self.way_into(&tree, home, any, tried))?;
            for (router, port) in
                self.way_into(&tree, home, shortest, tried).or_else(round_the_dark).ok_or(rank)?
            {
                let wire = self.topology.wire(router, port).ok_or(rank)?;
                for (from, port, to) in [(router, port, wire.router), (wire.router, wire.port, router)] {
                    tree.entry(from).or_default().push((port, to));
                }
            }
        }
        Ok(tree)
    }

    /// From a switch, by the `ports` that each may take.
    fn way_into(
        &self,
        tree: &Neighbours,
        from: RouterId,
        ports: impl Fn(RouterId) -> Vec<PortId>,
        tried: &Uses,
    ) -> Option<Path> {
        // For each switch that is so many links on: the least use of a way there, and that way's last link.
        let mut levels = vec![BTreeMap::from([(from, (0, None))])];
        let mut reached = BTreeSet::new();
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
            reached.extend(level.keys().copied());
            for (&at, &(uses, _)) in level {
                for port in ports(at)
                    .into_iter()
                    .filter(|&port| !self.is_too_early(self.lit.until.get(&(at, port)).copied()))
                {
                    let Some(wire) = self.topology.wire(at, port).filter(|it| !reached.contains(&it.router))
                    else {
                        continue;
                    };
                    let more: u32 = [&self.uses, tried].iter().filter_map(|it| it.get(&(at, port))).sum();
                    let way = (uses.saturating_add(more), Some((at, port)));
                    let best = next.entry(wire.router).or_insert(way);
                    *best = way.min(*best);
                }
            }
            levels.push(next);
        }
    }
}

fn links(tree: &Neighbours) -> impl Iterator<Item = (RouterId, PortId)> {
    tree.iter().flat_map(|(&router, ports)| ports.iter().map(move |&(port, _)| (router, port)))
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
