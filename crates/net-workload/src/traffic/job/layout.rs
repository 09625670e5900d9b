//! Where the ranks of a group are: at which endpoints, and in which servers.

use num_integer::gcd;

use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::axes::Axes;
use crate::traffic::collectives::collective::Spread;
use crate::traffic::collectives::rings;

/// Of one or more groups that have the same number of ranks.
pub struct Layout {
    pub ranks: u32,
    pub spread: Spread,
    /// Each run of so many ranks is on one endpoint.
    pub per_endpoint: u32,
}

impl Layout {
    pub fn new<G: IntoIterator<Item = u32>>(groups: impl IntoIterator<Item = G>, entry: &Blueprint) -> Self {
        let (servers, mut ranks, mut per_endpoint, mut common_box) = (entry.servers(), 0, 0, None);
        let mut spread = Spread { per_server: 0, servers: 0, rings: 1, axes: Axes::default() };
        for group in groups {
            let group = Vec::from_iter(group.into_iter().map(|rank| entry.members.at(rank)));
            for run in group.chunk_by(|&a, &b| servers.server_of(a) == servers.server_of(b)) {
                spread.per_server = gcd(spread.per_server, run.len() as u32);
            }
            let runs = group.chunk_by(|a, b| a == b).map(|run| run.len() as u32);
            per_endpoint = runs.fold(per_endpoint, gcd);
            let places = rings::by_server(&group, servers);
            spread.rings = spread.rings.max(rings::count(&places));
            (spread.servers, ranks) = (spread.servers.max(places.len() as u32), group.len() as u32);
            let own_box = entry.chips().and_then(|chips| Axes::of(&group, chips)).unwrap_or_default();
            common_box =
                Some(if common_box.is_none_or(|it| it == own_box) { own_box } else { Axes::default() });
        }
        Self { ranks, spread: Spread { axes: common_box.unwrap_or_default(), ..spread }, per_endpoint }
    }
}
