//! Links and switches that are not the plain ones.

use serde_json::{Value, json};

use super::Scenario;
use crate::dice::Dice;

pub fn add_bit_errors(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let (links, rate) = (&mut keys["links"], |dice: &mut Dice| dice.pick(&[0.0, 1e-7, 1e-6, 1e-5]));
    links["bit_error_rate"] = json!(dice.maybe(0.6, rate));
    links["retry"] = json!(dice.maybe(0.8, |dice| dice.chance(0.9)));
    let mut slow = links["slow"].as_array().cloned().unwrap_or_default();
    for _ in 0..dice.number(0..=2) {
        let (key, count) = dice.pick(&[("router", scenario.routers), ("endpoint", scenario.endpoints)]);
        slow.push(json!({ key: dice.index(count), "bit_error_rate": rate(dice), "factor": dice.maybe(0.3, |_| 0.5) }));
    }
    links["slow"] = slow.into();
    scenario.may_drop |= links["retry"] != true;
}
