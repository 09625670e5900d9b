//! What the ranks of each job were doing, at evenly spaced instants.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::Unreadable;
use crate::table::Table;

/// The most jobs that get a timeline.
const JOBS: usize = 8;

/// Each is a bit of a rank's state, from the lowest.
const ACTIVITIES: [&str; 3] = ["compute", "collective", "receive"];

#[derive(Serialize)]
pub struct Timeline {
    traffic: usize,
    /// The instants are in the middles of equal intervals, the first of which begins here.
    from_ps: f64,
    interval_ps: f64,
    /// By rank: a digit for each instant, with a bit for each activity that is under way.
    ranks: BTreeMap<usize, String>,
}

/// A rank, its activity, and from when to when.
type Span = (usize, usize, [f64; 2]);

pub fn read(table: &Table, instants: usize) -> Result<Vec<Timeline>, Unreadable> {
    let mut jobs = BTreeMap::<usize, Vec<Span>>::new();
    let rows = table.numbers(["traffic", "rank", "from_ps", "to_ps"])?;
    for ([traffic, rank, from, to], activity) in rows.into_iter().zip(table.labels("activity", &ACTIVITIES)?)
    {
        jobs.entry(traffic as usize).or_default().push((rank as usize, activity, [from, to]));
    }
    Ok(jobs.iter().take(JOBS).map(|(&traffic, spans)| Timeline::new(traffic, spans, instants)).collect())
}

impl Timeline {
    fn new(traffic: usize, spans: &[Span], instants: usize) -> Self {
        let times = || spans.iter().flat_map(|span| span.2);
        let from_ps = times().fold(f64::MAX, f64::min);
        let interval_ps = (times().fold(0.0, f64::max) - from_ps) / instants as f64;
        let mut ranks = BTreeMap::new();
        for &(rank, activity, times) in spans {
            let states = ranks.entry(rank).or_insert_with(|| vec![0u8; instants]);
            let [first, end] = times.map(|time| ((time - from_ps) / interval_ps).round() as usize);
            states.iter_mut().take(end).skip(first).for_each(|state| *state |= 1 << activity);
        }
        let digits = |states: Vec<u8>| states.into_iter().map(|state| char::from(b'0' + state)).collect();
        let ranks = ranks.into_iter().map(|(rank, states)| (rank, digits(states))).collect();
        Self { traffic, from_ps, interval_ps, ranks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_instant_shows_all_that_is_under_way_at_it() {
        let spans = [(0, 0, [100.0, 140.0]), (0, 1, [120.0, 160.0]), (4, 2, [160.0, 180.0])];
        assert_eq!(Vec::from_iter(Timeline::new(0, &spans, 8).ranks.into_values()), ["11332200", "00000044"]);
    }
}
