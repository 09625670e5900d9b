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

    /// Whether every server has an endpoint on every part.
    pub fn are_all_bridged(&self, server_of: impl Fn(EndpointId) -> u32) -> bool {
        let links = BTreeSet::from_iter(self.0.iter().map(|(&endpoint, &part)| (server_of(endpoint), part)));
        let (servers, parts): (BTreeSet<_>, BTreeSet<_>) = links.iter().copied().unzip();
        links.len() == servers.len() * parts.len()
    }
}
