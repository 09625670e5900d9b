//! The moments that a scenario names: its faults, and its measuring window.

use serde::Serialize;
use toml::Value;
use warpsim_model::Time;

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
    pub fn new(scenario: &Value) -> Self {
        let faults = scenario.get("faults").and_then(Value::as_array).into_iter().flatten();
        Self {
            faults: faults.filter_map(fault).collect(),
            measure_from_ps: time(scenario, &["output", "measure", "from"]),
            measure_to_ps: time(scenario, &["output", "measure", "to"]),
        }
    }
}

fn fault(given: &Value) -> Option<Fault> {
    let number = |key| given.get(key).and_then(Value::as_integer);
    let what = match (given.get("kind")?.as_str()?, given.get("routers")) {
        ("link-down", Some(ends)) => format!("link {}–{} down", ends.get(0)?, ends.get(1)?),
        ("link-down", None) => match number("random")? {
            1 => "1 link down".to_owned(),
            count => format!("{count} links down"),
        },
        ("router-down", _) => format!("router {} down", number("router")?),
        (bug, _) => bug.to_owned(),
    };
    Some(Fault { what, at_ps: time(given, &["at"])?, repair_ps: time(given, &["repair_at"]) })
}

fn time(root: &Value, path: &[&str]) -> Option<u64> {
    let value = path.iter().try_fold(root, |value, key| value.get(key))?;
    value.clone().try_into().ok().map(|Time(picoseconds)| picoseconds)
}
