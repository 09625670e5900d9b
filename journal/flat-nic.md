# A flat Ethernet NIC

**The problem.** A packet of a gradient ring took 480 ns on one worker, and over half of that was in the two NICs: 2,050 instructions, and 156 more in their statistics. A training step on 131,072 GPUs in an hour
leaves them about 600, or 100 ns. A packet looked its connection up three times, went through four queues on the heap, and called the congestion control twice, each time by way of two virtual calls.

## The design

| part | before | now |
| --- | --- | --- |
| finding a frame's connection | a search of the peer's list | a copy of the last part, in the endpoint; with many peers, a table that is indexed by the peer |
| how far a connection has got | a match on the kind of recovery for each number | one `Progress`, which both kinds change |
| scoreboard | 14 bytes a packet in a queue, settled one by one | 8 bytes in a ring, and the receiver's own `PacketSet`, so that an acknowledgement's map is merged in one step |
| congestion control | called before and after each packet | It gives a `Window` after each answer. A packet within that calls nothing. |
| a *routine* packet | fifteen tests | one: the connection counts ahead how many are new, full and far from any limit |
| turns | a queue on the heap | The first connection lies in the endpoint. The code is compiled apart for one plane and one class. |
| end of a message | a count for each part | It follows from the set of packets. |

## Each change's own gain

Instructions for each packet of the gradient rings, by callgrind, in the sequential engine. They include the port, the sending of events and the statistics.

| | sending | receiving and acknowledging | taking acknowledgements | all of the NICs | ties in statistics |
| --- | --- | --- | --- | --- | --- |
| before | 1,110 | 670, with the next | | 2,049 | 156 |
| flat records, and `Window` | 521 | 360 | 104 | 1,116 | 156 |
| routine packets tested one by one; deliveries tallied in bytes | 454 | 330 | 104 | 1,022 | 0 |
| routine packets counted ahead | 379 | 330 | 110 | 913 | 0 |

**The aim of 600 is missed.** Of the 913, about 160 are the port and the frame, 140 the statistics, 50 the wake-ups' envelopes, and 90 the start and the messages, which a long run does not have.
With narrow frames, sending is 349 and an answer 11 less.

Seconds on one worker of a crowded machine, where one run varies by a quarter. Each pair was run in turn, once.

| | before; flat records | flat records; with routine packets, the tally and the table of peers |
| --- | --- | --- |
| gradient rings under `uet` | 2.34; 1.12 | 0.91; 0.86 |
| … under `roce` | 1.62; 0.84 | 0.58; 0.63 |
| RoCE rings of 8 packets a step | 1.77; 0.95 | 1.10; 0.94 |
| a permutation under `uet` | 2.80; 1.94 | 2.20; 2.22 |
| … under `roce` | 1.53; 1.34 | 1.04; 0.87 |
| uniform traffic, congested | 0.94; 0.81 | 0.86; 0.76 |
| a RoCE all-to-all | 3.68; 2.91 | 3.09; 2.55 |
| a RoCE incast | 1.37; 1.19 | 1.04; 1.02 |
| 256 sprayed flows | 2.34; 2.12 | 1.97; 2.46 |

So the routine packets' gain shows only in instructions, and the table's only with many peers. Later, with twenty threads for each core, three runs in turn gave only 1.0 to 1.4 for all the changes together.

A `Max` broke every tie by serialising both values, and in a ring every delivery ties. Plain numbers now skip that.

The first version was compared with the one before on 728 random Ethernet scenarios. 692 had the same packets. The other 36 all had `uet` and a routing rule that hashes an acknowledgement's map,
which no longer has stray bits below the cumulative number.

## Notices

Manifests and closes now take the idle path's latency, as among credit routers, so they no longer bound a window more tightly than packets do. They stay, since a frame has no room for what a manifest says.
With messages of two packets to random peers, working out a connection's terms takes 2% of the run. Looking up and removing its records takes a third, nearly all of it in cache misses.

## Long links

Four `uet` flows each way on a link of 100 km took 30.4 ms where 0.1.0 took 23.5. We suspected the smaller default queue, but that link's queue is the same. The default timeout had the path's queues and not its round trip,
so it was 2R, and so was a packet's round trip with a full queue. It is now 2R and the queues, and they take 24.8 ms.
The first test of that, with trimming on 20 km, told nothing: the old and the new code both send 16 to 39 needless copies there, by seed, probably of packets that no acknowledgement's map has covered. Four flows of 64 MiB on 100 km without trimming sent 4,500 to 5,100, and now send none.

The run was also slow. Each overdue packet is a timer event, and each searched the whole window. With the lost packets in a sorted list, that took minutes. Copies leave in order, so the oldest is now at the front of one of two lists.

## What failed, and what was not built

- **A routine path that tests each packet** gained only 67 instructions. The tests were the cost, and not the calls around them.
- **A connection is larger,** at 440 bytes for 340. 300 messages of one packet from each of 512 endpoints, to random peers, take 207 MB where they took 161 to 191. With short parts in the table of peers it was 231.
- **Sending a train of packets in one event** is not exact. An acknowledgement that the NIC owes goes between any two.
- **Waking late, and sending in the past,** would halve the wake-ups under store-and-forward. But every event would first have to catch up, and the engine now runs a wake-up without an envelope.
- **One alarm for an endpoint.** Timeouts and delayed acknowledgements are under one event in a hundred.
- **Four hot lines.** An endpoint's packets touch about five lines of its own, one of its port, five of its connection and two at the receiver. A connection lies on the heap, since most endpoints of a large run have none.
