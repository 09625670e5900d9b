//! One of the shortest paths between two endpoints.

use crate::ids::EndpointId;
use crate::link::LinkKind;
use crate::placement::Placement;
use crate::topology::{Topology, Trip};

/// No longer path is followed, since a graph works out a table at each router on the way.
const MOST_HOPS: usize = 256;

/// Its links, those of the endpoints first, if there is a path.
pub fn links(
    [from, to]: [EndpointId; 2],
    topology: &dyn Topology,
    placement: &Placement,
) -> Option<Vec<LinkKind>> {
    let mut path = Vec::from([from, to].map(|end| placement.attachment(end, 0, topology).2));
    let mut trip = Trip { at: placement.home(from).0, to: placement.home(to).0, salt: 0 };
    while trip.at != trip.to && path.len() < MOST_HOPS {
        let wire = topology.wire(trip.at, topology.next_hops(trip).iter().last()?)?;
        path.push(wire.link);
        trip.at = wire.router;
    }
    Some(path)
}
