//! Where the ranks of a group are: at which endpoints, and in which servers.

use std::cell::RefCell;

use foldhash::HashMap;
use warpsim_model::Bytes;

use super::collective::{Algorithm, Operation, Spread};
use super::rings;
use crate::ids::EndpointId;
use crate::traffic::blueprint::Blueprint;

/// The ranks that are watched, at least and at most.
const WATCHED: [usize; 2] = [128, 2048];

/// Of one or more groups that have the same number of ranks.
pub struct Layout {
    pub ranks: u32,
    pub spread: Spread,
    /// Each run of so many ranks is on one endpoint.
    pub per_endpoint: u32,
    /// By place, in the group that is in the most servers.
    pub endpoints: Vec<EndpointId>,
    /// The places of all its ranks at some routers, which stand for the rest in an estimate.
    pub watched: Vec<u32>,
    /// How many ranks all groups have for each of that one's, at its first endpoint and at its first router.
    pub alongside: [f64; 2],
    /// The algorithms that have been chosen so far.
    pub defaults: RefCell<HashMap<(Operation, Bytes), Algorithm>>,
}

impl Layout {
    pub fn new<G: IntoIterator<Item = u32>>(groups: impl IntoIterator<Item = G>, entry: &Blueprint) -> Self {
        let (servers, mut widest, mut per_endpoint) = (entry.servers(), Vec::new(), 0);
        let mut spread = Spread { per_server: 0, servers: 0, rings: 1 };
        let mut all = Vec::new();
        for group in groups {
            let group = Vec::from_iter(group.into_iter().map(|rank| entry.members.at(rank)));
            all.extend(&group);
            for run in group.chunk_by(|&a, &b| servers.server_of(a) == servers.server_of(b)) {
                spread.per_server = greatest_common_divisor(spread.per_server, run.len() as u32);
            }
            let runs = group.chunk_by(|a, b| a == b).map(|run| run.len() as u32);
            per_endpoint = runs.fold(per_endpoint, greatest_common_divisor);
            let places = rings::by_server(&group, servers);
            spread.rings = spread.rings.max(rings::count(&places));
            if places.len() as u32 > spread.servers {
                (spread.servers, widest) = (places.len() as u32, group);
            }
        }
        let router = |&place: &u32| entry.numbering().home(widest[place as usize]).0;
        let mut watched = Vec::from_iter(0..widest.len() as u32);
        watched.sort_by_key(router);
        if let Some(last) = watched.get(WATCHED[0] - 1).map(router) {
            watched.truncate(watched.partition_point(|place| router(place) <= last).min(WATCHED[1]));
        }
        let home = |endpoint| entry.numbering().home(endpoint).0;
        let ratio = |is_there: &dyn Fn(EndpointId) -> bool| {
            let [of_all, own] = [&all, &widest].map(|ranks| ranks.iter().filter(|&&it| is_there(it)).count());
            of_all as f64 / own as f64
        };
        let alongside = [ratio(&|it| it == widest[0]), ratio(&|it| home(it) == home(widest[0]))];
        let (ranks, defaults) = (widest.len() as u32, RefCell::default());
        Self { ranks, spread, per_endpoint, endpoints: widest, watched, alongside, defaults }
    }
}

fn greatest_common_divisor(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
