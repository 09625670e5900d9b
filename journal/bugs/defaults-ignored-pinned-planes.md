# Default algorithms ignored that a flow keeps to one plane

[A library's rules](../library.md) have replaced the estimates that chose default algorithms.

**Found by** an independent test of the collectives. 0.2.0 had it too.

**How it showed.** With 8 planes under `minimal` routing, an allreduce of 16 MiB among 32 ranks took 5,378 µs by default and 2,093 by `direct`. The default ring used an eighth of each NIC.

**Cause.** The estimate gave every message the rate of all planes together.

**Fix.** Where the routing pins flows, each plane has its own queues in the estimate, and a hash gives each flow one plane. That hash has no seed in it, so the seed does not change the algorithm.

| random trees with 2 to 8 planes | cases | over 1.5 times the best, before and after | over 10% quicker | over 10% slower |
| --- | --- | --- | --- | --- |
| `reliable`, `minimal` | 793 | 17, 0 | 45, by up to 3.3 times | 11, by up to 1.44 times |
| `roce`, `ecmp`: tried and dropped | 528 | 19, 14 | 26, by up to 6.7 times | 17, by up to 2.75 times |

**Test.** `the_default_knows_that_a_flow_keeps_to_one_plane`.

**Cost.** The slower cases above. Nothing changes with one plane.

## Not fixed: connections under `ecmp`

The same rule mends the first case under `roce`. But on tapered trees it takes `direct`, which then lasts up to three times its estimate, probably because `dcqcn` leaves links idle.
Four defaults became over 1.5 times slower, so connections keep the old estimate. With it, a default was up to 6.7 times the best. A fix needs an estimate of congestion control.
The expected failure is `the_default_knows_that_a_connection_keeps_to_one_plane`.
