//! The samples of probes, with neighbours merged if there are too many to draw.

use std::collections::BTreeMap;

use serde::Serialize;
use toml::Value;

use super::figures::rounded;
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
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    let rows = table.numbers(["probe", "channel", "time_ps", "value"])?;
    for ([probe, channel, time, value], quantity) in
        rows.into_iter().zip(table.labels("quantity", &QUANTITIES)?)
    {
        if time <= end_ps {
            let channel = channel.is_finite().then_some(channel as u8);
            lines.entry((probe as usize, quantity, channel)).or_default().push([time, value]);
        }
    }
    for ((probe, quantity, channel), samples) in lines {
        let (quantity, Some(probe)) = (QUANTITIES[quantity], probes.get_mut(probe)) else { continue };
        let samples_per_point = samples.len().div_ceil(points);
        let points = samples.chunks(samples_per_point).map(|some| merge(some, quantity)).collect();
        probe.lines.push(Line { quantity, channel, samples_per_point, points });
    }
    Ok(probes)
}

/// A queue keeps its peak, and anything else its mean.
fn merge(samples: &[[f64; 2]], quantity: &str) -> [f64; 2] {
    let values = samples.iter().map(|[_, value]| *value);
    let value = match quantity {
        "queue_bytes" => values.fold(0.0, f64::max),
        _ => rounded(values.sum::<f64>() / samples.len() as f64),
    };
    [samples[samples.len() - 1][0], value]
}

fn title(given: &Value) -> String {
    let word = |value: Option<&Value>| {
        value.map_or(String::new(), |it| it.as_str().map_or_else(|| it.to_string(), str::to_owned))
    };
    match (given.get("routers"), given.get("endpoint")) {
        (Some(ends), _) => format!("Router {} to router {}", word(ends.get(0)), word(ends.get(1))),
        (_, Some(endpoint)) => format!("The link to endpoint {endpoint}"),
        _ => format!("Endpoint {} to endpoint {}", word(given.get("from")), word(given.get("to"))),
    }
}
