//! `[[traffic]]` entries, of a few thousand packets at most.

use serde_json::{Value, json};

use super::{Scenario, merge, traces};
use crate::dice::Dice;

/// Given the endpoints that take part, each returns its keys and how many messages it sends.
type Kind = fn(&mut Dice, &[u64], &mut Scenario) -> (Value, u64);

const KINDS: &[Kind] = &[
    uniform,
    permutation,
    shift,
    zipf,
    incast,
    rpc,
    allreduce,
    alltoall,
    traces::goal,
    traces::connection_matrix,
    traces::message_list,
];

pub fn generate(dice: &mut Dice, scenario: &mut Scenario) -> Value {
    let entries = if dice.chance(0.02) { 0 } else { dice.pick(&[1, 1, 2, 2, 3]) };
    (0..entries).map(|_| entry(dice, scenario)).collect()
}

fn entry(dice: &mut Dice, scenario: &mut Scenario) -> Value {
    let (endpoints, members) = match dice.chance(0.4) {
        true => subset(dice, scenario.endpoints),
        false => (Value::Null, Vec::from_iter(0..scenario.endpoints)),
    };
    let (keys, messages) = dice.pick(KINDS)(dice, &members, scenario);
    scenario.messages.push(Some(messages));
    merge(keys, json!({ "endpoints": endpoints, "start": dice.maybe(0.4, |dice| dice.time(0..=10_000)) }))
}

/// Now and then makes a stream start all its messages together or last for a time, or measures the steady state.
pub fn vary_streams(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let entries = keys["traffic"].as_array_mut().unwrap().iter_mut().zip(&mut scenario.messages);
    for (stream, messages) in entries.filter(|(entry, _)| !entry["load"].is_null()) {
        match dice.index(12) {
            0 => (stream["arrivals"], stream["load"]) = (json!("together"), Value::Null),
            1 => stream["arrivals"] = json!("poisson"),
            // Tiny messages would be too many.
            2 if stream["size"].as_str().is_some_and(|size| size.len() > "999B".len()) => {
                (stream["duration"], stream["messages"]) = (json!(dice.time(0..=4000)), Value::Null);
                *messages = None;
            }
            _ => {}
        }
    }
    if dice.chance(0.1) {
        keys["output"]["measure"] = json!("steady");
    }
}

/// Two or more of the endpoints, as keys and as a list.
fn subset(dice: &mut Dice, endpoints: u64) -> (Value, Vec<u64>) {
    let first = dice.index(endpoints - 1);
    let stride = dice.number(1..=(endpoints - 1 - first).min(3));
    let count = dice.number(2..=(endpoints - first).div_ceil(stride));
    let members = (0..count).map(|rank| first + rank * stride).collect();
    (json!({ "first": first, "count": count, "stride": stride }), members)
}

pub fn bytes(dice: &mut Dice) -> u64 {
    let any = dice.number(1..=12_000);
    dice.pick(&[1, 64, 1024, 4096, 8192, any, any, any])
}

/// A fixed size, or now and then a distribution in either of its formats.
fn size(dice: &mut Dice, scenario: &mut Scenario) -> Value {
    if dice.chance(0.8) {
        return json!(format!("{}B", bytes(dice)));
    }
    let (middle, most) = (dice.number(2..=2000), dice.number(2001..=16_000));
    let lines = match dice.chance(0.5) {
        true => ["0 0".into(), format!("{middle} 70"), format!("{most} 100")],
        false => [format!("{}", (middle + most) / 2), format!("{middle} 0.5"), format!("{most} 1")],
    };
    json!({ "cdf": scenario.add_file("txt", lines.into()), "unit": dice.maybe(0.1, |_| "2B") })
}

fn stream(dice: &mut Dice, kind: Value, senders: usize, scenario: &mut Scenario) -> (Value, u64) {
    let (messages, load) = (dice.number(1..=25), dice.pick(&[0.1, 0.3, 0.6, 0.9, 1.0]));
    let keys = json!({ "messages": messages, "size": size(dice, scenario), "load": load });
    (merge(kind, keys), messages * senders as u64)
}

fn uniform(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    stream(dice, json!({ "kind": "uniform" }), members.len(), scenario)
}

fn permutation(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    stream(dice, json!({ "kind": "permutation" }), members.len(), scenario)
}

fn shift(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let by = dice.number(1..=members.len() as u64 - 1) as i64 * dice.pick(&[1, -1]);
    stream(dice, json!({ "kind": "shift", "by": by }), members.len(), scenario)
}

fn zipf(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let exponent = dice.pick(&[0.0, 0.7, 1.0, 2.5]);
    stream(dice, json!({ "kind": "zipf", "exponent": exponent }), members.len(), scenario)
}

fn incast(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let to = Vec::from_iter((0..dice.number(1..=3)).map(|_| dice.index(scenario.endpoints)));
    let senders = members.iter().zip(to.iter().cycle()).filter(|(from, to)| from != to).count();
    stream(dice, json!({ "kind": "incast", "to": to }), senders, scenario)
}

fn rpc(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let requests = dice.number(1..=6);
    let keys = json!({
        "kind": "rpc",
        "servers": subset(dice, scenario.endpoints).0,
        "exponent": dice.pick(&[0.0, 1.0, 2.0]),
        "requests": requests,
        "request_size": size(dice, scenario),
        "response_size": size(dice, scenario),
        "service_time": dice.maybe(0.6, |dice| dice.time(0..=500)),
        "think_time": dice.maybe(0.6, |dice| dice.time(0..=3000)),
    });
    (keys, 2 * requests * members.len() as u64)
}

/// The keys that collectives share, the size of a group, and the number of iterations.
fn collective(dice: &mut Dice, members: u64) -> (Value, u64, u64) {
    let divisors = Vec::from_iter((2..=members).filter(|&size| members.is_multiple_of(size)));
    let group_size = dice.pick(&divisors);
    let iterations = if group_size > 16 { 1 } else { dice.number(1..=3) };
    let keys = json!({
        "group_size": (group_size < members).then_some(group_size),
        "iterations": iterations,
        "compute": dice.maybe(0.5, |dice| dice.time(0..=5000)),
    });
    (keys, group_size, iterations)
}

fn allreduce(dice: &mut Dice, members: &[u64], _: &mut Scenario) -> (Value, u64) {
    let (keys, group_size, iterations) = collective(dice, members.len() as u64);
    let (algorithm, steps) = match group_size.is_power_of_two() && dice.chance(0.7) {
        true => ("halving-doubling", 2 * u64::from(group_size.ilog2())),
        false => ("ring", 2 * (group_size - 1)),
    };
    let size = format!("{}B", bytes(dice) * dice.number(1..=4));
    let keys = merge(json!({ "kind": "allreduce", "algorithm": algorithm, "size": size }), keys);
    (keys, members.len() as u64 * steps * iterations)
}

fn alltoall(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let (keys, group_size, iterations) = collective(dice, members.len() as u64);
    let size = if group_size > 16 { json!("200B") } else { size(dice, scenario) };
    (
        merge(json!({ "kind": "alltoall", "size": size }), keys),
        members.len() as u64 * (group_size - 1) * iterations,
    )
}
