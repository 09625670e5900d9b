# Reduction and multicast in switches

**The problem.** Designers could not ask what reducing switches gain. The feature had to work in both fabrics, cost other scenarios nothing, and share links with other traffic packet by packet.

## Three designs

Only the last was built. The others were judged on paper.

| design | why not |
| --- | --- |
| An aggregation node as an extra endpoint inside each switch, on ordinary connections | It needs the rate of all ports together, which breaks every default that follows from an endpoint's link. Endpoints are also counted in loads, tables and costs. |
| Ranks send ordinary messages, which switches hold and release | The sender's window and timeouts see the wait for the slowest rank as congestion or loss. A straggler of a few milliseconds would make healthy senders give up. |
| **A protocol of its own from hop to hop, which books the ports' links** | It ignores priority classes, and `explain` can't follow it. |

A device lends a link through one method, so the protocol is written once. Other scenarios pay only for a wider test of the event's kind, which probes already needed.

## Choices within it

- **One exchange serves six operations.** A rank says which bytes of each packet it gives and which it needs. A switch adds both up, to at most the packet's size.
- **Sharing a link.** Booking each sum at once would go ahead of all queued Ethernet data. Booking one at a time would wait behind a credit router's whole backlog for each packet.
  So a lane's next turn comes after its own packet and at most one other. A flow and a reduction on the same links then each take twice their time alone, within 3%, in both fabrics.
- **Trees.** A search from every member would cost the members times the links. Joining the nearest part of the tree along the topology's own shortest paths keeps a Clos tree in one column with no knowledge of columns.
- **Servers.** By arithmetic, three stages in turn would take 6.4 ms a GB with eight NICs of 400 Gb/s and a scale-up switch of 3,600. A multi-ring takes 5.0, so reducing switches would have looked like a loss. With overlapping chunks the bound is 3.9.

## Checks

The tests compare with arithmetic: the exact latency of one packet, the bytes on each link, and the time in each topology. It was not compared with real hardware.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### The model

- **Each group has a tree** of shortest paths, with its root at its centre. Trees avoid the links of earlier trees where they can. Every plane has the same tree, and packets take the planes in turn.
- **A rank sends one packet for each `mtu` of the vector, and gets one back.** A switch waits for that packet from each of its children, and sends one on after `router.delay`. The root's result is copied down.
  A packet carries only the bytes that someone below gives or needs, so in a broadcast most go up as bare headers.
- **`router.reduction_buffer` limits how much of one vector a rank may have unanswered** in each plane. By default that is what it sends in two idle round trips of the tree.
- **Reductions share links with other traffic,** and get every other turn of a busy one, whatever their `class`. The turn in between is one packet, or as many small ones as take as long. Under wormhole switching, a router's link that is shared takes turns flit by flit. A NIC sends a packet's flits together, and a reduction then sends as many. They have buffers of their own, so credits, pauses and congestion control don't hold them back.
- **A link that loses a packet sends it again** after the transport's timeout, which for `uet` and `roce` is that of a connection across the group, up to `transport.max_retries` times. A tree is never moved, so a link that stays down leaves the job `unfinished`.
- **In servers with a scale-up switch, each rail has a tree** for its share of the vector. A server's ranks share the vector out directly before, and collect it afterwards. The three stages overlap, in up to 32 chunks of at least 512 KiB.

In the result, each rank's part counts as a message to itself, of the size that it receives, with no idle latency. Its packets count once, however many links they cross, and those that get no answer are `stuck`.
`network.reduction` has the number of `trees`, the most `levels` of switches in one, and how many packets links `resent`, or `lost` for good.

A wormhole router's channels are FIFOs, which can't make up for their waits behind a reduction's flits. At a high load they saturate, as they do beside any other
traffic, and small messages then take several times as long as whole packets would. The run says `saturated`, and a `router.speedup` of 2 cures it.

There is no limit on the trees that a switch can hold. A group within one server never reaches them: there `in-network` means `nvls`, which needs `servers.scale_up.reduction`.
Without that, the group takes its default algorithm, and a job that has no other group is told so.
