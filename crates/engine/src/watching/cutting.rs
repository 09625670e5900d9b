//! Cutting a model into the parts that a replay runs side by side.
//!
//! The cuts depend on the layout alone, so watchers see the same on any number of cores.

use std::collections::BTreeSet;

use warpsim_model::{Segment, Time};

/// The longest seams are used that leave no part with more than one share in so many of the work.
const FEWEST_SHARES: u64 = 8;
/// Neighbours are joined until they have this weight, or one share in so many of the work.
const LEAST_WEIGHT: u64 = 256;
const MOST_SHARES: u64 = 512;

/// The first LP of each part, and then the number of LPs; and the least delay of an event between two parts.
pub(super) fn cut(layout: &[Segment]) -> (Vec<u32>, Time) {
    let all: u64 = layout.iter().map(|segment| u64::from(segment.weight)).sum();
    let least_weight = LEAST_WEIGHT.max(all / MOST_SHARES);
    let seams = layout.iter().rev().skip(1).map(|segment| segment.lookahead).filter(|&it| it > Time::ZERO);
    let mut best = cut_at(layout, Time::MAX, least_weight);
    for lookahead in BTreeSet::from_iter(seams).into_iter().rev() {
        if best.heaviest > all / FEWEST_SHARES {
            let finer = cut_at(layout, lookahead, least_weight);
            best = if finer.heaviest < best.heaviest { finer } else { best };
        }
    }
    (best.bounds, best.lookahead)
}

struct Cuts {
    bounds: Vec<u32>,
    lookahead: Time,
    heaviest: u64,
}

fn cut_at(layout: &[Segment], lookahead: Time, least_weight: u64) -> Cuts {
    let mut cuts = Cuts { bounds: vec![0], lookahead, heaviest: 0 };
    let (mut lps, mut weight) = (0, 0);
    for (place, segment) in (1..).zip(layout) {
        (lps, weight) = (lps + segment.lps, weight + u64::from(segment.weight));
        if place == layout.len() || segment.lookahead >= lookahead && weight >= least_weight {
            cuts.bounds.push(lps);
            cuts.heaviest = cuts.heaviest.max(std::mem::take(&mut weight));
        }
    }
    cuts.bounds.dedup();
    cuts
}
