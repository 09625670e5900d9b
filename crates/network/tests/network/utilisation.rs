//! Utilisations cover the measuring window, and nothing else.

use warpsim_engine::sequential;
use warpsim_network::with_model;

use crate::study::*;

/// Those of the routers' outputs, and those of the endpoints'.
fn utilisations(outcome: &Outcome) -> Vec<f64> {
    let rows = ["links", "endpoints"].into_iter().flat_map(|table| outcome.rows(table, ["utilisation"]));
    rows.map(|[bits]| f64::from_bits(bits)).collect()
}

fn busiest(study: &Study) -> f64 {
    utilisations(&study.check()).into_iter().fold(0.0, f64::max)
}

/// Ten packets leave endpoint 0 back to back from 1000 ns to 2000 ns, and its router 40 ns later.
fn burst(measure: &str) -> Study {
    let study = switch(2).traffic("kind = 'trace', file = 'a.csv'").file("1000000,0,1,12000\n");
    study.with(&format!("output.measure = {{ {measure} }}"))
}

#[test]
fn a_retransmission_timer_that_outlasts_the_traffic_does_not_dilute_utilisation() {
    for timer in ["100us", "50ms"] {
        let study = burst("").with(&format!("transport.retransmit_after = '{timer}'"));
        assert_near(busiest(&study), 1000.0 / 2050.0, 1e-9);
    }
}

#[test]
fn a_packet_that_straddles_an_edge_of_the_window_counts_in_part() {
    for (measure, [router, endpoint]) in [
        ("from = '0ns', to = '1250ns'", [210.0 / 1250.0, 250.0 / 1250.0]),
        ("from = '1750ns', to = '2750ns'", [0.29, 0.25]),
        ("from = '1110ns', to = '1130ns'", [1.0, 1.0]),
        ("from = '1550ns'", [490.0 / 500.0, 450.0 / 500.0]),
        ("from = '100ns', to = '1000ns'", [0.0, 0.0]),
        ("from = '3us', to = '4us'", [0.0, 0.0]),
        ("from = '3us'", [0.0, 0.0]),
    ] {
        let found = utilisations(&burst(measure).with(UNRELIABLE).check());
        assert_eq!(found, [0.0, router, 0.0, endpoint], "{measure}");
    }
}

#[test]
fn steady_traffic_keeps_links_as_busy_as_its_load() {
    let study = switch(8).uniform(2000, 0.4).with(UNRELIABLE);
    let outcome = study.with("output.measure = { from = '50us', to = '400us' }").run();
    let all = utilisations(&outcome);
    assert_near(all.iter().sum::<f64>() / all.len() as f64, 0.4, 0.02);
    assert_near(outcome.real("accepted_load"), 0.4, 0.02);
}

#[test]
fn what_is_sent_after_the_last_delivery_does_not_fill_a_link() {
    let study = mesh("[2]").with(UNRELIABLE).fault("kind = 'link-down', routers = [0, 1], at = '5us'");
    assert_near(busiest(&study.with(WHOLE_RUN).uniform(500, 0.9)), 0.9, 0.05);
}

#[test]
fn with_no_end_to_the_window_the_rows_of_links_still_stay_out_of_the_ledger() {
    let ledger_bytes = |measure| {
        let network =
            mesh("[20, 20]").uniform(1, 0.1).with(&format!("output.measure = {measure}")).build().unwrap();
        postcard::to_stdvec(&with_model!(network, |model| sequential::simulate(model)).unwrap())
            .unwrap()
            .len()
    };
    let (open, closed) = (ledger_bytes("{}"), ledger_bytes("{ to = '1ms' }"));
    assert!(open < closed + 1000, "{open} bytes against {closed}");
}

#[test]
fn the_peak_queue_counts_the_packet_that_waits() {
    let peak = |lines: &str| {
        let study = switch(4).with(UNRELIABLE).traffic("kind = 'trace', file = 'a.csv'").file(lines);
        study.run().rows("links", ["port", "peak_queue_bytes"])[0][1]
    };
    assert_eq!(peak("0,1,0,1200\n100000,2,0,1200\n"), 0);
    // The second waits for the last tenth of the first.
    assert_eq!(peak("0,1,0,1200\n90000,2,0,1200\n"), 125 + 1250);
    // It sets the record, though a small packet has waited longer.
    assert_eq!(peak("0,1,0,1200\n50000,3,0,1\n1000000,1,0,1200\n1090000,2,0,1200\n"), 125 + 1250);
}
