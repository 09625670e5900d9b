//! MPICH's fixed thresholds.

use crate::traffic::collectives::collective::Algorithm;
use crate::traffic::collectives::collective::Algorithm::*;
use crate::traffic::collectives::collective::Collective;
use crate::traffic::collectives::collective::Operation::*;

const KIB: u64 = 1 << 10;

pub fn algorithm(collective: &Collective) -> Algorithm {
    let (vector, block) = (collective.vector.0, collective.block().0);
    let by_halves = |algorithm, other| if collective.ranks.is_power_of_two() { algorithm } else { other };
    match collective.operation {
        Allreduce if vector <= 2 * KIB => RecursiveDoubling,
        // With larger blocks, the ring's many steps cost less than folding the ranks does.
        Allreduce if block <= 32 * KIB => Rabenseifner,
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
