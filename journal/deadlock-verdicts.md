# Verdicts on deadlock

**The problem.** The verdict was a comparison of `router.virtual_channels` with a count of classes, and it was wrong both ways. UGAL by way of a group was given four classes, so on the textbook's
three channels the last two shared one, and it deadlocked. The Petersen graph was said to need three. A dragonfly under PFC deadlocked in 23 µs, and `check` said nothing, since Ethernet has no channels to count.

## The fewest classes

| design | before | now | why that is safe |
| --- | --- | --- | --- |
| dragonfly, by way of a group | 4 | 3 | The second leg begins on the class on which the first ended. Within a class, a global link only ever comes before a local one. |
| any graph | 1 + the distance from router 0 | 1 + ⌊diameter / 2⌋ at most | No two valleys are neighbours. Small graphs have their valleys counted, so a ring of any length needs 2. |
| any order on a HyperX or a small grid | one for each hop | 1 + ⌊hops / 2⌋ | The same rule. It costs 2% more instructions under `adaptive`, on a 4×4×4 HyperX and on the torus of `examples/torus.toml`, with the extra waiting that fewer buffers bring. |
| rings of three; groups of one router | 2 | 1 | No path takes two links of the ring. |

Where several links join two groups, the path to an entrance could be a global link and then a local one, which breaks the order within class 1. There were two ways out. Ending the leg as soon as its class has risen
adds a comparison to every hop, and Ethernet, which has no classes, would have taken other paths. So a router that has its own link to the group takes that, as in the textbook. Only the draw of a waypoint changes.

Runs whose classes did not change have the same digests, and take 0.2 to 0.3% more instructions, by cachegrind on a dragonfly with UGAL, a torus and a HyperX.

Duato's escape channels would take fewer still. They need a packet to fall back on another output while it waits, and these routers choose an output once.

## The graph

For each destination, a walk follows every shortest path through the topology's own `next_hops` and `class`, and sets a bit for each pair of buffers. The leg after a waypoint is the same walk on higher classes, and the turn
at a waypoint joins all its arrivals to all its departures. So the cost goes with the square of the routers, and not with their cube. A user's rule must choose among the same paths, so no cycle proves it free too, while a cycle proves nothing.

Detours depend on the time. Mixing the paths of all periods would let a packet circle for ever and rise through every class, which gives false cycles. So a packet may only go on in the same period or a later one.
All shortest detours count, and not only those that the hash picks, so that a verdict does not go by the seed's ties.

| option for the main job | `check` takes |
| --- | --- |
| Build the whole graph, which was the first try. It has no cycle. | 77 core-seconds and 289 MB. We had guessed 10: nearly every one of its 440 million steps misses the cache. |
| **Go by the classes, and bound the detours by a few searches of the wiring.** | 0.12 s, where it took 0.014. A run takes no longer, since it has the default channels. |

So the graph confirms the classes of a small design, and decides for any design that lacks a channel for some class. A cycle nearly always shows among the first few destinations, so the search goes in rounds, each four times as long as the last.
Its limit is in steps, since the verdict is part of the result and must not depend on the machine.

**What is left.** A large design whose graph has no early cycle, and whose channels are fewer than the bound asks, has no verdict. It then gets the warning
`may_deadlock`, with that reason. At first the main job was one, if it was given the seven channels that it has by default: twice the distance from one router is a loose bound. In the first period the distances
are now measured from the ends of the dead links themselves. Walking 64 destinations at once, as bits, should reach the rest.

## Waypoints on any graph, and progressive routing

A graph's waypoints are its routers that have endpoints. With all routers, a fat tree that is read from a file would need classes for paths that end at a spine, and those have valleys.
UGAL needs the distance from the waypoint to the destination, which is in no table of the router that decides. It is found by following a path, which takes no memory of its own.

Under `progressive`, a packet may take two local links in its first group. Raising its class only then would make a dragonfly's `class` depend on the input, on the path of every hop. Instead the whole leg to a waypoint
begins on class 1, which gives the same count of channels: 4 by way of a group. Under that rule the dragonfly offers no sole hop outside the last group, so routers need no new test.
In the graph, a packet that can still turn aside may wait for any output. That is slightly more than the rule does, so it could only add a cycle.

With each of nine groups sending to the next at a load of 0.25, mean packet latency is 1.78 µs under `progressive` and 2.51 under `ugal`. We had guessed a gap of three times.

## The oracle

The random scenarios jam each seed's topology and routing, with buffers of one packet, few channels or PFC, and failed links. `check` must agree with the run's warning, and what it calls free must not deadlock.

Of the seeds from 1,000 to 3,999:

| | called free, and deadlocked | called free | has a cycle, and deadlocked | has a cycle, and drained |
| --- | --- | --- | --- | --- |
| credits | 0 | 1,414 | 201 | 188 |
| PFC | 0 | 609 | 257 | 331 |

With the detours and the turns at waypoints left out of the graph on purpose, 12 of the first 220 jams were called free and deadlocked.
