//! The GPUs under a training job: their machine, their library, and their kernels.

use serde_json::{Value, json};

use crate::dice::Dice;

pub fn vary(dice: &mut Dice, keys: &mut Value) {
    let Some(number) = keys["traffic"].as_array().unwrap().iter().position(|job| job["kind"] == "training")
    else {
        return;
    };
    let has_switches = keys["servers"]["scale_up"].is_object();
    if has_switches && dice.chance(0.7) {
        keys["servers"]["machine"] = json!(dice.pick(&["dgx-a100", "dgx-h100", "dgx-b200", "gb200-nvl72"]));
        keys["servers"]["scale_up"]["reduction"] = json!(true);
        // It can't compute in FP8.
        if keys["servers"]["machine"] == "dgx-a100" {
            let jobs = keys["traffic"].as_array_mut().unwrap().iter_mut();
            jobs.filter(|job| job["precision"] == "fp8").for_each(|job| job["precision"] = json!("bf16"));
        }
    }
    if dice.chance(0.5) {
        keys["host"]["library"] = library(dice);
        keys["host"]["attention_flops"] = json!(dice.maybe(0.5, |_| 1e12));
        keys["host"]["memory"] = json!(dice.maybe(0.5, |_| "1MB"));
    }
    let has_machine = keys["servers"]["machine"].is_string();
    let job = &mut keys["traffic"][number];
    if has_machine && job["algorithm"].is_null() {
        job["algorithm"] = json!(dice.pick(&["nvls", "nvls-tree", "rail-tree"]));
    }
    job["attention"] = json!(dice.maybe(0.4, |dice| dice.pick(&["fused", "unfused"])));
    job["attention_width"] = json!(dice.maybe(0.3, |dice| dice.number(1..=32)));
    job["servers_per_token"] = json!(dice.maybe(0.4, |dice| dice.number(1..=2)));
    for (key, usual) in [("precision", dice.pick(&["bf16", "fp16"])), ("schedule", "1f1b")] {
        if job[key].is_null() && dice.chance(0.3) {
            job[key] = json!(usual);
        }
    }
}

fn library(dice: &mut Dice) -> Value {
    let mut library = json!({ "kind": dice.maybe(0.7, |dice| dice.pick(&["gpu", "mpi", "axes"])) });
    for key in ["launch", "hop", "nic_hop", "post"] {
        library[key] = json!(dice.maybe(0.5, |dice| dice.time(0..=500)));
    }
    for key in ["share", "reduction_share", "nic_share", "overlap_cost"] {
        library[key] = json!(dice.maybe(0.5, |dice| dice.pick(&[0.45, 0.9])));
    }
    library
}
