//! Durations, messages that start together, the steady window and response times.

use crate::study::*;

const RECORDED: &str = "output.records = ['messages']";

fn window(outcome: &Outcome) -> [u64; 2] {
    ["from", "to"].map(|edge| outcome.count(&format!("measuring_window_ps/{edge}")))
}

#[test]
fn a_stream_with_a_duration_creates_messages_for_just_that_long_at_any_load() {
    for load in [0.1, 0.9] {
        let entry =
            format!("kind = 'uniform', size = '1200B', start = '30us', duration = '200us', load = {load}");
        let created = switch(32).traffic(&entry).with(RECORDED).check().rows("messages", ["created_ps"]);
        assert!((30_000_000..31_000_000).contains(&created[0][0]));
        assert!((229_000_000..230_000_000).contains(&created[created.len() - 1][0]));
        assert_near(created.len() as f64, 32.0 * 2000.0 * load, 0.04);
    }
}

#[test]
fn a_duration_takes_the_place_of_a_count_of_messages() {
    let entry = "kind = 'uniform', size = '1200B', duration = '20us', load = 0.5";
    assert_eq!(switch(4).traffic(&format!("{entry}, messages = 1")).run(), switch(4).traffic(entry).run());
    let neither = switch(4).traffic("kind = 'uniform', size = '1200B', load = 0.5").build().err().unwrap();
    assert!(neither.key == "traffic.0.messages" && neither.fix.contains("duration"), "{neither}");
}

#[test]
fn messages_that_start_together_are_all_created_at_the_start() {
    let entry = "kind = 'permutation', size = '12000B', messages = 30, start = '5us', arrivals = 'together'";
    let outcome = switch(8).with(UNRELIABLE).traffic(entry).with(RECORDED).check();
    assert_eq!(outcome.rows("messages", ["created_ps"]), [[5_000_000]; 8 * 30]);
    assert_eq!(outcome.count("completion_time_ps"), 5_000_000 + 300 * PACKET_PS + 50_000);
    assert_eq!(outcome.json["warnings"], serde_json::json!([]));
}

#[test]
fn a_steady_window_gives_the_figures_of_the_times_that_it_reports() {
    let study = Study::new(DRAGONFLY).uniform(400, 0.3);
    let found = study.with(STEADY).run();
    let [from, to] = window(&found);
    assert!(0 < from && from < to && to < found.count("completion_time_ps"));
    let given = study.with(&format!("output.measure = {{ from = '{from}ps', to = '{to}ps' }}")).run();
    assert_eq!(found.json, given.json);
    assert_eq!(found.rows("links", ["utilisation"]), given.rows("links", ["utilisation"]));
}

#[test]
fn a_steady_window_is_where_all_major_streams_run() {
    let stream = |start: u32, duration: u32| {
        format!(
            "{{ kind = 'uniform', size = '1200B', load = 0.1, start = '{start}us', duration = '{duration}us' }}"
        )
    };
    let streams = [stream(0, 300), stream(100, 400), stream(120, 5)].join(", ");
    let outcome = switch(4).with(STEADY).with(&format!("traffic = [{streams}]")).run();
    assert_eq!(window(&outcome), [200_000_000, 300_000_000]);
}

#[test]
fn a_job_has_no_steady_state_and_is_measured_whole() {
    let job = switch(8).traffic("kind = 'allreduce', size = '1MiB'");
    assert_eq!(job.with(STEADY).run().json, job.run().json);
}

#[test]
fn a_response_time_includes_the_wait_for_the_server() {
    let rpcs = |clients: u32| {
        switch(9).with(UNRELIABLE).traffic(&format!(
            "kind = 'rpc', endpoints = {{ first = 1, count = {clients} }}, servers = {{ count = 1 }}, exponent = 0, \
             requests = 50, request_size = '1200B', response_size = '1200B', service_time = '10us', think_time = '1us'"
        ))
    };
    let alone = rpcs(1).check();
    for field in ["min", "mean", "max"] {
        assert_eq!(
            alone.count(&format!("traffic/0/response_time_ps/{field}")),
            10_000_000 + 2 * (PACKET_PS + 50_000)
        );
    }
    let crowded = rpcs(8).run();
    assert_near(crowded.real("traffic/0/response_time_ps/p50"), 79e6, 0.01);
    assert!(
        crowded.text.contains("response time") && !crowded.text.contains("message latency"),
        "{}",
        crowded.text
    );
    let unmeasured = rpcs(1).with("output.measure = { from = '1s' }").run().json;
    assert_eq!(unmeasured.pointer("/traffic/0/response_time_ps/max"), Some(&serde_json::Value::Null));
    assert!(switch(2).uniform(1, 0.1).run().json["traffic"][0].get("response_time_ps").is_none());
}

#[test]
fn the_steady_window_does_not_depend_on_which_endpoints_are_slow() {
    let study = mesh("[4, 4]").with("topology.kind = 'hyperx'").with(STEADY).uniform(1000, 0.1);
    let [first, other] = [0, 5]
        .map(|router| study.with(&format!("links.slow = [{{ router = {router}, factor = 0.25 }}]")).run());
    assert_eq!(window(&first), window(&other));
    assert_near(first.real("accepted_load"), 0.1, 0.05);
}

#[test]
fn an_endpoints_mean_latency_survives_a_long_backlog() {
    let study = switch(2).with(UNRELIABLE).with("links.bandwidth = '1Mbps'\noutput.sample_every = '1000s'");
    let study = study.with("transport.mtu = '1MiB'\nrouter.buffer = '4MiB'");
    let outcome = study.flow(0, 1, "messages = 4000, arrivals = 'together', size = '1MiB'").run();
    let [_, mean] = outcome.rows("endpoints", ["endpoint", "mean_message_latency_ps"])[1];
    assert_near(mean as f64, outcome.real("message_latency_ps/mean"), 1e-9);
}

#[test]
fn a_packet_counts_towards_the_load_while_it_arrives() {
    // One of two endpoints receives without a break, from 50 ns to 1,050 ns.
    let study = switch(2).with(UNRELIABLE).flow(0, 1, "messages = 10, arrivals = 'together', size = '1200B'");
    for every in [7_000, 30_000, 100_000, 130_000] {
        let outcome = study.with(&format!("output.sample_every = '{every}ps'")).run();
        for [start, load] in outcome.rows("time_series", ["time_ps", "accepted_load"]) {
            let busy = (start + every).min(1_050_000).saturating_sub(start.max(50_000));
            assert!(
                (f64::from_bits(load) - busy as f64 / every as f64 / 2.0).abs() < 1e-12,
                "at {start} of {every}"
            );
        }
    }
    for (from, to) in [(140, 160), (160, 180), (160, 440)] {
        let outcome = study.with(&format!("output.measure = {{ from = '{from}ns', to = '{to}ns' }}")).run();
        assert_near(outcome.real("accepted_load"), 0.5, 1e-12);
    }
}

#[test]
fn long_streams_alone_are_measured_in_their_steady_state_by_default() {
    let stream = "kind = 'uniform', size = '1200B', load = 0.4";
    let study = Study::new(DRAGONFLY).traffic(&format!("{stream}, messages = 400"));
    assert_near(study.run().real("accepted_load"), 0.4, 0.02);
    assert_eq!(study.run().json, study.with(STEADY).run().json);
    for entries in [
        format!("{{ {stream}, messages = 20 }}"),
        format!("{{ {stream}, messages = 400 }}, {{ kind = 'allreduce', size = '1kB' }}"),
        format!("{{ {stream}, messages = 4000 }}, {{ {stream}, messages = 200 }}"),
    ] {
        let study = study.with(&format!("traffic = [{entries}]"));
        assert_eq!(study.run().json, study.with(WHOLE_RUN).run().json);
    }
}

/// A stream of 1 ms on a torus, in which one link is down for 100 µs, and lost packets wait for 4 ms.
fn with_an_outage(at_us: u64) -> Study {
    let study = mesh("[4, 4]").with("topology.kind = 'torus'\nhello = { every = '10us', dead_after = 3 }");
    let fault =
        format!("kind = 'link-down', routers = [0, 1], at = '{at_us}us', repair_at = '{}us'", at_us + 100);
    let stream = "kind = 'uniform', size = '1200B', load = 0.2, duration = '1ms'";
    study.with("transport.retransmit_after = '4ms'").traffic(stream).fault(&fault)
}

#[test]
fn the_default_window_leaves_out_no_fault_and_no_repair() {
    for at_us in [0, 100, 500, 700] {
        let outcome = with_an_outage(at_us).run();
        let [from, to] = window(&outcome);
        assert!(from <= at_us * 1_000_000 && to == 1_000_000_000, "{from} to {to}, for {at_us}");
        assert!(outcome.count("message_latency_ps/max") > 4_000_000_000, "{at_us}");
    }
    assert_eq!(window(&with_an_outage(2000).run()), [500_000_000, 1_000_000_000]);
    assert_eq!(window(&with_an_outage(100).with(STEADY).run()), [500_000_000, 1_000_000_000]);
}

#[test]
fn nor_a_fault_among_a_streams_last_messages() {
    let stream = mesh("[2]").uniform(400, 0.2);
    let [_, to] = window(&stream.run());
    let fault =
        format!("kind = 'link-down', routers = [0, 1], at = '{}ps', repair_at = '1ms'", to + 1_000_000);
    let outcome = stream.fault(&fault).run();
    assert!(window(&outcome)[1] > 1_000_000_000 && outcome.count("message_latency_ps/max") > 500_000_000);
    assert!(outcome.json["warnings"].to_string().contains("to take in every fault"));
}

#[test]
fn buffers_are_averaged_over_the_window_that_the_result_names() {
    let burst = switch(8).with("output.records = ['buffers']");
    let burst =
        burst.traffic("kind = 'incast', to = [0], arrivals = 'together', messages = 1, size = '12kB'");
    for study in [ethernet(&burst), burst] {
        let found = study.run();
        let given = study.with(&format!("output.measure.to = '{}ps'", window(&found)[1])).run();
        let fullest = |run: &Outcome| f64::from_bits(run.rows("buffers", ["mean_bytes"]).last().unwrap()[0]);
        assert!(fullest(&given) > 1000.0);
        assert_near(fullest(&found) / fullest(&given), 1.0, 0.001);
    }
}

#[test]
fn the_endpoints_latencies_are_those_of_the_window_too() {
    let outcome = with_an_outage(100).with(STEADY).run();
    let slowest = outcome.rows("endpoints", ["max_message_latency_ps"]).last().unwrap()[0];
    assert!(slowest == outcome.count("message_latency_ps/max") && slowest < 1_000_000_000, "{slowest}");
}

#[test]
fn a_window_that_is_widened_for_a_fault_opens_before_it_and_measures_what_is_created_inside() {
    let outcome = with_an_outage(100).with("output.records = ['messages']").run();
    let [from, to] = window(&outcome);
    let rows = outcome.rows("messages", ["created_ps", "delivered_ps"]);
    let mut under_way =
        rows.iter().filter(|&&[created, delivered]| (created..delivered).contains(&100_000_000));
    assert!(under_way.clone().count() > 0 && under_way.all(|[created, _]| from <= *created));
    assert!(from > 50_000_000, "it opens at {from}");
    let measured = Vec::from_iter(rows.iter().filter(|[created, _]| (from..to).contains(created)));
    let sum: u64 = measured.iter().map(|[created, delivered]| delivered - created).sum();
    assert_near(outcome.real("message_latency_ps/mean"), sum as f64 / measured.len() as f64, 1e-6);
}
