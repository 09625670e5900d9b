//! The paths that each routing takes.

use std::collections::VecDeque;

use crate::study::*;

const ALL_PAIRS: &str = "kind = 'alltoall', size = '100B'";

/// The mean number of routers on a shortest path, found from the tables alone.
fn mean_shortest_path(outcome: &Outcome) -> f64 {
    let links: Vec<_> =
        outcome.rows("links", ["router", "to", "kind"]).into_iter().filter(|link| link[2] != 0).collect();
    assert!(
        links.iter().all(|&[a, b, kind]| links.binary_search(&[b, a, kind]).is_ok()),
        "a link is one-way"
    );
    let homes = outcome.rows("endpoints", ["router"]);
    let from = |&[source]: &[u64; 1]| {
        let mut routers = vec![0; outcome.count("routers") as usize];
        let mut queue = VecDeque::from([(source, 1)]);
        while let Some((router, count)) = queue.pop_front() {
            if routers[router as usize] == 0 {
                routers[router as usize] = count;
                queue.extend(links.iter().filter(|link| link[0] == router).map(|link| (link[1], count + 1)));
            }
        }
        homes.iter().map(|&[home]| routers[home as usize]).sum::<usize>() - 1
    };
    homes.iter().map(from).sum::<usize>() as f64 / (homes.len() * (homes.len() - 1)) as f64
}

#[test]
fn only_the_rules_that_go_by_waypoints_leave_the_shortest_paths() {
    for study in every_design() {
        let (text, outcome) = (study.to_string(), study.traffic(ALL_PAIRS).run());
        let (mean, shortest) = (outcome.real("mean_hops"), mean_shortest_path(&outcome));
        assert!(outcome.delivered_everything(), "{study}");
        if text.contains("valiant") {
            assert!(mean > 1.3 * shortest, "{study}");
        } else if !text.contains("ugal") && !text.contains("progressive") {
            // A dragonfly's minimal path has one global link, even where two would save a hop.
            assert_near(mean, shortest, if text.contains("dragonfly") { 0.03 } else { 1e-12 });
        }
    }
}

#[test]
fn minimal_routing_keeps_a_flow_on_one_path_and_spraying_uses_them_all() {
    let study = Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 3 }").with(UNRELIABLE);
    let study = study.flow(0, 127, "messages = 400, size = '1200B', load = 0.9");
    let links_used = |routing| {
        let outcome = study.with(&format!("routing.kind = '{routing}'")).run();
        outcome.rows("links", ["wire_bytes"]).iter().filter(|&&[bytes]| bytes > 0).count()
    };
    assert_eq!([links_used("minimal"), links_used("spray")], [5, 4 + 16 + 16 + 4 + 1]);
}

#[test]
fn adaptive_routing_gets_round_the_collisions_of_hashed_flows() {
    let study = Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 2 }")
        .with(UNRELIABLE)
        .with("output.measure = { from = '20us', to = '80us' }")
        .traffic("kind = 'shift', by = 4, messages = 1000, size = '1200B', load = 0.95");
    assert!(study.run().real("accepted_load") < 0.8);
    assert!(study.with("routing.kind = 'adaptive'").run().real("accepted_load") > 0.92);
}

#[test]
fn two_choices_come_between_spraying_and_adaptive_routing() {
    let study = Study::new("topology = { kind = 'fat-tree', radix = 16, tiers = 2 }");
    let study = study.traffic("kind = 'shift', by = 8, messages = 300, size = '1200B', load = 0.85");
    let [spray, two, all] = ["spray", "two-choices", "adaptive"]
        .map(|rule| study.with(&format!("routing.kind = '{rule}'")).run().real("packet_latency_ps/mean"));
    assert!(all < two && two < spray, "{spray} {two} {all}");
}

#[test]
fn ugal_stays_minimal_under_light_uniform_traffic() {
    let outcome = Study::new(DRAGONFLY).with("routing.kind = 'ugal'").uniform(300, 0.3).run();
    assert!(outcome.count("packets/indirect") * 100 < outcome.count("packets/delivered"));
}

#[test]
fn ugal_carries_next_group_traffic_that_valiant_can() {
    let study = Study::new(DRAGONFLY)
        .with("topology = { groups = 33, routers_per_group = 8, endpoints_per_router = 4, global_links_per_router = 4 }")
        .with(UNRELIABLE)
        .with("routing.kind = 'ugal'\noutput.measure = { from = '50us', to = '80us' }")
        .traffic("kind = 'shift', by = 32, messages = 400, size = '1200B', load = 0.4");
    assert_near(study.run().real("accepted_load"), 0.4, 0.02);
}

#[test]
fn spare_virtual_channels_relieve_head_of_line_blocking() {
    let study = mesh("[6, 6]").with(UNRELIABLE).with("router = { queueing = 'fifo', buffer = '5000B' }");
    let study = study.with("output.measure = { from = '20us', to = '80us' }").uniform(900, 1.0);
    let (one, four) = (study.run(), study.with("router.virtual_channels = 4").run());
    assert!(four.real("accepted_load") > 1.05 * one.real("accepted_load"), "{}\n{}", one.text, four.text);
}

#[test]
fn waypoints_are_uniform_where_bandwidths_differ() {
    let study = Study::new(DRAGONFLY).with(UNRELIABLE).with("routing.kind = 'valiant'");
    let study = study.flow(0, 70, "messages = 5000, size = '1200B', load = 0.05");
    // A packet that draws only once draws the same whatever the bandwidths.
    let bytes = |local: u32, global: u32| {
        let links = format!(
            "links.bandwidth = {{ endpoint = '100Gbps', local = '{local}Gbps', global = '{global}Gbps' }}"
        );
        study.with(&links).run().rows("links", ["router", "port", "wire_bytes"])
    };
    let even = bytes(100, 100);
    for uneven in [bytes(400, 100), bytes(100, 400)] {
        for (even, uneven) in even.iter().zip(uneven).filter(|(link, _)| link[0] == 0 && link[2] > 0) {
            assert_near(uneven[2] as f64, even[2] as f64, 0.05);
        }
    }
}

#[test]
fn an_express_hop_takes_the_way_that_the_routing_rule_would() {
    // The check mode runs both. The load is high enough for ports to differ, and for UGAL to turn some packets.
    for study in every_design() {
        let study = study.with("router.buffer = '5000B'").uniform(6, 0.7);
        assert!(study.check().delivered_everything(), "{study}");
    }
}

#[test]
fn waypoints_on_a_graph_carry_what_they_do_on_the_same_network_as_a_hyperx() {
    let wiring = String::from_iter((0..6).flat_map(|a| (0..a).map(move |b| format!("{a},{b}\n"))));
    let graph = Study::new("topology = { kind = 'graph', file = 'wiring' }").file(&wiring);
    let accepted = |study: &Study, rule| {
        let study = study.with(UNRELIABLE).with(STEADY).with("topology.endpoints_per_router = 4");
        let study = study.traffic("kind = 'shift', by = 4, size = '1200B', load = 1, duration = '200us'");
        study.with(&format!("routing.kind = '{rule}'")).run().real("accepted_load")
    };
    // Under Valiant's rule each link has a third of what four endpoints send.
    assert_near(accepted(&graph, "valiant"), 0.75, 0.05);
    assert_near(
        accepted(&graph, "ugal"),
        accepted(&mesh("[6]").with("topology.kind = 'hyperx'"), "ugal"),
        0.03,
    );
}

#[test]
fn a_waypoint_on_a_graph_has_endpoints_and_can_be_reached() {
    let study = Study::new("topology = { kind = 'graph', file = 'wiring' }\nrouting.kind = 'valiant'")
        .file("0,9\n1,9\n2,9\n8,9\n3,4\n0,e0\n1,e1\n2,e2\n3,e3\n4,e4");
    let outcome = study.flow(0, 1, "messages = 3000, size = '100B', load = 0.1").check();
    assert!(outcome.delivered_everything());
    // One draw in three falls on router 2, and adds two routers to the three of the shortest path.
    assert_near(outcome.real("mean_hops"), 3.0 + 2.0 / 3.0, 0.02);
}

#[test]
fn progressive_routing_sees_a_full_global_link_sooner_than_ugal() {
    let study = Study::new(DRAGONFLY).with(UNRELIABLE).with(STEADY).with("router.buffer = '128KiB'");
    let study = study.traffic("kind = 'shift', by = 8, size = '1200B', load = 0.25, duration = '300us'");
    let [ugal, progressive] =
        ["ugal", "progressive"].map(|rule| study.with(&format!("routing.kind = '{rule}'")).run());
    assert_near(progressive.real("accepted_load"), 0.25, 0.03);
    let [late, early] = [ugal, progressive].map(|outcome| outcome.real("packet_latency_ps/mean"));
    assert!(early < 0.8 * late, "{early} against {late}");
}
