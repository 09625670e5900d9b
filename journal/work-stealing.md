# Workers that steal blocks

## The problem

At `47b31c8` each worker owned its LPs for a whole epoch, and each round waited for the slowest worker. On 32 cores `run.json` put 25 to 34% of the
main job's time down to waiting. In our own three runs it was 81 to 104 of about 495 core-seconds.

## The options

| option | what is known of it |
| --- | --- |
| Run ahead instead of waiting (`--optimism 2us`) | Measured before this work: idle time fell to 1%, and the run was no faster, since the extra work was undone. |
| Move each worker one core along every 4 ms | Measured before this work: idle time fell from 29% to 17%, with no gain in wall time. It does nothing for a hot spot. |
| Send a block to another worker through a socket or a ring | Not built. A block is serialised and rebuilt, which takes longer than its turn, so this can only follow slow changes. |
| Make workers threads | Ruled out: a handler that crashes must not take the host with it. |
| Keep blocks in [a shared heap](shared-heap.md), and let any worker claim any block | Chosen, in `d4e8858`. |

## The design

A round is over when every *block* has had its turn, not when every *worker* has. So a worker that has lost its core holds nobody up unless it has a
block in hand. A worker runs its own blocks first, which keeps them near its cache, and then steals. Mail between blocks is written in one round and
read in the next, so the only synchronisation is one atomic claim and one atomic count for each turn. The protocol is tested under loom, which found
all six bugs that were planted in it. The seeded simulation test drives the same scheduler, and found 27 of 28.

The price is that a dead worker may have left any block half changed. So its death ends the epoch for the whole host, which goes back to a checkpoint.
That was already what a worker's death did.

## What it gave

On 32 cores, in turn with the baseline `47b31c8`, at `0c62328`. That commit has the [cheaper events](cheaper-events.md) too; the two were not timed apart.

| | baseline | `0c62328` |
| --- | --- | --- |
| the main job's idle core-seconds, in three runs | 81 to 104 of 486 to 502 | 34 to 41 of 334 to 343 |
| `hyperx-hot-spots`, one run | 42.5 s | 23.8 s |
| `fat-tree-collectives`, one run | 28.0 s | 23.9 s, with 232 core-seconds idle |

The fat tree showed a limit. Its pods made only three blocks for each worker, so the last block of a round was a large part of that round.
So a lone host now cuts its blocks at shorter seams where each worker would otherwise have fewer than six, and those large. The lookahead then falls to that of a local link, and
still it pays. Three runs in turn on 32 cores:

| `fat-tree-collectives` | wall, s | idle core-seconds |
| --- | --- | --- |
| a block is a pod | 26.1, 23.6, 21.1 | 277, 228, 204 |
| pods are cut | 17.8, 16.9, 16.3 | 85, 78, 78 |

## Wrong guesses

- Giving each worker its own free list of queue pages was meant to save time. It saved only memory.
- The first version was *more* instructions an event than the baseline, 867 against 685, together with the new checks on what handlers send.
