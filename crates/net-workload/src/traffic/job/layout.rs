//! Where the ranks of a group are: at which endpoints, and in which servers.

use num_integer::gcd;

use crate::ids::EndpointId;
use crate::layout::servers::Servers;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::axes::Axes;
use crate::traffic::collectives::collective::Spread;
use crate::traffic::collectives::rings;
use crate::traffic::collectives::seating::{Seating, place_at};

/// Of one or more groups that have the same number of ranks.
pub struct Layout {
    pub ranks: u32,
    pub spread: Spread,
    /// Where they go by their numbers.
    pub runs: Runs,
    /// Where they are [seated](Seating), if that is another order in any group.
    pub seated: Option<Runs>,
}

/// Each run of so many ranks is in one server, or on one endpoint.
#[derive(Clone, Copy, Default)]
pub struct Runs {
    pub per_server: u32,
    pub per_endpoint: u32,
}

impl Runs {
    fn add(&mut self, group: &[EndpointId], servers: &Servers) {
        let in_servers = group.chunk_by(|&a, &b| servers.server_of(a) == servers.server_of(b));
        self.per_server = in_servers.map(|run| run.len() as u32).fold(self.per_server, gcd);
        self.per_endpoint =
            group.chunk_by(|a, b| a == b).map(|run| run.len() as u32).fold(self.per_endpoint, gcd);
    }
}

impl Layout {
    pub fn new<G: IntoIterator<Item = u32>>(groups: impl IntoIterator<Item = G>, entry: &Blueprint) -> Self {
        let (servers, mut ranks, mut common_box) = (entry.servers(), 0, None);
        let (mut runs, mut seated, mut is_reordered) = (Runs::default(), Runs::default(), false);
        let mut spread =
            Spread { is_seated: false, per_server: 0, servers: 0, rings: 1, axes: Axes::default() };
        for group in groups {
            let group = Vec::from_iter(group.into_iter().map(|rank| entry.members.at(rank)));
            let (places, seating) = (rings::by_server(&group, servers), Seating::new(&group, servers));
            runs.add(&group, servers);
            let in_seats =
                (0..group.len() as u32).map(|seat| group[place_at(seating.as_ref(), seat) as usize]);
            seated.add(&Vec::from_iter(in_seats), servers);
            is_reordered |= seating.is_some();
            spread.rings = spread.rings.max(rings::count(&places));
            (spread.servers, ranks) = (spread.servers.max(places.len() as u32), group.len() as u32);
            let own_box = entry.chips().and_then(|chips| Axes::of(&group, chips)).unwrap_or_default();
            common_box =
                Some(if common_box.is_none_or(|it| it == own_box) { own_box } else { Axes::default() });
        }
        let spread = Spread { per_server: runs.per_server, axes: common_box.unwrap_or_default(), ..spread };
        Self { ranks, spread, runs, seated: is_reordered.then_some(seated) }
    }
}
