# More workers than cores: taking turns in seats

**The problem.** The main job with `--workers 800` on one 32-core machine took about three times as long as with 32: 692 core-seconds, 9 GiB and 6,729 rounds.
The engine made a share for each worker. That cut the dragonfly's 460 groups, so a round covered a local link's lookahead and not a global one's. There were 800 × 800 mailboxes, and the kernel
took cores from workers in the middle of their blocks.

## The options

| | |
| --- | --- |
| Keep 800 queues, but cut no group | Rounds are long again. But each round still looks into 800 queues and outputs, and wakes workers whose caches are cold. Not built. |
| Give work to 32 workers, and let the rest sleep for ever | It is as quick as 32 workers, since it is 32 workers under a false name. Not built. |
| **Let the workers take turns** | Chosen. Every worker does its share of the work, and only as many run at once as there are cores. |

The engine, the partition and the recovery protocol now count *seats*, one for each core. All of a seat's state was already in the shared heap, so a worker process takes a seat over by taking a lock.
The host passes the seat on when it has read the last worker's messages, which keeps rows and checkpoints in order with no further protocol. A change of shift holds no round up, since the
other seats steal that one's blocks meanwhile.

A host has two seats at least if it was asked for two workers, so that tests of speculation mean something on one core.

## The figures

The main job on a quiet 32-core machine, in turn, from launch to published result. All runs gave the sequential result.

| workers | seconds | core-seconds | workers' memory | rounds |
| --- | --- | --- | --- | --- |
| 32 | 9.9, 11.0, 9.4 | 296 | 1.48 GiB | 970 |
| 800 | 10.7, 11.3, 10.1 | 313 | 1.50 GiB | 970 |

The last three columns are medians. The memory leaves out the few private pages of each worker that waits for its turn.

So 800 workers cost about 0.7 s. The start takes 0.15 s of that, now that a helper forks each seat's workers; one process took about 0.5 ms for each. Most of the rest is in the workers' own code,
probably for cold caches. Longer shifts would save some of it, but then not every worker would get a turn in a run of this length.
