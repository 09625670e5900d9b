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
    let mut extents = BTreeMap::<usize, [f64; 2]>::new();
    table.scan(["traffic", "from_ps", "to_ps"], &[], |[traffic, from, to]| {
        let [first, last] = extents.entry(traffic as usize).or_insert([from, to]);
        (*first, *last) = (first.min(from), last.max(to));
    })?;
    let start = |(traffic, extent)| (traffic, Sampler::new(extent, instants));
    let mut jobs = BTreeMap::from_iter(extents.into_iter().take(JOBS).map(start));
    let columns = ["traffic", "rank", "activity", "from_ps", "to_ps"];
    table.scan(columns, &ACTIVITIES, |[traffic, rank, activity, from, to]| {
        jobs.entry(traffic as usize)
            .and_modify(|job| job.add((rank as usize, activity as usize, [from, to])));
    })?;
    Ok(jobs.into_iter().map(|(traffic, job)| job.finish(traffic)).collect())
}

/// A timeline in the making.
struct Sampler {
    from_ps: f64,
    interval_ps: f64,
    instants: usize,
    states: BTreeMap<usize, Vec<u8>>,
}

impl Sampler {
    fn new([from_ps, to_ps]: [f64; 2], instants: usize) -> Self {
        Self { from_ps, interval_ps: (to_ps - from_ps) / instants as f64, instants, states: BTreeMap::new() }
    }

    fn add(&mut self, (rank, activity, times): Span) {
        let states = self.states.entry(rank).or_insert_with(|| vec![0; self.instants]);
        let [first, end] = times.map(|time| ((time - self.from_ps) / self.interval_ps).round() as usize);
        states.iter_mut().take(end).skip(first).for_each(|state| *state |= 1 << activity);
    }

    fn finish(self, traffic: usize) -> Timeline {
        let digits = |states: Vec<u8>| states.into_iter().map(|state| char::from(b'0' + state)).collect();
        let ranks = self.states.into_iter().map(|(rank, states)| (rank, digits(states))).collect();
        Timeline { traffic, from_ps: self.from_ps, interval_ps: self.interval_ps, ranks }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_instant_shows_all_that_is_under_way_at_it() {
        let spans = [(0, 0, [100.0, 140.0]), (0, 1, [120.0, 160.0]), (4, 2, [160.0, 180.0])];
        let mut sampler = Sampler::new([100.0, 180.0], 8);
        spans.into_iter().for_each(|span| sampler.add(span));
        assert_eq!(Vec::from_iter(sampler.finish(0).ranks.into_values()), ["11332200", "00000044"]);
    }
}
