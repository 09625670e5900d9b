# What a thin round costs

**The problem.** `hyperx-hot-spots` spends a third of its time in 170,000 rounds of a few dozen or hundred events. `on-chip-mesh` and `phold-remote` had lost speed since 0.1.0, for no known reason.

## Measuring

A program that was not kept ran the engine's workers as threads, and noted when each began and ended its part of a round. Microseconds, on a quiet 32-core machine:

| | events in a round | rounds | the median round | the mean worker is done | closing |
| --- | --- | --- | --- | --- | --- |
| `hyperx-hot-spots` | 8 to 64 | 91,000 | 11 | 3.6 | 3.2 |
| | 64 to 512 | 61,000 | 23 | 10 | 4.5 |
| | 512 to 4,096 | 15,000 | 72 | 46 | 5.2 |
| `on-chip-mesh` | 64 to 512 | 417,000 | 20 | 7.7 | 5.2 |
| `phold-remote` | 4,096 or more | 7,500 | 112 | 88 | 4.9 |

A worker hears of a new round within a microsecond. So the barrier is a quarter of a thin round, and the rest is the slowest worker's events. Those cost 0.5 to 1 µs each, since a turn of a few events misses the cache
for its block, its mail and its calendar. No function has over a sixth of the busy time.

**`phold-remote` had two kinds of run.** Most took 11,000 rounds and 1.3 to 1.5 s. About one in four took 20,000 to 50,000 rounds, and up to 2 s, because its window stayed shut for some tenths of a second.
The likely cause is that the first trial of speculation touches all the memory for histories, and is so short that those page faults decide it. A lost trial was then repeated only after eight times the run's age.

## What changed

- **A lone host repeats a lost trial** after at most eight times the spell before it, and the first after 8 ms. That [was removed](small-runs.md#removed).
- **A worker's summary says which blocks it has mailed,** in 64 bits. A block used to look at every sender's labels.
- **Blocks that were nearly idle were merged** up to 16 times their usual weight. That was taken out again: it shortened no whole run, and each merge copies LPs. A run of 33,024 endpoints on two workers took 137 MiB with it and 119 without, which failed a test of the limit on memory.

## What it gave

On a 32-core machine, in turn, in seconds. "Before" is `82387bb5`. The last column is the new build with one change switched off.

| | before | after | without |
| --- | --- | --- | --- |
| `hyperx-hot-spots` | 21.6, 17.5 | 14.5, 14.4, 14.4 | merging idle blocks: 14.5 |
| `on-chip-mesh`, with a fifth of its messages | 2.48, 2.47, 2.59 | 2.54, 2.38, 2.51 | the 64 bits: 2.73, 2.49, 2.60 |
| `phold-remote` | 1.34 to 2.01, median 1.44 | 1.36 to 1.76, median 1.44 | the repeated trial: 1.38 to 2.23, median 1.50 |

- **The HyperX is 1.2 times as fast,** against the better of the two. Most of that is in its events and mail, and so comes from [leaving out greetings](greetings.md). The aim of 2 is missed: its dense phase alone takes 7 s.
- **The speed of 0.1.0 is not back** on the other two. In an earlier set, 0.1.0 took 1.24 to 1.43 s for `phold-remote` where the present code took 1.33 to 1.60, and its mail took half as long.
  For a third of `on-chip-mesh` it took 3.0, 4.5 and 4.3 s against 3.8, 4.9 and 5.2, and saving states took two thirds as long. No one function has the difference.
- `phold-remote` had over 20,000 rounds in three runs of six without the repeated trial, and in none of seven with it. But neither did `82387bb5` in these seven, so the proof is weak.
- **Merging idle blocks gains nothing on 32 cores,** where a worker has eight. It is for few cores. With two workers on a busy machine and a shortened HyperX, the median round of 8 to 64 events took 67 and 29 µs against 80 and 75,
  and that of 64 to 512 took 264 (157 where solo) and 79 against 198 and 162. The merges cost 0.4 s. Those whole runs took 45.7 and 31.5 s against 43.9 and 29.3, since they have few thin rounds and the machine was noisy.

## What failed

| | |
| --- | --- |
| Merging idle blocks up to a worker's whole share, or twice that | `hyperx-hot-spots` took 12.9 and 13.7 s, against 12.1 with no merging. Turns got cheaper, and workers waited for that much longer. |
| A wider window for `on-chip-mesh`, whose workers wait for two thirds of the time | With 2.7 times the rollbacks allowed it took 2.55 to 2.83 s, and with 8 times 2.91 to 3.36, against 2.13 to 2.38. The rounds stayed as many. |
| Having the closer fetch its cache lines for writing, and merge the summaries apart from full reports | `on-chip-mesh` took 2.54, 2.38 and 2.51 s, and 2.39, 2.30 and 2.54 with plain prefetches. `7fcf9384` has the code. |
| A narrower window there, with a third of the rollbacks | 2.79, 2.56 and 2.41 s. |
| Stealing after 40 µs, or after 5, in place of 15 | No difference beyond the noise. |
| Fewer workers in thin rounds | [It was far slower.](crew.md#what-failed) |
| Shortening the wait after any lost trial, that of a shut window too | The window was then shut for a trial every few milliseconds, and a unit test caught that. |

## Blocks smaller than a leaf

One stage's rings of `step-131k` have 128 busy leaves, and 32 workers wait for a fifth of their time. A leaf's slices were given a segment of their own, which needs no shorter rounds, to be stolen at a round's end.
`space-time/scenarios/rings-8k.toml` to 3 ms then took 4.95, 4.97 and 4.94 s against 5.06, 5.02 and 5.11, and the waiting fell from 25 to 24 processor seconds. That is too little for a seam at which hosts must never cut, so it was left out.
To cut between a leaf and its endpoints would take rounds of 50 ns, unless its down ports became LPs beside their endpoints. That changes digests, and so does slicing switches of over 128 ports. Neither was built.

Costing blocks by their events alone, and not by [their timed turns](blocks.md), took 4.84, 4.84 and 4.92 s there. Timing had gained on `aurora-day`, which was not run again, so it stays for now.

## The main job's tail

Its workers are idle for 15 of about 195 processor seconds. A block's turn is a fifteenth of a round, and all blocks are alike, so workers finish half a turn apart. Smaller blocks would cut groups, and shorten every round tenfold.
Sorting the mail before the last turn would save half a percent on paper, and add a bundle for each pair of blocks. Neither was built. [The table](where-time-goes.md) has the rest.
