//! Which host has each LP. A host may have several ranges of them.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{LpId, Segment};

/// A model's LPs as consecutive ranges, each with the rank of the host that has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners {
    hosts: usize,
    /// The end of each range, and its host. Neighbours have different hosts, and no range is empty.
    ranges: Vec<(u32, usize)>,
}

impl Owners {
    /// From the end of each range, ascending, and the rank of its host.
    pub fn new(hosts: usize, ends: impl IntoIterator<Item = (u32, usize)>) -> Self {
        let mut ranges: Vec<(u32, usize)> = Vec::new();
        for (end, rank) in ends {
            if end > ranges.last().map_or(0, |&(end, _)| end) {
                ranges.pop_if(|&mut (_, last)| last == rank);
                ranges.push((end, rank));
            }
        }
        Self { hosts, ranges }
    }

    /// How many hosts there are. Some may have no LPs.
    pub fn hosts(&self) -> usize {
        self.hosts
    }

    /// How many LPs the model has.
    pub fn all_lps(&self) -> u32 {
        self.ranges.last().map_or(0, |&(end, _)| end)
    }

    /// Each range and the rank of its host, ascending.
    pub fn iter(&self) -> impl Iterator<Item = (Range<u32>, usize)> + Clone {
        self.ranges.iter().scan(0, |start, &(end, rank)| Some((std::mem::replace(start, end)..end, rank)))
    }

    /// The rank of the host that has an LP, if there is such an LP.
    pub fn rank_of(&self, lp: u32) -> Option<usize> {
        self.ranges.get(self.ranges.partition_point(|&(end, _)| end <= lp)).map(|&(_, rank)| rank)
    }

    /// The LPs of one host, ascending.
    pub fn lps_of(&self, rank: usize) -> Vec<Range<u32>> {
        self.iter().filter(|&(_, owner)| owner == rank).map(|(lps, _)| lps).collect()
    }

    /// The places of one host's LPs, if all LPs are counted host after host.
    pub fn places_of(&self, rank: usize) -> Range<u32> {
        let before =
            |rank| self.iter().filter(|&(_, owner)| owner < rank).map(|(lps, _)| lps.len() as u32).sum();
        before(rank)..before(rank + 1)
    }

    /// The ranks of the hosts that have any of these LPs.
    pub fn ranks_with(&self, lps: &[Range<u32>]) -> BTreeSet<usize> {
        let overlaps =
            |owned: &Range<u32>| lps.iter().any(|lps| lps.start.max(owned.start) < lps.end.min(owned.end));
        self.iter().filter(|(owned, _)| overlaps(owned)).map(|(_, rank)| rank).collect()
    }
}

/// The LPs that have these `places`, if those of the ranges `lps` are counted from zero.
pub fn at_places(lps: &[Range<u32>], places: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    let part = move |before: &mut u32, lps: &Range<u32>| {
        let (first, length) = (std::mem::replace(before, *before + lps.len() as u32), lps.len() as u32);
        let lp_at = |place: u32| lps.start + place.saturating_sub(first).min(length);
        Some(lp_at(places.start)..lp_at(places.end))
    };
    lps.iter().scan(0, part).filter(|part| !part.is_empty())
}

/// How many LPs a layout has.
pub fn count_lps(layout: &[Segment]) -> u32 {
    let lps: u64 = layout.iter().map(|segment| u64::from(segment.lps)).sum();
    assert!(lps <= LpId::LIMIT.into(), "a model may have {} LPs at most", LpId::LIMIT);
    lps as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbouring_ranges_of_one_host_are_joined_and_empty_ones_are_dropped() {
        let owners = Owners::new(3, [(4, 1), (4, 2), (6, 1), (9, 0), (12, 1)]);
        assert_eq!(owners.lps_of(1), [0..6, 9..12]);
        assert_eq!([0, 1, 2].map(|rank| owners.places_of(rank)), [0..3, 3..12, 12..12]);
        assert_eq!(owners.ranks_with(&[6..9, 10..10]), [0].into());
        assert_eq!(Vec::from_iter(at_places(&owners.lps_of(1), 5..8)), [5..6, 9..11]);
    }
}
