//! Each router takes the least loaded of the shortest ways on.

use warpsim_model::Invalid;

use super::Rule;
use crate::ids::PortId;
use crate::routing::Junction;
use crate::scenario::Scenario;
use crate::topology::{Paths, Trip};

pub struct Adaptive;

impl Rule for Adaptive {
    fn new(_: &Scenario, _: u32) -> Result<Self, Invalid> {
        Ok(Self)
    }

    fn paths(&self) -> Paths {
        Paths::Any
    }

    fn choose(&self, junction: &Junction, trip: Trip) -> Option<PortId> {
        junction.cheapest(trip, |port| junction.load(port))
    }
}
