//! `warpsim explain`, through the command line.

#![allow(clippy::disallowed_methods)]

#[path = "../deadline/mod.rs"]
mod deadline;
#[path = "../random/dice.rs"]
#[expect(dead_code, reason = "the random scenarios use the rest")]
mod dice;
mod flits_and_reductions;
mod planted;
#[path = "../kernel/program.rs"]
#[expect(dead_code, reason = "the kernel's tests use the rest")]
mod program;

use std::fs;
use std::process::{Command, Output};

use program::{Finished, Program};
use serde_json::Value;

fn run(scenario: &str) -> Finished {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, scenario).unwrap();
    let run = Program::warpsim(file.path()).run("--sequential");
    assert_eq!(run.status, Some(0), "{}", run.stderr);
    run
}

fn example(name: &str, flags: &str) -> Finished {
    Program::warpsim(format!("../../examples/{name}.toml").as_ref()).run(flags)
}

fn try_to_explain(run: &Finished, flags: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_warpsim"));
    command.arg("explain").arg(run.folder()).args(flags.split_whitespace()).output().unwrap()
}

fn explain(run: &Finished, flags: &str) -> Value {
    let output = try_to_explain(run, &format!("--json {flags}"));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap()
}

#[test]
fn a_parallel_run_is_explained_as_a_sequential_one_is_and_keeps_its_result() {
    let [parallel, sequential] = ["--workers 3", "--sequential"].map(|way| example("ethernet", way));
    let (result, explanation) = (parallel.result(), explain(&parallel, "--slowest 7"));
    assert_eq!(explanation, explain(&sequential, "--slowest 7"));
    assert_eq!((parallel.result(), &parallel.json("explanation.json")), (result, &explanation));
    assert_eq!(list(&explanation["slowest"]).len(), 7);
    let trace = parallel.json("explanation.trace.json");
    assert!(list(&trace["traceEvents"]).iter().any(|event| event["args"] == explanation["causes"][0]));
}

#[test]
fn a_cable_that_replays_packets_is_blamed_for_corrupting_them() {
    let run = example("bad-cable", "--sequential --set links.slow.0.bit_error_rate=2e-5");
    let cause = &explain(&run, "")["causes"][0];
    assert_eq!(cause["reason"], "corrupting packets");
    assert_eq!(cause["router"].as_u64().unwrap() + cause["to"].as_u64().unwrap(), 8);
}

#[test]
fn a_dead_end_names_the_link_that_was_down_at_that_time() {
    let run = run("topology = { kind = 'mesh', dimensions = [3], endpoints_per_router = 2 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', local = '100ns' } }
        router = { delay = '200ns', buffer = '64KiB' }
        routing = { kind = 'minimal' }
        traffic = [{ kind = 'uniform', start = '100us', duration = '40us', size = '4KiB', load = 0.2 }]
        faults = [
            { kind = 'link-down', routers = [1, 2], at = '1us', repair_at = '90us' },
            { kind = 'link-down', routers = [0, 1], at = '110us', repair_at = '130us' },
        ]");
    let cause = &explain(&run, "")["causes"][0];
    let outage = "the link between router 0 and router 1 was down from 110us to 130us";
    assert_eq!((&cause["reason"], &cause["meanwhile"]), (&"a dead end".into(), &outage.into()));
    assert!(String::from_utf8_lossy(&try_to_explain(&run, "").stdout).contains(outage));
}

#[test]
fn a_replay_from_a_kept_checkpoint_explains_only_what_came_after_it() {
    let run = example("failing-link", "--workers 2 --keep-checkpoints --checkpoint-at 5us,10us");
    let (whole, part) = (explain(&run, ""), explain(&run, "--since 5us"));
    assert_eq!((&whole["since_ps"], &part["since_ps"]), (&0.into(), &5_000_000.into()));
    assert_eq!(whole["causes"][0]["link"], part["causes"][0]["link"]);
    assert_eq!(whole["slowest"][0]["latency_ps"], part["slowest"][0]["latency_ps"]);
    assert_eq!(try_to_explain(&run, "--since 0us").status.code(), Some(2));
}

#[test]
fn an_explanation_is_the_same_on_any_number_of_cores() {
    let run = example("failing-link", "--sequential");
    let [one, several] = ["1", "5"].map(|threads| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_warpsim"));
        command.args(["explain", "--json"]).arg(run.folder()).env("RAYON_NUM_THREADS", threads);
        command.output().unwrap().stdout
    });
    assert!(one == several && !one.is_empty());
}

#[test]
fn the_slowest_message_is_the_results_and_its_hops_add_up_to_its_latency() {
    // A packet takes 80ns to send, and a switch that `stores` it waits for all of it.
    let ethernet = "kind = 'ethernet', shared_buffer = '256KiB', pfc = true";
    for (router, transport, planes, stores) in [
        ("buffer = '8KiB'", "reliable", 1, false),
        ("buffer = '8KiB', queueing = 'fifo'", "reliable", 2, false),
        (ethernet, "roce", 1, true),
        (&format!("{ethernet}, forwarding = 'cut-through'"), "uet", 2, false),
    ] {
        let run = run(&format!(
            "topology = {{ kind = 'fat-tree', radix = 4, tiers = 3, planes = {planes} }}
            links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '10ns', local = '10ns', global = '10ns' }} }}
            router = {{ delay = '30ns', {router} }}
            transport = {{ kind = '{transport}', mtu = '960B', header = '40B' }}
            traffic = [{{ kind = 'incast', to = [3], arrivals = 'together', messages = 2, size = '9600B' }}]"
        ));
        let slowest = &explain(&run, "")["slowest"][0];
        assert_eq!(slowest["latency_ps"], run.json("result.json")["network"]["message_latency_ps"]["max"]);
        let hops = list(&slowest["hops"]);
        assert_eq!((&hops[0]["endpoint"], &hops[hops.len() - 1]["to"]), (&slowest["source"], &3.into()));
        assert!(hops.windows(2).all(|pair| pair[0]["to"] == pair[1]["router"]), "{slowest}");
        let links = hops.len() as u64;
        let idle = 10 * links + 30 * (links - 1) + 80 * if stores { links } else { 1 };
        let waits: u64 = hops.iter().map(|hop| hop["wait_ps"].as_u64().unwrap()).sum();
        assert_eq!(slowest["latency_ps"], waits + 1000 * idle, "{router}: {slowest}");
    }
}

#[test]
fn a_bystander_is_held_back_by_a_link_that_it_never_crosses() {
    let run = example("ethernet", "--sequential --set transport.kind=roce --set router.pfc=true");
    let explanation = explain(&run, "--slowest 200");
    let is_bystander = |message: &&Value| message["traffic"] == 1 && message["destination"] != 0;
    let cause = &list(&explanation["slowest"]).iter().find(is_bystander).unwrap()["cause"];
    assert_eq!((&cause["kind"], &cause["to"], &cause["traffic"]), (&"endpoint".into(), &0.into(), &0.into()));
}

#[test]
fn buffers_that_are_too_small_for_a_round_trip_are_named() {
    let run = run("topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '10ns', local = '1us' } }
        router = { delay = '30ns', buffer = '10KiB' }
        traffic = [{ kind = 'incast', to = [1], arrivals = 'together', messages = 4, size = '64KiB' }]");
    let cause = &explain(&run, "")["causes"][0];
    assert_eq!((&cause["reason"], &cause["kind"]), (&"short of credit".into(), &"local".into()));
}

#[test]
fn a_deadlock_is_named_before_any_congestion() {
    let run = example("torus", "--sequential --set router.virtual_channels=1");
    assert!(try_to_explain(&run, "").stdout.starts_with(b"This run DEADLOCKED"));
}

#[test]
fn after_an_impossible_state_the_chain_shows_who_sent_a_credit_twice() {
    let run = example("protocol-bug", "--workers 2");
    assert_eq!(run.status, Some(3));
    let (explanation, bug) = (explain(&run, ""), run.json("diagnostic.json"));
    let chain = Vec::from_iter(list(&explanation["events"]).iter().filter(|event| event["in_chain"] == true));
    assert!(chain.len() > 2 && chain.windows(2).all(|pair| pair[0]["lp"] == pair[1]["sender"]));
    assert!(["time_ps", "lp", "event", "sender"].iter().all(|&key| chain[chain.len() - 1][key] == bug[key]));
    let is_doubled = |event: &Value| event["copies"] == 2 && event["sender"] == "router 5";
    assert!(list(&explanation["events"]).iter().any(is_doubled), "{explanation:#}");
}

#[test]
fn a_run_that_is_not_over_or_not_what_it_seems_is_refused() {
    let status = |run: &Finished| try_to_explain(run, "").status.code();
    assert_eq!(status(&example("failing-link", "--sequential --until 5us")), Some(2));
    let run = example("failing-link", "--sequential");
    let mut result = run.json("result.json");
    result["digest"] = "0".into();
    fs::write(run.folder().join("result.json"), result.to_string()).unwrap();
    assert_eq!((status(&run), run.file("explanation.json")), (Some(2), None));
    // Without receipts, only the replay shows it.
    fs::remove_dir_all(run.folder().join("warpsim-receipts")).unwrap();
    assert_eq!((status(&run), run.file("explanation.json")), (Some(1), None));
}

#[test]
fn a_graph_with_gaps_in_its_numbers_is_explained_in_little_memory() {
    let wires = tempfile::NamedTempFile::new().unwrap();
    fs::write(&wires, "0,65535,5ns\n0,e0\n65535,e1\n").unwrap();
    let run = run(&format!(
        "topology = {{ kind = 'graph', file = {:?} }}
        links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '25ns' }} }}
        router = {{ delay = '100ns', buffer = '32KiB' }}
        traffic = [{{ kind = 'uniform', messages = 3, size = '4KiB', load = 0.4 }}]",
        wires.path()
    ));
    let mut shell = Command::new("bash");
    shell.args(["-c", "ulimit -d 2000000 && exec \"$@\"", "-", env!("CARGO_BIN_EXE_warpsim"), "explain"]);
    let output = shell.arg(run.folder()).env("RAYON_NUM_THREADS", "2").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_replay_can_start_from_a_checkpoint_in_a_shared_store() {
    let store = tempfile::tempdir().unwrap();
    let store = format!("--store {}", store.path().display());
    let run = example("failing-link", &format!("--workers 2 --keep-checkpoints --checkpoint-at 5us {store}"));
    assert_eq!(explain(&run, &format!("--since 5us {store}"))["since_ps"], 5_000_000);
}

#[test]
fn a_lone_message_has_no_delay_whatever_its_links() {
    for more in [
        "router = { delay = '100ns', buffer = '64KiB' }",
        "router = { delay = '100ns', buffer = '64KiB' }\nhost.message_overhead = '50us'",
        "router = { kind = 'ethernet', delay = '100ns', queue = '4MiB' }
        transport = { kind = 'uet', congestion_control = 'none', window = '4MiB' }",
    ] {
        let run = run(&format!(
            "topology = {{ kind = 'mesh', dimensions = [3], endpoints_per_router = 1 }}
            links = {{ bandwidth = {{ endpoint = '100Gbps', local = '25Gbps' }}, latency = {{ endpoint = '25ns', local = '100ns' }} }}
            traffic = [{{ kind = 'incast', endpoints.count = 1, to = [2], size = '1MB', arrivals = 'together', messages = 1 }}]
            {more}"
        ));
        let findings = explain(&run, "");
        assert!(
            list(&findings["causes"]).is_empty() && findings["slowest"][0]["cause"].is_null(),
            "{findings}"
        );
    }
}

#[test]
fn a_lone_messages_waits_for_its_window_are_not_blamed_on_a_slower_link() {
    for window in ["128KiB", "100kB", "8KiB"] {
        let run = run(&format!(
            "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }}
            links = {{ bandwidth = {{ endpoint = '400Gbps', local = '100Gbps' }}, latency = {{ endpoint = '25ns', local = '20us' }} }}
            router = {{ delay = '100ns', buffer = '4MiB' }}
            transport.window = '{window}'
            traffic = [{{ kind = 'incast', to = [1], size = '1MB', arrivals = 'together', messages = 1 }}]"
        ));
        let findings = explain(&run, "");
        assert!(list(&findings["causes"]).is_empty(), "{findings}");
    }
}

#[test]
fn a_message_that_waits_only_behind_itself_is_not_delayed() {
    let run = run("topology = { kind = 'fat-tree', radix = 4, tiers = 3, planes = 2 }
        links.bandwidth = { endpoint = '100Gbps', local = '25Gbps', global = '100Gbps' }
        links.latency = { endpoint = '500ns', local = '1us', global = '300ns' }
        router = { kind = 'ethernet', delay = '100ns', queue = '4MiB' }
        transport = { kind = 'uet', congestion_control = 'none', window = '50kB' }
        traffic = [{ kind = 'incast', endpoints.list = [6], to = [11], size = '1MB', arrivals = 'together', messages = 1 }]");
    let findings = explain(&run, "");
    assert!(list(&findings["causes"]).is_empty(), "{findings}");
}

#[test]
fn nor_is_one_that_waits_only_for_its_own_credits() {
    for queueing in ["voq", "fifo"] {
        let run = run(&format!(
            "topology = {{ kind = 'dragonfly', groups = 5, routers_per_group = 4, endpoints_per_router = 1, global_links_per_router = 1 }}
            links.bandwidth = {{ endpoint = '400Gbps', local = '25Gbps', global = '100Gbps' }}
            links.latency = {{ endpoint = '25ns', local = '100ns', global = '500ns' }}
            router = {{ delay = '100ns', buffer = '64KiB', queueing = '{queueing}' }}
            routing.kind = 'valiant'
            transport.kind = 'none'
            traffic = [{{ kind = 'incast', endpoints.list = [0], to = [15], size = '4000KiB', arrivals = 'together', messages = 1 }}]"
        ));
        let findings = explain(&run, "");
        assert!(list(&findings["causes"]).is_empty(), "{queueing}: {findings}");
    }
}

#[test]
fn a_sprayed_message_is_not_excused_by_its_slow_links() {
    // Four uplinks are together as fast as an endpoint's link. Each of two messages for one endpoint delays the other by 81us.
    let run = run("topology = { kind = 'fat-tree', radix = 8, tiers = 2 }
        links = { bandwidth = { endpoint = '100Gbps', global = '25Gbps' }, latency = { endpoint = '25ns', global = '100ns' } }
        router = { delay = '100ns', buffer = '64KiB' }
        routing.kind = 'spray'
        traffic = [{ kind = 'incast', endpoints.list = [4, 8], to = [0], size = '1MB', arrivals = 'together', messages = 1 }]");
    let findings = explain(&run, "");
    let delay: f64 = list(&findings["causes"]).iter().map(|cause| cause["delay_ps"].as_f64().unwrap()).sum();
    assert!((120e6..200e6).contains(&delay), "{delay}");
}

#[test]
fn a_wait_for_the_retransmission_timer_is_not_called_congestion() {
    let flags = "--sequential --set transport.retransmit_after=1ms --set traffic.0.size=32KiB --set traffic.0.load=0.5";
    let run = example("failing-link", flags);
    let explanation = explain(&run, "--slowest 100");
    let timed_out = Vec::from_iter(list(&explanation["slowest"]).iter().filter(|it| it["packets_lost"] != 0));
    assert!(!timed_out.is_empty());
    for message in timed_out {
        let at_source = &message["hops"][0];
        assert!(at_source["behind"].is_null(), "{message}");
        assert!(at_source["retransmit_wait_ps"].as_u64() > Some(900_000_000), "{message}");
    }
    assert!(String::from_utf8_lossy(&try_to_explain(&run, "").stdout).contains("to retransmit"));
}

#[test]
fn each_outage_of_a_flapping_link_is_listed() {
    let flaps = "--set faults.0.repair_at=70us --set faults.0.every=50us --set faults.0.times=3";
    let text = try_to_explain(&example("failing-link", &format!("--sequential {flaps}")), "").stdout;
    let text = String::from_utf8_lossy(&text);
    assert!(text.contains("from 50us to 70us, from 100us to 120us, from 150us to 170us\n"), "{text}");
}

/// The first cause, where a transfer to an endpoint with a slow link holds up a stream that shares its way along a line.
fn first_cause_before_a_slow_endpoint(router: &str) -> Value {
    let run = run(&format!(
        "topology = {{ kind = 'mesh', dimensions = [4], endpoints_per_router = 2 }}
        links.bandwidth = '100Gbps'
        links.latency = {{ endpoint = '1ns', local = '1ns' }}
        links.slow = [{{ endpoint = 7, factor = 0.25 }}]
        router = {{ delay = '1ns', {router} }}
        traffic = [
            {{ kind = 'incast', endpoints.list = [0], to = [7], arrivals = 'together', messages = 1, size = '256KiB' }},
            {{ kind = 'incast', endpoints.list = [1], to = [4], load = 0.3, messages = 60, size = '4KiB' }},
        ]"
    ));
    explain(&run, "")["causes"][0]["reason"].clone()
}

#[test]
fn a_slow_link_is_blamed_though_its_packets_wait_only_behind_each_other_in_a_fifo() {
    assert_eq!(first_cause_before_a_slow_endpoint("buffer = '16KiB', queueing = 'fifo'"), "slow");
}

#[test]
fn a_slow_link_is_blamed_for_the_flits_that_it_holds_up() {
    let cause = first_cause_before_a_slow_endpoint("buffer = '1KiB', flit = '32B', virtual_channels = 2");
    assert_eq!(cause, "slow", "another link is blamed");
}
