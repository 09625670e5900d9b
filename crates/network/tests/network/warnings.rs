//! Warnings are given when a result would mislead, and not otherwise.

use warpsim_model::FromScenario;

use crate::study::*;

const NONE: [&str; 0] = [];

fn codes(study: &Study) -> Vec<String> {
    let warnings = study.run().json["warnings"].take();
    warnings.as_array().unwrap().iter().map(|warning| warning["code"].as_str().unwrap().to_owned()).collect()
}

fn first_text(study: &Study) -> String {
    study.run().json["warnings"][0]["text"].as_str().unwrap().to_owned()
}

fn measured(study: &Study, from: &str, to: &str) -> Study {
    study.with(&format!("output.measure = {{ from = '{from}', to = '{to}' }}"))
}

/// An idle round trip from the first endpoint to the last takes 1,384 ns, in which a link sends 17 KB.
fn long_path() -> Study {
    mesh("[2]").with("topology.endpoints_per_router = 8\nlinks.latency.local = '560ns'")
}

/// Each of the `senders` sends a megabyte to the last endpoint.
fn transfers(senders: u32) -> Study {
    let lines: String = (0..senders).map(|sender| format!("0,{sender},15,1000000\n")).collect();
    long_path().traffic("kind = 'trace', file = 'a.csv'").file(&lines)
}

#[test]
fn a_steady_run_of_any_design_has_no_warnings() {
    for design in every_design() {
        assert_eq!(codes(&measured(&design.uniform(60, 0.1), "10us", "45us")), NONE, "{design}");
    }
}

#[test]
fn a_heavy_load_that_the_network_carries_is_not_saturation() {
    for seed in 0..4 {
        let study = switch(8).uniform(3000, 0.85).with(&format!("seed = {seed}"));
        assert_eq!(codes(&measured(&study, "30us", "300us")), NONE, "{study}");
    }
}

#[test]
fn a_job_is_measured_whole_without_a_warning() {
    assert_eq!(codes(&switch(8)), NONE);
    assert_eq!(
        codes(&switch(8).traffic("kind = 'allreduce', size = '1MiB', algorithm = 'halving-doubling'")),
        NONE
    );
}

#[test]
fn an_overload_is_saturation_with_either_transport() {
    let ring = mesh("[16]").with("topology.kind = 'torus'").uniform(1500, 0.6);
    for study in [ring.with(UNRELIABLE), ring] {
        assert_eq!(codes(&measured(&study, "50us", "200us")), ["saturated"], "{study}");
    }
}

#[test]
fn queues_that_fill_at_the_start_of_a_short_run_are_not_saturation() {
    for messages in [1, 3, 10, 20, 50] {
        assert_eq!(codes(&switch(1000).uniform(messages, 0.6)), ["not_steady"], "{messages}");
    }
}

#[test]
fn a_window_that_includes_warm_up_or_drain_is_not_steady() {
    let study = Study::new(DRAGONFLY).with(WHOLE_RUN).uniform(400, 0.4);
    assert!(first_text(&study).contains("both the warm-up and the drain"));
    assert!(first_text(&measured(&study, "0us", "50us")).contains("includes the warm-up"));
    assert!(first_text(&measured(&study, "20us", "105us")).contains("includes the drain"));
    assert!(first_text(&measured(&study, "1ms", "2ms")).contains("No delivered message"));
    assert!(first_text(&measured(&transfers(1), "0us", "1ms")).contains("outlasts the traffic"));
}

#[test]
fn the_window_that_a_warning_proposes_is_steady() {
    let study = Study::new(DRAGONFLY).with(WHOLE_RUN).uniform(400, 0.4);
    let better = study.with(first_text(&study).split('`').nth(1).unwrap());
    for load in [0.05, 0.2, 0.4] {
        let study = better.uniform(400, load);
        assert_eq!(codes(&study), NONE, "{load}");
        assert_near(study.run().real("accepted_load"), load, 0.02);
    }
}

#[test]
fn a_few_messages_after_random_gaps_are_told_to_start_together() {
    let study = switch(8).traffic("kind = 'permutation', messages = 1, size = '1MiB', load = 1.0");
    assert!(first_text(&study).contains("`traffic.0.arrivals = \"together\"`"), "{}", first_text(&study));
}

#[test]
fn a_single_overloaded_link_is_named_although_nearly_all_is_carried() {
    // Of 200 endpoints, the most popular is offered 1.16 of its link at a load of 0.22.
    let zipf = |load: f64| {
        let entry =
            format!("kind = 'zipf', exponent = 0.4, size = '1200B', duration = '300us', load = {load}");
        switch(200).with(UNRELIABLE).with(STEADY).with("router.buffer = '1MiB'").traffic(&entry)
    };
    let outcome = zipf(0.22).run();
    let [_, hottest] = *outcome.rows("endpoints", ["bytes_received", "endpoint"]).last().unwrap();
    assert_near(outcome.real("accepted_load"), 0.22, 0.01);
    assert_eq!(codes(&zipf(0.22)), ["saturated"]);
    assert!(first_text(&zipf(0.22)).contains(&format!("from router 0 to endpoint {hottest} ")));
    assert_eq!(codes(&zipf(0.17)), NONE);
}

#[test]
fn a_server_that_its_clients_keep_busy_is_not_saturation() {
    let stream = "{ kind = 'uniform', size = '1200B', duration = '100us', load = 0.4 }";
    let rpcs = "{ kind = 'rpc', servers = { count = 1 }, exponent = 0, requests = 4, request_size = '64B', response_size = '4800B' }";
    let study = switch(200).with(&format!("traffic = [{stream}, {rpcs}]"));
    assert_eq!(codes(&measured(&study, "10us", "90us")), NONE);
}

#[test]
fn queues_that_settle_slowly_under_a_heavy_load_are_not_saturation() {
    let study = switch(200).with(UNRELIABLE).uniform(400, 0.97);
    assert_eq!(codes(&measured(&study, "10us", "30us")), ["not_steady"]);
}

#[test]
fn latency_that_a_fault_raises_is_not_warm_up() {
    let study = mesh("[4, 4]")
        .with("hello = { every = '100us', dead_after = 3 }\ntransport.retransmit_after = '40us'");
    let failing = study
        .uniform(300, 0.1)
        .fault("kind = 'link-down', routers = [5, 6], at = '80us', repair_at = '220us'");
    assert_eq!(codes(&measured(&failing.with("transport.window = '1MiB'"), "20us", "220us")), NONE);
}

#[test]
fn a_fault_that_is_due_after_the_traffic_is_named() {
    let fault = |at: &str| transfers(1).fault(&format!("kind = 'link-down', routers = [0, 1], at = '{at}'"));
    // At the first of these times, a retransmission timer still keeps the run going.
    for at in ["500us", "50ms"] {
        assert_eq!(codes(&fault(at)), ["fault_after_end"]);
        assert!(first_text(&fault(at)).contains("`faults.0.at`"));
    }
    assert_eq!(codes(&fault("20us").with(UNRELIABLE)), NONE);
}

#[test]
fn buffers_below_the_round_trip_are_named_with_the_size_that_suffices() {
    let starved = transfers(1).with("router.buffer = '8KiB'");
    assert_eq!(codes(&starved), ["buffer_limited"]);
    assert!(
        first_text(&starved).contains("from router 0 to router 1")
            && first_text(&starved).contains("16.25KB or more")
    );
    let (enough, ample) = (starved.with("router.buffer = '16250B'"), starved.with("router.buffer = '1MiB'"));
    assert_eq!(codes(&enough), NONE);
    assert_eq!(enough.run().count("completion_time_ps"), ample.run().count("completion_time_ps"));
}

#[test]
fn a_long_cable_to_an_endpoint_needs_buffers_too() {
    let study = switch(2).with("links.latency.endpoint = '1us'\nrouter.buffer = '8KiB'");
    assert_eq!(
        codes(&study.flow(0, 1, "messages = 1, size = '1MB', arrivals = 'together'")),
        ["buffer_limited"]
    );
}

#[test]
fn saturation_for_want_of_buffers_is_not_blamed_on_the_load() {
    let stream = long_path().with(STEADY).with("router.buffer = '8KiB'").flow(
        0,
        15,
        "messages = 2000, size = '1200B', load = 0.8",
    );
    assert_eq!(codes(&stream), ["buffer_limited", "saturated"]);
    assert!(!stream.run().json["warnings"].to_string().contains("traffic.0.load"));
}

#[test]
fn small_buffers_are_not_blamed_where_something_else_is_slower() {
    let lines: String = (7..15).map(|sender| format!("0,{sender},15,1000000\n")).collect();
    assert_eq!(codes(&transfers(1).file(&lines).with("router.buffer = '8KiB'")), NONE);
    let light = long_path().with(STEADY).with("router.buffer = '8KiB'").uniform(300, 0.02);
    assert_eq!(codes(&light), NONE);
}

#[test]
fn a_window_that_holds_back_the_few_who_pace_a_ring_is_named() {
    let ring = long_path()
        .with("topology.endpoints_per_router = 32")
        .traffic("kind = 'allreduce', algorithm = 'ring', size = '4MB'");
    let throttled = ring.with("transport.window = '12000B'");
    assert_eq!(codes(&throttled), ["window_limited"]);
    assert!(
        first_text(&throttled).contains("A few senders") && first_text(&throttled).contains("32KiB or more")
    );
    assert_eq!(codes(&ring.with("transport.window = '32KiB'")), NONE);
}

#[test]
fn a_burst_amid_steady_traffic_does_not_make_the_window_unsteady() {
    let steady = "{ kind = 'uniform', size = '1200B', messages = 500, load = 0.3 }";
    let burst = "{ kind = 'incast', to = [0], start = '50us', size = '4KiB', messages = 2, load = 1 }";
    let study = switch(8).with(&format!("traffic = [{steady}, {burst}]"));
    assert_eq!(codes(&measured(&study, "20us", "120us")), NONE);
}

#[test]
fn a_transport_window_below_the_round_trip_is_named_with_the_size_that_suffices() {
    let throttled = transfers(1).with("transport.window = '12000B'");
    assert_eq!(codes(&throttled), ["window_limited"]);
    assert!(first_text(&throttled).contains("to 32KiB or more"));
    assert_eq!(codes(&transfers(1).with("transport.window = '32KiB'")), NONE);
}

#[test]
fn windows_that_are_full_because_the_network_is_are_not_blamed() {
    for window in ["12000B", "64KiB"] {
        assert_eq!(codes(&transfers(8).with(&format!("transport.window = '{window}'"))), NONE, "{window}");
    }
}

#[test]
fn a_timer_that_congestion_sets_off_is_named_but_one_that_losses_do_is_not() {
    let impatient = "transport.retransmit_after = '10us'";
    assert_eq!(codes(&transfers(8).with(impatient)), ["spurious_retransmissions"]);
    assert_eq!(
        codes(&transfers(1).with(impatient).with("links.loss = 0.01\ntransport.window = '1MiB'")),
        NONE
    );
}

#[test]
fn where_nothing_is_lost_a_single_packet_that_is_sent_twice_is_named() {
    // Only the one message to the far end outlasts the timer.
    let study = mesh("[9]").with("topology.endpoints_per_router = 2\ntransport.retransmit_after = '1us'");
    let entry = |to, size| {
        format!(
            "{{ kind = 'incast', endpoints.count = 1, to = [{to}], arrivals = 'together', messages = 1, size = '{size}' }}"
        )
    };
    let outcome = study.with(&format!("traffic = [{}, {}]", entry(17, "1B"), entry(1, "1MB"))).run();
    assert!(outcome.count("packets/retransmitted") == 1 && outcome.warns_of("spurious_retransmissions"));
}

#[test]
fn more_messages_on_long_links_by_chance_are_no_saturation() {
    let study = Study::whole(
        "seed = 3304095
        topology = { kind = 'dragonfly', groups = 3, routers_per_group = 1, endpoints_per_router = 2, global_links_per_router = 3 }
        links.latency = { endpoint = '346521ns', global = '103956ns' }
        links.bandwidth = { endpoint = '100Gbps', global = '400Gbps' }
        router = { delay = '30ns', buffer = '16MiB' }
        routing.kind = 'valiant'
        transport = { kind = 'none', mtu = '1024B' }",
    );
    let stream = "kind = 'uniform', messages = 20, size = '2256B', load = 0.00104167";
    assert!(!study.with(STEADY).traffic(stream).run().warns_of("saturated"));
}

#[test]
fn unwired_global_ports_are_known_without_running() {
    let warnings = |groups: u32| {
        let sizes =
            format!("topology = {{ groups = {groups}, routers_per_group = 8, global_links_per_router = 4 }}");
        Study::new(DRAGONFLY).with(&sizes).build().unwrap().warnings()
    };
    let [warning] = &warnings(18)[..] else { panic!() };
    assert_eq!(warning.code, "unused_ports");
    assert!(
        warning.text.starts_with("15 of each group's 32") && warning.text.contains("17 or 33"),
        "{warning:?}"
    );
    assert_eq!([1, 2, 17, 29, 30, 33].map(|groups| warnings(groups).len()), [0, 0, 0, 1, 0, 0]);
}

#[test]
fn a_fat_tree_has_unused_ports_only_if_it_is_undersubscribed() {
    let warnings = |ratio: f64| {
        let tree =
            format!("topology = {{ kind = 'fat-tree', radix = 8, tiers = 2, oversubscription = {ratio:?} }}");
        Study::new(&tree).build().unwrap().warnings().len()
    };
    assert_eq!([0.5, 1.0, 2.0].map(warnings), [1, 0, 0]);
}

#[test]
fn sizes_that_look_like_packets_are_queried_unless_they_have_a_unit() {
    let warnings = |size: &str, file: &str| {
        let entry = format!("kind = 'uniform', size = {size}, messages = 1, load = 0.3");
        switch(2).traffic(&entry).file(file).build().unwrap().warnings()
    };
    let in_packets = "5 0\n50 0.55\n20000 1";
    assert_eq!(warnings("{ cdf = 'sizes' }", in_packets)[0].code, "size_unit");
    assert_eq!(warnings("{ cdf = 'sizes', unit = '1B' }", in_packets), []);
    assert_eq!(warnings("{ cdf = 'sizes' }", "0 0\n1000 60\n2e6 100"), []);
}

#[test]
fn a_light_load_is_never_saturation_however_short_its_stream() {
    for (seed, messages) in [10, 20, 40, 80, 160].into_iter().enumerate() {
        for (global, routing) in
            [("1us", "minimal"), ("2us", "valiant"), ("10us", "adaptive"), ("2us", "minimal")]
        {
            let study = Study::new(DRAGONFLY).with(&format!(
                "seed = {seed}\nlinks.latency.global = '{global}'\nrouting.kind = '{routing}'\nrouter.buffer = '1MiB'"
            ));
            let study =
                study.traffic(&format!("kind = 'uniform', size = '100B', messages = {messages}, load = 0.1"));
            let handshakes = study.with("host.rendezvous = { from = '1B', delay = '20us' }");
            for study in [study.with(STEADY), handshakes, study] {
                let outcome = study.run();
                assert!(!outcome.warns_of("saturated"), "{study}");
                assert!(outcome.real("accepted_load") > 0.08 || outcome.warns_of("not_steady"), "{study}");
            }
        }
    }
}

#[test]
fn more_long_paths_in_the_last_quarter_by_chance_are_no_saturation() {
    let study =
        Study::new(DRAGONFLY).with(STEADY).with("links.latency.global = '50us'\nrouter.buffer = '1MiB'");
    let study = study.traffic("kind = 'uniform', size = '100B', messages = 20, load = 0.1");
    for seed in 0..200 {
        let study = study.with(&format!("seed = {seed}"));
        assert!(!study.run().warns_of("saturated"), "{study}");
    }
}

#[test]
fn a_short_overload_over_long_links_is_still_saturation() {
    let study = long_path().with(STEADY).with("links.latency.local = '5us'\nrouter.buffer = '1MiB'");
    let study = study.traffic("kind = 'shift', by = 8, size = '1200B', messages = 60, load = 0.8");
    for study in [ethernet(&study).with("router.queue = '4MiB'"), study] {
        assert!(study.run().warns_of("saturated"), "{study}");
    }
}

/// So short a stream can't show on which side of the limit it is, but it does show that it has not settled.
#[test]
fn a_very_short_and_mild_overload_has_a_warning_too() {
    // Eight endpoints share each global link.
    let study =
        Study::new(DRAGONFLY).with(STEADY).with("links.latency.global = '2us'\nrouter.buffer = '1MiB'");
    let with = |messages: u32| {
        study.traffic(&format!("kind = 'shift', by = 8, size = '1200B', messages = {messages}, load = 0.15"))
    };
    assert_eq!(codes(&with(100)), ["saturated"]);
    assert_ne!(codes(&with(20)), NONE, "the overload has no warning");
}

#[test]
fn so_has_one_of_a_dozen_messages() {
    let study =
        Study::new(DRAGONFLY).with(STEADY).with("links.latency.global = '200ns'\nrouter.buffer = '1MiB'");
    let study = study.traffic("kind = 'shift', by = 8, size = '1200B', messages = 12, load = 0.14");
    for seed in 0..40 {
        assert_ne!(codes(&study.with(&format!("seed = {seed}"))), NONE, "an overload has no warning");
    }
}

#[test]
fn and_one_of_the_hosts() {
    // Each host has a message every 270 ns.
    let study = switch(8).with(STEADY).with("host.message_overhead = '300ns'").uniform(20, 0.37);
    for seed in 0..40 {
        assert_ne!(codes(&study.with(&format!("seed = {seed}"))), NONE, "{seed}");
    }
}

#[test]
fn a_link_that_is_full_by_chance_while_the_wires_fill_is_no_saturation() {
    let study = Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 2 }").with(STEADY);
    let study = study.with("links.latency.global = '2us'\nrouter.buffer = '1MiB'\nrouting.kind = 'adaptive'");
    for seed in 0..40 {
        let study = study.with(&format!("seed = {seed}")).uniform(12, 0.6);
        assert!(!study.run().warns_of("saturated"), "{study}");
    }
}

#[test]
fn a_fault_is_late_only_once_nothing_more_is_sent() {
    let study = mesh("[2]").with("links.latency.endpoint = '500ns'");
    let study = study.flow(0, 1, "messages = 1, size = '1200B', arrivals = 'together'");
    let with = |faults: &[String]| {
        let faults =
            faults.iter().map(|times| format!("{{ kind = 'link-down', routers = [0, 1], {times} }}"));
        study.with(&format!("faults = [{}]", Vec::from_iter(faults).join(", "))).run()
    };
    let after = |outcome: Outcome, ps: u64| format!("at = '{}ps'", outcome.count("completion_time_ps") + ps);
    let loses_the_ack = with(&[after(with(&[]), 1)]);
    assert!(loses_the_ack.count("packets/retransmitted") > 0 && !loses_the_ack.warns_of("fault_after_end"));
    let early = || "at = '0ns', repair_at = '1us'".to_owned();
    assert!(with(&[early(), after(with(&[early()]), 50_000_000)]).warns_of("fault_after_end"));
}

#[test]
fn the_timer_is_not_blamed_for_acknowledgements_that_a_switch_has_dropped() {
    let study = ethernet(&Study::new("topology = { kind = 'fat-tree', radix = 8, tiers = 2 }"));
    let study = study.with("router = { queue = '16MiB', control_queue = '64B' }");
    let outcome =
        study.with("transport.retransmit_after = '10s'").traffic("kind = 'alltoall', size = '1200B'").run();
    assert!(outcome.count("packets/dropped") == 0 && outcome.count("packets/duplicates") > 0);
    let text = outcome.json["warnings"].to_string();
    assert!(text.contains("`router.control_queue`") && !text.contains("retransmit_after"), "{text}");
}

#[test]
fn nor_for_those_that_are_stuck_in_a_deadlock() {
    let ring = mesh("[8]").with("topology = { kind = 'torus', endpoints_per_router = 2 }");
    let jam = "kind = 'shift', by = 3, endpoints.stride = 2, messages = 300, size = '1200B', load = 1";
    let against = "kind = 'incast', endpoints.list = [3], to = [1], start = '100us', arrivals = 'together', \
                   messages = 1, size = '1B'";
    let study = ring.with("router = { buffer = '1250B', virtual_channels = 1 }");
    let outcome = study.with(&format!("traffic = [{{ {jam} }}, {{ {against} }}]")).run();
    assert!(outcome.deadlocked() && outcome.count("packets/duplicates") > 0);
    assert!(!outcome.warns_of("spurious_retransmissions"));
}

#[test]
fn a_job_that_keeps_a_link_full_is_not_held_back_by_its_window() {
    let study = mesh("[2]")
        .with("links = { bandwidth = { endpoint = '100Gbps', local = '25Gbps' }, latency.local = '2us' }");
    let job = |window: &str| {
        let study = study.with(&format!("transport.window = '{window}'"));
        study.flow(0, 1, "arrivals = 'together', messages = 1, size = '12MB'").run()
    };
    let [small, enough, large] = ["12000B", "15600B", "1MiB"].map(job);
    assert_eq!(enough.count("completion_time_ps"), large.count("completion_time_ps"));
    assert!(small.warns_of("window_limited") && !enough.warns_of("window_limited"));
}

#[test]
fn nor_is_one_whose_link_is_idle_only_while_its_packets_cross_the_network() {
    let study = mesh("[2]").with("links.bandwidth = { endpoint = '400Gbps', local = '25Gbps' }");
    let study = study.with("links.latency.local = '5us'\nrouter.buffer = '1MiB'");
    let [enough, large] = ["36000B", "1MiB"].map(|window| {
        let study = study.with(&format!("transport.window = '{window}'"));
        study.flow(0, 1, "arrivals = 'together', messages = 1, size = '240000B'").run()
    });
    assert_eq!(enough.count("completion_time_ps"), large.count("completion_time_ps"));
    assert!(!enough.warns_of("window_limited"));
}

#[test]
fn nor_is_one_that_would_only_overload_a_slower_link() {
    let study = Study::whole(
        "seed = 54
        topology = { kind = 'fat-tree', radix = 8, tiers = 2 }
        links = { bandwidth = { endpoint = '400Gbps', global = '25Gbps' }, latency = { endpoint = '100ns', global = '2us' } }
        router = { kind = 'ethernet', delay = '100ns', ecn = true, trimming = true }
        transport = { kind = 'uet', congestion_control = 'rccc', retransmit_after = '2ms' }",
    );
    let [small, large] = ["64KiB", "1MiB"].map(|window| {
        let study = study.with(&format!("transport.window = '{window}'"));
        study.flow(8, 0, "arrivals = 'together', messages = 1, size = '1MiB'").run()
    });
    let gains = large.count("completion_time_ps") < small.count("completion_time_ps");
    assert!(gains || !small.warns_of("window_limited"), "a larger window ends no sooner");
}

/// Senders do wait for their windows, but these are enough for the slower links that their flows must cross.
#[test]
fn nor_is_a_ring_whose_waiting_senders_do_not_set_its_pace() {
    let study = Study::whole(
        "seed = 793395
        topology = { kind = 'torus', dimensions = [4, 4], endpoints_per_router = 1 }
        links = { bandwidth = { endpoint = '100Gbps', local = '25Gbps' }, latency = { endpoint = '20ns', local = '10us' } }
        router = { kind = 'ethernet', delay = '100ns', ecn = true, trimming = true }
        transport = { kind = 'uet', congestion_control = 'nscc', retransmit_after = '20ms' }
        traffic = [{ kind = 'allreduce', size = '4MiB' }]",
    );
    let [small, large] =
        ["256KiB", "1MiB"].map(|window| study.with(&format!("transport.window = '{window}'")).run());
    let gains = large.count("completion_time_ps") < small.count("completion_time_ps");
    assert!(gains || !small.warns_of("window_limited"), "a larger window ends no sooner");
}

#[test]
fn the_buffer_that_is_advised_is_rounded_to_a_packet() {
    // A credit takes 5 ns to come back, in which a link sends five packets of 16 B.
    let chip = Study::whole(
        "topology = { kind = 'mesh', dimensions = [4, 4], endpoints_per_router = 1 }
        links = { bandwidth = '128Gbps', latency = { endpoint = '1ns', local = '1ns' } }
        router = { delay = '2ns', buffer = '48B' }
        transport = { kind = 'none', mtu = '16B', header = '0B' }
        traffic = [{ kind = 'uniform', size = '16B', load = 1.0, duration = '2us' }]",
    );
    let warnings = chip.run().json["warnings"].to_string();
    assert!(warnings.contains("set `router.buffer` to 80B or more"), "{warnings}");
    assert!(!chip.with("router.buffer = '80B'").run().warns_of("buffer_limited"));
}

#[test]
fn waits_for_a_dead_link_are_not_called_a_warm_up() {
    let study = mesh("[2]").with("topology.endpoints_per_router = 4\ntransport.retransmit_after = '40us'");
    let study = study
        .uniform(1000, 0.2)
        .fault("kind = 'link-down', routers = [0, 1], at = '30us', repair_at = '200us'");
    let outcome = measured(&study, "20us", "150us").run();
    let warnings = outcome.json["warnings"].to_string();
    assert!(
        outcome.count("message_latency_ps/p50") > 20_000_000 && !warnings.contains("warm-up"),
        "{warnings}"
    );
}

#[test]
fn a_job_that_hangs_is_told_which_link_was_down_and_how_to_outlast_it() {
    let job = switch(4).traffic("kind = 'alltoall', size = '1MiB'");
    let job = job.fault("kind = 'link-down', endpoint = 3, at = '10us', repair_at = '10s'");
    for (study, key) in [
        (ethernet(&job), "`transport.max_retries`"),
        (job.with(UNRELIABLE), "`transport.kind`"),
        (job.clone(), "`transport.max_retries`"),
    ] {
        let outcome = study.run();
        let warnings = outcome.json["warnings"].to_string();
        assert!(outcome.json["outcome"] == "unfinished" && outcome.warns_of("gave_up"), "{warnings}");
        assert!(
            warnings.contains("endpoint 3 was down from 10us to 10s") && warnings.contains(key),
            "{warnings}"
        );
    }
}

#[test]
fn a_light_stream_is_not_blamed_for_the_link_that_a_flood_fills() {
    let flood = "{ kind = 'incast', endpoints.first = 56, to = [0], arrivals = 'together', messages = 1, size = '1MB' }";
    for duration in ["25us", "100us", "500us"] {
        let light = format!(
            "{{ kind = 'uniform', endpoints = {{ first = 1, count = 55 }}, size = '1200B', load = 0.1, duration = '{duration}' }}"
        );
        assert_eq!(
            codes(&switch(64).with(STEADY).with(&format!("traffic = [{flood}, {light}]"))),
            NONE,
            "{duration}"
        );
    }
}

#[test]
fn an_overload_is_saturation_in_any_window() {
    let ring = mesh("[16]").with("topology.kind = 'torus'");
    for (messages, load) in [(100, 1.0), (1500, 0.6), (1500, 1.0)] {
        for keys in ["", WHOLE_RUN, "output.measure.from = '5us'"] {
            assert!(
                ring.uniform(messages, load).with(keys).run().warns_of("saturated"),
                "{messages} {load} {keys}"
            );
        }
    }
}
