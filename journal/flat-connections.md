# Flat connections, timers in the NIC, and steady stretches

## The problem

A packet of an all-to-all cost 16 to 28 times one of a ring. A bare program with the same physics also pays 8 times as much, so the rest was ours. A profile of 763513f2 showed where:
a frame found its connection by three dependent cache misses, and each message cost three events besides its packets: a manifest, a close and a timeout.

The slices below have 1,024 NICs under Ultra Ethernet: `rings` of 6 MiB messages, all-to-alls of 32 KiB (`experts`) and of 2 KiB (`short`), and `bursts` of 32 MiB across five switches, on 2,048 NICs.
`inference` is DeepSeek-V3's decoding, and `rpc` is RoCE with PFC. Times are user nanoseconds for each delivered packet on one worker. The versions of one table shared a core of a
machine that was busy with builds, so only their ratios mean much, and those move by about 5%.

## What each part gains

| each row has those above | rings | bursts | experts | short | inference | rpc |
| --- | --- | --- | --- | --- | --- | --- |
| events for everything (82387bb5) | 225 | 1,067 | 3,944 | 7,155 | 4,144 | 3,412 |
| the first version of [advancing](advance.md), with the old NIC | 206 | 1,003 | 3,777 | 6,810 | 4,350 | 3,652 |
| timers in the NIC, one entry for a peer, no allocation for a connection (8518a7a2) | 204 | 1,014 | 2,736 | 3,392 | 3,910 | 3,206 |
| no closes, timers by slot, tables that keep their room (63eb1290) | 207 | 1,026 | 2,005 | 2,498 | 3,445 | 2,967 |

The two last rows deliver, mark and trim the very packets that the second does, in every slice.

On a machine that ran nothing else, all of this and advancing together took rings from 141 ns to 112, bursts from 696 to 659, `experts` from 2,162 to 1,254, `short` from 4,240 to 1,658, and `rpc` from 1,857 to 1,619.
**That misses every aim,** which for `short` was five times. The gains are smaller there than on the busy machine, probably since a cache miss costs less.
Fetching a turn's manifests ahead came later, and took about 8% more off `short`, in one build with a change to the engine's quanta.

## A frame keeps its 32 bytes

The plan was that a frame names its sender's slot, that an answer echoes the time of sending, and that a message's last packet has its manifest. The bare program does that in 40 bytes, but it has no classes, waypoints,
grants, tags or `explain`, and its times have 32 bits. Ours would need 64, and 8 more for its address. In the bare program, frames of 80 bytes cost rings 12% and bursts 28%, and those two are the whole training step. So it was not built.

- **A slot in the answer** would save nothing for a short message. Its one answer ends the connection, and that needs the peer's entry in any case.
- **An echo** has no room beside the map of 64 packets, and timeouts need each packet's time at the sender anyway. The first four records now lie in the connection.
- **The manifest stays an event.** That is the price: about a seventh of `short`.

## Finding a connection

Each half of a NIC has one list of connections, and one hash table of eight-byte entries from a peer to its only connection. That serves both a frame and a new message. A connection holds its own parts, the first in line.
Only a peer that has several connections at once gets a sorted list. A connection is 512 bytes at its sender, of which sending touches 320, and 192 at its receiver.

Slots are taken in turn and not last in, first out, so that a burst's connections lie in the order in which they are served. That halved the cost of opening one, from 5.4% of `short` to 2.5%.

## When a receiver may forget

| rule | verdict |
| --- | --- |
| When its sender says so, as before. | An event and two cache misses for each message. |
| When a connection with a higher serial comes, as in the bare program. | Not built. It never forgets a peer that does not come back. |
| After some time. | Not built. No time is safe, since PFC can hold a copy for any. A lease that the sender renews is safe, but keeps four to eight times as many connections as are busy. |
| As soon as a part and all before it have come. | Chosen. Its manifest came first, so a packet that the receiver knows nothing of is a copy. It is answered with "all of that part has come". |

Three cases still need a word from the sender. It has given a message up. Its grants may end. Or it has added to a connection whose packets have all left, so that the receiver may have forgotten its count of bytes.
The table `messages` needs both ends' times in one row, so a close is sent if that is recorded. The receiver keeps those rows apart from its connections, and a test holds that no figure changes. The digest does.

**A bug that an old test found.** The answer for a whole part counted only the bytes up to that part's end. If later packets had been acknowledged, the lost packet's bytes then stayed in flight for ever, and a small window never opened.

## Timers

| where they lie | `experts` |
| --- | --- |
| In a heap for each NIC, with a queue in front in which most timeouts die. | The heap took 22% of the time. It has 500 entries, is cold at each turn, and misses at each level. |
| At their connection's slot, where the next connection's overwrites them. A scan every 4 to 8 µs sorts those that are near. | 3% for the scans. Only paces, grants and very short timers are in a heap. |

**A bug that an independent check found.** A scan dropped the timeout of a connection that had ended, though that had once been the NIC's alarm. The reference had asked to be woken then and workers had not, so `end_time_ps`
differed in one scenario of a thousand. Our own comparisons stopped at a cut, and never at the end. A NIC now remembers the last time that it has ever given, and its alarm goes off then.

## Rings

Rings are bound by instructions: about 1,400 a packet, of which 820 are the switch's and the engine's. These ways were built to take a NIC through the middle of a message. All gave the same digest.

| | the NIC's instructions a packet | time, with the first loop as 1 |
| --- | --- | --- |
| Runs of sends and runs of arrivals, each in a loop of its own (63eb1290) | | No gain over none. Acknowledgements cut a run after two packets. |
| One loop over the connections' general steps, with the link, the turn and the statistics looked up once (47222c43) | 540 | 1 |
| The same, with sends in batches and a band of latencies that need only be added (eacac683) | 560 | 1.01 |
| One pass that checks the frames, and one that sends from each acknowledgement to the next (7c3f5f2f) | 490 | 0.97 |
| The same, with the first pass's result in one word of bits (6c02aa9c) | | 0.96 |
| The same, and the packets whose acknowledgement is held are found from those bits (kept) | | 0.95 |

We guessed 200 instructions each time, and were wrong for the same reason. A call has under six packets, since the lookahead is 500 ns, and finding that all is steady costs 120 a packet by itself. An acknowledgement costs 400, of which NSCC takes 150.

The kept one states the plain case a second time, in about 150 lines, for 5% over the first loop. The handler never takes it, so the reference checks it: 10,000 small random scenarios had the same totals
and the same state in every LP at a random cut. No stretch begins that has time for fewer than three packets.

**Vectors over NICs were not built then.** [Groups](leaf-groups.md) have them now. The prototype that takes 9 ns a packet keeps a leaf and its 64 NICs in columns, and passes frames between them as rows. Here a NIC is an LP, whose frames come from the calendar and go back
there one by one, and whose congestion control may be a user's. Lanes would have to gather and scatter all that they use. Even a NIC that cost nothing would leave 60% of the time, so five times needs the leaf and its NICs
in one LP, with no calendar between them.

## What is left

`short` is flat now: 30% in the NIC, 20% in the engine and in prefetches, 11% in switches, and the rest in the host, the allocator, page faults and the one checkpoint. It is bound by memory, since all 255 connections of each NIC
are open at once, 190 MB in all. Shrinking a connection from 576 bytes to 512, and spreading the prefetches out, gained nothing that could be told from noise. A prefetch waits for its page to be found.

The next thing to try is a connection that is made only when its first packet leaves, in the slot that an answer has just freed. That would save two of three passes over cold memory, and half of the memory. [It has since been built](short-messages.md), and memory was not the bound.

## Two results that are no mistake

**`rccc` on four planes trims 16% of a flood,** and 3.6% with one connection. Each connection starts with a window of credit that nobody has granted, and nearly all of those are trimmed: 5,300 packets with messages of 2 MiB, and 5,610 with 8 MiB.
Spraying over the four planes trims 4,708, and 763513f2 trims the same 5,300 if it is given four connections. The flood ends 23% sooner than with one.

**Short transfers under `ugal` take 307 µs, and took 235.** The old first window was larger whenever the routing could choose a waypoint, which a NIC can't know. [That was removed on purpose](fabric-defaults.md), and stays so.

## A hook for load balancers

The three built-in rules stay an enum in the connection, and a program's own is a fourth case, behind a call that the others never reach. Putting all four behind the trait would have cost each packet an indirect call and a check of its state's type.
