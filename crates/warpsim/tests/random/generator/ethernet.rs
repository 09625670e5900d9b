//! Turns a scenario's credit routers into Ethernet switches, with a transport to match.

use serde_json::{Value, json};
use warpsim_model::Bytes;

use super::{Scenario, merge};
use crate::dice::Dice;

pub fn convert(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let packet = packet_bytes(keys);
    let is_roce = dice.chance(0.4);
    let is_lossless = dice.chance(if is_roce { 0.8 } else { 0.2 });
    let buffers =
        if is_lossless { pfc(dice, packet, scenario) } else { lossy_buffers(dice, packet, scenario) };
    let common = json!({
        "kind": "ethernet",
        "delay": keys["router"]["delay"],
        "forwarding": dice.maybe(0.5, |dice| dice.pick(&["store-and-forward", "cut-through"])),
        "ecn": dice.maybe(0.8, |dice| ecn(dice, packet)),
    });
    keys["router"] = merge(buffers, common);
    replace_transport(dice, is_roce, keys, scenario);
    let slow = |dice: &mut Dice| json!({ "router": dice.index(scenario.routers), "factor": dice.pick(&[0.25, 0.7]) });
    keys["links"]["slow"] = json!(dice.maybe(0.3, |dice| [slow(dice), slow(dice)]));
    for entry in keys["traffic"].as_array_mut().unwrap() {
        entry["class"] = json!(dice.maybe(0.4, |dice| dice.index(3)));
    }
    scenario.may_deadlock = is_lossless;
}

/// Gives a scenario such a transport, and leaves it its credit routers.
pub fn connect_over_credits(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let (packet, is_roce) = (packet_bytes(keys), dice.chance(0.5));
    keys["router"]["ecn"] = json!(dice.maybe(0.5, |dice| ecn(dice, packet)));
    replace_transport(dice, is_roce, keys, scenario);
    vary_transport(dice, &mut keys["transport"]);
    let transport = &mut keys["transport"];
    transport["connections"] = json!(dice.maybe(0.5, |dice| dice.pick(&[json!(3), json!("per-message")])));
    (transport["ack"], transport["entropies"]) = (Value::Null, Value::Null);
}

fn packet_bytes(keys: &Value) -> u64 {
    ["mtu", "header"]
        .map(|key| keys["transport"][key].as_str().unwrap().parse::<Bytes>().unwrap().0)
        .iter()
        .sum()
}

fn replace_transport(dice: &mut Dice, is_roce: bool, keys: &mut Value, scenario: &mut Scenario) {
    let sizes = json!({ "mtu": keys["transport"]["mtu"], "header": keys["transport"]["header"] });
    keys["transport"] = merge(transport(dice, is_roce, packet_bytes(keys)), sizes);
    if dice.chance(0.5) {
        keys["routing"] = json!({ "kind": "ecmp" });
    }
    // Go-back-N discards what is out of order, as it is after a detour too.
    let is_in_order = keys["routing"]["kind"] == "ecmp" && keys["transport"]["load_balancing"].is_null();
    scenario.may_discard |= is_roce && !is_in_order;
    // A sender may give up a message that is only late, and its receiver then forgets it too.
    scenario.may_give_up = !keys["transport"]["max_retries"].is_null();
    scenario.may_discard |= scenario.may_give_up && is_roce;
}

/// Varies how many connections there are, and what is left to the transport's defaults.
pub fn vary_defaults(dice: &mut Dice, keys: &mut Value) {
    let (is_roce, router) = (keys["transport"]["kind"] == "roce", &mut keys["router"]);
    if router["ecn"].is_null() && dice.chance(0.7) {
        router["ecn"] = json!(false);
    }
    if router["pfc"] != true {
        router["pfc"] = json!(is_roce.then_some(false));
    } else if dice.chance(0.3) {
        (router["shared_buffer"], router["pfc"]) = (Value::Null, json!((!is_roce).then_some(true)));
    }
    let choices = [json!(1), json!(2), json!(5), json!("per-message"), json!("per-message")];
    keys["transport"]["connections"] = json!(dice.maybe(0.6, |dice| dice.pick(&choices)));
}

/// Varies RoCE's recovery, and sometimes takes a congestion control that suits both transports.
pub fn vary_transport(dice: &mut Dice, transport: &mut Value) {
    if transport["kind"] == "roce" {
        transport["recovery"] = json!(dice.pick(&["go-back-n", "selective", "selective"]));
    }
    if dice.chance(0.6) {
        transport["congestion_control"] = control(dice, &[dctcp, swift]);
    }
}

/// Gives RoCE a congestion control that reads telemetry, and varies when switches mark.
pub fn vary_signals(dice: &mut Dice, keys: &mut Value) {
    if keys["router"]["ecn"].is_object() {
        keys["router"]["ecn"]["on_arrival"] = json!(dice.chance(0.7));
    }
    let transport = &mut keys["transport"];
    if transport["kind"] == "roce" {
        let table = hpcc(dice);
        transport["congestion_control"] = dice.pick(&[json!("hpcc"), table]);
        // Queues have been sized for the packets as they are.
        transport["telemetry"] = std::mem::replace(&mut transport["header"], json!("0B"));
        // HPCC can't follow them.
        keys["router"]["class_weights"] = Value::Null;
    }
}

/// Varies the limits that end a flood of trimmed headers, or prevent it.
pub fn vary_flood_limits(dice: &mut Dice, keys: &mut Value) {
    if keys["router"]["pfc"] != true {
        keys["router"]["control_weight"] = json!(dice.maybe(0.3, |dice| dice.pick(&[1, 3, 20])));
        keys["transport"]["control_weight"] = json!(dice.maybe(0.2, |dice| dice.pick(&[1, 1000])));
    }
    if keys["router"]["trimming"] == true && keys["transport"]["kind"] == "uet" {
        keys["transport"]["max_trims"] = json!(dice.maybe(0.2, |dice| dice.pick(&[0, 3, 30])));
    }
}

/// Gives all classes weights, now and then.
pub fn add_weights(dice: &mut Dice, keys: &mut Value) {
    let weights = dice.maybe(0.2, |dice| [(); 8].map(|()| dice.pick(&[1, 2, 7, 1000])));
    keys["router"]["class_weights"] = json!(weights);
    keys["router"]["scheduler"] = json!(weights.map(|_| "priority"));
}

fn bytes(count: u64) -> String {
    format!("{count}B")
}

fn ecn(dice: &mut Dice, packet: u64) -> Value {
    if dice.chance(0.3) {
        return json!({});
    }
    let min = dice.number(0..=4 * packet);
    json!({
        "min": bytes(min),
        "max": bytes(min + dice.pick(&[0, packet, 8 * packet])),
        "probability": dice.pick(&[0.2, 1.0]),
        "last_hop": dice.maybe(0.3, |dice| dice.chance(0.5)),
    })
}

fn lossy_buffers(dice: &mut Dice, packet: u64, scenario: &mut Scenario) -> Value {
    // Even a switch that trims drops headers once its control queue is full.
    scenario.may_discard = true;
    let size = match dice.index(5) {
        0 => json!({}),
        1 => json!({
            "shared_buffer": bytes(packet * dice.number(2..=40)),
            "dynamic_threshold": dice.maybe(0.5, |dice| dice.pick(&[0.25, 4.0])),
        }),
        _ => json!({ "queue": bytes(packet * dice.pick(&[1, 2, 4, 16]) + dice.pick(&[0, 100])) }),
    };
    let control_queue = dice.maybe(0.2, |dice| bytes(dice.number(200..=4000)));
    merge(size, json!({ "trimming": dice.chance(0.7), "control_queue": control_queue }))
}

/// The buffer is ample for any router's headroom, so it is a tiny threshold that makes inputs pause.
fn pfc(dice: &mut Dice, packet: u64, scenario: &mut Scenario) -> Value {
    let headroom = dice.maybe(0.15, |dice| bytes(packet * dice.number(0..=4)));
    scenario.may_discard |= headroom.is_some();
    json!({
        "pfc": true,
        "shared_buffer": "64MiB",
        "dynamic_threshold": dice.pick(&[0.000_01, 0.000_1, 0.001]),
        "headroom": headroom,
        "reserved": dice.maybe(0.6, |dice| bytes(packet * dice.number(0..=4))),
        "resume_offset": dice.maybe(0.3, |dice| bytes(dice.number(0..=3 * packet))),
        "pause_frame": dice.maybe(0.3, |dice| bytes(dice.number(1..=100))),
    })
}

/// Timeouts are short, since hellos go on for as long as a lost packet waits.
fn transport(dice: &mut Dice, is_roce: bool, packet: u64) -> Value {
    let is_sprayed = dice.chance(if is_roce { 0.15 } else { 0.8 });
    let load_balancing = is_sprayed.then(|| dice.pick(&["oblivious", "reps"]));
    let is_impatient = dice.chance(0.3);
    let common = json!({
        "ack": dice.maybe(0.4, |dice| bytes(dice.number(1..=100))),
        "base_rtt": dice.maybe(0.2, |dice| dice.time(500..=10_000)),
        "load_balancing": load_balancing.or((!is_roce).then_some("ecmp")),
        "entropies": dice.maybe(0.5, |dice| dice.pick(&[1, 3, 16, 256])).filter(|_| is_sprayed),
        "freeze_for": dice.maybe(0.5, |dice| dice.time(0..=20_000)).filter(|_| load_balancing == Some("reps")),
        "retransmit_after": if is_impatient { dice.time(2000..=20_000) } else { dice.time(100_000..=200_000) },
        "max_retries": is_impatient.then(|| dice.number(0..=4)),
    });
    let own = match is_roce {
        true => json!({ "kind": "roce", "congestion_control": control(dice, &[dcqcn]) }),
        false => json!({
            "kind": "uet",
            "congestion_control": control(dice, &[nscc, rccc]),
            "window": dice.maybe(0.4, |dice| bytes(dice.number(packet..=16 * packet))),
            "ack_every": dice.maybe(0.3, |dice| bytes(dice.number(1..=8 * packet))),
        }),
    };
    merge(common, own)
}

/// The default, none, or one of the `kinds` by its name or with all its keys.
fn control(dice: &mut Dice, kinds: &[fn(&mut Dice) -> Value]) -> Value {
    let table = dice.pick(kinds)(dice);
    dice.pick(&[
        Value::Null,
        json!("none"),
        table["kind"].clone(),
        table["kind"].clone(),
        table.clone(),
        table,
    ])
}

fn nscc(dice: &mut Dice) -> Value {
    json!({
        "kind": "nscc",
        "target_delay": dice.time(1..=3000),
        "delay_gain": dice.pick(&[0.0125, 0.5]),
        "fair_increase": dice.pick(&[0.0, 5.0]),
        "proportional_increase": dice.pick(&[0.0, 4.0]),
        "fast_increase": dice.pick(&[0.0, 2.0]),
        "idle_delay": dice.time(0..=1000),
        "steady_increase": dice.pick(&[0.0, 1.0]),
        "decrease": dice.pick(&[0.1, 1.0]),
        "max_decrease": dice.pick(&[0.5, 1.0]),
        "adjust_after": dice.number(0..=8),
        "quick_adapt_delay": dice.pick(&[0.0, 4.0]),
        "quick_adapt_share": dice.pick(&[0.125, 1.0]),
    })
}

fn dctcp(dice: &mut Dice) -> Value {
    json!({ "kind": "dctcp", "gain": dice.pick(&[0.0, 0.0625, 1.0]) })
}

fn hpcc(dice: &mut Dice) -> Value {
    json!({
        "kind": "hpcc",
        "target_utilisation": dice.pick(&[0.5, 1.2]),
        "additive_increase": dice.pick(&["10Mbps", "2Gbps"]),
        "max_stage": dice.number(0..=5),
        "min_rate": "1Gbps",
    })
}

fn swift(dice: &mut Dice) -> Value {
    json!({
        "kind": "swift",
        "base_target": dice.time(500..=5000),
        "flow_scaling": dice.time(5000..=50_000),
        "increase": dice.pick(&[0.25, 4.0]),
        "beta": dice.pick(&[0.1, 1.0]),
        "max_cut": dice.pick(&[0.1, 0.9]),
    })
}

fn rccc(dice: &mut Dice) -> Value {
    json!({
        "kind": "rccc",
        "grant_rate": dice.pick(&[0.5, 1.5]),
        "grant": bytes(dice.number(1000..=20_000)),
        "empty_grant": bytes(dice.number(1..=2000)),
        "demand_unit": bytes(dice.pick(&[1, 4096])),
        "fair_idle_line": dice.chance(0.5),
    })
}

fn dcqcn(dice: &mut Dice) -> Value {
    json!({
        "kind": "dcqcn",
        "alpha_every": dice.time(100..=2000),
        "alpha_gain": dice.pick(&[0.0625, 1.0]),
        "decrease_every": dice.time(100..=2000),
        "increase_every": dice.time(500..=5000),
        "fast_recovery": dice.number(0..=5),
        "additive_increase": "1Gbps",
        "hyper_increase": "10Gbps",
        "min_rate": "2Gbps",
        "clamp_target": dice.chance(0.5),
    })
}
