# The cache misses of a sprayed packet

**The problem.** After [visits](visits.md), slices put the step on 131,072 GPUs at about 5,000 s on 32 cores: 1,400 for its bursts and 3,600 for its rings. An hour needs 1.4 times that speed.
These trials had to keep every event and the digest. **The aim is missed.**

## Where the time goes

Shares of the samples on six cores, by way of inlined functions, after the first trial below. The burst is one stage's, over four pods.

| | rings | a burst |
| --- | --- | --- |
| NICs, with acknowledgements | 45% | 13% |
| switches | 18% | 42% |
| mail and the calendar | 2% | 10% |
| the digest of packets, and chaining them | 5% | 4% |
| waiting, the kernel and `memmove` | 14% | 15% |

- **Most of the system time is waiting:** idle workers offer their cores. The rest is mostly fresh pages being cleared, once.
- On 32 cores, workers are idle for 0.27 to 0.29 of the time that they work in the rings, and 0.4 to 0.6 in the step's first 200 ms. Both slices include the first cutting of blocks. Checkpoints take about a hundredth.
- The rings have no hot spot. Writing events into the calendar is the largest step, at about 5%.
- **The step's links fail at 2 s, which no slice had reached.** With them dead, a burst's packet costs up to a tenth more. A switch with such a link refuses its batches, and detours are searched packet by packet.

## Trials

Nanoseconds of events and mail for a packet, on six cores of a busy machine, where repeats differ by a tenth.

| | burst | rings | |
| --- | --- | --- | --- |
| Before | 763, 707, 744 | 149, 158, 172 | |
| A port knows whether it leads to a sliced switch; a frame's port is written as a whole word; homes on rails are found by two divisions, in place of a table of 1 MB | 665, 714, 707 | 156, 168, 170 | The first two are kept. |
| … and the queues of eight outputs are fetched together, so that their pages are looked up at once. Then also: an empty queue begins again at its first place | 693; 675 | | in the history |
| … and NICs are fetched four at a time, eight or four visits ahead | 698, 727 | 163, 163 | in the history |
| … and visits fetch nothing ahead | | 207 | |
| The second row, and: a NIC's ports and entropies are fetched in all planes; a batch lists its busy outputs, and fetches along that list; only frames for a port that may die take the slow way to its switch | 707, 721 | 165, 170 | Kept. Rings on four planes with no rails took 284 and 283, against 336 and 317 before. |

Three more are kept that were not timed by themselves: fetching a port's count of marks, fetching the queues of a switch that refuses a batch, and not sorting an output's only frame. The first two misses had 0.9% and 1.7% of a burst's samples.

## On 32 quiet cores

The median of three runs in turn, and the worst in brackets. All digests were the same.

| | before | with all that, and the divisions |
| --- | --- | --- |
| the step's first 200 ms | 1,300 (1,348) | 1,165 (1,193) |
| … with its links dead from the start | 1,348 (1,416) | 1,240 (1,285) |
| 2 ms of rings | 245 (277) | 260 (264) |
| 1 ms of rings on four planes | 383 (428) | 377 (388) |
| a RoCE permutation, on one worker | 1,042 (1,073) | 1,077 (1,079) |
| the main job | 1,488 (1,512) | 1,551 (1,574) |

The divisions were the only change in code that the main job runs, so they were taken out. **The build without them was not timed on 32 cores.**
On six, in one run each, a burst with dead links took 705 against 796, and rings on planes 271.

## Wrong guesses

- **That a sample at a load is time to be won.** The tables and the queues' first lines had about a tenth of a burst's samples. With the queues fetched in groups those samples moved to the next miss or wrong branch.
- **That fetching more at once would overlap the misses of the TLB.** It gained nothing.

## What is left

The rings decide the hour, and they did not move. Their instructions are spread thinly over the NIC, so a large gain needs fewer events: a NIC that sends in hindsight, as a switch does, changes the digest and was not open to these trials.
Next comes the waiting: 128 busy leaves give each of 32 workers four turns in a round, so a round probably ends with half a turn of idleness. Blocks smaller than a leaf, and long windows across the rings' cut, were not tried.
