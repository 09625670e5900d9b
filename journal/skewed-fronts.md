# Skewed fronts

**They have been removed,** since they did not pay when timed. `763513f2` has the code. [The timings](#why-they-went) are at the end.

**The problem.** While a cut is busy, hosts exchange once in each lookahead. `step-real2`'s bursts last 10.46 ms, which is 14,950 exchanges at 700 ns, however quiet its rings are. The aim was 11,000 for the whole step.

| option | |
| --- | --- |
| Time Warp. Frames' keys now follow from their ports, so lazy cancellation might have spared more than it used to. | Spraying on four hosts took 215 exchanges with none, 171 with 2 µs and 160 with 5 µs, for 3 and 12 times the processor time. |
| Run ahead from a snapshot at the speed of safe events, send what that gives, and compare it in the next round. | About three times the work, on paper. Not built. |
| Shift the clocks of some ports in the model, so that the links that cross get the delay of those that don't. | The links inside would get shorter than a quantum, and the layout would still have to promise the scale-up switch's 700 ns. Not built. |
| **A safe time for each layer.** | Chosen. Nothing is undone, and GVT, cuts and the end of a run stay as they were. |

## The design

The model gives each LP a layer, and the least delays between layers, with whether they cross hosts under this partition. In a [sliced](switch-slices.md) tree the layers are the hops of a path. Whole switches have none,
since a spine that hears from a core may answer it at once.

A report gains one number: the earliest time at which any block stopped short of its front. From that, all hosts work out the same next fronts. An exchange then covers the least mean delay for a crossing, over all circles of layers.

| hosts are cut | crossings on a path | an exchange covers | before |
| --- | --- | --- | --- |
| between pods | 1 | 3,500 ns | 1,000 |
| between rails | 3 | 1,166 ns | 700 |

Whatever is no frame must be as slow, or it closes a short circle:

| | |
| --- | --- |
| manifests | They already take the path's latency. |
| scale-up messages | One that has its ports to itself is due after its whole length. A training job gives its smallest message. Other jobs whose servers are cut keep the switch's latency. |
| greetings | They are sent a whole path ahead, and at most 10 µs. |
| notices of traces and of inference | They take one link, so those get no skew. |
| notices of losses, under go-back-N | Likewise. |

The check mode holds every event to the layers. If they are wrong all the same, a block finds an event behind its front, and the epoch fails as on a bad frame.

## What it gave

| | exchanges before | after |
| --- | --- | --- |
| spraying over three tiers, four hosts | 215 with no optimism; 194 by default | 61 |
| `step-real2`, eight hosts by rails | 15,707, in 12.9 s and 118 core-seconds | 9,874 to 9,934, in 11.1 to 13.0 s and 95 to 107 core-seconds |
| a congested tree with greetings and five dead links, four hosts | 643 with no optimism | 272 |

Those hosts were processes on one machine, where an exchange is cheap. No VMs were used.

**What it costs.** A block has one layer, so a leaf, its slices, a spine and its slices are four blocks, which are dealt to workers but never merged. Each gets an equal part of `--memory`, and
`step-16k` on eight hosts of one worker often met that limit. Fronts are used only where they cover a quarter more than the lookahead.

**A debt that outlasted the burst.** One long window that a burst undid kept windows shut for 5,000 quiet exchanges after it. Between hosts, each round of a quiet spell now pays off the cost of an exchange. That was not measured by itself.

## Planted bugs

A fifth as many seeds again have random layers. Within 2,000 of them, some fail for each of the eight bugs in `scripts/weakened-rules skewed fronts`. The rarest is a host that runs on after its report.
Two more weakenings failed no seed: letting a block that has speculated run to its front, and letting it count as having got there. That rule may be more careful than it need be.

## Found by an independent review

Each of these let a block run past an event that had yet to come. That block or its link noticed, so no result was wrong, but epochs failed and healthy hosts were blamed.
All three were found by reading, since the simulation's layers are always right and its hosts all had the same options.

| cause | mend |
| --- | --- |
| Scale-up ports that are shared from time zero were left out of the map before it was asked whether any port is ever shared. So the layers promised a whole message's length, where a head takes only the switch's latency. | The question is asked first. |
| A host whose `--optimism` was not `auto` had no fronts, so its reports said that it had reached them. | It keeps the fronts, in order to cut where the others do, and always reports that it lags. To count its own GVT as reached failed 3 seeds of 6,000, probably because its blocks mix layers and may undo them all to save memory. |
| Fronts began at the host's own safe time, which ends where one of its buckets does. Hosts whose blocks have different lookaheads then disagreed while the stride was short of the lookahead. | They begin at the end of the stride, which all hosts share. |

## Why they went

Four hosts on one 32-core machine, whose loopback stands for a fast network. One build, with a switch, three runs in turn:

| `step-16k` to 400 ms | wall, s | processor, s | rounds of GVT, thousands |
| --- | --- | --- | --- |
| with fronts | 8.69, 8.37, 7.52 | 165, 168, 152 | 36, 37, 38 |
| without | 8.52, 7.63, 7.23 | 163, 149, 138 | 30, 38, 36 |

Such a run may move to one host part of the way through, and the counts then include that host's own rounds. With `--workers 32` it stays on all four. On a machine that lost much time to others:

| | wall, s | processor, s | exchanges, thousands |
| --- | --- | --- | --- |
| with fronts | 15.8, 16.5 | 291, 296 | 11.6, 10.5 |
| without | 14.9, 19.1 | 270, 292 | 14.6, 14.9 |

So fronts did save a quarter of the exchanges, and gave that back: blocks could not be merged under them, three times as many were stolen, and events and mail took a sixth longer.
`bench/ai-131k` took 445 exchanges and 11.7 s by default, and 458 and 10.7 s with `--optimism none`, which had no fronts. That is one run each.

**What is lost.** Where hosts have whole pods of a sprayed tree, a small run takes up to 3.5 times the exchanges again. On a slow network that shows on the clock, but such a run is quicker on one host anyway.
They were not timed on VMs. Greetings are still sent a path ahead.
