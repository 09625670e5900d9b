# The model's version 29

These changes were merged as one version. [The changelog](../CHANGELOG.md) has the upgrade steps.

| change | what moves |
| --- | --- |
| [The ports that lead down an Ethernet tree are LPs of their own](skewed-fronts.md) | Such a fabric's digest, and its counts of LPs and events. Its figures move only where events tie. |
| [A busy Ethernet switch sweeps its ports steadily](visits.md) | Ethernet's digests, and its counts of events by up to 2%. |
| [GOAL runs on the jobs' executor](applications.md) | The digests of GOAL, CSV and htsim traces. |
| The default window follows the endpoints' real links | `reliable` runs on a topology file whose speeds differ from `links.bandwidth`. |

## The kept results

All four were run again with `--sequential`, side by side on a busy machine, in 17 to 24 minutes. Only `model_version` changed in them.

## A trace's start

`large/llama-24k` has a GOAL schedule of 1.2 million operations, and now takes longer to start than in 0.1.0: 5.5 s against 3.5 to its first microsecond, on two workers of a busy machine.

- Its parsers grew new lists for each rank, and queued for the allocator's one lock. Keeping the lists cut the time in the kernel from 4.0 s to under 2.1.
- The dry run that looks for operations which can't finish takes 3.2 s on one core, and is what is left. It visits the ranks in the order of time, and its profile is flat.
  Letting each rank run as far as it can should keep it in the cache, but could change what a wildcard matches. That was not tried.

## A whole step, with kills

`step-16k` took 679 s on 32 cores, against version 28's 1,067 s with no kills. The aim is 720 s. Its digest is `0ead534ceb3c6425afe30f5f0764fc99`, of 233,952,255,503 events.
A worker was killed at 120, 240, 360, 480 and 600 s, and the whole run at 420. After that restart its workers were idle for 35% of the time.
It was not also run without kills, so their cost is not known. Replaying six windows took seven minutes.

## Found when the changes were merged

- **A long window that was undone could lose an event,** among several hosts. A new cut of the blocks let a host's safe span grow after it had reported that it was at rest.
  The span is now fixed for a round of GVT. Seed 7374 of the engine's simulation found it.
- **A false deadlock.** Under seed 549755817181 a host with no lookahead between its blocks went through a long window one event at a time. The simulation counted only safe events as progress, and now counts those too.
- **A sweep kept 250 to 560 MB for a trace of 10 MB,** on 32 cores. Its threads had freed that after looking for shared beginnings, and it is now given back. The peak during the search remains.
- **Not explained:** once, under load, the worker of `the_others_keep_to_their_memory_while_one_worker_is_paused` was gone before its pause ended. It did not recur in 55 runs. The test now prints what the run said.
