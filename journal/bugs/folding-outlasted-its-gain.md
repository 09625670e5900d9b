# A smaller default allreduce took twice as long

**Found by** an independent test of the library. Among 48 ranks at 100 Gb/s, 1,536 KiB took 640 µs and 1,584 KiB took 312.

**Cause.** `mpi` folded the ranks beyond a power of two for blocks of up to 32 KiB, whatever the port's rate and however few steps that saved.

**Fix.** It folds only while the steps that this saves over a ring, at 0.5 µs each, take longer than three times the vector does at the port of the job's first rank. Folding sends it twice more, and the third is what the case above lost on shared links. Both figures come from that case at 100 and 400 Gb/s.

**Limit.** The choice reads nothing of the fabric. Where steps take much longer, the ring begins earlier than it should.

**Test.** `folding_ranks_never_makes_a_default_allreduce_much_slower_than_a_ring`.
