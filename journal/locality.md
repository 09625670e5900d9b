# Keeping a block's memory together

**The problem.** After [lanes](lanes.md), the main job was only 1.15 times as fast as at `8592cfd`. We had found its time to be in proportion to its instructions, and set out to save more of those.
That was the wrong guess. Many small changes took an event from 428 instructions to about 415, and the run took as long as before.

A profile on 32 cores showed why. The sort, whose data is in the cache, ran 7.8 instructions in a nanosecond. The handlers ran 4.7, and putting events in the mail 1.8. Looking up a message that had
spilled out of its endpoint, which is three dependent reads, took about 550 ns. A small program then followed pointers on such a VM, with huge pages in the guest:

| cache lines | each in a page of its own | side by side |
| --- | --- | --- |
| 4,096 | 11 ns | 4 ns |
| 100,000 | 181 ns | 20 ns |

So the TLB holds small pages, presumably because the machine under the VM uses them, and **what a turn costs depends on how many pages it touches.** A block's were scattered. Its calendar's pages came from
a list that all of a worker's blocks shared, and its queues from wherever the worker's arena had a hole.

## The options

All were in one build, behind switches. The figures are nanoseconds of one core for an event on 32 cores, over the first 50 µs of the main job, and then core-seconds of events for the first part of two large workloads.
The machine was noisy, and the large workloads ran once.

| | main job, three runs | `fugaku-faults` | `aurora-day` |
| --- | --- | --- | --- |
| as it was | 160 (cold), 133, 135 | 67 | 93 |
| each calendar keeps its own empty pages | 128, 131, 129 | 62 | 93 |
| mail is gathered, and posted once a turn | 126, 133, 133 | | |
| … once in four turns | 133, 131, 130 | | |
| once a turn, and each block has a heap of its own | 139, 130, 127 | 58 | 82 |
| all three | 124, 126, 121 | 57 | 77 |

We kept the first and the last. Gathering a quantum's mail can't be told from noise, and was not committed.

A block's heap is a *zone*: a small arena that takes stretches of 128 KiB from its worker's. Large allocations, histories and checkpoints stay in the worker's arena, since they come and go.
A zone for each block in granules of 2 MiB, as in the trial, would have wasted about half a gigabyte.

Beside `a61cfa7`, an event of the main job then took 118, 124 and 119 ns against 157, 132 and 135.

**It costs memory.** Room that one block frees is of no use to another. The main job takes 1.69 GiB, where it took 1.47, and so no longer fits the 1.6 that we aimed for. `aurora-day`, whose congestion
moves about, takes 4.6 GiB where it took 3.2. Zones have since been made to [stop growing](bugs/h14-each-block-keeps-its-peak.md) once too much of them is unused.

## Smaller changes

| | outcome |
| --- | --- |
| Hash maps for an endpoint's open messages, gaps and windows, in place of B-trees | Kept. With the hop's changes, the first 120 µs of `aurora-day` took 193 core-seconds of events against 208, and `llama-24k` 97 against 105. The map has no seed, and shows its entries in the order of their keys. |
| A fourth message within the endpoint | Kept, and not timed by itself. Finding the others was 2% of the main job. |
| Sends outside a quantum are posted at the end of the turn | Kept. A write to a mailbox waits for another core, and the next event's first wide read waited for that write. With a quicker snapshot of an LP's counters, `phold-remote` fell from 1.4 times the time of `8592cfd` to 1.2. |
| No warming of a calendar that has fewer than five buckets due | Kept. It was 7% of `phold-local`, which has two. |
| The digest in a loop of its own, before a quantum runs | Lost: 43 instructions an event against 39 in the handlers' loop, and one more branch to guess wrong. |

## Rollbacks on a lone host

`on-chip-mesh` with a fifth of its messages undid 1.3 million events by default, where a fixed window of 2 ns undid next to none and needed fewer rounds. These are medians of three, in seconds, on 32 cores:

| strides of GVT; events undone for each committed | mesh | 0 ns dragonfly | 5 ns dragonfly | PHOLD, 1 ns | `phold-remote` | quiet torus |
| --- | --- | --- | --- | --- | --- | --- |
| `8592cfd` | 1.40 | 0.36 | 0.55 | 0.54 | 0.94 | 0.62 |
| 3; 1/32, as it was | 1.98 | 0.39 | 0.64 | 0.82 | 1.10 | 0.60 |
| 3; 1/256 | 1.95 | 0.51 | 0.46 | 0.80 | 1.11 | 0.62 |
| **2.5; 1/128** | 1.76 | 0.47 | 0.44 | 0.64 | 1.14 | 0.73 |

No row wins everywhere, and the last has the least bad worst case. Steps of a twentieth in place of a quarter could not be told from noise. Nor did fewer workers cure the mesh: 4, 8 and 16 took 2.2, 1.7 and 2.6 s.

## What is left

The main job is 1.27 times as fast as at `8592cfd`, where the aim was 1.7. A third of its time is in the routers' loop, an eighth in endpoints, and a quarter in moving events through the mail and the calendar,
which waits for memory. We would next fetch a block's mail and ports during the turn before its own, and then make envelopes smaller, which is the typed design in [lanes](lanes.md).
