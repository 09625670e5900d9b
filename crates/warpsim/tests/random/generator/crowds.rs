//! One more `[[traffic]]` entry, with more to do at one instant than an instant has steps.

use serde_json::{Value, json};

use super::Scenario;
use crate::dice::Dice;

pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let (steps, last) = (dice.number(4100..=6000), scenario.endpoints - 1);
    let mut entry = match dice.index(3) {
        0 => {
            json!({ "kind": "incast", "to": [last], "arrivals": "together", "messages": steps, "size": "8B" })
        }
        1 => json!({ "kind": "collective", "operation": "broadcast", "iterations": steps, "size": "8B" }),
        _ => {
            keys["host"]["rendezvous"] = json!({ "from": "100B", "delay": dice.time(1..=2000) });
            let small = std::iter::repeat_n("0,0,1,8".to_owned(), steps as usize - 1);
            let lines = ["0,0,1,100".to_owned()].into_iter().chain(small).collect();
            json!({ "kind": "trace", "file": scenario.add_file("csv", lines) })
        }
    };
    // A job that draws its endpoints, in whole servers if it can, needs enough that no other entry names.
    let taken = 2 * keys["servers"]["endpoints"].as_u64().unwrap_or(1);
    for job in keys["traffic"].as_array_mut().unwrap() {
        if let Some(count) = job
            .pointer("/endpoints/random")
            .and_then(Value::as_u64)
            .filter(|&count| count + taken > scenario.endpoints)
        {
            job["endpoints"] = json!({ "count": count });
        }
    }
    let is_incast = entry["kind"] == "incast";
    entry["endpoints"] = json!({ "list": if is_incast { vec![0] } else { vec![0, last] } });
    entry["start"] = json!(dice.maybe(0.4, |dice| dice.time(0..=10_000)));
    keys["traffic"].as_array_mut().unwrap().push(entry);
    scenario.messages.push(Some(steps));
    scenario.crowd = steps;
    // On Ethernet those are thousands of flows to one receiver, which is when its grants matter most.
    if keys["transport"]["kind"] == "uet" && dice.chance(0.7) {
        keys["transport"]["congestion_control"] = json!("rccc");
    }
}
