# The Ethernet switch's hot path

[Advancing a device in one call](advance.md) has replaced sweeps.

**The problem.** Frames travelled in envelopes, a quantum was as short as an endpoint's link, and each packet that waited cost a wake-up, or two if a control packet had passed it. Under spraying over three tiers,
about five of a packet's 13.1 events were a switch's wake-ups.

## Departures in hindsight

A credit port books ahead. An Ethernet port can't: an acknowledgement that comes later goes first, and a mark depends on the queue at the departure.

| option | |
| --- | --- |
| Book data ahead, mark it as it comes, and let control packets overlap it. | No wake-ups, but another switch than the one described. Not built. |
| Let the engine serve all ports at the end of a quantum. | The reference has no quanta, so its events and its digest would differ. Not built. |
| **Work each departure out afterwards.** | It is exact. |

Under store-and-forward a packet's event is due a whole packet's time later than the lookahead needs. So it can be sent that much after its first bit has left. A port catches up when a frame comes for it, and one *sweep* for the whole switch catches up the rest
at the earliest deadline. A lone busy port sends two packets at each. [An earlier entry](ethernet.md#not-tried) had dismissed this slack as too small, since it thought of one port at a time.

- A rule that reads loads needs no sweep. A packet that has begun to leave counts the same whether it is waiting or on the wire.
- A shared pool and an input's charge may be too high between sweeps. So a packet that seems to overflow, or to need a pause, causes a sweep first.
- While an input is paused a departure may resume it, and a resume has no slack. Nor has cut-through. Ports are then woken as before, so RoCE under pauses gains little.
- A link that may fail is swept like any other. Otherwise adding a fault would change the events before it, and a what-if could not start from a checkpoint.

With and without sweeps, results and tables were the same byte for byte, but for the events and the digest, in ten runs: trimming, a shared buffer, PFC, two classes, lossy links and cut-through among them.

| events for each packet | before | after |
| --- | --- | --- |
| spraying over three tiers | 13.1 | 8.5 |
| spraying over two | 8.7 | 6.4 |
| an oversubscribed fabric | 23.1 | 19.0 |
| all-to-all under RoCE | 20.9 | 15.3 |
| a permutation; an incast, under PFC | 14.5; 16.5 | 13.4; 16.0 |
| gradient rings | 3.95 | 3.88 |

## What each change gained

Millions of instructions, by Valgrind, for one worker in process, with the NIC as it was before it was flattened. Each row is the one before with that change.

| | spraying, 3 tiers | spraying, 2 tiers | gradient rings | RoCE permutation | one RoCE ring |
| --- | --- | --- | --- | --- | --- |
| frames in the narrow lane | 6,204 | 2,077 | 2,745 | 2,826 | 1,801 |
| two stages | 6,793 | 2,236 | 2,797 | 2,826 | 1,801 |
| sweeps | 5,366 | 1,870 | 2,786 | 2,670 | 1,819 |
| a switch keeps its place in its tree, and routes with no call | 4,680 | 1,693 | 2,773 | 2,431 | 1,669 |

Two stages cost instructions at first, since every wake-up then fell inside its quantum and went through a heap. With the engine's alarms and the flat NIC they still cost 1 to 5%. The rings then took 0.63 to 0.78 s with them and
0.74 to 0.94 without, and spraying over two tiers 0.39 to 0.47 against 0.48 to 0.56, so they stay. The others showed no difference. Laying a frame out in whole words, and sending it straight from its queue, were not measured apart.

A frame was a byte too large for the lane. Its count of hops now has a byte in the header and the rest in an *extension*, and a frame with an extension takes an envelope. Telemetry can go there too.

## Time

Nanoseconds for a whole packet on one worker: the best of three runs in turn, and the worst in brackets. The machine was badly overloaded, so only the first figure means much.

| | 0.1.0 | before | with all of the above | and with the flat NIC and alarms |
| --- | --- | --- | --- | --- |
| gradient rings | 486 (1,811) | 420 (965) | 253 (1,349) | 152 (375) |
| a pipeline burst | 1,192 (5,029) | 1,142 (2,799) | 750 (1,829) | 775 (1,629) |
| a whole pipeline | 742 (2,092) | 692 (1,855) | 595 (2,183) | 498 (840) |
| spraying, 3 tiers | 960 (1,709) | 805 (1,401) | 524 (1,035) | 554 (972) |
| spraying, 2 tiers | 895 (3,287) | 852 (1,969) | 397 (1,608) | 388 (714) |
| oversubscribed | 2,803 (4,386) | 2,611 (17,941) | 1,851 (4,990) | 1,501 (11,444) |
| `uet` permutation | 1,899 (6,813) | 1,700 (3,320) | 1,707 (5,794) | 1,338 (5,135) |
| RoCE permutation | 1,091 (2,144) | 1,267 (1,437) | 1,016 (1,343) | 1,100 (1,953) |
| RoCE all-to-all | 3,614 (11,165) | 3,414 (19,108) | 2,487 (11,644) | 1,985 (7,285) |
| one RoCE ring | 827 (1,856) | 682 (2,150) | 618 (1,571) | 410 (1,815) |

The aim was twice the speed of 0.1.0 on each. Only the rings and spraying over two tiers reach it.

## What failed

**The engine's loop of routed hops.** Its hop was given the handler's whole context, so that it could call the handler's own function, and frames were routed in batches ahead. Four of the five workloads took 2 to 6% more instructions. Only the burst was quicker
(0.87 to 1.24 s against 1.20 to 1.59), which was within the noise. It is in the history, and is worth timing again on a quiet machine with a fabric that outgrows the cache. So all engines call the handler, and Ethernet has no hop of its own.

## What is left

Before the frame was laid out in words, one that found its port idle took about 230 instructions, and one that waited about 450 more: 140 to be queued, 90 in the sweep, and the rest to leave. A bare program's hop takes 130.
Under PFC, only a port whose next packet came by a paused input needs its own wake-up, but it would also need the pool's exact bytes. That was not built.

## What changed in the results

A port's random numbers are hashed from the port and the time, `spray` takes one hash as ECMP does, and a departure now always comes before an arrival of the same picosecond, where a coin used to decide. All 134 figures of the comparison stay within tolerance.

One test held DCQCN to under half of the pauses that there are without it, on one seed. Over ten seeds that ratio had been 0.40 to 0.51 (0.45 in all), and is now 0.39 to 0.56 (0.48). The test now sums ten seeds.
