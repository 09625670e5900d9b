//! `[cost]`: what the parts of a network cost to buy and to power.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Invalid};
use warpsim_net_base::link::{LinkKind, Links, Tier};
use warpsim_net_base::scenario::keys::Keys;

/// It keeps every total finite.
const MOST: f64 = 1e15;

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Costs {
    /// Each router, without its ports. Its speed is that of its fastest link.
    router: Cost,
    /// Each port that a router is built with, as `max_radix` counts them. One without a link has its router's speed.
    port: Cost,
    /// Each link, with both its directions. If any kind has a cost, each kind that the topology has needs one.
    link: LinkCosts,
}

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct LinkCosts {
    /// One between an endpoint and its router.
    endpoint: Cost,
    /// One between two routers that is not global. In a topology from a file, all between routers are local.
    local: Cost,
    /// One between a dragonfly's groups, or to the top tier of a fat tree or a Clos.
    global: Cost,
}

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Cost {
    /// In any one currency. With a table such as `{ 400Gbps = 900, 800Gbps = 1600 }`, a part costs what the slowest does that is fast enough. Default: nothing.
    price: Option<Amount>,
    /// The power that it draws, busy or idle. It may go by speed too. Default: none.
    watts: Option<Amount>,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(
    untagged,
    expecting = "expected a number, or a table of them such as { 400Gbps = 900, 800Gbps = 1600 }"
)]
enum Amount {
    Flat(f64),
    BySpeed(BTreeMap<String, f64>),
}

/// What can be bought.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Router,
    Port,
    Link(Tier),
}

/// How many there are of each part at each speed.
pub type PartCounts = BTreeMap<(Part, Bandwidth), u64>;

/// Amounts by the greatest speed that each is for. A part that has none costs nothing.
type Scale = BTreeMap<Bandwidth, f64>;

/// The price and the power of each part.
pub struct PriceList(BTreeMap<Part, [Scale; 2]>);

/// A total is unknown if the scenario gives it for none of the design's parts.
#[derive(Serialize)]
pub struct TotalCost {
    pub price: Option<f64>,
    pub watts: Option<f64>,
}

impl Amount {
    fn scale(&self, keys: Keys, name: &str, fastest: Option<Bandwidth>) -> Result<Scale, Invalid> {
        let amounts = match self {
            Self::Flat(amount) => {
                return Ok([(Bandwidth(u64::MAX), keys.within(name, *amount, 0.0..=MOST)?)].into());
            }
            Self::BySpeed(amounts) => amounts,
        };
        let mut scale = Scale::new();
        for (speed, &amount) in amounts {
            let key = format!("{name}.{speed}");
            let speed =
                speed.parse().map_err(|why| keys.invalid(&key, why, "write a speed, as in 400Gbps = 900"))?;
            if scale.insert(speed, keys.within(&key, amount, 0.0..=MOST)?).is_some() {
                return Err(keys.invalid(&key, format!("{speed} is given twice"), "leave one out"));
            }
        }
        match fastest.filter(|&fastest| scale.range(fastest..).next().is_none()) {
            Some(Bandwidth(rate)) => {
                let speed = Bandwidth(format!("{:.3e}", rate as f64).parse().unwrap_or(rate as f64) as u64);
                Err(keys.invalid(name, format!("nothing in it is as fast as {speed}"), "add that speed"))
            }
            None => Ok(scale),
        }
    }
}

impl PriceList {
    pub fn new(Costs { router, port, link }: &Costs, links: &Links) -> Result<Self, Invalid> {
        let of_links =
            Tier::ALL.into_iter().zip(Tier::NAMES).zip([&link.endpoint, &link.local, &link.global]);
        let parts =
            of_links.clone().map(|((tier, name), cost)| (Part::Link(tier), format!("link.{name}"), cost));
        let mut list = BTreeMap::new();
        for (part, name, cost) in [(Part::Router, "router".into(), router), (Part::Port, "port".into(), port)]
            .into_iter()
            .chain(parts)
        {
            let is_used = |&kind: &LinkKind| !matches!(part, Part::Link(tier) if tier != links[kind].tier);
            let fastest = links.numbers().filter(is_used).map(|kind| links.condition(kind).rated).max();
            let scale = |key, amount: &Option<Amount>| {
                amount
                    .as_ref()
                    .map_or(Ok(Scale::new()), |it| it.scale(Keys(&format!("cost.{name}")), key, fastest))
            };
            list.insert(part, [scale("price", &cost.price)?, scale("watts", &cost.watts)?]);
        }
        // A copper cable draws no power, but every link has a price.
        for (what, watts_suffice) in [("cost", true), ("price", false)] {
            let is_given = |cost: &Cost| cost.price.is_some() || watts_suffice && cost.watts.is_some();
            let left_out = of_links.clone().find(|&((tier, _), cost)| links.has(tier) && !is_given(cost));
            if let Some(((_, name), _)) = left_out.filter(|_| of_links.clone().any(|(_, it)| is_given(it))) {
                let problem = format!("this topology has {name} links, and only other kinds have a {what}");
                let fix = format!("give `cost.link.{name}.price`, with 0 if they cost nothing");
                return Err(Keys("cost.link").invalid(name, problem, fix));
            }
        }
        Ok(Self(list))
    }

    pub fn total(&self, counts: &PartCounts) -> TotalCost {
        let [price, watts] = [0, 1].map(|figure| {
            let amounts =
                counts.iter().filter(|(_, count)| **count > 0).filter_map(|(&(part, speed), &count)| {
                    self.0[&part][figure].range(speed..).next().map(|(_, each)| each * count as f64)
                });
            // Three parts at 0.1 must meet `at_most = 0.3`.
            amounts.reduce(|sum, amount| sum + amount).map(|sum| format!("{sum:.13e}").parse().unwrap_or(sum))
        });
        TotalCost { price, watts }
    }
}
