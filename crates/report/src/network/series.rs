//! The time series, with neighbouring intervals merged if there are too many to draw.

use std::collections::BTreeMap;

use serde::Serialize;
use warpsim_model::Time;

use crate::table::Table;
use crate::{Unreadable, rounded};

/// Equal intervals, from time zero.
#[derive(Default, Serialize)]
pub struct Series {
    interval_ps: f64,
    accepted_load: Vec<f64>,
    bytes_delivered: Vec<f64>,
    dropped: Vec<f64>,
    retransmitted: Vec<f64>,
    mean_latency_ps: Vec<f64>,
    max_latency_ps: Vec<f64>,
}

const COLUMNS: [&str; 8] = [
    "time_ps",
    "accepted_load",
    "bytes_delivered",
    "packets_dropped",
    "packets_retransmitted",
    "packets_delivered",
    "mean_packet_latency_ps",
    "max_packet_latency_ps",
];

pub fn read(table: &Table, sample_every: Time, points: usize) -> Result<Series, Unreadable> {
    Ok(merge(&table.numbers(COLUMNS)?, sample_every.0.max(1) as f64, points))
}

/// An interval without a row is one in which nothing happened.
fn merge(rows: &[[f64; 8]], every: f64, points: usize) -> Series {
    let Some(last) = rows.iter().map(|[time, ..]| *time).reduce(f64::max) else { return Series::default() };
    let samples = (last / every).round() + 1.0;
    let merged = (samples / points as f64).ceil();
    let mut groups = BTreeMap::<usize, Vec<_>>::new();
    for row in rows {
        groups.entry(((row[0] / every).round() / merged) as usize).or_default().push(*row);
    }
    let mut series = Series { interval_ps: every * merged, ..Series::default() };
    for interval in 0..(samples / merged).ceil() as usize {
        let mut sums = [0.0; 6];
        let mut worst = f64::NAN;
        for [_, load, bytes, dropped, resent, delivered, mean, max] in
            groups.remove(&interval).unwrap_or_default()
        {
            let latency = if delivered > 0.0 { mean * delivered } else { 0.0 };
            sums.iter_mut()
                .zip([load, bytes, dropped, resent, delivered, latency])
                .for_each(|(sum, part)| *sum += part);
            worst = worst.max(max);
        }
        let [load, bytes, dropped, resent, delivered, latency] = sums;
        series.accepted_load.push(rounded(load / merged));
        series.bytes_delivered.push(bytes);
        series.dropped.push(dropped);
        series.retransmitted.push(resent);
        series.mean_latency_ps.push(rounded(latency / delivered));
        series.max_latency_ps.push(worst);
    }
    series
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_intervals_weigh_latency_by_packets_and_count_a_gap_as_idle() {
        let row = |time, delivered, latency| [time, 0.5, 100.0, 1.0, 0.0, delivered, latency, latency];
        let series = merge(&[row(0.0, 1.0, 10.0), row(10.0, 3.0, 50.0), row(50.0, 1.0, 7.0)], 10.0, 3);
        assert_eq!(series.interval_ps, 20.0);
        assert_eq!(series.accepted_load, [0.5, 0.0, 0.25]);
        assert_eq!(series.bytes_delivered, [200.0, 0.0, 100.0]);
        assert_eq!((series.mean_latency_ps[0], series.max_latency_ps[0]), (40.0, 50.0));
        assert!(series.mean_latency_ps[1].is_nan());
    }
}
