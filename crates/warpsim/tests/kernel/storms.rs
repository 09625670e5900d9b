//! `--memory` bounds a storm of rollbacks: a worker takes at most twice the limit above what it takes with no optimism.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::program::{Finished, Program};

const LIMIT_MIB: u64 = 6;

/// Runs chains of requests, which leave each LP free to run far ahead and be wrong.
fn assert_storm_is_bounded(workers: u32, requests: u32) {
    let network = Program::warpsim("../../scenarios/corvane-1k.toml".as_ref());
    let flags = format!("--set traffic.0.messages=1 --set traffic.1.requests={requests} --workers {workers}");
    let calm = network.run(&format!("{flags} --optimism none"));
    let storm = network.run(&format!("{flags} --optimism unbounded --memory {LIMIT_MIB}MiB"));
    assert_eq!(storm.result(), calm.result());
    let [calm_peak, peak] = [&calm, &storm].map(|run| run.count("peak_worker_rss_bytes"));
    assert!(peak <= calm_peak + 2 * (LIMIT_MIB << 20), "{peak} bytes, and {calm_peak} with no optimism");
    assert!(storm.count("memory_stalls") > 0, "the storm never reached the limit");
}

#[test]
fn a_storm_keeps_to_the_limit() {
    assert_storm_is_bounded(2, 40);
}

/// Its blocks are larger than the limit, so there is no room to cut them afresh.
#[test]
fn so_does_one_under_a_small_limit() {
    let phold = Program::phold("lps=20000 start_events=1 remote=1.0 lookahead=1ns mean=999ns end=100us");
    let [calm, storm] = ["none", "unbounded"].map(|optimism| {
        let flags = format!("--workers 2 --optimism {optimism} --memory 512KiB --checkpoint-every 1h");
        phold.run(&flags)
    });
    assert_eq!(storm.count("blocks_recut"), 0);
    let [calm, storm] = [calm, storm].map(|run| run.count("total_worker_rss_bytes"));
    assert!(storm <= calm + 2 * 2 * (512 << 10), "{storm} bytes, and {calm} with no optimism");
}

/// On two cores, whichever workers are running steal the others' blocks.
#[test]
fn a_thief_does_not_take_on_the_history_of_the_blocks_that_it_steals() {
    let (allowed, mut two) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(2).for_each(|core| two.set(core));
    sched_setaffinity(None, &two).unwrap();
    assert_storm_is_bounded(6, 20);
}

#[test]
fn a_mesh_with_short_links_undoes_only_a_small_share_of_its_events() {
    let mesh = Program::warpsim("../../scenarios/optimism/on-chip-mesh.toml".as_ref());
    let design =
        "--set links.latency.local=1ns --set links.latency.endpoint=1ns --set traffic.0.messages=100";
    let run = mesh.run(&format!("{design} --workers 4 --optimism unbounded"));
    assert_eq!(run.result(), mesh.run(&format!("{design} --sequential")).result());
    let (undone, processed) = (run.count("events_rolled_back"), run.count("events_processed"));
    assert!(0 < undone && undone < processed / 4, "{undone} of {processed} events were undone");
}

/// Runs a scenario with no checkpoints, once with each optimism.
fn run_with(optimisms: [&str; 2], scenario: &str, flags: &str) -> [Finished; 2] {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scenario.toml");
    std::fs::write(&path, scenario).unwrap();
    optimisms.map(|optimism| {
        Program::warpsim(&path).run(&format!("{flags} --checkpoint-every 1h --optimism {optimism}"))
    })
}

fn assert_speculation_keeps_to_the_limit(scenario: &str) {
    let runs = run_with(["none", "unbounded"], scenario, "--workers 2 --memory 8MiB");
    let [calm, storm] = runs.map(|run| run.count("total_worker_rss_bytes") >> 20);
    assert!(storm <= calm + 2 * 2 * 8, "{storm} MiB, and {calm} with no optimism");
}

#[test]
fn the_time_series_of_speculative_events_keeps_to_the_limit() {
    assert_speculation_keeps_to_the_limit(
        "topology = { kind = 'dragonfly', groups = 4, routers_per_group = 4, endpoints_per_router = 2, global_links_per_router = 1 }
         links = { bandwidth = '200Gbps', latency = { endpoint = '25ns', local = '50ns', global = '2us' } }
         router = { delay = '100ns', buffer = '64KiB' }
         transport.kind = 'none'
         output.sample_every = '100ns'
         traffic = [
             { kind = 'uniform', size = '4KiB', duration = '6s', load = 0.002, endpoints = { first = 0, count = 8 } },
             { kind = 'uniform', size = '4KiB', duration = '6s', load = 0.002, endpoints = { first = 24, count = 8 } },
         ]",
    );
}

#[test]
fn rollbacks_all_over_a_large_network_keep_to_the_limit() {
    assert_speculation_keeps_to_the_limit(
        "topology = { kind = 'dragonfly', groups = 129, routers_per_group = 32, endpoints_per_router = 8, global_links_per_router = 8 }
         links = { bandwidth = '200Gbps', latency = { endpoint = '10ns', local = '10ns', global = '10ns' } }
         router = { delay = '10ns', buffer = '64KiB' }
         traffic = [{ kind = 'uniform', size = '4KiB', messages = 4, load = 0.02 }]",
    );
}

#[test]
fn a_wide_fixed_window_wastes_little_more_than_no_limit_at_all() {
    let chains = "
        topology = { kind = 'fat-tree', radix = 4, tiers = 2, oversubscription = 2 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', global = '100ns' } }
        router = { kind = 'ethernet', delay = '100ns', forwarding = 'cut-through', queue = '17KiB' }
        transport = { kind = 'roce', mtu = '1KiB', connections = 2, recovery = 'selective' }
        routing.kind = 'adaptive'
        [[traffic]]
        kind = 'rpc'
        endpoints = { stride = 4, count = 4 }
        servers.count = 2
        exponent = 1
        requests = 1000
        request_size = '2560B'
        response_size = '2560B'";
    let runs = run_with(["unbounded", "10ms"], chains, "--workers 4 --until 800us");
    let [unbounded, fixed] = runs.map(|run| run.count("events_processed"));
    assert!(fixed <= 3 * unbounded, "{fixed} events were run, and {unbounded} with no limit");
}
