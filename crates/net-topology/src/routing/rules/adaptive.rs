//! Each router takes the least loaded of the shortest ways on.

use warpsim_model::Invalid;

use crate::ids::PortId;
use crate::routing::context::RouteContext;
use crate::routing::rule::{Blueprint, Choice, Rule};
use crate::scenario::key_set::NoKeys;
use crate::topology::{Paths, Trip};

pub const ABOUT: &str = "The least loaded next hop on a shortest path.";

pub struct Adaptive;

impl Adaptive {
    pub fn new(_: NoKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self)
    }
}

impl Rule for Adaptive {
    type State = ();

    fn choice(&self) -> Option<Choice> {
        Some(Choice::LeastLoaded)
    }

    fn paths(&self) -> Paths {
        Paths::Any
    }

    fn choose(&self, _: &mut (), trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        cx.least_loaded(cx.next_hops(trip), trip.salt)
    }
}
