//! The routing rules. To add one, implement [`Rule`] in a file of its own and list it at the end of
//! this one. `docs/tutorial-routing.md` does so step by step.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Invalid;

use super::Junction;
use crate::Context;
use crate::ids::{PortId, RouterId};
use crate::scenario::Scenario;
use crate::topology::{Paths, Trip};

/// Which router a packet makes for, and which of the shortest ways there it takes. Virtual channels,
/// and detours round dead links, are seen to for every rule.
pub trait Rule: Send + Sync {
    /// The rule as the scenario sets it.
    fn new(given: &Scenario, largest_packet: u32) -> Result<Self, Invalid>
    where
        Self: Sized;

    /// The shortest paths that it chooses among. Any order may need more virtual channels.
    fn paths(&self) -> Paths {
        Paths::DimensionOrder
    }

    /// Whether [`Trip::salt`] is the same for a whole flow, and not drawn anew for each transmission.
    fn keeps_flows_together(&self) -> bool {
        false
    }

    /// For speed only: whether it ever looks at a port's load. Credits must then be counted before it chooses.
    fn reads_load(&self) -> bool {
        true
    }

    /// One of the live ports that begin a shortest path, if there are any. Where the topology has
    /// only one way on, the rule may not be asked.
    fn choose(&self, junction: &Junction, trip: Trip) -> Option<PortId> {
        junction.cheapest(trip, |_| 0)
    }

    /// For a rule that uses waypoints: the least load on the direct link at which it may.
    fn waypoints_from(&self) -> Option<u64> {
        None
    }

    /// At a packet's first router: the router that it is to visit on the way, if any.
    fn waypoint(&self, _junction: &Junction, _trip: Trip, _cx: &mut Context) -> Option<RouterId> {
        None
    }
}

/// Makes each `file::Type` a module and a value of `routing.kind`. The comment above it is what the
/// schema and the scenario reference say of it.
macro_rules! rules {
    ($($(#[$attribute:meta])* $file:ident::$rule:ident,)*) => {
        $(mod $file;)*

        #[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
        #[serde(rename_all = "kebab-case")]
        pub enum RoutingKind {
            $($(#[$attribute])* $rule,)*
        }

        impl RoutingKind {
            pub fn build(self, given: &Scenario, largest_packet: u32) -> Result<Box<dyn Rule>, Invalid> {
                Ok(match self {
                    $(Self::$rule => Box::new($file::$rule::new(given, largest_packet)?),)*
                })
            }

            pub fn name(self) -> String {
                match self {
                    $(Self::$rule => stringify!($file).replace('_', "-"),)*
                }
            }
        }
    };
}

rules! {
    /// One shortest path for each flow, picked by a hash; dimension order on a torus, mesh or HyperX.
    #[default]
    minimal::Minimal,
    /// A random shortest path for each packet.
    spray::Spray,
    /// The least loaded next hop on a shortest path.
    adaptive::Adaptive,
    /// The less loaded of two random next hops on a shortest path.
    two_choices::TwoChoices,
    /// By way of a random router. Only on a dragonfly or a HyperX.
    valiant::Valiant,
    /// Direct, or by way of a random router when that looks quicker. Only on a dragonfly or a HyperX.
    ugal::Ugal,
}
