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
