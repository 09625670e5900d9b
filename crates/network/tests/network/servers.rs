//! Planes, rails and scale-up switches, and where a job's ranks are placed.

use crate::study::*;

const TREE: &str = "topology = { kind = 'fat-tree', radix = 8, tiers = 2 }";
const SCALE_UP: &str = "servers = { endpoints = 4, scale_up = { bandwidth = '800Gbps', latency = '200ns' } }";

fn planes(routing: &str) -> Study {
    Study::new(TREE)
        .with(&format!("topology.planes = 4\nrouting.kind = '{routing}'\ntransport.window = '1MiB'"))
}

/// What each of the four planes' routers have sent to endpoints. A plane has 12 routers.
fn delivered_by_plane(run: &Outcome) -> [u64; 4] {
    let links = run.rows("links", ["router", "kind", "wire_bytes"]);
    [0, 1, 2, 3]
        .map(|plane| links.iter().filter(|it| it[0] / 12 == plane && it[1] == 0).map(|it| it[2]).sum())
}

#[test]
fn a_flow_is_spread_evenly_over_all_planes_under_any_routing() {
    let message = "messages = 1, size = '480000B', arrivals = 'together'";
    for kind in ["spray", "minimal"] {
        let spread = planes(kind).with(UNRELIABLE).flow(0, 1, message).check();
        assert_eq!(delivered_by_plane(&spread), [100 * 1250; 4]);
        // No two of a sender's packets start in the same picosecond.
        assert_eq!(spread.count("completion_time_ps"), 50_000 + 100 * PACKET_PS + 3);
        assert_eq!(["routers", "inventory/links/endpoint"].map(|key| spread.count(key)), [48, 128]);
    }
}

#[test]
fn a_load_is_a_share_of_all_planes() {
    for routing in ["minimal", "adaptive"] {
        let entry = "kind = 'uniform', size = '6000B', duration = '200us', load = 0.4";
        let run = planes(routing).with(STEADY).traffic(entry).run();
        assert_near(run.real("accepted_load"), 0.4, 0.03);
        assert_near(run.real("packets/sent"), 32.0 * 4.0 * 0.4 * 2000.0, 0.03);
        assert_eq!(run.json["warnings"], serde_json::json!([]));
    }
}

#[test]
fn a_window_that_is_too_small_for_all_planes_is_warned_of() {
    let study = planes("spray").flow(0, 31, "messages = 1, size = '4MB', arrivals = 'together'");
    let warns = |window| {
        study.with(&format!("transport.window = '{window}'")).run().json["warnings"]
            .to_string()
            .contains("window_limited")
    };
    assert!(warns("64KiB") && !warns("256KiB"));
}

#[test]
fn retries_get_past_a_plane_whose_leaf_is_dead() {
    let study = planes("spray")
        .with("transport.retransmit_after = '10us'")
        .fault("kind = 'router-down', router = 24, at = '0ns'");
    let run = study.flow(0, 31, "messages = 1, size = '120000B', arrivals = 'together'").check();
    assert!(run.delivered_everything() && run.count("packets/dropped") >= 25);
    assert_eq!(delivered_by_plane(&run)[2], 0);
}

#[test]
fn a_slow_leaf_slows_its_own_endpoints_in_its_own_plane() {
    let study = planes("spray")
        .with("servers = { endpoints = 2, rails = true }\nlinks.slow = [{ router = 13, factor = 0.5 }]");
    let time = |from, to| {
        study
            .flow(from, to, "messages = 1, size = '4200kB', arrivals = 'together'")
            .run()
            .real("completion_time_ps")
    };
    assert_near(time(0, 2), 3500.0 / 4.0 * PACKET_PS as f64, 0.01);
    assert_near(time(1, 3), 3500.0 / 3.5 * PACKET_PS as f64, 0.01);
}

#[test]
fn every_design_delivers_everything_in_several_planes_round_a_dead_link() {
    for design in every_design() {
        let study =
            design.with("topology.planes = 3").with(HELLO).with("transport.retransmit_after = '30us'");
        let run = study.fault("kind = 'link-down', random = 1, at = '1us'").uniform(30, 0.2).run();
        assert!(run.delivered_everything(), "{study}");
    }
}

#[test]
fn with_rails_a_leaf_serves_the_same_endpoint_of_many_servers() {
    let study = Study::new(TREE).with("servers = { endpoints = 2, rails = true }");
    let leaves = study.run().rows("endpoints", ["endpoint", "router"]);
    assert_eq!(Vec::from_iter(leaves[..12].iter().map(|row| row[1])), [0, 1, 0, 1, 0, 1, 0, 1, 2, 3, 2, 3]);
    let hops = |to| study.flow(0, to, "messages = 1, size = '1B', load = 1.0").run().count("mean_hops");
    assert_eq!([hops(6), hops(1)], [1, 3]);
}

#[test]
fn a_scale_up_switch_carries_what_stays_in_a_server_at_the_rate_of_its_ports() {
    let study = Study::new(TREE).with(SCALE_UP).with("servers.rails = true");
    let message = "messages = 2, size = '100kB', arrivals = 'together'";
    let one = study.flow(0, 3, message).check();
    assert_eq!(
        ["message_latency_ps/min", "completion_time_ps"].map(|key| one.count(key)),
        [1_200_000, 2_200_000]
    );
    assert_eq!(
        ["packets/sent", "scale_up/bytes", "bytes_delivered"].map(|key| one.count(key)),
        [0, 200_000, 200_000]
    );
    let incast = study.traffic(&format!("kind = 'incast', endpoints.count = 3, to = [3], {message}")).run();
    assert_eq!(incast.count("completion_time_ps"), 6_200_000);
    assert_eq!(study.flow(3, 4, message).run().count("scale_up/messages"), 0);
}

#[test]
fn a_flow_through_a_scale_up_switch_sets_off_its_trigger_without_acknowledgements() {
    let matrix = "Nodes 32\nConnections 2\nTriggers 1\n0->1 id 1 start 0 size 1000 send_done_trigger 1\n\
                  0->9 id 2 trigger 1 size 1000\ntrigger id 1 oneshot\n";
    let run = Study::new(TREE).with(SCALE_UP).traffic("kind = 'trace', file = 'a.cm'").file(matrix).run();
    assert_eq!((&run.json["outcome"], run.count("messages/delivered")), (&"completed".into(), 2));
}

/// The endpoints of each entry, by rank, where each gathers to its first.
fn placed(study: &Study, selections: &[&str]) -> Vec<Vec<u64>> {
    let entry = |it| {
        format!(
            "{{ kind = 'collective', operation = 'scatter', algorithm = 'direct', size = '1200B', endpoints = {{ {it} }} }}"
        )
    };
    let entries = Vec::from_iter(selections.iter().map(entry)).join(", ");
    let run = study.with(&format!("traffic = [{entries}]\noutput.records = ['messages']")).run();
    let rows = run.rows("messages", ["traffic", "source", "destination"]);
    let of_entry =
        |rows: &[[u64; 3]]| [rows[0][1]].into_iter().chain(rows.iter().map(|row| row[2])).collect();
    rows.chunk_by(|a, b| a[0] == b[0]).map(of_entry).collect()
}

#[test]
fn ranks_are_placed_by_list_or_by_file() {
    let study = Study::new(TREE).file("# rank 0\n30\n2, 11\n");
    assert_eq!(placed(&study, &["list = [9, 4, 5]", "file = 'nodes'"]), [[9, 4, 5], [30, 2, 11]]);
}

#[test]
fn random_endpoints_avoid_other_jobs_and_follow_the_seed() {
    let selections = ["random = 11", "first = 3, count = 9", "first = 0", "random = 12"];
    let [one, other] =
        [1, 2].map(|seed| placed(&Study::new(TREE).with(&format!("seed = {seed}")), &selections));
    let mut all = [&one[0][..], &one[1], &one[3]].concat();
    all.sort_unstable();
    assert_eq!(all, Vec::from_iter(0..32));
    assert_ne!(one[0], other[0]);
    let whole_servers =
        placed(&Study::new(TREE).with("servers.endpoints = 4"), &["random = 12", "list = [1, 6]"]);
    assert!(
        whole_servers[0]
            .chunks(4)
            .all(|server| server[0] >= 8 && server[0] % 4 == 0 && server[3] == server[0] + 3)
    );
}

#[test]
fn a_name_is_in_the_result_the_summary_and_the_tables() {
    let run = switch(2).traffic("name = 'sum', kind = 'allreduce', size = '1kB'").run();
    assert!(run.json["traffic"][0]["name"] == "sum" && run.text.contains("(sum)"));
    assert_eq!(run.rows("timeline", ["name"])[0], [0]);
}

#[test]
fn what_does_not_fit_is_refused_by_key() {
    let (tree, job) = (Study::new(TREE), "kind = 'allreduce', size = '1kB'");
    let on = |endpoints: &str| tree.traffic(&format!("{job}, endpoints = {{ {endpoints} }}"));
    for (mut study, key) in [
        (tree.with("topology.planes = 0"), "topology.planes"),
        (tree.with("topology.planes = 256"), "topology.planes"),
        (tree.with("servers.rails = true"), "servers.endpoints"),
        (tree.with("servers.endpoints = 5"), "servers.endpoints"),
        (tree.with("servers = { endpoints = 16, rails = true }"), "servers.rails"),
        (mesh("[4]").with("servers = { endpoints = 2, rails = true }"), "servers.rails"),
        (tree.with(SCALE_UP).with("servers.scale_up.bandwidth = '0bps'"), "servers.scale_up.bandwidth"),
        (
            tree.traffic(
                "kind = 'uniform', size = '1kB', messages = 1, load = 0.1, endpoints.list = [1, 2, 1]",
            ),
            "traffic.0.endpoints.list",
        ),
        (on(&format!("list = {:?}", [1; 257])), "traffic.0.endpoints.list"),
        (on("list = [1, 32]"), "traffic.0.endpoints.list"),
        (on("list = []"), "traffic.0.endpoints.list"),
        (on("file = 'nodes'").file("1\ntwo\n"), "traffic.0.endpoints.file"),
        (on("random = 33"), "traffic.0.endpoints.random"),
        (on("random = 4, first = 2"), "traffic.0.endpoints"),
        (
            tree.with(&format!("traffic = [{{ name = 'a', {job} }}, {{ name = 'a', {job} }}]")),
            "traffic.1.name",
        ),
    ] {
        assert_eq!(study.build().err().map(|invalid| invalid.key).as_deref(), Some(key), "{study}");
    }
}

#[test]
fn a_schedules_sends_inside_a_server_wait_only_for_its_switch() {
    // The first send leaves the server, and holds the NIC for 833 µs.
    let sends = String::from_iter([4, 1, 2, 3].map(|to| format!("send 10000000b to {to}\n")));
    let receives =
        String::from_iter((1..5).map(|rank| format!("rank {rank} {{\nrecv 10000000b from 0\n}}\n")));
    let study = switch(8)
        .with("servers = { endpoints = 4, scale_up = { bandwidth = '4000Gbps', latency = '500ns' } }");
    let study = study.with("output.records = ['messages']").traffic("kind = 'trace', file = 'run.goal'");
    let outcome = study.file(&format!("num_ranks 5\nrank 0 {{\n{sends}}}\n{receives}")).run();
    let delivered = outcome.rows("messages", ["delivered_ps", "destination"]);
    assert_eq!(delivered[..3], [[20_500_000, 1], [40_500_000, 2], [60_500_000, 3]]);
}
