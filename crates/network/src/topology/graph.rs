//! Any wiring, read from a file. A router's ports are in the order in which the file names its links,
//! followed by those for its endpoints. Routers and endpoints keep the file's numbers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use warpsim_model::{Invalid, Time};

use super::wiring_file::{Rating, Wiring};
use super::{Blueprint, KEYS, Previous, Shape, Size, Topology, Trip, Wire, class_after_valleys, only};
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::{LinkKind, Links, Tier};
use crate::{scenario, text_file};

pub struct Graph {
    shape: Shape,
    routers: Vec<Vertex>,
    /// Router by router.
    endpoints: Vec<EndpointId>,
    endpoint_links: BTreeMap<EndpointId, LinkKind>,
    /// Every router and its cluster, in the order of their LPs.
    arrangement: Vec<(RouterId, u32)>,
}

#[derive(Default)]
struct Vertex {
    wires: Vec<Wire>,
    endpoints: u32,
    /// For each destination, a bit for each port that begins a shortest path. It is worked out when
    /// the router first routes, so that a worker holds only its own routers' tables.
    table: OnceLock<Vec<u8>>,
}

impl Graph {
    pub fn new(Blueprint { given, links, inputs, .. }: Blueprint) -> Result<Self, Invalid> {
        let path = KEYS.required("file", given.file.as_ref())?;
        let text = text_file::read(KEYS, "file", path, inputs)?;
        let cycle = KEYS.period("cycle", given.cycle.or(Some(Time::from_ns(1))))?;
        let wiring = Wiring::parse(path, &text, cycle)?;
        if given.cycle.is_some() && wiring.fallback.is_none() {
            inputs.ignore("topology.cycle", &format!("{path} is CSV, whose latencies have units"));
        }
        if given.endpoints_per_router.is_some() && !wiring.endpoints.is_empty() {
            inputs.ignore("topology.endpoints_per_router", &format!("{path} names the endpoints"));
        }
        let mut graph = Self::wired(path, &wiring, given, links)?;
        let whole = graph.components(0..graph.shape.routers, |_| true);
        if whole.last().is_some_and(|found| found.component > 0) {
            let fix = "packets that have no path will be dropped";
            inputs.warn(KEYS.invalid("file", format!("the routers of {path} are not all connected"), fix));
        }
        if let Some((last, _)) =
            graph.endpoint_links.last_key_value().filter(|(last, _)| last.0 >= graph.shape.endpoints)
        {
            let problem = format!("{path} goes up to {last:?}, but names only {}", graph.shape.endpoints);
            let fix = "they keep their numbers, so rank i of a trace is not always endpoint i";
            inputs.warn(KEYS.invalid("file", problem, fix));
        }
        // No shortest path is longer than twice the depth, and at most every other router is a valley.
        graph.shape.classes =
            whole.iter().map(|found| found.depth + 1).max().unwrap_or(1).min(u8::MAX.into());
        graph.cluster(&whole, links);
        Ok(graph)
    }

    /// Its routers, endpoints and links, as yet without classes or clusters.
    fn wired(
        path: &str,
        wiring: &Wiring,
        given: &scenario::Topology,
        links: &mut Links,
    ) -> Result<Self, Invalid> {
        let mut kind = |tier, rating: Rating| {
            let standard = || links.latency(tier).or_else(|missing| wiring.fallback.ok_or(missing));
            let latency = rating.latency.map_or_else(standard, Ok)?;
            links.custom(tier, latency, rating.bandwidth.unwrap_or(links.given.bandwidth))
        };
        let mut routers: Vec<Vertex> = (0..wiring.routers).map(|_| Vertex::default()).collect();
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
            each = KEYS.count("endpoints_per_router", given.endpoints_per_router.or(Some(1)))?;
            Size::regular(wiring.routers.into(), 0.0, each).check("topology.endpoints_per_router")?;
        }
        let implied =
            (0..wiring.routers * each).map(|endpoint| (endpoint, (endpoint / each, Rating::default())));
        let (mut endpoints, mut endpoint_links) = (Vec::new(), BTreeMap::new());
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
            name: format!("graph from {path}"),
            key,
            routers: wiring.routers,
            endpoints: endpoint_count,
            links: wiring.cables.len() as u64,
            most_ports,
            classes: 1,
            endpoint_link: endpoint_links[&endpoints[0]],
            between_clusters: None,
        };
        Ok(Self { shape, routers, endpoints, endpoint_links, arrangement: Vec::new() })
    }

    /// Cuts at the longest latency that leaves no more than half of the routers in one cluster.
    fn cluster(&mut self, whole: &[Found], links: &Links) {
        let latency = |wire: &Wire| {
            let back = self.routers[wire.router.index()].wires[wire.port.index()];
            links[wire.link].latency.min(links[back.link].latency)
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

    /// The [`Vertex::table`] of a router, with `width` bytes for each destination.
    fn table(&self, root: RouterId, width: usize) -> Vec<u8> {
        let found = self.components([root.0].into_iter(), |_| true);
        let mut depths = vec![0; self.routers.len()];
        found.iter().for_each(|found| depths[found.router.index()] = found.depth);
        let mut table = vec![0; self.routers.len() * width];
        for (port, wire) in self.routers[root.index()].wires.iter().enumerate() {
            table[wire.router.index() * width + port / 8] |= 1 << (port % 8);
        }
        for Found { router, depth, .. } in found {
            let onward = |wire: &&Wire| depths[wire.router.index()] > depth;
            for wire in self.routers[router.index()].wires.iter().filter(onward) {
                for byte in 0..width {
                    table[wire.router.index() * width + byte] |= table[router.index() * width + byte];
                }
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

    fn table_bytes(&self) -> u64 {
        self.routers.iter().map(|router| (router.wires.len().div_ceil(8) * self.routers.len()) as u64).sum()
    }

    fn endpoint_numbers(&self) -> Option<&[EndpointId]> {
        Some(&self.endpoints)
    }

    fn endpoint_link(&self, endpoint: EndpointId) -> LinkKind {
        self.endpoint_links[&endpoint]
    }

    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        self.arrangement.iter().for_each(|&(router, cluster)| place(router, cluster));
    }

    fn next_hops(&self, trip: Trip, offer: &mut dyn FnMut(Range<u16>)) {
        let router = &self.routers[trip.at.index()];
        let width = router.wires.len().div_ceil(8);
        let table = router.table.get_or_init(|| self.table(trip.at, width));
        for (byte, mut bits) in (0..).zip(table[trip.to.index() * width..][..width].iter().copied()) {
            while bits != 0 {
                offer(only(8 * byte + bits.trailing_zeros()));
                bits &= bits - 1;
            }
        }
    }

    fn class(&self, trip: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        previous.map_or(0, |previous| class_after_valleys(self, trip.at, previous, output))
    }
}
