//! Connected graphs, written in each format that can hold any graph.

use serde_json::json;

use super::topology::Topology;
use super::{Scenario, graph_formats};
use crate::dice::Dice;

pub fn generate(dice: &mut Dice, scenario: &mut Scenario) -> Topology {
    let routers = dice.number(2..=12);
    let links = links(dice, routers);
    // The router of each endpoint. Some routers have none.
    let mut homes = Vec::from_iter((0..dice.number(2..=24)).map(|_| dice.index(routers)));
    if dice.chance(0.7) {
        homes.sort();
    }
    let (mut keys, mut endpoints) = (json!({ "kind": "graph" }), homes.len() as u64);
    keys["file"] = json!(if dice.chance(0.3) {
        keys["cycle"] = json!(dice.maybe(0.5, |dice| dice.time(1..=5)));
        keys["format"] = json!(routers.is_multiple_of(2).then_some("anynet"));
        scenario.add_file("anynet", anynet(dice, &links, &homes))
    } else {
        if dice.chance(0.3) {
            let per_router = dice.number(1..=3);
            (keys["endpoints_per_router"], endpoints) = (json!(per_router), routers * per_router);
            homes.clear();
        }
        // Names are numbered in their natural order, so these routers and endpoints have the same numbers either way.
        let is_named = routers.is_multiple_of(3);
        if is_named {
            keys["format"] = json!("csv");
            keys["endpoint_prefix"] = json!((!homes.is_empty()).then_some("host"));
        }
        let prefixes = if is_named { ["switch-", "host"] } else { ["", "e"] };
        let mut lines = edge_list(dice, &links, &homes, prefixes);
        let other = graph_formats::ALL.get(links.len() % 8).filter(|_| !is_named && !homes.is_empty());
        if let Some(&(format, rewrite)) = other {
            (keys["format"], lines) = (json!(format), rewrite(&lines, [routers, endpoints]));
            if format == "ns3" {
                scenario.router_numbers = endpoints..endpoints + routers;
            }
        } else if links[0][0] == routers - 1 {
            // Otherwise the first link might be the counts of the others.
            lines.insert(0, "from,to".into());
        }
        if !matches!(other, Some(("ns3" | "ibnetdiscover", _))) {
            keys["both_ways"] = json!(if links.len().is_multiple_of(5) { "one-cable" } else { "two-cables" });
        }
        scenario.add_file("txt", lines)
    });
    scenario.has_scattered_endpoints = !homes.is_sorted();
    Topology { keys, routers, endpoints, neighbours: Some(links[0]), has_indirect_routes: false }
}

/// A random spanning tree and some more links, which may be parallel.
fn links(dice: &mut Dice, routers: u64) -> Vec<[u64; 2]> {
    let mut order = Vec::from_iter(0..routers);
    dice.shuffle(&mut order);
    let mut links = Vec::from_iter((1..order.len()).map(|next| [order[next], dice.pick(&order[..next])]));
    let extra = (0..dice.number(0..=routers)).map(|_| [dice.index(routers), dice.index(routers)]);
    links.extend(extra.filter(|[a, b]| a != b));
    links
}

fn edge_list(dice: &mut Dice, links: &[[u64; 2]], homes: &[u64], [r, e]: [&str; 2]) -> Vec<String> {
    let between_routers = links.iter().map(|[a, b]| format!("{r}{a},{r}{b}"));
    let to_endpoints =
        homes.iter().enumerate().map(|(endpoint, router)| format!("{r}{router},{e}{endpoint}"));
    let with_properties = |ends: String| match dice.index(4) {
        0 => format!("{ends},{}", dice.time(10..=800)),
        1 => format!("{ends},{},{}Gbps", dice.time(10..=800), dice.pick(&[25, 100, 400])),
        _ => ends,
    };
    between_routers.chain(to_endpoints).map(with_properties).collect()
}

fn anynet(dice: &mut Dice, links: &[[u64; 2]], homes: &[u64]) -> Vec<String> {
    let mut pairs = Vec::from_iter(links.iter().map(|&[a, b]| [a.min(b), a.max(b)]));
    pairs.sort();
    pairs.dedup();
    let between_routers = pairs.iter().map(|[a, b]| {
        let cycles = dice.maybe(0.5, |dice| dice.number(5..=200).to_string());
        format!("router {a} router {b} {}", cycles.unwrap_or_default())
    });
    let to_endpoints =
        homes.iter().enumerate().map(|(endpoint, router)| format!("router {router} node {endpoint}"));
    between_routers.chain(to_endpoints).collect()
}
