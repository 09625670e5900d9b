//! Completion time and slowdown by the size of a message, from the `messages` table.

use std::collections::BTreeMap;

use serde::Serialize;

use super::figures::rounded;
use crate::Unreadable;
use crate::table::Table;

/// The messages whose sizes round up to one power of two.
#[derive(Debug, PartialEq, Serialize)]
pub struct SizeClass {
    mean_bytes: f64,
    count: usize,
    /// Until the sender knew that all had arrived, where that is recorded; and otherwise until it had.
    completion_ps: Spread,
    /// Latency, over what it would be in an idle network.
    slowdown: Spread,
}

#[derive(Debug, PartialEq, Serialize)]
struct Spread {
    p50: f64,
    p99: f64,
}

const COLUMNS: [&str; 5] = ["bytes", "created_ps", "latency_ps", "acknowledged_ps", "idle_latency_ps"];
type Row = [f64; COLUMNS.len()];

pub fn read(table: &Table) -> Result<Vec<SizeClass>, Unreadable> {
    Ok(classify(&table.numbers(COLUMNS)?))
}

fn classify(rows: &[Row]) -> Vec<SizeClass> {
    let mut classes = BTreeMap::<u64, Vec<&Row>>::new();
    for row in rows.iter().filter(|[_, _, latency, ..]| !latency.is_nan()) {
        classes.entry((row[0] as u64).next_power_of_two()).or_default().push(row);
    }
    let completion = |&[_, created, latency, acknowledged, _]: &Row| latency.max(acknowledged - created);
    let class = |rows: Vec<&Row>| SizeClass {
        mean_bytes: rounded(rows.iter().map(|[bytes, ..]| bytes).sum::<f64>() / rows.len() as f64),
        count: rows.len(),
        completion_ps: Spread::of(rows.iter().copied().map(completion)),
        slowdown: Spread::of(rows.iter().map(|[_, _, latency, _, idle]| latency / idle)),
    };
    classes.into_values().map(class).collect()
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values = Vec::from_iter(values.filter(|value| value.is_finite()));
        values.sort_unstable_by(f64::total_cmp);
        let rank = |percent: usize| (values.len() * percent).div_ceil(100).saturating_sub(1);
        let [p50, p99] =
            [50, 99].map(|percent| values.get(rank(percent)).map_or(f64::NAN, |&at| rounded(at)));
        Self { p50, p99 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_leaves_out_what_failed_and_waits_for_the_acknowledgement_if_there_is_one() {
        let none = f64::NAN;
        let rows = [
            [600.0, 5.0, 10.0, 25.0, 10.0],
            [1024.0, 5.0, 40.0, none, 10.0],
            [2000.0, 5.0, none, none, 10.0],
        ];
        let (completion_ps, slowdown) = (Spread { p50: 20.0, p99: 40.0 }, Spread { p50: 1.0, p99: 4.0 });
        assert_eq!(classify(&rows), [SizeClass { mean_bytes: 812.0, count: 2, completion_ps, slowdown }]);
    }
}
