# Hops that have a choice, or have to wait

**The problem.** [Lanes](lanes.md) made a hop cheap where the packet has only one way out. But on a congested dragonfly an event still took 706 instructions, and on a model of `aurora-day` 821.
Routing was 380 of those 821.

**How it was measured.** The machine was overloaded, so equal runs differed by a fifth in time. The work was done on models of the benchmarks, most with 2,000 to 10,000
endpoints, in one process. Instructions are Callgrind's, over a few microseconds of steady traffic. Times are from `perf`. To cancel the noise, each is given as a percentage
of the time in the functions that were not being changed, and that repeats to within about 1.5 points. Results and digests are the same as before on 112 small scenarios that cross twelve networks
with every rule, and so are the digests of ten larger runs.

| time, as a percentage of other work | routing, before | after | queues, before | after |
| --- | --- | --- | --- | --- |
| `aurora-day`, 5,248 endpoints | 27.1 | 19.8 | 15.5 | 11.1 |
| a congested dragonfly, 33,280 endpoints | 13.0 | 10.6 | 33.1 | 17.8 |
| `llama-24k`, 2,048 endpoints | 27.2 | 26.8 | 8.2 | 6.2 |
| `torus-short-links`, whole | 8.3 | 4.0 | | |

"Routing" includes forwarding the packet that was routed, which is over half of the instructions of `Router::route`.

## Routing: ask less

- **A sole hop on every leg.** A packet on its way to or from a waypoint used to ask the rule at each router. It now asks `sole_hop` first, as a direct one does.
- **No choice is made twice.** UGAL chose a port to compare, named a waypoint, and was then asked for the port again. `Rule::depart` returns both.
- **A dragonfly's paths by formula.** Parallel links between two groups leave from consecutive routers and land on consecutive ones. So two subtractions say whether
  either end of a trip has one of them, where there was a loop over the links. `next_hops` fell from 84 instructions an event to 23, though the sole hops that it now finds cost 26.
- **Nothing is read just after it was written in other pieces.** A processor can't forward several small stores to one wide load, and then waits for all earlier stores, which
  include the last event's cache misses. 84% of the time in `choose` was one copy of a `Trip`. Trips now cross the dynamic call in registers, a `PortSet` is built in
  registers, and a packet is copied only when its leg changes.
- **Among three ports or fewer,** each port's load and its random tie-breaker (its *lot*) are read, with no branch on either. Among more ports, the lot is still drawn first.
- **A lattice's first dimension** was looked up in a table of a byte for each router. That took few instructions, but 41% of `sole_hop`'s time went in missing the cache. Two tables of
  a digit each halved the time.

On `aurora-day` an event fell from 821 instructions to 652, and from 4.7 mispredictions to 3.3.

**A choice among many ports gained nothing.** In a loaded Clos the first lot's port is hardly ever idle, so all 16 are read, at about 45 instructions each. Over a quarter of those reads
must add back credits that were counted early. Skipping that where a port has lost already would need a new method of `Credits`. It was tried: 26.6 and 29.7, against 26.8 and 28.5.

## Queues: it was the cache

A router's waiting packets were in a small map of rings, with a tree beyond eight. The guess was that searching and allocating were the cost. They were not: three fifths of the time in a credit's handler
was the first read of a waiting packet.

| on `aurora-day` | queues, as a percentage of other work |
| --- | --- |
| a small map of rings | 15.5 |
| lists in one pool of cells ("Link a router's waiting packets through one pool of cells") | about 19, worked out from two profiles |
| a table of rings ("Give each waiting channel a ring of its own again, found by a table") | 16.1 |
| the same, warmed before a busy turn | 11.1 |

The lists never allocate, but each packet that a credit releases, and the one that it does not, is a miss that can't begin until the last has ended. In a ring they lie side by side.
The table is no quicker than the map by itself. It is kept because its rings are in one list, which a router can read through before a busy turn, with all the misses under way together.
On the congested dragonfly that alone took an event from 251 ns to 196.

Making the compiler write a packet straight into its ring, and prefetching for a Zipf draw, could not be told from noise, and were not kept.

## Smaller things

- A packet's time on a link is one fixed-point product, exact for every size and bandwidth. At 54 Gbps it had been a 128-bit division: 624 instructions an event became 599 on `fugaku-faults`,
  and other networks pay two more.
- One link of another bandwidth used to take every router off the short path. Now only the routers that have such links leave it: 677 instructions an event became 633, which is what equal links cost.
- A Zipf draw goes through a guide table, and a shuffle looks its rounds up. Together they fell from 3.8 to 1.6 on `aurora-day`, where the second figure is from a shorter run.
- A greeting does not touch its port until the router has given up on some link. This and prefetching for greetings and waypoints were not measured by themselves.

## Where that leaves the benchmarks

Core-seconds on six workers, one run each, with the two programs running side by side on the overloaded machine. "After" has lanes, and everything above but the lattice's tables, the shuffle,
the greetings and the mixed links.

| | 8592cfd | after | times as fast | the aim |
| --- | --- | --- | --- | --- |
| `aurora-day` to 536 µs | 1,000 | 634 | 1.58 | 2 |
| `fugaku-faults` to 261 µs | 504 | 351 | 1.43 | 2 |
| `llama-24k` to 738 µs, on four workers | 176 | 97 | 1.82 | 2 |
| `fat-tree-collectives` | 293 | 197 | 1.49 | 1.5 |
| `hyperx-hot-spots` | 470 | 338 | 1.39 | 1.5 |
| `torus-short-links` | 330 | 272 | 1.22 | 1.5 |

The aims were missed, and routing and queues can't close the gap: together they are now a tenth to a fifth of each run. An event takes 500 to 650 instructions and 100 to 200 ns,
so most of its time goes in waiting for memory. On the tori, counting credits is 12 to 17% by itself. On `aurora-day`, the endpoints' lists of packets in flight and of open messages were nearly a quarter.
