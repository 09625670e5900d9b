//! Compares what packets and messages do with what they do in another build of the program. Digests, counts of
//! events, the time of the last event and utilisations may differ.

use std::path::Path;

use serde_json::Value;

use crate::trial::{Run, Trial};

pub const SAME: &str = "same";

/// The keys of `network` in `result.json`.
const FIGURES: &[&str] = &[
    "messages",
    "packets",
    "bytes_delivered",
    "completion_time_ps",
    "deadlocked",
    "mean_hops",
    "packet_latency_ps",
    "message_latency_ps",
    "traffic",
];

const COLUMNS: &[(&str, &[&str])] = &[
    ("messages", &["created_ps", "source", "destination", "traffic", "bytes", "delivered_ps"]),
    ("latency", &["traffic", "latency_ps", "count"]),
    ("time_series", &["packets_sent", "packets_retransmitted", "packets_dropped", "packets_delivered"]),
    ("links", &["router", "port", "to", "wire_bytes"]),
];

/// Returns [`SAME`], or why the scenario was passed over.
pub fn compare(trial: &Trial, program: &Path) -> &'static str {
    if trial.scenario.has_scattered_endpoints {
        return "passed over, since early builds renumber a graph's endpoints";
    }
    let flags = r#"--sequential --set output.records=["messages"]"#;
    let theirs = trial.run_with(program, "other-build", flags);
    if theirs.status == Some(2) {
        return "passed over, since the other build lacks a key or a kind";
    }
    let ours = trial.run("this-build", flags);
    assert_eq!(ours.status, theirs.status, "the exit status differs: {}", ours.stderr);
    if ours.status != Some(3) {
        assert_same_traffic(&ours, &theirs);
    }
    SAME
}

fn assert_same_traffic(ours: &Run, theirs: &Run) {
    let [our_result, their_result] = [ours, theirs].map(|run| run.json("result.json").unwrap());
    for key in FIGURES {
        assert_includes(&our_result["network"][key], &their_result["network"][key], key);
    }
    for (name, columns) in COLUMNS {
        let [ours, theirs] = [ours, theirs].map(|run| run.table(name).unwrap());
        for column in *columns {
            let (ours, theirs) = (ours.column(column), theirs.column(column));
            // Rows after the last packet hold zeros, and there are as many as the run has time for.
            let cell = |cells: &[Option<f64>], row| cells.get(row).copied().unwrap_or(Some(0.0));
            for row in 0..ours.len().max(theirs.len()) {
                assert_eq!(cell(ours, row), cell(theirs, row), "{column} differs in row {row} of {name}");
            }
        }
    }
}

/// This build may have keys that the other lacks.
fn assert_includes(ours: &Value, theirs: &Value, path: &str) {
    match theirs {
        Value::Object(table) => {
            table
                .iter()
                .for_each(|(key, theirs)| assert_includes(&ours[key], theirs, &format!("{path}.{key}")));
        }
        // Explanations may be reworded.
        Value::String(_) if path.ends_with("waits_for") => {}
        Value::Array(items) if ours.as_array().map(Vec::len) == Some(items.len()) => {
            (0..items.len()).for_each(|at| assert_includes(&ours[at], &items[at], &format!("{path}.{at}")));
        }
        _ => assert_eq!(ours, theirs, "network.{path} differs (left: this build, right: the other)"),
    }
}
