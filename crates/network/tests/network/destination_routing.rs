//! `routing.kind = "destination"`.

use crate::study::*;

const STATIC: &str = "routing.kind = 'destination'";

fn shift(study: &Study, by: u32) -> Study {
    study.traffic(&format!("kind = 'shift', by = {by}, arrivals = 'together', messages = 1, size = '12000B'"))
}

/// The bytes that each link between routers has carried, by its two ends.
fn loads(outcome: &Outcome) -> Vec<[u64; 3]> {
    outcome.rows("links", ["router", "to", "wire_bytes"])
}

/// What the busiest link carries, in flows of ten packets.
fn most_flows(study: &Study) -> u64 {
    let outcome = study.run();
    assert!(outcome.delivered_everything());
    loads(&outcome).iter().map(|&[.., bytes]| bytes / 12_500).max().unwrap()
}

#[test]
fn no_two_flows_of_any_shift_share_a_link_of_a_full_tree() {
    // The leaves of this file list their spines in different orders.
    let spines = (0..4).flat_map(|leaf| (0..4).map(move |nth| format!("{leaf},{}\n", 4 + (leaf + nth) % 4)));
    let file: String = spines.chain((0..16).map(|nth| format!("{},e{nth}\n", nth / 4))).collect();
    for (topology, endpoints) in [
        ("kind = 'fat-tree', radix = 8, tiers = 2", 32),
        ("kind = 'fat-tree', radix = 6, tiers = 3", 54),
        ("kind = 'clos', children = [4, 2, 4], parents = [1, 2, 2], links = [1, 2, 2]", 32),
        ("kind = 'graph', file = 'wiring'", 16),
    ] {
        let tree = Study::new(&format!("topology = {{ {topology} }}")).file(&file).with(UNRELIABLE);
        for by in 1..endpoints {
            assert_eq!(most_flows(&shift(&tree.with(STATIC), by)), 1, "by {by} in {topology}");
        }
        assert!(most_flows(&shift(&tree, endpoints / 2)) > 1, "a hash does as well in {topology}");
    }
}

#[test]
fn the_endpoints_of_a_rail_have_a_spine_each_on_either_fabric() {
    let rails = Study::new("topology = { kind = 'clos', children = [4, 8], parents = [1, 4] }")
        .with("servers = { endpoints = 4, rails = true }")
        .with(STATIC);
    for study in [ethernet(&rails), rails] {
        assert_eq!(most_flows(&shift(&study, 16)), 1, "{study}");
    }
}

#[test]
fn all_that_is_for_one_destination_comes_by_one_spine_whatever_the_seed() {
    let tree =
        Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 2 }").with(STATIC).with(UNRELIABLE);
    for seed in 0..3 {
        let incast = "kind = 'incast', to = [6], arrivals = 'together', messages = 2, size = '2400B'";
        let mut used = loads(&tree.with(&format!("seed = {seed}")).traffic(incast).run());
        used.retain(|&[from, _, bytes]| from >= 8 && bytes > 0);
        assert_eq!(used, [[8 + 6 % 4, 1, 28 * 4 * 1250]]);
    }
}

#[test]
fn a_dead_uplinks_destinations_are_dealt_out_over_the_others() {
    let tree =
        Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 2 }").with(STATIC).with(UNRELIABLE);
    let others = Vec::from_iter(4..28);
    let flows = others.iter().map(|to| {
        format!("{{ kind = 'incast', endpoints.count = 1, to = [{to}], arrivals = 'together', messages = 1, size = '1200B' }}")
    });
    let study = tree.with(&format!("traffic = [{}]", Vec::from_iter(flows).join(", ")));
    let mut uplinks = loads(&study.fault("kind = 'link-down', routers = [0, 8], at = '0us'").run());
    uplinks.retain(|&[from, _, bytes]| from == 0 && bytes > 0);
    assert_eq!(uplinks, [9, 10, 11].map(|spine| [0, spine, 8 * 1250]));
}
