//! The main columns of a sweep's table, lined up for a terminal.

use std::collections::BTreeMap;
use std::num::NonZero;

use serde_json::Value;

use super::columns::{align, headed};
use super::plan::{Plan, SEED};
use super::status::{DONE, OUT_OF_MEMORY, Status, UNMET};
use super::summary::INTERVAL;
use super::table::Table;
use super::{algorithms, formats};
use crate::arguments::Fidelity;
use crate::publish::MODEL_VERSION;
use crate::scenario::DOUBTFUL;
use crate::screening::answer::MOST_LISTED;

/// A column of numbers: its heading, its name in the table, its unit and its decimals.
type Column<'a> = (&'a str, &'a str, f64, usize);

/// These are shown only for runs that completed. A deadlocked one would look fast, because its slowest
/// messages never arrive.
const PERFORMANCE: [Column; 7] = [
    ("accepted load", "network.accepted_load", 1.0, 3),
    ("latency mean µs", "network.message_latency_ps.mean", 1e6, 3),
    ("p99 µs", "network.message_latency_ps.p99", 1e6, 3),
    ("p99.9 µs", "network.message_latency_ps.p999", 1e6, 3),
    ("response mean µs", "network.traffic.0.response_time_ps.mean", 1e6, 3),
    ("response p99 µs", "network.traffic.0.response_time_ps.p99", 1e6, 3),
    ("completion µs", "network.completion_time_ps", 1e6, 3),
];
/// The same, for each traffic entry that has them. The names are within the entry.
const OF_JOBS: &[Column] = &[
    ("iteration µs", "iteration_time_ps", 1e6, 3),
    ("trace µs", "trace.end_time_ps", 1e6, 3),
    ("tokens/s", "tokens_per_second", 1.0, 0),
    ("first token ms", "time_to_first_token_ps.mean", 1e9, 3),
    ("first token p99 ms", "time_to_first_token_ps.p99", 1e9, 3),
    ("later tokens p99 ms", "time_per_token_ps.p99", 1e9, 3),
];
/// Only so many of the first entries are looked at.
const MOST_ENTRIES: usize = 8;
const PRICE: Column = ("price", "network.inventory.price", 1.0, 0);
const COUNTS: [Column; 4] = [
    ("lost messages", "network.messages.failed", 1.0, 0),
    ("events", "events.real", 1.0, 0),
    ("workers", "workers", 1.0, 0),
    ("wall s", "wall_s", 1.0, 2),
];

pub(super) fn render(table: &Table, plan: &Plan) -> String {
    let notes = warning_notes(table, plan);
    let is_ranking_enough = table.ranking.as_ref().is_some_and(|ranking| {
        !ranking.designs.is_empty()
            && (plan.fidelity == Fidelity::Flow || ranking.designs.len() > MOST_LISTED)
    });
    let mut lines = match plan.seeds {
        _ if is_ranking_enough => Vec::new(),
        Some(_) => align(&by_point(&table.summary(plan), plan, !notes.is_empty())),
        None => align(&by_run(table, plan, !notes.is_empty())),
    };
    let notes = [comparison_notes(table, plan), notes].concat();
    let failed = table.statuses.iter().filter(|status| status.complete_result().is_none()).count();
    if !lines.is_empty() && (failed > 0 || !notes.is_empty()) {
        lines.push(String::new());
    }
    if failed > 0 {
        let total = table.rows.len();
        lines.push(format!(
            "{failed} of the {total} runs did not complete, and can't be compared with the others."
        ));
    }
    lines.extend(notes);
    if let Some(ranking) = &table.ranking {
        lines.extend((!lines.is_empty()).then(String::new));
        lines.extend(ranking.lines());
    }
    lines.join("\n") + "\n"
}

fn by_run(table: &Table, plan: &Plan, has_warnings: bool) -> Vec<Vec<String>> {
    let mut columns = Vec::from_iter(plan.keys.iter().map(|key| texts(table, key)));
    columns.extend(models(table));
    columns.push(texts(table, "status"));
    columns.extend(performance(table, |status| status == DONE));
    columns.extend(COUNTS.iter().filter_map(|column| numbers(table, column, |_| true)));
    columns.extend(has_warnings.then(|| texts(table, "warnings")));
    columns.extend(unmet(table));
    columns
}

fn by_point(summary: &Table, plan: &Plan, has_warnings: bool) -> Vec<Vec<String>> {
    let names = plan.keys.iter().map(String::as_str).filter(|&key| key != SEED);
    let means = performance(summary, |_| true);
    let counts = ["seeds", DONE].map(|name| texts(summary, name));
    names
        .map(|name| texts(summary, name))
        .chain(models(summary))
        .chain(counts)
        .chain(means)
        .chain(has_warnings.then(|| texts(summary, "warnings")))
        .chain(unmet(summary))
        .collect()
}

/// The network's figures, the jobs', and the price. Those of any entry but the first are headed with its number.
fn performance(table: &Table, is_shown: fn(&Value) -> bool) -> Vec<Vec<String>> {
    let mut columns =
        Vec::from_iter(PERFORMANCE.iter().filter_map(|column| numbers(table, column, is_shown)));
    for entry in 0..MOST_ENTRIES {
        for &(heading, name, unit, decimals) in OF_JOBS {
            let heading = if entry == 0 { heading.to_owned() } else { format!("{entry}: {heading}") };
            let name = format!("network.traffic.{entry}.{name}");
            columns.extend(numbers(table, &(&heading, &name, unit, decimals), is_shown));
        }
    }
    columns.extend(numbers(table, &PRICE, |_| true));
    columns
}

/// Each row's model, unless all have the same.
fn models(table: &Table) -> Option<Vec<String>> {
    let name = |version: &Value| if version.is_null() { "of 0.1.0".into() } else { version.to_string() };
    table.has_several_models().then(|| headed("model", table.column(MODEL_VERSION).map(name)))
}

fn unmet(table: &Table) -> Option<Vec<String>> {
    (table.count_unmet() > 0).then(|| texts(table, UNMET))
}

fn texts(table: &Table, name: &str) -> Vec<String> {
    headed(name, table.column(name).map(formats::text))
}

/// The column, with any intervals, unless it has nothing but zeros and gaps. `is_shown` is given a row's status.
fn numbers(table: &Table, column: &Column, is_shown: fn(&Value) -> bool) -> Option<Vec<String>> {
    let &(heading, name, unit, decimals) = column;
    let values = table.column(name).map(Value::as_f64).zip(table.column("status"));
    let values = Vec::from_iter(values.map(|(value, status)| value.filter(|_| is_shown(status))));
    let (show, intervals) =
        (|number: f64| format!("{:.decimals$}", number / unit), format!("{name}{INTERVAL}"));
    let cells = values.iter().zip(table.column(&intervals)).map(|(value, interval)| {
        let interval = interval.as_f64().map(|half| format!(" ± {}", show(half)));
        value.map_or("-".into(), |number| show(number) + &interval.unwrap_or_default())
    });
    values.iter().flatten().any(|&number| number != 0.0).then(|| headed(heading, cells))
}

/// What makes some rows unfit to compare with the others, though their runs completed.
fn comparison_notes(table: &Table, plan: &Plan) -> Vec<String> {
    let results = plan.points.iter().zip(&table.statuses).filter_map(|(point, status)| match status {
        Status::Published(result, _) => Some((point.label.as_str(), result)),
        _ => None,
    });
    let is_meant = plan.keys.iter().any(|key| key.split('.').any(|part| part == "algorithm"));
    let mut notes = if is_meant { Vec::new() } else { algorithms::warnings(results) };
    let too_large =
        table.statuses.iter().filter(|it| it.warnings().iter().any(|warning| warning.code == OUT_OF_MEMORY));
    notes.extend(NonZero::new(too_large.count()).map(|count| {
        format!("In {count} of the runs a job does not fit a GPU's memory, so no real machine could run it. Those are marked {OUT_OF_MEMORY}.")
    }));
    notes
}

/// For each code, and each key with a doubtful value, what the first run that has it says. The files have the text of every run.
fn warning_notes(table: &Table, plan: &Plan) -> Vec<String> {
    let mut notes = BTreeMap::new();
    for (point, status) in plan.points.iter().zip(&table.statuses) {
        for warning in status.warnings() {
            let key = warning.text.split(':').next().filter(|_| warning.code == DOUBTFUL);
            notes.entry((&warning.code, key)).or_insert_with(|| format!("{}: {warning}", point.label));
        }
    }
    notes.into_values().collect()
}
