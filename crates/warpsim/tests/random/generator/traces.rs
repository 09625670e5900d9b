//! Traces in each format. An operation depends only on earlier ones, so a trace can end unless it is spoilt on purpose.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::Scenario;
use super::traffic::bytes;
use crate::dice::Dice;

/// The chance that a trace waits for something that never happens.
const STUCK: f64 = 0.1;

/// A source and a different destination.
pub fn flow(dice: &mut Dice, ranks: u64) -> (u64, u64) {
    let source = dice.index(ranks);
    (source, (source + dice.number(1..=ranks - 1)) % ranks)
}

pub fn message_list(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let messages = dice.number(1..=200);
    let mut lines = Vec::from_iter(dice.maybe(0.5, |_| "time_ps,source,destination,bytes".into()));
    let size_unit = (lines.is_empty() && messages.is_multiple_of(3)).then_some("1B");
    for _ in 0..messages {
        let (source, destination) = flow(dice, members.len() as u64);
        lines.push(format!("{},{source},{destination},{}", dice.index(40) * 250_000, bytes(dice)));
    }
    (json!({ "kind": "trace", "file": scenario.add_file("csv", lines), "size_unit": size_unit }), messages)
}

/// The operations of one rank of a GOAL schedule.
#[derive(Clone, Default)]
struct Rank {
    lines: Vec<String>,
    operations: u64,
}

impl Rank {
    fn add(&mut self, dice: &mut Dice, operation: String) {
        let label = self.operations;
        self.lines.push(format!("op{label}: {operation} cpu {}", dice.index(2)));
        if label > 0 && dice.chance(0.6) {
            let relation = dice.pick(&["requires", "requires", "irequires"]);
            self.lines.push(format!("op{label} {relation} op{}", dice.index(label)));
        }
        self.operations += 1;
    }
}

pub fn goal(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let messages = dice.number(1..=120);
    let are_distinct = BTreeSet::from_iter(members).len() == members.len();
    let nics = (are_distinct && members.len() >= 4 && messages.is_multiple_of(3)).then_some(2);
    let count = members.len() as u64 / nics.unwrap_or(1);
    let mut ranks = vec![Rank::default(); count as usize];
    // Each message has its own tag, so a wildcard source can't take another receive's message.
    for tag in 0..messages {
        let ((source, destination), size) = (flow(dice, count), bytes(dice));
        let (nic, from) = (dice.index(2), dice.pick(&[source as i64, source as i64, -1]));
        ranks[source as usize].add(dice, format!("send {size}b to {destination} tag {tag} nic {nic}"));
        ranks[destination as usize].add(dice, format!("recv {size}b from {from} tag {tag}"));
        if let Some(time) = dice.maybe(0.3, |dice| dice.index(1000)) {
            ranks[destination as usize].add(dice, format!("calc {time}"));
        }
    }
    if dice.chance(STUCK) {
        scenario.has_stuck_trace = true;
        ranks[0].add(dice, format!("recv 1b from 1 tag {messages}"));
    }
    let blocks =
        ranks.iter().enumerate().map(|(at, rank)| format!("rank {at} {{\n{}\n}}", rank.lines.join("\n")));
    let keys = json!({
        "kind": "trace",
        "format": (messages.is_multiple_of(2)).then_some("goal"),
        "file": scenario.add_file("goal", [format!("num_ranks {count}")].into_iter().chain(blocks).collect()),
        "time_unit": dice.maybe(0.3, |dice| dice.pick(&["ps", "2.5ns"])),
        "nics": nics,
        "eager_limit": dice.maybe(0.5, |dice| format!("{}B", bytes(dice))),
    });
    (keys, messages)
}

pub fn connection_matrix(dice: &mut Dice, members: &[u64], scenario: &mut Scenario) -> (Value, u64) {
    let (ranks, mut flows, mut triggers) = (members.len() as u64, Vec::new(), Vec::new());
    let mut add_flow = |dice: &mut Dice, conditions: String| {
        let ((source, destination), id) = (flow(dice, ranks), flows.len() + 1);
        flows.push(format!("{source}->{destination} id {id} size {} {conditions}", bytes(dice)));
    };
    let start = |dice: &mut Dice| format!("start {}", dice.index(10) * 500_000);
    for _ in 0..dice.number(1..=40) {
        let conditions = start(dice);
        add_flow(dice, conditions);
    }
    // Each trigger is signalled by `count` flows, and starts as many.
    for id in 1..=dice.number(0..=8) {
        let count = dice.number(1..=3);
        for _ in 0..count {
            let conditions = format!("{} {}_done_trigger {id}", start(dice), dice.pick(&["send", "recv"]));
            add_flow(dice, conditions);
            add_flow(dice, format!("trigger {id}"));
        }
        let is_stuck = id == 1 && dice.chance(STUCK);
        scenario.has_stuck_trace |= is_stuck;
        let barrier = format!("barrier count {}", count + u64::from(is_stuck));
        let kind = if is_stuck { &barrier } else { dice.pick(&["oneshot", "multishot", &barrier]) };
        triggers.push(format!("trigger id {id} {kind}"));
    }
    let messages = flows.len() as u64;
    let head = format!("Nodes {ranks}\nConnections {messages}\nTriggers {}", triggers.len());
    let file = scenario.add_file("txt", [vec![head], flows, triggers].concat());
    (json!({ "kind": "trace", "file": file, "format": "htsim", "time_unit": "ps" }), messages)
}
