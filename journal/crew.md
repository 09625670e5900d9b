# Idle cores go back

**The problem.** `step-256` took 850 processor seconds for 154 of events. It has sixteen leaves, of which eight are busy at once, and its long windows follow each other within
a millisecond. A worker spins for 5 ms before it sleeps, so the 24 that had nothing to do never slept. On a shared machine those cores belong to others.

## Options

| | |
| --- | --- |
| Spin less. | With 300 µs the main job took 6.92 and 7.17 s against 6.79 and 6.76, and saved next to no processor time. Every sleeper is still woken for every round, by the worker that all wait for. |
| Deal the blocks to fewer workers. | A worker's quota for speculation is shared among its blocks, and they allocate in its arena. Busy blocks would lose most of their quota to idle ones. Not built. |
| **Keep each block's owner, and move only its place in the queues.** | Chosen. |

## The crew

At each review, a worker counts as one if its blocks have lately cost half as much as the busiest worker's, and as that fraction of one otherwise. So many are on duty. The blocks of the others go into their queues.

- A worker with an empty queue sleeps at once. It is woken only for a checkpoint, for the end, or when it gets a queue again.
- A worker that has done three times the usual work of a round wakes as many sleepers as there are unclaimed tasks. So a burst need not wait for the next review. That gained nothing, and [was removed](small-runs.md#removed).
- While some are off duty, the rest are not kept to cores of their own, or every run on a machine would choose the same few.
- Only a lone host has a crew. In a cluster, workers sleep between rounds anyway.

## What it gave

One build with a switch, on a quiet 32-core machine. Seconds on the clock, and of the processor:

| | all on duty | with a crew |
| --- | --- | --- |
| `step-256` | 34.8; 832 | 30.5; 197 |
| `hyperx-hot-spots` | 15.95; 479 | 14.94; 399 |
| `step-16k` to 400 ms | 4.31; 118 | 4.66; 108 |
| the main job | 6.84, 6.72; 202, 200 | 6.79, 6.76; 201, 199 |

Those runs still had the rule that follows. Without it, `step-256` was run once, on a machine that lost so much time to others that `phold-local` took twice as long as usual: 45 s and 281 of the processor.
`shared-cluster` took 2.03 and 2.11 s there against 2.14 and 2.21 before, and 34 processor seconds against 62.

## What failed

**Wrong guess: that thin rounds would be quicker with fewer workers,** since fewer cache lines must be gathered. Commit `931659bf` kept a worker on duty only for 5 µs of work in a round.
`on-chip-mesh`, with a third of its messages:

| the least work for a worker | none | 2 µs | 5 µs | 15 µs |
| --- | --- | --- | --- | --- |
| seconds | 3.8, 4.9 | 4.7, 5.5 | 9.3, 9.2 | 6.2, 5.8 |
| processor seconds | 116, 149 | 110, 121 | 56, 55 | 7, 7 |

The blocks stay as many, and each turn is mostly cache misses, which a small crew takes one after another. At 15 µs the blocks were merged for one worker.
So this model buys a third of its time with twenty times the processor. `--workers 1` is the way to decline that.
