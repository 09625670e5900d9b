//! UGAL: Valiant's routing, but only when the first router finds that it looks quicker.

use warpsim_model::Invalid;

use super::Rule;
use super::valiant::Valiant;
use crate::Context;
use crate::ids::{PortId, RouterId};
use crate::routing::Junction;
use crate::scenario::Scenario;
use crate::topology::Trip;

/// In full packets, unless that is more than half a buffer.
const DEFAULT_BIAS: u32 = 8;

/// How often it tries for a waypoint that is worth comparing.
const DRAWS: u32 = 4;

pub struct Ugal {
    /// The load on the shortest path that it puts up with before it looks elsewhere.
    bias: u64,
}

impl Rule for Ugal {
    fn new(given: &Scenario, largest_packet: u32) -> Result<Self, Invalid> {
        let default = u64::from(DEFAULT_BIAS * largest_packet).min(given.router.buffer.0 / 2);
        Ok(Self { bias: given.routing.bias.map_or(default, |bias| bias.0) })
    }

    fn choose(&self, junction: &Junction, trip: Trip) -> Option<PortId> {
        junction.cheapest(trip, |port| junction.load(port))
    }

    fn waypoints_from(&self) -> Option<u64> {
        Some(self.bias.saturating_add(1))
    }

    fn waypoint(&self, junction: &Junction, trip: Trip, cx: &mut Context) -> Option<RouterId> {
        let mut draw = || Valiant.waypoint(junction, trip, cx);
        let Some(direct) = self.choose(junction, trip) else { return draw() };
        let excess = junction.load(direct).checked_sub(self.bias).filter(|&excess| excess > 0)?;
        // A waypoint behind the same port would look just as congested, and so always lose.
        let (waypoint, indirect) = (0..DRAWS).find_map(|_| {
            let waypoint = draw()?;
            let port = self.choose(junction, Trip { to: waypoint, ..trip })?;
            (port != direct).then_some((waypoint, port))
        })?;
        let links = |from, to| junction.network.topology.distance(from, to).map(u64::from);
        let longer = links(trip.at, waypoint)? + links(waypoint, trip.to)?;
        (junction.load(indirect) * longer < excess * links(trip.at, trip.to)?).then_some(waypoint)
    }
}
