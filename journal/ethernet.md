# Ethernet: few events a packet, and one case that missed

**The problem.** A credit port books a packet's departure, its arrival and its credit at once, which a later pause or a more urgent packet can't undo. An
Ethernet switch needs real queues, and its transports need per-flow state that the credit NIC lacks. Neither was to slow the main job, whose `Event` is 36 bytes.

The model was written from notes on how uet-htsim and conweave-ns3 behave (*the description* below), and not from their code. It was then compared with 20 cases measured on them ([the comparison](../docs/comparison.md#ethernet)).

## Events

| choice | what it saves | what it costs |
| --- | --- | --- |
| A data packet that finds its port idle is sent at once. | A wake-up at each idle hop. | It can't be marked for a burst that comes while it is leaving. |
| A packet is marked as it starts to leave, by its queue with itself in it. htsim marks at the last bit, by what is behind. | An event at the end of every transmission. | Under NSCC the counts of marks are within 7% of the reference's. |
| Control packets are booked ahead, as on a credit port, since nothing overtakes them. | A queue, and a wake-up for each. | A data packet behind them is woken twice. A pause frame overlaps them. |
| DCQCN's three clocks are run up to the present when the flow is touched. | A timer every microsecond for each flow. | Nothing: the rate matters only when a packet leaves. |
| One timer for each flow, which is not moved. | A timer for each packet. | A scan of the window when it goes off. |

A data packet then takes 13 to 14 events on three tiers (`halves8192`, `perm1024_oblivious`), with its share of the acknowledgements, and 11 under RoCE on two.

`ai-131k` takes 7.4 events a packet. Run side by side on 8 workers each, on a busy machine, it took 202 core-seconds and 2.5 GiB, and the main job at 8592cfd took 217 core-seconds.

The main job's first 30 us took 23.9 core-seconds before Ethernet was added and 24.2 after, with the same digest: means of four runs side by side, which themselves ranged from 22.7 to 25.4.

## A frame in 34 bytes

An acknowledgement needs two ends, a sequence number, an entropy, a map of 64 packets, a cumulative number and a count of bytes, beside what routing keeps. It fits because:

- There is no flow id. The sequence number finds the flow, and the flow's identity in the hash is a random base for its entropies, as with a UDP source port.
- Endpoints take 24 bits, and the cumulative number is a 16-bit distance. That limits a flow to 32,767 packets past its first gap.
- The map's start follows from the flags, and it lies where a data packet has its time of sending.

A message's manifest goes ahead as it does between credit routers. A `close` follows it when the sender is done, so a receiver forgets every flow, failed or not, and knows when to write the row with `acknowledged_ps`.

## Bytes in flight are computed, not counted

The description raises and lowers a counter at five places. Here it is what has been sent once, less what waits to be sent again, less what the receiver has counted. It can't leak when a timeout was too early, so a window can't close for good.

## RCCC: three readings of one paragraph

The first run met 129 of 134 figures, and all five misses were of `poisson_rccc`. No constant was changed. The description had been read as what a sensible receiver would do, and not as what it says:

| reading, cumulative | `outcast_rccc`: the lone flow | `poisson_rccc`: mean, small flows' p99, end | retransmitted |
| --- | --- | --- | --- |
| first version | 185.6 us | 28.1, 46, 503 us | 11,829 |
| A flow that has ended keeps its turns for unasked grants. | 185.6 | 28.9, 49, 504 | 10,473 |
| The flow that is sending counts among those that wait for the link. | 178.0 | 29.3, 53, 503 | 9,548 |
| A flow joins the idle line each time that it is satisfied, even if it is in it already. | 177.8 | 32.7, 122, 596 | 10,515 |
| the reference | 177.8 | 32.6, 128, 590 | 10,535 |

The last was found from a figure that no tolerance covers. In `outcast_rccc` htsim sent 21,072 grants and warpsim 13,934, and the difference was one for each time that a flow had become active.
With that reading, one seed of each of the three cases gives 21,078, 21,794 and 221,469 grants, where the reference has 21,072, 21,781 and 221,746.

So over half of the small flows' p99 is an accident of htsim's pacer: a trimmed flow that has stopped asking waits behind stale turns. It is the default, since that is what users will compare with,
and `fair_idle_line` turns it off.

Wrong guesses on the way: the request that a waiting flow sends after a timeout, which htsim lacks (with a timeout of 10 ms the run was much the same); taking the total back to the target when a flow that is beyond it asks again
(the mean rose to 29.7 us, and `outcast_rccc` got worse); no rounding of demands, and empty grants that cost four times as much (29.7 and 29.4 us, on one seed).

## Not tried

Letting a busy port send several packets at one wake-up. A packet must be sent a whole lookahead before it arrives, which leaves slack for only one.

## A collapse that never ended

Random scenario 3219 floods one endpoint under `uet` with trimming and no congestion control. From 200 µs on nothing more was delivered: the link carried 781 headers a microsecond, which is all of its 400 Gb/s,
and each brought a retry that was trimmed again. The first answer was a warning for that pair of keys. That was a wrong guess about the cause. `nscc` can't go below one packet a flow, and at 100 Gb/s
an incast of 1,500 flows had delivered 95 of its 12,000 packets after 20 ms, where one of 500 ends in 1.8 ms.

| option | the incast of 1,500 | |
| --- | --- | --- |
| Refuse such scenarios. | | Whether one collapses can't be told without running it. |
| Let a data packet go after 100,000 control packets, as the reference does. | One packet each half millisecond. | It is the default of `router.control_weight`, but would not end the run in any useful time. |
| A weight of 10. | All arrives, in 4.7 ms. | Not the default, since the reference's switch does not do that. |
| Give a message up after 1,000 trims of its oldest missing packet. | It ends at 11.4 ms, with 580 messages failed. | The default of `transport.max_trims`. The warning `congestion_collapse` names the weight. |

None of the 134 figures of the comparison moved.

## Cases that it was not written against

The reference also has each case with one thing changed, such as no trimming, another load balancing or a larger queue. Those 137 variants were run only after the model was finished, with three seeds each, and
their 247 mean completion times were held to the tolerance of the unchanged case. That is strict, since many of the reference's figures are from one seed. 236 were within it.

One miss had a cause in the model. Without trimming, the late mice took 115 µs where the reference has 184. A full queue always dropped the newcomer, and in a deterministic run that spares whoever comes just as room is made: of two equal senders,
one lost 485 packets and the other none. The coin that picks what to trim now picks what to drop too, and the mice take 188 µs. Ten misses are left:

| variant | warpsim's mean | why |
| --- | --- | --- |
| REPS without trimming: 2 figures | +9%, −14% | The reference runs another algorithm there, `reps_legacy`. |
| One path past a slow switch: 2, of one run | −14% | It depends on which flows hash there. Six seeds here spread over 17%, all below the reference's one. |
| `rccc` without trimming: 3 | −6%, −10%, +17% | Not found. That pair of keys gets a warning. |
| Poisson flows under `rccc` with one path: 2 | −7%, −13% | Not found. Six seeds here retransmit 46,000 to 56,000 packets, and the reference's one 82,000. |
| The same with REPS: 1 | −7.5%, where 7% is allowed | One seed. |

The RoCE victims' mean looked 15 to 17% low on five seeds. On sixty it is 4% high in one case and 4% low in the other.

## Speed

The profile is flat, and on large fabrics it is mostly misses of the cache. These kept every digest:

| change | effect |
| --- | --- |
| The sequential engine keeps its near events on a timing wheel, and reuses its lists. A B-tree of nanoseconds and its allocations had been nearly a third of its instructions. | With the next row, `alltoall_os4` went from 7.6 to 5.3 billion instructions, and from 70 to 35 million mispredictions, as cachegrind counts them. |
| ECMP asks the topology once, and a tree answers without building a set of ports. A frame is copied once at each hop. | `ai-131k` went from 179 to 173 core-seconds. |
| A NIC prefetches the half that an event is for, with its flows' state. | `ai-131k` went to 169. Sequential `halves8192` went from 300,000 to 410,000 packets a second. |

Those three runs of `ai-131k` were side by side, on five workers each. Two things gained nothing and were dropped: prefetching for each event in place of warming up a block's switches (141 core-seconds against 137),
and prefetching in the sequential engine only while events are dense.

The whole of `ai-131k` gives the same `result.json` with `--sequential`, in 733 s and 2.3 GiB, as on twelve workers.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Round trips

Below, B is the bandwidth of a link and M a full packet, `mtu` + `header`. Default sizes follow from two round trips of a full packet and its acknowledgement in an idle network:

| | the round trip of | what goes by it |
| --- | --- | --- |
| R | a connection's own path. In a graph, it is the slowest of four shortest paths. It is a detour while dead links or dark circuits leave no shortest path, or once an answer has shown that a packet took one. It is at least the network's longest once an answer has shown that a packet took a waypoint, and under `valiant` it then has that path's links between routers twice. A window starts afresh when R changes. Wherever the routing could choose a waypoint, a timeout allows for one from the start. | windows and timers |
| S | six links like a port's own, each with a latency of 250 ns to 1 µs, whichever is nearest; or its own link, if that takes longer | queues and their thresholds |

So a long link changes nothing for traffic that stays off it. `transport.base_rtt` sets both for the whole network. uet-htsim does that with the round trip of its longest path.

### The switch

It is output-queued, with no limit on the crossbar. A packet joins its output's queue `delay` after its last bit came in, or under `cut-through`
after its first. (If its output is faster than its input, it is then held until the output can't outrun it.) Under `ecmp`, the output is picked by a hash of the
packet's two ends, its *entropy* and the switch. A rule that looks at load sees the bytes that wait for an output or are leaving it.

**Order.** *Control packets* (acknowledgements, requests, grants and trimmed packets) go first: without PFC, up to `control_weight` of them for each data packet that waits. By default that is as many headers as are the size of the last data packet, so they take half a link at most. Data follows by `traffic.class`, the highest first, each
class in a queue of its own. Nothing interrupts the packet on the wire. A control packet that finds `control_queue` full is dropped.

**Weights.** With `class_weights = [1, 3]`, classes 0 and 1 get a quarter and three quarters of an output's bytes while both wait. What a class leaves goes to the others, and it saves
nothing up while it is idle or paused. Each class up to the highest in use needs a weight. A NIC still sends its highest class first.

| keys | a data packet is taken in |
| --- | --- |
| `queue` (default: BS in whole packets, or five times that without `trimming`) | if it fits. The packet on the wire still counts. A slow link's queue shrinks with it, down to two packets. |
| `shared_buffer` | if it fits, and its queue is shorter than `dynamic_threshold` × what is unused of the buffer |
| `shared_buffer` and `pfc` | always, unless `headroom` is too small |

**Trimming.** When a packet is not taken in, a coin decides whether it or the last one in its queue is dropped (under PFC, always the former). With `trimming`, that one is instead cut down to its header and sent on as a control packet.
With a large `control_weight`, a flood can fill its link with headers, each of which brings a retry that is trimmed again. Even `nscc` collapses so once the headers of one packet from each connection fill a round trip.
A sender gives up when its oldest missing packet has been trimmed more than `max_trims` times, so the run ends as `lossy`, with the warning `congestion_collapse`.

**Marking.** With `ecn`, a packet that had to wait may be marked as it starts to leave, or with `on_arrival` as it joins its queue, by the length of that with itself in it: never up to `min`, with a chance that
rises linearly to `probability` at `max`, and always above that. By default those are a fifth and four fifths of `queue` if that is given, and otherwise of BS.
Under `roce` in a shared buffer they are 100 kB and 400 kB, and grow in proportion on links above 100 Gb/s.

**PFC.** The *pool* is `shared_buffer`, less `headroom` and `reserved` for each port and each class in use. A waiting packet is charged to its input and class.
An arrival pauses that class at the neighbour if the charge is above `reserved`/4 + `dynamic_threshold` × the unused pool, and a departure resumes it once the charge is `resume_offset` below that. A pause waits only for
the data packet on the wire, takes the link's latency and a switch's `delay`, lasts until the resume, and is never lost. The default headroom is the most that can still arrive:
B × 2 × (latency + `delay`) + 2M + `pause_frame`. Less gets a warning, and packets are dropped when it overflows.

Ethernet has no virtual channels, so PFC can deadlock wherever paths form a cycle, as in a torus, in a dragonfly or on detours. `warpsim check` [says whether they do](../docs/network-model.md#the-verdict-on-deadlock). A run that does deadlock ends as `deadlocked`, and
`deadlock_cycle` names the inputs and classes that wait for each other.

### Results

`network.packets.marked` and `trimmed` count what reaches its receiver so, and `network.pauses` how often a class that was running was paused. A message's completion time is
`acknowledged_ps` − `created_ps` in the `messages` table. [The other tables](../docs/results.md#the-tables) have marks, trims, pauses and queues by link and over time.

These are impossible states: a packet that overflows sufficient headroom; a pause of what is paused, or a resume of what is not; a packet at the wrong endpoint; an answer to a
packet that has not been sent, or for more bytes than have; if messages are recorded, one that its sender takes for acknowledged and that has not arrived; and a congestion control that holds back a flow with nothing in flight.

Not modelled: preambles and gaps between frames, separate congestion notification packets, the loss and expiry of pauses, PFC watchdogs, weighted classes, and the setting up of connections.
A frame has 65,535 bytes at most, and counts its hops up to 65,535.
