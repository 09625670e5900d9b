//! Costs, probes, and expectations that every run meets unless its traffic gets stuck.

use serde_json::{Value, json};

use super::{Scenario, has_connections, merge};
use crate::dice::Dice;

pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &Scenario) {
    let cost = |dice: &mut Dice| {
        dice.maybe(0.8, |dice| json!({ "price": dice.number(0..=900), "watts": dice.maybe(0.5, |dice| dice.number(0..=90)) }))
    };
    let link = |dice: &mut Dice| cost(dice).unwrap_or(json!({ "price": 0 }));
    keys["cost"] = json!(dice.maybe(0.2, |dice| json!({
        "router": cost(dice),
        "port": cost(dice),
        "link": { "endpoint": link(dice), "local": link(dice), "global": link(dice) },
    })));
    keys["expect"] = json!(dice.maybe(0.4, |_| json!([
        { "figure": "messages.failed", "at_least": 0, "at_most": 1e9 },
        { "figure": "endpoints", "equals": scenario.endpoints },
    ])));
}

/// Watches a link between two `neighbours` if there are any, the link to an endpoint, and a pair's connections.
pub fn add_probes(dice: &mut Dice, neighbours: Option<[u64; 2]>, keys: &mut Value, scenario: &Scenario) {
    let mut endpoint = || dice.index(scenario.endpoints);
    let targets = [
        neighbours.map(|ends| json!({ "routers": ends.map(|end| scenario.router_number(end)) })),
        Some(json!({ "endpoint": endpoint() })),
        has_connections(keys).then(|| json!({ "from": endpoint(), "to": endpoint() })),
    ];
    let timed = |target| merge(target, json!({ "every": dice.time(2000..=9000) }));
    keys["output"]["probes"] = targets.into_iter().flatten().map(timed).collect();
    keys["output"]["records"].as_array_mut().unwrap().extend(dice.maybe(0.6, |_| json!("buffers")));
}
