//! The further keys of a training job, and an inference job.

use serde_json::{Value, json};

use super::{Scenario, merge};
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
    job["vocabulary"] = json!(dice.index(99));
    job["precision"] = json!(dice.maybe(0.3, |_| "fp8"));
    job["recompute"] = json!(dice.maybe(0.3, |dice| dice.pick(&["attention", "full"])));
    job["parallel"]["sequence"] = json!(dice.maybe(0.5, |dice| dice.chance(0.5)));
    job["overlap"] = json!(Vec::from_iter(
        ["tensor", "context", "expert", "data"].into_iter().filter(|_| dice.chance(0.5))
    ));
    let together =
        or_one(&job["micro_batch"]) * or_one(&job["parallel"]["data"]) * or_one(&job["parallel"]["expert"]);
    if job["interleave"] == 1 && stages == 2 && dice.chance(0.5) {
        (job["schedule"], job["batch"]) = (json!("dualpipe"), json!(4 * together));
    } else if job["interleave"] == 1 && dice.chance(0.5) {
        job["schedule"] = json!("zero-bubble");
    }
    job["gradient_element"] = json!(dice.maybe(0.3, |_| "4B"));
}

pub fn inference(dice: &mut Dice, scenario: &mut Scenario) -> Value {
    let (mut left, mut size) = (scenario.endpoints.min(24) / 2, 1);
    let [expert, pipeline, tensor] = [(); 3].map(|()| {
        let degree = dice.number(1..=left.min(3));
        (left, size) = (left / degree, size * degree);
        degree
    });
    let [prefill, decode] = [(); 2].map(|()| size * dice.number(1..=left));
    let lengths = json!({ "cdf": scenario.add_file("txt", vec!["1 0.2".into(), "5 1".into()]) });
    let places = match dice.chance(0.7) {
        true => json!({ "prefill": { "first": decode, "count": prefill }, "decode": { "count": decode } }),
        false => json!({ "endpoints": { "count": prefill + decode } }),
    };
    let job = json!({
        "kind": "inference",
        "layers": pipeline + dice.index(2),
        "hidden": dice.number(4..=24),
        "experts": expert * dice.number(1..=2),
        "parallel": { "tensor": tensor, "pipeline": pipeline, "expert": expert },
        "requests": dice.index(12),
        "rate": dice.pick(&[1e5, 1e6, 1e12]),
        "burstiness": dice.maybe(0.5, |dice| dice.pick(&[0.0, 0.5, 3.0])),
        "prompt": dice.number(1..=20),
        "output": lengths,
        "batch": dice.maybe(0.5, |dice| dice.number(1..=3)),
        "batch_tokens": dice.maybe(0.5, |dice| dice.number(1..=40)),
        "memory_bandwidth": dice.maybe(0.5, |_| "3600Gbps"),
        "start": dice.maybe(0.4, |dice| dice.time(0..=10_000)),
    });
    merge(merge(job, places), shape(dice))
}
