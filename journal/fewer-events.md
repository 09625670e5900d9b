# Fewer events, small pages and larger blocks

**The aim** was the main job at twice the speed of 0.1.0, by removing the events that do nothing to a packet.

**It was missed.** Leaving out all of those events, even unfaithfully, saves only 6%, so none was removed. The main job is no faster
than it was. Large direct networks gained about a tenth, and the uneven loads perhaps a little, from other changes, none of which alters a result.

## Method

One process steps 8 to 32 workers in turn, on the real heap. Two builds run on one core at once, and wait for each other every two million
events. A figure is the median ratio of their processor times, so less is better. Two copies of one build gave 0.992 to 1.003,
so **1% means nothing.** Digests were compared in every run, but for the unfaithful trials. The method flatters what saves cache misses,
since no worker has a core to itself.

*Dragonfly* is the main job with 260 groups. The torus is cut to 32 × 32 × 32, and the HyperX to 24 × 24 × 6.

## The most that fewer events could gain

Each kind was left out in the crudest way, on the dragonfly's uniform traffic. A faithful way would have more to do. The switches are in the history.

| left out | how | events | time, in two runs | we had estimated |
| --- | --- | --- | --- | --- |
| endpoints' credits for acknowledgements | neither spent nor sent | 0.949 | 1.024, 1.017 | |
| all endpoints' credits | the same | 0.890 | 0.990, 0.985 | 0.95 to 0.97 |
| wake-ups | a message's packets are booked together | 0.952 | 0.983, 0.992 | 0.95 |
| manifests | the receiver makes one up | 0.985 | 0.985, 0.992 | 0.95 to 0.97 |
| all three | | 0.827 | 0.936, 0.942 | |

These ran while the machine was very busy. A credit was left out by a branch that can't be foreseen, so a way with no branch might gain 1 or 2% more.

- **Credits** can be held back exactly only while the router can prove that the endpoint would not stall. That takes a sum and a time in each port,
  and about a dozen instructions in each of a packet's eight hops, to save two credits.
- **A wake-up** lets acknowledgements in between two data packets. If data were booked ahead, the router would have to put off about two packets in three.
- **A manifest** has the message's size and the time of its creation. Packets overtake each other, so each would have to carry them, and a header has no room.
  Under 1% of the main job's messages have only one packet.

## What was kept

Each row is against the build before it.

| change | dragonfly | torus | HyperX | `hot-groups` | `hot-spines` | `moving-hot-spot` |
| --- | --- | --- | --- | --- | --- | --- |
| 1. Fetch for all the switches' envelopes at once, and for what a credit releases | 0.989 | | 0.970, 0.978 | 0.984 | | 0.986 |
| 2. Fetch a turn's cursors, empty pages and labels of mail side by side | 1.001 | 0.985 | 0.995 | 0.972 | 0.978 | 0.973 |
| 3. Fetch for a choice among few ports (timed with the fifth failure below) | 1.014 | | 1.007 | 0.966 | 1.003 | 1.006 |
| *1 to 3, as they are in the tree* | 0.992 | 0.993 | 0.954 | 0.959 | 0.989 | 0.977 |
| 4. An arena's first granule becomes a huge page once it is outgrown | | 0.967 | | 0.912, 0.889 | 0.913 | 0.909 |

**Small pages were the largest find.** The profiles had stalls on the prefetch instructions themselves, which wait for the page tables. An arena that
stays small stays on small pages, so its first 2 MB always were, and those hold a worker's own lists and its first LPs.

5\. **Blocks are twice as heavy where all seams are alike,** on a lone host whose workers then still have four each. A turn of a torus is about one quantum,
so nothing is used twice, and a small block only adds turns, calendars and mail. These are three runs in turn on 32 cores, of which only the last was on a quiet machine:

| | core-seconds of events and mail | seconds in the last run | MiB |
| --- | --- | --- | --- |
| `torus-short-links`, to 8 µs | 96.9, 91.5, 71.3 | 2.93 | 1,123 |
| … twice as heavy | 74.5, 79.7, 64.7 | 2.78 | 1,005 |
| `hyperx-hot-spots`, to 30 µs | 63.5, 51.1, 45.6 | 2.07 | 1,762 |
| … twice as heavy | 49.5, 47.9, 43.2 | 2.00 | 1,601 |

It is no rule for all: at three times the weight, `hot-spines` took 1.086.

**On real processes the gains are smaller.** These are core-seconds of events and mail with all five changes, in turn on six cores of a busy machine. The results are the same byte for byte.
The gain of the uneven loads can't be told from the noise here, and changes 1 to 4 were not timed on 32 cores.

| | before | after |
| --- | --- | --- |
| torus, to 4 µs | 7.6, 4.8 | 6.4, 4.3 |
| `phold-local`, two workers, to 300 µs | 6.7, 5.1 | 5.9, 4.6 |
| `phold-remote`, two workers, to 40 µs | 2.0, 1.8, 2.0, 1.7, 2.2, 2.3 | 3.7, 1.4, 1.8, 1.8, 2.0, 1.4 |
| `hot-spines` | 14.4, 14.2, 14.2, 13.7, 14.9 | 23.9, 13.8, 14.6, 14.6, 13.3 |
| `hot-groups` | 24.6, 23.4 | 24.7, 22.6 |
| `ai-131k`, to 10 µs | 4.7, 4.2 | 4.6, 4.8 |
| the main job, to 45 µs | 26.0 | 21.8 |

## What failed

| trial | outcome |
| --- | --- |
| Fetching the list of attempts only for acknowledgements, which saves three lines for each data packet | 1.000 to 1.007 on the dragonfly |
| Running each endpoint's first event of a quantum with others of its kind, to spare wrong branches | 0.994 to 0.997 on the dragonfly, 1.006 on the torus, 1.016 on `hot-groups` |
| Testing for a record queue by one comparison, together with posting whole pages of mail by one copy | 1.007 to 1.022 on the dragonfly |
| Finding an attempt by its sequence number in lists of over 8, in place of 32 | 0.975 on the HyperX and 1.010 on the dragonfly, for up to 5% more memory |
| Fetching a congested router's queues while routing, and a tree's whole row of ports | see row 3 |
| Asking for the first lines of all pages and bundles before reading any | 0.986 to 1.001 |
| Warming up LPs from 40 events a turn, in place of 96; sorting mail three times as often | 0.997 to 1.004; 0.998 to 1.028 |
| Taking a worker's blocks forwards and backwards by turns, so that the last is still in the cache | On 32 cores the main job's events and mail took 210, 215 and 246 core-seconds, against 211, 224 and 220. `hot-groups` and `hot-spines` took 4% less or better, but the machine was too noisy to see what it does to balance. |

**Wrong guesses.** We thought that loads wait behind stores whose addresses are not yet known, but a small program showed that they don't. We also thought that
32 workers are bound by the memory. They take 190 core-seconds for events and mail where 8 take 130, but the profile keeps its shape: the sort and the digest, which miss no cache, slow down
about as much as the rest. That points to shared cores. The kernel's page faults are under 1%. The machines have no counters of cache misses.

## The roofline, and what is next

A packet of the main job takes about 1,150 ns on 8 workers. A bare program takes 425, or 730 with our digest and sizes, and the estimated limit is 80 to 140.

| share of the time | |
| --- | --- |
| endpoints, with the engine's loop for them | 29% |
| hops, with routing and queues | 27% |
| calendar, sorting and digest | 16% |
| mail | 9% |
| counting credits | 6% |

**The bottleneck is the count of instructions,** about 7,500 for a packet, and no one loop has over a sixth of the time. The next ideas, of which none is built:

1. Route, address and hash eight packets at a time with vectors, from columns, and leave only the booking to a scalar loop. We estimate 8 to 12%.
2. Keep waiting packets in one pool for each router. A credit now follows three pointers to its packet, and queues are 17% of the HyperX.
3. In `margay-256-bare`, packets that are over 64 out of order take 9%, and ties 7%.
