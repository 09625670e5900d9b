//! The figures of a run keep to their definitions and agree with each other, on small random fabrics.

use serde_json::Value;
use warpsim_model::Time;

use crate::laws::{Fabric, check};
use crate::study::{Outcome, Study};

const OPERATIONS: [&str; 8] =
    ["allreduce", "allgather", "alltoall", "broadcast", "reduce", "gather", "scatter", "scan"];

/// Any traffic, perhaps with slow hosts, and perhaps with an endpoint that is cut off for good.
fn any_study(fabric: &mut Fabric) -> Study {
    let entry = fabric.any_entry();
    let keys = format!(
        "output = {{ sample_every = '5us', records = ['messages', 'buffers'] }}\n{}",
        fabric.pick(&["", "host.message_overhead = '700ns'"])
    );
    let study = fabric.study.with(&keys).traffic(&entry).file(&fabric.wiring);
    match fabric.number(0..=2) {
        0 => {
            study.fault(&format!("kind = 'link-down', endpoint = 1, at = '{}ns'", fabric.number(500..=6000)))
        }
        _ => study,
    }
}

fn sum(run: &Outcome, table: &str, column: &str) -> u64 {
    run.rows(table, [column]).iter().map(|[cell]| cell).sum()
}

fn is_in_order(spread: &Value, keys: &[&str]) -> bool {
    keys.iter().filter_map(|&key| spread[key].as_f64()).is_sorted()
}

fn wrong_mean(fabric: &mut Fabric) -> Option<String> {
    let study = any_study(fabric);
    let run = study.run();
    for name in ["packet_latency_ps", "message_latency_ps"] {
        let spread = &run.json[name];
        if !is_in_order(spread, &["min", "mean", "max"])
            || !is_in_order(spread, &["min", "p50", "p99", "max"])
        {
            return Some(format!("{name} is {spread} in {study}"));
        }
    }
    let buffers = run.rows("buffers", ["peak_bytes", "mean_bytes"]);
    if let Some([peak, mean]) = buffers.into_iter().find(|&[peak, mean]| f64::from_bits(mean) > peak as f64) {
        return Some(format!(
            "a buffer has a mean of {} and a peak of {peak} in {study}",
            f64::from_bits(mean)
        ));
    }
    let [from, to] = ["from", "to"].map(|edge| run.count(&format!("measuring_window_ps/{edge}")));
    let window = format!("output.measure = {{ from = '{from}ps', to = '{to}ps' }}");
    let given = (from < to).then(|| study.with(&window).run())?;
    let [shown, right] = [&run, &given].map(|run| run.rows("links", ["router", "port", "utilisation"]));
    let shares = shown.iter().zip(right).map(|(one, other)| [one[2], other[2]].map(f64::from_bits));
    let mut wrong = shares.filter(|[shown, right]| (shown - right).abs() > 0.06);
    wrong.next().map(|shares| format!("a link's utilisations are {shares:?} in {study}"))
}

#[test]
fn a_mean_lies_within_its_bounds_and_is_of_the_window_that_the_result_names() {
    check(wrong_mean);
}

#[test]
#[should_panic = "a buffer has a mean of"]
fn grants_after_the_last_delivery_are_left_out_of_a_buffers_mean() {
    assert_eq!(wrong_mean(&mut Fabric::new(887)), None);
}

#[test]
fn the_result_its_tables_and_its_summary_agree() {
    check(|fabric| {
        let study = any_study(fabric);
        let run = study.run();
        for (figure, table, column) in [
            ("messages/sent", "endpoints", "messages_sent"),
            ("messages/delivered", "endpoints", "messages_received"),
            ("packets/sent", "time_series", "packets_sent"),
            ("packets/delivered", "time_series", "packets_delivered"),
            ("packets/dropped", "time_series", "packets_dropped"),
            ("packets/retransmitted", "time_series", "packets_retransmitted"),
            ("bytes_delivered", "time_series", "bytes_delivered"),
        ] {
            if run.count(figure) != sum(&run, table, column) {
                return Some(format!("{figure} is not the sum of {table}.{column} in {study}"));
            }
        }
        for kind in ["messages", "packets"] {
            let [delivered, sent] = ["delivered", "sent"].map(|count| run.count(&format!("{kind}/{count}")));
            if !run.text.contains(&format!("{kind:17}{delivered} of {sent} delivered")) {
                return Some(format!("the summary has other {kind} in {study}"));
            }
        }
        let until = Time(fabric.number(1..=run.count("completion_time_ps").max(1)));
        let (partial, sent) = study.partial_sum(until, "endpoints", "messages_sent");
        (partial["messages"]["sent"] != sent)
            .then(|| format!("at {until}, {sent} are sent in the table, in {study}"))
    });
}

#[test]
fn no_collective_is_faster_than_its_links_and_each_is_counted_once() {
    check(|fabric| {
        let (operation, size, iterations) = (fabric.pick(&OPERATIONS), fabric.size(), fabric.number(1..=6));
        let entry = format!(
            "kind = 'collective', operation = '{operation}', {size}, iterations = {iterations}, compute = '{}'",
            fabric.pick(&["0ns", "3us", "1ms"])
        );
        let run = fabric.run("", std::slice::from_ref(&entry));
        let planes = run.count("inventory/links/endpoint") / run.count("endpoints");
        let (rate, most) =
            (run.count("traffic/0/collectives/0/bus_bandwidth_bps"), fabric.gbps * planes * 1_000_000_000);
        let count = run.count("traffic/0/collectives/0/count");
        (rate > most || count != iterations)
            .then(|| format!("{count} at {rate} b/s, on links of {most}, for {entry}"))
    });
}

#[test]
fn no_packet_is_quicker_than_in_an_idle_network() {
    check(|fabric| {
        let entry =
            format!("kind = 'uniform', load = 0.01, messages = 8, size = '{}B'", fabric.number(1..=4096));
        let latencies = fabric.run("", &[entry]).rows("messages", ["latency_ps", "idle_latency_ps"]);
        latencies
            .iter()
            .find(|[latency, idle]| latency < idle)
            .map(|it| format!("a message has the latencies {it:?}"))
    });
}

const TREE: &str = "topology = { kind = 'clos', children = [8, 8], parents = [1, 8] }
    links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', global = '300ns' } }";

fn window_length(run: &Outcome) -> u64 {
    run.count("measuring_window_ps/to") - run.count("measuring_window_ps/from")
}

#[test]
fn retries_keep_the_window_open_however_late_the_traffic_starts() {
    let lengths = [0, 10_000_000, 10_030_000, 77_000_000, 900_000_000].map(|start| {
        let study = Study::whole(&format!(
            "{TREE}
            router = {{ kind = 'ethernet', delay = '100ns' }}
            transport.kind = 'uet'
            traffic = [{{ kind = 'alltoall', size = '5KB', start = '{start}us' }}]
            faults = [{{ kind = 'link-down', endpoint = 3, at = '{}us' }}]",
            start + 4
        ));
        window_length(&study.run())
    });
    assert!(lengths.iter().all(|length| length.abs_diff(lengths[0]) < lengths[0] / 2), "{lengths:?}");
}

#[test]
fn a_few_lost_acknowledgements_do_not_keep_the_window_open() {
    let mut duplicates = 0;
    for at in 40..48 {
        let run = Study::whole(&format!(
            "{TREE}
            router = {{ delay = '100ns', buffer = '64KiB' }}
            routing.kind = 'adaptive'
            traffic = [{{ kind = 'permutation', arrivals = 'together', messages = 1, size = '512KiB' }}]
            faults = [{{ kind = 'link-down', routers = [0, 8], at = '{at}us', silent = true }}]"
        ))
        .run();
        assert!(window_length(&run) <= run.count("completion_time_ps"), "{}", run.text);
        duplicates = duplicates.max(run.count("packets/retransmitted"));
    }
    assert!(duplicates > 0);
}

#[test]
fn early_retries_do_not_keep_the_window_open_however_late_the_traffic_starts() {
    for seed in 790..800 {
        let [early, late] = [0, 100_000].map(|start| {
            let study = Study::whole(&format!(
                "seed = {seed}
                {}
                router = {{ kind = 'ethernet', delay = '100ns', pfc = false, shared_buffer = '512KiB' }}
                transport.kind = 'uet'
                traffic = [{{ kind = 'uniform', messages = 30, size = '4KiB', load = 0.5, start = '{start}us' }}]
                faults = [{{ kind = 'link-down', routers = [0, 4], at = '{}us', silent = true }}]",
                TREE.replace("[8, 8], parents = [1, 8]", "[4, 4], parents = [1, 2]"),
                start + 20
            ));
            let run = study.run();
            run.count("measuring_window_ps/to") > run.count("completion_time_ps")
        });
        assert_eq!(early, late, "seed {seed}");
    }
}
