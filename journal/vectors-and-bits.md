# The main job by vectors, bits and huge pages

**The problem.** The main job took about 7 s on 32 cores, which is [three times the limit](where-time-goes.md). The least that would do was 1.12 times as fast, and the aim 1.6.
Endpoints were the largest gap to the bare program: 45 core-seconds for its 12. Hops took 41 for 28.

**The result,** with others' work merged too, on 32 cores with AVX2: 6.87 to 6.08 s (medians of three), or 1.13 times as fast, and 1.17 on a new seed. In single runs the HyperX fell from 17.18 to 12.94 s, but took 25% more memory, and the PHOLDs and `corvane-1k` were slower. Neither is explained.

## Method

*By turns:* one worker ran the whole main job from 8 to 19 µs, and each turn of a block took one of several variants at random. Preempted turns were left out. Such ratios repeated within about half a per cent,
although the machine was overloaded. That machine has AVX-512. *On 32 cores:* whole runs in turn, on a virtual machine that ran nothing else, and that had only AVX2. It drifted by a tenth within minutes, so only neighbouring runs can be compared.

## What each change gains by itself

| change | the main job's time | how it was measured |
| --- | --- | --- |
| Huge pages from an arena's first granule | 0.915, 0.90 | on 32 cores: 7.18 to 6.57 s, and 6.20 to 5.58 |
| Charting a dragonfly's packets by vectors | about 0.99 | from profiles, against the older routing, which did less. By turns, against the same code routing one by one, it is 0.948. It takes 15 instructions a packet with AVX-512, 40 with AVX2, and 100 with neither |
| A way in one word, and a hop in 235 instructions for 265 | about 0.98 | from profiles |
| The digest by vectors, with the same value | 0.986 | by turns |
| Settling an acknowledgement in a bit | about 0.98 | from profiles: its handler fell from 2.9% to 1.2%, and three prefetches went |
| Leaders | 0.984, 0.983; on 32 cores 0.990, 0.987 | by turns. On the HyperX and the torus it is 0.99 to 1.00 |
| [Leaving out greetings](greetings.md) | about 0.98 | from the run's timeline |

**Huge pages gained most.** A worker's first 16 granules were faulted in on small pages, and each was then copied to a huge one. That keeps a small run's memory smooth. But 32 workers did it for 1 GB at once, behind the kernel's locks.
It was the start's 4 core-seconds, and it left half of the cores idle for the first 0.6 s, since each round waited for whoever was growing. Now a host whose workers have a megabyte of LPs each takes huge pages at once, and its start takes 0.7 core-seconds.

**A chart** finds the ways of all a quantum's packets as they lie, unsorted. It is the model's own plain function, which the compiler turns into vectors. Three things kept it from doing so, and none gave a warning: a check of bounds,
a list of results that might have overlapped the model's table, and reading the header in ten narrow words where it can take only five wide ones apart. The ports must still be prefetched in the packets' order, which is worth 6%.

**An acknowledgement** used to search its sender's list, which is seldom in the cache. Now two words in the endpoint say which of the last 32 attempts await an answer and are of the usual size. The answer moves a bit, and the list is shortened later, unread.
A trial had counted acknowledgements ahead of their time, like credits, for 0.93. Then an endpoint's state depends on the engine, so no checkpoint could be verified. Here the handler itself does it, in its turn.
Our first version had that very flaw in another way: it shortened the list when it was full, and a restored list has another capacity. Random scenarios caught it.

**Leaders** are each endpoint's first event in a quantum, which are four in five. They need no order, so they run by kind, with prefetches for just the lines of that kind.
[An earlier trial](fewer-events.md#what-failed) of that had gained 0.5%.

## What failed

| trial | outcome |
| --- | --- |
| Booking all packets first, then working out the sends' addresses by vectors, and then filing them (`da6c747d`) | 1.03 times the hop that sends at once, with the chart in neither. The sends fell from 100 instructions to 50, but the booking had to store and the filing to load all that had been in registers. |
| … without prefetching its ports | 1.10 |
| Fetching all leaders' endpoints in one burst; 24 ahead in place of 14; not fetching their lists | 1.03; 1.005; 1.04 |
| Reading all of a block's endpoints before its turn | 0.992, which is within the noise |
| Not warming up the routers' ports | 1.00 to 1.01 |
| Prefetching the ports of credits in warm blocks too | 0.999, and 0.98 to 1.00 on 32 cores |
| Forbidding the compiler to turn conditional moves into branches | 1.005, 1.008, with two builds on one core. One such branch, in a slot's wait, is now marked by hand. |
| Reading a congested router's queues in a loop of their own, between routing and the hop (`69ef46d6`) | On the HyperX, queueing fell from 8.8% of the time to 1.7%, and the new loop took 8.6%. |
| The digest by AVX2 | Not timed: it compiles to more instructions than the plain loop. |
| Taking 40 MiB of huge pages at the start, and then 4 at a time | The same time, and a tenth less memory for this job. It would waste memory in others. |

**A long visit to a router with its endpoints was not built.** On Ethernet a NIC has dozens of frames in a quantum, and a visit keeps it in the cache. Here a quantum is 50 ns, since that is a local link's latency. An endpoint has 0.4 events in one, and a router 15.
A longer visit would have to take a whole group, which is what a block's turn already does.

**Wrong guesses.** We counted 100 instructions for a loop that only books, and the compiler made 165. We took the endpoints' loop to be slow for its wrong branches, but with those gone it waits just as long, on the prefetches themselves.
And we tuned on a machine with AVX-512, when the one for benchmarks had none: there the chart ran one packet at a time, and lost to the older routing until the compiler could use AVX2 for it.

## What stands in the way

These are per cent of all processor time on 32 cores with AVX2, which fell from 197 core-seconds to 179.

| | before | after |
| --- | --- | --- |
| hops; routing | 15.7; 5.0 | 15.2; 6.4 |
| the endpoints' loop | 10.4 | 9.9 |
| sending data; receiving it; acknowledgements | 3.4; 3.4; 2.4 | 3.6; 3.8; 0.9 |
| counting credits | 5.6 | 6.2 |
| sorting by digits | 3.7 | 3.2 |
| the digest | 2.3 | 2.6 |

No loop has over a sixth. Within the routers' loops, time follows instructions closely: each instruction of a hop is 0.07% of the run. The endpoints' time is in misses. A turn touches about 5,000 of their lines on 200 small pages of the machine under the virtual one,
where the bare program has three lines for an endpoint and we have nine. So the next steps are these, of which none is built:

1. Book eight ports at a time. A port is one vector, and we count 110 instructions for a hop with its routing, in place of 300. But that needs AVX-512, and a second copy of the port's rules.
2. Keep the attempts of a busy sender in its own lines, in 8 bytes each. The prefetch of the list's end is the endpoints' worst stall.
3. Launch, the one checkpoint and publishing take 0.5 s together. In publishing, 32 threads queue for one heap.
