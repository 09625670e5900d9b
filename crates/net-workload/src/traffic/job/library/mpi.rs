//! MPICH's thresholds.

use warpsim_model::{Bandwidth, Time};

use crate::traffic::collectives::collective::Algorithm;
use crate::traffic::collectives::collective::Algorithm::*;
use crate::traffic::collectives::collective::Collective;
use crate::traffic::collectives::collective::Operation::*;

const KIB: u64 = 1 << 10;

/// What a step with a short message is taken to cost.
const STEP: Time = Time(500_000);

/// Whether the steps that folding saves over a ring are worth its bytes. It sends the whole vector twice more, and about a third
/// time's worth is lost where distant partners share links.
fn folding_pays(collective: &Collective, port: Bandwidth) -> bool {
    let saved = 2 * collective.ranks.saturating_sub(2 + collective.ranks.ilog2());
    port.time_for(collective.vector).0 <= STEP.0 * u64::from(saved) / 3
}

pub fn algorithm(collective: &Collective, port: Bandwidth) -> Algorithm {
    let (vector, block) = (collective.vector.0, collective.block().0);
    let by_halves = |algorithm, other| if collective.ranks.is_power_of_two() { algorithm } else { other };
    match collective.operation {
        Allreduce if vector <= 2 * KIB => RecursiveDoubling,
        Allreduce if folding_pays(collective, port) => Rabenseifner,
        Allreduce => by_halves(Rabenseifner, Ring),
        Allgather if vector <= 80 * KIB => Bruck,
        Allgather => Ring,
        ReduceScatter if vector <= 512 * KIB => by_halves(RecursiveHalving, Bruck),
        ReduceScatter => Pairwise,
        Alltoall if block <= 256 => Bruck,
        Alltoall if block <= 32 * KIB => Direct,
        Alltoall => Pairwise,
        Broadcast | Reduce if vector > 12 * KIB => MultiRing,
        Broadcast | Reduce | Gather | Scatter => Binomial,
        Scan | Barrier => Bruck,
    }
}
