//! Single figures against their definitions.

use std::collections::BTreeMap;

use serde_json::json;

use crate::study::{STEADY, Study, assert_near, ethernet, mesh, switch};

fn refusal(study: &Study) -> Option<String> {
    study.clone().build().err().map(|invalid| invalid.key)
}

#[test]
fn a_total_that_no_part_has_is_unknown_and_meets_no_budget() {
    let study = switch(4).with("expect = [{ figure = 'inventory.watts', at_most = 10 }]");
    for costs in
        ["cost.port.price = 3", "cost = { port.price = 3, link.endpoint.price = 0, link.global.watts = 1 }"]
    {
        let run = study.with(costs).run();
        assert_eq!(
            [&run.json["inventory"]["price"], &run.json["inventory"]["watts"]],
            [&json!(12.0), &json!(null)]
        );
        assert!(run.json["expectations"][0]["met"] == false && !run.text.contains(" W"), "{}", run.text);
    }
    assert!(study.with("cost.port.watts = 1").run().json["inventory"]["price"].is_null());
}

#[test]
fn a_link_that_has_only_watts_is_not_free() {
    let study = mesh("[2]").with("cost.link = { endpoint.price = 120, local.watts = 16 }");
    assert_eq!(refusal(&study).as_deref(), Some("cost.link.local"));
    assert_eq!(study.with("cost.link.local.price = 5").run().real("inventory/price"), 245.0);
}

#[test]
fn a_link_is_priced_by_its_rated_speed_whatever_its_host_can_use() {
    let study = Study::new("topology = { kind = 'graph', file = 'wiring.csv' }")
        .file("from,to,bandwidth\n0,e0,400Gbps\n0,e1,100Gbps\n")
        .with("cost.port.price = { 100Gbps = 1, 400Gbps = 10 }\nhost.bandwidth = '90Gbps'");
    for slow in ["", "links.slow = [{ endpoint = 0, factor = 0.5 }]"] {
        assert_eq!(study.with(slow).run().real("inventory/price"), 11.0);
    }
}

#[test]
fn the_bisection_of_a_lattice_is_the_narrowest_of_all_cuts_into_halves() {
    for kind in ["mesh", "torus", "hyperx"] {
        for dimensions in ["[3, 4]", "[7, 2]", "[3, 3]", "[5, 3]", "[4, 4]", "[3, 2, 3]", "[5]", "[3, 1, 4]"]
        {
            let run = mesh(dimensions).with(&format!("topology.kind = '{kind}'")).run();
            let (routers, mut links) =
                (run.count("routers") as u32, run.rows("links", ["kind", "router", "to"]));
            links.retain(|&[kind, ..]| kind != 0);
            let across =
                |half: u32| links.iter().filter(|it| half >> it[1] & 1 > half >> it[2] & 1).count() as u64;
            let least =
                (0..1_u32 << routers).filter(|half| half.count_ones() == routers / 2).map(across).min();
            let said = run.count("inventory/bisection_bandwidth_bps") / 100_000_000_000;
            assert_eq!(Some(said), least, "{kind} {dimensions}");
        }
    }
}

#[test]
fn a_name_that_a_path_would_take_for_a_position_is_refused() {
    for (name, is_refused) in [("1", true), ("+1", true), ("llama3.1", false), ("70b", false)] {
        let study = switch(2).traffic(&format!("kind = 'allreduce', size = '1kB', name = '{name}'"));
        assert_eq!(refusal(&study).as_deref(), is_refused.then_some("traffic.0.name"), "{name}");
    }
}

#[test]
fn a_slip_in_a_path_into_a_list_is_refused_before_the_run() {
    for (terms, key) in [
        ("'traffic.0.collectives.0.bus_bandwidth_bps', at_least = '1Gbps'", None),
        ("'traffic.0.collectives.3.algorithm', equals = 'ring'", None),
        ("'traffic.0.collectives.0.bus_bandwith_bps', at_least = 1", Some("expect.0.figure")),
        ("'traffic.0.collectives.0', at_least = 1", Some("expect.0.figure")),
        ("'traffic.0.collectives.0.algorithm', at_least = 1", Some("expect.0.at_least")),
        ("'warnings.0.cod', equals = 'saturated'", Some("expect.0.figure")),
    ] {
        let study = switch(2).traffic("kind = 'allreduce', size = '1kB'");
        assert_eq!(
            refusal(&study.with(&format!("expect = [{{ figure = {terms} }}]"))).as_deref(),
            key,
            "{terms}"
        );
    }
}

#[test]
fn a_gather_takes_as_long_whether_or_not_its_ranks_compute_meanwhile() {
    for compute in ["0ns", "100us", "1ms"] {
        let entry = format!(
            "kind = 'collective', operation = 'gather', size = '1MB', iterations = 10, compute = '{compute}'"
        );
        // The root's link is full, and 1,200 of each 1,250 bytes on it are payload.
        assert_near(
            switch(4).traffic(&entry).run().real("traffic/0/collectives/0/bus_bandwidth_bps"),
            96e9,
            0.01,
        );
    }
}

/// Each endpoint of a ring sends to the next, and a link fails a quarter of the way through.
fn broken_ring() -> Study {
    let ring = mesh("[8]").with("topology.kind = 'torus'");
    let ring = ring.traffic("kind = 'shift', by = 1, size = '1200B', load = 0.1, duration = '400us'");
    ring.fault("kind = 'link-down', routers = [0, 1], at = '100us'")
}

fn measured(study: &Study, [from, to]: [u32; 2]) -> Study {
    study.with(&format!("output.measure = {{ from = '{from}us', to = '{to}us' }}"))
}

#[test]
fn the_mean_path_is_that_of_the_measuring_window() {
    let hops = |window| measured(&broken_ring(), window).run().json["mean_hops"].as_f64();
    assert_eq!([hops([10, 90]), hops([900, 990])], [Some(2.0), None]);
    assert_near(hops([150, 390]).unwrap(), (7.0 * 2.0 + 8.0) / 8.0, 0.03);
}

#[test]
fn a_window_that_leaves_a_fault_out_gets_a_warning() {
    let study = broken_ring();
    let studies = [study.with(STEADY), measured(&study, [10, 90]), measured(&study, [50, 150]), study];
    assert_eq!(studies.map(|it| it.run().warns_of("fault_not_measured")), [true, true, false, false]);
}

#[test]
fn the_time_series_has_a_queue_for_as_long_as_it_drains_or_is_paused() {
    let flood =
        "kind = 'incast', to = [0], endpoints.first = 4, size = '300kB', messages = 1, arrivals = 'together'";
    let study = ethernet(&mesh("[2]"))
        .with("topology.endpoints_per_router = 4\ntransport = { kind = 'roce', window = '1MB' }");
    let study = study
        .traffic(flood)
        .with("output = { sample_every = '1us', probes = [{ routers = [1, 0], every = '1us' }] }");
    let paused =
        "router = { pfc = true, shared_buffer = '256KiB' }\nlinks.slow = [{ endpoint = 0, factor = 0.2 }]";
    for keys in ["router = { pfc = false, queue = '4MiB' }", paused] {
        let run = study.with(keys).run();
        let series = BTreeMap::from_iter(
            run.rows("time_series", ["time_ps", "max_queue_bytes"])
                .into_iter()
                .map(|[time, most]| (time, most)),
        );
        let samples = run.rows("probes", ["quantity", "time_ps", "value"]);
        let queues = samples
            .iter()
            .filter(|it| it[0] == 0)
            .map(|&[_, time, bytes]| (time, f64::from_bits(bytes) as u64));
        let long = Vec::from_iter(queues.filter(|&(_, bytes)| bytes > 4 * 1250));
        assert!(long.len() > 50, "{keys}");
        // A probe also counts the packet that is leaving.
        long.iter()
            .for_each(|(time, bytes)| assert!(series[time] + 2 * 1250 >= *bytes, "at {time} with {keys}"));
    }
}

#[test]
fn a_check_and_a_run_give_one_verdict_on_deadlock() {
    use warpsim_model::FromScenario;

    let outage = |nth| {
        format!(
            "{{ kind = 'link-down', random = 3, at = '{}ns', repair_at = '{}ns' }}",
            100 * nth,
            100 * nth + 2900
        )
    };
    let faults = Vec::from_iter((1..=20).map(outage)).join(", ");
    let mut study = mesh("[16, 16]").uniform(1, 0.01).with(&format!("faults = [{faults}]"));
    assert_eq!(study.build().unwrap().verdicts().json["deadlock_free"], study.run().json["deadlock_free"]);
}
