//! The warnings of runs that mix streams, or are near the edge of a rule.

use crate::study::*;

fn with_seeds(study: &Study) -> impl Iterator<Item = Study> {
    (0..6).map(|seed| study.with(&format!("seed = {seed}")))
}

/// Whether a job has the warning with a `small` window, and the share of its time that a `large` one saves.
fn window_verdict(study: &Study, small: &str, large: &str) -> (bool, f64) {
    let [small, large] =
        [small, large].map(|window| study.with(&format!("transport.window = '{window}'")).run());
    let gain = 1.0 - large.real("completion_time_ps") / small.real("completion_time_ps");
    (small.warns_of("window_limited"), gain)
}

#[test]
fn what_a_longer_stream_sends_later_does_not_saturate_a_short_one() {
    let study = Study::whole(
        "topology = { kind = 'dragonfly', groups = 5, routers_per_group = 2, endpoints_per_router = 2, global_links_per_router = 2 }
        links.bandwidth = { endpoint = '100Gbps', local = '400Gbps', global = '400Gbps' }
        links.latency = { endpoint = '100ns', local = '10us', global = '10us' }
        router = { delay = '50ns', buffer = '4MiB' }
        transport = { retransmit_after = '200ms', window = '1MiB' }
        output.measure = 'steady'
        traffic = [
            { kind = 'uniform', size = '4096B', load = 0.28, duration = '14us' },
            { kind = 'uniform', size = '1200B', load = 0.28, duration = '116us' },
        ]",
    );
    for study in with_seeds(&study) {
        assert!(!study.run().warns_of("saturated"), "{study}");
    }
}

#[test]
fn streams_that_only_together_are_too_much_for_their_hosts_have_a_warning() {
    // Each host has a message every 270 ns.
    let half = "{ kind = 'uniform', size = '1200B', messages = 12, load = 0.185 }";
    let study = switch(8).with(STEADY).with("host.message_overhead = '300ns'");
    let study = study.with(&format!("traffic = [{half}, {half}]"));
    for seed in 0..40 {
        let outcome = study.with(&format!("seed = {seed}")).run();
        assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "{seed}");
    }
}

#[test]
fn so_has_a_short_overload_beside_a_longer_and_heavier_stream() {
    let light =
        "{ kind = 'uniform', endpoints = { first = 8 }, size = '1200B', duration = '60us', load = 0.3 }";
    let flood = "{ kind = 'incast', endpoints = { first = 1, count = 7 }, to = [0], size = '1200B', duration = '12us', load = 0.17 }";
    let study = switch(16).with("router.buffer = '1MiB'\noutput.measure = { from = '6us', to = '12us' }");
    for study in with_seeds(&study.with(&format!("traffic = [{light}, {flood}]"))) {
        let outcome = study.run();
        assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "{study}");
    }
}

#[test]
fn and_one_of_over_a_hundred_messages_that_shows_no_trend() {
    // Four sevenths of four endpoints' load cross one link: 115% of it.
    let study =
        mesh("[2]").with(STEADY).with("topology.endpoints_per_router = 4\nlinks.latency.local = '2us'");
    let study = study.with("router.buffer = '1MiB'\ntransport.window = '1MiB'").uniform(120, 0.503);
    for seed in 0..40 {
        let outcome = study.with(&format!("seed = {seed}")).run();
        assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "{seed}");
    }
}

#[test]
fn a_small_job_elsewhere_does_not_hide_an_overloaded_link() {
    assert!(assert_is_warned_beside_a_client("20us", "64B").warns_of("saturated"));
}

#[test]
fn nor_does_a_light_job_that_lasts_far_longer_than_the_stream() {
    assert!(assert_is_warned_beside_a_client("1ms", "4KiB").warns_of("saturated"));
}

#[test]
fn nor_does_a_job_that_fills_a_link_of_its_own() {
    assert_is_warned_beside_a_client("0us", "64KiB");
}

#[test]
fn nor_one_that_is_most_of_what_the_window_measures() {
    let flood = "{ kind = 'incast', endpoints = { first = 1, count = 3 }, to = [0], size = '1200B', load = 0.4, messages = 1000 }";
    let ring = "{ kind = 'allreduce', endpoints.first = 4, size = '4MB' }";
    let study = switch(16).with(STEADY);
    for study in with_seeds(&study.with(&format!("traffic = [{flood}, {ring}]"))) {
        let outcome = study.run();
        assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "{study}");
    }
}

/// The fault is on a link that nothing uses.
#[test]
fn a_job_and_a_fault_together_do_not_hide_an_overload() {
    let flood = "{ kind = 'incast', endpoints = { first = 1, count = 3 }, to = [0], size = '1200B', load = 0.4, messages = 1000 }";
    let ring = "{ kind = 'allreduce', endpoints = { first = 4, count = 12 }, size = '4MB' }";
    let study = switch(16).with(STEADY).with("seed = 0\ntopology.dimensions = [2]");
    let study = study.fault("kind = 'link-down', routers = [0, 1], at = '180us'");
    let outcome = study.with(&format!("traffic = [{flood}, {ring}]")).run();
    assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "the overload has no warning");
}

#[test]
fn a_fault_on_an_unused_link_does_not_hide_a_short_overload() {
    let flood = "kind = 'incast', endpoints = { first = 1, count = 3 }, to = [0], size = '1200B', load = 0.35, messages = 60";
    let study =
        switch(4).with(STEADY).with("topology.dimensions = [2]\nrouter.buffer = '1MiB'").traffic(flood);
    for study in with_seeds(&study) {
        let [sound, faulty] =
            [study.clone(), study.fault("kind = 'link-down', routers = [0, 1], at = '9us'")]
                .map(|study| study.run());
        assert!(sound.warns_of("not_steady") || sound.warns_of("saturated"), "{study}");
        assert_eq!(faulty.json["warnings"], sound.json["warnings"], "{study}");
    }
}

#[test]
fn a_job_does_not_hide_an_overload_that_is_too_short_for_a_trend() {
    let flood = "{ kind = 'incast', endpoints = { first = 1, count = 3 }, to = [0], size = '1200B', load = 0.4, messages = 40 }";
    let ring = "{ kind = 'allreduce', endpoints.first = 4, size = '4MB' }";
    for study in with_seeds(&switch(16).with(STEADY).with(&format!("traffic = [{flood}, {ring}]"))) {
        let outcome = study.run();
        assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "{study}");
    }
}

#[test]
fn a_light_stream_has_no_warning_where_a_job_fills_its_link() {
    let light =
        "{ kind = 'incast', endpoints.list = [1], to = [0], size = '1200B', load = 0.1, messages = 400 }";
    for size in ["3MB", "1500kB"] {
        let job = format!(
            "{{ kind = 'incast', endpoints.first = 2, to = [0], arrivals = 'together', messages = 2, size = '{size}' }}"
        );
        for study in with_seeds(&switch(4).with(STEADY).with(&format!("traffic = [{light}, {job}]"))) {
            let outcome = study.run();
            assert!(!outcome.warns_of("not_steady") && !outcome.warns_of("saturated"), "{study}");
        }
    }
}

#[test]
fn nor_where_the_slowest_of_its_few_messages_get_slower_by_chance() {
    let study = Study::whole(
        "seed = 270
        topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 8 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '10ns' } }
        router = { delay = '30ns', buffer = '32KiB' }
        transport = { mtu = '1200B', header = '50B' }
        traffic = [
            { kind = 'incast', endpoints.list = [1], to = [0], size = '1200B', load = 0.01, duration = '600us' },
            { kind = 'allreduce', size = '8MB' },
        ]",
    );
    assert!(!study.with(STEADY).run().warns_of("not_steady"));
}

fn assert_is_warned_beside_a_client(think_time: &str, response_size: &str) -> Outcome {
    let to = Vec::from_iter((0..128).map(|from| if from == 2 || from == 4 { 0 } else { from ^ 1 }));
    let stream = format!("{{ kind = 'incast', to = {to:?}, size = '1200B', load = 0.4, messages = 1000 }}");
    let client = format!(
        "{{ kind = 'rpc', endpoints = {{ list = [126] }}, servers = {{ list = [127] }}, exponent = 0, requests = 100, \
        think_time = '{think_time}', request_size = '64B', response_size = '{response_size}' }}"
    );
    let study = switch(128).with(STEADY);
    assert!(study.with(&format!("traffic = [{stream}]")).run().warns_of("saturated"));
    let outcome = study.with(&format!("traffic = [{stream}, {client}]")).run();
    assert!(outcome.warns_of("not_steady") || outcome.warns_of("saturated"), "the overload has no warning");
    outcome
}

#[test]
fn a_wait_behind_one_packet_is_no_congestion_that_excuses_a_small_window() {
    let study = Study::whole(
        "seed = 869999
        topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 4 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '20ns', local = '100ns' } }
        router = { delay = '50ns', buffer = '4MiB' }
        transport.retransmit_after = '200ms'
        traffic = [{ kind = 'allreduce', algorithm = 'ring', size = '4MiB' }]",
    );
    let (is_warned, gain) = window_verdict(&study, "8KiB", "32KiB");
    assert!(gain > 0.25 && is_warned, "{gain}");
}

#[test]
fn a_fixed_window_that_no_message_fills_is_not_named() {
    let study = Study::whole(
        "seed = 643002
        topology = { kind = 'hyperx', dimensions = [3, 3], endpoints_per_router = 3 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', local = '100ns' } }
        router = { kind = 'ethernet', delay = '100ns', ecn = true, trimming = true }
        transport = { kind = 'uet', congestion_control = 'none', retransmit_after = '200us', window = '1MiB' }
        traffic = [{ kind = 'allreduce', size = '256KiB' }]
        faults = [{ kind = 'link-down', at = '1ms', random = 1 }]",
    );
    assert!(!study.run().warns_of("window_limited"));
}

/// Acknowledgements wait behind the bursts that go the other way, which looks like congestion.
#[test]
fn a_wait_behind_bursts_that_leave_the_link_idle_does_not_excuse_a_window() {
    let study = Study::whole(
        "seed = 475441
        topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 4 }
        links = { bandwidth = '25Gbps', latency = { endpoint = '20ns', local = '10us' } }
        router = { delay = '50ns', buffer = '4MiB' }
        transport.retransmit_after = '200ms'
        traffic = [{ kind = 'permutation', arrivals = 'together', messages = 1, size = '1MiB' }]",
    );
    let (is_warned, gain) = window_verdict(&study, "32KiB", "128KiB");
    assert!(is_warned && gain > 0.25, "{gain}");
}

/// Senders do wait for the window, but a larger one may bring trims, and so end later.
#[test]
fn the_warning_of_a_full_window_says_what_was_measured_and_promises_no_gain() {
    let study = Study::whole(
        "seed = 536092
        topology = { kind = 'dragonfly', groups = 5, routers_per_group = 2, endpoints_per_router = 2, global_links_per_router = 2 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '20ns', local = '100ns', global = '500ns' } }
        router = { kind = 'ethernet', delay = '100ns', ecn = true, trimming = true }
        transport = { kind = 'uet', congestion_control = 'nscc', retransmit_after = '20ms', connections = 'per-message', entropies = 64, base_rtt = '3969.6ns' }
        traffic = [{ kind = 'allreduce', size = '4MiB' }]",
    );
    let warnings = study.with("transport.window = '32KiB'").run().json["warnings"].take();
    let warning =
        warnings.as_array().unwrap().iter().find(|warning| warning["code"] == "window_limited").unwrap();
    let text = warning["text"].as_str().unwrap();
    assert!(text.contains("time with a full window of 32KiB") && !text.contains("held"), "{text}");
    assert!(text.ends_with("Only that run can tell whether it is faster or slower."), "{text}");
}

#[test]
fn a_window_just_above_a_batch_of_acknowledgements_gets_its_warning() {
    let flow = Study::whole(
        "topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }
         links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', local = '100ns' } }
         router = { delay = '100ns', buffer = '256KiB' }
         transport = { kind = 'uet', mtu = '1500B' }",
    )
    .flow(0, 1, "arrivals = 'together', messages = 1, size = '4MiB'");
    for window in (12..=36).step_by(2) {
        let (is_warned, gain) = window_verdict(&flow, &format!("{window}KiB"), "64KiB");
        assert_eq!(is_warned, gain > 0.05, "a larger window than {window} KiB saves {gain} of the time");
    }
    let advice = flow.with("transport.window = '12KiB'").run().json["warnings"].to_string();
    assert!(advice.contains("to 32KiB or more"), "{advice}");
}
