//! Where the ranks of a group are: in which servers, and how far apart in the fabric.

use super::collective::Spread;
use super::rings;
use crate::ids::EndpointId;
use crate::traffic::blueprint::{Blueprint, Distance};

/// The mean hop of a ring is taken from no more of its hops than this.
const SAMPLES: usize = 64;

/// Of one or more groups that have the same number of ranks. Distances are those of the group in the most servers.
pub struct Layout {
    pub ranks: u32,
    pub spread: Spread,
    /// The ranks that share the first one's endpoint, and so its link.
    pub sharing: u32,
    /// Each run of so many ranks is on one endpoint.
    pub per_endpoint: u32,
    /// From the first rank to those 1, 2, 4… places on, unless ranks that far apart do without the fabric.
    pub doublings: Vec<Option<Distance>>,
    pub all: Circle,
    /// Of the ranks that have the first place in their servers.
    pub rail: Circle,
}

/// The distances among some ranks.
pub struct Circle {
    /// The share of them whose next rank is on the same endpoint or scale-up switch.
    pub local_share: f64,
    /// The mean from each of the others to the next.
    pub next: Distance,
    pub furthest: Distance,
}

impl Layout {
    pub fn new<G: IntoIterator<Item = u32>>(groups: impl IntoIterator<Item = G>, entry: &Blueprint) -> Self {
        let (servers, mut widest, mut per_endpoint) = (entry.servers(), Vec::new(), 0);
        let mut spread = Spread { per_server: 0, servers: 0, rings: 1 };
        for group in groups {
            let group = Vec::from_iter(group.into_iter().map(|rank| entry.members.at(rank)));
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
        let sharing = entry.members.ranks_at(widest[0]).len() as u32;
        let powers = (0..widest.len().next_power_of_two().ilog2()).map(|power| 1 << power);
        let doubling = |apart: usize| {
            let mut pairs =
                (0..SAMPLES).filter_map(|rank| Some((*widest.get(rank)?, *widest.get(rank ^ apart)?)));
            pairs.any(|pair| is_in_fabric(pair, entry)).then(|| entry.distance(widest[0], widest[apart]))
        };
        let rail = Vec::from_iter(widest.iter().copied().step_by(spread.per_server as usize));
        Self {
            ranks: widest.len() as u32,
            spread,
            per_endpoint,
            sharing,
            doublings: powers.map(doubling).collect(),
            all: Circle::new(&widest, entry),
            rail: Circle::new(&rail, entry),
        }
    }
}

impl Circle {
    fn new(ranks: &[EndpointId], entry: &Blueprint) -> Self {
        let (count, sampled) = (ranks.len(), ranks.len().min(SAMPLES));
        let hops = (0..sampled).map(|place| (ranks[place], ranks[(place + 1) % count]));
        let in_fabric = hops.filter(|&hop| is_in_fabric(hop, entry));
        let latencies = Vec::from_iter(in_fabric.map(|(from, to)| entry.distance(from, to).latency));
        let latency = latencies.iter().sum::<f64>() / latencies.len().max(1) as f64;
        // The last is far in a mesh or a tree, and the middle one in a torus.
        let [middle, last] = [count / 2, count - 1].map(|place| entry.distance(ranks[0], ranks[place]));
        Self {
            local_share: 1.0 - latencies.len() as f64 / sampled as f64,
            next: Distance { latency, crowding: 1.0, ..last },
            furthest: if middle.latency > last.latency { middle } else { last },
        }
    }
}

fn is_in_fabric((from, to): (EndpointId, EndpointId), entry: &Blueprint) -> bool {
    from != to && entry.servers().switch_between(from, to).is_none()
}

fn greatest_common_divisor(a: u32, b: u32) -> u32 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}
