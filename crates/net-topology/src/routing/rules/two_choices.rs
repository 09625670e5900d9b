//! The power of two choices: a router looks at two random ways on, and takes the less loaded.

use warpsim_model::Invalid;

use crate::ids::PortId;
use crate::routing::context::RouteContext;
use crate::routing::rule::{Blueprint, Rule};
use crate::scenario::key_set::NoKeys;
use crate::topology::{Paths, Trip};

pub const ABOUT: &str = "The less loaded of two random next hops on a shortest path.";

pub struct TwoChoices;

impl TwoChoices {
    pub fn new(_: NoKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self)
    }
}

impl Rule for TwoChoices {
    type State = ();

    fn paths(&self) -> Paths {
        Paths::Any
    }

    fn choose(&self, _: &mut (), trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        let ports = cx.next_hops(trip);
        let (first, second) = (cx.pick(&ports, trip.salt)?, cx.pick(&ports, !trip.salt)?);
        Some(if cx.load(second) < cx.load(first) { second } else { first })
    }
}
