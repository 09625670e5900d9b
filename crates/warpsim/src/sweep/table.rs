//! The table of all results: a row for each run, and a column for each value of `result.json`.

use std::collections::HashSet;
use std::fs::File;

use serde_json::{Map, Value, json};

use super::formats;
use super::plan::{Plan, Point};
use super::standing::Standing;
use crate::directory;
use crate::failure::{Failure, While};

/// The columns that a terminal has room for: heading, name, unit and decimals.
const SHOWN: [(&str, &str, f64, usize); 8] = [
    ("accepted load", "network.accepted_load", 1.0, 3),
    ("latency mean µs", "network.message_latency_ps.mean", 1e6, 3),
    ("p99 µs", "network.message_latency_ps.p99", 1e6, 3),
    ("completion µs", "network.completion_time_ps", 1e6, 3),
    ("lost messages", "network.messages.failed", 1.0, 0),
    ("events", "events.real", 1.0, 0),
    ("workers", "workers", 1.0, 0),
    ("wall s", "wall_s", 1.0, 2),
];

pub(super) struct Table {
    /// A row lacks the columns that its run has no value for.
    pub rows: Vec<Map<String, Value>>,
}

impl Table {
    pub const FILES: [&str; 2] = ["results.csv", "results.parquet"];

    /// Reads every run's folder, and writes the files.
    pub fn publish(plan: &Plan) -> Result<Self, Failure> {
        let doing = format!("writing the table in {}", plan.out.display());
        // Of several processes, the last to write must also be the last to read.
        let turn = File::create(plan.out.join(".table")).while_(&doing)?;
        _ = turn.lock();
        let table = Self { rows: plan.points.iter().map(|point| row(plan, point)).collect() };
        let contents = [formats::csv(&table).while_(&doing)?, formats::parquet(&table).while_(&doing)?];
        for (name, contents) in Self::FILES.iter().zip(contents) {
            directory::write(&plan.out, name, contents)?;
        }
        Ok(table)
    }

    /// The names of the columns, in the order in which they first come.
    pub fn columns(&self) -> Vec<&str> {
        let mut seen = HashSet::new();
        self.rows.iter().flat_map(Map::keys).map(String::as_str).filter(|name| seen.insert(*name)).collect()
    }

    pub fn column(&self, name: &str) -> impl Iterator<Item = &Value> + Clone {
        self.rows.iter().map(move |row| row.get(name).unwrap_or(&Value::Null))
    }

    pub fn count(&self, status: &str) -> usize {
        self.column("status").filter(|word| *word == status).count()
    }

    /// The main columns, lined up for a terminal.
    pub fn overview(&self, keys: &[String]) -> String {
        let headed = |heading: &str, cells: Vec<String>| [vec![heading.to_owned()], cells].concat();
        let mut columns =
            Vec::from_iter(keys.iter().map(|key| headed(key, self.column(key).map(formats::text).collect())));
        let statuses = self.column("status").zip(self.column("network.deadlocked"));
        let status = |(word, stuck): (&Value, &Value)| {
            if *stuck == true { "deadlocked".into() } else { formats::text(word) }
        };
        columns.push(headed("status", statuses.map(status).collect()));
        for (heading, name, unit, decimals) in SHOWN {
            let show = |value: &Value| {
                value.as_f64().map_or("-".into(), |number| format!("{:.decimals$}", number / unit))
            };
            if self.column(name).any(|value| value.as_f64().is_some_and(|number| number != 0.0)) {
                columns.push(headed(heading, self.column(name).map(show).collect()));
            }
        }
        let mut lines = vec![String::new(); self.rows.len() + 1];
        for column in columns {
            let width = column.iter().map(|cell| cell.chars().count()).max().unwrap_or(0);
            lines.iter_mut().zip(column).for_each(|(line, cell)| *line += &format!("  {cell:>width$}"));
        }
        lines.join("\n") + "\n"
    }
}

fn row(plan: &Plan, point: &Point) -> Map<String, Value> {
    let typed = |text: &String| match serde_json::from_str(text) {
        Ok(value @ (Value::Number(_) | Value::String(_))) => value,
        _ => json!(text),
    };
    let mut row = Map::from_iter(plan.keys.iter().cloned().zip(point.values.iter().map(typed)));
    let standing = Standing::of(&plan.path(point));
    row.insert("status".into(), json!(standing.word()));
    row.insert("reason".into(), json!(standing.reason()));
    row.insert("folder".into(), json!(point.folder.to_string_lossy()));
    let account: Value = directory::read_json(&plan.path(point).join("run.json")).unwrap_or_default();
    row.extend(["wall_s", "cpu_s", "workers"].map(|key| (key.into(), account[key].clone())));
    if let Standing::Done(result) = standing {
        flatten("", result, &mut row);
    }
    row
}

/// Names each plain value as `--set` would: by its keys and positions, joined by dots.
fn flatten(name: &str, value: Value, row: &mut Map<String, Value>) {
    let part = |part: &str| if name.is_empty() { part.to_owned() } else { format!("{name}.{part}") };
    match value {
        Value::Object(fields) => fields.into_iter().for_each(|(key, value)| flatten(&part(&key), value, row)),
        // It may be of any length, and would take a column for each link.
        Value::Array(_) if name == "network.deadlock_cycle" => {}
        Value::Array(list) => {
            list.into_iter().enumerate().for_each(|(at, value)| flatten(&part(&at.to_string()), value, row))
        }
        plain => _ = row.entry(name).or_insert(plain),
    }
}
