//! Valiant's routing: by way of a random router, which makes any traffic look uniform.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Invalid;

use crate::ids::RouterId;
use crate::routing::context::RouteContext;
use crate::routing::rule::{Blueprint, Choice, Departure, Rule};
use crate::topology::Trip;

pub const ABOUT: &str = "By way of a random router.";

#[derive(Clone, Copy, Deserialize, JsonSchema)]
pub struct ValiantKeys {
    /// What a packet goes by way of. Default: `"router"`.
    #[serde(default)]
    pub(super) via: Via,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Via {
    /// A random router.
    #[default]
    Router,
    /// A random group of a dragonfly, from the router where it enters that. Elsewhere it is the same as `router`.
    Group,
}

pub struct Valiant {
    via: Via,
}

impl Valiant {
    pub fn new(ValiantKeys { via }: ValiantKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self { via })
    }
}

impl Rule for Valiant {
    type State = ();

    fn choice(&self) -> Option<Choice> {
        Some(Choice::Pick)
    }

    fn is_oblivious(&self) -> bool {
        true
    }

    fn waypoints_from(&self) -> Option<u64> {
        Some(0)
    }

    fn goes_by_entrances(&self) -> bool {
        self.via == Via::Group
    }

    fn depart(&self, _: &mut (), trip: Trip, cx: &mut RouteContext) -> Departure {
        Departure { waypoint: random_waypoint(self.via, trip, cx), port: None }
    }
}

/// Draws an intermediate router. There is none if the draw falls on one of the trip's ends.
#[inline]
pub fn random_waypoint(via: Via, trip: Trip, cx: &mut RouteContext) -> Option<RouterId> {
    let waypoint = cx.topology().draw_waypoint(trip.at, cx.random());
    let waypoint = if via == Via::Group { cx.topology().entrance(trip.at, waypoint) } else { waypoint };
    (waypoint != trip.at && waypoint != trip.to).then_some(waypoint)
}
