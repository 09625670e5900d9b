//! What flows share. Each direction of a link is a resource, but links that every flow takes together are one: those of
//! an endpoint that sprays over its planes, and each [bundle](super::tree) of a tree whose flows take all paths.

use std::collections::BTreeMap;

use warpsim_model::{Bandwidth, Time};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_base::spans::is_within;
use warpsim_net_topology::layout::placement::Node;
use warpsim_network::fluid::{Spreading, View};

use super::tree::Tree;

#[derive(Clone, Copy)]
pub enum Side {
    Sending,
    Receiving,
}

/// The links of a resource.
#[derive(Clone, Copy, Default)]
struct Pool {
    links: u32,
    sum: f64,
    slowest: f64,
}

pub struct Resources {
    pub tree: Option<Tree>,
    /// How many resources each side of a NIC has.
    nic_planes: u32,
    first_nic: u32,
    /// That of the bundles, or else of each router's ports.
    first_links: Vec<u32>,
    pools: Vec<Pool>,
    /// Whether the slowest link of a pool sets the pace of all.
    are_even: bool,
    /// By resource: the time for a byte while no link is down.
    paces: Vec<f64>,
}

impl Resources {
    /// It is loaded by what has no path, and carries nothing.
    pub const NOWHERE: u32 = 0;

    pub fn new(view: View) -> Self {
        let (endpoints, routers) = (view.placement.numbering.count(), view.topology.shape().routers);
        let tree = (view.is_tree() && view.spreading() != Spreading::Pinned).then(|| Tree::new(view));
        let nic_planes = if view.keeps_to_planes() { view.placement.planes } else { 1 };
        let first_nic = 1 + 2 * endpoints;
        let mut first_links = vec![first_nic + 2 * endpoints * nic_planes];
        let counts = match &tree {
            Some(tree) => vec![tree.bundles()],
            None => (0..routers).map(|router| view.topology.ports(RouterId(router)).into()).collect(),
        };
        counts.into_iter().for_each(|count| first_links.push(first_links[first_links.len() - 1] + count));
        let pools = vec![Pool::default(); first_links[first_links.len() - 1] as usize];
        let are_even = view.spreading() != Spreading::Adaptive;
        let mut resources =
            Self { tree, nic_planes, first_nic, first_links, pools, are_even, paces: Vec::new() };

        let port = view.servers.scale_up.map_or(0.0, |switch| rate(switch.bandwidth));
        resources.pools[1..first_nic as usize].fill(Pool { links: 1, sum: port, slowest: port });
        let of_routers = (0..routers).map(RouterId).map(|router| {
            (
                Node::Router(router),
                u32::from(view.topology.ports(router)) + view.topology.endpoints_at(router),
            )
        });
        let of_endpoints = (0..endpoints)
            .map(|nth| (Node::Endpoint(view.placement.numbering.nth(nth)), view.placement.planes));
        for (node, ports) in of_routers.chain(of_endpoints) {
            for port in (0..ports as u16).map(PortId) {
                let Some((resource, link)) = resources.of_port(node, port, view) else { continue };
                let (pool, rate) =
                    (&mut resources.pools[resource as usize], rate(view.links[link].bandwidth));
                let slowest = if pool.links == 0 { rate } else { pool.slowest.min(rate) };
                *pool = Pool { links: pool.links + 1, sum: pool.sum + rate, slowest };
            }
        }
        let pace = |capacity: f64| if capacity > 0.0 { 1.0 / capacity } else { 0.0 };
        resources.paces = resources.capacities().into_iter().map(pace).collect();
        resources
    }

    /// Of the endpoint at a `position`, on its scale-up switch.
    pub fn port(&self, position: u32, side: Side) -> u32 {
        1 + 2 * position + side as u32
    }

    pub fn nic(&self, position: u32, plane: u8, side: Side) -> u32 {
        self.first_nic
            + 2 * (position * self.nic_planes + u32::from(plane).min(self.nic_planes - 1))
            + side as u32
    }

    pub fn link(&self, router: RouterId, port: PortId) -> u32 {
        self.first_links[router.index()] + u32::from(port.0)
    }

    pub fn bundle(&self, bundle: u32) -> u32 {
        self.first_links[0] + bundle
    }

    pub fn is_receiving_nic(&self, resource: u32) -> bool {
        (self.first_nic..self.first_links[0]).contains(&resource) && (resource - self.first_nic) % 2 == 1
    }

    pub fn is_between_routers(&self, resource: u32) -> bool {
        resource >= self.first_links[0]
    }

    pub fn count(&self) -> usize {
        self.pools.len()
    }

    #[inline]
    pub fn pace(&self, resource: u32) -> f64 {
        self.paces[resource as usize]
    }

    /// Those of all resources, while no link is down.
    pub fn capacities(&self) -> Vec<f64> {
        self.pools.iter().map(|&pool| self.capacity(pool)).collect()
    }

    /// Those of the resources that have a link which is ever down, at some time.
    pub fn capacities_at(&self, now: Time, view: View) -> impl Iterator<Item = (u32, f64)> {
        let mut pools = BTreeMap::new();
        for (node, port, outages) in view.outages() {
            let Some((resource, link)) = self.of_port(node, port, view) else { continue };
            let pool = pools.entry(resource).or_insert(self.pools[resource as usize]);
            if is_within(outages, now) {
                (pool.links, pool.sum) = (pool.links - 1, pool.sum - rate(view.links[link].bandwidth));
            }
        }
        pools.into_iter().map(|(resource, pool)| (resource, self.capacity(pool)))
    }

    fn capacity(&self, pool: Pool) -> f64 {
        if self.are_even || pool.links == 0 { f64::from(pool.links) * pool.slowest } else { pool.sum }
    }

    /// The resource that a port sends on, and its kind of link, if it is wired.
    pub fn of_port(&self, node: Node, port: PortId, view: View) -> Option<(u32, LinkKind)> {
        let View { topology, placement, .. } = view;
        let (endpoint, plane, side) = match node {
            Node::Endpoint(endpoint) => (endpoint, port.0 as u8, Side::Sending),
            Node::Router(router) => match port.0.checked_sub(topology.ports(router)) {
                Some(place) => (
                    placement.endpoints_at(router).nth(place.into())?,
                    placement.plane_of(router),
                    Side::Receiving,
                ),
                None => {
                    let wire = topology.wire(router, port)?;
                    let bundle =
                        self.tree.as_ref().map(|tree| self.bundle(tree.bundle([router, wire.router])));
                    return Some((bundle.unwrap_or_else(|| self.link(router, port)), wire.link));
                }
            },
        };
        Some((
            self.nic(view.position(endpoint), plane, side),
            placement.attachment(endpoint, plane, topology).2,
        ))
    }
}

pub fn rate(bandwidth: Bandwidth) -> f64 {
    bandwidth.0 as f64 / 8e12
}
