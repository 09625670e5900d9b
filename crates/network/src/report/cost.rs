//! `[cost]`: what the parts of a network cost to buy and to power.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::Invalid;

use crate::scenario::keys::Keys;

/// It keeps every total finite.
const MOST: f64 = 1e15;

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// Each router, without its ports.
    router: Cost,
    /// Each port that a router is built with, as `max_radix` counts them.
    port: Cost,
    /// Each link, with both its directions. If any kind has a cost, each kind that the topology has needs one.
    link: LinkCosts,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct LinkCosts {
    /// One between an endpoint and its router.
    endpoint: Cost,
    /// One between two routers that is not global. In a topology from a file, all between routers are local.
    local: Cost,
    /// One between a dragonfly's groups, or to the top tier of a fat tree or a Clos.
    global: Cost,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Cost {
    /// In any one currency. Default: nothing.
    price: Option<f64>,
    /// The power that it draws, busy or idle. Default: none.
    watts: Option<f64>,
}

#[derive(Serialize)]
pub struct TotalCost {
    pub price: f64,
    pub watts: f64,
}

impl Costs {
    fn parts(&self) -> [(&'static str, Cost); 5] {
        [
            ("cost.router", self.router),
            ("cost.port", self.port),
            ("cost.link.endpoint", self.link.endpoint),
            ("cost.link.local", self.link.local),
            ("cost.link.global", self.link.global),
        ]
    }

    /// For a topology that has links in these tiers.
    pub fn checked(self, has_tier: [bool; 3]) -> Result<Self, Invalid> {
        for (path, Cost { price, watts }) in self.parts() {
            Keys(path).within("price", price.unwrap_or(0.0), 0.0..=MOST)?;
            Keys(path).within("watts", watts.unwrap_or(0.0), 0.0..=MOST)?;
        }
        let [_, _, of_links @ ..] = self.parts();
        let is_given = of_links.map(|(_, cost)| cost.price.or(cost.watts).is_some());
        let left_out = (0..of_links.len()).find(|&tier| has_tier[tier] && !is_given[tier]);
        if let Some(tier) = left_out.filter(|_| is_given.contains(&true)) {
            let name = of_links[tier].0.trim_start_matches("cost.link.");
            let problem = format!("this topology has {name} links, and only other kinds have a cost");
            let fix = format!("add `{name} = {{ price = … }}` to `cost.link`, with 0 if they cost nothing");
            return Err(Keys("cost.link").invalid(name, problem, fix));
        }
        Ok(self)
    }

    /// Of so many routers, ports, and links of each tier.
    pub fn total(&self, routers: u64, ports: u64, [endpoint, local, global]: [u64; 3]) -> TotalCost {
        let parts = self.parts().into_iter().zip([routers, ports, endpoint, local, global]);
        let sum = |of: fn(Cost) -> Option<f64>| {
            let sum: f64 =
                parts.clone().map(|((_, cost), count)| of(cost).unwrap_or(0.0) * count as f64).sum();
            // Three parts at 0.1 must meet `at_most = 0.3`.
            format!("{sum:.13e}").parse().unwrap_or(sum)
        };
        TotalCost { price: sum(|cost| cost.price), watts: sum(|cost| cost.watts) }
    }
}
