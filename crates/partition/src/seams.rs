//! The places at which a model can be cut, and where best to cut it.

use std::ops::Range;

use warpsim_model::{Segment, Time};

use crate::profile::Profile;

/// How much the model's own weights still count beside a measured load. Quiet LPs must be built and
/// saved like any others, and may not stay quiet.
const PRIOR: f64 = 0.2;

/// A layout as running totals. Seam `i` lies before segment `i`, so the two ends are seams too.
#[derive(Clone)]
pub(super) struct Seams {
    pub lps: Vec<u32>,
    /// Blocks are cut by the model's weights. The shares of hosts and workers are cut by the load, which may have been
    /// measured.
    pub weight: Vec<u64>,
    pub load: Vec<u64>,
    pub lookahead: Vec<Time>,
}

/// The seams between these segments.
pub(super) fn interior(segments: &Range<usize>) -> Range<usize> {
    segments.start + 1..segments.end
}

impl Seams {
    pub fn new(layout: &[Segment]) -> Self {
        let mut seams = Self { lps: vec![0], weight: vec![0], load: Vec::new(), lookahead: vec![Time::MAX] };
        for (i, segment) in layout.iter().enumerate() {
            seams.lps.push(seams.lps[i] + segment.lps);
            seams.weight.push(seams.weight[i] + u64::from(segment.weight.max(1)));
            seams.lookahead.push(segment.lookahead);
        }
        Self { load: seams.weight.clone(), ..seams }
    }

    pub fn weigh(&mut self, profile: &Profile) {
        let all = self.weight[self.weight.len() - 1] as f64;
        let scale = all * (1.0 - PRIOR) / profile.total().max(1) as f64;
        let mut measured = 0.0;
        for (seam, load) in profile.loads_up_to(&self.lps).into_iter().enumerate() {
            measured += load.max(0.0) * scale;
            // Weights may be as small as one, which is too coarse to take a part of.
            self.load[seam] = (1024.0 * (measured + self.weight[seam] as f64 * PRIOR)) as u64;
        }
    }

    /// The share of the load that these segments have.
    pub fn share_of(&self, segments: Range<usize>) -> f64 {
        (self.load[segments.end] - self.load[segments.start]) as f64
            / self.load[self.load.len() - 1].max(1) as f64
    }

    pub fn longest_finite(&self) -> Time {
        self.lookahead.iter().copied().filter(|&lookahead| lookahead < Time::MAX).max().unwrap_or(Time::ZERO)
    }

    /// The least lookahead among those of the ascending `cuts` that have segments on both sides.
    pub fn least_lookahead(&self, cuts: &[usize]) -> Option<Time> {
        let inside = interior(&(cuts[0]..cuts[cuts.len() - 1]));
        cuts.iter().filter(|cut| inside.contains(cut)).map(|&cut| self.lookahead[cut]).min()
    }

    /// Cuts `segments` in proportion to `shares`, at the longest seams that `slack` allows, and at none
    /// shorter than `least`.
    pub fn split(&self, segments: Range<usize>, shares: &[usize], slack: f64, least: Time) -> Vec<usize> {
        let heaviest = |cuts: &[usize]| {
            let load = |i: usize| (self.load[cuts[i + 1]] - self.load[cuts[i]]) as f64 / shares[i] as f64;
            (0..shares.len()).map(load).fold(0.0, f64::max)
        };
        let mut best = self.split_at(&segments, shares, least);
        let tolerable = heaviest(&best) * slack;
        // Each step leaves out the shortest seam in use, and those not much longer than it.
        while let Some(least) = self.least_lookahead(&best).filter(|&least| least < Time::MAX) {
            let longer = self.split_at(&segments, shares, least.saturating_add(Time(least.0 / 4 + 1)));
            if heaviest(&longer) > tolerable || self.least_lookahead(&longer).is_none() {
                break;
            }
            best = longer;
        }
        best
    }

    pub fn split_at(&self, segments: &Range<usize>, shares: &[usize], lookahead: Time) -> Vec<usize> {
        let eligible = interior(segments).filter(|&seam| self.lookahead[seam] >= lookahead);
        let seams: Vec<_> = [segments.start].into_iter().chain(eligible).chain([segments.end]).collect();
        let (first, last) = (self.load[segments.start], self.load[segments.end]);
        let total = shares.iter().sum::<usize>() as u128;
        let mut cuts = vec![segments.start];
        let mut dealt = 0;
        for &share in shares {
            dealt += share as u128;
            let ideal = first + (u128::from(last - first) * dealt / total) as u64;
            let after = seams.partition_point(|&seam| self.load[seam] < ideal);
            let around = seams[after.saturating_sub(1)..=after].iter().copied();
            cuts.extend(around.min_by_key(|&seam| self.load[seam].abs_diff(ideal)));
        }
        cuts
    }

    /// The LPs at which a worker's `segments` are cut into blocks, both ends included.
    pub fn blocks(&self, segments: Range<usize>, lookahead: Time, block_weight: u64) -> Vec<u32> {
        let mut cuts = vec![segments.start];
        for seam in interior(&segments).filter(|&seam| self.lookahead[seam] >= lookahead) {
            let behind = self.weight[seam] - self.weight[cuts[cuts.len() - 1]];
            let ahead = self.weight[segments.end] - self.weight[seam];
            if behind >= block_weight * 3 / 4 && ahead >= block_weight / 2 {
                cuts.push(seam);
            }
        }
        let mut bounds: Vec<_> = cuts.into_iter().chain([segments.end]).map(|cut| self.lps[cut]).collect();
        bounds.dedup();
        bounds
    }
}
