//! A result that misses an expectation is published, and is exit status 4.

use crate::desk::Desk;

/// Of which the design's own 60 messages from each of 8 endpoints fall short.
fn expecting_500_messages() -> Desk {
    let desk = Desk::new();
    let expect = "expect = [{ figure = 'messages.delivered', at_least = 500 }]";
    desk.write("design.toml", &(desk.read("design.toml") + expect));
    desk
}

#[test]
fn an_unmet_expectation_is_status_4_however_the_run_is_made_or_found() {
    let desk = expecting_500_messages();
    for (out, flags) in
        [("a", "--sequential"), ("b", ""), ("c", "--workers 2"), ("d", "--hosts 2 --workers 2"), ("d", "")]
    {
        desk.call(&format!("run design.toml --out {out} {flags}"))
            .ends_with(4, "messages.delivered is 480, and must be at least 500");
        assert_eq!(desk.read(&format!("{out}/result.json")), desk.read("a/result.json"));
    }
    for command in ["verify c", "explain c", "report c", "run design.toml --out e --until 10us --workers 1"] {
        desk.call(command).ends_with(0, "");
    }
}

#[test]
fn a_sweep_names_what_is_unmet_and_it_does_not_fail_a_search_for_saturation() {
    let desk = expecting_500_messages();
    let sweep = "sweep design.toml --vary traffic.0.messages=60,70 --workers 2 --out sweep --json";
    let lines = desk.call(sweep).ends_with(4, "In 1 of the 2 runs").stdout;
    let table: serde_json::Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    let cells = [0, 1].map(|row| ["status", "unmet"].map(|name| table["rows"][row][name].as_str().unwrap()));
    assert_eq!(cells, [["done", "messages.delivered"], ["done", ""]]);
    desk.call("saturate design.toml --messages 16 --workers 2 --out search").ends_with(0, "");
}

#[test]
fn a_what_if_of_other_expectations_and_costs_starts_from_a_checkpoint() {
    let desk = expecting_500_messages();
    desk.run("--out first --sequential --keep-checkpoints --checkpoint-at 20us --until 20us");
    let second = desk
        .run("--out second --from first --sequential --set expect.0.at_least=480 --set cost.router.price=5");
    assert_eq!(second.times("branched"), [20]);
    assert_eq!(desk.json("second/result.json")["network"]["inventory"]["price"], 20.0);
}

#[test]
fn hosts_publish_the_verdict_on_deadlock_that_their_launcher_found() {
    let desk = Desk::new();
    for (channels, is_free) in [(1, false), (2, true)] {
        let ring = format!(
            "--set topology.kind=torus --set topology.dimensions=[6] --set router.virtual_channels={channels}"
        );
        desk.run(&format!("{ring} --hosts 2 --workers 2 --out {channels}"));
        assert_eq!(desk.json(&format!("{channels}/result.json"))["network"]["deadlock_free"], is_free);
    }
}

#[test]
fn a_verdict_gives_its_value_in_the_unit_of_its_bound() {
    let desk = expecting_500_messages();
    let bound = "--set expect.0.figure=completion_time_ps --set expect.0.at_least=900ms";
    let call = desk.call(&format!("run design.toml --out a --sequential {bound}"));
    call.ends_with(4, "ms, and must be at least 900ms");
    assert!(desk.read("a/summary.txt").contains("ms, and must be at least 900ms"));
}

#[test]
fn a_verdict_is_never_rounded_onto_its_bound() {
    for (value, shown) in [(494_656_629, "494.7us"), (700_000_001, "700.000001us"), (700_000_000, "700us")] {
        let text = |value: &str| format!("time_ps is {value}, and must be at most 700us");
        let exact = text(&format!("{value}ps"));
        let verdict =
            serde_json::json!({ "figure": "time_ps", "value": value, "at_most": 7e8, "text": exact });
        assert_eq!(warpsim_network::describe_verdict(&verdict), text(shown));
    }
}

#[test]
fn a_sweep_prints_the_price_of_each_design() {
    let desk = Desk::new();
    let sweep = "sweep design.toml --vary cost.router.watts=1,2 --set cost.router.price=31111 --workers 2 --out sweep";
    let table = desk.call(sweep).ends_with(0, "").stdout;
    assert!(table.contains(" price") && table.matches(" 124444").count() == 2, "{table}");
}

/// Runs the design with a bound on a figure that any value meets.
#[track_caller]
fn assert_loose_bound_gives(status: i32, figure: &str, design: &str) {
    let expect = format!("--set expect=[{{figure='{figure}',at_least=0}}]");
    Desk::new()
        .call(&format!("run design.toml --sequential --out out {design} {expect}"))
        .ends_with(status, "");
}

#[test]
fn a_design_that_deadlocks_misses_its_expectations_unless_it_is_expected_to() {
    let ring = "--set topology.kind=torus --set topology.dimensions=[8] --set router.virtual_channels=1 \
        --set router.buffer=8320B --set traffic.0.load=0.9 --set traffic.0.messages=500 --set output.measure={}";
    for figure in ["message_latency_ps.p99", "accepted_load", "inventory.routers"] {
        assert_loose_bound_gives(4, figure, ring);
    }
    Desk::new()
        .run(&format!("--sequential --out out {ring} --set expect=[{{figure='deadlocked',equals=true}}]"));
}

#[test]
fn times_and_rates_that_leave_lost_messages_out_meet_no_bound() {
    let lossy = "--set transport.kind=none --set faults=[{kind='link-down',endpoint=7,at='5us'}] \
        --set traffic.1={kind='uniform',endpoints.count=2,size='1KiB',load=0.1,messages=9}";
    for figure in
        ["message_latency_ps.max", "completion_time_ps", "traffic.0.completion_time_ps", "accepted_load"]
    {
        assert_loose_bound_gives(4, figure, lossy);
    }
    for figure in ["messages.failed", "traffic.1.message_latency_ps.max", "inventory.bisection_bandwidth_bps"]
    {
        assert_loose_bound_gives(0, figure, lossy);
    }
    assert_loose_bound_gives(0, "accepted_load", &format!("{lossy} --set output.measure={{to='20us'}}"));
}

#[test]
fn a_run_that_stops_early_has_no_verdicts() {
    let desk = expecting_500_messages();
    desk.run("--sequential --out out --until 10us --set expect.0.at_least=1");
    assert_eq!(desk.json("out/partial.json")["network"].get("expectations"), None);
}

#[test]
fn a_bisection_that_may_cross_dark_or_slow_links_meets_no_bound() {
    for (status, design) in [
        (4, "--set circuits=[{connect=[[0,1],[0,2],[1,3]]},{at='1s',connect=[[0,1],[0,2],[2,3]]}]"),
        (4, "--set links.slow=[{routers=[0,1],factor=0.5}]"),
        (0, "--set links.slow=[{endpoint=1,factor=0.5}]"),
    ] {
        assert_loose_bound_gives(status, "inventory.bisection_bandwidth_bps", design);
    }
}

#[test]
fn the_help_lists_the_status_of_an_unmet_expectation() {
    let help = Desk::new().call("--help").stdout;
    assert!(Vec::from_iter(help.split_whitespace()).join(" ").contains("4 a result was published"), "{help}");
}

#[test]
fn expecting_no_deadlock_does_not_excuse_a_job_that_never_ends() {
    let stuck = "--set traffic=[{kind='allreduce',size='64KiB'}] --set faults=[{kind='link-down',endpoint=0,at='1us'}]";
    let run =
        format!("run design.toml --sequential {stuck} --set expect=[{{figure='deadlocked',equals=false}}]");
    Desk::new().call(&run).ends_with(4, "outcome is unfinished");
}
