//! The samples of probes, with neighbours merged if there are too many to draw.

use std::collections::BTreeMap;

use serde::Serialize;
use toml::Value;

use super::figures::rounded;
use super::names::number_or_name;
use crate::Unreadable;
use crate::table::Table;

/// The most probes that are drawn.
const PROBES: usize = 16;
const QUANTITIES: [&str; 7] =
    ["queue_bytes", "utilisation", "paused", "window_bytes", "in_flight_bytes", "rate_bps", "round_trip_ps"];

#[derive(Serialize)]
pub struct Probe {
    title: String,
    lines: Vec<Line>,
}

#[derive(Serialize)]
struct Line {
    quantity: &'static str,
    channel: Option<u8>,
    samples_per_point: usize,
    /// Times and values.
    points: Vec<[f64; 2]>,
}

/// Samples after `end_ps` are left out: timers keep a run going long after its traffic.
pub fn read(table: &Table, scenario: &Value, end_ps: f64, points: usize) -> Result<Vec<Probe>, Unreadable> {
    let given = scenario.get("output").and_then(|output| output.get("probes")?.as_array());
    let given = given.into_iter().flatten().take(PROBES);
    let mut probes = Vec::from_iter(given.map(|given| Probe { title: title(given), lines: Vec::new() }));
    let mut counts = BTreeMap::<LineId, usize>::new();
    scan(table, end_ps, |line, _| *counts.entry(line).or_default() += 1)?;
    let mut lines = BTreeMap::from_iter(
        counts.into_iter().map(|(line, count)| (line, (count.div_ceil(points), Vec::<Point>::new()))),
    );
    scan(table, end_ps, |line, sample| {
        let Some((samples_per_point, points)) = lines.get_mut(&line) else { return };
        let open = points.pop_if(|last| last.samples < *samples_per_point);
        points.push(open.unwrap_or_default().with(sample));
    })?;
    for ((probe, quantity, channel), (samples_per_point, points)) in lines {
        let (quantity, Some(probe)) = (QUANTITIES[quantity], probes.get_mut(probe)) else { continue };
        let points = points.iter().map(|point| [point.time, point.value(quantity)]).collect();
        probe.lines.push(Line { quantity, channel, samples_per_point, points });
    }
    Ok(probes)
}

/// A probe, a quantity and a channel.
type LineId = (usize, usize, Option<u8>);

/// Visits the time and the value of each sample that is drawn.
fn scan(table: &Table, end_ps: f64, mut visit: impl FnMut(LineId, [f64; 2])) -> Result<(), Unreadable> {
    let columns = ["probe", "quantity", "channel", "time_ps", "value"];
    table.scan(columns, &QUANTITIES, |[probe, quantity, channel, time, value]| {
        if time <= end_ps && (probe as usize) < PROBES {
            visit(
                (probe as usize, quantity as usize, channel.is_finite().then_some(channel as u8)),
                [time, value],
            );
        }
    })
}

/// Some neighbouring samples, at the time of the last.
#[derive(Default)]
struct Point {
    time: f64,
    samples: usize,
    sum: f64,
    peak: f64,
}

impl Point {
    fn with(self, [time, value]: [f64; 2]) -> Self {
        Self { time, samples: self.samples + 1, sum: self.sum + value, peak: self.peak.max(value) }
    }

    /// A queue keeps its peak, and anything else its mean.
    fn value(&self, quantity: &str) -> f64 {
        if quantity == "queue_bytes" { self.peak } else { rounded(self.sum / self.samples as f64) }
    }
}

fn title(given: &Value) -> String {
    let word = |value: Option<&Value>| value.map(number_or_name).unwrap_or_default();
    match (given.get("routers"), given.get("endpoint")) {
        (Some(ends), _) => format!("Router {} to router {}", word(ends.get(0)), word(ends.get(1))),
        (_, Some(endpoint)) => format!("The link to endpoint {}", number_or_name(endpoint)),
        _ => format!("Endpoint {} to endpoint {}", word(given.get("from")), word(given.get("to"))),
    }
}
