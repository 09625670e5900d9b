//! A result's figures: their names, and how people would write them.

use serde_json::{Map, Value};
use warpsim_model::expectation::Unit;

/// The endings of a name that only give its unit.
pub const UNIT_SUFFIXES: [&str; 3] = ["_ps", "_bps", "_bytes"];

/// Names each plain value as `--set` would: by its keys and positions, joined by dots, after the `name` of the whole.
pub fn flatten(name: &str, value: Value, figures: &mut Map<String, Value>) {
    let part = |part: &str| if name.is_empty() { part.to_owned() } else { format!("{name}.{part}") };
    let is_of_any_length = || {
        ["network.deadlock_cycle", "network.expectations", ".warnings"].iter().any(|it| name.ends_with(it))
    };
    match value {
        Value::Object(fields) => {
            fields.into_iter().for_each(|(key, value)| flatten(&part(&key), value, figures))
        }
        // In a table it would take a column for each item.
        Value::Array(_) if is_of_any_length() => {}
        Value::Array(list) => list
            .into_iter()
            .enumerate()
            .for_each(|(at, value)| flatten(&part(&at.to_string()), value, figures)),
        plain => _ = figures.entry(name).or_insert(plain),
    }
}

/// A value of the figure with this `name`, in a unit that suits it, to so many significant `digits`.
pub fn show(name: &str, value: f64, digits: usize) -> String {
    let (base, units): (f64, &[&str]) = match Unit::of(name) {
        Some(Unit::Picoseconds) => (1e3, &[" ps", " ns", " µs", " ms", " s"]),
        Some(Unit::BitsASecond) => (1e3, &[" bps", " Kbps", " Mbps", " Gbps", " Tbps", " Pbps"]),
        Some(Unit::Bytes) => (1e3, &[" B", " KB", " MB", " GB", " TB", " PB"]),
        None if value.fract() == 0.0 || value.abs() >= 1e4 => return format!("{value:.0}"),
        None => (1.0, &[""]),
    };
    let power = (1..units.len()).take_while(|&power| value.abs() >= base.powi(power as i32)).count();
    let scaled = value / base.powi(power as i32);
    let whole_digits = if scaled == 0.0 { digits as i32 } else { scaled.abs().log10().floor() as i32 + 1 };
    format!("{scaled:.*}{}", (digits as i32 - whole_digits).max(0) as usize, units[power])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_is_shown_in_its_unit_whatever_its_entry_is_called() {
        assert_eq!(show("network.traffic.0.iteration_time_ps", 126_234e6, 4), "126.2 ms");
        assert_eq!(show("traffic.ps.memory_bytes", 55.64e9, 3), "55.6 GB");
        assert_eq!(show("network.inventory.price", 23_894_400.0, 3), "23894400");
        assert_eq!(show("network.accepted_load", 0.012_345, 3), "0.0123");
    }
}
