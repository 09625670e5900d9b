//! The parts of a fabric that no link joins, such as the rails of a rail-only one. A message for another part goes through
//! its server's switch to an endpoint that is on that part, and on from there.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;

use crate::ids::{EndpointId, RouterId};
use crate::layout::numbering::Numbering;
use crate::topology::{Topology, wires};

/// Each endpoint's part, which is named after its first router.
#[derive(Clone)]
pub struct Islands(Arc<HashMap<EndpointId, RouterId>>);

impl Islands {
    /// It is `None` if the fabric joins all endpoints.
    pub fn new(topology: &dyn Topology, numbering: &Numbering) -> Option<Self> {
        let routers = topology.shape().routers;
        let (mut parts, mut waiting) = (vec![None; routers as usize], Vec::new());
        for first in (0..routers).map(RouterId) {
            waiting.push(first);
            while let Some(router) = waiting.pop() {
                if parts[router.index()].is_none() {
                    parts[router.index()] = Some(first);
                    waiting.extend(wires(topology, router).map(|(_, wire)| wire.router));
                }
            }
        }
        let endpoints = (0..numbering.count()).map(|nth| numbering.nth(nth));
        let parts =
            endpoints.filter_map(|endpoint| Some((endpoint, parts[numbering.home(endpoint).0.index()]?)));
        let (_, first) = parts.clone().next()?;
        parts.clone().any(|(_, part)| part != first).then(|| Self(Arc::new(parts.collect())))
    }

    pub fn join(&self, a: EndpointId, b: EndpointId) -> bool {
        self.0.get(&a) == self.0.get(&b)
    }

    /// The endpoint that forwards a message for another part, in servers of this `size`: the one that has the destination's
    /// place if it can, and otherwise the next that can.
    pub fn relay(&self, from: EndpointId, to: EndpointId, size: u32) -> Option<EndpointId> {
        let mates = (0..size).map(|nth| EndpointId(from.0 / size * size + (to.0 % size + nth) % size));
        // A manifest has no room for a source that is further from its relay.
        mates
            .take_while(|_| !self.join(from, to))
            .find(|&mate| self.join(mate, to) && mate.0.abs_diff(from.0) >> 15 == 0)
    }

    /// Whether every server of this `size` has an endpoint on every part.
    pub fn are_all_bridged(&self, size: u32) -> bool {
        let links = BTreeSet::from_iter(self.0.iter().map(|(endpoint, &part)| (endpoint.0 / size, part)));
        let (servers, parts): (BTreeSet<_>, BTreeSet<_>) = links.iter().copied().unzip();
        links.len() == servers.len() * parts.len()
    }
}
