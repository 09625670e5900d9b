//! The further keys of a transformer's job.

use serde_json::{Value, json};

use super::merge;
use crate::dice::Dice;

/// Varies the scenario's training job, if it has one.
pub fn vary(dice: &mut Dice, keys: &mut Value) {
    for job in keys["traffic"].as_array_mut().unwrap() {
        if job["kind"] == "training" && dice.chance(0.8) {
            *job = merge(job.take(), shape(dice));
            training(dice, job);
        }
    }
}

fn shape(dice: &mut Dice) -> Value {
    let preset = dice.maybe(0.5, |dice| dice.pick(&["llama3-405b", "llama3-70b", "deepseek-v3"]));
    json!({
        "preset": preset,
        "feed_forward": dice.number(4..=64),
        "gated": dice.maybe(0.5, |dice| dice.chance(0.5)),
        "heads": 4,
        "kv_heads": dice.number(1..=4),
        "kv_width": dice.maybe(0.3, |dice| dice.number(1..=16)),
        "attention_weights": dice.maybe(0.3, |dice| dice.number(1..=999)),
        "experts_per_token": preset.map(|_| 1),
        "shared_experts": dice.maybe(0.3, |_| 1),
        "expert_skew": dice.maybe(0.5, |dice| dice.pick(&[0.5, 1.0, 4.0])),
    })
}

fn training(dice: &mut Dice, job: &mut Value) {
    let mut order = vec!["tensor", "context", "expert", "data", "pipeline"];
    // Nothing is left to a preset, which would be too large.
    let or_one = |value: &Value| value.as_u64().unwrap_or(1);
    order.iter().for_each(|&kind| job["parallel"][kind] = json!(or_one(&job["parallel"][kind])));
    job["experts"] = json!(or_one(&job["experts"]));
    let [stages, data] = ["pipeline", "data"].map(|kind| or_one(&job["parallel"][kind]));
    if data.is_multiple_of(2) && dice.chance(0.6) {
        (job["parallel"]["context"], job["parallel"]["data"]) = (json!(2), json!(data / 2));
    }
    dice.shuffle(&mut order);
    job["parallel"]["order"] = json!(order[..dice.index(6) as usize]);
    let layers = dice.number(stages..=2 * stages + 1);
    job["layers"] = json!(layers);
    job["interleave"] = json!((stages > 1).then(|| dice.number(1..=layers.div_ceil(stages))));
    job["sharding"] = json!(dice.maybe(0.8, |dice| dice.pick(&["none", "optimizer", "full"])));
    job["gradient_element"] = json!(dice.maybe(0.3, |_| "4B"));
}
