//! More of what the model has had bugs in: links that differ, planes, `rccc`, and senders that wait long.

use serde_json::{Value, json};

use super::Scenario;
use super::fabric::by_tier;
use crate::dice::Dice;

pub fn vary(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    if dice.chance(0.6) {
        keys["links"]["bandwidth"] = by_tier(|| format!("{}Gbps", dice.pick(&[25, 56, 100, 400])));
    }
    if keys["topology"]["planes"].is_null() && dice.chance(0.2) {
        let planes = dice.number(2..=3);
        (keys["topology"]["planes"], scenario.routers) = (json!(planes), scenario.routers * planes);
    }
    let has_connections = super::has_connections(keys);
    let transport = &mut keys["transport"];
    if transport["kind"] == "uet" && dice.chance(0.3) {
        transport["congestion_control"] = json!("rccc");
    }
    if transport["kind"] == "none" {
        return;
    }
    if !has_connections && dice.chance(0.4) {
        // With so many retries, a sender gives a message up with its first packet.
        (transport["max_retries"], transport["retransmit_after"]) = (json!(8), json!(dice.time(500..=4000)));
    } else if !(scenario.may_drop || scenario.may_discard || scenario.may_deadlock) && dice.chance(0.5) {
        transport["retransmit_after"] = json!("20ms");
    }
}
