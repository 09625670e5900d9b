# The cost of a safe event

All but a few in ten thousand of the main job's events are safe, so on one machine its time is this loop's. At the start it took 276 ns an event on
32 cores, and [the first work on speed](speed.md) had blamed the memory system. That was a third of the truth.

## Measuring on a noisy machine

The same binary took between 159 and 236 ns an event within one minute. Two things made comparisons possible:

- Variants ran *in turn, 60 ms at a time*, on the same 8 cores, stopped and continued by signals, and counted their own processor time over a few
  microseconds of steady traffic. Two copies of one variant then agree within 4%. Figures in one row below were taken so, and rows can't be compared.
- Cachegrind counts instructions, which do not vary. The VMs have no hardware counters.

Small experiments gave the prices: a wrong branch 9 ns, a wide read of narrow writes 5 ns, a read from memory 150 to 250 ns. The shared cache is
all but useless here, since other VMs on the same server fill it.

## Instructions

`corvane-1k`, which fits in the cache, still took 160 ns an event. It was running some 900 instructions for each.

| step | instructions an event | main job, ns |
| --- | --- | --- |
| events run in *streaks*, and their sends are filed together afterwards | 844 | 188 |
| a packet of plain fields, a quick way through routing where there is one port to take, a radix sort of each bucket | 721 | 167 |
| the digest inlined, no floating point in a port, windows itemised only when one could be full | 685 | 157 |
| that, compiled for x86-64-v3 | 652 | 157 |

Streaks alone took `corvane-1k` from 165 to 120 ns. Before, each send was written field by field and at once read back whole, three times on its way
to the queue. Newer instructions gained nothing, so the program still runs on any x86-64.

## The pending events

| ns an event | dragonfly | HyperX | torus |
| --- | --- | --- | --- |
| calendar queue | 199 | 260 | 292 |
| binary heap (9af00f7) | 446 | 550 | 822 |
| B-tree (fd0f488) | 530 | 588 | 723 |

All three had the same blocks, the same pile for other blocks' events, and streaks. The calendar stays.

## The size of a block

| weight; about so many routers | 2,048; 8 | 8,192; 32 | 32,768; 128 | a whole worker |
| --- | --- | --- | --- | --- |
| dragonfly, whose blocks are whole groups | 198 | 199 | 187 | 258 |
| HyperX | 311 | 260 | 246 | 323 |
| torus | 407 | 292 | 243 | 275 |

65,536 was no better, so 4a2a4f7 chose 32,768. **That was wrong.** The table is from 8 workers, where more blocks mean more piles for incoming events, and
where the memory system has room. With all 32 cores at work, the main job's first 100 µs took 14.1, 11.7 and 14.5 s at 8,192, against 16.7, 13.8 and 16.7 s at
32,768, in turn on a busy host. The size is 8,192 again, at which a block nearly fits in a core's own cache.

We used to stream a block in at the start of its turn. Two things were wrong with that:

- **The processor drops prefetches that come in a burst.** After prefetching 256 KiB, a walk through it still took 27 ns a line, and 88 ns with huge
  pages; after reading it, 6 ns. That may be why huge pages once seemed to hurt.
- A turn touches about 1.3 MB with its queue, so what was streamed in had often left again.

Streaming by real reads (ec86728) and fetching a few events ahead then came out level on the dragonfly, at 217 and 212 ns. Fetching ahead suits every
topology, so streaming went. A router now also fetches the port that a packet will *leave* by. That took the HyperX from 271 to 222 ns and the torus from
282 to 240, and with no streaming the fat tree went from 356 to 268. The sequential run fetches ahead too, and its first 21 M events went from 28.7 to 13.3 s.

## What did not help

| | without | with |
| --- | --- | --- |
| huge pages: dragonfly, HyperX, torus, fat tree | 206, 222, 240, 268 | 192, 222, 226, 315, and a much slower start |
| allocating endpoints' lists side by side at the start | 206, 187 | 202, 193 |

Two more were worked out on paper and not built. A cheaper digest would save about 45 instructions, but the result would no longer equal the one
from before this work, which is our best evidence that the model has not changed. And a sender could *assume* that a credit comes on time, and hear only of the late ones.
That is exact, and would spare about a fifth of the events, but each port would need a list of its outstanding packets. We put the net gain at 7%.

## Why workers are idle for a third of the run

Every round waits for the slowest worker. In one round of equal work, the 32 took between 16 and 51 ms, and the slowest took 1.54 times the mean. When
workers were moved one core along in each round, the slowness stayed with the *core*, for some tenths of a second at a time: other VMs share
the physical cores. Running ahead can't help a slow worker, and moving blocks at checkpoints is too slow for this. Replaying the measured times with a
round of slack gained a tenth. What would cure it is workers that take each other's blocks within a round, which needs all LPs in shared memory. On
cores of one's own there should be little to cure.
