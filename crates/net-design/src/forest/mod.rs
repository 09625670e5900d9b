//! The trees of all the groups that reduce in the network.

mod tree;

use std::ops::Index;
use std::rc::Rc;

use foldhash::HashMap;
use warpsim_model::{Bytes, Impossible, Inputs, Invalid, Time, impossible};
use warpsim_net_base::ids::{EndpointId, EntryId, RouterId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_workload::reduction::{Group, TreeId};

use self::tree::{Branch, Lit, Planner};
use crate::circuits::Circuits;
use crate::parts::Parts;
use crate::scenario::Scenario;
use crate::wire::MOST_HOPS;

/// The default buffer holds what an endpoint sends in so many of the tree's idle round trips.
const ROUND_TRIPS: u64 = 2;

#[derive(PartialEq)]
pub struct Tree {
    pub group: Group,
    /// The most packets that a rank may have unanswered.
    pub window: usize,
    /// Under a transport with connections: that of the one from its first rank to its furthest.
    pub timeout: Option<Time>,
    /// In the first plane. Every plane has the same.
    branches: HashMap<RouterId, Branch>,
}

#[derive(Default)]
pub struct Forest {
    trees: Vec<Tree>,
    /// Whether the switches can reduce.
    pub is_enabled: bool,
    /// How often a link may lose one packet.
    pub max_retries: u32,
}

impl Forest {
    /// Only `circuits` need the entries' `starts`, and the `horizon` by which all traffic is over.
    pub fn new(
        groups: Vec<Group>,
        given: &Scenario,
        network: Parts,
        (circuits, starts, horizon): (&Circuits, &[Time], Time),
        max_retries: u32,
        timeout_between: impl Fn([EndpointId; 2]) -> Option<Time>,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let (mtu, is_enabled) = (Bytes(network.transport.mtu.into()), given.router.reduction);
        let within = |buffer| Keys("router").within("reduction_buffer", buffer, mtu..=Bytes(1 << 32));
        let buffer = given.router.reduction_buffer.map(within).transpose()?;
        let algorithm = |group: &Group| format!("traffic.{}.algorithm", group.entry.0);
        if let Some(group) = groups.first().filter(|_| !is_enabled) {
            let fix = "set `router.reduction = true`, or use another algorithm";
            return Err(Invalid::new(algorithm(group), "these switches can't reduce", fix));
        } else if buffer.is_some() && !is_enabled {
            inputs.ignore("router.reduction_buffer", "`router.reduction` is not set");
        }
        let (mut planner, mut lit_from) = (Planner::new(network.topology), HashMap::default());
        let trees = groups.into_iter().map(|group| {
            let homes = Vec::from_iter(group.endpoints.iter().map(|&it| network.placement.home(it).0));
            let start = starts.get(group.entry.index()).copied().unwrap_or_default();
            // Where circuits cut a group in two, it waits for them.
            for time in circuits.settled_times(start).filter(|_| !circuits.are_none()) {
                let lit = lit_from
                    .entry(time)
                    .or_insert_with(|| Rc::new(Lit::new(circuits.lit_until(time), horizon)));
                if planner.keep_to_lit(&homes, lit) > Time::ZERO {
                    break;
                }
            }
            let branches = planner.plan(&homes).map_err(|rank| {
                let [first, other] =
                    [0, rank].map(|it| network.placement.names.endpoint(group.endpoints[it]));
                let problem = format!("no path of switches joins {first} and {other}, which reduce together");
                Invalid::new(
                    algorithm(&group),
                    problem,
                    "give each group whole servers, or use another algorithm",
                )
            })?;
            if branches.values().any(|it| 2 * it.depth + 1 > MOST_HOPS.into()) {
                let problem = format!("the way to the tree's root and back has over {MOST_HOPS} switches");
                return Err(Invalid::new(algorithm(&group), problem, "use smaller groups"));
            }
            let pairs = group.endpoints.iter().map(|&other| [group.endpoints[0], other]);
            let timeout = pairs.filter_map(&timeout_between).max();
            let tree = Tree { group, branches, timeout, window: 0 };
            let packets =
                buffer.map_or_else(|| ROUND_TRIPS * tree.packets_in_flight(network), |it| it.0 / mtu.0);
            Ok(Tree { window: (packets * u64::from(network.placement.planes)) as usize, ..tree })
        });
        Ok(Self { trees: trees.collect::<Result<_, Invalid>>()?, is_enabled, max_retries })
    }

    /// No reduction begins sooner, where each entry has the `start_of` this time.
    pub fn begins(&self, start_of: impl Fn(EntryId) -> Time) -> Time {
        self.trees.iter().map(|tree| start_of(tree.group.entry)).min().unwrap_or(Time::MAX)
    }

    pub fn count(&self) -> usize {
        self.trees.len()
    }

    /// The most switches between a rank and a root, with both ends.
    pub fn levels(&self) -> u32 {
        self.trees.iter().flat_map(|tree| tree.branches.values()).map(|it| it.depth + 1).max().unwrap_or(0)
    }

    /// The trees of one traffic entry, with their numbers.
    pub fn of_entry(&self, entry: usize) -> impl Iterator<Item = (usize, &Tree)> {
        self.trees.iter().enumerate().filter(move |(_, tree)| tree.group.entry.index() == entry)
    }
}

impl Index<TreeId> for Forest {
    type Output = Tree;

    fn index(&self, tree: TreeId) -> &Tree {
        &self.trees[tree.0 as usize]
    }
}

impl Tree {
    pub fn branch(&self, router: RouterId) -> Result<Branch, Impossible> {
        self.branches
            .get(&router)
            .copied()
            .ok_or_else(|| impossible!("{router:?} is not in the reduction's tree"))
    }

    /// How many full packets a rank can send into one plane before the result of its first is back.
    fn packets_in_flight(&self, network: Parts) -> u64 {
        let Parts { topology, placement, links, .. } = network;
        let on_wire = |link: LinkKind| links[link].time_for(network.transport.largest_packet());
        let hop = |link: LinkKind| on_wire(link) + links[link].latency + links[link].delay;
        let up = |router| topology.wire(router, self.branches[&router].parent?);
        let (mut longest, mut quickest) = (Time::ZERO, Time::MAX);
        for &endpoint in &self.group.endpoints {
            let (home, _, first) = placement.attachment(endpoint, 0, topology);
            let wires = std::iter::successors(up(home), |wire| up(wire.router));
            longest = longest.max(wires.fold(hop(first), |sum, wire| sum + hop(wire.link)));
            quickest = quickest.min(on_wire(first));
        }
        (2 * longest.0).div_ceil(quickest.0.max(1))
    }
}
