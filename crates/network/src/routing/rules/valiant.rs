//! Valiant's routing: by way of a random router, which makes any traffic look uniform.

use warpsim_model::Invalid;

use super::Rule;
use crate::Context;
use crate::ids::RouterId;
use crate::routing::Junction;
use crate::scenario::Scenario;
use crate::topology::Trip;

pub struct Valiant;

impl Rule for Valiant {
    fn new(_: &Scenario, _: u32) -> Result<Self, Invalid> {
        Ok(Self)
    }

    fn reads_load(&self) -> bool {
        false
    }

    fn waypoints_from(&self) -> Option<u64> {
        Some(0)
    }

    fn waypoint(&self, junction: &Junction, trip: Trip, cx: &mut Context) -> Option<RouterId> {
        let waypoint = RouterId(cx.random().below(junction.network.topology.shape().routers.into()) as u32);
        (waypoint != trip.at && waypoint != trip.to).then_some(waypoint)
    }
}
