//! How a run is said to have ended, and what its network is said to be built from.

use serde_json::json;

use crate::study::{DRAGONFLY, Study, UNRELIABLE, mesh, switch};

fn outcome(study: &Study) -> String {
    study.run().json["outcome"].as_str().unwrap().to_owned()
}

fn broken_pair() -> Study {
    mesh("[2]").with(UNRELIABLE).fault("kind = 'link-down', routers = [0, 1], at = '0ns'")
}

#[test]
fn a_run_that_delivers_everything_is_completed() {
    assert_eq!(outcome(&switch(4)), "completed");
    assert_eq!(outcome(&switch(4).uniform(10, 0.5)), "completed");
    assert_eq!(outcome(&switch(4).uniform(100, 0.5).with("links.loss = 0.01")), "completed");
    assert_eq!(outcome(&switch(4).traffic("kind = 'allreduce', size = '8KiB', iterations = 2")), "completed");
}

#[test]
fn lost_messages_that_nothing_waits_for_make_a_run_lossy() {
    assert_eq!(outcome(&broken_pair().uniform(10, 0.5)), "lossy");
    let trace = broken_pair().traffic("kind = 'trace', file = 'a.csv'").file("1000000,0,1,100\n");
    assert_eq!(outcome(&trace), "lossy");
}

#[test]
fn a_job_that_waits_for_ever_is_unfinished() {
    let rpc = "kind = 'rpc', servers = { first = 1 }, exponent = 0.0, requests = 2, request_size = '1B', \
               response_size = '1B', start = '1us'";
    assert_eq!(outcome(&broken_pair().traffic(rpc)), "unfinished");
    assert_eq!(
        outcome(&broken_pair().traffic("kind = 'alltoall', size = '1B', start = '1us'")),
        "unfinished"
    );
    let wrong_tag = "num_ranks 2\nrank 0 {\na: send 9b to 1 tag 1\n}\nrank 1 {\nb: recv 9b from 0 tag 2\n}\n";
    assert_eq!(outcome(&switch(2).traffic("kind = 'trace', file = 'a.goal'").file(wrong_tag)), "unfinished");
}

#[test]
fn a_deadlock_is_named_rather_than_the_losses_that_it_causes() {
    let ring = mesh("[8]").with("topology.kind = 'torus'").with(UNRELIABLE);
    let starved = ring.with("router = { virtual_channels = 1, buffer = '1250B' }");
    assert_eq!(outcome(&starved.uniform(300, 1.0)), "deadlocked");
}

#[test]
fn the_inventory_counts_routers_ports_links_and_buffers() {
    let expected = json!({
        "routers": 36,
        "max_radix": 7,
        "links": { "endpoint": 72, "local": 54, "global": 36 },
        "buffer_bytes_per_router": 7 * 2 * 32 * 1024,
        "bisection_bandwidth_bps": 20 * 100_000_000_000_u64,
    });
    assert_eq!(Study::new(DRAGONFLY).run().json["inventory"], expected);
}

#[test]
fn radix_and_bisection_follow_the_textbook_formulas() {
    let lattice = |kind| mesh("[8, 4]").with(&format!("topology.kind = '{kind}'"));
    let tree = Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 3 }");
    let graph = Study::new("topology = { kind = 'graph', file = 'wiring' }").file("0,1\n1,2\n");
    for (study, radix, links_cut) in [
        (lattice("mesh"), 5, Some(4)),
        (lattice("torus"), 5, Some(8)),
        (lattice("hyperx"), 11, Some(32)),
        (tree, 8, Some(64)),
        (switch(16), 16, None),
        (graph, 3, None),
    ] {
        let inventory = &study.run().json["inventory"];
        assert_eq!(inventory["max_radix"], radix, "{study}");
        let bandwidth = links_cut.map(|links: u64| links * 100_000_000_000);
        assert_eq!(inventory["bisection_bandwidth_bps"], json!(bandwidth), "{study}");
    }
}

#[test]
fn the_bisection_is_the_cut_with_the_least_bandwidth() {
    let clos = "kind = 'clos', children = [8, 4, 4], parents = [1, 2, 8]";
    let tree = "kind = 'fat-tree', radix = 4, tiers = 3";
    let plus = "kind = 'dragonfly-plus', groups = 2, leaves_per_group = 2, endpoints_per_router = 1, global_links_per_router = 8";
    for (topology, [local, global], gbps) in [
        (clos, [100, 400], 16 * 100),
        (clos, [400, 100], 32 * 100),
        (tree, [100, 400], 8 * 100),
        (tree, [400, 100], 8 * 100),
        (plus, [100, 400], 4 * 100),
        (plus, [800, 100], 16 * 100),
    ] {
        let study = Study::new(&format!(
            "topology = {{ {topology} }}
            links.bandwidth = {{ endpoint = '1Gbps', local = '{local}Gbps', global = '{global}Gbps' }}"
        ));
        assert_eq!(study.run().count("inventory/bisection_bandwidth_bps"), gbps * 1_000_000_000, "{study}");
    }
}

#[test]
fn the_completion_time_is_that_of_the_last_whole_message() {
    let entry =
        |size| format!("{{ kind = 'shift', by = 1, arrivals = 'together', messages = 1, size = '{size}' }}");
    let study = broken_pair().with(&format!("traffic = [{}, {}]", entry("1200B"), entry("1MB")));
    let outcome = study.fault("kind = 'link-down', routers = [0, 1], at = '10us', repair_at = '30us'").run();
    assert_eq!(outcome.count("messages/failed"), 2);
    assert_eq!(outcome.count("completion_time_ps"), outcome.count("traffic/0/completion_time_ps"));
}
