//! Windows, acknowledgements and retries.

use crate::study::*;

#[test]
fn lossy_links_still_deliver_each_packet_exactly_once() {
    let study = mesh("[3, 3]").with(
        "links.loss = 0.03\ntransport = { retransmit_after = '5us', max_retries = 20, window = '3kB' }",
    );
    let outcome = study.traffic("kind = 'uniform', messages = 100, size = '10kB', load = 0.3").check();
    assert!(outcome.delivered_everything() && outcome.count("packets/duplicates") > 0);
    assert_eq!(
        [outcome.count("packets/delivered"), outcome.count("bytes_delivered")],
        [900 * 9, 900 * 10_000]
    );
}

#[test]
fn without_a_transport_each_link_takes_its_toll() {
    let outcome = mesh("[3]")
        .with(UNRELIABLE)
        .with("links.loss = 0.1")
        .flow(0, 2, "messages = 20000, size = '1B', load = 0.5")
        .run();
    assert_near(outcome.real("messages/delivered"), 20_000.0 * 0.9f64.powi(4), 0.02);
    assert_eq!(outcome.count("packets/retransmitted"), 0);
}

#[test]
fn acknowledgements_that_hasty_retries_explain_are_lawful() {
    let outcome = Study::new(DRAGONFLY).with("transport.retransmit_after = '200ns'").uniform(20, 0.1).run();
    assert!(outcome.delivered_everything() && outcome.count("packets/duplicates") > 2000);
}

#[test]
fn a_timeout_shorter_than_an_idle_round_trip_gets_a_warning() {
    for (timeout, is_hasty) in [("2423ns", true), ("2425ns", false)] {
        let mut study = mesh("[3]")
            .with(&format!("links.latency.local = '525ns'\ntransport.retransmit_after = '{timeout}'"))
            .flow(0, 2, "messages = 1, size = '1200B', load = 1");
        assert_eq!(study.run().count("packets/retransmitted") > 0, is_hasty);
        study.build().unwrap();
        assert_eq!(
            study.warnings.iter().any(|warning| warning.key == "transport.retransmit_after"),
            is_hasty
        );
    }
}

#[test]
fn the_wait_for_an_acknowledgement_doubles_at_each_retry() {
    let study = switch(2).with("links.loss = 1\noutput.records = ['events']\ntransport = { retransmit_after = '1us', max_retries = 3 }");
    let outcome = study.flow(0, 1, "messages = 1, size = '1B', load = 1").run();
    let [created] = outcome.rows("events", ["time_ps"])[0];
    assert_eq!(outcome.totals.end.0 - created, (1 + 2 + 4 + 8) * 1_000_000);
    assert_eq!([outcome.count("packets/dropped"), outcome.count("messages/failed")], [4, 1]);
}

#[test]
fn backoff_says_whether_a_given_or_a_default_timeout_doubles() {
    let default = Study::whole(
        "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 2 }
         links = { bandwidth = '100Gbps', latency.endpoint = '10ns', loss = 1 }
         router = { delay = '30ns', buffer = '32KiB' }
         transport.max_retries = 3
         output.records = ['events']",
    );
    let given = default.with("transport = { retransmit_after = '1us', backoff = false }");
    for (study, microseconds) in
        [(given, 4), (default.with("transport.backoff = true"), 15 * 4000), (default, 4 * 4000)]
    {
        let outcome = study.flow(0, 1, "messages = 1, size = '1B', load = 1").run();
        let [created] = outcome.rows("events", ["time_ps"])[0];
        assert_eq!(outcome.totals.end.0 - created, microseconds * 1_000_000, "{study}");
    }
}

#[test]
fn a_window_lets_so_much_go_in_each_round_trip() {
    let study = mesh("[2]").with("links.latency.local = '1us'\ntransport.window = '2400B'");
    let outcome = study.flow(0, 1, "messages = 1, size = '24000B', load = 1").run();
    let (there, back) = (1_080_000 + PACKET_PS, 1_080_000 + 4000);
    assert_eq!(outcome.count("message_latency_ps/max"), 9 * (there + back) + there + PACKET_PS);
}

#[test]
fn a_full_window_does_not_hold_up_other_destinations() {
    let study = mesh("[2]")
        .with("topology.endpoints_per_router = 2\nlinks.latency.local = '50us'\ntransport.window = '1200B'");
    let entry = |to, start| {
        format!(
            "{{ kind = 'incast', endpoints.count = 1, to = [{to}], start = '{start}', messages = 1, size = '6000B', load = 1 }}"
        )
    };
    let outcome = study.with(&format!("traffic = [{}, {}]", entry(2, "0us"), entry(1, "20us"))).run();
    assert!(outcome.count("traffic/1/message_latency_ps/max") < 2_000_000);
}

#[test]
fn acknowledgements_go_ahead_of_queued_data() {
    // Each end has megabytes queued. Were its acknowledgements behind them, the other would time out.
    let study = switch(2).with("transport = { retransmit_after = '1us', window = '1GB' }");
    let outcome = study.traffic("kind = 'alltoall', size = '2MB'").run();
    assert!(outcome.delivered_everything() && outcome.count("packets/retransmitted") == 0);
}

#[test]
fn a_thousand_senders_can_have_messages_open_at_one_endpoint() {
    let study = switch(1001).with("transport.retransmit_after = '300us'");
    assert!(
        study
            .traffic("kind = 'incast', to = [0], messages = 2, size = '6000B', load = 1")
            .run()
            .delivered_everything()
    );
}

#[test]
fn a_sender_with_endless_retries_meets_the_end_of_time() {
    let study = switch(2).with("links.loss = 1\ntransport.max_retries = 4000000000");
    let halt =
        study.flow(0, 1, "messages = 1, size = '1B', load = 1").try_run().expect_err("it has retries left");
    assert!(halt.is_limit() && halt.time_ps > u64::MAX / 100 * 99, "{halt:?}");
}
