//! `warpsim diff`: the keys and the figures in which two runs differ.

use std::collections::HashSet;
use std::path::PathBuf;

use miette::miette;
use serde::Serialize;
use serde_json::{Map, Value, json};
use warpsim_command::figures;
use warpsim_report::{Record, reconcile};

use crate::console;
use crate::failure::Failure;
use crate::outcome::Assessment;
use crate::provenance::Subjects;

/// Most readers want these first.
const MAIN_FIGURES: [&str; 6] = [
    "outcome",
    "iteration_time_ps",
    "tokens_per_second",
    "network.completion_time_ps",
    "accepted_load",
    "price",
];

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The folder of a run or an estimate
    #[arg(value_name = "DIR")]
    old: PathBuf,

    /// That of the one to compare with it
    #[arg(value_name = "DIR")]
    new: PathBuf,

    // Off, since people read the default; turn it on for a script. No gain was measured, and it has no journal entry.
    /// Print one JSON object, with the keys and the figures that differ
    #[arg(long)]
    json: bool,
}

/// What one run lacks is null.
#[derive(Serialize)]
struct Difference {
    name: String,
    old: Value,
    new: Value,
    /// As a share of the old.
    #[serde(skip_serializing_if = "Option::is_none")]
    change: Option<f64>,
}

pub(crate) fn command(Arguments { old, new, json }: &Arguments) -> Result<(), Failure> {
    let folders = [old.clone(), new.clone()];
    Subjects::open(&folders)?;
    let read = |folder: &PathBuf| Record::read(folder).map_err(|error| Failure::BadInput(miette!("{error}")));
    let mut records = [read(old)?, read(new)?];
    let mut notes = reconcile(records.each_mut().map(|record| &mut record.result));
    let are_estimates = records.each_ref().map(|record| record.result["fidelity"] == "flow");
    let keys =
        differences(records.each_ref().map(|record| {
            record.settings.iter().map(|(key, value)| (key.clone(), as_json(value))).collect()
        }));
    let mut changed = differences(records.each_ref().map(|record| figures_of(&record.result)));
    for ((folder, record), is_estimate) in folders.iter().zip(&records).zip(are_estimates) {
        notes.extend(is_estimate.then(|| format!("{} is a flow estimate.", folder.display())));
        notes.extend(
            record.result.get("until_ps").map(|_| format!("{} is a partial result.", folder.display())),
        );
    }
    if are_estimates[0] != are_estimates[1] {
        changed.retain(|it| !it.old.is_null() && !it.new.is_null());
        notes.push("Only the figures that both have are compared.".into());
    }
    changed
        .sort_by_key(|it| MAIN_FIGURES.iter().position(|main| it.name.ends_with(main)).unwrap_or(usize::MAX));
    if *json {
        console::print(
            &json!({ "type": "diff", "keys": keys, "figures": changed, "notes": notes }).to_string(),
        );
        return Ok(());
    }
    let [old, new] = folders.map(|folder| folder.display().to_string());
    let table = |what: &str, found: &[Difference], are_estimates| match found {
        [] => format!("No {what} differs."),
        _ => align(
            [what.into(), old.clone(), new.clone(), String::new()],
            found.iter().map(|it| it.cells(are_estimates)),
        ),
    };
    let parts = [table("key", &keys, None), table("figure", &changed, Some(are_estimates)), notes.join(" ")];
    console::print(parts.join("\n\n").trim_end());
    Ok(())
}

/// JSON has no number for `inf`, so that is text.
fn as_json(value: &toml::Value) -> Value {
    match value {
        toml::Value::Float(number) if !number.is_finite() => value.to_string().into(),
        toml::Value::Array(entries) => entries.iter().map(as_json).collect(),
        toml::Value::Table(table) => table.iter().map(|(key, value)| (key.clone(), as_json(value))).collect(),
        _ => json!(value),
    }
}

fn figures_of(result: &Value) -> Map<String, Value> {
    let (mut all, assessment) = (Map::new(), Assessment::of(result));
    figures::flatten("", result.clone(), &mut all);
    let warnings = Vec::from_iter(assessment.warnings.iter().map(|warning| &*warning.code));
    let unmet = Vec::from_iter(assessment.unmet().map(|unmet| &*unmet.figure));
    for (name, words) in [("warnings", warnings), ("unmet", unmet)] {
        all.insert(name.into(), if words.is_empty() { "none".into() } else { words.join(" ").into() });
    }
    all
}

fn differences([old, new]: [Map<String, Value>; 2]) -> Vec<Difference> {
    let mut seen = HashSet::new();
    let difference = |name: &String| {
        let [old, new] = [&old, &new].map(|all| all.get(name).cloned().unwrap_or_default());
        let numbers = old.as_f64().zip(new.as_f64());
        let change = numbers.map(|(old, new)| new / old - 1.0).filter(|change| change.is_finite());
        let is_equal =
            old == new || old.is_f64() != new.is_f64() && numbers.is_some_and(|(old, new)| old == new);
        (!is_equal).then(|| Difference { name: name.clone(), old, new, change })
    };
    old.keys().chain(new.keys()).filter(|name| seen.insert(*name)).filter_map(difference).collect()
}

impl Difference {
    /// A key's values are as in a scenario. A figure's, which may be estimates, have as many digits as tell them apart.
    fn cells(&self, are_estimates: Option<[bool; 2]>) -> [String; 4] {
        let show = |value: &Value, digits| match value {
            Value::Null => "-".to_owned(),
            Value::String(text) => text.escape_debug().to_string().replace("\\\"", "\"").replace("\\'", "'"),
            _ if are_estimates.is_none() => {
                toml::Value::try_from(value).map_or(value.to_string(), |it| it.to_string())
            }
            _ => value.as_f64().map_or(value.to_string(), |number| figures::show(&self.name, number, digits)),
        };
        let digits = (4..17).find(|&digits| show(&self.old, digits) != show(&self.new, digits)).unwrap_or(17);
        let [old, new] = [0, 1].map(|side| {
            let value = [&self.old, &self.new][side];
            let is_estimated = are_estimates.is_some_and(|it| it[side])
                && value.is_number()
                && !self.name.contains("inventory");
            format!("{}{}", if is_estimated { "about " } else { "" }, show(value, digits))
        });
        let change = self.change.map_or(String::new(), |change| format!("{:+.1}%", 100.0 * change));
        [self.name.trim_start_matches("network.").escape_debug().to_string(), old, new, change]
    }
}

fn align(headings: [String; 4], rows: impl Iterator<Item = [String; 4]>) -> String {
    let rows = Vec::from_iter([headings].into_iter().chain(rows));
    let [a, b, c, d] = [0, 1, 2, 3]
        .map(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0).min(60));
    let line = |[name, old, new, change]: &[String; 4]| {
        format!("{name:a$}  {old:>b$}  {new:>c$}  {change:>d$}").trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}
