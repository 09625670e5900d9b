//! `warpsim saturate` finds the limits that theory gives.

use std::process::{Command, Output};

use serde_json::Value;

use crate::session::{Session, WARPSIM, Workdir, eventually};

fn saturate(workdir: &Workdir, example: &str, flags: &str) -> Output {
    let mut command = Command::new(WARPSIM);
    command.args(["saturate", &format!("../../examples/{example}.toml"), "--workers=2", "--out"]);
    command.arg(workdir.path("out")).args(flags.split_whitespace()).output().unwrap()
}

#[track_caller]
fn assert_limit(example: &str, flags: &str, limit: f64) -> (Workdir, Vec<Value>) {
    let workdir = Workdir::new();
    let output = saturate(&workdir, example, flags);
    assert!(output.status.success(), "{output:?}");
    let answer: Value = serde_json::from_str(&workdir.read("out/saturation.json")).unwrap();
    let [low, load, high] = ["low", "load", "high"].map(|key| answer[key].as_f64().unwrap());
    assert!(low <= load && load <= high && high - low <= 0.01, "{answer}");
    assert!((load - limit).abs() < 0.02_f64.min(0.15 * limit), "{answer}");
    (workdir, answer["curve"].as_array().unwrap().clone())
}

#[test]
fn a_fifo_switch_saturates_at_its_head_of_line_limit_and_overloads_are_cut_short() {
    let (workdir, curve) = assert_limit("fifo-switch", "", 0.59);
    let file = |probe: &Value, name| workdir.path("out").join(probe["folder"].as_str().unwrap()).join(name);
    let (lightest, heaviest) = (&curve[0], curve.last().unwrap());
    assert!(
        lightest["message_latency_ps"]["p99"].as_u64() > Some(0) && file(lightest, "result.json").exists()
    );
    assert!(heaviest["stopped_at_ps"].is_u64() && !file(heaviest, "result.json").exists());
    let carried = curve.iter().filter(|probe| probe["saturated"] == false).count();
    assert_eq!(workdir.read("out/results.csv").lines().count(), 1 + carried);

    // A search that was interrupted in one run does that one again, and comes to the same answer.
    let answer = workdir.read("out/saturation.json");
    std::fs::remove_file(file(heaviest, "probe.json")).unwrap();
    assert!(saturate(&workdir, "fifo-switch", "").status.success());
    assert_eq!(workdir.read("out/saturation.json"), answer);
}

#[test]
fn spare_cores_run_loads_ahead_and_change_no_answer() {
    let [alone, ahead] = [1, 7].map(|workers| {
        let workdir = Workdir::new();
        let flags = format!("--messages 100 --workers {workers}");
        assert_eq!(workdir.start("saturate", &flags).finish().0, Some(0));
        (workdir.read("out/saturation.json"), workdir.path("out/runs").read_dir().unwrap().count())
    });
    assert_eq!(alone.0, ahead.0);
    assert!(alone.1 < ahead.1);
}

#[test]
fn under_minimal_routing_a_dragonflys_group_shares_one_link() {
    let small = "--set topology.groups=9 --set topology.global_links_per_router=1";
    assert_limit("dragonfly", &format!("{small} --set routing.kind=minimal --messages 400"), 1.0 / 32.0);
}

#[test]
fn an_incast_saturates_its_receivers_link() {
    let incast = "--set traffic.0.kind=incast --set traffic.0.to=[0] --set traffic.0.endpoints.count=5";
    assert_limit("fifo-switch", &format!("{incast} --messages 4000"), 0.25);
}

#[test]
fn traffic_that_has_no_load_is_refused() {
    let workdir = Workdir::new();
    let output = saturate(&workdir, "fifo-switch", "--set traffic.0.arrivals=together");
    assert_eq!((output.status.code(), workdir.path("out").exists()), (Some(2), false));
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("no load to raise") && !said.contains("--set traffic.0.load"), "{said}");
}

#[test]
fn an_inference_job_serves_what_its_processors_its_link_or_its_batches_allow() {
    let (weights, hidden) = (855_638_016.0, 8192.0);
    let by_processors = 4.0 * 5.5e14 / (2.0 * 2048.0 * (weights + 2049.0 * hidden));
    let by_link = 2.0 * 1e9 / 8.0 / (2048.0 * 2048.0 * 2.0);
    // A pass reads the weights and eight caches, at a byte for each 200 operations.
    let by_batches = 2.0 * 8.0 / 199.0 * 5.5e14 / 400.0 / (weights + 8.0 * 2148.0 * 2048.0);
    let host = "--set host.flops=5.5e14 --set host.memory_bandwidth=2750GB/s";
    for (flags, limit) in [
        ("", by_processors),
        ("--set links.bandwidth=1Gbps --set transport.retransmit_after=100s", by_link),
        ("--set traffic.0.batch=8 --set traffic.0.output=200", by_batches),
    ] {
        let workdir = Workdir::new();
        let output = saturate(
            &workdir,
            "inference",
            &format!("--set traffic.0.layers=1 --set traffic.0.parallel.tensor=1 {host} {flags}"),
        );
        assert!(output.status.success(), "{output:?}");
        let answer: Value = serde_json::from_str(&workdir.read("out/saturation.json")).unwrap();
        assert!((answer["rate"].as_f64().unwrap() / limit - 1.0).abs() < 0.03, "{limit} in {answer}");
        assert_eq!(workdir.read("out/results.csv").lines().count(), 1 + 4);
    }
}

/// Checks the answer against what a plain run serves of so many `requests` at once, and returns its notes.
#[track_caller]
fn assert_serves_like_a_long_run(scenario: &str, requests: u32) -> String {
    let workdir = Workdir::new();
    std::fs::write(workdir.path("s.toml"), scenario).unwrap();
    let at_once =
        format!("run s.toml --out run --set traffic.0.rate=1e12 --set traffic.0.requests={requests}");
    for words in ["saturate s.toml --out out", &at_once] {
        let mut command = Command::new(WARPSIM);
        let output =
            command.args(words.split(' ')).arg("--workers=1").current_dir(workdir.path("")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let [answer, run] = ["out/saturation.json", "run/result.json"]
        .map(|it| serde_json::from_str::<Value>(&workdir.read(it)).unwrap());
    let served = run["network"]["traffic"][0]["requests_per_second"].as_f64().unwrap();
    assert!(
        (answer["rate"].as_f64().unwrap() / served - 1.0).abs() < 0.12,
        "{}, not {served}",
        answer["rate"]
    );
    answer["notes"].to_string()
}

#[test]
fn half_empty_batches_do_not_set_a_services_limit() {
    let scenario = "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 7 }
        links = { bandwidth = '400Gbps', latency = { endpoint = '50ns' } }
        router = { delay = '300ns', buffer = '8MiB' }
        host.flops = 5.5e14
        traffic = [{ kind = 'inference', layers = 4, hidden = 4096, requests = 100, rate = 4, batch = 32, prompt = 16, output = 200 }]";
    assert_serves_like_a_long_run(scenario, 3584);
}

#[test]
fn a_services_limit_is_that_after_a_late_fault() {
    let scenario = "topology = { kind = 'clos', children = [2, 2], parents = [1, 2] }
        links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', global = '100ns' } }
        router = { delay = '300ns', buffer = '1MiB' }
        routing.kind = 'adaptive'
        transport = { mtu = '64KiB', retransmit_after = '4ms' }
        hello = { every = '100us', dead_after = 3 }
        host.flops = 1e15
        output.sample_every = '100ms'
        faults = [{ kind = 'router-down', router = 3, at = '100ms' }]
        [[traffic]]
        kind = 'inference'
        layers = 2
        hidden = 1024
        prefill.count = 2
        decode = { first = 2, count = 2 }
        requests = 128
        rate = 100
        prompt = 1024
        output = 2";
    let notes = assert_serves_like_a_long_run(scenario, 4000);
    assert!(notes.contains("until 100ms") && notes.contains("never repaired"), "{notes}");
}

/// The slowest message gets slower with the run's length, though the mean does not.
#[test]
fn a_load_that_leaves_many_slow_ports_some_room_is_carried() {
    // The ports fill at a load of 0.135, since they carry no headers.
    let scenario = "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 128 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '50ns' } }
        router = { delay = '100ns', buffer = '64KiB' }
        servers = { endpoints = 128, scale_up = { bandwidth = '13.3Gbps', latency = '100ns' } }
        traffic = [{ kind = 'uniform', messages = 500, size = '4KiB', load = 0.36 }]";
    let workdir = Workdir::new();
    std::fs::write(workdir.path("s.toml"), scenario).unwrap();
    let mut command = Command::new(WARPSIM);
    command.args(["saturate", "s.toml", "--out=out", "--workers=1", "--json"]).current_dir(workdir.path(""));
    // This is the third load that it tries. The rest of the search would take a minute.
    let line = Session::start(command).wait_for(|line| line["probe"]["load"] == 0.125);
    eventually(|| workdir.processes().is_empty());
    assert_eq!(line["probe"]["saturated"], false, "{line} is called saturated");
}
