//! Costs, and expectations that every run meets.

use serde_json::{Value, json};

use super::Scenario;
use crate::dice::Dice;

pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &Scenario) {
    let cost = |dice: &mut Dice| {
        dice.maybe(0.8, |dice| json!({ "price": dice.number(0..=900), "watts": dice.maybe(0.5, |dice| dice.number(0..=90)) }))
    };
    keys["cost"] = json!(dice.maybe(0.2, |dice| json!({
        "router": cost(dice),
        "port": cost(dice),
        "link": { "endpoint": cost(dice), "local": cost(dice), "global": cost(dice) },
    })));
    keys["expect"] = json!(dice.maybe(0.4, |_| json!([
        { "figure": "accepted_load", "at_least": 0, "at_most": 1 },
        { "figure": "endpoints", "equals": scenario.endpoints },
    ])));
}
