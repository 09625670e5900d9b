//! Which LP each router and endpoint is. A router is followed by its endpoints, and routers come in
//! the order that their topology finds best for cutting. With several planes, an endpoint's *home* is its router in
//! plane 0, which the twins of that router come just before. A segment ends with its routers' [slices](Slicing), if they have any.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Invalid, LpId, Segment, TieOrder, Time};

use crate::divisor::{Divisor, SmallDivisor};
use crate::ids::{EndpointId, PortId, RouterId};
use crate::layout::addresses::Addresses;
use crate::layout::numbering::Numbering;
use crate::layout::servers::Servers;
use crate::link::{LinkKind, Links, Tier};
use crate::names::Names;
use crate::scenario::keys::Keys;
use crate::scenario::number_or_text::NumberOrText;
use crate::topology::Topology;
use crate::topology::slicing::{Slice, Slicing};

/// Cache lines of busy state, beyond one for each port.
const ROUTER_WEIGHT: u32 = 8;
const ENDPOINT_WEIGHT: u32 = 11;

/// What an LP stands for. A slice goes by the router that it leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Node {
    Router(RouterId),
    Endpoint(EndpointId),
}

#[derive(Clone, Copy, Default)]
struct Site {
    lp: LpId,
    cluster: u32,
    /// How many endpoints the routers with lower numbers have.
    first_endpoint: u32,
    endpoints: u32,
}

/// Routers in the order of their numbers, with equally many endpoints, in clusters of one size.
#[derive(Clone, Copy)]
struct Regular {
    lps_each: u32,
    spacing: Option<SmallDivisor>,
    cluster_size: Divisor,
}

impl Regular {
    fn of(sites: &[Site]) -> Option<Self> {
        let first = sites.first()?;
        let cluster_size = sites.iter().take_while(|site| site.cluster == first.cluster).count();
        let formula = Self {
            lps_each: 1 + first.endpoints,
            spacing: (first.endpoints < 1 << 16).then(|| SmallDivisor::new(1 + first.endpoints)),
            cluster_size: Divisor::new(cluster_size as u32),
        };
        let mut routers = (0..).map(RouterId).zip(sites);
        routers.all(|(router, site)| formula.locate(router) == (site.lp, site.cluster)).then_some(formula)
    }

    #[inline(always)]
    fn locate(self, RouterId(router): RouterId) -> (LpId, u32) {
        (LpId(router.wrapping_mul(self.lps_each)), self.cluster_size.split(router).0)
    }
}

pub struct Placement {
    /// By router.
    sites: Vec<Site>,
    /// A formula for the LPs and the clusters of those, if there is one, since a large table is slow to read.
    regular: Option<Regular>,
    order: Vec<RouterId>,
    /// A bit for each LP, which is set if it is a router or a slice.
    router_bits: Vec<u64>,
    pub slicing: Option<Slicing>,
    /// By LP, if there are slices or a drawing order: see [`Self::ordinal`].
    ordinals: Vec<u32>,
    /// If there is a drawing order, ties go by that too.
    pub tie_order: Option<TieOrder>,
    pub numbering: Numbering,
    pub addresses: Addresses,
    pub names: Names,
    pub planes: u32,
    routers_per_plane: u32,
    /// See [`Servers::cabling`].
    given_numbers: Option<Vec<EndpointId>>,
    /// The least latency between two routers, and between two of different clusters.
    near: Time,
    far: Time,
    /// Of an endpoint's link.
    shortest_to_endpoint: Time,
    /// Every event between two routers takes at least this much longer than their [separation](Self::separation).
    pub overhead: Time,
}

impl Placement {
    pub fn new(
        topology: &dyn Topology,
        names: Names,
        planes: u32,
        servers: &Servers,
        links: &Links,
        overhead: Time,
        mut slicing: Option<Slicing>,
    ) -> Self {
        let (routers_per_plane, given_numbers) =
            (topology.shape().routers / planes, servers.cabling(topology));
        let mut sites = Vec::new();
        let mut first_endpoint = 0;
        for router in 0..topology.shape().routers {
            let endpoints =
                if router < routers_per_plane { topology.endpoints_at(RouterId(router)) } else { 0 };
            sites.push(Site { first_endpoint, endpoints, ..Site::default() });
            first_endpoint += endpoints;
        }
        let (mut order, mut lp, mut sliced) = (Vec::new(), 0, 0);
        topology.arrange(&mut |router, cluster| {
            let site = &mut sites[router.index()];
            (site.lp, site.cluster) = (LpId(lp), cluster);
            lp += 1 + site.endpoints;
            order.push(router);
            if let Some(slicing) =
                slicing.as_mut().filter(|_| site.endpoints == topology.endpoints_at(router))
            {
                for &child in &order[std::mem::replace(&mut sliced, order.len())..] {
                    lp += slicing.add(child, LpId(lp), topology);
                }
            }
        });
        let mut router_bits = vec![0; lp.div_ceil(64) as usize];
        let slices = slicing.iter().flat_map(|slicing| &slicing.slices).map(|slice| slice.lp);
        sites
            .iter()
            .map(|site| site.lp)
            .chain(slices)
            .for_each(|lp| router_bits[lp.index() / 64] |= 1 << (lp.0 % 64));
        let mut ordinals = Vec::new();
        if let Some(slicing) = &mut slicing {
            slicing.link(lp, |router| sites[router.index()].lp, topology);
            ordinals.extend((0..lp).map(|lp| lp - slicing.before(LpId(lp)) as u32));
        }
        if let Some(routers) = topology.drawing_order() {
            ordinals.resize(lp as usize, 0);
            let twins =
                |&RouterId(router)| (0..planes).rev().map(move |plane| plane * routers_per_plane + router);
            let in_order = routers.iter().flat_map(twins).map(|router| sites[router as usize]);
            for (ordinal, lp) in (0..).zip(in_order.flat_map(|site| site.lp.0..=site.lp.0 + site.endpoints)) {
                ordinals[lp as usize] = ordinal;
            }
        }
        let numbering = Numbering::new(topology, routers_per_plane, given_numbers.as_deref());
        let near = links.shortest();
        let to_endpoints = links.kinds().iter().filter(|link| link.tier == Tier::Endpoint);
        Self {
            regular: Regular::of(&sites),
            sites,
            order,
            router_bits,
            slicing,
            tie_order: topology.drawing_order().map(|_| TieOrder::new(ordinals.clone())),
            ordinals,
            addresses: Addresses::new(&numbering),
            numbering,
            names,
            planes,
            routers_per_plane,
            given_numbers,
            near,
            far: topology.shape().between_clusters.unwrap_or(near),
            shortest_to_endpoint: to_endpoints.map(|link| link.latency).min().unwrap_or_default(),
            overhead,
        }
    }

    /// The router that an endpoint hangs on, and its place among that router's endpoints.
    #[inline]
    pub fn home(&self, endpoint: EndpointId) -> (RouterId, u32) {
        self.numbering.home(endpoint)
    }

    /// The same in any plane.
    #[inline]
    pub fn home_in(&self, plane: u8, endpoint: EndpointId) -> (RouterId, u32) {
        let (RouterId(router), place) = self.home(endpoint);
        (RouterId(u32::from(plane) * self.routers_per_plane + router), place)
    }

    /// A router's plane, which is also the port by which its endpoints reach it.
    pub fn plane_of(&self, router: RouterId) -> u8 {
        (router.0 / self.routers_per_plane) as u8
    }

    /// The router that has the same place in plane 0.
    pub fn twin(&self, router: RouterId) -> RouterId {
        RouterId(router.0 % self.routers_per_plane)
    }

    pub fn endpoints_at(&self, router: RouterId) -> impl Iterator<Item = EndpointId> {
        let Site { first_endpoint, endpoints, .. } = self.sites[self.twin(router).index()];
        (first_endpoint..first_endpoint + endpoints).map(|position| self.endpoint(position))
    }

    /// The endpoint at a position in the list of them all, router by router.
    fn endpoint(&self, position: u32) -> EndpointId {
        self.given_numbers.as_ref().map_or(EndpointId(position), |numbers| numbers[position as usize])
    }

    /// The router that an endpoint hangs on in a plane, that router's port, and the link to it.
    pub fn attachment(
        &self,
        endpoint: EndpointId,
        plane: u8,
        topology: &dyn Topology,
    ) -> (RouterId, PortId, LinkKind) {
        let (router, place) = self.home_in(plane, endpoint);
        (router, PortId(topology.ports(router) + place as u16), topology.endpoint_link_at(router, endpoint))
    }

    /// The endpoint whose number or name a key of the scenario has.
    pub fn find_endpoint(
        &self,
        keys: Keys,
        key: &str,
        given: Option<&NumberOrText>,
    ) -> Result<EndpointId, Invalid> {
        self.numbering.named(keys, key, Some(self.names.endpoint_number(keys, key, given)?))
    }

    /// Of an endpoint's links together.
    pub fn bandwidth_of(&self, endpoint: EndpointId, topology: &dyn Topology, links: &Links) -> Bandwidth {
        let link = |plane| topology.endpoint_link_at(self.home_in(plane as u8, endpoint).0, endpoint);
        Bandwidth((0..self.planes).map(|plane| links[link(plane)].bandwidth.0).sum())
    }

    #[inline]
    pub fn router_lp(&self, router: RouterId) -> LpId {
        self.locate(router).0
    }

    /// A router's LP and its cluster.
    #[inline(always)]
    pub fn locate(&self, router: RouterId) -> (LpId, u32) {
        match self.regular {
            Some(formula) => formula.locate(router),
            None => (self.sites[router.index()].lp, self.sites[router.index()].cluster),
        }
    }

    /// What divides a router's LP to give its number, if anything does.
    #[inline]
    pub fn router_spacing(&self) -> Option<SmallDivisor> {
        self.regular?.spacing
    }

    #[inline]
    pub fn endpoint_lp(&self, endpoint: EndpointId) -> LpId {
        let (router, place) = self.home(endpoint);
        LpId(self.router_lp(router).0 + 1 + place)
    }

    #[inline]
    pub fn is_router(&self, lp: LpId) -> bool {
        self.router_bits[lp.index() / 64] >> (lp.0 % 64) & 1 == 1
    }

    /// How many LPs there are, if any is a slice.
    pub fn lps(&self) -> usize {
        self.ordinals.len()
    }

    /// An LP's place among those that are no slices, in any [drawing order](Topology::drawing_order). Random numbers go by that,
    /// so neither slicing nor a link's length changes any.
    #[inline]
    pub fn ordinal(&self, lp: LpId) -> u64 {
        self.ordinals.get(lp.index()).copied().unwrap_or(lp.0).into()
    }

    pub fn slice(&self, lp: LpId) -> Option<&Slice> {
        self.slicing.as_ref()?.slice(lp)
    }

    /// The LP that has one of a router's outputs, and its number there.
    pub fn output(&self, router: RouterId, port: PortId, topology: &dyn Topology) -> (LpId, PortId) {
        let in_slice = self.slicing.as_ref().and_then(|slicing| {
            slicing.parent(self.router_lp(router))?.fork.child_and_cable(port)?;
            let far = topology.wire(router, port)?;
            slicing.output_to(self.router_lp(far.router), far)
        });
        in_slice.unwrap_or((self.router_lp(router), port))
    }

    /// The router or the endpoint that a packet comes to, and its port, from the LP and the port of the packet's event.
    #[inline]
    pub fn input(&self, lp: LpId, port: PortId, topology: &dyn Topology) -> (LpId, PortId) {
        let Some((slicing, slice)) = self.slicing.as_ref().zip(self.slice(lp)) else { return (lp, port) };
        let [output, input] = Slicing::split(port, slicing.input_bits);
        (self.router_lp(slice.origin(output, topology).router), input)
    }

    /// The LP that sends such an event.
    pub fn sender(&self, lp: LpId, port: PortId, topology: &dyn Topology) -> Option<LpId> {
        let (lp, port) = self.input(lp, port, topology);
        match self.node(lp) {
            Node::Router(router) if port.0 < topology.ports(router) => {
                topology.wire(router, port).map(|far| self.output(far.router, far.port, topology).0)
            }
            _ => self.far_end(lp, port, topology),
        }
    }

    /// What is wired to a port, if anything is.
    pub fn far_end(&self, lp: LpId, port: PortId, topology: &dyn Topology) -> Option<LpId> {
        Some(match self.node(lp) {
            Node::Endpoint(endpoint) => self.router_lp(self.home_in(port.0 as u8, endpoint).0),
            Node::Router(router) => match port.0.checked_sub(topology.ports(router)) {
                Some(place) => self.endpoint_lp(self.endpoints_at(router).nth(place.into())?),
                None => self.router_lp(topology.wire(router, port)?.router),
            },
        })
    }

    pub fn node(&self, lp: LpId) -> Node {
        if let Some(slice) = self.slice(lp) {
            return Node::Router(slice.child);
        }
        let router = match self.regular {
            Some(Regular { lps_each, .. }) => RouterId((lp.0 / lps_each).min(self.sites.len() as u32 - 1)),
            None => self.order[self.order.partition_point(|&router| self.router_lp(router) <= lp) - 1],
        };
        let site = &self.sites[router.index()];
        match lp.0 - site.lp.0 {
            0 => Node::Router(router),
            after => Node::Endpoint(self.endpoint(site.first_endpoint + after - 1)),
        }
    }

    /// The number that tables have for it.
    pub fn number(&self, node: Node) -> u64 {
        match node {
            Node::Router(router) => self.names.number(router),
            Node::Endpoint(endpoint) => endpoint.0.into(),
        }
    }

    /// What sentences call it.
    pub fn name(&self, node: Node) -> String {
        match node {
            Node::Router(router) => self.names.router(router),
            Node::Endpoint(endpoint) => self.names.endpoint(endpoint),
        }
    }

    /// A latency that no path between two routers beats, and that of the longest seam between them.
    #[inline]
    pub fn separation(&self, a: RouterId, b: RouterId) -> Time {
        if a == b {
            Time::ZERO
        } else if self.locate(a).1 == self.locate(b).1 {
            self.near
        } else {
            self.far
        }
    }

    /// A latency that no path beats between endpoints of two routers that are at least so many `links` apart.
    #[inline]
    pub fn least_latency(&self, a: RouterId, b: RouterId, links: u32) -> Time {
        self.shortest_to_endpoint * 2 + self.separation(a, b) + self.near * links.saturating_sub(1).into()
    }

    /// Each router is a segment with its endpoints, and with its twins if it has any endpoints.
    pub fn layout(&self, topology: &dyn Topology, servers: &Servers) -> Vec<Segment> {
        let (mut segments, mut segment_of) = (Vec::new(), vec![0; self.sites.len()]);
        let (mut lps, mut weight) = (0, 0);
        let mut slices = self.slicing.iter().flat_map(|slicing| &slicing.slices).peekable();
        for (place, &router) in self.order.iter().enumerate() {
            let (own, served) = (self.sites[router.index()].endpoints, topology.endpoints_at(router));
            lps +=
                1 + own + std::iter::from_fn(|| slices.next_if(|slice| slice.child == router)).count() as u32;
            let fork = topology.fork(router).filter(|_| self.slicing.is_some());
            weight +=
                ROUTER_WEIGHT + fork.map_or(topology.ports(router).into(), |fork| 2 * fork.ports_up) + served;
            weight += own * (ENDPOINT_WEIGHT + 2 * (self.planes - 1));
            segment_of[router.index()] = segments.len();
            if own == served {
                let latency =
                    self.order.get(place + 1).map_or(self.far, |&next| self.separation(router, next));
                segments.push(Segment { lps, weight, lookahead: latency.saturating_add(self.overhead) });
                (lps, weight) = (0, 0);
            }
        }
        if let Some(switch) = servers.scale_up {
            // A seam that parts a server is no longer than the way through its switch.
            let endpoints =
                Vec::from_iter((0..self.numbering.count()).map(|position| self.numbering.nth(position)));
            let mut crossings = vec![0i64; segments.len()];
            for pair in endpoints.windows(2).filter(|pair| servers.switch_between(pair[0], pair[1]).is_some())
            {
                let [a, b] = [0, 1].map(|end| segment_of[self.home(pair[end]).0.index()]);
                crossings[a.min(b)] += 1;
                crossings[a.max(b)] -= 1;
            }
            let mut crossing = 0;
            for (segment, change) in segments.iter_mut().zip(crossings) {
                crossing += change;
                if crossing > 0 {
                    segment.lookahead = segment.lookahead.min(switch.latency);
                }
            }
        }
        segments
    }
}
