//! UGAL: Valiant's routing, but only when the first router finds that it looks quicker.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Invalid};

use super::valiant::{ValiantKeys, Via, random_waypoint};
use crate::ids::PortId;
use crate::routing::context::RouteContext;
use crate::routing::rule::{Blueprint, Choice, Departure, Rule};
use crate::scenario::key_set::Both;
use crate::topology::Trip;

pub const ABOUT: &str = "Direct, or by way of a random router when that looks quicker.";

/// The default threshold, in full packets. Half a buffer is used if that is less.
const DEFAULT_BIAS: u64 = 8;

/// How often it tries for a waypoint that is worth comparing.
const DRAWS: u32 = 4;

#[derive(Deserialize, JsonSchema)]
pub struct UgalKeys {
    /// The load on the shortest path that it puts up with before it looks elsewhere. Default: eight full packets,
    /// or half a buffer if that is less. Under `uet` and `roce` among routers with credits, which keep queues short, it is 1/64 of a buffer at most.
    bias: Option<Bytes>,
}

pub struct Ugal {
    bias: u64,
    via: Via,
}

impl Ugal {
    pub fn new(
        Both(given, ValiantKeys { via }): Both<UgalKeys, ValiantKeys>,
        blueprint: &Blueprint,
    ) -> Result<Self, Invalid> {
        let share = blueprint.buffer.0 / if blueprint.has_short_queues { 64 } else { 2 };
        let default = (DEFAULT_BIAS * blueprint.largest_packet.0).min(share);
        Ok(Self { bias: given.bias.map_or(default, |bias| bias.0), via })
    }

    /// A way by a random waypoint, if it looks quicker than that by the `direct` port.
    #[inline(always)]
    fn quicker_than(&self, direct: PortId, trip: Trip, cx: &mut RouteContext) -> Option<Departure> {
        let excess = cx.load(direct).checked_sub(self.bias).filter(|&excess| excess > 0)?;
        // A waypoint behind the same port would look just as congested, and so always lose.
        let (waypoint, indirect) = (0..DRAWS).find_map(|_| {
            let waypoint = random_waypoint(self.via, trip, cx)?;
            let port = self.choose(&mut (), Trip { to: waypoint, ..trip }, cx)?;
            (port != direct).then_some((waypoint, port))
        })?;
        let topology = cx.topology();
        let links = |from, to| topology.distance(from, to).map(u64::from);
        let longer = links(trip.at, waypoint)? + links(waypoint, trip.to)?;
        (cx.load(indirect) * longer < excess * links(trip.at, trip.to)?)
            .then_some(Departure { waypoint: Some(waypoint), port: Some(indirect) })
    }
}

impl Rule for Ugal {
    type State = ();

    fn choice(&self) -> Option<Choice> {
        Some(Choice::LeastLoaded)
    }

    #[inline(always)]
    fn choose(&self, _: &mut (), trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        cx.least_loaded(cx.next_hops(trip), trip.salt)
    }

    fn waypoints_from(&self) -> Option<u64> {
        Some(self.bias.saturating_add(1))
    }

    fn goes_by_entrances(&self) -> bool {
        self.via == Via::Group
    }

    #[inline(always)]
    fn depart(&self, state: &mut (), trip: Trip, cx: &mut RouteContext) -> Departure {
        let Some(direct) = self.choose(state, trip, cx) else {
            return Departure { waypoint: random_waypoint(self.via, trip, cx), port: None };
        };
        self.quicker_than(direct, trip, cx).unwrap_or(Departure { waypoint: None, port: Some(direct) })
    }
}
