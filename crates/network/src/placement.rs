//! Which LP each router and endpoint is. A router is followed by its endpoints, and routers come in
//! the order that their topology finds best for cutting.

use serde::{Deserialize, Serialize};
use warpsim_model::{LpId, Segment, Time};

use crate::divisor::Divisor;
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::Links;
use crate::numbering::Numbering;
use crate::topology::Topology;

/// Cache lines of busy state, beyond one for each port.
const ROUTER_WEIGHT: u32 = 8;
const ENDPOINT_WEIGHT: u32 = 11;

/// What an LP stands for.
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
    cluster_size: Divisor,
}

impl Regular {
    fn of(sites: &[Site]) -> Option<Self> {
        let first = sites.first()?;
        let cluster_size = sites.iter().take_while(|site| site.cluster == first.cluster).count();
        let formula = Self { lps_each: 1 + first.endpoints, cluster_size: Divisor::new(cluster_size as u32) };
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
    pub numbering: Numbering,
    /// A copy of [`Topology::endpoint_numbers`].
    given_numbers: Option<Vec<EndpointId>>,
    /// The least latency between two routers, and between two of different clusters.
    near: Time,
    far: Time,
    /// Every event between two routers takes at least this much longer than their [separation](Self::separation).
    overhead: Time,
}

impl Placement {
    pub fn new(topology: &dyn Topology, links: &Links, overhead: Time) -> Self {
        let mut sites = Vec::new();
        let mut first_endpoint = 0;
        for router in 0..topology.shape().routers {
            let endpoints = topology.endpoints_at(RouterId(router));
            sites.push(Site { first_endpoint, endpoints, ..Site::default() });
            first_endpoint += endpoints;
        }
        let (mut order, mut lp) = (Vec::new(), 0);
        topology.arrange(&mut |router, cluster| {
            let site = &mut sites[router.index()];
            (site.lp, site.cluster) = (LpId(lp), cluster);
            lp += 1 + site.endpoints;
            order.push(router);
        });
        let near = links.shortest();
        Self {
            regular: Regular::of(&sites),
            sites,
            order,
            numbering: Numbering::new(topology),
            given_numbers: topology.endpoint_numbers().map(Vec::from),
            near,
            far: topology.shape().between_clusters.unwrap_or(near),
            overhead,
        }
    }

    /// The router that an endpoint hangs on, and its place among that router's endpoints.
    #[inline]
    pub fn home(&self, endpoint: EndpointId) -> (RouterId, u32) {
        self.numbering.home(endpoint)
    }

    pub fn endpoints_at(&self, router: RouterId) -> impl Iterator<Item = EndpointId> {
        let Site { first_endpoint, endpoints, .. } = self.sites[router.index()];
        (first_endpoint..first_endpoint + endpoints).map(|position| self.endpoint(position))
    }

    /// The endpoint at a position in the list of them all, router by router.
    fn endpoint(&self, position: u32) -> EndpointId {
        self.given_numbers.as_ref().map_or(EndpointId(position), |numbers| numbers[position as usize])
    }

    /// The router that an endpoint hangs on, and the port.
    pub fn attachment(&self, endpoint: EndpointId, topology: &dyn Topology) -> (RouterId, PortId) {
        let (router, place) = self.home(endpoint);
        (router, PortId(topology.ports(router) + place as u16))
    }

    #[inline]
    pub fn router_lp(&self, router: RouterId) -> LpId {
        self.locate(router).0
    }

    /// A router's LP and its cluster.
    #[inline(always)]
    fn locate(&self, router: RouterId) -> (LpId, u32) {
        match self.regular {
            Some(formula) => formula.locate(router),
            None => (self.sites[router.index()].lp, self.sites[router.index()].cluster),
        }
    }

    #[inline]
    pub fn endpoint_lp(&self, endpoint: EndpointId) -> LpId {
        let (router, place) = self.home(endpoint);
        LpId(self.router_lp(router).0 + 1 + place)
    }

    pub fn node(&self, lp: LpId) -> Node {
        let router = self.order[self.order.partition_point(|&router| self.router_lp(router) <= lp) - 1];
        let site = &self.sites[router.index()];
        match lp.0 - site.lp.0 {
            0 => Node::Router(router),
            after => Node::Endpoint(self.endpoint(site.first_endpoint + after - 1)),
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

    pub fn layout(&self, topology: &dyn Topology) -> Vec<Segment> {
        let segment = |(place, &router): (usize, &RouterId)| {
            let endpoints = self.sites[router.index()].endpoints;
            let weight =
                ROUTER_WEIGHT + u32::from(topology.ports(router)) + endpoints * (1 + ENDPOINT_WEIGHT);
            let latency = self.order.get(place + 1).map_or(self.far, |&next| self.separation(router, next));
            Segment { lps: 1 + endpoints, weight, lookahead: latency.saturating_add(self.overhead) }
        };
        self.order.iter().enumerate().map(segment).collect()
    }
}
