//! Any wiring, read from a file. A router's ports are in the order in which the file names its links,
//! followed by those for its endpoints. Endpoints keep the file's numbers, and [`Names`](crate::names::Names) has those of the routers.

mod classes;

use std::sync::OnceLock;
use std::thread;

use foldhash::HashMap;
use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random, Time};

use super::blueprint::{Blueprint, KEYS};
use super::import::{BothWays, Format, Options, Rating, Wiring};
use super::path_table::PathTable;
use super::shape::{Shape, Size};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::{LinkKind, Tier};
use crate::text_file;

/// The graph is searched from many routers before the run if those times links is no more than this: a few core-seconds' work.
const MOST_SEARCHED_AHEAD: u64 = 1 << 28;

pub const ABOUT: &str = "Any wiring, from a file.";

#[derive(Deserialize, JsonSchema)]
pub struct GraphKeys {
    /// A file in one of the `format`s, relative to the scenario.
    file: String,
    /// The file's format. Default: the one that it begins like.
    format: Option<Format>,
    /// In an edge list, DOT or GraphML, the nodes whose names begin with this are the endpoints. Default: those that
    /// are called as in `e7`, or whose attributes say so.
    endpoint_prefix: Option<String>,
    /// What a pair of nodes stands for that an edge list, or an undirected graph in DOT or GraphML, has in both orders.
    /// Without it, such a file is refused.
    both_ways: Option<BothWays>,
    /// The length of a cycle in an `anynet` file. Default: `"1ns"`.
    cycle: Option<Time>,
    /// Used only if the file names no endpoints. Default: `1`.
    endpoints_per_router: Option<u64>,
}

pub struct Graph {
    shape: Shape,
    routers: Vec<Vertex>,
    /// Router by router.
    endpoints: Vec<EndpointId>,
    endpoint_links: HashMap<EndpointId, LinkKind>,
    /// Every router and its cluster, in the order of their LPs.
    arrangement: Vec<(RouterId, u32)>,
    /// The order that they would have if all links were equally long.
    breadth_first: Vec<RouterId>,
    /// For each connected part, its routers that have endpoints. Classes are counted for the paths among those alone.
    waypoints: Vec<Vec<RouterId>>,
}

#[derive(Default)]
struct Vertex {
    wires: Vec<Wire>,
    endpoints: u32,
    /// The ports that the file says it is built with, or 0.
    radix: u32,
    rank: u32,
    /// The connected part that it is in.
    component: u32,
    /// Whether each of the wires leads to a router of a higher rank.
    ascends: Vec<bool>,
    /// In a large graph it is worked out when the router first routes, so that no host needs all the tables.
    table: OnceLock<PathTable>,
}

impl Vertex {
    /// The same as [`class_after_valleys`](super::class_after_valleys), without reading the wires.
    #[inline]
    fn class(&self, previous: Previous, output: PortId) -> u8 {
        let ascends = |port: PortId| *self.ascends.get(port.index()).unwrap_or(&false);
        let is_valley = ascends(previous.input) & ascends(output);
        previous.class.saturating_add(is_valley.into())
    }
}

impl Graph {
    pub fn new(given: GraphKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let path = &given.file;
        let text = text_file::read(KEYS, "file", path, blueprint.inputs)?;
        let cycle = KEYS.period("cycle", given.cycle.unwrap_or(Time::from_ns(1)))?;
        let format = given.format.unwrap_or_else(|| Format::of_text(&text));
        let options =
            Options { endpoint_prefix: given.endpoint_prefix.as_deref(), both_ways: given.both_ways };
        let mut wiring = format.read(path, &text, cycle, options)?;
        wiring.warnings.drain(..).for_each(|flaw| blueprint.inputs.warn(flaw.blame(KEYS, "file", path)));
        if given.cycle.is_some() && format != Format::Anynet {
            blueprint.inputs.ignore("topology.cycle", &format!("{path} is not an `anynet` file"));
        }
        if given.both_ways.is_some() && !format.has_free_names() {
            blueprint
                .inputs
                .ignore("topology.both_ways", &format!("the format of {path} says what a cable is"));
        }
        if given.endpoint_prefix.is_some() && !format.has_free_names() {
            blueprint
                .inputs
                .ignore("topology.endpoint_prefix", &format!("{path} says which nodes are endpoints"));
        } else if let Some(prefix) = given.endpoint_prefix.as_ref().filter(|_| wiring.endpoints.is_empty()) {
            let problem = format!("no name in {path} begins with `{prefix}`");
            return Err(KEYS.invalid("endpoint_prefix", problem, "correct it, or leave it out"));
        }
        if let Some(hosts) =
            wiring.likely_hosts().filter(|_| format.has_free_names() && given.endpoints_per_router.is_none())
        {
            let (count, name) = (hosts.len(), hosts[0]);
            let prefix = name.split(char::is_numeric).next().filter(|it| !it.is_empty()).unwrap_or(name);
            let problem = format!(
                "every node of {path} is taken for a router, though {count}, such as `{name:.40}`, have only one link"
            );
            let fix = format!(
                "if those are hosts, add `endpoint_prefix = \"{prefix:.40}\"`, and if not, `endpoints_per_router = 1`"
            );
            blueprint.inputs.warn(KEYS.invalid("endpoint_prefix", problem, fix));
        }
        blueprint.names = std::mem::take(&mut wiring.names);
        blueprint.servers.endpoints = blueprint.servers.endpoints.or(wiring.servers.endpoints);
        if let Some(in_file) = wiring.servers.scale_up {
            let switch = blueprint.servers.scale_up.get_or_insert_default();
            (switch.bandwidth, switch.latency) =
                (switch.bandwidth.or(in_file.bandwidth), switch.latency.or(in_file.latency));
        }
        let size = blueprint.servers.endpoints.filter(|&size| size > 1);
        if let Some(endpoint) = size.and_then(|size| wiring.gap_in_a_server(size as usize)) {
            let problem =
                format!("endpoint {endpoint} of {path} has no link, and the rest of its server has");
            return Err(KEYS.invalid("file", problem, "give it one, or leave the whole server out"));
        }
        if given.endpoints_per_router.is_some() && !wiring.endpoints.is_empty() {
            blueprint.inputs.ignore("topology.endpoints_per_router", &format!("{path} names the endpoints"));
        }
        let mut graph = Self::wired(&wiring, &given, blueprint)?;
        let whole = graph.components(0..graph.shape.routers, |_| true);
        // Servers forward between parts that no link joins.
        if blueprint.servers.scale_up.is_none() && whole.last().is_some_and(|found| found.component > 0) {
            let fix = "packets that have no path will be dropped";
            blueprint.inputs.warn(KEYS.invalid(
                "file",
                format!("the routers of {path} are not all connected"),
                fix,
            ));
        }
        if let Some(last) = graph.endpoints.iter().max().filter(|last| last.0 >= graph.shape.endpoints) {
            let problem = format!("{path} goes up to {last:?}, but names only {}", graph.shape.endpoints);
            let fix = "they keep their numbers, so rank i of a trace is not always endpoint i";
            blueprint.inputs.warn(KEYS.invalid("file", problem, fix));
        }
        graph.shape.classes = graph.choose_ranks(&whole);
        graph.cluster(&whole, blueprint);
        graph.list_waypoints(&whole);
        let is_to_be_run = blueprint.inputs.was_validated();
        // A table has a row for every router, even for one that no link reaches.
        let routers = u64::from(graph.shape.routers);
        let is_small = routers * graph.shape.links.max(routers) <= MOST_SEARCHED_AHEAD;
        if is_to_be_run && is_small || blueprint.inputs.is_for_witness() {
            graph.fill_tables();
        }
        Ok(graph)
    }

    fn list_waypoints(&mut self, whole: &[Found]) {
        whole.iter().for_each(|found| self.routers[found.router.index()].component = found.component);
        let with_endpoints = |part: &[Found]| {
            part.iter().map(|found| found.router).filter(|&router| self.endpoints_at(router) > 0).collect()
        };
        self.waypoints = whole.chunk_by(|a, b| a.component == b.component).map(with_endpoints).collect();
    }

    /// Works out every router's table, on all cores, so that the workers inherit them all. Otherwise a worker that
    /// takes over a block would search the graph for each of its routers, while all others wait.
    fn fill_tables(&self) {
        let threads = thread::available_parallelism().map_or(1, usize::from);
        thread::scope(|scope| {
            for first in 0..threads {
                let routers = (0..self.shape.routers).skip(first).step_by(threads).map(RouterId);
                // If no thread can be had, these tables are left until they are needed.
                _ = thread::Builder::new()
                    .spawn_scoped(scope, || routers.for_each(|router| _ = self.table(router)));
            }
        });
    }

    /// Its routers, endpoints and links, as yet without classes or clusters.
    fn wired(wiring: &Wiring, given: &GraphKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let mut kind = |tier, rating: Rating| {
            let standard = || blueprint.given_latency(tier).or_else(|missing| wiring.fallback.ok_or(missing));
            let latency = rating.latency.map_or_else(standard, Ok)?;
            let bandwidth = rating.bandwidth.map_or_else(|| blueprint.given_bandwidth(tier), Ok)?;
            blueprint.custom_link(tier, latency, bandwidth)
        };
        let mut routers: Vec<Vertex> = (0..wiring.routers).map(|_| Vertex::default()).collect();
        wiring.radices.iter().for_each(|(&router, &radix)| routers[router as usize].radix = radix);
        for cable in &wiring.cables {
            let ports = cable.ends.map(|end| routers[end as usize].wires.len() as u32);
            for (near, far) in [(0, 1), (1, 0)] {
                let wire = Wire::to(cable.ends[far], ports[far], kind(Tier::Local, cable.ratings[near])?);
                routers[cable.ends[near] as usize].wires.push(wire);
            }
        }
        let mut attached: Vec<_> =
            wiring.endpoints.iter().map(|(&endpoint, &home)| (endpoint, home)).collect();
        attached.sort_by_key(|&(_, (router, _))| router);
        let mut each = 0;
        if attached.is_empty() {
            each = KEYS.count("endpoints_per_router", given.endpoints_per_router.unwrap_or(1))?;
            Size::regular(wiring.routers.into(), 0.0, each).check("topology.endpoints_per_router")?;
        }
        let implied =
            (0..wiring.routers * each).map(|endpoint| (endpoint, (endpoint / each, Rating::default())));
        let (mut endpoints, mut endpoint_links) = (Vec::new(), HashMap::default());
        for (endpoint, (router, rating)) in attached.into_iter().chain(implied) {
            routers[router as usize].endpoints += 1;
            endpoints.push(EndpointId(endpoint));
            endpoint_links.insert(EndpointId(endpoint), kind(Tier::Endpoint, rating)?);
        }
        let size = Size {
            routers: wiring.routers.into(),
            endpoints: endpoints.len() as f64,
            most_ports: routers.iter().map(|router| router.wires.len()).max().unwrap_or(0) as f64,
            most_endpoints: routers.iter().map(|router| router.endpoints).max().unwrap_or(0),
        };
        let key = "topology.file";
        let (_, endpoint_count, most_ports) = size.check(key)?;
        let shape = Shape {
            name: format!("graph from {}", given.file),
            key,
            routers: wiring.routers,
            endpoints: endpoint_count,
            links: wiring.cables.len() as u64,
            most_ports,
            classes: 1,
            endpoint_link: endpoint_links[&endpoints[0]],
            between_clusters: None,
        };
        Ok(Self {
            shape,
            routers,
            endpoints,
            endpoint_links,
            arrangement: Vec::new(),
            breadth_first: Vec::new(),
            waypoints: Vec::new(),
        })
    }

    /// Cuts at the longest latency that leaves no more than half of the routers in one cluster.
    fn cluster(&mut self, whole: &[Found], blueprint: &Blueprint) {
        let latency = |wire: &Wire| {
            let back = self.routers[wire.router.index()].wires[wire.port.index()];
            blueprint.latency_of(wire.link).min(blueprint.latency_of(back.link))
        };
        let mut latencies: Vec<_> =
            self.routers.iter().flat_map(|router| &router.wires).map(latency).collect();
        latencies.sort_unstable();
        latencies.dedup();
        let below =
            |cut: Time| self.components(whole.iter().map(|found| found.router.0), |wire| latency(wire) < cut);
        let fitting = latencies.partition_point(|&cut| {
            below(cut)
                .chunk_by(|a, b| a.component == b.component)
                .all(|cluster| 2 * cluster.len() <= whole.len())
        });
        let cut = latencies[..fitting].last().copied();
        self.arrangement =
            below(cut.unwrap_or_default()).iter().map(|found| (found.router, found.component)).collect();
        self.breadth_first = whole.iter().map(|found| found.router).collect();
        self.shape.between_clusters = cut;
    }

    /// Searches breadth first, over the wires that are `usable`, from each root that is not yet found.
    fn components(&self, roots: impl Iterator<Item = u32>, usable: impl Fn(&Wire) -> bool) -> Vec<Found> {
        let mut seen = vec![false; self.routers.len()];
        let (mut found, mut next, mut component) = (Vec::new(), 0, 0);
        for router in roots.map(RouterId) {
            if std::mem::replace(&mut seen[router.index()], true) {
                continue;
            }
            found.push(Found { router, component, depth: 0 });
            while let Some(&Found { router, depth, .. }) = found.get(next) {
                for wire in self.routers[router.index()].wires.iter().filter(|wire| usable(wire)) {
                    if !std::mem::replace(&mut seen[wire.router.index()], true) {
                        found.push(Found { router: wire.router, component, depth: depth + 1 });
                    }
                }
                next += 1;
            }
            component += 1;
        }
        found
    }

    #[inline]
    fn table(&self, router: RouterId) -> &PathTable {
        self.routers[router.index()].table.get_or_init(|| self.search(router))
    }

    fn search(&self, root: RouterId) -> PathTable {
        let found = self.components([root.0].into_iter(), |_| true);
        let mut depths = vec![0; self.routers.len()];
        found.iter().for_each(|found| depths[found.router.index()] = found.depth);
        let first_hops = &self.routers[root.index()].wires;
        let mut table = PathTable::new(self.routers.len(), first_hops.len());
        (0..).zip(first_hops).for_each(|(port, wire)| table.insert(wire.router, PortId(port)));
        for Found { router, depth, .. } in found {
            table.complete(router);
            let onward = |wire: &&Wire| depths[wire.router.index()] > depth;
            for wire in self.routers[router.index()].wires.iter().filter(onward) {
                table.inherit(wire.router, router);
            }
        }
        table
    }
}

#[derive(Clone, Copy)]
struct Found {
    router: RouterId,
    component: u32,
    depth: u32,
}

impl Topology for Graph {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn ports(&self, router: RouterId) -> u16 {
        self.routers[router.index()].wires.len() as u16
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        self.routers[router.index()].wires.get(port.index()).copied()
    }

    fn endpoints_at(&self, router: RouterId) -> u32 {
        self.routers[router.index()].endpoints
    }

    fn radix(&self, router: RouterId) -> u32 {
        let Vertex { wires, endpoints, radix, .. } = &self.routers[router.index()];
        (wires.len() as u32 + endpoints).max(*radix)
    }

    fn rank(&self, router: RouterId) -> u32 {
        self.routers[router.index()].rank
    }

    fn waypoints(&self) -> u32 {
        0
    }

    fn draw_waypoint(&self, at: RouterId, random: &mut Random) -> RouterId {
        let reachable = &self.waypoints[self.routers[at.index()].component as usize];
        reachable[random.below(reachable.len() as u64) as usize]
    }

    /// It follows a path, so that no table of distances is needed.
    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        let (mut at, mut links) = (from, 0);
        while at != to {
            let port = self.table(at).ports(to).iter().next()?;
            (at, links) = (self.routers[at.index()].wires[port.index()].router, links + 1);
        }
        Some(links)
    }

    fn offers_every_shortest_path(&self) -> bool {
        true
    }

    fn table_bytes(&self) -> u64 {
        self.routers.iter().map(|router| PathTable::bytes(self.routers.len(), router.wires.len())).sum()
    }

    fn endpoint_numbers(&self) -> Option<&[EndpointId]> {
        Some(&self.endpoints)
    }

    fn endpoint_link(&self, endpoint: EndpointId) -> LinkKind {
        self.endpoint_links[&endpoint]
    }

    fn drawing_order(&self) -> Option<&[RouterId]> {
        Some(&self.breadth_first)
    }

    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        self.arrangement.iter().for_each(|&(router, cluster)| place(router, cluster));
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        self.table(trip.at).ports(trip.to)
    }

    fn class(&self, trip: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        previous.map_or(0, |previous| self.routers[trip.at.index()].class(previous, output))
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let output = self.table(at).sole_port(to)?;
        let class = self.routers[at.index()].class(previous, output);
        // A packet that has run out of classes is routed in full, which notes that.
        (class < u8::MAX).then_some((output, class))
    }
}
