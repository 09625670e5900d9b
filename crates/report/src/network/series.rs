//! The time series, with neighbouring intervals merged if there are too many to draw.

use serde::Serialize;
use warpsim_model::Time;

use super::figures::rounded;
use crate::Unreadable;
use crate::table::Table;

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
    /// These are empty unless it is an Ethernet fabric.
    marked: Vec<f64>,
    trimmed: Vec<f64>,
    pauses: Vec<f64>,
    max_queue_bytes: Vec<f64>,
}

impl Series {
    pub fn end_ps(&self) -> f64 {
        self.interval_ps * self.accepted_load.len() as f64
    }
}

const COLUMNS: [&str; 12] = [
    "time_ps",
    "accepted_load",
    "bytes_delivered",
    "packets_dropped",
    "packets_retransmitted",
    "packets_delivered",
    "mean_packet_latency_ps",
    "max_packet_latency_ps",
    "packets_marked",
    "packets_trimmed",
    "pauses",
    "max_queue_bytes",
];
type Row = [f64; COLUMNS.len()];

/// The sums of some neighbouring rows.
#[derive(Clone, Default)]
struct Interval {
    load: f64,
    bytes: f64,
    dropped: f64,
    retransmitted: f64,
    delivered: f64,
    latency: f64,
    worst: Option<f64>,
    marked: f64,
    trimmed: f64,
    pauses: f64,
    longest_queue: f64,
}

impl Interval {
    fn add(&mut self, row: &Row) {
        let &[_, load, bytes, dropped, retransmitted, delivered, mean, max, marked, trimmed, pauses, queue] =
            row;
        self.load += load;
        self.bytes += bytes;
        self.dropped += dropped;
        self.retransmitted += retransmitted;
        self.marked += marked;
        self.trimmed += trimmed;
        self.pauses += pauses;
        self.longest_queue = self.longest_queue.max(queue);
        if delivered > 0.0 {
            self.delivered += delivered;
            self.latency += mean * delivered;
            self.worst = Some(max.max(self.worst.unwrap_or(0.0)));
        }
    }
}

pub fn read(table: &Table, sample_every: Time, points: usize) -> Result<Series, Unreadable> {
    let mut last = None;
    table.scan(["time_ps"], &[], |[time]| last = Some(time.max(last.unwrap_or(0.0))))?;
    let Some(last) = last else { return Ok(Series::default()) };
    let mut merger = Merger::new(last, sample_every.0.max(1) as f64, points);
    table.scan(COLUMNS, &[], |row| merger.add(&row))?;
    Ok(merger.finish())
}

/// Adds rows up in intervals. One without a row is one in which nothing happened.
struct Merger {
    /// The picoseconds of a row, and how many rows go into an interval.
    every: f64,
    merged: u64,
    intervals: Vec<Interval>,
    is_ethernet: bool,
}

impl Merger {
    fn new(last_time: f64, every: f64, points: usize) -> Self {
        let last = (last_time / every).round() as u64;
        let merged = last / points as u64 + 1;
        Self {
            every,
            merged,
            intervals: vec![Interval::default(); (last / merged) as usize + 1],
            is_ethernet: false,
        }
    }

    fn add(&mut self, row @ [time, .., queue]: &Row) {
        self.is_ethernet |= !queue.is_nan();
        if let Some(interval) =
            self.intervals.get_mut(((time / self.every).round() as u64 / self.merged) as usize)
        {
            interval.add(row);
        }
    }

    fn finish(self) -> Series {
        let Self { every, merged, intervals, is_ethernet } = self;
        let each = |value: &dyn Fn(&Interval) -> f64| intervals.iter().map(value).collect();
        let on_ethernet = |value: fn(&Interval) -> f64| if is_ethernet { each(&value) } else { Vec::new() };
        Series {
            interval_ps: every * merged as f64,
            accepted_load: each(&|sum| rounded(sum.load / merged as f64)),
            bytes_delivered: each(&|sum| sum.bytes),
            dropped: each(&|sum| sum.dropped),
            retransmitted: each(&|sum| sum.retransmitted),
            mean_latency_ps: each(&|sum| rounded(sum.latency / sum.delivered)),
            max_latency_ps: each(&|sum| sum.worst.unwrap_or(f64::NAN)),
            marked: on_ethernet(|sum| sum.marked),
            trimmed: on_ethernet(|sum| sum.trimmed),
            pauses: on_ethernet(|sum| sum.pauses),
            max_queue_bytes: on_ethernet(|sum| sum.longest_queue),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_intervals_weigh_latency_by_packets_and_count_a_gap_as_idle() {
        let row = |time, delivered, latency| {
            [time, 0.5, 100.0, 1.0, 0.0, delivered, latency, latency, 2.0, 0.0, 0.0, latency]
        };
        let mut merger = Merger::new(50.0, 10.0, 3);
        [row(0.0, 1.0, 10.0), row(10.0, 3.0, 50.0), row(50.0, 1.0, 7.0)]
            .iter()
            .for_each(|row| merger.add(row));
        let series = merger.finish();
        assert_eq!(series.interval_ps, 20.0);
        assert_eq!(series.accepted_load, [0.5, 0.0, 0.25]);
        assert_eq!(series.bytes_delivered, [200.0, 0.0, 100.0]);
        assert_eq!((series.mean_latency_ps[0], series.max_latency_ps[0]), (40.0, 50.0));
        assert_eq!((series.marked[0], series.max_queue_bytes[0]), (4.0, 50.0));
        assert!(series.mean_latency_ps[1].is_nan());
    }
}
