# `saturate` took one unlucky message for an overload

**Found by** an independent test of `saturate`.

**How it showed.** Behind 128 slow scale-up ports, which fill at 0.135, the answer was 0.123.

**Cause.** The slowest of ever more messages gets slower though the queues have settled. At 0.125 it took 367, 525 and 806 µs in three runs, each twice as long as the last. The slowest flow waited 217, 235 and 265.

**Fix.** While the slowest flow's wait has levelled off, a message within five times that counts only if its wait grows in proportion to the run.

**Test.** `a_load_that_leaves_many_slow_ports_some_room_is_carried`.

**Cost.** No further runs.

**What is left.** Nothing was tried for lossy links that stall whole flows.
