# HPCC, and four transports against their peers

**The problem.** HPCC needs a record from each switch in each packet, and a frame's 32 bytes are full. And DCTCP, Swift and selective RoCE had been checked only against [formulas from memory](more-transports.md).

## Where the telemetry travels

| option | |
| --- | --- |
| A longer frame | Every Ethernet scenario would leave the engine's narrow lane, or have larger queues and envelopes. |
| A third model, with long frames | The switch would become generic, and the engine would be compiled once more. |
| A second event beside the frame, on every link | Each queue, drop, trim and replay would have to keep the two together. |
| Only the highest utilisation, in a spare field | That is PINT, another algorithm. |
| **Each switch sends its record straight to the sender,** which holds it unread until the packet's acknowledgement comes. | One event for each hop, and no state in switches or receivers. This is in the tree. |

Only the last was built. A control sees what it would see with records in the packet: they take their bytes on the wire, come with the acknowledgement, and are lost with it or with the packet.
A retransmission has none, since its records could be taken for those of an earlier copy. Ports add records on the slow path that lossy links take, so other scenarios' hops have no new test.

Millions of instructions in the sequential engine, before and after all of this and [transports over credits](transports-over-credits.md). The results are the same.

| example | before | with a generic NIC | in the end |
| --- | --- | --- | --- |
| `ethernet`, under `uet` | 440.1 | 447.1 | 443.8 |
| … under `roce` | 503.3 | 510.6 | 506.0 |
| `dragonfly` | 3,302 | 3,296 | 3,299 |

The generic NIC is compiled in another crate than the functions that open and close messages, which were then no longer inlined. Six `#[inline]` won half of that back.

## DCTCP's marks

The sender was right. The paper's switch marks on arrival, and ours on departure, so a sender heard sooner and the queue was above its threshold for less time. Switches now mark on arrival under `dctcp`.

| flows, threshold in packets | the root of 2/W | on departure | on arrival |
| --- | --- | --- | --- |
| 2, 40 | 0.169 | 0.153 | 0.181 |
| 10, 40 | 0.378 | 0.375 | 0.389 |
| 4, 80 | 0.211 | 0.178 | 0.223 |

These are of milliseconds 8 to 14. The formula is still from memory: a search found descriptions of DCTCP, but not its paper.

## The peers

[The guide](../docs/comparison.md#hpcc-dctcp-selective-roce-and-swift) has the results. Both ns-3 peers build with Python 2.7 and GCC 7, given `-std=gnu++11 -fpermissive` and no optional libraries.
HPCC's peer is at 9f4be2a. Its code was read before ours was written, for what the algorithm leaves open: the window counts payload, and a packet may go while less than that is in flight.

- HPCC, DCTCP and IRN without loss agreed at the first run. ns-3 rounds a packet's 83.84 ns down to 83, which fits the 1% by which its lone flows are quicker.
- **With loss, IRN's peer was 8 to 57 times slower.** It takes each packet that is out of order for a mark, and DCQCN then cuts the rate. With its lowest rate set to the link's, it is within 2.5%.
  Those flows are long. IRN's short timeout for a message's last packets is still not modelled, and no case has overflowing queues.
- **Swift misses with many flows.** Microseconds in the queue:

  | flows | 2 | 10 | 50 | 200 | 2,000 |
  | --- | --- | --- | --- | --- | --- |
  | warpsim | 12.1 | 17.9 | 29.6 | 46.2 | 110 |
  | csg-htsim | 12.0 | 18.1 | 31.3 | 52.4 | 141 |
  | … with a fractional window in its target | 11.9 | 17.9 | 29.4 | 46.7 | 126 |

  The peer divides its window by the packet's size in whole numbers. What is left at 2,000 flows, where all are paced, was not traced. The peer paces by a smoothed round trip, and we by the last.
  With its own first window of 12 packets, those flows overflow the queue and it gives 89, so the script starts it from one.
