//! Topologies of 2 to 64 endpoints.

use serde_json::{Value, json};

use super::{Scenario, graph, merge};
use crate::dice::Dice;

const KINDS: &[fn(&mut Dice, &mut Scenario) -> Topology] =
    &[dragonfly, dragonfly_plus, fat_tree, clos, torus, mesh, hyperx, graph::generate];

/// The `[topology]` table, and what the rest of a scenario must know of it.
pub struct Topology {
    pub keys: Value,
    pub routers: u64,
    pub endpoints: u64,
    /// Two routers that a link joins, unless there is only one router.
    pub neighbours: Option<[u64; 2]>,
    /// Whether `valiant` and `ugal` routing are usual on it.
    pub has_indirect_routes: bool,
}

pub fn generate(dice: &mut Dice, scenario: &mut Scenario) -> Topology {
    let kind = dice.pick(KINDS);
    loop {
        scenario.files.clear();
        let topology = kind(dice, scenario);
        if (2..=64).contains(&topology.endpoints) {
            return topology;
        }
    }
}

fn dragonfly(dice: &mut Dice, _: &mut Scenario) -> Topology {
    let (per_group, global, per_router) = (dice.number(1..=4), dice.number(1..=3), dice.number(1..=3));
    let groups = dice.number(2..=(per_group * global + 1).min(7));
    Topology {
        keys: json!({
            "kind": "dragonfly",
            "groups": groups,
            "routers_per_group": per_group,
            "endpoints_per_router": per_router,
            "global_links_per_router": global,
        }),
        routers: groups * per_group,
        endpoints: groups * per_group * per_router,
        neighbours: Some([0, 1]),
        has_indirect_routes: true,
    }
}

fn fat_tree(dice: &mut Dice, _: &mut Scenario) -> Topology {
    let (half, tiers) = (dice.number(1..=3), dice.number(2..=3));
    let oversubscription = dice.maybe(0.4, |dice| dice.number(1..=3));
    let leaves = if tiers == 2 { 2 * half } else { 2 * half * half };
    Topology {
        keys: json!({ "kind": "fat-tree", "radix": 2 * half, "tiers": tiers, "oversubscription": oversubscription }),
        routers: if tiers == 2 { leaves + half } else { 2 * leaves + half * half },
        endpoints: leaves * half * oversubscription.unwrap_or(1),
        neighbours: Some([0, leaves]),
        has_indirect_routes: false,
    }
}

fn dragonfly_plus(dice: &mut Dice, _: &mut Scenario) -> Topology {
    let [leaves, global, per_router] = [(); 3].map(|()| dice.number(1..=3));
    let given_spines = dice.maybe(0.7, |dice| dice.number(1..=3));
    let spines = given_spines.unwrap_or(leaves);
    let groups = dice.number(2..=(spines * global + 1).min(7));
    Topology {
        keys: json!({
            "kind": "dragonfly-plus",
            "groups": groups,
            "leaves_per_group": leaves,
            "spines_per_group": given_spines,
            "endpoints_per_router": per_router,
            "global_links_per_router": global,
        }),
        routers: groups * (leaves + spines),
        endpoints: groups * leaves * per_router,
        neighbours: Some([0, groups * leaves]),
        has_indirect_routes: true,
    }
}

fn clos(dice: &mut Dice, _: &mut Scenario) -> Topology {
    let tiers = dice.number(1..=4) as usize;
    let children = Vec::from_iter((0..tiers).map(|_| dice.number(1..=4)));
    let upwards =
        |dice: &mut Dice| Vec::from_iter((0..tiers).map(|tier| dice.number(1..=1 + tier.min(2) as u64)));
    let (parents, links) = (upwards(dice), dice.maybe(0.5, upwards));
    let switches = |tier: usize| children[tier + 1..].iter().chain(&parents[..=tier]).product::<u64>();
    Topology {
        keys: json!({ "kind": "clos", "children": children, "parents": parents, "links": links }),
        routers: (0..tiers).map(switches).sum(),
        endpoints: children.iter().product(),
        neighbours: (tiers > 1).then(|| [0, switches(0)]),
        has_indirect_routes: false,
    }
}

fn torus(dice: &mut Dice, _: &mut Scenario) -> Topology {
    lattice(dice, json!({ "kind": "torus" }))
}

fn mesh(dice: &mut Dice, _: &mut Scenario) -> Topology {
    lattice(dice, json!({ "kind": "mesh" }))
}

fn hyperx(dice: &mut Dice, _: &mut Scenario) -> Topology {
    Topology { has_indirect_routes: true, ..lattice(dice, json!({ "kind": "hyperx" })) }
}

fn lattice(dice: &mut Dice, kind: Value) -> Topology {
    let dimensions = Vec::from_iter((0..dice.number(1..=3)).map(|_| dice.number(1..=6)));
    let (routers, per_router) = (dimensions.iter().product(), dice.number(1..=3));
    Topology {
        keys: merge(kind, json!({ "dimensions": dimensions, "endpoints_per_router": per_router })),
        routers,
        endpoints: routers * per_router,
        neighbours: (routers > 1).then_some([0, 1]),
        has_indirect_routes: false,
    }
}
