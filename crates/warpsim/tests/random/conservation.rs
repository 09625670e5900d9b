//! What must hold of any run, whatever the scenario: nothing is lost or made up, and the files agree with each other.

use serde_json::Value;
use warpsim_model::{Bytes, Time};

use crate::generator::{OPEN_SEEDS, Scenario, has_connections};
use crate::trial::{Run, Trial};

/// Asserts a comparison, and shows its text and both sides if it fails.
macro_rules! law {
    ($left:expr, $relation:tt, $right:expr) => {{
        let (left, right) = ($left, $right);
        assert!(left $relation right, "{}, but they are {left:?} and {right:?}", stringify!($left $relation $right));
    }};
}

/// The whole number at a path such as `packets/sent`.
fn count(value: &Value, path: &str) -> u64 {
    value.pointer(&format!("/{path}")).and_then(Value::as_u64).unwrap_or_else(|| panic!("{path} is missing"))
}

pub fn check(scenario: &Scenario, run: &Run) {
    if run.status == Some(3) {
        assert!(scenario.has_design_bug, "a correct design is called buggy: {}", run.stderr);
        assert!(run.file("diagnostic.json").is_some() && run.file("result.json").is_none());
        return law!(run.table_files().len(), ==, 0);
    }
    assert_eq!(run.status, Some(0), "{}", run.stderr);
    assert!(run.file("diagnostic.json").is_none());
    let result = run.json("result.json").unwrap();
    let network = &result["network"];
    law!((count(network, "routers"), count(network, "endpoints")), ==, (scenario.routers, scenario.endpoints));
    law!(count(network, "completion_time_ps"), <=, count(&result, "end_time_ps"));
    packets(scenario, network);
    messages(scenario, network);
    outcome(scenario, network);
    latencies(network);
    totals_of_tables(scenario, run, network);
    utilisations(run, network);
    accepted_load(scenario, run, network);
    message_records(run, network);
    check_window(run);
    if let Some(events) = run.table("events") {
        law!(events.rows as u64, ==, count(&result, "events/real") + count(&result, "events/maintenance"));
    }
}

/// A job that is unfinished although nothing can be lost must end once its senders are patient enough.
pub fn check_with_more_retries(trial: &Trial, reference: &Run) {
    if reference.outcome() == "unfinished"
        && !trial.scenario.may_drop
        && !trial.scenario.has_stuck_trace
        && !has_collapsed(&trial.scenario, &reference.json("result.json").unwrap()["network"])
    {
        // An Ethernet sender does not back off.
        let retries = if trial.scenario.may_give_up { 10_000 } else { 20 };
        let patient = trial.run("patient", &format!("--sequential --set transport.max_retries={retries}"));
        assert_ne!(patient.outcome(), "unfinished", "more retries do not help");
        check(&trial.scenario, &patient);
    }
}

/// A fabric that loses nothing sends nothing twice without a warning.
pub fn check_retransmissions(scenario: &Scenario, run: &Run) {
    let Some(result) = run.json("result.json") else { return };
    let (network, packets) = (&result["network"], |key| count(&result["network"]["packets"], key));
    let mut warnings = network["warnings"].as_array().unwrap().iter();
    let has_loss = scenario.may_drop || packets("dropped") + packets("trimmed") + packets("stuck") > 0;
    if !has_loss && !warnings.any(|warning| warning["code"] == "spurious_retransmissions") {
        law!(packets("retransmitted"), ==, 0);
    }
}

fn packets(scenario: &Scenario, network: &Value) {
    let packets = |key| count(&network["packets"], key);
    let accounted_for =
        ["delivered", "duplicates", "dropped", "trimmed", "stuck"].map(packets).iter().sum::<u64>();
    law!(packets("sent") + packets("retransmitted"), ==, accounted_for);
    law!(packets("delivered"), <=, packets("sent"));
    // What is left of a message that an Ethernet sender has given up counts as duplicates.
    if !has_connections(&scenario.keys) || count(network, "messages/failed") == 0 {
        law!(packets("duplicates"), <=, packets("retransmitted"));
    }
    if !scenario.may_drop && !scenario.may_discard {
        law!(packets("dropped"), ==, 0);
    }
    if network["deadlocked"] == false {
        law!(count(network, "credits_owed_bytes"), ==, 0);
        // The switches keep the packets that wait for one which a reduction has lost for good.
        let has_lost = network["reduction"]["lost"].as_u64() > Some(0);
        // Or for that of a rank which never starts, since it is stuck in an earlier entry.
        let may_lack_a_rank = network["outcome"] == "unfinished"
            && in_network(scenario).any(|entry| entry["after"].is_string());
        law!(packets("stuck") > 0, >=, has_lost);
        law!(packets("stuck") > 0, <=, has_lost || may_lack_a_rank);
    }
}

/// The traffic entries whose collectives the switches carry out. Only the open seeds need any allowance for those.
fn in_network(scenario: &Scenario) -> impl Iterator<Item = &Value> {
    let is_open = scenario.keys["seed"].as_u64() >= Some(OPEN_SEEDS.start);
    let entries = scenario.keys["traffic"].as_array().unwrap().iter();
    entries.filter(move |entry| is_open && entry["algorithm"] == "in-network")
}

fn messages(scenario: &Scenario, network: &Value) {
    let entries = network["traffic"].as_array().unwrap();
    law!(entries.len(), ==, scenario.messages.len());
    for key in ["messages/sent", "messages/delivered", "messages/failed"] {
        law!(entries.iter().map(|entry| count(entry, key)).sum::<u64>(), ==, count(network, key));
    }
    for (entry, &planned) in entries.iter().zip(&scenario.messages) {
        let sent = count(entry, "messages/sent");
        law!(sent, ==, count(entry, "messages/delivered") + count(entry, "messages/failed"));
        let Some(planned) = planned else { continue };
        law!(sent, <=, planned);
        if network["outcome"] == "completed" {
            law!(sent, ==, planned);
        }
    }
}

fn outcome(scenario: &Scenario, network: &Value) {
    let outcome = network["outcome"].as_str().unwrap();
    let may_lose = scenario.may_drop || scenario.may_give_up || has_collapsed(scenario, network);
    let is_explained = match outcome {
        "completed" => count(network, "messages/failed") == 0 && !scenario.has_stuck_trace,
        "deadlocked" => scenario.may_deadlock,
        "unfinished" => may_lose || scenario.has_stuck_trace || has_sender_that_gave_up(network),
        "lossy" => may_lose && count(network, "messages/failed") > 0,
        _ => false,
    };
    assert!(is_explained, "nothing explains the outcome {outcome}");
    law!(&network["deadlocked"], ==, &Value::from(outcome == "deadlocked"));
}

/// Whether the result says that messages were given up for their trims, and there were enough trims for that.
pub fn has_collapsed(scenario: &Scenario, network: &Value) -> bool {
    let max_trims = scenario.keys["transport"]["max_trims"].as_u64().unwrap_or(1000);
    let mut warnings = network["warnings"].as_array().unwrap().iter();
    warnings.any(|warning| warning["code"] == "congestion_collapse")
        && count(network, "packets/trimmed") > max_trims
}

/// An acknowledgement that is merely late ends a trace too, if the sender has no retry left. That is only the
/// program's own explanation, which [`check_with_more_retries`] puts to the test.
fn has_sender_that_gave_up(network: &Value) -> bool {
    let entries = network["traffic"].as_array().unwrap().iter();
    let mut waiting = entries.filter_map(|entry| entry["trace"]["waiting"].as_array()).flatten();
    waiting.any(|operation| operation["waits_for"].as_str().unwrap().contains("max_retries"))
}

fn latencies(network: &Value) {
    let of_entries = network["traffic"].as_array().unwrap().iter().map(|entry| &entry["message_latency_ps"]);
    for latency in of_entries.chain([&network["packet_latency_ps"], &network["message_latency_ps"]]) {
        let are_sorted = |keys: &[&str]| keys.iter().map(|&key| latency[key].as_f64()).is_sorted();
        assert!(
            are_sorted(&["min", "p50", "p99", "p999", "max"]) && are_sorted(&["min", "mean", "max"]),
            "{latency}"
        );
    }
}

fn totals_of_tables(scenario: &Scenario, run: &Run, network: &Value) {
    let [endpoints, series] = ["endpoints", "time_series"].map(|name| run.table(name).unwrap());
    law!(endpoints.rows as u64, ==, count(network, "endpoints"));
    for (table, column, total) in [
        (&endpoints, "messages_sent", "messages/sent"),
        (&endpoints, "messages_received", "messages/delivered"),
        (&endpoints, "bytes_received", "bytes_delivered"),
        (&endpoints, "packets_retransmitted", "packets/retransmitted"),
        (&series, "packets_sent", "packets/sent"),
        (&series, "packets_retransmitted", "packets/retransmitted"),
        (&series, "packets_dropped", "packets/dropped"),
        (&series, "packets_delivered", "packets/delivered"),
    ] {
        assert_eq!(
            table.sum(column),
            count(network, total),
            "the column {column} does not add up to {total}"
        );
    }
    let through_fabric =
        count(network, "bytes_delivered") - network["scale_up"]["bytes"].as_u64().unwrap_or(0);
    law!(series.sum("bytes_delivered"), ==, through_fabric);
    let sent = endpoints.sum("wire_bytes");
    let copied: u64 = in_network(scenario).map(|entry| most_copied(scenario, entry, sent)).sum();
    law!(sent + copied, >=, through_fabric);
}

/// The most bytes that switches add by copying those of such an entry, if all entries have `sent` so many.
fn most_copied(scenario: &Scenario, entry: &Value, sent: u64) -> u64 {
    // It gathers within a tensor group, or among replicas, which DualPipe doubles.
    if entry["kind"] == "training" {
        let degree = |kind: &str| entry["parallel"][kind].as_u64().unwrap_or(1);
        return sent * (degree("tensor").max(degree("context") * degree("expert") * degree("data") * 2) - 1);
    }
    if entry["operation"] != "broadcast" && entry["operation"] != "allgather" {
        return 0;
    }
    let Bytes(size) = entry["size"].as_str().unwrap().parse().unwrap();
    let endpoints = entry["endpoints"]["count"].as_u64().unwrap_or(scenario.endpoints);
    size * entry["iterations"].as_u64().unwrap_or(1) * (endpoints - 1)
}

fn utilisations(run: &Run, network: &Value) {
    let [links, endpoints] = ["links", "endpoints"].map(|name| run.table(name).unwrap());
    for share in links.values("utilisation").chain(endpoints.values("utilisation")) {
        assert!((0.0..=1.0).contains(&share), "a utilisation is {share}");
    }
    let accepted = network["accepted_load"].as_f64().unwrap();
    assert!((0.0..=1.0).contains(&accepted), "the accepted load is {accepted}");
}

/// The figure must agree with the time series, in which no load is above 1.
fn accepted_load(scenario: &Scenario, run: &Run, network: &Value) {
    let every = scenario.keys["output"]["sample_every"].as_str().unwrap_or("10us").parse::<Time>().unwrap().0;
    let [from, to] = ["from", "to"].map(|edge| count(&network["measuring_window_ps"], edge));
    if from >= to {
        return;
    }
    let series = run.table("time_series").unwrap();
    series.values("accepted_load").for_each(|load| law!(load, <=, 1.0));
    let load_of = |counts: &dyn Fn(u64) -> bool| {
        let rows = series.values("time_ps").zip(series.values("accepted_load"));
        let sum: f64 = rows.filter(|(start, _)| counts(*start as u64)).map(|(_, load)| load).sum();
        sum * every as f64 / (to - from) as f64
    };
    let measure = &scenario.keys["output"]["measure"];
    let has_no_end = if measure == "steady" {
        from == 0 || network["completion_time_ps"] == to
    } else {
        measure["to"].is_null()
    };
    let of_whole_intervals = load_of(&|start| from <= start && (has_no_end || start + every <= to));
    let of_touched_intervals = load_of(&|start| from < start + every && start <= to);
    let accepted = network["accepted_load"].as_f64().unwrap();
    law!(of_whole_intervals, <=, accepted + 1e-9);
    law!(accepted, <=, of_touched_intervals + 1e-9);
}

fn message_records(run: &Run, network: &Value) {
    let Some(messages) = run.table("messages") else { return };
    law!(messages.rows as u64, ==, count(network, "messages/sent"));
    law!(messages.values("delivered_ps").count() as u64, ==, count(network, "messages/delivered"));
    let [created, delivered, latency, bytes] =
        ["created_ps", "delivered_ps", "latency_ps", "bytes"].map(|name| messages.column(name));
    let mut bytes_of_whole_messages = 0;
    for row in 0..messages.rows {
        law!(latency[row], ==, delivered[row].map(|delivered| delivered - created[row].unwrap()));
        law!(delivered[row], <=, network["completion_time_ps"].as_f64());
        bytes_of_whole_messages += delivered[row].and(bytes[row]).unwrap_or(0.0) as u64;
    }
    law!(bytes_of_whole_messages, <=, count(network, "bytes_delivered"));
    law!(count(network, "bytes_delivered"), <=, messages.sum("bytes"));
}

/// The messages that are measured are those that were created in the window which the result states.
pub fn check_window(run: &Run) {
    let Some((messages, result)) = run.table("messages").zip(run.json("result.json")) else { return };
    let (network, [created, latency]) =
        (&result["network"], ["created_ps", "latency_ps"].map(|name| messages.column(name)));
    let [from, to] = ["from", "to"].map(|edge| count(&network["measuring_window_ps"], edge) as f64);
    // A window with no end of its own is said to end with the last delivery.
    let to = if network["completion_time_ps"] == to { f64::INFINITY } else { to };
    let measured = (0..messages.rows).filter(|&row| (from..to).contains(&created[row].unwrap()));
    let measured = Vec::from_iter(measured.filter_map(|row| latency[row]));
    let mean = measured.iter().sum::<f64>() / measured.len().max(1) as f64;
    law!((network["message_latency_ps"]["mean"].as_f64().unwrap_or(0.0) - mean).abs(), <=, 1e-9 * mean + 0.5);
}
