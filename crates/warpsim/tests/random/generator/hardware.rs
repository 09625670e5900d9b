//! Links and switches that are not the plain ones.

use serde_json::{Value, json};
use warpsim_model::Bytes;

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

/// Gives some routers other values of the keys that all have, and other delays.
pub fn add_overrides(dice: &mut Dice, keys: &mut Value, scenario: &Scenario) {
    let router = &mut keys["router"];
    let entry = |_| {
        let mut entry = match dice.chance(0.3) {
            true => json!({ "tier": 0 }),
            false => {
                json!({ "routers": ([(); 3].map(|()| scenario.router_number(dice.index(scenario.routers)))) })
            }
        };
        entry["delay"] = json!(dice.maybe(0.7, |dice| dice.time(0..=300)));
        for (key, value) in router.as_object().unwrap() {
            let size = value.as_str().and_then(|size| size.parse::<Bytes>().ok());
            entry[key] = match (key.as_str(), size) {
                _ if value.is_null() || dice.chance(0.4) => continue,
                ("credit_delay", _) => json!(dice.time(0..=200)),
                ("speedup" | "dynamic_threshold", _) => json!(value.as_f64().unwrap() * 2.0),
                ("ecn", _) => dice.pick(&[json!(false), json!({ "probability": 0.5 })]),
                ("pause_frame" | "flit" | "reduction_buffer", _) | (_, None) => continue,
                (_, Some(Bytes(size))) => json!(format!("{}B", dice.number(size..=3 * size))),
            };
        }
        entry
    };
    router["overrides"] = [(); 2].map(entry).into();
}

/// Packets have a few flits, and most buffers hold fewer.
pub fn add_flits(dice: &mut Dice, keys: &mut Value) {
    let flit = keys["transport"]["mtu"].as_str().unwrap().parse::<Bytes>().unwrap().0 / dice.number(1..=6);
    keys["router"]["flit"] = json!(format!("{flit}B"));
    if dice.chance(0.8) {
        keys["router"]["buffer"] = json!(format!("{}B", dice.number(flit..=5 * flit)));
    }
}

/// Lights some of these `links` at each of a few times.
pub fn circuits(dice: &mut Dice, links: &[[u64; 2]]) -> Value {
    let circuit = |nth: u64| {
        json!({
            "at": dice.time(5000 * nth..=6000 * nth),
            "reconfiguration": dice.maybe(0.7, |dice| dice.time(0..=1000)),
            "drain": dice.maybe(0.3, |dice| dice.time(0..=12_000)),
            "connect": Vec::from_iter(links.iter().filter(|_| dice.chance(0.6))),
        })
    };
    [0, 1, 2, 3].map(circuit).into()
}
