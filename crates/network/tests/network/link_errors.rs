//! Bit errors, and replay on a link.

use crate::study::*;

/// A full packet has 10,000 bits, so this corrupts one with the chance 1 − e^−0.1.
const ERRORS: &str = "bit_error_rate = 1e-5";
const CHANCE: f64 = 0.095_163;
const PACKETS: f64 = 20_000.0;
const TRANSFER: &str = "messages = 1, size = '24MB', arrivals = 'together'";

/// Two routers, with errors only on the link between them.
fn bad_cable() -> Study {
    mesh("[2]").with(&format!("links.slow = [{{ routers = [0, 1], {ERRORS} }}]"))
}

#[test]
fn a_packets_chance_of_corruption_follows_from_its_length() {
    for (payload, chance) in [(1200, CHANCE), (200, 0.019_801)] {
        let flow = format!("messages = 50000, size = '{payload}B', load = 0.5");
        let dropped = |study: Study| study.with(UNRELIABLE).flow(0, 1, &flow).run().real("packets/dropped");
        assert_near(dropped(bad_cable()), 50_000.0 * chance, 0.08);
        let everywhere = mesh("[2]").with(&format!("links.{ERRORS}\nlinks.loss = 0.01"));
        assert_near(dropped(everywhere), 50_000.0 * (1.0 - (0.99 * (1.0 - chance)).powi(3)), 0.04);
    }
}

#[test]
fn each_replay_delays_a_lone_packet_by_its_own_time_and_the_links_round_trip() {
    for study in [bad_cable().with(UNRELIABLE), ethernet(&bad_cable())] {
        let times = String::from_iter((0..2000).map(|nth| format!("{}us,0,1,1200\n", 10 * nth)));
        let study = study.traffic("kind = 'trace', file = 'times.csv'").file(&times);
        let outcome = study.with("links.retry = true\noutput.records = ['messages']").check();
        let each = PACKET_PS + 2 * 50_000;
        let delays = outcome.rows("messages", ["latency_ps", "idle_latency_ps"]).into_iter();
        let delays = Vec::from_iter(delays.map(|[latency, idle]| latency - idle));
        assert!(delays.iter().all(|delay| delay % each == 0) && delays.contains(&(2 * each)));
        assert_near((delays.iter().sum::<u64>() / each) as f64, 2000.0 * CHANCE / (1.0 - CHANCE), 0.2);
    }
}

#[test]
fn a_link_that_replays_has_the_throughput_of_go_back_n_and_keeps_the_order() {
    let roce = ethernet(&bad_cable()).with("transport.kind = 'roce'");
    for study in [bad_cable().with("transport.window = '1MiB'"), roce] {
        let outcome =
            study.with("links = { retry = true, latency.local = '400ns' }").flow(0, 1, TRANSFER).run();
        // Each error costs a packet and the eight more that fit in a round trip.
        let replays = PACKETS * CHANCE / (1.0 - CHANCE);
        assert_near(outcome.real("completion_time_ps"), (PACKETS + 9.0 * replays) * PACKET_PS as f64, 0.03);
        assert_near(outcome.real("link_replays"), replays + PACKETS * 0.004, 0.06);
        let harm =
            ["dropped", "retransmitted", "reordered"].map(|key| outcome.count(&format!("packets/{key}")));
        assert_eq!(harm, [0; 3]);
        let busiest = outcome.rows("links", ["utilisation"]).pop().map(|[bits]| f64::from_bits(bits));
        assert!((0.99..=1.0).contains(&busiest.unwrap()), "{busiest:?}");
    }
}

#[test]
fn the_default_headroom_of_pfc_suffices_on_links_that_replay() {
    let study = ethernet(&mesh("[3]")).with(&format!(
        "topology.endpoints_per_router = 4
         links = {{ retry = true, {ERRORS}, latency.local = '1us' }}
         transport.kind = 'roce'
         router = {{ dynamic_threshold = 0.0001, reserved = '0B' }}"
    ));
    let outcome = study.uniform(2000, 0.9).run();
    assert!(outcome.delivered_everything() && outcome.count("pauses") > 100);
    assert_eq!(outcome.count("packets/dropped"), 0);
}

#[test]
fn a_link_gives_a_packet_up_after_255_replays_and_replays_nothing_while_it_is_down() {
    let study = switch(2).with(UNRELIABLE).with("links = { retry = true, bit_error_rate = 1.0 }");
    let study = study.flow(0, 1, "messages = 2, size = '1B', arrivals = 'together'");
    let counts = |outcome: Outcome| [outcome.count("packets/dropped"), outcome.count("link_replays")];
    assert_eq!(counts(study.run()), [2, 2 * 255]);
    assert_eq!(counts(study.fault("kind = 'link-down', endpoint = 0, at = '0us'").run()), [2, 0]);
}

#[test]
fn a_link_that_two_entries_name_is_as_slow_as_one_and_has_the_errors_of_the_other() {
    let slow = format!("links.slow = [{{ router = 0, factor = 0.5 }}, {{ endpoint = 0, {ERRORS} }}]");
    let outcome = switch(2).with(UNRELIABLE).with(&slow).flow(1, 0, TRANSFER).run();
    assert_near(outcome.real("packets/dropped"), PACKETS * CHANCE, 0.06);
    let [_, utilisation] = outcome.rows("links", ["port", "utilisation"])[0];
    assert_near(f64::from_bits(utilisation), 1.0, 0.01);
}

#[test]
fn a_rate_of_errors_that_is_no_chance_is_refused() {
    for (keys, key) in [
        ("links.bit_error_rate = -1e-9", "links.bit_error_rate"),
        ("links.bit_error_rate = nan", "links.bit_error_rate"),
        ("links.slow = [{ router = 0, bit_error_rate = 2.0 }]", "links.slow.0.bit_error_rate"),
        ("links.slow = [{ router = 0 }]", "links.slow.0.factor"),
    ] {
        assert_eq!(switch(2).with(keys).build().err().expect(keys).key, key);
    }
}
