# Closing a round, and what seemed slower than 0.2.3

**The problem.** [In three turns with 0.2.3](timings-of-version-35.md), `on-chip-mesh` ran at 0.88 of the speed, `rpc-chains` at 0.92 with 1.6 processor seconds for 1.0, and `torus-short-links` took 1.5 GiB for 1.0.

All runs here are on a 32-core AMD EPYC virtual machine that ran nothing else. "The short mesh" is `on-chip-mesh` with 500 messages. Times are the least, the median and the most, in seconds.

## Two of the losses were mostly noise

That machine's speed drifts by a fifth within minutes, and each build's turn had taken two minutes. With the builds changing places after every run, and before any change:

| | 0.2.3 | then |
| --- | --- | --- |
| `on-chip-mesh`, five runs | 10.3, 10.85, 12.8 | 10.1, 10.66, 13.7 |
| the short mesh, twelve | 1.66, 1.73, 1.82 | 1.57, 1.70, 1.78 |
| `rpc-chains`, twenty | 0.240, 0.280, 0.472 | 0.257, 0.295, 0.494 |
| … and 48 more, on a quieter machine | 0.236, 0.249, 0.281 | 0.241, 0.252, 0.378 |

## The slowest worker's round

A build that was not kept read the processor's clock along the path of the worker that closed each round. These are the mean microseconds of the short mesh's rounds in which it stole nothing:

| hearing of the round | beginning its turn | mail | safe events | fossils | speculation | ending the turn | sorting mail | gathering reports | planning |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.3 | 0.7 | 1.2 | 2.5 | 0.9 | 6.6 | 0.4 | 1.1 | 2.5 | 2.0 |

So to gather 32 summaries of one cache line took an eighth of the round, though they were all prefetched. The processor seems to drop most of a burst of prefetches, and reads it can't drop.

| in one build with switches | gathering and planning, µs | the short mesh, twelve runs |
| --- | --- | --- |
| as it was | 4.5, 4.6 | 1.53, 1.85, 2.18 |
| taking the coordinator's lines for writing | 4.4, 4.4 | |
| … and reading the summaries in place of prefetching them | 3.6, 3.5 | 1.44, 1.77, 2.01 |
| only merging the summaries apart from full reports | 4.0, 3.9 | 1.44, 1.78, 2.05 |
| **all three** | | 1.39, 1.73, 2.17 |

The first and the last had been [tried and dropped](thin-rounds.md#what-failed), when three runs could not tell their gain from noise.
In an earlier and quieter set of twelve, with the shorter commit of history below as well, it took 1.50, 1.54, 1.74 against 1.57, 1.70, 1.78.
Built without switches, against the commit before, the short mesh took 1.66, 1.80, 1.94 against 1.74, 1.88, 2.55 in twelve runs. In six, `step-16k` to 400 ms took 3.14, 3.30, 3.69 against 3.24, 3.38, 4.44, and on four hosts 4.80, 4.90, 5.17 against 4.72, 4.87, 5.36.

### What failed

Each is a few lines. The times are medians of ten or twelve runs of the short mesh.

| | with | without |
| --- | --- | --- |
| Stealing after 45 µs | 1.86 | 1.87 |
| Keeping a quarter as much committed history | 1.86 | 1.87 |
| Committing a page of history from its first open step, which saves 0.1 µs | 1.76 | 1.73 |
| Taking the sorted mail's lines for writing early, which saves 0.3 µs | 1.75 | 1.73 |
| Reading the coordinator's lines as well | 1.79 | 1.73 |
| Each worker reads the whole plan at once | 1.76 | 1.73 |
| Prefetching a sender's labels without a look at its hint | 1.78 | 1.73 |
| The last workers prefetch the summaries before they finish | 1.59 | 1.59 |

With every worker on duty the whole mesh took 11.0 s against 10.7, so the crew is not to blame.
Not built: one worker that always closes, and so keeps the coordinator in its cache. That might save 2 µs more, but a round would then wait for a worker that has lost its core.

## Between a step's bursts

In `step-131k`, nine tenths of the samples in sending a message inside a server were two cache misses, in the hash table that says when a port is first shared. It is now a list by sender, so a server's GPUs share a cache line.
From 220 to 309 ms, which has no burst, took 1.11, 1.12, 0.91, 1.00 and 0.90 s, against 1.39, 1.06, 1.22, 1.05 and 0.94 in turn.

That stretch has 18,000 rounds, of which half have under 32 events and take 10 to 17 µs. Those of 128 to 2,048 events take two fifths of the time, at 1.5 µs for each of the busiest worker's events, whose state is in no cache.
Another 140 rounds take three tenths, since a GPU's whole state is saved when a trial of speculation meets them. With no trials the stretch took 0.96, 0.90 and 0.87 s, and with earlier long windows 1.02, 0.90 and 0.93. Neither was kept on so few runs.

## What is left

- **`rpc-chains` takes 1.5 processor seconds for 0.9.** With huge pages, speculation wins its first trial. Rounds then hold over 80 events, so the blocks are merged after 35 to 40 ms, and 31 workers spin until then. With small pages they were merged after 25 ms, of which the first 9 were the start.
  Either way runs 3.5 million events a second. To judge density by the lookahead would also put `on-chip-mesh` at the edge of being merged, so that was not tried.
- **A small run takes a huge page for each worker.** Without them `rpc-chains` takes 21 MiB for 71 and 0.95 processor seconds, but `corvane-1k` takes 0.30 s for 0.23. Workers could share their first huge pages. That was not built, since a page can fail to become huge while others write to it.
- **The torus takes about a fifth more memory.** Each build has two kinds of run: 1.0 or 1.3 GiB for 0.2.3, and 1.3 or 1.55 now. Why is not known. Checkpoints are not the cause, since it took 1,564 MiB against 1,327 with none.

  | MiB, in two runs | 0.2.3 | now | now, with pages that are huge only once full |
  | --- | --- | --- | --- |
  | to 10 ns | 455, 455 | 499, 517 | 469, 473 |
  | to 1 µs | 691, 689 | 797, 785 | 746, 753 |
  | to 8 µs | 887, 891 | 1,057, 1,053 | 1,016, 1,030 |

  So huge pages take some 40 MiB, and they save a fifth of the time to 8 µs. The rest grows with the traffic, to a KiB for each endpoint. A likely cause, which was not proved, is that an endpoint now keeps up to 32 answered attempts in its list.
  It is not the calendars' shared spare pages, nor huge pages for longer lists: neither switch changed it.
