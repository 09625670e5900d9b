# Sharing a scale-up port

## The problem

A scale-up port carried whole messages in turn, so 64 B of the highest class waited 2.4 ms behind 1 GiB. Servers did not forward, so a rail-only fabric lost messages.

These messages carry 97% of a training step's bytes, so they can't become packets. They also decide how far hosts can run apart. With rails, a server's GPUs are on different hosts. A head
reached the next GPU after 0.7 µs, though nothing depended on it for 75 µs. A prototype that delivered heads late ran a scaled step in 7,346 exchanges in place of 112,054.

## The model

Each direction of each port is a fluid server: strict priority between classes, and equal shares for the flows of a class. A count for each class of the time that a flow has had makes each start or end cost a logarithm of the flows.
Remainders are kept, so a busy port loses no picosecond. A message takes a head and a tail between the ports, and about one alarm at each.

- **Flows share, and not messages.** A straggler finds several blocks of a ring waiting, and sends them all at once. With a share for each they would all end together, and the ring would stall.
- **Each port shares by itself.** Max-min rates over the whole switch would be closer to a real one where both ports of a flow are contended. But one start can then change every rate in the server, and each change is an event between LPs.

## How late can a head be?

With exact shares, not late at all: 64 B from another GPU may end at any moment, and when they do depends on every head so far. Nor can a sender promise an end, since a higher class may come a nanosecond before it.

| option | events a message | delay between LPs | exact | |
| --- | --- | --- | --- | --- |
| heads and tails, always | 4 | 0.7 µs | yes | built |
| late heads, and a replay if one would have moved an ending | 4 | 75 µs | yes | Not built. It puts a rule of the model into the engine. |
| late heads in the lowest class, settled when they come | 2 to 5 | 75 µs, or 0.7 µs once a sender shares | no | Not built. Of two equal messages that start 1 ns apart, the first would end in half its time. |
| **one event where the scenario shows that no other flow can come** | **1** | **75 µs** | **yes** | built |

A job lists who sends to whom. From that follows, for each sender, the time until which one flow has its port and its peer's to itself. A message that ends by then is sent whole, as one event at its
arrival. Every other takes the general way, and a test shows that both give the same times. It is a time and not a flag so that a what-if can still add late traffic to a checkpoint.

The scaled step has 128 GPUs, tensor groups of 8, 266 million events and 14,336 scale-up messages of 32 MiB:

| | events a message | least delay between LPs | median | greatest |
| --- | --- | --- | --- | --- |
| before | 2 | 0.7 µs | | |
| now | 1 | 75.27 µs | 75.27 µs | 190.6 µs |
| now, beside traffic that may use any port | 4 | 0.7 µs | 0.7 µs | 0.7 µs |

Its packets and its time of 217.3 ms are as before. The prototype's engine, on eight hosts with windows of 74 µs and with no late delivery of its own, needs:

| | exchanges | events run again |
| --- | --- | --- |
| whole messages alone | 17,266 | 0.1% |
| with slow Ethernet notices (below), and the skewed fronts that those allow | 7,346 | 0.1% |

The limit is that the proof is static. An all-to-all within a server, a tensor ring beside a `multi-ring`, or any entry that is not a job gives the ports that it may use short delays for the rest of the run, even while it is silent.

## Forwarding

A message for a part of the fabric that its source can't reach crosses the source's server first. The other order would leave the NICs unchanged, but the fabric's records would then show a delivery that is not yet one.
The manifest carries the true source in two bytes, and an endpoint's slot keeps its size. A message is stored whole and then forwarded, which adds a ninth to a lone one if the switch is nine times as fast as a NIC.

## Notices between endpoints

A manifest took a router's delay and one link. It needs only to beat its first packet, so among credit routers it now takes a picosecond less than a packet of no size could: the topology's bound on
the links, each at the least latency, with a delay at every router. In 536 random scenarios no packet's time changed. A notice of a loss waits as long, so that it can't come first.

On Ethernet the same would give 2.1 µs within a pod of the scaled step and 3.85 µs between pods, in place of 0.75 and 1. We guessed that this too would change nothing, and on that step it does not. But a close must keep its
order with the manifests, and a receiver that hears of it later answers copies that it would have dropped. That changed packets in 12 of about the first 70 random Ethernet scenarios. So it was left off at first, and came in with [the flat NIC](flat-nic.md).

The notifications of GOAL and of connection matrices start operations, so their delays are part of the result, and stay.

## The whole steps

In the first 30 ms of `step-16k`, all 57,344 messages are sent whole, 75 µs ahead, and arrive at 476 distinct times. In the first 9 ms of `step-131k` it is 114,688 at 98. So nothing is left to take out there.
Where the default algorithm is `direct`, as for the small vectors of a scaled-down step, ports are shared, and a message takes 2.6 events with a delay of 0.7 µs.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Servers, rails and planes

```toml
[servers]
endpoints = 8    # each server has 8 GPUs, numbered consecutively
rails = true
scale_up = { bandwidth = "3600Gbps", latency = "500ns" }
```

A `machine` sets `endpoints`, `scale_up` and the GPU's costs at once.

With **`rails`**, each GPU of a server goes to a different leaf. If servers have 8 GPUs and leaves have 32 ports for them, then 8 leaves serve
32 servers together: the first leaf has every server's first GPU, the second has every server's second, and so on. Endpoints keep their numbers, and only the cabling changes.
With a number, as in `rails = 4`, a server's i-th GPU is on rail i mod 4. [Racks](../docs/racks.md) has that, rail-only fabrics, and jobs that take 64 GPUs of each 72.

A **`scale_up`** switch carries every message between two endpoints of one server. It has no packets, headers, acknowledgements or losses, and room for all that waits.
Each endpoint has a port of `bandwidth` in each direction, and an idle switch takes `latency` + size / `bandwidth`. Messages share the ports:

- A *flow* is the messages that one endpoint has for another in one `class`. They go one after another, in order.
- At each port, the highest class that has a flow gets all the bandwidth, and the flows of that class get equal shares.
- Each port shares by itself. The receiving one starts on a message `latency` after the sending one has. The message has arrived when the receiving port has finished it,
  and no sooner than `latency` after the sending one has. So a flow that its sender holds back still takes a full share at its receiver, for a shorter time.

These messages count in `messages` and `bytes_delivered`, and in `network.scale_up`, but not in `packets`, `accepted_load` or the time series, which describe the fabric.

**Servers forward,** as NCCL's PXN does. A message for another server first crosses its own server's switch to the endpoint that has its destination's place, whose NIC sends it on once all of it has come.
So it keeps to a rail, and a [rail-only fabric](../docs/racks.md) needs no spine. That endpoint pays no host costs for it. With `scale_up.forwarding = false`, servers forward only what the fabric has no path for.
There is a warning if some server has no endpoint on some rail, since packets from there to that rail are dropped.

With **`topology.planes`** there are several copies of the fabric, and an endpoint has a port into each. Router r of plane k is router r + k × the routers in a plane.
A packet stays in its plane, and so does its acknowledgement. On [Ethernet](../docs/ethernet.md), `ecmp` load balancing pins each connection to one plane, so by default a pair of endpoints has a connection for each. The others spread one over all.
With credit routers, an endpoint's ports take its packets
in turn, as they have credit, and no two packets start in the same picosecond. A retry may then take another plane, but an endpoint never learns that one is dead.
`load` and `accepted_load` are shares of all planes together, and `transport.window` is for all of them. `links.slow` names one plane's router.
