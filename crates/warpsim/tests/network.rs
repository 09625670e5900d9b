//! The network model through the command line: any parallel run leaves the sequential run's files.

#![allow(clippy::disallowed_methods)]

mod deadline;
#[path = "kernel/program.rs"]
#[expect(dead_code, reason = "the kernel's tests use the rest")]
mod program;

use std::fs;

use program::{Finished, Program};
use tempfile::TempDir;

const BASE: &str = r#"
    links = { bandwidth = "100Gbps", latency = { endpoint = "10ns", local = "50ns", global = "300ns" } }
    router = { delay = "30ns", buffer = "4KiB" }
    transport = { mtu = "1KiB", header = "32B", window = "4KiB", retransmit_after = "8us" }
    hello = { every = "1us", dead_after = 2 }
    output = { sample_every = "2us", records = ["messages", "events"] }
"#;
const DRAGONFLY: &str = "kind = 'dragonfly', groups = 6, routers_per_group = 3, endpoints_per_router = 2, global_links_per_router = 2";
const UNIFORM: &str = "{ kind = 'uniform', messages = 8, size = '2500B', load = 0.4 }";
const OUTAGE: &str = "{ kind = 'link-down', at = '500ns', random = 3, repair_at = '7us' }";
const TABLES: [&str; 7] = ["links", "endpoints", "time_series", "latency", "outages", "messages", "events"];

/// The ways of running that must all agree with the sequential one.
const WAYS: [&str; 3] =
    ["--check-handlers", "--workers 3", "--workers 5 --optimism unbounded --delay-messages 200us"];

/// Runs a scenario in every way, and returns the sequential run.
fn all_agree(topology: &str, traffic: &str, faults: &str, settings: &str) -> Finished {
    let folder = TempDir::new().unwrap();
    let text = format!("{BASE}topology = {{ {topology} }}\ntraffic = [{traffic}]\nfaults = [{faults}]\n");
    let edges: String = (0..12)
        .map(|a| format!("{a},{}\n{a},{},400ns,40Gbps\n", a / 4 * 4 + (a + 1) % 4, (a + 4) % 12))
        .collect();
    let anynet = "router 0 node 0 node 1 router 1 90\nrouter 1 node 2 router 2 router 3\nrouter 2 node 3 router 0 7\nrouter 3 node 4 router 2";
    for (name, contents) in [("scenario.toml", &*text), ("edges.csv", &edges), ("anynet", anynet)] {
        fs::write(folder.path().join(name), contents).unwrap();
    }
    let program = Program::warpsim(&folder.path().join("scenario.toml"));
    let settings: String = settings.split_whitespace().map(|setting| format!(" --set {setting}")).collect();
    let reference = program.run(&format!("--sequential{settings}"));
    let tables = TABLES.map(|table| format!("tables/{table}.parquet"));
    for file in tables.iter().map(String::as_str).chain(["result.json"]) {
        assert_eq!(
            reference.file(file).is_some(),
            reference.status == Some(0),
            "{file}: {}",
            reference.stderr
        );
    }
    for way in WAYS {
        let run = program.run(&format!("{way}{settings}"));
        assert_eq!(run.status, reference.status, "{way}{settings} on\n{text}{}", run.stderr);
        for file in tables.iter().map(String::as_str).chain(["result.json", "diagnostic.json"]) {
            assert!(run.file(file) == reference.file(file), "{file} differs with {way}{settings} on\n{text}");
        }
    }
    reference
}

fn delivers_everything(topology: &str, traffic: &str, faults: &str, settings: &str) {
    let messages = &all_agree(topology, traffic, faults, settings).json("result.json")["network"]["messages"];
    assert!(
        messages["failed"] == 0 && messages["sent"] != 0,
        "{messages} for {topology} {traffic} {settings}"
    );
}

fn routings_agree(topology: &str, routings: usize) {
    let kinds = ["minimal", "spray", "adaptive", "two-choices", "valiant", "ugal"].into_iter().take(routings);
    for (kind, queueing) in kinds.zip(["voq", "fifo"].into_iter().cycle()) {
        delivers_everything(
            topology,
            UNIFORM,
            OUTAGE,
            &format!("routing.kind={kind} router.queueing={queueing}"),
        );
    }
}

#[test]
fn dragonflies_agree() {
    routings_agree(DRAGONFLY, 6);
}

#[test]
fn hyperx_networks_agree() {
    routings_agree("kind = 'hyperx', dimensions = [4, 3], endpoints_per_router = 2", 6);
}

#[test]
fn fat_trees_agree() {
    routings_agree("kind = 'fat-tree', radix = 4, tiers = 3, oversubscription = 2", 4);
    routings_agree("kind = 'fat-tree', radix = 6, tiers = 2", 4);
}

#[test]
fn meshes_and_tori_agree() {
    routings_agree("kind = 'mesh', dimensions = [4, 4], endpoints_per_router = 1", 4);
    routings_agree("kind = 'torus', dimensions = [4, 3, 2], endpoints_per_router = 1", 4);
}

#[test]
fn graphs_agree() {
    routings_agree("kind = 'graph', file = 'edges.csv', endpoints_per_router = 2", 4);
    routings_agree("kind = 'graph', file = 'anynet'", 1);
}

#[test]
fn open_loop_traffic_agrees() {
    for kind in ["'permutation'", "'shift', by = 6", "'zipf', exponent = 1.2", "'incast', to = [0, 20]"] {
        delivers_everything(DRAGONFLY, &UNIFORM.replace("'uniform'", kind), "", "routing.kind=ugal");
    }
}

#[test]
fn closed_loop_traffic_agrees() {
    let entries = [
        "kind = 'rpc', servers = { count = 3, stride = 7 }, exponent = 1, requests = 4, request_size = '64B', response_size = '3kB', service_time = '50ns'",
        "kind = 'allreduce', algorithm = 'ring', group_size = 9, size = '9kB', iterations = 2, compute = '1us'",
        "kind = 'allreduce', algorithm = 'halving-doubling', endpoints.count = 32, size = '8kB', iterations = 2",
        "kind = 'alltoall', group_size = 12, size = '1500B', iterations = 2",
    ];
    for entry in entries {
        delivers_everything(DRAGONFLY, &format!("{{ {entry} }}, {UNIFORM}"), "", "");
    }
}

#[test]
fn lossy_links_and_dead_routers_agree() {
    delivers_everything(DRAGONFLY, UNIFORM, "", "links.loss=0.02");
    delivers_everything(
        DRAGONFLY,
        UNIFORM,
        "{ kind = 'router-down', at = '1us', router = 4, repair_at = '12us' }",
        "",
    );
    let faults = "{ kind = 'router-down', at = '1us', router = 4 }, { kind = 'link-down', at = '2us', routers = [0, 1] }";
    for settings in ["transport.kind=none", "transport.max_retries=2"] {
        assert_ne!(
            all_agree(DRAGONFLY, UNIFORM, faults, settings).json("result.json")["network"]["messages"]["failed"],
            0
        );
    }
}

#[test]
fn a_network_without_any_delays_agrees() {
    let settings =
        "links.latency.endpoint=0ns links.latency.local=0ns links.latency.global=0ns router.delay=0ns";
    delivers_everything(DRAGONFLY, UNIFORM, OUTAGE, settings);
}

#[test]
fn a_deadlock_is_a_result_and_agrees() {
    let ring = "kind = 'torus', dimensions = [8], endpoints_per_router = 1";
    let traffic = "{ kind = 'shift', by = 3, messages = 40, size = '4KiB', load = 1 }";
    let run = all_agree(ring, traffic, "", "router.virtual_channels=1 router.buffer=1056B");
    assert_eq!(run.json("result.json")["network"]["deadlocked"], true);
    assert!(run.stderr.contains("virtual_channels"), "{}", run.stderr);
}

#[test]
fn each_planted_bug_gives_the_sequential_diagnostic_unless_it_is_due_too_late() {
    let plain = all_agree(DRAGONFLY, UNIFORM, "", "");
    let end = plain.json("result.json")["end_time_ps"].as_u64().unwrap();
    for bug in
        ["'duplicate-ack', endpoint = 17", "'duplicate-credit', router = 5", "'stale-hello', router = 5"]
    {
        let due = |at: u64| all_agree(DRAGONFLY, UNIFORM, &format!("{{ kind = {bug}, at = '{at}ps' }}"), "");
        assert_eq!(due(1_000_000).status, Some(3), "{bug}");
        let mut late = due(end + 1).json("result.json");
        let warning = late["network"]["warnings"].as_array_mut().unwrap().pop().unwrap();
        assert_eq!(warning["code"], "fault_after_end", "{bug}");
        assert_eq!(late, plain.json("result.json"), "{bug}");
    }
}

#[test]
fn an_impossible_design_is_refused_with_its_key() {
    let program = Program::warpsim("../../scenarios/corvane.toml".as_ref());
    let designs = [
        ("router.buffer=15B", "router.buffer"),
        ("topology.global_links_per_router=14", "topology.global_links_per_router"),
        ("traffic.1.servers.count=2000", "traffic.1.servers.count"),
        ("topology.groups=1000000000", "topology.groups"),
        ("traffic.0.kind=alltoall", "traffic"),
    ];
    for (setting, key) in designs {
        let run = program.run(&format!("--set {setting}"));
        assert!(run.status == Some(2) && run.stderr.contains(key), "{setting}: {}", run.stderr);
    }
}

/// At 20 µs the ring's blocks are on their way, and will be until long after the new traffic has begun.
#[test]
fn a_what_if_shares_the_scale_up_ports_of_messages_that_were_under_way() {
    let folder = TempDir::new().unwrap();
    let scenario = folder.path().join("scenario.toml");
    let keys = "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 4 }\n\
                servers = { endpoints = 4, scale_up = { bandwidth = '800Gbps', latency = '200ns' } }\n\
                traffic = [{ kind = 'allreduce', size = '6MB' }]\n";
    fs::write(&scenario, format!("{BASE}{keys}")).unwrap();
    let program = Program::warpsim(&scenario);
    let parent = program.run("--sequential --keep-checkpoints --checkpoint-at 10us,20us");
    let flags = "--sequential --set traffic.1={kind='alltoall',size='100kB',start='21us'}";
    let what_if = program.run(&format!("{flags} --from {}", parent.folder().display()));
    assert_eq!(what_if.result(), program.run(flags).result());
    let branch = what_if.lines.iter().find(|line| line["type"] == "branched").unwrap();
    assert_eq!(branch["time_ps"], 10_000_000, "{branch}");
}

#[test]
fn a_connection_that_was_under_way_follows_the_detour_of_a_what_if() {
    let folder = TempDir::new().unwrap();
    let scenario = folder.path().join("scenario.toml");
    let ring = "
        topology = { kind = 'torus', dimensions = [8], endpoints_per_router = 1 }
        links = { bandwidth = '400Gbps', latency = { endpoint = '50ns', local = '500ns' } }
        router = { kind = 'ethernet', delay = '300ns' }
        transport = { kind = 'uet', congestion_control = 'swift' }
        hello = { every = '5us', dead_after = 2 }
        traffic = [{ kind = 'incast', endpoints.count = 1, to = [7], arrivals = 'together', messages = 1, size = '4MiB' }]";
    fs::write(&scenario, ring).unwrap();
    let program = Program::warpsim(&scenario);
    let parent = program.run("--sequential --keep-checkpoints --checkpoint-at 20us");
    let flags = "--sequential --set faults=[{kind='link-down',routers=[0,7],at='50us'}]";
    let what_if = program.run(&format!("{flags} --from {}", parent.folder().display()));
    assert!(what_if.lines.iter().any(|line| line["type"] == "branched" && line["time_ps"] == 20_000_000));
    assert_eq!(what_if.result(), program.run(flags).result());
}

/// The exchanges of a run on a sliced tree with four hosts, with no optimism and by default. Both give the sequential result.
fn exchanges_in_a_tree(keys: &str) -> [u64; 2] {
    const TREE: &str = r#"
        links = { bandwidth = "100Gbps", latency = { endpoint = "50ns", local = "250ns", global = "500ns" } }
        router = { kind = "ethernet", delay = "500ns" }
        routing.kind = "ecmp"
        transport.kind = "uet"
    "#;
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("scenario.toml"), format!("{TREE}{keys}")).unwrap();
    let program = Program::warpsim(&folder.path().join("scenario.toml"));
    let reference = program.run("--sequential");
    ["none", "auto"].map(|optimism| {
        let run = program.run(&format!("--hosts 4 --workers 4 --optimism {optimism}"));
        assert!(
            run.status == Some(0) && run.file("result.json") == reference.file("result.json"),
            "{}",
            run.stderr
        );
        run.json("run.json")["gvt_rounds"].as_u64().unwrap()
    })
}

#[test]
fn rings_that_are_sprayed_within_their_rails_need_few_exchanges() {
    let [plain, in_windows] = exchanges_in_a_tree(
        "topology = { kind = 'clos', children = [2, 8], parents = [1, 4] }
         servers = { endpoints = 4, rails = true }
         traffic = [{ kind = 'shift', by = 4, messages = 1, size = '16MB', arrivals = 'together' }]",
    );
    assert!(plain > 1000 && 10 * in_windows < plain, "{in_windows} and {plain}");
}
