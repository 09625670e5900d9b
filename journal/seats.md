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
