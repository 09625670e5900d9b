//! Links, routers, routing, transport and hellos.

use serde_json::{Value, json};

use super::topology::Topology;
use super::{Scenario, merge};
use crate::dice::Dice;

const SHORTEST_PATH_ROUTINGS: &[&str] = &["minimal", "spray", "adaptive", "two-choices"];
const INDIRECT_ROUTINGS: &[&str] = &["valiant", "ugal"];

pub fn generate(dice: &mut Dice, topology: &Topology, scenario: &mut Scenario) -> Value {
    let (mtu, header) = (dice.pick(&[256, 1000, 1024, 4096]), dice.pick(&[0, 16, 64, 64]));
    json!({
        "links": links(dice, scenario),
        "router": router(dice, mtu + header, scenario),
        "routing": routing(dice, topology),
        "transport": merge(transport(dice, mtu), json!({ "mtu": format!("{mtu}B"), "header": format!("{header}B") })),
        "hello": dice.maybe(0.4, hello),
    })
}

fn hello(dice: &mut Dice) -> Value {
    let (every, dead_after) = (dice.time(1000..=8000), dice.number(1..=3));
    json!({ "every": every, "dead_after": dead_after, "send_all": (dead_after == 2).then_some(true) })
}

fn links(dice: &mut Dice, scenario: &mut Scenario) -> Value {
    let loss = dice.maybe(0.25, |dice| dice.pick(&[0.001, 0.01, 0.05, 0.3]));
    scenario.may_drop |= loss.is_some();
    // A link of no length leaves no lookahead.
    let mut latency = |most| if dice.chance(0.05) { "0ns".into() } else { dice.time(1..=most) };
    json!({
        "latency": { "endpoint": latency(100), "local": latency(300), "global": latency(1000) },
        "bandwidth": format!("{}Gbps", dice.pick(&[25, 56, 100, 200, 400])),
        "loss": loss,
    })
}

fn router(dice: &mut Dice, packet: u64, scenario: &mut Scenario) -> Value {
    let virtual_channels = dice.maybe(0.3, |dice| dice.pick(&[1, 1, 1, 2, 4, 12]));
    scenario.may_deadlock |= virtual_channels.is_some();
    let buffer = packet * dice.pick(&[1, 1, 2, 4, 16]) + dice.pick(&[0, 0, 100]);
    json!({
        "delay": dice.time(0..=200),
        "credit_delay": dice.maybe(0.3, |dice| dice.time(0..=200)),
        "buffer": format!("{buffer}B"),
        "queueing": dice.maybe(0.7, |dice| dice.pick(&["voq", "fifo"])),
        "virtual_channels": virtual_channels,
    })
}

fn routing(dice: &mut Dice, topology: &Topology) -> Value {
    let is_indirect = topology.has_indirect_routes && dice.chance(0.5);
    let kind = dice.pick(if is_indirect { INDIRECT_ROUTINGS } else { SHORTEST_PATH_ROUTINGS });
    let bias = dice.maybe(0.6, |dice| format!("{}B", dice.number(0..=4000))).filter(|_| kind == "ugal");
    json!({ "kind": kind, "bias": bias })
}

/// Makes some of the routing that keeps to shortest paths static.
pub fn route_by_destination(dice: &mut Dice, routing: &mut Value) {
    if SHORTEST_PATH_ROUTINGS.iter().chain(&["ecmp"]).any(|&kind| routing["kind"] == kind) && dice.chance(0.4)
    {
        routing["kind"] = json!("destination");
    }
}

/// Gives waypoints to some of the topologies that seldom have them, and makes some of a dragonfly's UGAL progressive.
pub fn vary_routing(dice: &mut Dice, topology: &Topology, routing: &mut Value) {
    if !topology.has_indirect_routes && dice.chance(0.12) {
        routing["kind"] = json!(dice.pick(INDIRECT_ROUTINGS));
    } else if topology.keys["kind"] == "dragonfly" && routing["kind"] == "ugal" && dice.chance(0.5) {
        routing["kind"] = json!("progressive");
    }
}

/// Timeouts are short and retries few, since hellos go on for as long as any timer does.
fn transport(dice: &mut Dice, mtu: u64) -> Value {
    if dice.chance(0.3) {
        return json!({ "kind": "none" });
    }
    json!({
        "kind": dice.maybe(0.5, |_| "reliable"),
        "window": dice.maybe(0.6, |dice| format!("{}B", dice.number(mtu..=8 * mtu))),
        "retransmit_after": dice.time(2000..=50_000),
        "max_retries": dice.number(0..=4),
        "backoff": dice.maybe(0.3, |dice| dice.chance(0.5)),
    })
}

/// What a switch architect varies in a credit router.
pub fn vary_router(dice: &mut Dice, keys: &mut Value) {
    let size = |key: &Value| key.as_str().and_then(|size| size.strip_suffix('B')?.parse::<u64>().ok());
    let Some(buffer) = size(&keys["router"]["buffer"]) else { return };
    keys["router"]["speedup"] = json!(dice.maybe(0.15, |dice| dice.pick(&[1.0, 1.3, 2.0, 7.0])));
    if dice.chance(0.15) {
        keys["router"]["shared_buffer"] = json!(format!("{}B", dice.number(0..=8 * buffer)));
        keys["router"]["dynamic_threshold"] = json!(dice.maybe(0.5, |dice| dice.pick(&[0.25, 2.0, 100.0])));
    }
    if dice.chance(0.1) {
        keys["router"]["buffer"] = by_tier(|| format!("{}B", dice.number(buffer..=3 * buffer)));
    }
    if dice.chance(0.1) {
        keys["links"]["bandwidth"] = by_tier(|| format!("{}Gbps", dice.pick(&[56, 100, 400])));
    }
    if INDIRECT_ROUTINGS.iter().any(|&kind| keys["routing"]["kind"] == kind) {
        keys["routing"]["via"] = json!(dice.maybe(0.5, |dice| dice.pick(&["router", "group"])));
    }
}

/// Spreads the traffic over several priority classes. Streams are added, so that there are always two entries.
pub fn add_classes(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let entries = keys["traffic"].as_array_mut().unwrap();
    for entry in entries.iter_mut() {
        entry["class"] = json!(dice.maybe(0.7, |dice| dice.pick(&[0, 1, 4, 7])));
    }
    for class in [2, 5, 3, 6].into_iter().take(dice.pick(&[1, 1, 1, 4])) {
        let (messages, size) = (dice.number(1..=20), format!("{}B", dice.number(1..=10_000)));
        entries.push(
            json!({ "kind": "uniform", "messages": messages, "size": size, "load": 0.9, "class": class }),
        );
        scenario.messages.push(Some(messages * scenario.endpoints));
    }
}

pub fn by_tier(mut value: impl FnMut() -> String) -> Value {
    json!({ "endpoint": value(), "local": value(), "global": value() })
}
