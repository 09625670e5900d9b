//! Progressive adaptive routing: UGAL, decided again at the router that has the packet's global link.

use warpsim_model::Invalid;

use super::ugal::{Ugal, UgalKeys};
use super::valiant::ValiantKeys;
use crate::ids::PortId;
use crate::routing::context::RouteContext;
use crate::routing::rule::{Blueprint, Departure, Rule};
use crate::scenario::key_set::Both;
use crate::topology::Trip;

pub const ABOUT: &str = "As `ugal`, but a packet may leave the shortest path at any router of its first group. Only on a dragonfly.";

pub struct Progressive(Ugal);

impl Progressive {
    pub fn new(given: Both<UgalKeys, ValiantKeys>, blueprint: &Blueprint) -> Result<Self, Invalid> {
        Ugal::new(given, blueprint).map(Self)
    }
}

impl Rule for Progressive {
    type State = ();

    fn choose(&self, state: &mut (), trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        self.0.choose(state, trip, cx)
    }

    fn waypoints_from(&self) -> Option<u64> {
        self.0.waypoints_from()
    }

    fn goes_by_entrances(&self) -> bool {
        self.0.goes_by_entrances()
    }

    fn reconsiders(&self) -> bool {
        true
    }

    fn depart(&self, state: &mut (), trip: Trip, cx: &mut RouteContext) -> Departure {
        self.0.depart(state, trip, cx)
    }
}
