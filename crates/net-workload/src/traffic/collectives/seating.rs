//! The order in which a library takes a group's ranks, whatever their numbers: server by server, and in each by rail.

use crate::ids::EndpointId;
use crate::layout::servers::Servers;
use crate::traffic::collectives::rings;

/// An algorithm goes by *seats*. The group's first rank, which may be a root, has the first.
pub struct Seating {
    /// By seat.
    places: Vec<u32>,
    /// By place.
    seats: Vec<u32>,
}

impl Seating {
    /// It is `None` if each rank's seat is its place in the group.
    pub fn new(group: &[EndpointId], servers: &Servers) -> Option<Self> {
        let mut by_server = rings::by_server(group, servers);
        let rail = |place: u32| servers.place_of(group[place as usize]);
        let is_root_first = by_server.first()?.iter().all(|places| rail(places[0]) >= rail(0));
        let first_rail = if is_root_first { 0 } else { rail(0) };
        let has_rails = by_server.len() > 1;
        for endpoints in by_server.iter_mut().filter(|_| has_rails) {
            endpoints.sort_by_key(|places| rail(places[0]).wrapping_sub(first_rail));
        }
        let places =
            Some(Vec::from_iter(by_server.into_iter().flatten().flatten())).filter(|it| !it.is_sorted())?;
        let mut seats = vec![0; places.len()];
        (0..).zip(&places).for_each(|(seat, &place)| seats[place as usize] = seat);
        Some(Self { places, seats })
    }
}

pub fn seat_of(seating: Option<&Seating>, place: u32) -> u32 {
    seating.map_or(place, |it| it.seats[place as usize])
}

pub fn place_at(seating: Option<&Seating>, seat: u32) -> u32 {
    seating.map_or(seat, |it| it.places[seat as usize])
}
