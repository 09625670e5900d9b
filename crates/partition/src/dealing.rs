//! A block-cyclic partition: ranges of LPs are dealt out to the hosts in turn, so that neighbours go to different
//! hosts.
//!
//! Load is seldom even, and busy LPs tend to be neighbours: the nodes of one job, or one stage of a pipeline. A host
//! that has one long range may have all of them. A host that has several short ranges has a part of each hot spot.

use std::cmp::Reverse;
use std::ops::Range;

use warpsim_model::Time;

use super::seams::Seams;

/// A host gets about this many ranges. More would be fairer, but would send more events between hosts where
/// neighbours talk most, and a host that takes over from others would have to read more of their files.
const RANGES_FOR_A_HOST: usize = 8;
/// Fewer hosts than this keep one range each, until they are divided by a measured load. A job then mostly lies
/// within one host, which can run far ahead of the others without waiting for rounds between them.
const FEWEST_HOSTS: usize = 8;
/// Even fewer hosts are dealt several ranges if each range would have this many groups. Most jobs then still lie within
/// one, and ranges let several workers share the frames for a peer.
const GROUPS_IN_A_LONG_RANGE: usize = 8;

/// Ranges of segments, ascending, each with the rank of its host.
pub(super) type Deal = Vec<(Range<usize>, usize)>;

impl Seams {
    /// Whether the seams of at least this `lookahead` part groups whose insides are more closely joined, as those of a
    /// dragonfly or the pods of a tree are. Such groups are about equally far from each other, so dealing them
    /// loses no locality. In a torus all seams are alike.
    pub(super) fn has_groups(&self, lookahead: Time) -> bool {
        self.lookahead[1..self.lookahead.len().max(2) - 1].iter().any(|&seam| seam < lookahead)
    }

    /// Whether this many `hosts` should be dealt the groups that `lookahead` parts, before any load is measured.
    pub(super) fn is_worth_dealing(&self, hosts: usize, lookahead: Time) -> bool {
        let groups = self.lookahead.iter().filter(|&&seam| seam >= lookahead).count();
        hosts >= FEWEST_HOSTS || groups >= hosts * RANGES_FOR_A_HOST * GROUPS_IN_A_LONG_RANGE
    }

    /// Deals the segments out in proportion to `shares`, and cuts no seam that is shorter than `lookahead`.
    pub(super) fn deal(&self, shares: &[usize], lookahead: Time) -> Deal {
        let load = |range: &Range<usize>| self.load[range.end] - self.load[range.start];
        let mut ranges = self.ranges_to_deal(shares.len() * RANGES_FOR_A_HOST, lookahead);
        // The heaviest go first, so that the lightest are left to even the hosts out. Equal ones go round in turn.
        ranges.sort_by_key(|range| Reverse(load(range)));
        let (mut loads, mut deal) = (vec![0; shares.len()], Deal::new());
        for range in ranges {
            let burden = |rank: usize| (loads[rank] + load(&range)) as f64 / shares[rank] as f64;
            let rank = (0..shares.len()).min_by(|&a, &b| burden(a).total_cmp(&burden(b))).unwrap_or(0);
            loads[rank] += load(&range);
            deal.push((range, rank));
        }
        deal.sort_by_key(|(range, _)| range.start);
        deal
    }

    /// Ranges of which none has more than one part in `parts` of the load or of the weight, as far as the seams
    /// allow. So LPs that are quiet now are spread too.
    fn ranges_to_deal(&self, parts: usize, lookahead: Time) -> Vec<Range<usize>> {
        let (all, equal) = (0..self.lps.len() - 1, vec![1; parts]);
        let by_weight = Self { load: self.weight.clone(), ..self.clone() };
        let mut cuts = [self, &by_weight].map(|seams| seams.split_at(&all, &equal, lookahead)).concat();
        cuts.sort_unstable();
        cuts.dedup();
        cuts.windows(2).map(|ends| ends[0]..ends[1]).collect()
    }

    /// The seams of a layout that has only these ranges of segments, one after another.
    pub(super) fn select(&self, ranges: impl Iterator<Item = Range<usize>>) -> Self {
        let mut part = Self::new(&[]);
        for (place, segment) in ranges.flatten().enumerate() {
            part.lps.push(part.lps[place] + self.lps[segment + 1] - self.lps[segment]);
            part.weight.push(part.weight[place] + self.weight[segment + 1] - self.weight[segment]);
            part.load.push(part.load[place] + self.load[segment + 1] - self.load[segment]);
            part.lookahead.push(self.lookahead[segment + 1]);
        }
        part
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Segment;

    use super::super::{ClusterShape, Partition};
    use super::*;
    use crate::Profile;

    /// This many groups of four LPs, with 500 ns between them and `inside` within them.
    fn groups(count: usize, inside: u64) -> Vec<Segment> {
        let lookahead = |lp| Time::from_ns(if lp % 4 == 3 { 500 } else { inside });
        (0..4 * count).map(|lp| Segment { lps: 1, weight: 100, lookahead: lookahead(lp) }).collect()
    }

    /// How many of the `busy` LPs each host has.
    fn counts(partition: &Partition, busy: Range<u32>) -> Vec<usize> {
        let count = |rank| {
            partition.owners().lps_of(rank).into_iter().flatten().filter(|lp| busy.contains(lp)).count()
        };
        (0..partition.owners().hosts()).map(count).collect()
    }

    #[test]
    fn whole_groups_are_dealt_so_that_any_run_of_neighbours_is_shared_fairly() {
        let partition = Partition::new(&groups(175, 50), &ClusterShape::even(25, 200));
        assert_eq!(counts(&partition, 200..400), [8; 25]);
        assert_eq!(partition.plan(3, 400).host_lookahead, Time::from_ns(500));
    }

    #[test]
    fn a_few_hosts_keep_neighbouring_groups_together() {
        assert_eq!(counts(&Partition::new(&groups(48, 50), &ClusterShape::even(4, 4)), 0..16), [16, 0, 0, 0]);
        assert_eq!(
            counts(&Partition::new(&groups(320, 50), &ClusterShape::even(4, 4)), 0..80),
            [40, 40, 0, 0]
        );
    }

    #[test]
    fn a_torus_keeps_one_range_for_each_host() {
        let (torus, shape) = (groups(80, 500), ClusterShape::even(4, 8));
        assert_eq!(counts(&Partition::new(&torus, &shape), 0..80), [80, 0, 0, 0]);
    }

    #[test]
    fn a_host_gets_a_share_of_the_measured_load_that_suits_its_speed() {
        let loads = Vec::from_iter((0..1600).map(|lp| u32::from(lp < 400)));
        let shape = ClusterShape { speeds: vec![100, 100, 50], ..ClusterShape::even(3, 24) };
        let shares =
            counts(&Partition::by_load(&groups(400, 50), &shape, &Profile::of_lps(&loads, 64)), 0..400);
        assert!(shares[0].abs_diff(160) <= 20 && shares[2].abs_diff(80) <= 20, "{shares:?}");
    }
}
