//! The moments that a scenario names: its faults, and its measuring window.

use serde::Serialize;
use toml::Value;
use warpsim_model::Time;

use super::names::number_or_name;

#[derive(Serialize)]
pub struct Timetable {
    faults: Vec<Fault>,
    measure_from_ps: Option<u64>,
    measure_to_ps: Option<u64>,
}

#[derive(Serialize)]
struct Fault {
    what: String,
    at_ps: u64,
    repair_ps: Option<u64>,
    /// A link that flaps goes down so many times, and so often.
    times: i64,
    every_ps: Option<u64>,
}

impl Timetable {
    pub fn new(scenario: &Value, result: &serde_json::Value) -> Self {
        let faults = scenario.get("faults").and_then(Value::as_array).into_iter().flatten();
        // Only the result knows the window that a run has found. If that begins at zero, it is the whole run.
        let found = |edge: &str| result["network"]["measuring_window_ps"][edge].as_u64();
        let is_given =
            scenario.get("output").and_then(|output| output.get("measure")).is_some_and(Value::is_table);
        let edge = |edge| match is_given {
            true => time(scenario, &["output", "measure", edge]),
            false => found(edge).filter(|_| found("from") > Some(0)),
        };
        Self {
            faults: faults.filter_map(fault).collect(),
            measure_from_ps: edge("from"),
            measure_to_ps: edge("to"),
        }
    }
}

fn fault(given: &Value) -> Option<Fault> {
    let number = |key| given.get(key).and_then(Value::as_integer);
    let what = match (given.get("kind")?.as_str()?, given.get("routers")) {
        ("link-down", Some(ends)) => {
            format!("link {}–{} down", number_or_name(ends.get(0)?), number_or_name(ends.get(1)?))
        }
        ("link-down", None) if given.get("endpoint").is_some() => {
            format!("endpoint {} down", number_or_name(given.get("endpoint")?))
        }
        ("link-down", None) => match number("random")? {
            1 => "1 link down".to_owned(),
            count => format!("{count} links down"),
        },
        ("router-down", _) => format!("router {} down", number_or_name(given.get("router")?)),
        (bug, _) => bug.to_owned(),
    };
    let [at_ps, repair_ps, every_ps] = ["at", "repair_at", "every"].map(|key| time(given, &[key]));
    Some(Fault { what, at_ps: at_ps?, repair_ps, times: number("times").unwrap_or(1), every_ps })
}

fn time(root: &Value, path: &[&str]) -> Option<u64> {
    let value = path.iter().try_fold(root, |value, key| value.get(key))?;
    value.clone().try_into().ok().map(|Time(picoseconds)| picoseconds)
}
