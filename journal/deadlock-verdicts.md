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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Virtual channels

Routing gives a packet a *class* on each link. No cycle of packets can wait for each other within a class, and classes are
taken in a fixed order, so there is no deadlock. Acknowledgements need none of their own, because an endpoint never refuses
a packet, however many acknowledgements it has yet to send.

| paths | classes | rule |
| --- | --- | --- |
| fat tree, Clos, dragonfly+; dimension order on a mesh or HyperX | 1 | |
| dragonfly | 2 | 1 from the global link on. With one group, or one router in each, 1 class is enough. |
| dimension order on a torus | 2 | 1 for the whole of a dimension in which the packet wraps round. No such packet gets half way round, so they close no ring. If no ring is longer than three, 1 class is enough. |
| any order on a HyperX of n dimensions | 1 + ⌊n / 2⌋ | One more at each *valley*: a router that ranks below the one before and the one after. No two valleys are neighbours. In two dimensions, the second hop always takes class 1. |
| any order on a mesh or a torus with r rings | 2<sup>n − 1</sup> (r + 1) | The directions of travel in all dimensions but the first, as bits, plus 2<sup>n − 1</sup> from each link that wraps round. If 1 + ⌊diameter / 2⌋ is less than that: one more at each valley. |
| a graph that is a tree, a leaf-spine network or a fat tree | 1 | Routers are ranked from those with endpoints upwards, or else from router 0 downwards, if no shortest path between endpoints then has a valley. That is not tried if it would take more than a few seconds. |
| any other graph | 1 + ⌊diameter / 2⌋ at most | One more at each valley. Routers rank by their distance from router 0, and then by a breadth-first search among those at one distance. In a graph of up to a few thousand routers, the valleys of that ranking and of the two above are counted, and the fewest decide. |
| `valiant`, `ugal` | twice the above | The leg after the waypoint uses the upper half. |
| the same by way of a dragonfly's group | 3 | One more at each global link. |
| `progressive` | 5, or 4 by way of a group | As `ugal`, but both legs round a waypoint are one class higher. |
| a detour | as many as it needs | The first class above all those, and one more at each valley. |

Outside a graph, routers rank by their numbers.

These classes have nothing to do with `traffic.class`. By default each is a channel, up to 255 (128 with two priority classes, 64 with up to four, and else 32). If `virtual_channels` is less, the higher classes share the last channel, and the
network may deadlock. If it is a multiple, flows are hashed over each class's share; with `[hello]` or circuits, three are kept for detours first.
The inventory counts all that a run used, and a run whose detours needed more than there were, or one with a path of 255 valleys, gets the warning `too_few_channels`.

A deadlocked run ends like any other, once the senders have stalled or given up. `deadlocked` is true, `deadlock_cycle` names
buffers that each wait for the next, and `packets.stuck` counts the data packets left in routers.

#### The verdict on deadlock

`warpsim check` builds the graph of *channel dependencies*, in which one buffer points to another if some packet in the first may wait for room in the second. A design whose graph has no
cycle can't deadlock, under any traffic. Under PFC each input is one buffer. The graph has:

- every shortest path between routers with endpoints, and every waypoint, on the channels that the scenario gives;
- every shortest detour round dark circuits, and round the failed links that routers find out about, including those of packets that are under way while links die or come back.

| `deadlock_free` | when |
| --- | --- |
| true | The graph has no cycle, or the switches drop packets instead of waiting. A design with more than 2²⁸ routers × ports is spared the graph if it has a channel for each class above, and for the longest detour that there can be. |
| false | It has a cycle, which is listed. Whether packets ever fill it depends on the traffic. |
| null | The rule is [your own](../docs/tutorial-extending.md), and the shortest paths that it may choose among have a cycle. Or the search would take more than 2²⁸ steps or 256 MiB, and has found no cycle in a part of the graph. A wiring from a file with more than 2²⁸ routers × links is not searched. |

A run gets the warning `may_deadlock` unless the verdict is true. It builds no graph if its topology is built in and has a channel for each class. With the default
channels it does not search the detours either, but counts the channels that they take, unless links change so often that three channels for each change would be more than a router can have.
