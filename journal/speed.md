# The first work on speed

We tried to make [the first version](first-version.md) faster through its use of the cache, the bytes between hosts, and how workers wait.
[The next entry](safe-events.md) corrects the main guess below.

This work helped other topologies and crowded machines, and did nothing measurable for the main job. The figures that count are in
[performance](../docs/performance.md). Those below are single runs of quarter-size scenarios on 8 workers, on an otherwise idle eight-core VM, in
nanoseconds of a worker's time for each event, with variants switched in one binary that was not kept.

## The cache

| | dragonfly: events + messaging | HyperX | torus |
| --- | --- | --- | --- |
| before: stream a block in if it had more events than LPs | 127 + 15 | 261 + 29 | 445 + 10 |
| file other blocks' events only when their block has its turn | 133 + 8 | 258 + 16 | 465 + 7 |
| and fetch each event's LP a few events ahead | 139 + 8 | 267 + 17 | 266 + 7 |
| that, with no streaming | 140 + 8 | 212 + 16 | 269 + 6 |
| with streaming and huge pages | 143 + 8 | 258 + 16 | 264 + 6 |
| that, with one block for each worker | 185 + 7 | 304 + 15 | 246 + 5 |

Streaming wins where a block's LPs have about 20 events each in a turn, and fetching ahead wins at 5 or fewer, so a block chooses by its last
turn, at 8. Blocks are worth a quarter on the dragonfly and cost little on the torus, so they stay. Huge pages and whole-program optimisation
gained nothing here, and were left out. Huge pages did make the *sequential* main job 1.7 times as fast over its first 20 s
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`); `mimalloc` gained a tenth there, and cost 60% more memory in workers.

**The wrong guess** was that the quarter-size job stands for the whole. It costs 140 ns an event, and the main job on 32 cores costs 290 ns, with a
profile spread thinly over every load of LP state. So the limit there is probably the memory system that all cores share. Huge pages did not help at
full size either (30.8 and 29.6 s, against 27.2 and 27.6 s without). Workers are also idle for 28% of that run. Next to try: smaller endpoints and
envelopes, and moving blocks to even out each round.

## Bytes between hosts

Leaving the zero bytes of keys off the wire took the main job on 100 VMs from 29.6 GB to 24.1 GB. The wall time did not move (9.5 s before, 10.0 s
after, medians of three), so bytes were not the limit that they seemed. The progress lines show a steady 16 ms a round, and stalls of up to a second.

## Does optimism pay on a cluster?

| 100 VMs, three runs each, in turn | wall, s | rounds, in one run | rolled back |
| --- | --- | --- | --- |
| adaptive window | 8.6, 10.0, 11.1 | 758 | 156 M |
| the same, tolerating a sixteenth of the waste | 9.6, 10.9, 15.6 | 925 | 10 M |
| `--optimism none` | 10.3, 11.5, 13.6 | 979 | 0 |

It gains nothing in the uniform traffic, and saves 220 rounds in the thin tail, which is about 1.5 s. That is no more than the noise, but the rounds
are certain. With 100 hosts on *one* machine the same tolerance rolled back 86% of all events, because waste is not free when cores are shared. Such
workers now get none, and roll back 0.2%.

## Waiting

A worker with nothing to do yields in a loop for a while, and then sleeps. On the 32-core machine:

| | free machine: `phold-local` | four busy programs beside it | 8 workers and 24 busy programs on 8 cores: a small dragonfly, 0.3 s alone |
| --- | --- | --- | --- |
| always yield for 200 µs | 3.8, 2.0 s | 3.5, 2.3, 2.3 s | 39.8 s |
| yield for 5 ms, but all sleep if any is crowded | 1.8, 1.7 s | 9.2 s | 9.3 s |
| only a crowded worker sleeps | | 3.3, 3.5 s | 9.7 s |
| a crowded worker spins without yielding | | 8.2, 8.6 s | 14.5 s |

Each column has another winner, so the rule has three cases: 5 ms if no worker is crowded, 200 µs if a few are, and sleep at once if most are. The
combined rule has been timed only on a free machine.

One crowded VM among 100 slowed the main job fivefold under the first rule, because a round between hosts holds a dozen rounds within each, and each
of those lost a time slice. Sleeping will not be enough: such a host must be left out at a checkpoint, which [is now built](balance.md).
