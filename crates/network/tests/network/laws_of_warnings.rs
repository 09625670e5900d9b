//! A figure that depends on the run's length has a warning, on small random fabrics.

use crate::laws::check;
use crate::study::{Outcome, STEADY, Study};

/// The path's own latency does not grow, so an overload's tail never quite doubles.
const DOUBLING: f64 = 1.8;
/// A tail that grows by less than this has settled.
const LEVEL: f64 = 1.25;

fn has_warning(run: &Outcome) -> bool {
    run.warns_of("saturated") || run.warns_of("not_steady")
}

#[test]
fn a_tail_that_doubles_in_twice_the_run_has_a_warning() {
    check(|fabric| {
        // A stream that is measured whole always has a warning.
        fabric.study = fabric.study.with(STEADY).with("output.records = []");
        let (kind, senders) = fabric.pick(&[
            ("'uniform'", 1),
            ("'permutation'", 1),
            ("'incast', to = [0]", fabric.endpoints / 3),
        ]);
        let load = fabric.number(10..=100) as f64 / 100.0 / senders as f64;
        let (size, messages) = (fabric.pick(&[1000, 4096, 12_000]), fabric.pick(&[100, 300, 600]));
        let entry = format!("kind = {kind}, load = {load:?}, size = '{size}B'");
        let run = |times: f64| {
            let run = fabric.run("", &[format!("{entry}, messages = {}", times * f64::from(messages))]);
            let tail = run.json["message_latency_ps"]["p99"].as_f64().unwrap_or(0.0);
            (tail, has_warning(&run))
        };
        let [(first, is_warned), (second, is_still_warned)] = [1.0, 2.0].map(run);
        // One burst can double a short run's tail by chance, and an overload can set in only after the first run has ended.
        let levels_off = || run(8.0).0 < LEVEL * second;
        let had_begun = || first > DOUBLING * run(0.25).0;
        let doubles_again = || !(is_warned && is_still_warned) && run(4.0).0 > DOUBLING * second;
        let lacks_one = || (!is_still_warned || !is_warned && had_begun()) && !levels_off();
        (second > DOUBLING * first && (doubles_again() || lacks_one()))
            .then(|| format!("no warning at {first} or {second} ps, for {entry}, messages = {messages}"))
    });
}

/// Uniform traffic round a ring of four switches, with a link for each of the `latencies`: those of the ring come first.
fn assert_long_tail_has_warning(keys: &str, latencies: &[u32], load: f64, messages: u32) {
    let link = |(nth, latency): (usize, _)| match nth.checked_sub(4) {
        None => format!("{nth},{},{latency}ns,100Gbps\n", (nth + 1) % 4),
        Some(endpoint) => format!("{},e{endpoint},{latency}ns,100Gbps\n", endpoint % 4),
    };
    let study = Study::whole("topology = { kind = 'graph', file = 'wiring.csv' }\nrouter.delay = '200ns'");
    let study =
        study.with(STEADY).with(keys).file(&String::from_iter(latencies.iter().enumerate().map(link)));
    let [short, long] = [messages, 2 * messages].map(|messages| {
        study
            .traffic(&format!("kind = 'uniform', load = {load}, size = '12000B', messages = {messages}"))
            .run()
    });
    let growth = long.real("message_latency_ps/p99") / short.real("message_latency_ps/p99");
    assert!(growth < DOUBLING || has_warning(&short), "no warning of {growth} times the tail");
}

#[test]
fn an_overload_of_a_ring_of_fifo_routers_has_a_warning() {
    let keys = "seed = 105\nrouter = { buffer = '256KiB', queueing = 'fifo' }";
    assert_long_tail_has_warning(keys, &[502, 143, 222, 583, 72, 362, 469, 352], 0.84, 600);
}

#[test]
fn an_overload_that_sets_in_late_under_dcqcn_has_a_warning() {
    let keys = "seed = 766\nrouter.kind = 'ethernet'\ntransport.kind = 'roce'";
    assert_long_tail_has_warning(keys, &[577, 360, 281, 438, 431, 546, 417, 320, 183, 445], 0.75, 600);
}
