//! The moments that a scenario names: its faults, and its measuring window.

use serde::Serialize;
use toml::Value;
use warpsim_model::Time;

use super::names::number_or_name;

/// More marks than this would hide the chart.
const MARKED_FLAPS: i64 = 50;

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
            faults: faults.filter_map(repeated_fault).flatten().collect(),
            measure_from_ps: edge("from"),
            measure_to_ps: edge("to"),
        }
    }
}

/// A link that flaps has a fault for each outage.
fn repeated_fault(given: &Value) -> Option<Vec<Fault>> {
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
    let (at, repair, every) = (time(given, &["at"])?, time(given, &["repair_at"]), time(given, &["every"]));
    let nth = |count: i64| {
        let later = |time: u64| time.saturating_add(every.unwrap_or(0).saturating_mul(count as u64));
        Fault { what: what.clone(), at_ps: later(at), repair_ps: repair.map(later) }
    };
    Some((0..number("times").unwrap_or(1).min(MARKED_FLAPS)).map(nth).collect())
}

fn time(root: &Value, path: &[&str]) -> Option<u64> {
    let value = path.iter().try_fold(root, |value, key| value.get(key))?;
    value.clone().try_into().ok().map(|Time(picoseconds)| picoseconds)
}
