//! Warnings go by what was measured, whatever kind of traffic caused it, and reference figures are those of an idle network.

use warpsim_model::{Random, Time};

use crate::study::{Outcome, Study, UNRELIABLE, assert_near, ethernet, mesh, switch};

const AT_ONCE: &str = "arrivals = 'together', messages = 1";

/// The round trip of its one link holds about 27 kB, and a buffer 16.
fn long_link(endpoints: u32) -> Study {
    mesh("[2]").with(&format!(
        "topology.endpoints_per_router = {endpoints}\nlinks.latency.local = '1us'\nrouter.buffer = '16KiB'"
    ))
}

#[test]
fn buffers_are_not_blamed_if_the_channels_in_use_cover_the_round_trip() {
    let study = long_link(16).with("router.virtual_channels = 8");
    let shift = study.traffic(&format!("kind = 'shift', by = 16, size = '128KiB', {AT_ONCE}"));
    assert!(!shift.run().warns_of("buffer_limited"));
    assert!(study.flow(0, 16, &format!("size = '1MiB', {AT_ONCE}")).run().warns_of("buffer_limited"));
}

#[test]
fn buffers_are_blamed_though_another_link_is_full_for_longer() {
    let flow = |from, to, size| {
        format!("{{ kind = 'incast', endpoints.list = [{from}], to = [{to}], size = '{size}', {AT_ONCE} }}")
    };
    let traffic = format!("traffic = [{}, {}]", flow(0, 3, "1MiB"), flow(1, 2, "4MiB"));
    assert!(long_link(3).with(&traffic).run().warns_of("buffer_limited"));
}

/// Four endpoints send to a fifth, whose link takes 400 ns for each round.
fn timed_incast(from_ns: u64, every_ns: u64) -> Outcome {
    let row = |nth: u64| format!("{},{},0,1200\n", (from_ns + nth / 4 * every_ns) * 1000, 1 + nth % 4);
    switch(5).traffic("kind = 'trace', file = 't.csv'").file(&String::from_iter((0..2000).map(row))).run()
}

#[test]
fn a_timed_list_that_overloads_a_link_has_a_warning() {
    for (every_ns, is_overloaded) in [(200, true), (360, true), (400, false), (800, false), (0, false)] {
        assert_eq!(timed_incast(0, every_ns).warns_of_growth(), is_overloaded, "{every_ns}");
    }
}

#[test]
fn traffic_that_begins_late_is_measured_from_then() {
    let stream = |start| switch(2).flow(0, 1, &format!("size = '1MiB', start = '{start}', {AT_ONCE}")).run();
    for [early, late] in [[timed_incast(0, 800), timed_incast(2_000_000, 800)], ["0ms", "2ms"].map(stream)] {
        assert_eq!(late.count("measuring_window_ps/from"), 2_000_000_000);
        assert_eq!(late.real("accepted_load"), early.real("accepted_load"));
        assert_eq!(late.json["warnings"], early.json["warnings"]);
    }
}

/// The most popular endpoint gets 3.6% of the messages, which fills its port at a load of 0.4.
fn warns_of_a_hot_scale_up_port(load: f64, messages: u32) -> bool {
    let server = switch(72)
        .with("servers = { endpoints = 72, scale_up = { bandwidth = '100Gbps', latency = '500ns' } }");
    let run = server
        .traffic(&format!(
            "kind = 'zipf', exponent = 0.3, size = '1200B', load = {load}, messages = {messages}"
        ))
        .run();
    run.warns_of_growth()
}

#[test]
fn a_stream_that_overloads_one_scale_up_port_has_a_warning() {
    assert!(warns_of_a_hot_scale_up_port(0.46, 8000) && !warns_of_a_hot_scale_up_port(0.3, 8000));
}

#[test]
fn a_short_stream_that_overloads_one_scale_up_port_has_a_warning() {
    assert!(warns_of_a_hot_scale_up_port(0.46, 2000), "an overload of 15% has no warning");
}

#[test]
fn a_service_that_is_offered_more_than_it_can_serve_is_saturated() {
    // A prompt takes about 2 × 256 × 4 × 12 × 4096² operations, so it serves about 1,200 a second.
    for (rate, is_overloaded) in [(3000, true), (400, false)] {
        let service = format!(
            "kind = 'inference', layers = 4, hidden = 4096, requests = 300, rate = {rate}, prompt = 256, output = 2"
        );
        let run = switch(2).with("host.flops = 2.5e14").traffic(&service).run();
        assert_eq!(run.warns_of("saturated"), is_overloaded, "{rate}");
    }
}

/// The latency of a lone message from the first endpoint to the second, and its `idle_latency_ps`.
fn lone_latencies(study: &Study, size: &str) -> [u64; 2] {
    let run =
        study.with("output.records = ['messages']").flow(0, 1, &format!("size = '{size}', {AT_ONCE}")).run();
    run.rows("messages", ["latency_ps", "idle_latency_ps"])[0]
}

#[test]
fn a_lone_message_whose_connections_take_several_planes_has_no_slowdown() {
    for (planes, connections) in [(4, 4), (4, 2), (2, 3), (2, 8)] {
        let keys = format!(
            "topology.planes = {planes}\ntransport = {{ kind = 'roce', connections = {connections} }}"
        );
        let [latency, idle] = lone_latencies(&ethernet(&mesh("[2]")).with(&keys), "1MiB");
        assert_near(latency as f64 / idle as f64, 1.0, 0.01);
    }
}

#[test]
fn a_lone_message_whose_parts_differ_in_length_has_no_slowdown() {
    let keys = "topology.planes = 3\ntransport = { kind = 'roce', connections = 4 }";
    let [latency, idle] = lone_latencies(&ethernet(&mesh("[2]")).with(keys), "12kB");
    assert_near(latency as f64 / idle as f64, 1.0, 0.01);
}

#[test]
fn a_lone_message_has_no_slowdown_whichever_plane_its_short_packet_takes() {
    let study =
        ethernet(&switch(2)).with("topology.planes = 3\ntransport = { kind = 'roce', connections = 4 }");
    for seed in 0..8 {
        let [latency, idle] = lone_latencies(&study.with(&format!("seed = {seed}")), "10801B");
        assert_near(latency as f64 / idle as f64, 1.0, 0.01);
    }
}

#[test]
fn a_queue_of_over_four_gibibytes_has_its_true_peak() {
    let deep = switch(8).with(UNRELIABLE).with("router.buffer = '1GiB'\ntransport.mtu = '1MiB'");
    // Seven links bring a gibibyte each while one takes a gibibyte away.
    let run = deep.traffic(&format!("kind = 'incast', to = [0], size = '1GiB', {AT_ONCE}")).run();
    let peak = run.rows("links", ["peak_queue_bytes"]).into_iter().flatten().max();
    assert!(peak > Some(5 << 30), "the peak is cut to fit: {peak:?}");
}

/// Each row has its nanosecond, its source, its destination and its bytes.
fn is_list_unsteady(rows: impl Iterator<Item = [u64; 4]>) -> bool {
    is_list_unsteady_with("", rows)
}

fn is_list_unsteady_with(keys: &str, rows: impl Iterator<Item = [u64; 4]>) -> bool {
    let text = String::from_iter(
        rows.map(|[time, from, to, bytes]| format!("{},{from},{to},{bytes}\n", time * 1000)),
    );
    switch(33).with(keys).traffic("kind = 'trace', file = 't.csv'").file(&text).run().warns_of_growth()
}

#[test]
fn messages_that_grow_in_size_are_no_overload() {
    assert!(!is_list_unsteady((0..104).map(|nth| [
        nth / 8 * 200_000,
        nth % 8,
        8 + nth % 8,
        256 << (nth / 8)
    ])));
}

#[test]
fn a_lasting_incast_is_no_burst_however_many_send() {
    assert!(is_list_unsteady((0..32 * 500).map(|nth| [nth / 32 * 100, 1 + nth % 32, 0, 1200])));
}

#[test]
fn one_late_message_does_not_hide_a_lists_overload() {
    let rows = (0..2000).map(|nth| [nth / 4 * 200, 1 + nth % 4, 0, 1200]);
    assert!(is_list_unsteady(rows.chain([[1_000_000_000, 1, 2, 64]])), "the overload has no warning");
}

#[test]
fn one_busy_period_at_the_end_of_a_short_list_is_no_overload() {
    // The link is half idle, until the last 30 of 100 messages come at twice its rate.
    assert!(!is_list_unsteady((0..100).map(|nth: u64| [nth * 50 + nth.min(70) * 150, 1 + nth % 4, 0, 1200])));
}

#[test]
fn neither_a_warm_up_nor_an_unused_slow_link_hides_a_lists_overload() {
    for keys in ["output.measure.from = '40us'", "links.slow = [{ endpoint = 7, factor = 0.001 }]"] {
        assert!(
            is_list_unsteady_with(keys, (0..2000).map(|nth| [nth / 4 * 200, 1 + nth % 4, 0, 1200])),
            "{keys}"
        );
    }
}

#[test]
fn the_queue_behind_one_late_large_message_is_no_overload() {
    let size = |nth| if nth == 220 { 1_200_000 } else { 1200 };
    assert!(!is_list_unsteady((0..300).map(|nth| [nth * 1000, 1, 0, size(nth)])));
}

#[test]
fn an_overload_that_has_drained_before_the_window_has_no_warning() {
    let warm_up = (0..2000).map(|nth| [nth / 4 * 200, 1 + nth % 4, 0, 1200]);
    let measured = (0..100).map(|nth| [1_000_000 + nth * 1000, 1, 0, 1200]);
    assert!(!is_list_unsteady_with("output.measure.from = '1ms'", warm_up.chain(measured)));
}

/// Of twenty lists in which one message in a hundred is a thousand times as large as the rest: those that have a warning.
fn unequal_lists_with_a_warning(load: f64) -> usize {
    let has_warning = |&seed: &u64| {
        let (mut random, mut time) = (Random::new(seed, 0), 0);
        let rows = Vec::from_iter((0..2000).map(|_| {
            time += random.exponential(Time(1000)).0;
            (time, if random.chance(0.01) { 1_200_000 } else { 1200 })
        }));
        let stretch = rows.iter().map(|(_, bytes)| bytes / 12).sum::<u64>() as f64 / load / time as f64;
        is_list_unsteady(rows.into_iter().map(|(time, bytes)| [(time as f64 * stretch) as u64, 1, 0, bytes]))
    };
    (0..20).filter(has_warning).count()
}

/// The large messages can all come early, and the queue then drains while the list lasts.
#[test]
fn most_overloads_by_very_unequal_messages_have_a_warning() {
    let [carried, overloaded] = [0.6, 1.3].map(unequal_lists_with_a_warning);
    assert!(
        carried <= 1 && overloaded >= 14,
        "{carried} loads that are carried have one, and {overloaded} overloads"
    );
}

#[test]
fn a_list_has_a_warning_though_few_of_its_messages_overload_a_link() {
    let row = |nth: u64| {
        if nth.is_multiple_of(40) {
            [nth * 20, 1, 0, 12_000]
        } else {
            [nth * 20, 2 + nth % 15, 17 + nth % 15, 1200]
        }
    };
    assert!(is_list_unsteady((0..8000).map(row)));
}

#[test]
fn a_list_whose_later_part_is_heavier_but_is_carried_has_no_warning() {
    for (senders, bytes) in [(8, 1200), (1, 10_800)] {
        let round = move |nth: u64| {
            let (senders, bytes) = if nth < 200 { (1, 1200) } else { (senders, bytes) };
            (0..3 * senders).map(move |sender| [nth * 1000, 3 + sender, sender % 3, bytes])
        };
        assert!(!is_list_unsteady((0..300).flat_map(round)), "{senders} senders");
    }
}

#[test]
fn an_idle_list_whose_later_messages_go_further_has_no_warning() {
    let rows =
        String::from_iter((0..500).map(|nth| format!("{},0,{},64\n", nth * 100_000, 1 + nth / 250 * 18)));
    assert!(!mesh("[20]").traffic("kind = 'trace', file = 't.csv'").file(&rows).run().warns_of_growth());
}

#[test]
fn a_job_that_follows_another_is_no_backlog_of_the_stream_beside_it() {
    let study = Study::new("topology = { kind = 'fat-tree', radix = 4, tiers = 3 }").with(
        "router.buffer = '1MiB'
        routing.kind = 'adaptive'
        links.latency.global = '100ns'
        transport = { mtu = '4KiB', window = '1MiB' }
        output.measure = { from = '200us', to = '400us' }
        traffic = [
            { kind = 'uniform', size = '256B', load = 0.02, duration = '400us' },
            { name = 'a', kind = 'collective', operation = 'barrier', iterations = 2, compute = '100us' },
            { after = 'a', kind = 'allreduce', algorithm = 'ring', size = '2MiB', iterations = 2 },
        ]",
    );
    let warnings = study.run().json["warnings"].to_string();
    assert!(!warnings.contains("Queues"), "{warnings}");
}

#[test]
fn tiny_entries_elsewhere_do_not_hide_an_overloaded_scale_up_port() {
    let tiny = "kind = 'uniform', endpoints = { first = 32, count = 2 }, size = '8B', arrivals = 'together', messages = 1";
    let study = switch(64).with(&format!(
        "servers = {{ endpoints = 32, scale_up = {{ bandwidth = '200Gbps', latency = '100ns' }} }}
        output.measure = 'steady'
        traffic = [
            {{ kind = 'zipf', endpoints.count = 32, exponent = 1.0, size = '64KiB', load = 0.5, duration = '900us' }},
            {{ {tiny}, start = '300us' }},
            {{ {tiny}, start = '600us' }},
        ]"
    ));
    assert_ne!(study.with("seed = 80").run().json["warnings"].to_string(), "[]");
}
