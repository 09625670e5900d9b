//! Who sends what to whom, and when.

use std::collections::BTreeSet;

use crate::study::*;

/// A packet's latency across one idle switch.
const CROSSING_PS: u64 = 50_000 + PACKET_PS;

fn run(endpoints: u32, entry: &str) -> Outcome {
    let outcome =
        switch(endpoints).with(UNRELIABLE).with("output.records = ['messages']").traffic(entry).check();
    assert!(outcome.delivered_everything());
    outcome
}

fn pairs(endpoints: u32, entry: &str) -> Vec<[u64; 2]> {
    let mut pairs = run(endpoints, &format!("{entry}, size = '1B', load = 0.1"))
        .rows("messages", ["source", "destination"]);
    pairs.dedup();
    pairs
}

#[test]
fn uniform_traffic_goes_to_every_other_endpoint_that_takes_part() {
    let pairs =
        pairs(12, "kind = 'uniform', messages = 40, endpoints = { first = 1, count = 3, stride = 4 }");
    assert_eq!(pairs, [[1, 5], [1, 9], [5, 1], [5, 9], [9, 1], [9, 5]]);
}

#[test]
fn a_stream_fills_its_load_with_wire_bits() {
    let study = switch(16).with("output.measure = { from = '10us', to = '500us' }");
    let outcome = study.traffic("kind = 'uniform', messages = 2000, size = '1300B', load = 0.3").run();
    assert_near(outcome.real("accepted_load"), 0.3, 0.02);
}

#[test]
fn a_permutation_gives_each_endpoint_one_other_to_send_to_and_one_to_hear_from() {
    let pairs = pairs(37, "kind = 'permutation', messages = 5");
    assert_eq!((pairs.len(), pairs.iter().map(|[_, to]| to).collect::<BTreeSet<_>>().len()), (37, 37));
    assert!(pairs.iter().all(|[from, to]| from != to));
}

#[test]
fn a_shift_wraps_round() {
    assert_eq!(
        pairs(8, "kind = 'shift', by = 5, messages = 2, endpoints.stride = 2"),
        [[0, 2], [2, 4], [4, 6], [6, 0]]
    );
}

#[test]
fn incast_deals_out_its_targets_and_skips_those_that_would_send_to_themselves() {
    assert_eq!(pairs(5, "kind = 'incast', to = [2, 0], messages = 2"), [[0, 2], [1, 0], [3, 0], [4, 2]]);
}

#[test]
fn zipf_traffic_favours_a_few_endpoints_by_its_law() {
    let outcome = run(50, "kind = 'zipf', exponent = 1, messages = 400, size = '1B', load = 0.01");
    let received = outcome.rows("endpoints", ["messages_received"]);
    assert_near(received[49][0] as f64 / received[48][0] as f64, 2.0, 0.1);
    assert!(outcome.rows("messages", ["source", "destination"]).iter().all(|[from, to]| from != to));
}

const RPC: &str = "kind = 'rpc', servers.count = 1, endpoints.first = 1, exponent = 1, request_size = '1200B', response_size = '1200B'";

#[test]
fn a_client_waits_for_its_response_and_thinks() {
    let outcome =
        run(2, &format!("{RPC}, start = '7us', requests = 3, service_time = '1us', think_time = '5us'"));
    assert_eq!(outcome.count("messages/delivered"), 6);
    assert_eq!(
        outcome.count("completion_time_ps"),
        7_000_000 + 3 * (2 * CROSSING_PS + 1_000_000) + 2 * 5_000_000
    );
}

#[test]
fn a_server_serves_one_request_at_a_time() {
    let outcome = run(11, &format!("{RPC}, requests = 1, service_time = '1us'"));
    assert_eq!(outcome.count("completion_time_ps"), 2 * CROSSING_PS + 10 * 1_000_000);
}

#[test]
fn a_ring_allreduce_takes_two_laps_for_each_iteration() {
    let outcome = run(
        10,
        "kind = 'allreduce', algorithm = 'ring', group_size = 5, size = '6000B', iterations = 3, compute = '1us'",
    );
    assert_eq!([outcome.count("messages/sent"), outcome.count("bytes_delivered")], [240, 240 * 1200]);
    assert_eq!(outcome.count("completion_time_ps"), 3 * 8 * CROSSING_PS + 2 * 1_000_000);
}

#[test]
fn halving_and_doubling_swaps_ever_less_with_ever_nearer_partners_and_back() {
    let outcome =
        run(16, "kind = 'allreduce', algorithm = 'halving-doubling', group_size = 8, size = '8000B'");
    let steps = outcome.rows("messages", ["source", "created_ps", "destination", "bytes"]);
    let steps: Vec<_> = steps.iter().filter(|step| step[0] == 9).map(|step| (step[2], step[3])).collect();
    assert_eq!(steps, [(13, 4000), (11, 2000), (8, 1000), (8, 1000), (11, 2000), (13, 4000)]);
}

#[test]
fn all_to_all_sends_to_each_of_the_group_in_each_iteration() {
    let outcome =
        run(24, "kind = 'alltoall', group_size = 12, size = '1200B', iterations = 2, compute = '1us'");
    assert_eq!(outcome.count("messages/sent"), 2 * 24 * 11);
    assert_eq!(outcome.count("completion_time_ps"), 2 * (CROSSING_PS + 10 * PACKET_PS) + 1_000_000);
}

#[test]
fn latencies_count_only_the_messages_created_in_the_window() {
    let entry = |start, size| format!("{{ kind = 'alltoall', start = '{start}', size = '{size}' }}");
    let study = switch(2).with(&format!("traffic = [{}, {}]", entry("0us", "12kB"), entry("9us", "1200B")));
    let outcome = study.with("output.measure.from = '5us'").run();
    assert_eq!(
        [outcome.count("messages/delivered"), outcome.count("message_latency_ps/max")],
        [4, CROSSING_PS]
    );
}

#[test]
fn a_shift_that_leads_back_to_the_sender_is_refused() {
    for by in [0, 4, -8] {
        let mut study =
            switch(4).traffic(&format!("kind = 'shift', by = {by}, messages = 1, size = '1B', load = 1"));
        assert_eq!(study.build().err().unwrap().key, "traffic.0.by");
    }
}

#[test]
fn the_events_that_the_progress_bar_expects_are_nearly_right_even_past_saturation() {
    let incast = "kind = 'incast', to = [0], messages = 50, size = '4KiB', load = 1.0";
    let dragonfly = Study::new(DRAGONFLY).with("transport.retransmit_after = '1s'");
    for study in [dragonfly.traffic(incast), dragonfly.with("routing.kind = 'valiant'").uniform(200, 1.0)] {
        let share = share_of_events_expected(&study);
        assert!((0.7..1.1).contains(&share), "{share} of the events of\n{study}");
    }
}

fn share_of_events_expected(study: &Study) -> f64 {
    let network = study.clone().build().unwrap();
    let expected =
        warpsim_network::with_model!(network, |model| warpsim_model::Model::expected_events(model));
    expected.unwrap() as f64 / study.run().totals.real as f64
}

#[test]
fn the_events_of_an_inference_job_are_forecast_to_within_a_half() {
    let share = share_of_events_expected(&Study::whole(include_str!("../../../../examples/inference.toml")));
    assert!((0.5..1.5).contains(&share), "{share} of its events are forecast");
}

#[test]
fn the_events_of_an_all_to_all_on_ethernet_are_forecast_to_within_a_quarter() {
    for size in ["1KiB", "32KiB"] {
        let job = format!("kind = 'alltoall', algorithm = 'direct', size = '{size}'");
        let share = share_of_events_expected(
            &Study::whole(include_str!("../../../../examples/ethernet.toml")).traffic(&job),
        );
        assert!((0.75..1.25).contains(&share), "{share} of its events are forecast, for {size}");
    }
}

#[test]
fn a_random_selection_avoids_the_servers_of_rpcs() {
    let rpc = |client: u32, servers: &str| {
        format!(
            "{{ kind = 'rpc', endpoints.list = [{client}], servers = {servers}, exponent = 0, requests = 60, \
             request_size = '1B', response_size = '1B' }}"
        )
    };
    let job = "{ kind = 'alltoall', endpoints.random = 4, size = '1B' }";
    let entries =
        [job.to_owned(), rpc(0, "{ random = 3 }"), rpc(1, "{ random = 3 }"), rpc(2, "{ first = 13 }")];
    let study =
        switch(18).with(&format!("traffic = [{}]\noutput.records = ['messages']", entries.join(", ")));
    for seed in 0..5 {
        let mut uses = study.with(&format!("seed = {seed}")).run().rows("messages", ["source", "traffic"]);
        uses.dedup();
        assert!(uses.windows(2).all(|pair| pair[0][0] != pair[1][0]), "{uses:?}");
    }
}
