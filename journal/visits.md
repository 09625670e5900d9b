# Visits, and a switch that works output by output

[Advancing a device in one call](advance.md) has replaced visits.

**The problem.** A training step on 131,072 GPUs in an hour on 32 cores leaves about 220 ns for a packet and its share of an acknowledgement. The step on 16,384 took 347.
A packet of a gradient ring took 2,250 instructions, and a sprayed one over five switches 6,900. Sorting and the engine's loop were a third of either.

## The roofline

Instructions for each packet of the gradient rings, by callgrind, with four workers stepped in turn in one process. The engine's loop and its cache misses are shared out roughly among the stages that it calls.
The floor is a count on paper, with no check that is not the model's own.

| | floor | before | now | lines from outside the first cache, before |
| --- | --- | --- | --- | --- |
| a NIC sends, with its wake-ups | 90 | 640 | 746, with the next | 3.2 |
| a NIC receives, with the statistics | 110 | 410 | | 1.5 |
| acknowledgements at both NICs | 70 | 165 | 165 | 1.2 |
| switches, for 1.3 frames | 90 | 420 | 255 | 2.5 |
| routing ahead, and putting events in order | 90 | 350 | 181 | 0.8 |
| the calendar | 15 | 125 | 35 | 4.1 |
| the digest | 50 | 60 | 59 | 0 |
| in all, with the rest | about 550 | 2,248 | 1,488 | 15 |

With both threads of a core busy, these loops run about 8 instructions a nanosecond, and 15 with one. So the floor is 70 ns, and the present code 185 if nothing misses the cache.
A NIC has 25 lines of state, which a round of 700 ns uses for 8.4 packets. A sprayed packet also passes through a queue and the mail at each hop, and brought 26 lines in from beyond half a megabyte of cache.

## The design

| part | what it does |
| --- | --- |
| visits | A stage's events are chained by LP. An LP is found and fetched once, and its packets and its alarm run in a loop that compares only times. An endpoint's packets were filed in order, so they are not sorted. |
| stubs | A packet's time, its turn in that instant and its place are one word, so the ties of a collective in lockstep take no second look. |
| steady sweeps | A busy switch with private queues and hashed routing is [swept](ethernet-sweeps.md) once in each packet's time, whatever waits. Its outputs then have nothing in common. |
| output by output | Such a switch routes a quantum's frames unsorted, sorts the few of each output in registers, and serves each output once. The reference calls the same `Output`, a frame at a time. |
| plain frames | That code is compiled apart for one class, full packets and sound links. Their times on a link come from a table. Any other frame sends its switch back to the order of time for that quantum. |
| sums | A stage's deliveries are added up in the loop, and observed once. |
| buckets | They divide the lookahead between the blocks as those are cut. Rounds of 700 ns had cut buckets of 500 in two. |

A steady switch has a few more sweeps: up to 2% of all events. The figures of nine scenarios were the same as before, but for the count of events and the digest.

## What each change gained

Each row is the one before with that change. Times are from builds that shared one core of a crowded machine, as *times as fast* as the first row.
The sprayed times, and the last count, are of a larger fabric, which began at 6,864.

| | rings: instructions | time | sprayed: instructions | time |
| --- | --- | --- | --- | --- |
| before | 2,247 | 1 | 7,158 | 1 |
| one context for each LP, on the old sort; the table of times | 2,098 | | 6,606 | |
| chains and stubs; only times in the loop | 1,776 | | 6,238 | |
| output by output | 1,730 | | | |
| plain frames, and a ring for each queue | 1,614 | 1.06 to 1.09 | 4,990 | 1.36 to 1.37 |
| fetching in three steps; 128 packets of a set in place; buckets that divide the round | 1,823 | 1.18 to 1.23 | | 1.39 to 1.44 |
| alarms do not shorten buckets; sums; [slices](switch-slices.md), which cost a sprayed packet about 400 | 1,488 | 1.65 | 5,060 | 1.38 to 1.48 |

A NIC on four planes took 1,190 instructions to send where it now takes 850, in a run of 4,480, since that shape is compiled apart.

## Time

**The aim was half the time, and is missed.** These are nanoseconds of events and mail for each packet, on 32 workers of a quiet machine: the median of three runs in turn, and the worst in brackets.
The later build also has the other work of the same day, such as slices and sorted mail.

| | before | after | times as fast |
| --- | --- | --- | --- |
| 12 ms of one stage's rings, of 16,384 GPUs | 401 (401) | 261 (291) | 1.54 |
| 2 ms of those of 131,072 | 404 (405) | 276 (311) | 1.46 |
| 4 ms of rings under RoCE | 546 (560) | 385 (414) | 1.42 |
| the first 300 ms of the step on 131,072, with its bursts | 1,801 (2,024) | 1,243 (1,461) | 1.45 |

On one worker, spraying over two tiers took 1.01 s for 1.38, and a permutation under `uet` 1.26 for 1.40. Four RoCE scenarios at 100 Gb/s gained only 1 to 6%: their switches have about one frame for each output in a quantum.
An incast under PFC took 1.98 s for 1.12, because its long windows gave way to rollback's history. With `--optimism none` it took 1.26 for 1.34, in one run each.

What is left in the rings is half the NICs' own loop, and a quarter the switch. No single step in either is worth over 5%.

## What failed, and wrong guesses

- **That time follows instructions.** With 28% fewer, a slice of the rings on 131,072 GPUs took 4% less time on 32 cores. A NIC's first touches of its port and its connections missed the cache, and nothing was fetched ahead, since the engine took a worker's LPs to fit.
- **The calendar's census** took the NICs' wake-ups for a reason to cut buckets of 350 ns to 131. That is the rise to 1,823 above, and it was in that run too.
- **A tighter loop round the same sort and keys** gained 7%. Inlining the NIC's handlers into the loop gained nothing: they spill as much as their calls had saved.
- **A term of steady sweeps that runs out by itself** moved the end of a run from 468 µs to 506. A term now ends once no frame has come for a quantum.
- **Copying a queued frame in the pieces that it was written in.** A read of four bytes after a write of two had 3 to 5% of the samples. Without it the stall moved on, and four workloads took 0.98 to 1.02 times as long. It is in the history, with a prefetch of a port's counters.
- **That saving queues frame by frame made that incast slow.** It was a tenth of its samples, and they are saved in bulk again, but the run had as many rounds as before.
- **Visits in every quantum** made an incast under PFC a fifth slower, with 1.4 events a visit. A stage of under 32 events now has none.

## Not built

- **No wake-ups at a NIC.** It could send in hindsight, as a switch does. Its slack is 133 ns, which allows one wake-up for two packets. We estimate that at 3 to 5%, and probes and partial results would lag behind the link.
- **Trains of packets, with a connection in registers.** A NIC sends or takes an acknowledgement every second packet, and a quantum has four. Setting a train up would cost what it saves.
- **Output by output under PFC,** in quanta in which no pause is possible. A 16-port switch at 100 Gb/s has one frame for each output in a quantum, so it would gain nothing. Rings under RoCE might gain 8%.
- **A quantum as long as the round.** A frame and its answer go round a NIC in 684 ns.
