//! The power of two choices: a router looks at two random ways on, and takes the less loaded.

use warpsim_model::Invalid;

use super::Rule;
use crate::ids::PortId;
use crate::routing::Junction;
use crate::scenario::Scenario;
use crate::topology::{Paths, Trip};

pub struct TwoChoices;

impl Rule for TwoChoices {
    fn new(_: &Scenario, _: u32) -> Result<Self, Invalid> {
        Ok(Self)
    }

    fn paths(&self) -> Paths {
        Paths::Any
    }

    fn choose(&self, junction: &Junction, trip: Trip) -> Option<PortId> {
        let draw = |salt| junction.cheapest(trip, |port| junction.lot(salt, port));
        let (first, second) = (draw(trip.salt)?, draw(!trip.salt)?);
        Some(if junction.load(second) < junction.load(first) { second } else { first })
    }
}
