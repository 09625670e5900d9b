//! Scenarios that are aimed at what small ones seldom reach: busy leaves, late acknowledgements, and long streams.

use serde_json::{Value, json};

use super::{Scenario, merge, remove_nulls};
use crate::dice::Dice;

/// A kind of router and a transport.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Transport {
    Uet,
    SelectiveRoce,
    GoBackN,
    UetWithCredits,
    Reliable,
}

impl Transport {
    pub const ALL: [Self; 5] =
        [Self::Uet, Self::SelectiveRoce, Self::GoBackN, Self::UetWithCredits, Self::Reliable];

    /// The two that have the most fast paths come twice as often.
    pub fn of(seed: u64) -> Self {
        Self::ALL[seed as usize % 7 % 5]
    }

    fn is_ethernet(self) -> bool {
        self <= Self::GoBackN
    }
}

/// A leaf-spine network with no traffic yet.
fn fabric(seed: u64, dice: &mut Dice, [nics, leaves, spines]: [u64; 3]) -> (Value, Scenario) {
    let transport = Transport::of(seed);
    let own = match transport {
        Transport::Uet | Transport::UetWithCredits => json!({ "kind": "uet" }),
        Transport::SelectiveRoce => json!({ "kind": "roce", "recovery": "selective" }),
        Transport::GoBackN => json!({ "kind": "roce" }),
        Transport::Reliable => json!({ "kind": "reliable" }),
    };
    let router = match transport.is_ethernet() {
        true => json!({
            "kind": "ethernet",
            "pfc": false,
            "queue": dice.pick(&["24kB", "64kB", "300kB"]),
            "trimming": transport == Transport::Uet && dice.chance(0.6),
            "forwarding": dice.maybe(0.2, |_| "cut-through"),
            "ecn": dice.maybe(0.4, |dice| json!({ "min": dice.pick(&["1kB", "15kB"]), "max": "20kB", "on_arrival": dice.chance(0.3) })),
            "control_weight": dice.maybe(0.2, |_| 2),
        }),
        false => json!({ "buffer": "32kB" }),
    };
    let keys = json!({
        "seed": seed,
        "topology": { "kind": "clos", "children": [nics, leaves], "parents": [1, spines] },
        "links": {
            "bandwidth": dice.pick(&["100Gbps", "100Gbps", "400Gbps"]),
            "latency": { "endpoint": dice.time(0..=300), "global": dice.time(200..=1000) },
        },
        "router": merge(router, json!({ "delay": dice.time(200..=600) })),
        "routing": { "kind": if transport.is_ethernet() { "ecmp" } else { "minimal" } },
        "transport": merge(own, json!({ "mtu": "1200B", "header": "50B" })),
        "output": {},
        "faults": [],
    });
    (
        keys,
        Scenario {
            routers: leaves + spines,
            endpoints: nics * leaves,
            may_discard: true,
            ..Scenario::default()
        },
    )
}

fn with_traffic(
    (mut keys, scenario): (Value, Scenario),
    entries: impl IntoIterator<Item = Value>,
) -> Scenario {
    let entries = Vec::from_iter(entries);
    let messages = vec![None; entries.len()];
    keys["traffic"] = entries.into();
    remove_nulls(&mut keys);
    Scenario { keys, messages, ..scenario }
}

fn add_loss(dice: &mut Dice, shares: &[f64], keys: &mut Value, scenario: &mut Scenario) {
    (keys["links"]["loss"], scenario.may_drop) = (json!(dice.pick(shares)), true);
}

/// Of one long message from each NIC.
const LEAST_BYTES: u64 = 7_000_000;

/// The picoseconds for which such [leaves](busy_leaves) are sure to be busy, even at 400 Gbit/s.
pub fn busy_for(scenario: &Scenario) -> u64 {
    2 * LEAST_BYTES / scenario.endpoints * 20
}

/// Many NICs of a leaf send each other long messages, with whatever may disturb them.
pub fn busy_leaves(seed: u64) -> Scenario {
    let (dice, transport) = (&mut Dice::new(seed, "busy leaves"), Transport::of(seed));
    let nics =
        if transport <= Transport::SelectiveRoce { [12, 17, 24, 70, 75][seed as usize / 7 % 5] } else { 12 };
    let leaves = if nics > 24 { 2 } else { dice.number(2..=4) };
    let (mut keys, mut scenario) = fabric(seed, dice, [nics, leaves, 4]);
    let size = dice.number(LEAST_BYTES..=12_000_000) / scenario.endpoints;
    let long = match dice.index(5) {
        0 => {
            json!({ "kind": "shift", "by": 1, "size": format!("{}B", size / 2), "messages": 4, "load": 0.97 })
        }
        1 => {
            json!({ "kind": "allreduce", "algorithm": "ring", "size": format!("{}B", size * 3), "endpoints": { "count": 12 } })
        }
        _ => {
            json!({ "kind": "shift", "by": dice.pick(&[1, 1, 2, 5]), "size": format!("{size}B"), "messages": 2, "arrivals": "together" })
        }
    };
    let start = dice.time(0..=40_000);
    let short = dice.maybe(0.7, |dice| json!({ "kind": "uniform", "size": dice.pick(&["300B", "1200B"]), "messages": 6, "load": 0.001, "start": start }));
    let other = dice.maybe(0.3, |dice| match dice.chance(0.5) {
        true => json!({ "kind": "uniform", "size": "30kB", "messages": 1, "load": 0.02, "class": 1 }),
        false => json!({ "kind": "incast", "to": [3], "size": "40kB", "messages": 1, "arrivals": "together", "start": dice.time(0..=20_000), "endpoints": { "count": 14 } }),
    });
    let own = &mut keys["transport"];
    if transport != Transport::Reliable {
        let special = if own["kind"] == "uet" { "nscc" } else { dice.pick(&["dcqcn", "hpcc"]) };
        let controls = [special, "none", "none", "dctcp", "swift"];
        own["congestion_control"] = json!(dice.pick(&controls[usize::from(!transport.is_ethernet())..]));
        own["connections"] = json!(dice.maybe(0.1, |dice| dice.pick(&[json!(2), json!("per-message")])));
        own["retransmit_after"] = json!("100us");
    }
    if transport == Transport::Uet {
        own["ack_every"] = json!(dice.maybe(0.7, |dice| dice.pick(&["1kB", "3kB", "4800B", "30kB"])));
        own["load_balancing"] = json!(dice.maybe(0.4, |dice| dice.pick(&["oblivious", "ecmp"])));
        own["control_weight"] = json!(dice.maybe(0.2, |_| 1));
    }
    keys["output"] = json!({
        "sample_every": dice.maybe(0.4, |dice| dice.time(900..=50_000)),
        "measure": dice.maybe(0.4, |dice| json!({ "from": dice.time(0..=8000), "to": dice.time(8001..=40_000) })),
    });
    match dice.index(8) {
        0 => add_loss(dice, &[0.0005], &mut keys, &mut scenario),
        1 => {
            keys["faults"] = json!([{ "kind": "link-down", "at": dice.time(0..=20_000), "random": 1 }]);
            (keys["hello"], scenario.may_drop) = (json!({ "every": "19us", "dead_after": 2 }), true);
        }
        _ => {}
    }
    if transport == Transport::Uet && nics <= 17 && dice.chance(0.7) {
        let entries = cut_windows(dice, nics, &mut keys);
        return with_traffic((keys, scenario), entries);
    }
    with_traffic((keys, scenario), [Some(long), short, other].into_iter().flatten())
}

/// Has acknowledgements with no mark cut windows that are far from full. Returns the traffic, whose bursts make queues for that.
fn cut_windows(dice: &mut Dice, nics: u64, keys: &mut Value) -> [Value; 2] {
    keys["links"]["bandwidth"] = json!("100Gbps");
    keys["router"] = merge(keys["router"].take(), json!({ "queue": "300kB", "ecn": false }));
    let control = json!({ "kind": "swift", "base_target": "500ns", "flow_scaling": "5us" });
    let own = json!({ "congestion_control": control, "window": dice.pick(&["80kB", "200kB"]), "ack_every": "4800B" });
    keys["transport"] = merge(keys["transport"].take(), own);
    let (to, sources) = (Vec::from_iter((1..nics).step_by(2)), json!({ "first": nics, "count": nics }));
    [
        json!({ "kind": "shift", "by": 1, "size": "600kB", "messages": 2, "arrivals": "together" }),
        json!({ "kind": "incast", "to": to, "size": "15kB", "messages": 6, "load": 0.06, "endpoints": sources }),
    ]
}

/// Short messages are sprayed over paths of which some are slow, so that their packets and acknowledgements come in any order.
pub fn late_answers(seed: u64) -> Scenario {
    let (dice, transport) = (&mut Dice::new(seed, "late answers"), Transport::of(seed));
    let shape @ [_, leaves, _] = [dice.number(3..=6), dice.number(2..=4), dice.number(2..=3)];
    let (mut keys, mut scenario) = fabric(seed, dice, shape);
    keys["routing"]["kind"] = json!(dice.pick(&["spray", "spray", "spray", "valiant"]));
    let slow = if dice.chance(0.6) { json!({ "router": leaves }) } else { json!({ "routers": [0, leaves] }) };
    keys["links"]["slow"] = json!([merge(slow, json!({ "factor": dice.pick(&[0.01, 0.01, 0.02, 0.1]) }))]);
    keys["links"]["bandwidth"] = json!(dice.pick(&["25Gbps", "25Gbps", "100Gbps"]));
    let own = &mut keys["transport"];
    own["retransmit_after"] = json!(dice.maybe(0.7, |dice| dice.time(5000..=20_000)));
    if transport != Transport::Reliable {
        let special = if own["kind"] == "uet" { dice.pick(&["nscc", "rccc"]) } else { "dcqcn" };
        own["congestion_control"] = json!(dice.pick(&[special, special, "dctcp", "dctcp", "swift"]));
        own["connections"] = json!(dice.maybe(0.15, |_| 2));
    }
    if dice.chance(0.25) {
        add_loss(dice, &[0.005, 0.05], &mut keys, &mut scenario);
    }
    scenario.may_give_up = true;
    let size = dice.pick(&[1200, 2500, 4800, 4800, 6001]);
    let entry = json!({ "kind": "permutation", "size": format!("{size}B"), "messages": 100, "load": dice.pick(&[0.3, 0.9]) });
    with_traffic((keys, scenario), [entry])
}

/// Streams that are long enough for the default window to be a steady one, which then moves with the faults.
pub fn long_streams(seed: u64) -> Scenario {
    let dice = &mut Dice::new(seed, "long streams");
    let (mut keys, scenario) = fabric(seed, dice, [2, 3, 2]);
    keys["transport"]["retransmit_after"] = json!("40us");
    keys["output"]["records"] = json!(dice.maybe(0.5, |_| ["messages"]));
    let entry = json!({
        "kind": dice.pick(&["uniform", "permutation"]),
        "size": format!("{}B", dice.number(8000..=20_000)),
        "messages": dice.number(110..=150),
        "load": dice.pick(&[0.4, 0.7]),
    });
    with_traffic((keys, scenario), [entry])
}
