# Detours that always arrive, never deadlock, and cost little

Every routing must get round a dead link while any path exists, on any topology, with no table of all pairs. These options were weighed
on paper, and only the last was built.

| option | why not |
| --- | --- |
| Step aside at random and route again | It can wander for ever, and never learns that there is no path. |
| Flood link states and search from each destination | 14,720 searches of 670,000 ports for each change in the main job. |
| Up\*/down\* on one spare channel | Detours crowd round its root, and it can deadlock while the orientation changes. |
| **Search from the router that is blocked** | |

One search from the blocked router serves every destination, so the main job's 20 dead links need 40. The packet carries that router's
number, and each hop walks back from the destination through the distances. Which links are dead when follows from the faults and the hello
period alone, so it is worked out at the start, and searches can be remembered outside any LP's state. What this leaves out is the time that
news takes to spread; a router's own links it knows only through real greetings.

Detours are arbitrary paths, so no topology's own rule keeps them from deadlock. A channel for each hop would, but a broken ring of 300 would need
299. The class rises only at a *valley* of router numbers instead: that ring needs two at most, and the rule does not depend on which links are
alive, so it holds while they change. Graphs use it for all their paths.

## What a detour costs

**The problem.** Each worker process searched the whole network from each origin, and cached 64 MiB of distances. On a 40×40×40 torus that holds 262 searches.
With 120 dead links they fitted, and with 500 every hop of every detour searched 64,000 routers again. On `corvane-wide` a search took 21 ms, in each of 800 workers.

| option | why not |
| --- | --- |
| One cache for a host | Every host still searches the whole network, while the others wait for it. |
| Keep the routers within two links of the origin, and derive the rest | It suits a dragonfly, but not a torus, where a destination is 30 links away. |
| Search from both ends | On that torus the two searches meet after some 9,000 routers, at every hop or in a cache for each packet. That still grows with the network. |
| Carry the path in the packet | Every packet would pay for it. |
| **A depth-first walk from the destination, guided by lower bounds** | |

Again only the last was built. The route was always the first shortest path in the order of ports, walking back from the destination, and that is just what iterative
deepening finds. In a lattice the distance with no dead links is a formula, and the walk goes wrong only at routers that the dead links have made more distant.
Other topologies need no formula: a breadth-first search round the origin grows by one router for each dead end that the walks meet, and so stops at two links in a dragonfly.
A second search, round the destination and paid for in the same way, finds at once that a router is down. What is learned only prunes, so any process gives the same route from any cache.

| core-seconds, one run each on a busy machine | 8592cfd | now |
| --- | --- | --- |
| `detours/dead-links` with 0, 120, 500 and 2,000 dead links, 4 workers | –, 9.4, 253, – | 4.6, 4.4, 4.4, 5.7 |
| … wall time with 120 and with 500 | 3.7 s, 82 s | 1.9 s, 2.0 s |
| `corvane-wide` to 16 µs, with its 200 links dead and its streams starting at 9 µs, 8 workers | 71 | 53 |
| a six-dimensional torus of 158,976 routers to 30 µs, with 36 links and 2 routers down, 8 workers | 71 | 50 |
| an 8×8×8 torus with 120 of its 1,536 links dead, 2 workers | 1.4 | 1.8 |
| a 16×16×16 torus given as a graph, so with no formula, with 500 links dead | 7.0 | 9.1 |

Each pair has the same digest. The last two rows are the price: where a whole search was cheap and nearly every packet makes a detour, a hop now looks distances up in
hash tables and walks the whole path, where it read an array. The unit test keeps the plain search as its oracle, and counts the ports that a detour looks at.
With the old code it counted all 384,000 of the torus.

## Credits on a dead link

If credits were lost with the link, a sender would stall within one buffer. With no `[hello]` it would stay stalled for ever, in a jam that is
no cycle, and an outage shorter than the detection time would leak buffer for good. Real links resynchronise their credits and discard what is sent
into a dead port, so here a lost packet's credit comes back after a round trip. Then a packet that is left at the end of a run always means a
cycle, and every test run checks that packets and credits balance.

## Can the tests fail?

Nine faults were planted, one at a time: no second class in the dragonfly, after a waypoint, at a valley, for a detour, or after wrapping round; greetings
counted as missed while still on their way; a gap in a message never closed; no credit for a lost packet; UGAL without its redraw. Eight failed a
test. Uniform traffic never deadlocked a sprayed torus that lacked its wrap-round class, so the ring test now sprays too, and catches it.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Failures

A link that is down loses every packet and greeting whose transmission starts in [`at`, `repair_at`), in both directions,
just as a lossy link does. `router-down` takes down its endpoints' links too. `routers = [a, b]` means all the links between
the two, unless `cable` picks one, in the order of the lower router's ports. `endpoint` means its link into every plane, unless `plane` picks one; no greetings cross it, so nothing routes round it. `random` draws distinct links between routers. Credits are never lost, as on hardware whose flow control resynchronises,
so a link is whole after any outage.

Unless its fault is `silent`, both routers of a link hold it dead for just as long as it is down. With `[hello]`, faults are `silent` by default. Packets that are already queued for a dead link are still sent, and lost.

With `[hello]`, every router sends greeting k to its neighbouring routers at k × `every`, from k = 1. Just before, it declares
a link dead if `dead_after` greetings that have had time to arrive have not. The link is alive from the next that does.
Until a link first goes down, its greetings can change nothing, so they are no events unless `send_all` is set.
`loss` spares greetings. Without `[hello]` nobody finds out about a silent failure.

A router all of whose next hops are dead starts a **detour**: the packet follows a shortest path over the links that are not
held dead anywhere, from that router to its destination, and is dropped if there is none. Paths that tie are chosen from the
destination backwards, each router trying its ports in turn from one that the packet's hash picks. If links die or come back
and the packet is no longer on its path, a new detour starts where it is. Finding a detour takes time in proportion to the failure, and not to the
network: [`scenarios/detours/dead-links.toml`](../scenarios/detours/dead-links.toml) is the benchmark.

#### Circuits

A link that any `[[circuits]]` entry names is dark until one lights it. At an entry's `at`, the lit links that it does not name go dark. After its `reconfiguration` those that it names are lit, and any that were lit already have stayed so.
A dark link loses packets as one that is down does, but not greetings. Both of its routers hold it dead from `drain` before it goes dark until it is lit, so packets take the other next hops, or a detour from where there is none.
