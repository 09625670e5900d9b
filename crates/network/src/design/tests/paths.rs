//! The formulas for a dragonfly's paths are compared with a plain search, and every `sole_hop` and `hashed_hop` with
//! its `next_hops`.

use warpsim_model::{FromScenario, Inputs, Invalid, mix};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::topology::{Previous, Topology, Trip, wires};

use crate::Network;

/// The file of a graph: a ring, with a hub that has over a hundred ports.
struct WiringFile;

impl Inputs for WiringFile {
    fn read(&mut self, _: &str) -> std::io::Result<String> {
        Ok((0..140).map(|router| format!("{router},{}\n{router},140\n", (router + 1) % 140)).collect())
    }

    fn warn(&mut self, _: Invalid) {}
}

fn topology(keys: &str, rule: &str) -> Box<dyn Topology> {
    let scenario = format!(
        "topology = {{ {keys}, endpoints_per_router = 1 }}
         routing = {{ kind = '{rule}' }}
         links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '10ns', local = '20ns', global = '90ns' }} }}
         router = {{ delay = '100ns', buffer = '32KiB' }}
         transport = {{ kind = 'none' }}
         traffic = [{{ kind = 'uniform', messages = 1, size = '1KiB', load = 0.1 }}]"
    );
    Network::build(toml::from_str(&scenario).unwrap(), &mut WiringFile).unwrap().0.topology
}

/// From one link between two groups to several for each router.
fn dragonflies() -> impl Iterator<Item = (u32, String)> {
    [(9, 4, 2), (6, 5, 2), (5, 7, 2), (4, 5, 3), (3, 3, 5), (2, 1, 3), (1, 4, 1), (2, 130, 1), (3, 131, 1)]
        .into_iter()
        .map(|(groups, size, globals)| {
            let keys =
                format!("groups = {groups}, routers_per_group = {size}, global_links_per_router = {globals}");
            (size, format!("kind = 'dragonfly', {keys}"))
        })
}

/// Some two thousand at most.
fn trips(topology: &dyn Topology) -> impl Iterator<Item = Trip> {
    let routers = topology.shape().routers;
    let pairs = (0..routers * routers).step_by(if routers > 45 { 73 } else { 1 });
    let trips = pairs.map(move |pair| (RouterId(pair / routers), RouterId(pair % routers), u64::from(pair)));
    trips.filter(|(at, to, _)| at != to).map(|(at, to, salt)| Trip { at, to, salt })
}

#[test]
fn a_dragonfly_offers_just_the_shortest_paths_over_one_global_link() {
    for (size, keys) in dragonflies() {
        let dragonfly = &*topology(&keys, "ugal");
        for trip in trips(dragonfly) {
            let (group, goal) = (trip.at.0 / size, trip.to.0 / size);
            let mut paths = Vec::new();
            for gateway in (group * size..(group + 1) * size).map(RouterId) {
                for (port, wire) in wires(dragonfly, gateway).filter(|(_, wire)| wire.router.0 / size == goal)
                {
                    let first = if gateway == trip.at { port } else { PortId((gateway.0 % size) as u16) };
                    paths
                        .push((1 + u32::from(gateway != trip.at) + u32::from(wire.router != trip.to), first));
                }
            }
            paths.sort_unstable();
            paths.dedup();
            let shortest = paths.iter().filter(|path| path.0 == paths[0].0).map(|path| path.1);
            assert!(dragonfly.next_hops(trip).iter().eq(shortest), "{keys}: {trip:?}");
            assert_eq!(dragonfly.distance(trip.at, trip.to), Some(paths[0].0), "{keys}: {trip:?}");
        }
    }
}

#[test]
fn a_sole_hop_is_the_only_next_hop_and_has_its_class() {
    let lattices = ["torus", "mesh", "hyperx"].map(|kind| format!("kind = '{kind}', dimensions = [2, 4, 5]"));
    let graph = "kind = 'graph', file = 'wiring.csv'".to_owned();
    for keys in dragonflies().map(|(_, keys)| keys).chain(lattices).chain([graph]) {
        for rule in ["minimal", "adaptive"] {
            let topology = &*topology(&keys, rule);
            for trip in trips(topology) {
                let from_endpoint = (None, Previous { input: PortId(topology.ports(trip.at)), class: 0 });
                let from_routers =
                    wires(topology, trip.at).take(8).map(|(input, _)| Previous { input, class: 0 });
                for (previous, given) in from_routers.map(|hop| (Some(hop), hop)).chain([from_endpoint]) {
                    let Some((port, class)) = topology.sole_hop(trip.at, trip.to, given) else { continue };
                    assert_eq!(topology.next_hops(trip).sole(), Some(port), "{keys}: {trip:?}");
                    assert_eq!(
                        topology.class(trip, previous, port),
                        class,
                        "{keys}, {rule}: {trip:?}, {given:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn hashed_hops_and_forks_agree_with_the_next_hops() {
    let trees = [
        "kind = 'fat-tree', radix = 6, tiers = 3, planes = 2",
        "kind = 'fat-tree', radix = 300, tiers = 2",
        "kind = 'clos', children = [2, 3, 2, 3], parents = [1, 2, 3, 2], links = [1, 2, 1, 3]",
        "kind = 'torus', dimensions = [2, 4, 5]",
    ];
    for keys in dragonflies().map(|(_, keys)| keys).chain(trees.map(String::from)) {
        let topology = &*topology(&keys, "ecmp");
        let is_possible = |trip: &Trip| {
            topology.endpoints_at(trip.to) > 0
                && topology.first_of_plane(trip.at) == topology.first_of_plane(trip.to)
        };
        for trip in trips(topology).filter(is_possible) {
            let hash = mix(trip.salt);
            assert_eq!(
                topology.hashed_hop(trip, hash),
                topology.next_hops(trip).at_share(hash),
                "{keys}: {trip:?}"
            );
            if let Some(fork) = topology.fork(trip.at) {
                let leaf = RouterId(trip.to.0 - topology.first_of_plane(trip.to).0);
                let ports = Vec::from_iter(topology.next_hops(trip).iter().map(|port| u32::from(port.0)));
                assert_eq!(Vec::from_iter(fork.ports_towards(leaf)), ports, "{keys}: {trip:?}");
            }
        }
    }
}
