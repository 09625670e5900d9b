# Blocks that follow the load

## The problem

At `8592cfd` blocks were cut once, by the model's weights, and each stayed in one worker's queue. That suits the main job, whose load is even.
On realistic loads the workers waited for a third to nine tenths of the time, for three reasons: a few hot routers shared a block, a dragonfly's
hot group was never cut, or rounds were too thin. `scenarios/uneven` has a benchmark of 1,000 to 3,000 routers for each, and one with a hot spot that
moves. `scenarios/large/make.py` writes three large ones.

All times here are from 32-core VMs, one run each unless more are given. Those VMs differ by a third from one to the next, and repeats on one by a
tenth, so compare along a row only. Even PHOLD, whose load is perfectly even, waits for 26 to 36% of the time on them. Every run of a scenario by one
build gave the same digest.

## The design

The worker that closes a round now and then *reviews* the blocks (`worker/balancer`).

- **A block's cost** is its count of events, weighed by a slow average of what one takes in its long turns. By counts alone, `aurora-day` waited for 22% of the time in place of 18.
- **Dealing.** The most expensive blocks are given to the workers first, and each stays where it is if it fits. Stealing is as it was.
- **Cutting.** A block that costs much more than a sixth of a worker's share is split, and cold neighbours are merged. That happens in place:
  the worker that closes the round moves the LPs, and each new block fetches its own events in its first turn. A block with open speculation is first left to settle.
- **The lookahead** is that of the shortest seam that is cut, so it changes during a run. One plan is made for the present lookahead, one for the next
  shorter and one for the next longer, and an estimate of each one's speed chooses. This replaced the fixed rule of
  [work stealing](work-stealing.md) that cut pods.
- **When.** Blocks are cut once the better plans would have saved as much time as the cutting takes, as [between hosts](balance.md).

The first version, against `8592cfd`, in seconds and share of the time spent waiting:

| | `8592cfd` | dealing alone | dealing and cutting |
| --- | --- | --- | --- |
| `hot-groups` | 15.5, 84% | 12.1, 82% | 4.1, 33% |
| `hot-spines` | 6.4, 80% | 6.4, 79% | 2.4, 36% |
| `moving-hot-spot` | 24.7, 86% | 25.7, 87% | 3.4, 43% |
| `llama-24k` to 200 µs | | 32.4, 93% | 7.6, 60% |

Near the end, with quanta and lanes in the engine, the same build with reviews turned off and on. These are the workers' seconds, without building the model:

| | no reviews | reviews |
| --- | --- | --- |
| `hot-groups` | 11.2, 86% | 3.8 and 3.9, 33 and 35% |
| `hot-spines` | 5.3, 79% | 2.0, 29% |
| `moving-hot-spot` | 26.4, 91% | 3.0, 35% |
| `aurora-day` made with 50 groups, to 150 µs | 5.3, 50% | 5.0, 36% |
| `llama-24k` to 738 µs | 17.0, 76% | 4.9 and 4.6, 17 and 16% |
| `aurora-day` to 536 µs | | 41.5, 18% |

These were timed a little earlier, when a block's cost was its count of events alone:

| | no reviews | reviews |
| --- | --- | --- |
| `fugaku-faults` to 261 µs | | 22.2, 6% |
| the main job | 10.2, 6% | 10.0, 6% |
| `thin-rounds` | 3.5 and 3.3, 47% | 3.4 and 3.2, 47% |
| `phold-remote` | 1.75 and 1.76 | 1.92 and 1.83 |
| `phold-local` | 1.17 and 1.17 | 1.35 and 1.32 |

PHOLD lost because its blocks were halved for the sake of stealing. So no block is now split while the busiest worker has less than a seventh above its share. That rule has a test, but was not timed.

## Lookahead

A credit leaves only after its packet's last bit, and a packet goes through the router's delay. So the lookahead is now a link's latency plus the least of
the router's delay and of a header's time on the wire plus `router.credit_delay`. Only greetings took the bare latency. Their events are now sent that much early, and arrive
when they did. That saves `fugaku-faults` a fifth of its rounds. Three small scenarios with faults or greetings, and `on-chip-mesh`, gave the `result.json` of `8592cfd`,
but for the digest and the count of maintenance events where there are greetings.

`on-chip-mesh` now has 0.5 ns, which holds only about a hundred events, so it still runs on speculation and is no faster. Its real packets would allow 2 ns, but the
layout does not know the sizes of the traffic.

## What was tried and left out

These were switches of a few lines in builds that were not committed.

| | result |
| --- | --- |
| Cost a block by the plain time of its last turns | Every stall of a core looked like a hot spot. `moving-hot-spot` took 3.5 s against 2.9, and the others were the same. |
| Steal from the worker that is furthest behind, and not from the next in the ring | No difference on seven scenarios. |
| Ask for all of a block's mailboxes at once, in thin rounds | 5% quicker in one pair of runs, and 4 and 14% slower in two others. |
| Offer the planner a coarse plan too, with two blocks for each worker | It chose blocks of 0.8 shares for `llama-24k`, and saved no time. |
| Let no crowded worker sit out while rounds are long | `aurora-day` waited for 28% of its first 80 µs either way. |
| Pay for a cut afterwards, by not cutting for a while | A moving hot spot was left with blocks of 8 to 12 shares for most of the run. |
| Have the worker that closes the round move the events too | `moving-hot-spot` spent 210 to 580 ms in cutting, against 25 to 40 now. |

Steps of the local lookahead for a hot group alone, with a barrier of its own, were not built. They need a second scheduler and a second kind of mail. They would
spare the other groups the short rounds, which cost them 20 to 25% more work on a dragonfly of 1,600 routers.

## Wrong guesses

- With its spines spread out, `llama-24k` still waited for half of the time, though no block had bursts of events. A graph's routing tables were worked out when first needed, by each
  process for itself, so a stolen block cost a search for each of its routers. They are now worked out before the workers fork.
- Smaller blocks were expected to cure the wait at a round's end. They trade it for work: with eight blocks for each worker in place of four, `hot-groups` waited for 24% of the time
  in place of 32, and took no less.
- The first reviews looked at every seam of a block that might be split, which cost PHOLD a third of its time.

## What falls short

Designs of a few thousand routers still wait for a quarter to two fifths of the time, nearly all of it at the ends of rounds, for the last block. `thin-rounds`, with 60 events
for each worker in a round, waits for over half of the time, and nothing here made its rounds cheaper.

## Tests

The seeded simulation cuts blocks in over a quarter of its seeds. Of eight bugs planted in cutting, it caught six. It missed cutting while a block lags behind
the horizon, and cutting a block with a real bug, which the first of those two checks nearly always covers. It also found a real one: a new block that was
taken for idle before the first GVT never fetched its events.
