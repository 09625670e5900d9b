//! The rings of a `multi-ring` collective: one through each NIC that every server of a group has.
//!
//! Each ring passes through all ranks, a server at a time. It leaves a server by one of its *gateways*, and enters the
//! next by the gateway on the same rail. The ranks of an endpoint follow each other.
//! No two rings use the same gateway in the same direction.
//!
//! ```text
//!          server 0         server 1         server 2
//! ring 0   0 → 1 → 2   ⇒   2 → 0 → 1   ⇒   1 → 2 → 0   ⇒
//! ring 1   1 → 2 → 0   ⇒   0 → 1 → 2   ⇒   2 → 0 → 1   ⇒
//! ring 2   2 → 0 → 1   ⇒   1 → 2 → 0   ⇒   0 → 1 → 2   ⇒
//! ```

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use warpsim_model::Portable;

use crate::ids::EndpointId;
use crate::layout::servers::Servers;

pub struct Rings {
    /// How many there can be: the fewest endpoints in any of the servers.
    pub count: u32,
    /// The group's endpoints, server by server, and in each the gateways first.
    order: Vec<Places>,
    /// Where each place's endpoint is in that order, and which of its ranks it is.
    indices: Vec<(u32, u32)>,
    stops: Vec<Stop>,
}

/// The places in a group of one endpoint's ranks.
type Places = SmallVec<[u32; 4]>;

/// One server's run of the order.
#[derive(Clone, Copy)]
struct Stop {
    first: u32,
    endpoints: u32,
    /// Those of all earlier servers.
    ranks_before: u32,
    /// The gateways by which ring 0 comes and goes. Each further ring has the next ones.
    entrance: u32,
    exit: u32,
}

/// Where a rank is in one ring.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Seat {
    /// How many hops it is after the group's first rank.
    pub position: u32,
    /// The place in the group that it sends to.
    pub successor: u32,
}

/// A group's endpoints, by server. Servers come in the order of their first ranks.
pub fn by_server(group: &[EndpointId], servers: &Servers) -> Vec<Vec<Places>> {
    let mut places = BTreeMap::<u32, Vec<Places>>::new();
    for (place, &endpoint) in (0..).zip(group) {
        let server = places.entry(servers.server_of(endpoint)).or_default();
        match server.iter_mut().rfind(|places| group[places[0] as usize] == endpoint) {
            Some(places) => places.push(place),
            None => server.push(Places::from_slice(&[place])),
        }
    }
    let mut places = Vec::from_iter(places.into_values());
    places.sort_unstable();
    places
}

/// How many rings there can be through these servers.
pub fn count(by_server: &[Vec<Places>]) -> u32 {
    by_server.iter().map(Vec::len).min().filter(|_| by_server.len() > 1).unwrap_or(1) as u32
}

impl Rings {
    /// It is `None` for a group that has only the one ring, in the order of its ranks.
    pub fn new(group: &[EndpointId], servers: &Servers) -> Option<Self> {
        let mut places = by_server(group, servers);
        let count = Some(count(&places)).filter(|&count| count > 1)?;
        // The gateways are on the rails that most servers have.
        let rail = |places: &Places| servers.place_of(group[places[0] as usize]);
        let mut on_rail = BTreeMap::<u32, u32>::new();
        places.iter().flatten().for_each(|endpoint| *on_rail.entry(rail(endpoint)).or_default() += 1);
        let (mut stops, mut first, mut entrance, mut ranks_before) = (Vec::new(), 0, 0, 0);
        for own in &mut places {
            own.sort_by_key(|endpoint| (Reverse(on_rail[&rail(endpoint)]), rail(endpoint)));
            let (endpoints, exit) = (own.len() as u32, (entrance + count - 1) % count);
            stops.push(Stop { first, endpoints, ranks_before, entrance, exit });
            (first, entrance) = (first + endpoints, exit);
            ranks_before += own.iter().flatten().count() as u32;
        }
        // A ring must end on the rail where it began, and can't leave a server by the gateway that it came by. Two
        // rings through an odd number of servers can't do both, so they change rails on their last hop.
        if let [.., before, last] = &mut stops[..] {
            if last.entrance == 0 && count > 2 {
                (before.exit, last.entrance) = (count - 1, count - 1);
            }
            last.exit = (last.entrance == 0).into();
        }
        let (order, mut indices) = (places.concat(), vec![(0, 0); group.len()]);
        for (index, places) in (0..).zip(&order) {
            (0..).zip(places).for_each(|(nth, &place)| indices[place as usize] = (index, nth));
        }
        Some(Self { count, order, indices, stops })
    }

    pub fn seat(&self, ring: u32, place: u32) -> Seat {
        let (ranks, (index, nth)) = (self.indices.len() as u32, self.indices[place as usize]);
        let [own, first] = [place, 0].map(|place| self.ranks_before(ring, place));
        let next_endpoint =
            || self.places_at(ring, (self.position(ring, index) + 1) % self.order.len() as u32)[0];
        let successor =
            self.order[index as usize].get(nth as usize + 1).copied().unwrap_or_else(next_endpoint);
        Seat { position: (own + ranks - first) % ranks, successor }
    }

    fn ranks_before(&self, ring: u32, place: u32) -> u32 {
        let (index, nth) = self.indices[place as usize];
        let (position, stop) = (self.position(ring, index), self.passage(ring, index).0);
        if self.order.len() == self.indices.len() {
            return position;
        }
        let in_server = (stop.first..position).map(|earlier| self.places_at(ring, earlier).len() as u32);
        stop.ranks_before + in_server.sum::<u32>() + nth
    }

    /// Of an endpoint, counted from where the ring enters the first server. In each it goes round in order, but leaves the exit for last.
    fn position(&self, ring: u32, index: u32) -> u32 {
        let (Stop { first, endpoints, .. }, entrance, to_exit) = self.passage(ring, index);
        let hops = (index - first + endpoints - entrance) % endpoints;
        first + if hops == to_exit { endpoints - 1 } else { hops - u32::from(hops > to_exit) }
    }

    fn places_at(&self, ring: u32, position: u32) -> &Places {
        let (Stop { first, endpoints, .. }, entrance, to_exit) = self.passage(ring, position);
        let nth = position - first;
        let hops = if nth == endpoints - 1 { to_exit } else { nth + u32::from(nth >= to_exit) };
        &self.order[(first + (entrance + hops) % endpoints) as usize]
    }

    /// The stop that has an index, a ring's entrance there, and how far round from that its exit is.
    fn passage(&self, ring: u32, index: u32) -> (Stop, u32, u32) {
        let stop = self.stops[self.stops.partition_point(|stop| stop.first <= index) - 1];
        let [entrance, exit] = [stop.entrance, stop.exit].map(|gateway| (gateway + ring) % self.count);
        (stop, entrance, (exit + stop.endpoints - entrance) % stop.endpoints)
    }
}
