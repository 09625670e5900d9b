//! Results that theory knows.

use warpsim_model::Time;

use crate::study::*;

const ONE_PACKET: &str = "messages = 1, size = '1200B', load = 1";

#[test]
fn an_idle_path_takes_its_latencies_and_delays_and_one_transmission() {
    let fat_tree = Study::new("topology = { kind = 'fat-tree', radix = 4, tiers = 3 }");
    let torus = mesh("[5, 5]").with("topology.kind = 'torus'");
    let hyperx = mesh("[5, 5]").with("topology.kind = 'hyperx'");
    // The destination, and the local and global links to it from endpoint 0.
    let paths = [
        (switch(2), 1, 0, 0),
        (mesh("[4, 3]"), 11, 5, 0),
        (torus, 24, 2, 0),
        (hyperx, 13, 2, 0),
        (fat_tree.clone(), 2, 2, 0),
        (fat_tree.clone(), 15, 2, 2),
        (fat_tree.with("topology.tiers = 2"), 7, 0, 2),
        (Study::new(DRAGONFLY), 7, 1, 0),
        (Study::new(DRAGONFLY), 14, 0, 1),
        (Study::new(DRAGONFLY), 16, 2, 1),
    ];
    for (study, to, local, global) in paths {
        for queueing in ["voq", "fifo"] {
            let outcome =
                study.with(&format!("router.queueing = '{queueing}'")).flow(0, to, ONE_PACKET).run();
            let routers = local + global + 1;
            let expected = 1000 * (2 * 10 + 50 * local + 500 * global + 30 * routers) + PACKET_PS;
            assert_eq!(outcome.count("packet_latency_ps/max"), expected, "to {to} in\n{study}");
            assert_eq!(outcome.count("message_latency_ps/max"), expected);
            assert_eq!(outcome.count("mean_hops"), routers);
        }
    }
}

#[test]
fn the_transmission_time_is_rounded_up_once() {
    let outcome = mesh("[3]").with("links.bandwidth = '7Gbps'").flow(0, 2, ONE_PACKET).run();
    assert_eq!(outcome.count("packet_latency_ps/max"), 210_000 + 10_000_000u64.div_ceil(7));
}

#[test]
fn a_long_message_streams_at_the_speed_of_the_link() {
    let outcome = mesh("[3]").flow(0, 2, "messages = 1, size = '120150B', load = 1").run();
    assert_eq!(outcome.count("message_latency_ps/max"), 210_000 + 100 * PACKET_PS + 16_000);
}

#[test]
fn a_buffer_shorter_than_the_credit_loop_limits_a_link() {
    let study = mesh("[2]").with(UNRELIABLE).with("router.buffer = '2500B'\nlinks.latency.local = '435ns'");
    let outcome = study.flow(0, 1, "messages = 1, size = '1200kB', load = 1").run();
    // Two packets go in each loop of 435 + 30 + 100 + 435 ns.
    assert_near(outcome.real("message_latency_ps/max"), 500.0 * 1e6, 0.001);
}

#[test]
fn a_credit_delay_lengthens_the_credit_loop() {
    let study = mesh("[2]").with(UNRELIABLE).with("router.buffer = '2500B'\nlinks.latency.local = '435ns'");
    let study = study.with("router.credit_delay = '250ns'");
    let outcome = study.flow(0, 1, "messages = 1, size = '1200kB', load = 1").check();
    assert_near(outcome.real("message_latency_ps/max"), 500.0 * 1.25e6, 0.002);
}

#[test]
fn the_lookahead_is_the_least_delay_of_a_packet_or_a_credit_with_or_without_greetings() {
    let wires = mesh("[3]").with("links.latency.local = '0ns'").uniform(50, 0.5);
    for study in [wires.with(HELLO), wires] {
        // A header takes 4 ns on the wire, and a router 30 ns.
        for (credit_delay, lookahead) in [(0, 4), (10, 14), (100, 30)] {
            let mut study = study.with(&format!("router.credit_delay = '{credit_delay}ns'"));
            assert_eq!(study.build().unwrap().layout()[0].lookahead, Time::from_ns(lookahead));
            study.run();
        }
    }
}

#[test]
fn a_fifo_switch_saturates_at_the_head_of_line_limit_and_a_voq_switch_does_not() {
    let study = switch(64)
        .with(UNRELIABLE)
        .with("output.measure = { from = '50us', to = '250us' }")
        .uniform(3000, 1.0);
    assert_near(study.with("router.queueing = 'fifo'").run().real("accepted_load"), 2.0 - 2f64.sqrt(), 0.015);
    assert!(study.run().real("accepted_load") > 0.95);
}

#[test]
fn a_speed_up_lifts_the_head_of_line_limit_in_proportion() {
    let study = switch(64)
        .with(UNRELIABLE)
        .with("output.measure = { from = '50us', to = '250us' }")
        .uniform(3000, 1.0);
    let accepted = |keys: &str| study.with(&format!("router = {{ {keys} }}")).run().real("accepted_load");
    assert_near(accepted("queueing = 'fifo', speedup = 1.25"), 1.25 * (2.0 - 2f64.sqrt()), 0.04);
    assert!(accepted("queueing = 'fifo', speedup = 2.0") > 0.95);
    let [limited, unlimited] = ["speedup = 1.0", "queueing = 'voq'"].map(accepted);
    assert!(0.8 < limited && limited < unlimited, "{limited} and {unlimited}");
}

#[test]
fn each_tier_has_its_own_rate_and_buffer_and_a_lone_channel_gets_its_share_of_a_pool() {
    let message = "messages = 1, size = '1200kB', arrivals = 'together'";
    let study = mesh("[2]").with(UNRELIABLE).with("links.latency.local = '5us'").flow(0, 1, message);
    let time = |keys: &str| study.with(keys).check().real("completion_time_ps");
    let thin = "links.bandwidth = { endpoint = '100Gbps', local = '25Gbps' }\nrouter.buffer = '1MiB'";
    assert_near(time(thin), (4000 * PACKET_PS) as f64, 0.02);
    // A credit takes 10.13 us to come back, so ten packets' worth of buffer give ten packets in that time.
    for keys in [
        "router.buffer = { endpoint = '1MiB', local = '12500B' }",
        "router = { buffer = '2500B', shared_buffer = '20000B' }",
        "router = { buffer = '2500B', shared_buffer = '12500B', dynamic_threshold = 4.0, queueing = 'fifo' }",
    ] {
        assert_near(time(keys), 100.0 * 10_130_000.0, 0.02);
    }
    for (keys, key) in [
        ("links.bandwidth = { endpoint = '1Gbps' }", "links.bandwidth.local"),
        ("router.buffer = { local = '1MiB' }", "router.buffer.endpoint"),
        ("router.buffer = { endpoint = '1MiB', local = '1B' }", "router.buffer.local"),
        ("router.speedup = 0.5", "router.speedup"),
    ] {
        assert_eq!(study.with(keys).build().err().map(|invalid| invalid.key).as_deref(), Some(key));
    }
}

#[test]
fn by_way_of_a_group_a_packet_saves_a_hop_inside_that_group() {
    let study = Study::new(DRAGONFLY).with("routing.kind = 'valiant'").uniform(50, 0.2);
    let [router, group] = ["router", "group"].map(|via| study.with(&format!("routing.via = '{via}'")).run());
    assert!(group.delivered_everything());
    assert!((0.5..1.0).contains(&(router.real("mean_hops") - group.real("mean_hops"))));
}

#[test]
fn a_single_queue_follows_m_d_1() {
    for load in [0.3, 0.6, 0.8] {
        let traffic = format!("messages = 300000, size = '1200B', load = {load}");
        let outcome = switch(2).with(UNRELIABLE).flow(0, 1, &traffic).run();
        let wait = outcome.real("message_latency_ps/mean") - outcome.real("message_latency_ps/min");
        assert_near(wait, PACKET_PS as f64 * load / (2.0 * (1.0 - load)), 0.03);
    }
}

#[test]
fn many_thin_streams_make_an_output_follow_m_d_1() {
    let traffic = "kind = 'incast', to = [0], messages = 1500, size = '1200B', load = 0.003";
    let study = switch(201).with(UNRELIABLE).with("output.measure.to = '45ms'");
    let outcome = study.traffic(traffic).run();
    let wait = outcome.real("message_latency_ps/mean") - outcome.real("message_latency_ps/min");
    assert_near(wait, PACKET_PS as f64 * 0.6 / (2.0 * 0.4), 0.03);
}

#[test]
fn next_group_traffic_gets_one_global_link_under_minimal_routing_and_several_times_that_under_ugal() {
    let study = Study::new(DRAGONFLY)
        .with("topology = { groups = 17, routers_per_group = 4, endpoints_per_router = 4, global_links_per_router = 4 }")
        .with(UNRELIABLE)
        .with("output.measure = { from = '40us', to = '80us' }")
        .traffic("kind = 'shift', by = 16, messages = 500, size = '1200B', load = 0.5");
    let accepted = |routing| study.with(&format!("routing.kind = '{routing}'")).run().real("accepted_load");
    assert_near(accepted("minimal"), 1.0 / 16.0, 0.01);
    assert!(accepted("ugal") > 4.0 / 16.0, "{}", accepted("ugal"));
    assert!(accepted("valiant") > 3.0 / 16.0, "{}", accepted("valiant"));
}

#[test]
fn an_output_is_shared_fairly_among_its_inputs() {
    for queueing in ["voq", "fifo"] {
        let study = switch(9).with(&format!("router.queueing = '{queueing}'\noutput.records = ['messages']"));
        let together = study.traffic("kind = 'rpc', servers = { count = 1 }, endpoints.first = 1, exponent = 0, requests = 1, request_size = '2400kB', response_size = '1B'");
        let ends = together.run().rows("messages", ["created_ps", "delivered_ps"]);
        assert_near(ends[0][1] as f64, ends[7][1] as f64, 0.001);
        assert_near(ends[7][1] as f64, 8.0 * 2000.0 * PACKET_PS as f64, 0.001);
    }
}

#[test]
fn the_tables_add_up_to_the_result() {
    let outcome = Study::new(DRAGONFLY)
        .with(UNRELIABLE)
        .with("output.records = ['messages', 'events']")
        .uniform(100, 0.4)
        .run();
    let sum = |table, column| outcome.rows(table, [column]).iter().map(|[cell]| cell).sum::<u64>();
    assert_eq!(sum("time_series", "bytes_delivered"), outcome.count("bytes_delivered"));
    assert_eq!(sum("endpoints", "bytes_received"), outcome.count("bytes_delivered"));
    assert_eq!(sum("endpoints", "wire_bytes"), 7200 * 1250);
    assert_near(sum("links", "wire_bytes") as f64, 7200.0 * 1250.0 * outcome.real("mean_hops"), 1e-12);
    assert_near(
        sum("messages", "latency_ps") as f64,
        7200.0 * outcome.real("message_latency_ps/mean"),
        1e-12,
    );
    assert_eq!(outcome.rows("events", ["time_ps"]).len() as u64, outcome.totals.events());
}

#[test]
fn the_accepted_load_of_a_window_shorter_than_a_packet_is_at_most_one() {
    let study = switch(2).with(UNRELIABLE).traffic("kind = 'alltoall', size = '100B'");
    let just_before_the_end = study.run().count("completion_time_ps") - 1;
    let outcome = study.with(&format!("output.measure.from = '{just_before_the_end}ps'")).run();
    assert_eq!(outcome.real("accepted_load"), 1.0);
}

#[test]
fn beside_a_shared_buffer_a_channel_has_one_packet_of_its_own_by_default() {
    let study = Study::whole(
        "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 2 }
         links = { bandwidth = '100Gbps', latency.endpoint = '10ns' }
         router = { delay = '30ns', shared_buffer = '20kB' }",
    );
    assert_eq!(study.run().count("inventory/buffer_bytes_per_router"), 2 * (20_000 + 4096 + 64));
}
