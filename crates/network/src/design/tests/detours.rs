//! Detours are compared with a plain search of the whole network, for their routes and for their cost.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use warpsim_model::{FromScenario, Inputs, Invalid, Random, Time};
use warpsim_net_base::containers::port_set::PortSet;
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::routing::Detours;
use warpsim_net_topology::topology::{Shape, Topology, Trip, Wire, far_end, wires};

use crate::Network;

type Dead = BTreeMap<(RouterId, PortId), Vec<Range<Time>>>;

/// The file of a graph: two rings, with chords and a doubled link, and a router that has no link at all.
struct WiringFile;

impl Inputs for WiringFile {
    fn read(&mut self, _: &str) -> std::io::Result<String> {
        let ring = (0..60).map(|router| (router, (router + 1) % 60));
        let chords = (0..60).step_by(4).map(|router| (router, (router * 7 + 11) % 60));
        let rest = [(3, 4), (61, 62), (62, 63), (63, 61)];
        Ok(ring.chain(chords).chain(rest).map(|(a, b)| format!("{a},{b}\n")).collect())
    }

    fn warn(&mut self, _: Invalid) {}
}

fn network(topology: &str) -> Network {
    let scenario = format!(
        "topology = {{ {topology} }}
         links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '10ns', local = '20ns', global = '90ns' }} }}
         router = {{ delay = '100ns', buffer = '32KiB' }}
         transport = {{ kind = 'none' }}
         traffic = [{{ kind = 'uniform', messages = 1, size = '1KiB', load = 0.1 }}]"
    );
    Network::build(toml::from_str(&scenario).unwrap(), &mut WiringFile).unwrap()
}

fn lattice(kind: &str, dimensions: &str) -> String {
    format!("kind = '{kind}', dimensions = {dimensions}, endpoints_per_router = 1")
}

fn dragonfly(groups: u32, size: u32, globals: u32) -> String {
    format!(
        "kind = 'dragonfly', groups = {groups}, routers_per_group = {size}, \
         global_links_per_router = {globals}, endpoints_per_router = 1"
    )
}

fn any_router(topology: &dyn Topology, random: &mut Random) -> RouterId {
    RouterId(random.below(topology.shape().routers.into()) as u32)
}

fn cut(dead: &mut Dead, topology: &dyn Topology, router: RouterId, port: PortId, span: Range<Time>) {
    if let Some(wire) = far_end(topology, router, port) {
        for end in [(router, port), (wire.router, wire.port)] {
            dead.entry(end).or_default().push(span.clone());
        }
    }
}

/// The rule for detours, as plainly as it can be written: each router of the path, and the port that leads on.
fn oracle(
    topology: &dyn Topology,
    is_live: impl Fn(RouterId, PortId) -> bool,
    origin: RouterId,
    trip: Trip,
) -> BTreeMap<RouterId, PortId> {
    let mut distances = BTreeMap::from([(origin, 0)]);
    let mut queue = VecDeque::from([origin]);
    while let Some(router) = queue.pop_front() {
        for (port, wire) in wires(topology, router) {
            if is_live(router, port) && !distances.contains_key(&wire.router) {
                distances.insert(wire.router, distances[&router] + 1);
                queue.push_back(wire.router);
            }
        }
    }
    let (mut path, mut router) = (BTreeMap::new(), trip.to);
    while router != origin && distances.contains_key(&router) {
        let ports = topology.ports(router);
        let first = ((trip.salt >> 32) % u64::from(ports)) as u16;
        let live = (first..ports).chain(0..first).map(PortId).filter(|&port| is_live(router, port));
        let mut neighbours = live.filter_map(|port| topology.wire(router, port));
        let back = neighbours.find(|wire| distances[&wire.router] < distances[&router]).unwrap();
        path.insert(back.router, back.port);
        router = back.router;
    }
    path
}

#[test]
fn routes_are_those_of_a_search_of_the_whole_network() {
    let topologies = [
        lattice("torus", "[7, 6, 2]"),
        lattice("torus", "[40]"),
        lattice("mesh", "[9, 8]"),
        lattice("hyperx", "[4, 3, 5]"),
        dragonfly(9, 4, 2),
        dragonfly(4, 6, 2),
        "kind = 'fat-tree', radix = 6, tiers = 3".into(),
        "kind = 'fat-tree', radix = 8, tiers = 2".into(),
        "kind = 'graph', file = 'wiring', both_ways = 'two-cables'".into(),
    ];
    let (mut random, mut found, mut cut_off) = (Random::new(1, 0), 0, 0);
    for (name, percent) in topologies.iter().flat_map(|name| [2, 10, 40, 150].map(|percent| (name, percent)))
    {
        let topology = &*network(name).topology;
        let mut dead = Dead::new();
        for _ in 0..1 + topology.shape().links * percent / 100 {
            let port = PortId(random.below(topology.shape().most_ports.into()) as u16);
            let (router, start) = (any_router(topology, &mut random), random.below(2));
            cut(&mut dead, topology, router, port, Time(start)..Time(start + 1 + random.below(2)));
        }
        let (cached, origins) =
            (Detours::new(dead.clone()), [(); 4].map(|()| any_router(topology, &mut random)));
        for origin in origins.into_iter().cycle().take(200) {
            let now = Time(random.below(3));
            let (to, salt) = (any_router(topology, &mut random), random.below(u64::MAX));
            let is_live = |router, port| {
                !dead.get(&(router, port)).is_some_and(|spans| spans.iter().any(|span| span.contains(&now)))
            };
            let path = oracle(topology, is_live, origin, Trip { at: origin, to, salt });
            *if path.is_empty() { &mut cut_off } else { &mut found } += 1;
            // A packet that has moved to another process meets an empty cache there.
            for detours in [&cached, &Detours::new(dead.clone())] {
                for &at in path.keys().chain(&[origin, any_router(topology, &mut random)]) {
                    let hop = detours.next_hop(topology, now, origin, Trip { at, to, salt });
                    assert_eq!(hop, path.get(&at).copied(), "{name}: from {origin:?} by {at:?} to {to:?}");
                }
            }
        }
    }
    assert!(found > 4000 && cut_off > 400, "{found} trips had a path, and {cut_off} had none");
}

/// A topology that counts how many ports are looked at.
struct Metered<'a>(&'a dyn Topology, &'a AtomicU64);

impl Topology for Metered<'_> {
    fn shape(&self) -> &Shape {
        self.0.shape()
    }

    fn ports(&self, router: RouterId) -> u16 {
        self.0.ports(router)
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        self.1.fetch_add(1, Relaxed);
        self.0.wire(router, port)
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        self.0.next_hops(trip)
    }

    fn distance_bound(&self, from: RouterId, to: RouterId) -> u32 {
        self.0.distance_bound(from, to)
    }
}

#[test]
fn a_detour_looks_at_a_small_part_of_a_large_network() {
    let topologies = [
        lattice("torus", "[40, 40, 40]"),
        lattice("mesh", "[200, 200]"),
        lattice("hyperx", "[24, 24, 24]"),
        dragonfly(513, 32, 16),
        "kind = 'fat-tree', radix = 64, tiers = 3".into(),
    ];
    let mut random = Random::new(2, 0);
    for name in topologies {
        let topology = &*network(&name).topology;
        let (metered, trips) = (Metered(topology, &AtomicU64::new(0)), 20);
        for trip in 0..trips {
            let (origin, to) = (any_router(topology, &mut random), any_router(topology, &mut random));
            let (mut dead, always) = (Dead::new(), Time::ZERO..Time::MAX);
            // Every other trip is to a router that is down.
            let is_down = trip % 2 == 1;
            for (port, _) in wires(topology, to).filter(|_| is_down) {
                cut(&mut dead, topology, to, port, always.clone());
            }
            cut(&mut dead, topology, origin, wires(topology, origin).next().unwrap().0, always);
            let trip = Trip { at: origin, to, salt: random.below(u64::MAX) };
            assert_eq!(Detours::new(dead).next_hop(&metered, Time::ZERO, origin, trip).is_none(), is_down);
        }
        let (each, all) = (metered.1.load(Relaxed) / trips, 2 * topology.shape().links);
        assert!(each < all / 30, "{name}: a detour looked at {each} ports of {all}");
    }
}

/// In a whole run on a ring whose first link has this `outage`.
fn ports_looked_at(outage: &str) -> u64 {
    let scenario = format!(
        "topology = {{ kind = 'torus', dimensions = [16], endpoints_per_router = 1 }}
         links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '50ns', local = '500ns' }} }}
         router = {{ kind = 'ethernet', delay = '300ns' }}
         transport.kind = 'uet'
         hello = {{ every = '5us', dead_after = 2 }}
         faults = [{{ kind = 'link-down', routers = [0, 1], at = '20us', {outage} }}]
         traffic = [{{ kind = 'uniform', messages = 60, size = '16KiB', load = 0.08 }}]"
    );
    let mut network = Network::build(toml::from_str(&scenario).unwrap(), &mut WiringFile).unwrap();
    let looks = &*Box::leak(Box::default());
    network.0.topology = Box::new(Metered(Box::leak(network.0.topology), looks));
    crate::with_model!(network, |model| _ = warpsim_engine::sequential::simulate(model).unwrap());
    looks.load(Relaxed)
}

#[test]
fn connections_look_no_further_for_the_detours_of_a_flapping_link_than_of_a_dead_one() {
    let [dead, flapping] = ["", "repair_at = '60us', every = '80us', times = 12"].map(ports_looked_at);
    assert!(flapping < dead, "they look at {flapping} ports, and at {dead} if it stays down");
}
