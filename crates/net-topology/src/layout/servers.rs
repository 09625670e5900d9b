//! Servers: runs of consecutive endpoints, with a switch of their own, or rails.

use std::sync::Arc;

use foldhash::HashSet;
use warpsim_model::{Inputs, Invalid};

use crate::ids::{EndpointId, RouterId};
use crate::layout::islands::Islands;
use crate::layout::numbering::Numbering;
use crate::link::BANDWIDTHS;
use crate::scenario::keys::Keys;
use crate::scenario::server_keys::{Rails, ScaleUp, ScaleUpKeys, ServerKeys};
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
    /// How many rails their endpoints are cabled to, if any.
    rails: Option<u32>,
    pub scale_up: Option<ScaleUp>,
    /// If their switches have to forward.
    islands: Option<Islands>,
    /// If the endpoints' numbers are not their positions.
    numbering: Option<Arc<Numbering>>,
}

impl Servers {
    /// `kind` is that of the topology.
    pub fn new(given: ServerKeys, kind: &str, topology: &dyn Topology) -> Result<Self, Invalid> {
        let rails = given.rails.filter(|&rails| rails != Rails::Flag(false));
        let default = (rails.is_none() && given.scale_up.is_none()).then_some(1);
        let (size, endpoints) =
            (KEYS.count("endpoints", given.endpoints.or(default))?, topology.shape().endpoints);
        if !endpoints.is_multiple_of(size) {
            let problem = format!("the network's {endpoints} endpoints do not divide into servers of {size}");
            return Err(KEYS.invalid("endpoints", problem, "change it, or the topology"));
        }
        let scale_up = given.scale_up.map(switch).transpose()?;
        let rails = rails.map(|rails| count_rails(rails, size, kind, topology)).transpose()?;
        Ok(Self { size, rails, scale_up, islands: None, numbering: None })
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
        let span = |server| self.endpoint_at(server, self.size - 1).0 - self.endpoint_at(server, 0).0;
        let (servers, may_forward) =
            (numbering.count() / self.size, self.islands.is_some() || self.always_forward());
        if may_forward && servers > 1 && (0..servers).any(|server| span(server) > FURTHEST_RELAY) {
            let problem = format!(
                "a server can't forward between endpoints whose numbers are over {FURTHEST_RELAY} apart"
            );
            return Err(KEYS.invalid("endpoints", problem, "use smaller servers"));
        }
        let Some(islands) = &self.islands else { return Ok(()) };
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

    /// An endpoint's place in its server. Those with the same place are on the same rail.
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

    fn always_forward(&self) -> bool {
        self.scale_up.is_some_and(|switch| switch.always_forwards)
    }

    /// The endpoint that forwards a message for another server: the one that has the destination's place if that has a
    /// path there, and otherwise the next that has.
    fn relay(&self, from: EndpointId, to: EndpointId) -> Option<EndpointId> {
        let reaches = |mate| self.islands.as_ref().is_none_or(|islands| islands.join(mate, to));
        if !self.always_forward() && reaches(from) {
            return None;
        }
        let (server, place) = (self.server_of(from), self.place_of(to));
        let mut mates = (0..self.size).map(|nth| self.endpoint_at(server, (place + nth) % self.size));
        mates.find(|&mate| reaches(mate)).filter(|&mate| mate != from)
    }

    /// Whether a message among these endpoints may go through a switch.
    pub fn may_use_switches(&self, group: &[EndpointId]) -> bool {
        let servers = HashSet::from_iter(group.iter().map(|&endpoint| self.server_of(endpoint)));
        let is_parted = |islands: &Islands| group.iter().any(|&other| !islands.join(group[0], other));
        let is_off_rail = |&other: &EndpointId| self.place_of(other) != self.place_of(group[0]);
        servers.len() < group.len()
            || self.always_forward() && group.iter().any(is_off_rail)
            || self.islands.as_ref().is_some_and(is_parted)
    }

    /// The switch that carries messages between two endpoints, unless they cross the fabric.
    pub fn switch_between(&self, a: EndpointId, b: EndpointId) -> Option<ScaleUp> {
        self.scale_up.filter(|_| self.server_of(a) == self.server_of(b))
    }

    /// The endpoints of router 0, then of router 1 and so on, unless they are simply numbered in that order. With
    /// rails, consecutive endpoints are dealt out over a run of as many [segments](segment) as there are rails, until those are full.
    pub fn cabling(&self, topology: &dyn Topology) -> Option<Vec<EndpointId>> {
        let Some(rails) = self.rails else { return topology.endpoint_numbers().map(Vec::from) };
        let ports = segment(topology);
        let at = |position: u32| {
            let (segment, port) = (position / ports, position % ports);
            EndpointId((segment / rails * ports + port) * rails + segment % rails)
        };
        Some((0..topology.shape().endpoints).map(at).collect())
    }
}

fn switch(given: ScaleUpKeys) -> Result<ScaleUp, Invalid> {
    Ok(ScaleUp {
        bandwidth: KEYS.within("scale_up.bandwidth", given.bandwidth, BANDWIDTHS)?,
        latency: KEYS.delay("scale_up.latency", given.latency)?,
        reduces: given.reduction.unwrap_or(false),
        always_forwards: given.forwarding.unwrap_or(true),
    })
}

/// How many endpoints a part of a tree has that serves one rail. That is a leaf, or a whole pod if no tier joins the pods.
fn segment(topology: &dyn Topology) -> u32 {
    let per_leaf = topology.endpoints_at(RouterId(0));
    let is_apart = |&leaf: &u32| topology.distance(RouterId(0), RouterId(leaf)).is_none();
    per_leaf * (1..topology.shape().endpoints / per_leaf).find(is_apart).unwrap_or(1)
}

/// The number of rails that servers of this `size` have, on a topology of this `kind`.
fn count_rails(given: Rails, size: u32, kind: &str, topology: &dyn Topology) -> Result<u32, Invalid> {
    if !TREES.contains(&kind) {
        let fix = format!("leave it out, or use one of {TREES:?}");
        return Err(KEYS.invalid("rails", format!("a {kind} has no leaves to be rails"), fix));
    }
    let rails = match given {
        Rails::Count(count) => KEYS.count("rails", count)?,
        Rails::Flag(_) => size,
    };
    if !size.is_multiple_of(rails) {
        let problem = format!("a server's {size} endpoints do not divide among {rails} rails");
        return Err(KEYS.invalid("rails", problem, format!("use a number that divides {size}")));
    }
    let ports = segment(topology);
    let segments = topology.shape().endpoints / ports;
    if !segments.is_multiple_of(rails) {
        let name = if ports == topology.endpoints_at(RouterId(0)) { "leaves" } else { "pods" };
        let fix =
            format!("have a multiple of {rails} {name}, or give another number of rails, as in `rails = 4`");
        return Err(KEYS.invalid(
            "rails",
            format!("{segments} {name} do not divide among {rails} rails"),
            fix,
        ));
    }
    Ok(rails)
}
