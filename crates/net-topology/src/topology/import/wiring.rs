//! What a topology's file says, whatever its format.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::Time;

use super::rating::Rating;
use crate::ids::RouterId;
use crate::names::Names;
use crate::scenario::server_keys::ServerKeys;
use crate::text_file::Flaw;

/// Whatever it leaves open comes from the scenario's `[links]`. Routers are counted from 0, in the order of their numbers.
#[derive(Default)]
pub struct Wiring {
    pub routers: u32,
    pub cables: Vec<Cable>,
    /// By the file's own number for each endpoint: its router, and its link.
    pub endpoints: BTreeMap<u32, (u32, Rating)>,
    /// How many ports a router is built with, where the file says so.
    pub radices: BTreeMap<u32, u32>,
    /// The numbers of the endpoints that are declared, and have no link.
    pub loose: Vec<u32>,
    pub names: Names,
    /// The latency of a link for which neither the file nor the scenario has one.
    pub fallback: Option<Time>,
    /// What the file says of servers.
    pub servers: ServerKeys,
    /// Of what it says besides, and is left out.
    pub warnings: Vec<Flaw>,
}

impl Wiring {
    /// An endpoint without a link whose server, of this size, has others with one.
    pub fn gap_in_a_server(&self, size: usize) -> Option<u32> {
        let all = Vec::from_iter(BTreeSet::from_iter(self.endpoints.keys().chain(&self.loose).copied()));
        let is_linked = |endpoint: &u32| self.endpoints.contains_key(endpoint);
        let in_use = all.chunks(size).filter(|server| server.iter().any(is_linked));
        in_use.flatten().copied().find(|endpoint| !is_linked(endpoint))
    }

    /// The named routers that have just one link, if the file has no endpoints, and they are three or more and at least half of all.
    pub fn likely_hosts(&self) -> Option<Vec<&String>> {
        let mut links = vec![0u32; self.routers as usize];
        self.cables.iter().flat_map(|cable| cable.ends).for_each(|end| links[end as usize] += 1);
        let stubs = (0..self.routers).map(RouterId).filter(|router| links[router.index()] == 1);
        let names = Vec::from_iter(stubs.filter_map(|router| self.names.of_router(router)));
        (self.endpoints.is_empty() && names.len() >= links.len().div_ceil(2).max(3)).then_some(names)
    }
}

/// A link between two routers, with the rating of the direction that leaves each.
pub struct Cable {
    pub ends: [u32; 2],
    pub ratings: [Rating; 2],
}
