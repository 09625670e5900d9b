# Blocks for a pipeline's moving load

## The problem

In a training step, each of 16 stages sends a burst to the next, and the load moves to other pods every thousand rounds. Workers were busy for 37 to 73% of a burst. A log of [the balancer's](blocks.md) plans showed three faults.

1. **Each burst found its blocks merged.** They had been cold since the last, and every plan merges cold blocks for nothing. The split came about 100 rounds into the burst.
2. **A plan could wait for 165 rounds.** It also merged idle blocks, whose LPs had run far ahead on speculation, and it waited until GVT had caught up with those. Each round made a new plan, with other blocks to wait for.
3. **Blocks were too large for the cache.** A block's size went by the weight of its LPs. But an LP that is [advanced](advance.md) has all of a quantum's packets in hand, and each passes through a queue. Eight busy leaves
   have an ideal weight and touch about 5 MB in a turn. One worker ran whole pods.

## The design

- **A cut that is made again is kept,** for eight times as long as it has been known. So a load that passes once leaves nothing behind, and one that keeps coming is cut for a few times. In the balancer's test, three hot spots in turn need no recut after four cycles, and without this rule three or four in each.
- **A block that is to be replaced undoes its speculation,** and the same plan is tried for up to eight rounds.
- **Where LPs are advanced, each event of a round adds three cache lines to its block's weight.** A block that its events alone would crowd is split, even if rounds are even, or there is only one worker. Credit fabrics are left as they were:
  their quanta are far shorter than their rounds, and their blocks were tuned by timing.
- A new block copies only its own events from the calendar that it was cut from. It used to widen them all first.

## What it gained

| one worker, ns an event of a burst of `step-131k` | |
| --- | --- |
| blocks of one pod, and of one leaf | 138, 108 |
| blocks of four leaves, and of one leaf, on another core | 77.8, 73.4 |

The slice of bursts, which is an eighth as large, gained 0 to 5%. The first two rules were not timed by themselves. In the log of `step-16k`, the fifth burst of the first stage needed no plan.

`step-16k` to 740 ms went from 22.6 s to 15.6 on 32 cores, [with the other changes](paged-mail.md#what-each-part-gained). One of those runs had this timeline:

| | rounds | half of the workers done, s | nine in ten | all | next round |
| --- | --- | --- | --- | --- | --- |
| dense rounds | 27,878 | 7.65 | 8.70 | 10.22 | 11.05 |
| thin rounds | 47,422 | 0.55 | 1.38 | 2.33 | 3.32 |

**So workers still wait for a third of its dense rounds.** A round there is 0.33 ms, and its 64 busy leaves are half of the work, so a leaf's turn is a quarter of a round. In `step-131k` a leaf's turn is a tenth, and in a round that no
other program disturbed, all workers finished within 0.28 ms of 1.93.

## Not built

- **Blocks smaller than a leaf, and slices for switches of over 128 ports.** Both change digests.
- **Cutting between hosts by rails.**
- Between bursts, a speculative event takes 5 µs, since its endpoint's state is saved. With `--optimism none` that run took 15.0, 15.9 and 16.5 s, against 16.5, 15.3 and 15.6, so speculation neither pays nor costs there.

## A bug that the seeded simulation found

A crowded block was split into as many parts as its events would fill, with no bound. A cost that is scaled up from rounds of no length can be vast, and the list of cuts then took all of a machine's 128 GB.
About one in a thousand of the simulation's models that are advanced met that. The count is now at most the block's segments.
