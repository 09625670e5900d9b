//! More `[[traffic]]` entries, which are an application.

use serde_json::{Value, json};

use super::{Scenario, transformers};
use crate::dice::Dice;

pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    // Random endpoints avoid those of other entries, so there might be too few.
    let draws = |entry: &Value| ["endpoints", "servers"].iter().any(|key| !entry[key]["random"].is_null());
    if keys["traffic"].as_array().unwrap().iter().any(draws) {
        return;
    }
    keys["host"]["flops"] = json!(dice.pick(&[1e12, 1e30]));
    let entry = transformers::inference(dice, scenario);
    keys["traffic"].as_array_mut().unwrap().push(entry);
    scenario.messages.push(None);
}
