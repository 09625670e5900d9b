//! Servers: runs of consecutive endpoints, with a switch of their own or a rail for each endpoint.

use std::sync::Arc;

use foldhash::HashSet;
use warpsim_model::{Inputs, Invalid};

use crate::ids::{EndpointId, RouterId};
use crate::layout::islands::Islands;
use crate::layout::numbering::Numbering;
use crate::link::BANDWIDTHS;
use crate::scenario::keys::Keys;
use crate::scenario::server_keys::{ScaleUp, ServerKeys};
use crate::topology::Topology;

const KEYS: Keys = Keys("servers");

/// The kinds of topology whose endpoints hang on leaves.
const TREES: [&str; 3] = ["fat-tree", "clos", "dragonfly-plus"];

/// A manifest has no room for a source whose number is further from that of its relay.
const FURTHEST_RELAY: u32 = i16::MAX as u32;

#[derive(Clone)]
pub struct Servers {
    /// The endpoints in each. Without `[servers]`, an endpoint is a server by itself.
    pub size: u32,
    has_rails: bool,
    pub scale_up: Option<ScaleUp>,
    /// If their switches have to forward.
    islands: Option<Islands>,
    /// If the endpoints' numbers are not their positions.
    numbering: Option<Arc<Numbering>>,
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
        Ok(Self { size, has_rails: given.rails, scale_up: given.scale_up, islands: None, numbering: None })
    }

    /// Learns the endpoints' numbers and whether the switches have to forward, and warns if that does not join all endpoints.
    pub fn bridge(
        &mut self,
        topology: &dyn Topology,
        numbering: &Numbering,
        inputs: &mut dyn Inputs,
    ) -> Result<(), Invalid> {
        self.numbering = numbering.has_gaps().then(|| Arc::new(numbering.clone()));
        self.islands = self.scale_up.and_then(|_| Islands::new(topology, numbering));
        let Some(islands) = &self.islands else { return Ok(()) };
        let span = |server| self.endpoint_at(server, self.size - 1).0 - self.endpoint_at(server, 0).0;
        if (0..numbering.count() / self.size).any(|server| span(server) > FURTHEST_RELAY) {
            let problem = format!(
                "a server can't forward between endpoints whose numbers are over {FURTHEST_RELAY} apart"
            );
            return Err(KEYS.invalid("endpoints", problem, "use smaller servers, or join the routers"));
        }
        if !islands.are_all_bridged(|endpoint| self.server_of(endpoint)) {
            let problem =
                "the routers are not all connected, and not every server has an endpoint on every part";
            inputs.warn(KEYS.invalid("scale_up", problem, "packets that have no path will be dropped"));
        }
        Ok(())
    }

    /// How many endpoints have lower numbers.
    fn position(&self, endpoint: EndpointId) -> u32 {
        self.numbering.as_ref().map_or(endpoint.0, |it| it.position(endpoint).expect("the endpoint exists"))
    }

    pub fn server_of(&self, endpoint: EndpointId) -> u32 {
        self.position(endpoint) / self.size
    }

    /// An endpoint's place in its server, which is also its rail.
    pub fn place_of(&self, endpoint: EndpointId) -> u32 {
        self.position(endpoint) % self.size
    }

    pub fn endpoint_at(&self, server: u32, place: u32) -> EndpointId {
        let position = server * self.size + place;
        self.numbering.as_ref().map_or(EndpointId(position), |it| it.nth(position))
    }

    /// Where a message goes through its source's switch, if it does: to its destination, or to the endpoint that forwards it.
    pub fn through_switch(&self, from: EndpointId, to: EndpointId) -> Option<EndpointId> {
        self.switch_between(from, to).map(|_| to).or_else(|| self.relay(from, to))
    }

    /// The endpoint that forwards a message for another part of the fabric: the one that has the destination's
    /// place if it can, and otherwise the next that can.
    fn relay(&self, from: EndpointId, to: EndpointId) -> Option<EndpointId> {
        let islands = self.islands.as_ref().filter(|islands| !islands.join(from, to))?;
        let (server, place) = (self.server_of(from), self.place_of(to));
        let mut mates = (0..self.size).map(|nth| self.endpoint_at(server, (place + nth) % self.size));
        mates.find(|&mate| islands.join(mate, to))
    }

    /// Whether a message among these endpoints may go through a switch.
    pub fn may_use_switches(&self, group: &[EndpointId]) -> bool {
        let servers = HashSet::from_iter(group.iter().map(|&endpoint| self.server_of(endpoint)));
        let is_parted = |islands: &Islands| group.iter().any(|&other| !islands.join(group[0], other));
        servers.len() < group.len() || self.islands.as_ref().is_some_and(is_parted)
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
