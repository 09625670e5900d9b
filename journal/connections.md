# Lasting connections, a round trip for each path, and the defaults of real fabrics

**The problem.** Each message was a connection of its own, and every size followed from the network's longest path. Both gave figures that would mislead:

| | before | now |
| --- | --- | --- |
| 4 MiB between the same 128 pairs under RoCE, as one message and as 256 | 2,030 and 404 µs | 2,033 and 2,033 µs |
| Pauses of four streams of 16 KiB into one link, with DCQCN and with no control | about the same | 0 and 9,226 |
| Small messages beside a flood in one leaf, if another site is 100 km away | no packet was marked, in queues of 50 MB | 8.0 µs either way |

## Finding a connection from a frame

A frame has 34 bytes, and no room for a connection's number.

| option | verdict |
| --- | --- |
| Keep a flow for each message, and share only its path and its congestion state. | Not built. Go-back-N would not span messages, and each message would have its own timer and retries. |
| Put a number in the frame's last spare byte. | Not built. `"per-message"` needs many thousands for one peer, and `explain` and traces know a packet by its source's sequence number. |
| Keep that sequence number, and look it up by peer in a list of ranges. | Chosen. One peer's list lies in the endpoint, and the others are in a hash table. |

Manifests and closes reach the receiver in the sender's order, so both ends agree on when a connection has nothing left. It then leaves both tables, and its packet numbers begin again.
Only the sender keeps anything of an idle one, and only if its congestion control says that it differs from a new one. A time limit alone would not bound that:
in 10 ms, uniform traffic at 400 Gb/s reaches every peer of a large machine. So there is a limit on their number too. A path is a hash of the two ends, and needs no memory.

A busy connection is one record of about 340 bytes, with its congestion state and its first plane's entropies in it, and 128 bytes at the receiver. It was 352 and 160 in several allocations, found in B-trees.
The scoreboard's tree of lost packets is now the place of the first. One alarm for an endpoint was not built: a timer is about one event in a hundred, and a heap of them would do the calendar's work again.

Under `rccc` a last packet asks for nothing, so a message that joins a connection with no credit would wait for a timeout. It sends a request at once.

| millions of instructions, sequential, by cachegrind | before | first version | without a second `may_send` for each packet, and with one call less to the control |
| --- | --- | --- | --- |
| gradient rings under `uet`, 40 µs | 443 | 444 | 441 |
| a permutation under `uet`, 50 µs | 3,106 | 3,121 | 3,101 |
| RoCE rings of 8 packets a step, 200 µs | 2,836 | 2,749 | 2,719 |
| a RoCE all-to-all, 300 µs | 2,672 | 2,725 | 2,721 |

Times on a crowded machine could not tell the versions apart. 300 messages from each of 512 endpoints, sent together, took 158 MB. They now take 58 MB to one peer each, and 189 MB to random peers.

**Checked independently.** A limit of 32,767 packets in flight, which had held for each message, now held for a whole connection. 256 MiB over 100 km took 8.5 ms where the wire needs 3.4.
An acknowledgement whose cumulative number is too far behind now says nothing of it, and the limit is 512 MiB.

## Round trips

A congestion control is built from one round trip, and users' own controls rely on that. So one is built for each step of a fixed scale, a sixteenth apart, and a connection takes the step of its path.

| a port's default queue follows from | verdict |
| --- | --- |
| the longest path that has no long-haul link | Not built. It needs a limit for "long-haul", and any shorter link would still change every port. |
| its own link, times the hops of the longest path | Not built. An unused branch adds hops. |
| a standard path of six links like its own, of 250 ns to 1 µs | Chosen. In a three-tier tree of such links it is uet-htsim's queue. In two tiers it is half as large again. |

NSCC's target delay follows from that standard too, and not from the path. Otherwise near flows would aim for a shorter queue than the far ones that share it.

Two things still reach across a network. Under cut-through, a packet is held for the fastest link anywhere. And a shared buffer of a given size holds the headroom of all its ports, which is why the default size leaves that out.

## RoCE gave up messages that congestion had only delayed

Eight retries of 4 ms are 36 ms, and a real NIC is usually set to try for seconds. Messages failed under PFC with nothing dropped, and the random scenarios excused any that failed among full queues.
Now the simulator tells a sender what became of its last try, as it does with credits.

| rule | result |
| --- | --- |
| Give up only if the last try was dropped. | Nothing fails under PFC. Of 2,100 random Ethernet scenarios, five still failed messages among full queues. |
| Also repeat a try that a full queue dropped, after a random wait of one to two timeouts. | Seed 3,305,445 never ended. Its queue holds one packet, and go-back-N's own retries kept that full. |
| The same, with a range that doubles each time. | Chosen. That seed ends in 0.4 ms, and the excuse is gone. |

More retries by default would not close it, since a low class can wait for any time, and would make runs with a dead link as much longer.

## Defaults

| | why |
| --- | --- |
| Headers may take as long as the last data packet did. | A fixed weight of 65 is half a link only with full packets of 4 KiB. |
| 65,536 entropies | With 64, a connection's share of each path is uneven and stays so. A frame has 16 bits for them, and they cost nothing. |
| A fair idle line | The other is [an accident of uet-htsim](ethernet.md#rccc-three-readings-of-one-paragraph). |
| DCQCN's increases and its thresholds grow above 100 Gb/s. | The constants were for that rate. Scaled, they stand for the same times. This was not compared with another simulator. |
| Long streams alone are measured in their steady state. | The whole run gave 0.347 for a load of 0.4. Beside a job or a burst, a steady window could hide those. Faults have no say, or a what-if that adds one would start from zero. |

The comparison gives uet-htsim's own values for these, and all its 134 figures are within tolerance.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

B is a link's bandwidth, M a full packet, and R and S are [two round trips](ethernet.md#round-trips).

### The NIC

A *connection* (a queue pair) belongs to a source, a destination and a class. It keeps its path, which is the same in every class, and its congestion state from message to message, and sends its messages one after another.
Connections that may send take turns, a packet each, the highest class first. Control packets go ahead of data: always under PFC, and otherwise `transport.control_weight` (default: 10) for one.
An overloaded stream takes about 200 bytes for each message that waits, and 700 bytes for each connection. A receiver forgets a message as soon as that and all earlier ones of its connection have come,
and answers a later copy by saying so.

| `transport.connections` | |
| --- | --- |
| `1` (default) | All that a pair sends in a class shares one connection. |
| up to `256` | A message is cut into as many parts, of whole packets. Each connection has a path of its own, and they take the planes in turn. |
| `"per-message"` | Each message has a fresh connection, as in simulators of flows. So has each line of a [connection matrix](../docs/importing.md), whatever this key says. |

The congestion state of an idle connection expires after 10 ms, or sooner once 128 others of its NIC have gone idle with something to remember. Its path never does. Credit under `rccc` is not kept.

A packet that is unanswered after `retransmit_after` is sent again, with no back-off. Under `uet` the default is the longer of 15 µs and 2R, plus the time to drain a full queue for each link of the path. Under `roce` it is the longer of 4 ms and 2R.
A packet that left before its path got a detour keeps its shorter timeout, or 1.25 R if that is longer.
After `max_retries` timeouts of one packet, its connection is given up with all the messages that it has, and what still arrives of those counts under `duplicates`. So is one whose requests for grants go unanswered as often.
The next message starts afresh. Under `roce` with 8 retries or more, only a lossy link or a failure makes it give up, since real NICs keep trying for seconds. A last try that is late is waited for,
and one that a full queue has dropped is repeated, after a random wait whose range doubles each time. Under `uet`, or with fewer retries, queues that outlast all the retries can fail a message too.
A trace hears that a message's packets are acknowledged when all are.
[As with credits](../docs/network-model.md#endpoints), timers outlast the last connection by 100 µs at most, or by a quarter of its last wait. Grants do by 500 µs and one grant's time.

| `load_balancing` | a data packet's entropy, of the connection's `entropies` (default: 65,536) |
| --- | --- |
| `ecmp` | always the same |
| `oblivious` | each once in a round, in an order that changes from round to round |
| `reps` | the oldest of the last eight that came back unmarked, or a random one if all those have been used. For `freeze_for` after a timeout, it goes round those eight, but forgets them if a packet times out again. |

[A rule of your own](../docs/tutorial-extending.md#6-a-load-balancer) is one file.

An answer travels with the entropy of the packet that it answers, and in its plane. With `topology.planes`, a connection that sprays gives each packet to whichever port is free, keeps its entropies
plane by plane, and has a window for all planes together. Under `ecmp` a hash pins it to one plane. A `roce` sender that sprays starts no two packets in the same picosecond, so that idle planes keep them in order.

At a timeout, or when go-back-N goes back, a connection that sprays leaves the planes that have brought no answer for half a timeout, except the one that it heard from last. It sends each of those a bare request in every timeout,
and goes back to it at the first answer. Connections still take turns, so a port waits while the turn is with one that has left its plane.

#### `uet`

A receiver takes packets in any order. It acknowledges a connection's first arrival, a marked packet, a copy, a packet that asks for it, the one that closes the last gap after
one has asked, and otherwise once `ack_every` has come. It holds an acknowledgement for no more than twice the longer of R and S after the connection's latest packet, and for no more than half of `retransmit_after` − R in all. A packet asks if it is a message's last, a retransmission, or the last that its window or credit allows.
An acknowledgement has the first missing number, a map of 64 packets, and the bytes that have arrived. The map ends with the packet that it answers, unless it can begin after the first missing one. If that leaves out packets whose acknowledgement was held, that follows it. A trimmed packet draws a negative acknowledgement at once, and is sent again ahead of new data.
A connection that has a timeout and may not send sends a *request*, which draws an acknowledgement and a grant. No connection gets more than 512 MiB past its first unacknowledged one.

**`nscc`** has a window, which starts at `window` (default: 1.5 BR, and at least BR + 5M and BR + 16 KiB + M, with R rounded up by a sixteenth at most) and shrinks in proportion if a shorter round trip is seen.
No default window or target depends on `routing.kind`. So a connection's first packets that take a waypoint can fill its `window`: give a larger one if short transfers often do.
The *delay* is what a round trip takes beyond the shortest. That of a short or trimmed packet counts as what a full one would have taken. The default `target_delay` is the longer of R and S, or three quarters of that with trimming.

| an acknowledgement is | delay below `target_delay` | at it or above |
| --- | --- | --- |
| unmarked | The window grows, the more the lower the delay; and fast once a whole window has come back with none. | It grows by a fixed step. |
| marked | Nothing: it is left to the load balancing. | It is cut by the average delay's excess, once a round trip. |

A trim or a timeout takes its packet off the window. If less than an eighth of the largest window gets through in a round trip with trims or very long delays, *quick adapt* sets the window to what did.

**`rccc`** has credit. A connection starts with `window`, and loses what is left of that at its first answer. In a flood most of those first windows are trimmed, so four planes trim four times as much.
 Each packet asks for what the connection still has to send, divided by the connections of its class or a higher one that wait
for its link. The receiver grants `grant_rate` of its bandwidth to those that ask, in turn. Classes share its grants by `router.class_weights`. Without those the highest goes first, unless a packet of its last four windows was trimmed before the last hop. When none does, the others get up to `window` unasked, which is also how a connection that has stopped asking
comes to resend a trimmed packet. Each has one place in that idle line. With `fair_idle_line = false`, as in uet-htsim, it joins again each time that it has had all that it asked for, and keeps its places when it ends.
A connection that has no credit to begin a message with asks for some at once. A connection that waits a whole timeout for a grant sends a request, in case one was lost, and is told the total of its grants.
From the fourth request on it asks for what it needs, and waits twice as long after each that is answered. An answer to another request of its NIC's counts if it took over a timeout, since its own may be queued behind. Under `ecmp` a receiver grants each plane's link separately. Ports that lead to endpoints don't mark.

**`none`** keeps the window at `window`.

#### `roce`

A receiver takes packets only in order, and acknowledges each with its mark. Others are dropped, and the first of them sends the connection back to the gap (go-back-N). There is no window below 512 MiB.

With `recovery = "selective"`, as in IRN, a receiver takes packets in any order, and its acknowledgements have maps, as under `uet`. A packet is sent again as soon as a later one has arrived, unless spraying or the routing rule
can reorder them; and otherwise after a trim or a timeout. A connection gets as many packets past its first unacknowledged one as there are full ones in 1.5 BR. `max_retries` is as under `uet`, and without PFC so is the timeout. PFC stays on by default.

**`dcqcn`** paces a connection at a rate, which starts at the link's. From its first mark on:

| every | what happens |
| --- | --- |
| `alpha_every` | Alpha, which starts at 1, moves `alpha_gain` of the way to 1 if a mark has come, and else to 0. |
| `decrease_every`, if a mark has come | The target takes the rate's value, if there has been an increase since the last cut. The rate is multiplied by 1 − alpha/2. |
| `increase_every` since the last cut | The target grows by nothing `fast_recovery` times, then once by `additive_increase`, and then by `hyper_increase`. The rate moves half way to it. |

DCQCN leaves links idle, here as in ns-3. It cuts every 4 µs while a flood's first backlog drains, and rises only every 300 µs, so that flood takes 1.3 to 1.8 times as long as its link needs.
It can also halve the rate of a lone flow behind a slower link, or one whose buffer is too small.

The defaults are those of conweave-ns3 for 100 Gb/s, and not the DCQCN paper's. On faster links the two increases grow in proportion. Give a table to change any congestion control's constants:

```toml
[transport]
kind = "roce"
congestion_control = { kind = "dcqcn", increase_every = "55us", fast_recovery = 5, clamp_target = true }
```

**`hpcc`** keeps the busiest link of its path at `target_utilisation`, and so keeps queues nearly empty. In the first example, the small messages then fare nearly as under `uet`:

```console
$ warpsim run examples/ethernet.toml --out hpcc --set transport.kind=roce --set router.trimming=false --set transport.congestion_control=hpcc
message latency  mean 5.394us, p50 5.325us, p99 8.077us, p99.9 9.47us, max 10.14us
```

Each switch adds *telemetry* to a data packet as it starts to leave: the time, the bytes that its output has sent, and those that wait, both without the data of lower classes. The acknowledgement brings that back. Every header grows by `transport.telemetry` (default: 42 B), however long the path is.
A link's utilisation is its rate since the connection's last packet, plus its queue as a share of what it carries in R. The highest is averaged over R. Each acknowledgement sets the rate to the last round trip's, times
the target over that average, plus `additive_increase`. Packets are paced, and the payload in flight is the rate times R. The defaults are those of its authors' simulator.
Retransmissions have no telemetry, and a link counts only if two packets in a row crossed it, so keep connections to one path. The `events` table has a `header` for each switch's part, and a probe shows the rate but no window.

#### Congestion controls for both transports

Both have a window, which starts at its largest, as under `nscc`.

**`dctcp`** keeps alpha, a running mean of the share of packets that are marked. The window grows by a packet in each round trip. Once a round trip, a mark takes alpha/2 of it and a loss takes half.
After a timeout it starts again from one packet. For the paper's single threshold, give `router.ecn` the same `min` and `max`. As in the paper, switches mark on arrival by default.

**`swift`** aims for a round trip of R + `base_target`, and of up to `flow_scaling` more as the window falls from 100 packets to a tenth of one. Below that it grows by `increase` packets in each round trip. Above, it is cut
in proportion to the excess, once a round trip. Packets that left before a timeout's cut bring no second one. An acknowledgement that measures no round trip changes nothing. A window of less than one packet paces them, and each then measures one. Receivers are never slow here, so the paper's second window is left out.
Each timeout halves the window. So where much is lost, as when `valiant` sprays over links that have failed silently, a transfer can take seconds.

[A congestion control of your own](../docs/tutorial-extending.md#5-a-congestion-control) is one file. It can read telemetry too, with `READS_TELEMETRY` and `on_telemetry`.
