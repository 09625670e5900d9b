# Speculation took far more than `--memory` allows

**Found by** independent tests of memory.

| how it showed | cause | fix |
| --- | --- | --- |
| With default flags, a worker's memory grew with the length of a run of long windows. | A series that was merged into another was not packed, and a window's ledger was never spilled. | Both are. |
| A network of 32 endpoints took 59 MiB under a limit of 8. | Speculative events are tallied into a ledger that was thrown away only every 1,024 rounds. | It goes by the work done, in proportion to the limit: 9 MiB. |
| `--optimism 10ms` ran each event 53 times, and `unbounded` 6.6 times. | Only `unbounded` narrowed its window in a storm. | Both do. The ratio is 1.1. |
| A worker with 16,512 endpoints took 32 MiB more than with no optimism, under a limit of 8. | Each rollback built the LP anew elsewhere, and the hole that it left was not used again. | See below. |

The last took three changes. An LP is restored in the arena and the zone where it was built. A turn that speculates allocates in its block's zone. And a list that should begin on a cache line
first tries a plain allocation, since an aligned one never fits the hole that its like has left. Two workers, which take 114 MiB with no optimism, take 133 MiB in place of about 178.
With 131,584 endpoints the zone alone took them from 386 MiB to 341.

Two more ideas saved under 4 MiB each on top of those, and were left out: giving up the alignment, and dropping a state before its replacement is built.

**Tests.** `few_intervals_stay_open_in_a_series_that_merges_one_long_stretch_after_another` in `crates/model`, and the last three in `crates/warpsim/tests/kernel/storms.rs`.

**Seen to fail.** With the fixes undone in one build, those three failed: 115 MiB against 3 with no optimism, 177 MiB against 115, and 5.7 million events against 0.7.

**Cost.** The small allocations of histories are now in the zones. No release build was timed.
