//! Servers: runs of consecutive endpoints, with a switch of their own or a rail for each endpoint.

use warpsim_model::Invalid;

use crate::ids::{EndpointId, RouterId};
use crate::keys::Keys;
use crate::link::BANDWIDTHS;
use crate::server_keys::{ScaleUp, ServerKeys};
use crate::topology::Topology;

const KEYS: Keys = Keys("servers");

/// The kinds of topology whose endpoints hang on leaves.
const TREES: [&str; 3] = ["fat-tree", "clos", "dragonfly-plus"];

#[derive(Clone, Copy)]
pub struct Servers {
    /// The endpoints in each. Without `[servers]`, an endpoint is a server by itself.
    pub size: u32,
    has_rails: bool,
    pub scale_up: Option<ScaleUp>,
}

impl Servers {
    /// `kind` is that of the topology.
    pub fn new(given: ServerKeys, kind: &str, topology: &dyn Topology) -> Result<Self, Invalid> {
        let default = (!given.rails && given.scale_up.is_none()).then_some(1);
        let (size, endpoints) =
            (KEYS.count("endpoints", given.endpoints.or(default))?, topology.shape().endpoints);
        if !endpoints.is_multiple_of(size) {
            let problem = format!("the network's {endpoints} endpoints do not divide into servers of {size}");
            return Err(KEYS.invalid("endpoints", problem, "change it, or the topology"));
        }
        if let Some(ScaleUp { bandwidth, latency }) = given.scale_up {
            KEYS.within("scale_up.bandwidth", bandwidth, BANDWIDTHS)?;
            KEYS.delay("scale_up.latency", latency)?;
        }
        if given.rails {
            if !TREES.contains(&kind) {
                let fix = format!("leave it out, or use one of {TREES:?}");
                return Err(KEYS.invalid("rails", format!("a {kind} has no leaves to be rails"), fix));
            }
            let leaves = endpoints / topology.endpoints_at(RouterId(0));
            if !leaves.is_multiple_of(size) {
                let problem = format!("{leaves} leaves do not divide among {size} rails");
                return Err(KEYS.invalid("rails", problem, "have a multiple of `servers.endpoints` leaves"));
            }
        }
        Ok(Self { size, has_rails: given.rails, scale_up: given.scale_up })
    }

    pub fn server_of(&self, endpoint: EndpointId) -> u32 {
        endpoint.0 / self.size
    }

    /// The switch that carries messages between two endpoints, unless they cross the fabric.
    pub fn switch_between(&self, a: EndpointId, b: EndpointId) -> Option<ScaleUp> {
        self.scale_up.filter(|_| self.server_of(a) == self.server_of(b))
    }

    /// The endpoints of router 0, then of router 1 and so on, unless they are simply numbered in that order. With
    /// rails, each run of as many leaves as a server has endpoints serves as many servers as a leaf has ports.
    pub fn cabling(&self, topology: &dyn Topology) -> Option<Vec<EndpointId>> {
        if !self.has_rails {
            return topology.endpoint_numbers().map(Vec::from);
        }
        let (rails, per_leaf) = (self.size, topology.endpoints_at(RouterId(0)));
        let at = |position: u32| {
            let (leaf, port) = (position / per_leaf, position % per_leaf);
            EndpointId((leaf / rails * per_leaf + port) * rails + leaf % rails)
        };
        Some((0..topology.shape().endpoints).map(at).collect())
    }
}
