//! The default algorithm of a collective: the one that an estimate finds quickest, as in GPU libraries.
//!
//! `journal/choosing-algorithms.md` compares the estimate with simulated times. All times here are picoseconds.

mod message;
mod play;

use warpsim_model::Bytes;

use self::play::Play;
use super::collective::{Algorithm, Collective, Operation};
use super::layout::Layout;
use crate::traffic::blueprint::Blueprint;

/// Any other algorithm must be this many times as quick as the usual one, since rings suffer least from other traffic.
const MARGIN: f64 = 1.15;

/// In a larger group `direct` is costly to simulate, since it has p² messages under way at once.
const SMALL_GROUP: u32 = 128;

/// There it must be this many times as quick as the choice among the others. A smaller gain may be the estimate's error.
const COSTLY_MARGIN: f64 = 1.25;

/// There it is left out if a job's groups together would have more than this, which would take gigabytes of memory.
const MOST_AT_ONCE: u64 = 1 << 25;

/// Sizes that agree in so many leading bits share an estimate, since a trace may have millions of different ones.
const SIZE_BITS: u32 = 4;

pub fn quickest(operation: Operation, vector: Bytes, layout: &Layout, entry: &Blueprint) -> Collective {
    let dropped = (u64::BITS - vector.0.leading_zeros()).saturating_sub(SIZE_BITS);
    let (rounded, mut chosen) = (Bytes(vector.0 >> dropped << dropped), layout.defaults.borrow_mut());
    let algorithm =
        *chosen.entry((operation, rounded)).or_insert_with(|| choose(operation, rounded, layout, entry));
    Collective { operation, algorithm, vector, ranks: layout.ranks, spread: layout.spread }
}

fn choose(operation: Operation, vector: Bytes, layout: &Layout, entry: &Blueprint) -> Algorithm {
    let (&Layout { ranks, spread, .. }, known) = (layout, operation.algorithms());
    let time =
        |algorithm| Play::time(Collective { operation, algorithm, vector, ranks, spread }, layout, entry);
    // Without scale-up switches every hop of a ring takes a NIC, so one ring already uses them all.
    let has_rings =
        spread.rings > 1 && entry.servers().scale_up.is_some() && known.contains(&Algorithm::MultiRing);
    let usual = if has_rings { Algorithm::MultiRing } else { known[0] };
    let others = known.iter().copied().filter(|&algorithm| match algorithm {
        _ if algorithm == usual => false,
        Algorithm::Direct => {
            ranks <= SMALL_GROUP || u64::from(ranks) * u64::from(entry.members.count) <= MOST_AT_ONCE
        }
        Algorithm::Hierarchical => spread.per_server > 1,
        Algorithm::InNetwork => false,
        _ => algorithm.suits(ranks),
    });
    let (costly, others): (Vec<_>, Vec<_>) =
        others.partition(|&it| it == Algorithm::Direct && ranks > SMALL_GROUP);
    let challenge = |holder: (f64, Algorithm), challengers: Vec<Algorithm>, margin: f64| {
        let best = challengers.into_iter().map(|it| (time(it), it)).min_by(|a, b| a.0.total_cmp(&b.0));
        best.filter(|best| margin * best.0 < holder.0).unwrap_or(holder)
    };
    challenge(challenge((time(usual), usual), others, MARGIN), costly, COSTLY_MARGIN).1
}
