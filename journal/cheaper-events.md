# Credits that are counted late, and cheaper events

[Lanes](lanes.md) have replaced this design. The baseline here is `47b31c8`.

## The problem

Once [no worker waits](work-stealing.md), the main job's time is its 2.2 billion events. The aim was 2.5 times the baseline's speed on 32 cores.

We first took memory to be the limit: a miss costs 120 ns, and 210 ns more if it also misses the TLB. That is true of one busy core. It is not true of 32,
because they are 16 cores with two threads each, and one thread's wait is the other's turn. Two measurements showed it:

- `corvane-1k`, which fits in the cache, takes 65 ns an event alone, and 124 ns with 32 copies running.
- The baseline and the new code both retire about 4 instructions a nanosecond on each thread. A loop of pure arithmetic reaches 6.5.

So on a full machine **time follows the count of instructions**, and that count is what the rest of this entry is about.

## What was kept

Instructions and mispredicted branches are for each event, as counted by Callgrind. The first three rows include a short run's start, and the others leave it out.

| | instructions | commit |
| --- | --- | --- |
| the baseline | 685 | `47b31c8` |
| with work stealing, and the new checks on what a handler sends | 867 | `d4e8858` |
| with the fast path and passive credits | 692 | `0c98ea0` |
| with the shortcut through routers | 510 | `0c62328` |
| with a cheaper digest, sort and buckets | 440 | `0c62328` |
| with fetching ahead | 504 | `0c62328` |

Mispredicted branches fell from 4.2 to 1.7 an event, and are 2.4 with fetching ahead.

- **The fast path.** A safe event's sends are written straight into one of four lists, as they are made: staying in the block or leaving it, and passive or not.
  All unusual sends are caught by one test, and take the general path.
- **Passive credits.** Credits are 40% of events, and nearly all only lower a counter. The model says which events are passive. The engine does not sort those, and
  has the model absorb them in bulk, a few nanoseconds late. A handler whose decision a late credit could change asks to catch up first. The events
  are still counted and hashed, so the sequential reference stays plain. The gain was smaller than hoped: 131 against 138 ns an event, on a shared machine.
- **The shortcut.** Most packets find their router's output free, with credit to spare, and have only one way to go. `Model::shortcut` does that case with few
  branches, or does nothing. The check mode runs both it and the plain handler, and compares them.
- **Fetching ahead** costs 64 instructions, and still pays. On 32 cores, in turn: 12.6 to 14.7 s without it, and 11.0 to 12.7 s with it.

New sequential runs of the main job and the three benchmarks equal the baseline's in every figure but the digest, whose definition changed. The order of ties is the same.

## What failed

None of these was kept.

| idea | result |
| --- | --- |
| Read a whole block into the cache before its turn, since streaming costs 2 ns a line | 11.7 to 13.2 s alone, and 11.0 to 12.6 s on top of fetching ahead, which gives 11.0 to 12.7 s by itself. |
| Fetch a router but not its ports, to save working the route out twice | 15% slower. |
| Fetch eight events ahead, not four | No gain. |
| Build for x86-64-v3 | 3% fewer instructions, and the program would no longer run everywhere. |
| Forward a packet in place, without copying it | No gain. |
| Pass the route from `anticipate` to `shortcut`, so that it is worked out once | 500 instructions against 504, and no gain in time that could be told from noise. Keeping and unpacking the route costs what it saves. |

One bug was found on the way. Passive events were read before the anti-messages that free their keys, so an event that was sent again could be cancelled
in place of its predecessor (`b735105`). The simulation test's model now has passive events, but finds that bug in only one seed of 5,000.

## Where it stands

At `0c62328`, three runs in turn on 32 cores took 11.2, 11.4 and 11.8 s, against the baseline's 15.9, 16.4 and 17.3 s. That is 1.43 times as fast, and **misses 2.5**.
[The performance page](../docs/performance.md) has later figures.

The target needs about 290 instructions an event. Cheaper steps alone are unlikely to get there, so fewer steps must come next:

1. An endpoint and its router always share a block, so their exchanges need not go through the calendar.
2. Endpoints have no shortcut yet, and their state is several cache lines.
3. Events of one kind could run together, which would remove most of the mispredictions that are left.
4. Profile-guided optimisation has not been tried.
