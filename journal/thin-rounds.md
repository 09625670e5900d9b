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

- **A lone host repeats a lost trial** after at most eight times the spell before it, and the first after 8 ms.
- **A worker's summary says which blocks it has mailed,** in 64 bits. A block used to look at every sender's labels.
- **Blocks that are nearly idle are merged** up to 16 times their usual weight, but to no more than half of a worker's share.
- **The closer** asks for all its cache lines at once, to write to them.

RESULTS

## What failed

| | |
| --- | --- |
| Merging idle blocks up to a worker's whole share, or twice that | `hyperx-hot-spots` took 12.9 and 13.7 s, against 12.1 with no merging. Turns got cheaper, and workers waited for that much longer. |
| A wider window for `on-chip-mesh`, whose workers wait for two thirds of the time | With 2.7 times the rollbacks allowed it took 2.55 to 2.83 s, and with 8 times 2.91 to 3.36, against 2.13 to 2.38. The rounds stayed as many. |
| Stealing after 40 µs, or after 5, in place of 15 | No difference beyond the noise. |
| Fewer workers in thin rounds | [It was far slower.](crew.md#what-failed) |
| Shortening the wait after any lost trial, that of a shut window too | The window was then shut for a trial every few milliseconds, and a unit test caught that. |

## The main job's tail

Its workers are idle for 15 of about 195 processor seconds. A block's turn is a fifteenth of a round, and all blocks are alike, so workers finish half a turn apart. Smaller blocks would cut groups, and shorten every round tenfold.
Sorting the mail before the last turn would save half a percent on paper, and add a bundle for each pair of blocks. Neither was built. [The table](where-time-goes.md) has the rest.
