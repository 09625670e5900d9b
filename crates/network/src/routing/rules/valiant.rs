//! Valiant's routing: by way of a random router, which makes any traffic look uniform.

use warpsim_model::Invalid;

use crate::ids::RouterId;
use crate::key_set::NoKeys;
use crate::routing::context::RouteContext;
use crate::routing::rule::{Blueprint, Departure, Rule};
use crate::topology::Trip;

pub const ABOUT: &str = "By way of a random router. Only on a dragonfly, a dragonfly+ or a HyperX.";

pub struct Valiant;

impl Valiant {
    pub fn new(_: NoKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self)
    }
}

impl Rule for Valiant {
    type State = ();

    fn waypoints_from(&self) -> Option<u64> {
        Some(0)
    }

    fn depart(&self, _: &mut (), trip: Trip, cx: &mut RouteContext) -> Departure {
        Departure { waypoint: random_waypoint(trip, cx), port: None }
    }
}

/// There is none if the draw falls on one of the trip's ends.
#[inline]
pub fn random_waypoint(trip: Trip, cx: &mut RouteContext) -> Option<RouterId> {
    let routers = cx.topology().waypoints();
    let first = cx.topology().first_of_plane(trip.at);
    let waypoint = RouterId(first.0 + cx.random().below(routers.into()) as u32);
    (waypoint != trip.at && waypoint != trip.to).then_some(waypoint)
}
