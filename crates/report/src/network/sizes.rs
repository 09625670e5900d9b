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
    let mut classes = Classes::default();
    table.scan(COLUMNS, &[], |row| classes.add(row))?;
    Ok(classes.finish())
}

/// By the power of two.
#[derive(Default)]
struct Classes(BTreeMap<u64, Sums>);

#[derive(Default)]
struct Sums {
    bytes: f64,
    count: usize,
    completion: Histogram,
    slowdown: Histogram,
}

impl Classes {
    fn add(&mut self, [bytes, created, latency, acknowledged, idle]: Row) {
        if !latency.is_nan() {
            let sums = self.0.entry((bytes as u64).next_power_of_two()).or_default();
            sums.bytes += bytes;
            sums.count += 1;
            sums.completion.add(latency.max(acknowledged - created));
            sums.slowdown.add(latency / idle);
        }
    }

    fn finish(self) -> Vec<SizeClass> {
        let class = |Sums { bytes, count, completion, slowdown }| SizeClass {
            mean_bytes: rounded(bytes / count as f64),
            count,
            completion_ps: completion.spread(),
            slowdown: slowdown.spread(),
        };
        self.0.into_values().map(class).collect()
    }
}

/// How many values there are of each that a chart can tell apart. None is negative, so their bits are in their order.
#[derive(Default)]
struct Histogram(BTreeMap<u64, usize>);

impl Histogram {
    fn add(&mut self, value: f64) {
        if value.is_finite() {
            *self.0.entry(rounded(value).to_bits()).or_default() += 1;
        }
    }

    fn spread(&self) -> Spread {
        let [p50, p99] = [50, 99].map(|percent| {
            let (rank, mut seen) = ((self.0.values().sum::<usize>() * percent).div_ceil(100), 0);
            let bin = self.0.iter().find(|&(_, count)| {
                seen += count;
                seen >= rank
            });
            bin.map_or(f64::NAN, |(&bits, _)| f64::from_bits(bits))
        });
        Spread { p50, p99 }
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
        let mut classes = Classes::default();
        rows.into_iter().for_each(|row| classes.add(row));
        assert_eq!(classes.finish(), [SizeClass { mean_bytes: 812.0, count: 2, completion_ps, slowdown }]);
    }
}
