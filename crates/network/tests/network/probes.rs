//! Probes, the occupancy of buffers, and the count of packets out of order.

use crate::study::*;

const QUANTITIES: [&str; 7] =
    ["queue_bytes", "utilisation", "paused", "window_bytes", "in_flight_bytes", "rate_bps", "round_trip_ps"];
const BUFFERS: &str = "output.records = ['buffers']";

/// The first probe's values, in order of time.
fn samples(outcome: &Outcome, quantity: &str) -> Vec<f64> {
    let rows = outcome.rows("probes", ["probe", "quantity", "time_ps", "value"]).into_iter();
    rows.filter(|row| row[0] == 0 && QUANTITIES[row[1] as usize] == quantity)
        .map(|row| f64::from_bits(row[3]))
        .collect()
}

fn greatest(values: Vec<f64>) -> f64 {
    values.into_iter().fold(0.0, f64::max)
}

/// Two endpoints each send so many full packets to a third.
fn incast(packets: u32) -> Study {
    switch(3).traffic(&format!(
        "kind = 'incast', to = [0], messages = 1, arrivals = 'together', size = '{}B'",
        1200 * packets
    ))
}

#[test]
fn a_probed_queue_grows_by_one_packet_for_every_two_that_come() {
    let outcome =
        incast(10).with(UNRELIABLE).with("output.probes = [{ endpoint = 0, every = '500ns' }]").check();
    // From 40 ns on, two packets come and one leaves in each 100 ns.
    assert_eq!(samples(&outcome, "queue_bytes"), [6.0, 11.0, 6.0, 1.0].map(|packets| packets * 1250.0));
    assert_eq!(samples(&outcome, "utilisation"), [0.92, 1.0, 1.0, 1.0]);
}

#[test]
fn a_probe_of_a_link_sees_one_direction_and_all_its_parallel_cables() {
    let study =
        Study::new("topology = { kind = 'graph', file = 'wiring' }").file("from,to\nleft,right\nleft,right");
    let study = study.with(UNRELIABLE).flow(0, 1, "messages = 1, size = '120kB', arrivals = 'together'");
    let second = |ends| {
        samples(&study.with(&format!("output.probes = [{{ routers = {ends} }}]")).run(), "utilisation")[1]
    };
    assert_eq!([second("['left', 'right']"), second("['right', 'left']")], [0.5, 0.0]);
}

#[test]
fn a_probe_sees_a_connection_whose_only_packet_is_on_its_way() {
    let study = ethernet(&switch(2)).flow(0, 1, "messages = 200, size = '700B', load = 0.1");
    let study = study.with("output.probes = [{ from = 0, to = 1, every = '100ns' }]");
    let in_flight = |study: &Study| samples(&study.run(), "in_flight_bytes");
    assert!(in_flight(&study).iter().any(|&bytes| bytes > 700.0));
    // That gives each message a whole connection.
    assert_eq!(in_flight(&study), in_flight(&study.with("output.records = ['messages']")));
}

#[test]
fn a_probe_of_a_connection_has_its_window_and_the_round_trip_of_its_path() {
    let study = ethernet(&switch(2)).flow(0, 1, "messages = 1, size = '120kB', arrivals = 'together'");
    let outcome = study.with("transport.window = '1250B'\noutput.probes = [{ from = 0, to = 1 }]").check();
    // The packet twice and its acknowledgement twice, four links, and the switch twice.
    let round_trip = 1000.0 * (200.0 + 8.0 + 40.0 + 60.0);
    let first =
        ["window_bytes", "in_flight_bytes", "round_trip_ps"].map(|quantity| samples(&outcome, quantity)[0]);
    assert_eq!(first, [1250.0, 1250.0, round_trip]);
    assert_near(samples(&outcome, "rate_bps")[0], 1e16 / round_trip, 1e-9);
}

#[test]
fn probes_show_dcqcn_cut_its_rate_and_pfc_pause_a_link() {
    let study = mesh("[2]")
        .with("topology.endpoints_per_router = 2\nrouter.kind = 'ethernet'\ntransport.kind = 'roce'");
    let study = study.traffic("kind = 'incast', to = [0], messages = 1, arrivals = 'together', size = '4MB'");
    let rates = samples(&study.with("output.probes = [{ from = 1, to = 0 }]").run(), "rate_bps");
    assert!(rates[0] == 1e11 && rates.iter().any(|&rate| rate < 6e10), "{rates:?}");
    let outcome = study
        .with("transport.congestion_control = 'none'\noutput.probes = [{ routers = [1, 0], every = '13ns' }]")
        .run();
    let paused: u64 = outcome.rows("links", ["paused_ps"]).iter().map(|[time]| time).sum();
    assert_near(13e3 * samples(&outcome, "paused").iter().sum::<f64>(), paused as f64, 0.02);
}

#[test]
fn a_credit_buffer_holds_a_packet_from_its_heads_arrival_until_it_has_left() {
    let study =
        switch(2).with(UNRELIABLE).with(BUFFERS).with("output.measure = { from = '1us', to = '5us' }");
    let outcome = study.flow(0, 1, "messages = 1, size = '120kB', arrivals = 'together'").check();
    // One comes in each 100 ns, and stays for 130.
    let expected = [0, 2500, (1.3 * 1250_f64).to_bits()];
    assert_eq!(outcome.rows("buffers", ["neighbour", "peak_bytes", "mean_bytes"]), [expected]);
    let jammed = incast(200).with(UNRELIABLE).with(BUFFERS).run();
    assert_eq!(jammed.rows("buffers", ["peak_bytes"]), [[32_768 / 1250 * 1250]; 2]);
}

#[test]
fn an_ethernet_queue_that_fills_and_drains_evenly_is_half_full_on_average() {
    let study = ethernet(&incast(100)).with(BUFFERS).with("router.queue = '1MB'\ntransport.window = '1MB'");
    let outcome = study.with("output = { measure.to = '20us', probes = [{ endpoint = 0 }] }").check();
    let [[side, peak, mean]] = outcome.rows("buffers", ["side", "peak_bytes", "mean_bytes"])[..] else {
        panic!()
    };
    assert_eq!(side, 1);
    assert_near(peak as f64, 125_000.0, 0.03);
    assert_near(f64::from_bits(mean), 62_500.0, 0.03);
    assert_near(greatest(samples(&outcome, "queue_bytes")), 125_000.0, 0.03);
}

#[test]
fn a_probe_of_nothing_is_refused() {
    for (probe, key) in [
        ("every = '1us'", ""),
        ("routers = [0, 1], endpoint = 0", ""),
        ("from = 0, to = 1", ""),
        ("routers = [0, 2]", ".routers"),
        ("endpoint = 3", ".endpoint"),
        ("endpoint = 0, every = '0ns'", ".every"),
    ] {
        let refusal =
            mesh("[3]").with(&format!("output.probes = [{{ {probe} }}]")).build().err().expect(probe);
        assert_eq!(refusal.key, format!("output.probes.0{key}"));
    }
}

#[test]
fn packets_that_take_the_shorter_of_two_cables_are_counted_as_reordered() {
    let study = Study::new("topology = { kind = 'graph', file = 'wiring' }").file("0,1,10ns\n0,1,2us");
    let study = study.with("router.buffer = '1MB'\ntransport.window = '1MB'");
    let study = study.flow(0, 1, "messages = 1, size = '2400kB', arrivals = 'together'");
    for study in [ethernet(&study).with("transport.load_balancing = 'ecmp'"), study] {
        assert_eq!(study.run().count("packets/reordered"), 0);
        assert_near(study.with("routing.kind = 'spray'").run().real("packets/reordered"), 1000.0, 0.07);
    }
}
