//! Measured load: how the work lies along a run of consecutive LPs.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

use crate::Traffic;
use warpsim_catalog::Owners;

/// What one host has lately had to do in a second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The time that all its workers together spent on events that were not undone.
    pub work: Duration,
    /// The time for which other hosts may have had to wait for that work.
    pub busy: Duration,
    /// How far GVT moved.
    pub stride: Time,
    /// In how many rounds it did.
    pub rounds: u32,
    /// The events of its blocks.
    pub profile: Profile,
    /// Those of them that came from other segments.
    pub traffic: Traffic,
}

/// Stretches of LPs, one after another, each with the load that is spread evenly over it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile(Vec<Stretch>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    lps: u32,
    load: u32,
}

impl Profile {
    /// From the load of each LP, in stretches that have at most one part in `grain` of the load and of the LPs.
    pub fn of_lps(loads: &[u32], grain: usize) -> Self {
        Self::coarsen(loads.iter().map(|&load| Stretch { lps: 1, load }), grain)
    }

    /// The same from stretches of LPs, each as its length and its load.
    pub fn of_stretches(stretches: &[(u32, u32)], grain: usize) -> Self {
        Self::coarsen(stretches.iter().map(|&(lps, load)| Stretch { lps, load }), grain)
    }

    /// The profile of a whole model, from those of its hosts by rank. A host's has its ranges one after another.
    pub fn of_hosts(owners: &Owners, hosts: &[&Self]) -> Self {
        let mut places = vec![0; hosts.len()];
        let stretches = owners.iter().flat_map(|(lps, rank)| {
            let first = places[rank];
            places[rank] += lps.len() as u32;
            hosts[rank].part(first..places[rank])
        });
        Self(stretches.collect())
    }

    fn part(&self, lps: Range<u32>) -> Vec<Stretch> {
        let inside = self.ends().filter(|&end| lps.start < end && end < lps.end);
        let ends = Vec::from_iter([lps.start].into_iter().chain(inside).chain([lps.end]));
        let stretch =
            |(ends, load): (&[u32], &f64)| Stretch { lps: ends[1] - ends[0], load: load.round() as u32 };
        ends.windows(2).zip(&self.loads_up_to(&ends)[1..]).map(stretch).collect()
    }

    /// The load that each host would have.
    pub fn by_host(&self, owners: &Owners) -> Vec<f64> {
        let (ends, mut loads) =
            (Vec::from_iter(owners.iter().map(|(lps, _)| lps.end)), vec![0.0; owners.hosts()]);
        owners.iter().zip(self.loads_up_to(&ends)).for_each(|((_, rank), load)| loads[rank] += load);
        loads
    }

    /// The mean of two profiles of the same LPs, at the total of `other`, which has the given `share` in it.
    #[must_use]
    pub fn blend(&self, other: &Self, share: f64, grain: usize) -> Self {
        let mut ends = Vec::from_iter(self.ends().chain(other.ends()));
        ends.sort_unstable();
        ends.dedup();
        let (mine, others) = (self.loads_up_to(&ends), other.loads_up_to(&ends));
        let keep = (1.0 - share) * other.total() as f64 / self.total().max(1) as f64;
        let stretch = |i: usize| Stretch {
            lps: ends[i] - if i == 0 { 0 } else { ends[i - 1] },
            load: (mine[i] * keep + others[i] * share).round() as u32,
        };
        Self::coarsen((0..ends.len()).map(stretch), grain)
    }

    /// The load of all its LPs.
    pub fn total(&self) -> u64 {
        self.0.iter().map(|stretch| u64::from(stretch.load)).sum()
    }

    /// For each of the ascending `ends`, the load of the LPs from the one before it, or from the first.
    pub fn loads_up_to(&self, ends: &[u32]) -> Vec<f64> {
        let mut stretches = self.ends().zip(&self.0).peekable();
        let (mut passed, mut counted) = (0.0, 0.0);
        let load = |&lp: &u32| {
            while let Some((_, stretch)) = stretches.next_if(|&(end, _)| end <= lp) {
                passed += f64::from(stretch.load);
            }
            let part = stretches.peek().map_or(0.0, |&(end, stretch)| {
                f64::from(stretch.load) * (1.0 - f64::from(end - lp) / f64::from(stretch.lps))
            });
            passed + part - std::mem::replace(&mut counted, passed + part)
        };
        ends.iter().map(load).collect()
    }

    fn ends(&self) -> impl Iterator<Item = u32> {
        self.0.iter().scan(0, |end: &mut u32, stretch| {
            *end = end.saturating_add(stretch.lps);
            Some(*end)
        })
    }

    /// A stretch that is over the limit stays by itself, so a hot LP is placed exactly.
    fn coarsen(fine: impl Iterator<Item = Stretch> + Clone, grain: usize) -> Self {
        let part = |of: fn(Stretch) -> u32| {
            let total: u64 = fine.clone().map(|stretch| u64::from(of(stretch))).sum();
            total.div_ceil(grain as u64).min(u32::MAX.into()) as u32
        };
        let most = Stretch { lps: part(|stretch| stretch.lps), load: part(|stretch| stretch.load) };
        let fits = |a: u32, b: u32, most: u32| a.checked_add(b).is_some_and(|sum| sum <= most);
        let mut coarse: Vec<Stretch> = Vec::new();
        for next in fine {
            match coarse.last_mut() {
                Some(last) if fits(last.lps, next.lps, most.lps) && fits(last.load, next.load, most.load) => {
                    *last = Stretch { lps: last.lps + next.lps, load: last.load + next.load };
                }
                _ => coarse.push(next),
            }
        }
        Self(coarse)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_lp_is_placed_exactly_in_a_coarse_profile_and_in_a_blend() {
        let mut loads = [2; 1000];
        let even = Profile::of_lps(&loads, 8);
        loads[500] = 8002;
        let hot = Profile::of_lps(&loads, 8);
        assert!(hot.0.len() < 12);
        assert_eq!(hot.loads_up_to(&[500, 501, 1000, 2000]), [1000.0, 8002.0, 998.0, 0.0]);
        assert_eq!(even.blend(&hot, 0.25, 8).loads_up_to(&[500, 501]), [4000.0, 2008.0]);
    }

    #[test]
    fn the_profiles_of_hosts_with_several_ranges_are_put_in_the_order_of_the_lps() {
        let owners = Owners::new(2, [(2, 0), (3, 1), (5, 0)]);
        let whole =
            Profile::of_hosts(&owners, &[&Profile::of_lps(&[1, 2, 4, 5], 99), &Profile::of_lps(&[3], 1)]);
        assert_eq!(whole.loads_up_to(&[1, 2, 3, 4, 5]), [1.0, 2.0, 3.0, 4.0, 5.0]);
        assert_eq!(whole.by_host(&owners), [12.0, 3.0]);
    }
}
