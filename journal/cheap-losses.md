# What a loss costs

**The problem.** Eight one-core hosts run a dragonfly of 65,536 endpoints, and one is lost every 10 s, or every 5 s, and returns empty after 3 s. They kept 50% and 26% of their speed, and the aims were 80% and 60%.
At a million endpoints, work was to move again 1 s after a kill. **The aims of 80% and of 1 s are missed.**

## Where the time went

| for each loss, at one in 10 s | seconds |
| --- | --- |
| work since the last checkpoint, of which one came every 5 s | 1 to 3 |
| noticing, and planning | 0.01 |
| starting workers and building the model (0.05 at a million endpoints, 0.08 for `step-16k`) | under 0.1 |
| fetching and loading | about 0.6 |
| the returning host's own epoch: a checkpoint, its storing, and another load | about 1.3 |
| a needless checkpoint 1 s into each of the two epochs | about 1 |

A checkpoint cost each host 0.5 s of processor time, for 33 MB of state that LZ4 makes 23. A third of that was the worker's pause, and a third was the kernel's making fresh pages for copies.
**The first guess was wrong:** keeping the survivors' processes and their model would save a few hundredths of a second, so it was not built. Survivors must go back to the checkpoint in any case, and read their own file from the page cache.

## What was changed

| change | what it gains by itself (one run each, on a crowded machine) |
| --- | --- |
| Workers compress each shard, and send them one by one. The host makes one copy where it made four. | The host's part of a checkpoint fell from 0.34 s of processor time to 0.23, of which 0.04 only moved to the worker. |
| A file is read and checked once for all who take a part of it, and they ask different holders. | With the first: workers start 0.41 s after a kill at a million endpoints, in place of 0.60. |
| Pending events are loaded in their narrow form, and long slices are serialised whole. | The slow filing left the profile, where it was about 6% of a load. Not timed alone. |
| After a failure the interval is at most Young's, √(2 × cost × mean time between failures), and an epoch inherits the cost. | One machine, a worker killed at random every 25 s, both builds side by side: 183 s in place of 410. With another seed, under overload, both were stopped, at 126 and 97 million events. |
| A returning host waits up to 8 s for the next recovery, if a move would not pay for itself twice before the next failure. | In the seeded simulation, no move for five losses. For failures at random times it should about break even. |

All but the last, in turn with the build before them, on a quiet 32-core machine. Every result was right.

| | before | after |
| --- | --- | --- |
| a million endpoints: from a kill to `started`, s | 0.80, 0.76, 1.17, 0.77, 0.99, 0.83 | 0.44, 0.45, 0.48, 0.38, 0.51, 0.53 |
| … to a progress line past the checkpoint, which takes about 0.4 s of real work | 2.44, 1.94, 2.50, 1.92, 2.50, 2.03 | 1.63, 1.60, 1.63, 1.27, 1.71, 1.67 |
| … to the next commit, which is now put off | 4.3 to 6.4 | 6.6 to 7.9 |
| … peak memory of all hosts, GB | 6.4 to 6.6 | 5.2 to 5.9 |
| the eight hosts, with no loss, s | 20.7, 21.9, 21.9 | 21.6, 21.4, 21.0 |
| … a loss every 10 s | 26.7, 32.6, 32.4 | **35.3, 33.1, 34.7** |
| … every 5 s | 26.3, 22.8, 22.2 | 20.9, 28.1, 21.0 |

Other jobs shared the machine during the runs with no loss, so ratios to those flatter both builds. At 5 s, two kills in each run struck a host that had not been given work again, and cost nothing.

**At 10 s it got worse.** The returning host's move came 3 s before each loss, and the interval was then about 4 s, so all that the eight did together was lost. The old needless checkpoint had saved some of it.
That led to the last change, which has not been timed on a quiet machine. With it, on a crowded machine and in a build with less optimisation, no run made a move.
They kept 79%, 60% and 67% of their speed at 10 s, and 76% and 63% at 5 s, where only three kills of five or six struck a host that worked.

A checkpoint of `step-16k` has 5 MB and pauses the workers for 0.05 s. With a failure every two minutes, Young's interval is then under 5 s, and the run should take about 4% longer. That is calculated, and was not run.

## Going back, or replaying from kept frames

If all go back, checkpoints and lost work together take at least √(2C/M) of the time, for a cost C and a time M between failures. With C = 0.4 s and M = 10 s that is 28%, before any load.
So **80% needs a checkpoint of well under 0.1 s, or survivors that do not go back.** A snapshot in the survivors' memory does not help: the lost part still needs its copy on another machine, and making that is the cost.

Replay was measured only as far as its cost. Each host sends 337 MB of frames in this run, about 20 MB a second, and its worker holds 170 MB.

| | going back | replaying the lost part |
| --- | --- | --- |
| memory for frames, at an interval of 7 s | none | 140 MB a host, and over 1 GB at the longest interval |
| time to catch up, if one spare replays | half an interval | the same, since the others wait for it |
| … if the seven survivors share the replay | half an interval | a seventh of that |
| speed at one loss in 10 s, by a model on paper | about 55% | about 75% |

So replay is the only way near the aim, and only if it is shared. It was not built. Frames are coded against each link's dictionary, and hold speculative events too, so the log would have to be of committed events.
Survivors would need a consistent cut without the dead host, and would have to take over blocks while they run. At one loss in ten minutes it would gain about 3%.

Left in a checkpoint: serialising, which is bound by cache misses and by variable-length integers (0.09 s), LZ4 (0.04 s), and the kernel's fresh pages for three files and four buffers (0.11 s).

## Again, with links that are kept

The aims were 0.8, 0.65 and 0.4 of the speed, with one of the eight hosts lost every 10, 5 and 2 s. **All three are missed.** Three runs each on a quiet 32-core machine, with the four cases side by side on eight cores each, and stopped at 36 s:

| a loss every | never | 10 s | 5 s | 2 s |
| --- | --- | --- | --- | --- |
| wall time, s, or the share that was committed | 18.4, 17.4, 17.2 | 27.0, 26.4, 25.8 | over 36, 35.3, 34.4 | 36%, 44%, 47% |
| speed that is left | | 0.68, 0.66, 0.67 | 0.44 or more, 0.49, 0.50 | 0.18, 0.21, 0.23 |
| 763513f2's, in one earlier run | | 0.74 | 0.52 | 0.13 |

Every result was right, and nothing that had been committed was computed again. The run without losses has become quicker, with two checkpoints and [no gateway](own-sockets.md), so the same cost of a loss is now a larger share.

Where a loss's time goes, from a profile of six hosts that lost one every 5 s, before these changes:

| | seconds for each loss |
| --- | --- |
| work since the last recorded checkpoint: half an interval, and the time that one takes to be recorded | 2.3 |
| checkpoints: 1.5 of them, at 0.6 s | 0.9 |
| reading and fetching the checkpoint | 0.2 to 0.4 |
| building LPs from it | about 0.3 |
| noticing, planning, new processes and new links | under 0.1 |

So it is nearly all the cost of a checkpoint, and the interval that this sets. About half of that was in the host's own process, mostly in faults on fresh pages and in wake-ups.

| change | what it gains by itself |
| --- | --- |
| Huge pages for the host's large buffers, and no limit on a copy's socket buffer where the round trip is under 50 µs: kept | The host's part of a checkpoint fell from 0.16 s of processor time to 0.12, in two pairs of runs. They were timed only together. The worker's pause stays 0.18 s. |
| Links that are kept | Nothing with eight hosts. With 64, a hundredth of the dials. |
| Keeping the workers' processes: not built | Under 0.1 s. They would need a way to drop a heap that a killed worker may have left in any state. |
| Going back from a copy in memory: not built | A survivor reads its file from the page cache, in an estimated 0.04 s. A copy would hold that much memory for ever, and would hide a damaged file until it is the last one. |
| Timing a checkpoint just before the next loss, where losses are regular: not built | On paper it reaches the aims, but only because the test kills at a fixed period. |

A lost host's share already goes whole to a spare, if there is one. The aims still need survivors that do not go back, as above. That has become easier, since a parcel refers to nothing outside itself and so can be kept and sent again.

## A cheaper checkpoint

**The aims are still missed.** Three runs each on a quiet 32-core machine without AVX-512, in turn, with the four cases side by side as above and stopped at 42 s. All results were right, and nothing was computed from zero.

| speed that is left, with a loss every | 10 s | 5 s | 2 s | wall time with none, s |
| --- | --- | --- | --- | --- |
| `5c4de069` | 0.62, 0.59, 0.68 | 0.49, 0.55, 0.51 | 0.18, 0.24, 0.22 | 20.1, 19.3, 18.3 |
| `efa7c2f7` | 0.66, 0.67, 0.61 | 0.51, 0.58, 0.54 | 0.24, 0.28, 0.22 | 19.5, 17.9, 18.1 |
| the aim | 0.8 | 0.65 | 0.4 | |

The gain is about 0.03, and the ranges overlap. The kills come at a fixed period, so a run's figure turns on whether a checkpoint is recorded just before one or just after.

Where the seconds go now, from the hosts' logs of those runs, for one loss in 5 s:

| | seconds |
| --- | --- |
| noticing, agreeing and listing the disks (from the logs of other runs) | 0.02 |
| reading, fetching and starting workers, until `resumed` | 0.2 to 0.4 |
| work done again, since the last checkpoint that was recorded | 0.9 to 3 |
| one or two checkpoints, each of which the leader measures at | 0.45 |
| … of which the worker's pause | 0.14, and was 0.23 |
| seven hosts in place of eight | 0.6 |
| commits that wait for repairs | none |

So copies in memory and workers that stay would still save only the second row. What counts is the cost of a checkpoint, and the interval that follows from it.

### The codec

A host's 24 MB are nearly all lists of records of 20 to 50 bytes. Times are for one host's share on one busy core, in a program that does nothing else.

| | MB | to write, ms | to unpack, ms |
| --- | --- | --- | --- |
| variable-length integers, then LZ4 | 22.9 | 190 | 38 |
| numbers of fixed width, as rollbacks use | 68.8 | 31 | |
| … then LZ4 | 27.7 | 210 | |
| … without zero bytes, by a count | 29.9 | | |
| … only the bytes that differ from the last record's, with the sizes of records known, by a count | 21.7 | | |
| … with the distance searched for, a word at a time by `pext` (`bdcdc1dc`) | 24.0 | 75 | 30 |
| … 32 bytes at a time, by AVX-512's instructions for that (`69a9f9c5`) | 24.4 | 56 | 10 |
| **… by AVX2's shuffles** | 23.9 | about 60 | 14 |

The last was kept, since it runs on nearly any machine and the search takes most of the time either way. The search looks 512 bytes back. With 72, an Ethernet fabric's connections took 68 MB, and with 256 they took 61.

| a part of a checkpoint of | LZ4: MB; ms | now: MB; ms |
| --- | --- | --- |
| the main job | 19.2; 160 | 20.8; 53 |
| experts over Ethernet | 36.1; 419 | 36.5; 157 |
| `ai-131k` after 5 µs | 24.3; 399 | 29.1; 133 |

So files are up to a fifth larger. Pending events and statistics are no longer compressed at all. Those times took marked lists in bulk, which checkpoints turned out not to allow:

**A bug, found by the first run with losses.** A port's credits carry a mark that means something only to the worker that made it, and their `Serialize` leaves it out. Copied in bulk and loaded by a new worker,
a mark could pass for one of its own, and the run halted with a credit too many. It took a dozen recoveries to show. Checkpoints now take no list in bulk, and a unit test holds that.

**A wrong guess:** that the pause would fall as the table says. In a real worker the lists are scattered and cold. By a profile, a checkpoint takes 43 ms to serialise, 25 to pack, 15 for pending events and 13 in copies.

### The host's part

That is now the larger: 0.16 s of processor time by the same profile, for three writes, three checksums and two encrypted transfers.

| | |
| --- | --- |
| Using the last checkpoint's buffers again: kept | Faults on fresh pages were a quarter of the host's time, on a VM that hands free memory back. It was timed only together with the codec. |
| Writing with `O_DIRECT`: not built | It saves 7 ms of 10 for each file, and a recovery would then read from the disk. |
| A checkpoint that is only in memory, on its host and one other, between the durable ones: not built | On paper it halves the cost, and gives about 0.63 at one loss in 5 s. It needs a second kind of origin, which no record names. It is the next thing to try. |
