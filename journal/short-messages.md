# Short messages on Ethernet: seeds and lone packets

## The problem

After [flat connections](flat-connections.md), a packet of an all-to-all still cost three times what it does in a bare program with the same physics. That entry blamed memory: all 255 connections of each NIC
are open at once, with 512 bytes at the sender and 192 at the receiver. The slices are the same as there.

**That diagnosis was mostly wrong,** and we followed it for the first two trials. Profiles did show a third of the time in prefetches and in first reads. But a count of instructions then gave 8,800 for a packet of `short`, against the
bare program's 2,770, and both ran them at the same rate. So the gap was in instructions, and it was spread thin: no function had a tenth of them.

## What each step gained

Times are of one worker in one process, as a multiple of the speed before this work. The versions of one row shared a core of a machine that was busy with builds, and a ratio moves by about 5%.
Every row has the digest of the old code.

| each row has those above | short | experts | inference | rpc |
| --- | --- | --- | --- | --- |
| Seeds in a hash map by peer, terms from a table, timers as one number (c499e0f8) | 1.0 | 1.0 | 0.9 | 0.95 |
| Seeds side by side; a NIC with few connections prefetches for a new one | 1.15 | 1.0 | 1.03 | 1.19 |
| One burst of prefetches; rings of eight parts; less work around each event and in the scale-up switch (f69b1839) | 1.15 | 1.03 | 1.08 | 1.21 |
| Lone packets (5e97b194) | 1.37 | | 1.08 | 1.24 |
| The second part in line; short packets are summed too (a0b281ae) | 1.55 | 1.03 | 1.13 | 1.26 |

Rings and bursts did not move. `short` takes 160 MB where it took 380, and `experts` 360 where it took 490.

## Seeds

A connection that waits for its first packet is a *seed* of 32 to 40 bytes, at both ends. It *sprouts* into a slot when a packet leaves or comes, or when a second message joins it. It keeps its serial and its time of creation, so it
sprouts into just the connection that it would have been. A sender needs to know that a new connection may send at once, which holds for every built-in control but `hpcc` and `rccc`.

| where seeds lie | outcome |
| --- | --- |
| In a hash map by peer, which spares the step from the index to the seed (c499e0f8). | Lost. The map has 16 KB, and each of a message's four steps hit a cold line of it at random. That was 22% of `short`. |
| Side by side, in the order in which they came, behind the one index that connections have. | Kept. A burst writes and reads them in order, and the queue for the link names a seed's place. |

Seeds alone gave little. A connection still has to be made, and the slot that an answer has just freed is there only once answers come, a round trip into each burst. They pay by what they allow.

## Lone packets

A message of one packet that has a connection to itself nearly always ends with one plain acknowledgement. Its sender then makes a connection, sends once, runs the congestion control once, finds that it has learnt nothing, and
drops it all: 2,100 instructions. Now the seed notes when its packet left, and the acknowledgement asks the control, in one call on a state that is never stored, whether it would be as good as new.
Anything else makes the seed sprout, and repeat the general step of sending. A NIC has one timer for all its lone packets, which makes those sprout that are halfway to the shortest timeout of any path.
The receiver needs no special rule: it takes such a packet with a connection on the stack.

This states the plain case a second time, in about 60 lines, and in 0.3.0 the reference took it too ([no longer](fast-paths-in-the-random-suite.md)). So it is checked in two other ways. A run that records its messages has no lone packets, and a test holds its figures equal under loss, trimming,
faults and planes. And 1,000 random scenarios had the digest of the code before, with every transport and control, classes, planes, rails, loss and faults.

The last timer of a run is now often an earlier one, so `end_time_ps` moves. Among credit routers a NIC's wake-ups are events, so there the digest does too.

## Cache lines of a one-packet message

| step | before | now |
| --- | --- | --- |
| It is submitted. | 8, and the index | 1, and the index |
| Its manifest comes. | 3, and the index | 1, and the index |
| It leaves. | 5, and its timer's note | 1 |
| It arrives. | 3, and the index | 1, and the index |
| It is acknowledged. | 8, and the index | 1, and the index |
| in all | 32 | 9 |

A packet of `experts` touches about 24, where it touched 27. All its connections really are busy at once.

## Terms by tier

In a Clos network or a fat tree whose links are alike in each tier, a path's round trip, timeout and profile depend only on how high it climbs. So they come from a table of one row for each tier, with the delay of a manifest.
Any other network, and any after its first fault, still walks the path. That walk was 7% of the instructions of `rpc`. A build for tests compares each row that it uses with the walk.

## A message that is acknowledged and never arrived

Since senders stopped closing their messages, only a run that recorded them checked for that. Now the end of every run does: a receiver may wait only for parts that their sender still holds. It costs a run nothing.
It compares sums, by a hash of the two ends, so it names no message. Recording messages still does.

## What did not work

| trial | outcome |
| --- | --- |
| Five ways to prefetch a turn's connections: their pages first or not, two to four frames ahead, or all at once; and what the next one points to. | All were within 4% in `experts`, and so within the noise. The simplest stays. |
| A job's mailboxes of 16 bytes, with the waiting task kept apart. | No gain in a training step with 64 rings, where they take 13%. One cache miss became two. It was not committed. |
| A scale-up port's flows in a ring, since a new one mostly goes in at the front of a list of up to 71 (9c9681ff). | No gain in that training step, nor in `inference`. |
| A smaller connection, with its rare parts out of line. | Not built. A count gave 448 bytes without narrower times, and 512 now. |
| The manifest in the packet, or in the engine's narrow lane. | Not built. Without a manifest that comes first, a receiver can't tell a copy from a new message. In the narrow lane no two packets may come to one port at one time, and an all-to-all's manifests all do. |

## Against 0.2.3

These are wall seconds of whole commands, each to its slice's `--until`, in three alternating runs on a 32-core machine without AVX-512 that ran nothing else. The old build is 82387bb5, which is as fast as 0.2.3.
The new one is 9c9681ff, which has none of the later work on switches and rings. So each ratio includes the earlier gain of [flat connections](flat-connections.md).

| | old | new | times as fast, by medians | wanted |
| --- | --- | --- | --- | --- |
| `short`, one worker | 8.4, 8.7, 8.7 | 2.03, 2.10, 2.10 | 4.1 | 5 |
| `experts` | 10.8, 11.0, 11.6 | 5.7, 5.9, 6.0 | 1.9 | 3 |
| `inference` | 4.4, 4.7, 4.8 | 3.4, 3.5, 3.5 | 1.3 | 2.5 |
| `rpc` | 2.6, 2.7, 3.3 | 1.96, 2.00, 2.14 | 1.3 | 1.4 |
| `rings` | 2.66, 2.66, 3.1 | 2.09, 2.10, 2.14 | 1.3 | |
| `short` with 3 KiB, two planes and a loss of 0.05%, to 40 µs | 1.92, 1.93, 2.04 | 0.67, 0.68, 0.72 | 2.9 | |
| `short` to 400 µs, 32 workers | 3.7, 3.9, 4.0 | 1.17, 1.23, 1.27 | 3.1 | |
| `experts`, 32 workers | 1.70, 1.90, 2.05 | 1.16, 1.20, 1.30 | 1.6 | |

**All four aims are missed.** A step of DeepSeek-V3 with 16 layers, on 4,096 GPUs in racks of 72, has 24 billion events. It ran once, and took 112 s on 32 cores.

## What is left

A packet of `inference` takes about 10,400 instructions. It has 3.7 events besides its frames: a manifest, a head and a tail in the scale-up switch, that switch's alarms, and often a sequel. Each costs about 750 before its handler does anything: to send,
sort, hash and dispatch it. Two would be cheap to drop, and both change digests. A sequel would fit in its manifest, for 4%. The alarms could be a device's own work, as timers are, for about 6%.

In `experts` each packet has an acknowledgement of its own, which a timer releases. Half of its instructions are the switches' and the engine's, so no NIC could make it more than twice as fast.
