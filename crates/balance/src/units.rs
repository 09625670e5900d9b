//! The runs of segments that go to hosts whole.

use std::collections::BTreeSet;

use warpsim_model::{LpId, Segment, Time};

/// The leader partitions between two heartbeats, so light neighbours are joined where there would be more than this.
const MOST_UNITS: usize = 4096;

/// The lookaheads at which a layout could be cut, the longest first. Each takes in the seams that are not much shorter.
pub(crate) fn lookaheads(layout: &[Segment]) -> Vec<Time> {
    let seams = BTreeSet::from_iter(layout.iter().rev().skip(1).map(|segment| segment.lookahead));
    let with_shorter = |longest: &Time| seams.range(Time(longest.0 - longest.0 / 5)..).next().copied();
    let next = |last: &Time| with_shorter(seams.range(..last).next_back()?);
    std::iter::successors(seams.last().and_then(with_shorter), next).collect()
}

/// A layout whose segments are joined into *units*.
#[derive(Clone, Debug)]
pub(crate) struct Units {
    /// The LP after each, and its weight.
    pub ends: Vec<u32>,
    pub weights: Vec<f64>,
}

impl Units {
    /// Those that seams of at least this `lookahead` part.
    pub fn new(layout: &[Segment], lookahead: Time) -> Self {
        let weight_of = |segment: &Segment| f64::from(segment.weight.max(1));
        let are_many = layout.iter().filter(|segment| segment.lookahead >= lookahead).count() > MOST_UNITS;
        let least =
            if are_many { layout.iter().map(weight_of).sum::<f64>() / MOST_UNITS as f64 } else { 0.0 };
        let (mut units, mut end, mut weight) = (Self { ends: Vec::new(), weights: Vec::new() }, 0, 0.0);
        for (place, segment) in layout.iter().enumerate() {
            (end, weight) = (end + segment.lps, weight + weight_of(segment));
            if segment.lookahead >= lookahead && weight >= least || place + 1 == layout.len() {
                units.ends.push(end);
                units.weights.push(std::mem::take(&mut weight));
            }
        }
        units
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// How many LPs a unit has.
    pub fn lps(&self, unit: usize) -> u32 {
        self.ends[unit] - unit.checked_sub(1).map_or(0, |before| self.ends[before])
    }

    /// The unit that has an LP.
    pub fn of(&self, LpId(lp): LpId) -> usize {
        self.ends.partition_point(|&end| end <= lp).min(self.len() - 1)
    }
}
