//! More `[[traffic]]` entries, which replay the files of SimAI and of ns-3.

use serde_json::{Value, json};

use super::traffic::bytes;
use super::{Scenario, merge};
use crate::dice::Dice;

/// Sometimes two entries name the same file.
pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    if super::applications::has_random_endpoints(keys) {
        return;
    }
    let count = dice.number(2..=scenario.endpoints.min(12));
    let entry = dice.pick(&[simai, flow_list])(dice, count, scenario);
    let copies = 0..dice.pick(&[1, 1, 2]);
    let placed =
        |_| json!({ "endpoints": { "count": count }, "start": dice.maybe(0.5, |dice| dice.time(0..=5000)) });
    for place in copies.map(placed) {
        keys["traffic"].as_array_mut().unwrap().push(merge(entry.clone(), place));
        scenario.messages.push(None);
    }
}

fn flow_list(dice: &mut Dice, ranks: u64, scenario: &mut Scenario) -> Value {
    let count = dice.number(1..=60);
    let flow = |_| {
        let (from, to) = super::traces::flow(dice, ranks);
        format!("{from} {to} 3 100 {} 0.00000{}", bytes(dice), dice.index(100))
    };
    let lines = [count.to_string()].into_iter().chain((0..count).map(flow)).collect();
    json!({ "kind": "trace", "file": scenario.add_file("txt", lines), "format": dice.maybe(0.5, |_| "ns3") })
}

fn simai(dice: &mut Dice, ranks: u64, scenario: &mut Scenario) -> Value {
    let tensor = dice.number(1..=ranks.min(3));
    let (expert, layers) = (dice.number(1..=(ranks / tensor).min(2)), dice.number(1..=4));
    let header = format!(
        "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: {tensor} ep: {expert} checkpoints: 1 0 checkpoint_initiates: 1 {}",
        dice.index(layers)
    );
    let phase = |dice: &mut Dice| {
        let operation =
            dice.pick(&["NONE", "ALLREDUCE", "ALLGATHER", "REDUCESCATTER", "ALLTOALL", "BROADCAST"]);
        format!("{} {operation}{} {}", dice.index(2000), dice.pick(&["", "", "_EP", "_DP_EP"]), bytes(dice))
    };
    let layer = |_| format!("layer -1 {} {}", [(); 3].map(|()| phase(dice)).join(" "), dice.pick(&[0, 100]));
    let lines = [header, layers.to_string()].into_iter().chain((0..layers).map(layer)).collect();
    json!({ "kind": "trace", "file": scenario.add_file("txt", lines), "format": dice.maybe(0.5, |_| "simai") })
}
