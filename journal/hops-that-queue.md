# Hops that queue, cache misses and the end of a run

**The aim** was the main job at twice the speed of 0.1.0, and the other benchmarks at 1.6 times. [Narrow hops](narrow-hop.md) had
done little for congested and adaptive fabrics, where most packets still went to a handler.

## The outcome

**Both aims were missed.** These are seconds from launch to result on 32 cores, with the builds run in turn. They include every other change since 0.1.0.
The main job's are medians of four runs, and the rest are one run each. Those marked † are from just before [two rounds shared a mailbox](sorted-mail.md).

| | 0.1.0 | now | speed-up | MiB in 0.1.0 | now |
| --- | --- | --- | --- | --- | --- |
| the main job | 9.24 | 6.87 | 1.34 | 1,725 | 1,723 |
| `hyperx-hot-spots` † | 25.1 | 17.0 | 1.48 | 3,985 | 3,216 |
| `torus-short-links` † | 15.1 | 10.0 | 1.51 | 1,223 | 1,210 |
| `fat-tree-collectives` † | 13.9 | 9.7 | 1.43 | 3,122 | 3,134 |
| `aurora-day` † | 34.6 | 22.1 | 1.56 | 3,563 | 3,333 |
| `fugaku-faults` † | 22.6 | 14.7 | 1.54 | 2,955 | 2,671 |
| `llama-24k` | 7.1 | 8.3 | **0.86** | 575 | 477 |
| `training-4096` †, while the machine was noisy | 10.1 | 6.4 | 1.57 | 278 | 147 |
| `hot-spines` | 1.72 | 1.38 | 1.25 | 331 | 286 |
| `hot-groups` | 2.75 | 2.10 | 1.31 | 387 | 375 |
| `moving-hot-spot` | 2.86 | 1.88 | 1.52 | 611 | 509 |
| `thin-rounds` | 3.73 | 3.55 | 1.05 | 52 | 58 |

The main job was at 1.28 before, so it gained about 5%, and that took all the memory that it had saved, about 100 MB. HyperX was at 1.03, and the fat tree at 1.15.
The workers of `llama-24k` take 2.7 s in place of 3.7, but it takes longer to start, in reading and checking its trace.

## Method

In the trials below, one process steps 32 workers in turn, so blocks and mail are as on 32 cores. The builds that are compared share
one core. Figures are nanoseconds for each event over a stretch of the run, from **one run each** on a busy machine, so a
difference of 1 or 2% means little. Those for one function are its share of a profile. No change alters a result.

This method flatters changes that save cache misses within a core, and can't see what mail costs between cores.

## What was kept

| change | gain |
| --- | --- |
| A hop can queue its packet. Adaptive choices, a quarter of the time in trees, are made among cached loads. A port's pending credits are summed once. | `llama-24k` 99.3 to 73.6, fat tree 120.5 to 115.1, `aurora-day` 165.2 to 159.1, main job none |
| A port keeps a bound on its early credits, and lists are prefetched ahead of their ends. | main job 59.5 to 57.3 |
| A set of ports is not moved just after it is written, which stalled. | that function 6.5 to 4.8 |
| A rank's role and a stalled port's counters are prefetched. | those functions 3.2 to 1.0, and 5.4 to 2.7 |
| Only blocks that fit in the cache are warmed up, | fat tree 100.6 to 98.6 |
| … and only very busy LPs, | HyperX 92.6 to 89.6, `moving-hot-spot` 163.6 to 158.7 |
| … but also the calendars of short turns. | HyperX 89.2 to 87.2, `fugaku-faults` 122.1 to 118.7, torus 91.3 to 88.9 |
| Events that fall before the calendar's ring end its census sooner. | first 30 µs of `fugaku-faults` 146.6 to 120.8 |
| A port's record queue is in its own cache line, a send to another block does not look its stage up, and Zipf draws interpolate. | main job 48.6 to 47.5, HyperX 92.6 to 89.2, `fugaku-faults` 128.6 to 122.1, torus 93.6 to 91.3 |
| A rank holds its first few tasks and mailboxes itself. | fat tree 97.4 to 91.0 |
| Pages of packets and credits are twice as long. | main job 0.9 less for 24 MB, HyperX 2.5 less for 124 MB |
| Lots are drawn with AVX2, windows are summed by groups of destinations, and a busy sender keeps its list's room (35 MB). | not timed alone, or within the noise |
| A partial result is summed up one LP at a time, since its threads had queued for the allocator's lock. Workers pack their own last rows. | from the last event of `aurora-day` or `fugaku-faults` to `partial.json`: about 3 s less, on 32 cores |

**Why cached loads give the same choice.** A port's load falls only at a time that is known, or in a handler. The cache forgets a load
at that time, and all of them after a handler, so none is ever too high. The winner's load is read afresh. If it was right, no other port can be better.

## What failed

| trial | outcome |
| --- | --- |
| A second link in each page, to prefetch by | Warming fell from 7.7 to 6.0, but making room rose from 2.4 to 4.8. It is in the history. |
| Prefetching spare pages, or every credit's port | no gain |
| Computing a packet's key only when it is needed | no gain that could be measured; it was kept |
| Prefetching envelopes in the loop that routes ahead | no gain |
| No warming up at all | the same on the main job |
| No prefetch of a packet's input port | A hop rose from 8.8 to 11 in the main job, from 10 to 40 in HyperX and from 17.5 to 59 in the torus. |

## What is left

In its quickest runs (6.3 s, against 8.4), of the main job's 195 core-seconds, events take 143, mail 32, waiting 13 and the checkpoint 2. Twice the speed of 0.1.0 is 130
in all. So **work on waiting, mail and checkpoints alone can't reach it:** events must be fewer or cheaper. These are estimates, and none was built:

- Manifests are about 5% of the time, but the handling of losses and copies needs them.
- Credits between a router and its endpoints are 3 to 5%.
- No way was found to drop an endpoint's wake-up without changing latencies.
- Smaller endpoints would give 2 or 3%, and a pool for queued packets about 4% of `aurora-day`.

One more was measured. Where a turn has only about a thousand events, blocks of two to four times the weight are cheaper: HyperX 97.8 to 91.2,
`fugaku-faults` 190.6 to 170.2, torus 88 to 78. Fewer blocks balance worse, which this method does not show.
