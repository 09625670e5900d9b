//! Switches that reduce and multicast.

use crate::study::*;

const PACKETS: u64 = 1600;
const VECTOR: u64 = 1200 * PACKETS;
const ON_WIRE_PS: f64 = (PACKETS * PACKET_PS) as f64;

fn entry(operation: &str, bytes: u64) -> String {
    format!("kind = 'collective', operation = '{operation}', size = '{bytes}B', algorithm = 'in-network'")
}

fn reducing(study: &Study, operation: &str, bytes: u64) -> Study {
    study.with("router.reduction = true").traffic(&entry(operation, bytes))
}

fn time(run: &Outcome) -> f64 {
    run.real("traffic/0/iteration_time_ps")
}

fn clos() -> Study {
    Study::new("topology = { kind = 'clos', children = [4, 4], parents = [1, 4] }")
}

fn both_fabrics(study: Study) -> [Study; 2] {
    [ethernet(&study), study]
}

#[test]
fn an_allreduce_of_one_packet_takes_one_trip_to_the_root_and_back() {
    for study in both_fabrics(mesh("[5]")) {
        // The root is the middle router: six links, four of them between routers, and five routers.
        let run = reducing(&study, "allreduce", 1200).check();
        assert_eq!(time(&run) as u64, 6 * PACKET_PS + 2 * 10_000 + 4 * 50_000 + 5 * 30_000);
        assert_eq!((run.count("reduction/trees"), run.count("reduction/levels")), (1, 3));
    }
}

#[test]
fn a_large_allreduce_sends_the_vector_once_in_every_topology() {
    for study in every_design().iter().filter(|study| study.to_string().contains("minimal")) {
        let slowest = if study.to_string().contains("graph") { 0.7 } else { 1.0 };
        assert_near(time(&reducing(study, "allreduce", VECTOR).run()), ON_WIRE_PS / slowest, 0.04);
    }
}

#[test]
fn each_operation_moves_only_the_bytes_that_ranks_give_and_need() {
    let (all, block) = (16 * VECTOR, VECTOR / 16);
    for (operation, given, needed) in [
        ("allreduce", all, all),
        ("allgather", VECTOR, 16 * (VECTOR - block)),
        ("reduce-scatter", all, VECTOR),
        ("broadcast", VECTOR, 15 * VECTOR),
        ("reduce", all, VECTOR),
    ] {
        for study in both_fabrics(clos()) {
            let run = reducing(&study, operation, VECTOR).run();
            let sent: u64 = run.rows("endpoints", ["wire_bytes"]).iter().flatten().sum();
            assert_eq!(
                (sent - 16 * PACKETS * 50, run.count("bytes_delivered")),
                (given, needed),
                "{operation}"
            );
            assert_near(time(&run), ON_WIRE_PS, 0.07);
        }
    }
}

#[test]
fn a_broadcast_crosses_each_link_of_its_tree_once() {
    let run = reducing(&clos(), "broadcast", VECTOR).run();
    let busy = run.rows("links", ["wire_bytes"]).into_iter().filter(|&[bytes]| bytes > PACKETS * 50);
    // Up from the root's leaf, down to four leaves, and on to fifteen ranks.
    assert_eq!(Vec::from_iter(busy), [[PACKETS * 1250]; 1 + 4 + 15]);
}

#[test]
fn the_trees_of_several_groups_take_different_links() {
    let across_leaves = Vec::from_iter((0..16).map(|rank| rank % 4 * 4 + rank / 4));
    let groups =
        format!("{}, group_size = 4, endpoints.list = {across_leaves:?}", entry("allreduce", VECTOR));
    for (spines, sharing) in [(4, 1.0), (2, 2.0)] {
        let study = clos().with(&format!("router.reduction = true\ntopology.parents = [1, {spines}]"));
        assert_near(time(&study.traffic(&groups).run()), sharing * ON_WIRE_PS, 0.02);
    }
}

#[test]
fn a_reduction_uses_all_planes() {
    for study in both_fabrics(clos().with("topology.planes = 2")) {
        assert_near(time(&reducing(&study, "allreduce", VECTOR).run()), ON_WIRE_PS / 2.0, 0.03);
    }
}

#[test]
fn in_servers_each_rail_reduces_its_share_while_the_scale_up_switch_works() {
    let servers =
        "servers = { endpoints = 4, rails = true, scale_up = { bandwidth = '1Tbps', latency = '200ns' } }";
    let run = reducing(&clos().with(servers), "allreduce", 64 * VECTOR).run();
    assert_eq!(run.count("reduction/trees"), 4);
    // One after another, the stages would take 1.6 times as long.
    assert_near(time(&run), 16.0 * ON_WIRE_PS, 0.05);
}

#[test]
fn a_small_reduction_buffer_limits_the_rate_to_a_buffer_in_each_round_trip() {
    let run = reducing(&mesh("[5]").with("router.reduction_buffer = '2400B'"), "allreduce", VECTOR).run();
    assert_near(time(&run), (PACKETS / 2 * 970_000) as f64, 0.001);
}

#[test]
fn a_reduction_and_a_flow_on_the_same_links_get_half_each() {
    let flow = format!(
        "kind = 'incast', endpoints.count = 1, to = [1], size = '{VECTOR}B', messages = 1, load = 1.0, arrivals = 'together'"
    );
    for study in both_fabrics(switch(4).with("router.reduction = true")) {
        let run =
            study.with(&format!("traffic = [{{ {} }}, {{ {flow} }}]", entry("allreduce", VECTOR))).run();
        assert_near(time(&run), 2.0 * ON_WIRE_PS, 0.03);
        assert_near(run.real("traffic/1/message_latency_ps/max"), 2.0 * ON_WIRE_PS, 0.03);
    }
}

#[test]
fn links_send_the_lost_packets_of_a_reduction_again() {
    for study in both_fabrics(clos().with("links.loss = 0.01\ntransport.retransmit_after = '20us'")) {
        let run = reducing(&study, "allreduce", VECTOR).check();
        assert!(run.delivered_everything());
        // The tree has 20 links, and each is crossed both ways.
        assert_near(run.real("reduction/resent"), (40 * PACKETS) as f64 * 0.01 / 0.99, 0.12);
        let replaying = reducing(&study.with("links.retry = true"), "allreduce", VECTOR).run();
        assert_eq!(replaying.count("reduction/resent"), 0);
        assert_near(replaying.real("link_replays"), run.real("reduction/resent"), 0.2);
    }
}

#[test]
fn a_reduction_waits_for_a_link_that_is_repaired_and_fails_with_one_that_is_not() {
    for study in both_fabrics(reducing(&mesh("[3]"), "allreduce", VECTOR)) {
        let down = "kind = 'link-down', routers = [0, 1], at = '10us'";
        let repaired = study.fault(&format!("{down}, repair_at = '500us'")).run();
        assert!(repaired.delivered_everything() && time(&repaired) > 1e9 + 0.9 * ON_WIRE_PS);
        let cut = study.fault(down).run();
        assert_eq!((&cut.json["outcome"], cut.count("messages/failed")), (&"unfinished".into(), 3));
        assert!(cut.text.contains("lost for good") && cut.count("reduction/lost") > 0);
    }
}

#[test]
fn the_in_network_algorithm_is_refused_where_switches_cannot_reduce() {
    let refusal = clos().traffic(&entry("allreduce", VECTOR)).build().err().unwrap();
    assert_eq!(refusal.key, "traffic.0.algorithm");
    assert!(refusal.fix.contains("router.reduction"));
}
