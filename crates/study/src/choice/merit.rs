//! `--by`: the figure that designs are ranked by, and where a result has it.

use miette::miette;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use warpsim_command::figures::{self, UNIT_SUFFIXES};
use warpsim_model::expectation::part_of;

use crate::failure::Failure;
use crate::status::is_estimate;

/// What is taken if no figure is named, in order of preference.
const USUAL: [&str; 2] = ["iteration_time", "network.completion_time"];
/// A traffic entry that has one of these is a job.
const SIGNS_OF_A_JOB: [&str; 3] = ["iteration_time_ps", "tokens_per_second", "trace"];
/// More is better of a figure that has one of these in its name, and less of any other.
const GAINS: [&str; 6] = ["_per_second", "flops", "accepted_load", "_bps", "delivered", "throughput"];

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Merit {
    Named(String),
    Usual,
}

/// A figure of one result.
pub(crate) struct Found {
    /// As the table's column is called.
    pub name: String,
    /// It may not have been measured.
    pub value: Option<f64>,
}

impl Merit {
    pub fn find(&self, result: &Value) -> Option<Found> {
        match self {
            Self::Named(name) => find(name, result),
            Self::Usual => USUAL.iter().find_map(|name| find(name, result)),
        }
    }

    /// Whether the result of a run may have it, to judge by its `blank` one.
    pub fn may_be_in(&self, blank: &Value) -> bool {
        self.find(blank).is_some()
    }

    /// Whether it is a figure that the engine gives every model's result.
    pub fn is_of_engine(&self) -> bool {
        matches!(self, Self::Named(name) if name.starts_with("events.") || name.starts_with("end_time"))
    }

    /// The refusal of a figure that results like this one lack.
    pub fn missing_from(&self, result: &Value) -> Failure {
        let name = if let Self::Named(name) = self { name } else { USUAL[0] };
        let mut all = Map::new();
        let network = &result["network"];
        let first = first_job(network).and_then(|job| network["traffic"].get(job));
        figures::flatten("", first.or(result.get("network")).unwrap_or(result).clone(), &mut all);
        let is_main = |name: &String| !name.contains('.') || name.ends_with(".p99");
        let names = all
            .iter()
            .filter(|(name, value)| is_main(name) && (value.is_number() || value.is_null()))
            .map(|(name, _)| &**name);
        let help = format!(
            "use a path as the table's columns have it, or one of {}",
            Vec::from_iter(names).join(", ")
        );
        let what = if is_estimate(result) { "estimates" } else { "results" };
        Failure::BadInput(miette!(help = help, "--by: these {what} have no figure `{name}`"))
    }
}

pub(crate) fn is_more_better(name: &str) -> bool {
    GAINS.iter().any(|gain| name.contains(gain))
}

/// A column's name in a few words: "iteration time".
pub(crate) fn in_words(name: &str) -> String {
    let steps = name
        .split('.')
        .filter(|step| !["network", "traffic"].contains(step) && step.parse::<usize>().is_err());
    let bare = |step| UNIT_SUFFIXES.iter().find_map(|unit| str::strip_suffix(step, unit)).unwrap_or(step);
    Vec::from_iter(steps.map(bare)).join(" ").replace('_', " ")
}

fn first_job(network: &Value) -> Option<usize> {
    network["traffic"]
        .as_array()?
        .iter()
        .position(|entry| SIGNS_OF_A_JOB.iter().any(|key| entry.get(key).is_some()))
}

fn find(name: &str, result: &Value) -> Option<Found> {
    paths(name, result).find_map(|path| follow(&path, result))
}

/// Where it is looked for: in the first job, in the whole network, at the top, in an entry of that name, and last in any entry.
fn paths(name: &str, result: &Value) -> impl Iterator<Item = String> {
    let network = &result["network"];
    let entry = |position| format!("network.traffic.{position}.");
    let entries = (0..network["traffic"].as_array().map_or(0, Vec::len)).map(entry);
    let wholes = ["network.", "", "network.traffic."].map(String::from);
    let places = first_job(network).map(entry).into_iter().chain(wholes).chain(entries);
    places.map(move |place| place + name.trim_start_matches("estimate."))
}

/// A step may leave its unit out, and may give an entry by its name.
fn follow(path: &str, result: &Value) -> Option<Found> {
    let (mut value, mut steps) = (result, Vec::new());
    for step in path.split('.') {
        let mut keys = [""].into_iter().chain(UNIT_SUFFIXES).map(|unit| format!("{step}{unit}"));
        let (key, part) = keys.find_map(|key| part_of(value, &key).map(|part| (key, part)))?;
        let position =
            value.as_array().and_then(|list| list.iter().position(|entry| std::ptr::eq(entry, part)));
        steps.push(position.map_or(key, |position| position.to_string()));
        value = part;
    }
    (value.is_number() || value.is_null()).then(|| Found { name: steps.join("."), value: value.as_f64() })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_figure_is_the_first_jobs_unless_it_names_another() {
        let job = |name| json!({ "name": name, "iteration_time_ps": 1, "completion_time_ps": 2 });
        let traffic = [json!({ "completion_time_ps": 3, "hops": 1 }), job("a"), job("b")];
        let result =
            json!({ "network": { "completion_time_ps": 4, "traffic": traffic }, "events": { "real": 5 } });
        for (asked, name) in [
            ("iteration_time", "network.traffic.1.iteration_time_ps"),
            ("completion_time_ps", "network.traffic.1.completion_time_ps"),
            ("b.iteration_time", "network.traffic.2.iteration_time_ps"),
            ("traffic.b.iteration_time", "network.traffic.2.iteration_time_ps"),
            ("traffic.0.completion_time", "network.traffic.0.completion_time_ps"),
            ("network.completion_time", "network.completion_time_ps"),
            ("hops", "network.traffic.0.hops"),
            ("events.real", "events.real"),
        ] {
            assert_eq!(find(asked, &result).unwrap().name, name);
        }
        assert!(["traffic", "name", "c.iteration_time"].iter().all(|name| find(name, &result).is_none()));
    }
}
