//! `[[expect]]`: bounds on a result's figures, by which a design is signed off.

use std::cmp::Ordering;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use warpsim_model::Invalid;
pub use warpsim_model::expectation::describe_verdict;
use warpsim_model::expectation::{RELATIONS, Relation, Unit, part_of};
use warpsim_net_base::scenario::keys::Keys;

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ExpectKeys {
    /// A path under `network` in `result.json`, such as `"message_latency_ps.p99"` or `"traffic.0.iteration_time_ps"`.
    figure: String,
    /// A number in the figure's own unit, or a quantity such as `"5us"`. Default: no bound.
    at_most: Option<Bound>,
    /// Likewise. Default: no bound.
    at_least: Option<Bound>,
    /// Likewise, or a word such as `"completed"`, or true or false. Default: any value.
    equals: Option<Bound>,
}

#[derive(Clone, Debug, Deserialize, Serialize, JsonSchema)]
#[serde(untagged, expecting = "expected a number, text in quotes, or true or false")]
enum Bound {
    Number(serde_json::Number),
    Text(String),
    Flag(bool),
}

pub struct Expectation {
    pub figure: String,
    /// Their quantities are in the figure's unit.
    bounds: Vec<(Relation, Value)>,
}

/// What a finished run's figures leave out.
#[derive(Clone, Copy, PartialEq)]
pub enum Missing {
    Nothing,
    /// Some messages never arrived. The accepted load is exact all the same if the measuring window has a set end.
    Messages {
        is_load_exact: bool,
    },
    /// The traffic got stuck, in a deadlock or otherwise.
    TheRest,
}

impl Missing {
    /// Whether that could change a figure. Counts are of what did happen, but times, means and rates are skewed.
    fn skews(self, figure: &str, found: &Value, result: &Value) -> bool {
        let is_measure = is_measure(figure, found);
        match (self, &Vec::from_iter(steps(figure))[..]) {
            (Self::Nothing, _) | (_, ["inventory", ..]) => false,
            (Self::Messages { is_load_exact }, ["accepted_load"]) => !is_load_exact,
            (Self::Messages { .. }, ["traffic", entry, ..]) => {
                is_measure && find(result, &format!("traffic.{entry}.messages.failed")) != Ok(&json!(0))
            }
            _ => is_measure,
        }
    }
}

/// Whether it is a time, a mean or a rate.
fn is_measure(figure: &str, found: &Value) -> bool {
    found.is_f64() || matches!(Unit::of(figure), Some(Unit::Picoseconds | Unit::BitsASecond))
}

/// Whether all the traffic that a figure is of comes from traces with nothing in them, as after a failed export.
fn is_of_nothing(figure: &str, result: &Value) -> bool {
    let is_empty =
        |entry: &Value| entry["trace"]["operations"] == 0 || entry["iteration_time_ps"].as_f64() == Some(0.0);
    match Vec::from_iter(steps(figure))[..] {
        ["inventory", ..] => false,
        ["traffic", entry, ..] => part_of(&result["traffic"], entry).is_some_and(is_empty),
        _ => result["traffic"].as_array().is_some_and(|all| all.iter().all(is_empty)),
    }
}

/// A finished run's `expectations`. Traffic that got stuck misses them, unless one of them is on the outcome, or is that
/// the network deadlocks.
pub fn judge_all(expectations: &[Expectation], result: &Value, missing: Missing) -> Vec<Value> {
    let is_of_the_ending = |it: &Expectation| match steps(&it.figure).next() {
        Some("deadlocked") => it.bounds.iter().all(|(_, bound)| bound == true),
        figure => figure == Some("outcome"),
    };
    let is_implied =
        missing == Missing::TheRest && !expectations.is_empty() && !expectations.iter().any(is_of_the_ending);
    let [.., equals] = RELATIONS;
    let implied = is_implied
        .then(|| Expectation { figure: "outcome".into(), bounds: vec![(equals, json!("completed"))] });
    expectations.iter().chain(&implied).map(|expectation| expectation.judge(result, missing)).collect()
}

impl Expectation {
    /// A `blank` result shows which figures there will be, so that a slip is found before the run.
    pub fn new(given: &ExpectKeys, keys: Keys, blank: &Value) -> Result<Self, Invalid> {
        let figure = &given.figure;
        let sample = find(blank, figure).map_err(|(problem, fix)| keys.invalid("figure", problem, fix))?;
        let mut bounds = Vec::new();
        for (relation @ (key, _), bound) in
            RELATIONS.into_iter().zip([&given.at_least, &given.at_most, &given.equals])
        {
            let value = match (bound, Unit::of(figure)) {
                (None, _) => continue,
                (Some(Bound::Text(text)), Some(unit)) => {
                    json!(unit.parse(text).map_err(|why| keys.invalid(
                        key,
                        why,
                        "give a unit of the figure's kind"
                    ))?)
                }
                (Some(bound), _) => json!(bound),
            };
            let (fits, form) = match sample {
                Value::Bool(_) => (value.is_boolean() && key == "equals", "`equals`, with true or false"),
                Value::String(_) => (value.is_string() && key == "equals", "`equals`, with text in quotes"),
                _ => (value.is_number(), "a number, without quotes"),
            };
            if !fits {
                let problem = format!("`{figure}` can't be compared with {value} in this way");
                return Err(keys.invalid(key, problem, format!("use {form}")));
            }
            bounds.push((relation, value));
        }
        if bounds.is_empty() {
            let problem = format!("nothing is expected of `{figure}`");
            return Err(keys.invalid("figure", problem, "add `at_most`, `at_least` or `equals`"));
        }
        Ok(Self { figure: figure.clone(), bounds })
    }

    /// Its entry in a result's `expectations`. A figure that was not measured in full meets no bound.
    fn judge(&self, result: &Value, missing: Missing) -> Value {
        let found = find(result, &self.figure).unwrap_or(&Value::Null);
        let is_skewed = missing.skews(&self.figure, found, result);
        let is_void = is_measure(&self.figure, found) && is_of_nothing(&self.figure, result);
        let found = if is_skewed || is_void { &Value::Null } else { found };
        let is_met = self.bounds.iter().all(|((_, holds), bound)| compare(found, bound).is_some_and(holds));
        let show = |value: &Value| match (value, Unit::of(&self.figure).zip(value.as_f64())) {
            (Value::Null, _) if is_skewed => "not known, since not all traffic arrived".to_owned(),
            (Value::Null, _) if is_void => "not known, since the trace is empty".to_owned(),
            (Value::Null, _) => "not known".to_owned(),
            (Value::String(word), _) => word.clone(),
            (_, Some((unit, number))) if number >= 0.0 => unit.show(number.round() as u64),
            _ => value.to_string().trim_end_matches(".0").to_owned(),
        };
        let terms = self.bounds.iter().map(|&((key, _), ref bound)| match key {
            "equals" => show(bound),
            _ => format!("{} {}", key.replace('_', " "), show(bound)),
        });
        let text = format!(
            "{} is {}, and must be {}",
            self.figure,
            show(found),
            Vec::from_iter(terms).join(" and ")
        );
        let mut entry = json!({ "figure": self.figure, "value": found, "met": is_met, "text": text });
        self.bounds.iter().for_each(|((key, _), bound)| entry[key] = bound.clone());
        entry
    }
}

fn compare(found: &Value, bound: &Value) -> Option<Ordering> {
    match (found.as_u64().zip(bound.as_u64()), found.as_f64().zip(bound.as_f64())) {
        (Some((found, bound)), _) => Some(found.cmp(&bound)),
        (_, Some((found, bound))) => found.partial_cmp(&bound),
        _ => (found == bound).then_some(Ordering::Equal),
    }
}

/// The parts of a figure's path. It may have the prefix that a sweep's columns have.
fn steps(figure: &str) -> impl Iterator<Item = &str> {
    figure.strip_prefix("network.").unwrap_or(figure).split('.')
}

/// The plain value at a path, or else a problem and its fix.
fn find<'a>(result: &'a Value, figure: &str) -> Result<&'a Value, (String, String)> {
    let options = |value: &Value| match value {
        Value::Object(table) => {
            format!("go on with one of {}", Vec::from_iter(table.keys().map(String::as_str)).join(", "))
        }
        Value::Array(list) => {
            format!("that list has {} entries, which count from 0 or go by their `name`", list.len())
        }
        _ => "end the path before it".to_owned(),
    };
    let mut value = result;
    for step in steps(figure) {
        let next = part_of(value, step);
        value = next.ok_or_else(|| (format!("the result has no `{step}` there"), options(value)))?;
    }
    match value {
        Value::Object(_) | Value::Array(_) => {
            Err((format!("`{figure}` is not a single figure"), options(value)))
        }
        _ => Ok(value),
    }
}
