# Parcels: narrow events between hosts

[Workers' own sockets](own-sockets.md) have replaced the gateway thread, so parcels are now sorted only on a slow network.

**The problem.** A link widened each packet and credit to an envelope, had the model pack it, looked its link up in a dictionary and coded it. A relay undid all that and did it again.
The main job took 1.9 times as long with `--hosts 4` as on one host, and on 100 VMs messaging took as much processor time as events did.

All figures are from a crowded machine, where one build varies by a fifth from run to run. Processor times are by `perf`, on the first 15 to 40 µs of the main job. Every run gave the digest of the build before. No VMs were used.

## The design

A *parcel* is one lane (packets or credits) for one host. It refers to nothing outside itself, which gives three things:

- A relay copies it unread.
- Any worker can write one at any time. So a worker that has 256 KiB for a link sends it at the end of a block's turn, from its cache, while other blocks still run. It waits if an anti-message could be overtaken.
- Nothing is known of a header but that it is words. A fabric whose frames join the lane needs no code here.

On a fast network the contents are the lane's own bytes. On a slow one the events are sorted by link, and each word is a column that loses its constant bits and is sent plain or as differences.
The receiver checks every event's LP, time and header, as before.

## The limits

| for a packet and its credit | bytes | coding, ns | carrying, ns |
| --- | --- | --- | --- |
| as they are, over loopback with TLS | 52 | 0 | about 100, in seven copies and the cipher |
| … between VMs, at 70 MB/s | 52 | 0 | 740, of the whole host's wall time |
| compressed, over loopback | 15 | 85 | about 30 |
| … between VMs | 15 | 85 | 210 |

So on one machine the two forms are about level, and between VMs bytes are all that matters. Any new coder had to match the dictionary's bytes.

## What was tried for slow networks

| | bytes for each packet of the main job (two packets and two credits on the wire, and its manifest) | |
| --- | --- | --- |
| the dictionary of 0.1.0 | 32 | measured: 188 MB to 15 µs on four hosts |
| dropping the zero bytes of the difference from the event before | 52 | estimated |
| the same, against the last event of its link | 44 | estimated; it needs state for each pair of hosts |
| sorting by link, then columns: chosen | 31 | measured: 182 MB |

A link carries about five packets in a round, so sorting one round's events finds nearly all that a dictionary remembers.

The coder alone, on lanes that were recorded from the main job. The best of 15 passes:

| hosts | events in a parcel | bytes: packet, credit | ns to write | ns to read |
| --- | --- | --- | --- | --- |
| 4 | 1,740 | 10.3, 4.6 | 39, 19 | 18, 6 |
| 25 | 920 | 10.1, 4.5 | 39, 19 | 18, 6 |
| 100 | 55 | 11.3, 4.8 | 69, 29 | 24, 9 |
| 100, choosing widths from fewer rows and with no branch: kept | 55 | 11.4, 4.8 | 57, 25 | 24, 9 |
| 25, writing two numbers at once: not kept | 920 | 10.1, 4.5 | 38, 17 | 17, 6 |

## Where the rest went

**The wrong guess** was that the codec was most of the difference. In a cluster a block has about three turns for each lookahead, of which two only read mail. Each of those warmed all its LPs up for nothing,
and made the block look idle. So the real turn ran cold, its calendar's room had been freed, and the block searched a whole bucket for its earliest event (4% of all time by itself).
Such turns now leave the block's estimates alone. The first version of that let a block's floor fall back to the horizon, and the seeded simulation saw GVT go back.

Early frames of 64 KiB cost the gateway and the sockets' threads 4.3 s where frames of 256 KiB cost 3.1 s, checkpoints included. With 25 hosts no worker has that much for one link, and none should send early:
a second frame to each peer would cost 3.6 ms of a round, to overlap 1.7.

Events that were read from a frame by value stalled on the stack, and mailboxes were freed and grown again in every lookahead. Mending both took the sorting of received events from 470 ms to 186, in two runs each.
Reusing the memory of received frames gained nothing (1.9 and 2.0 s in the sockets' threads, against 1.9 and 1.8), and was removed.

## The outcome

**Neither aim is shown to be met.** They were a quarter more time with `--hosts 4` than on one host, and half the processor time for messaging among 100 hosts.

Only two cores were free, so four hosts took turns on them, and threw each other out of the caches. Processor seconds, one run each, before the last mend above:

| | one host | four hosts | four hosts, before |
| --- | --- | --- | --- |
| to 30 µs, with one checkpoint: wall | 14.7 | 17.7 | 20.1 |
| … coding and sorting frames | | 1.4 | 2.8 |
| the whole job: wall | 65 | 109 | |
| … events, mail and saving | 119 | 153 | |
| … coding and sorting frames | | 11 | |
| … copies and the kernel, in workers | 7 | 11 | |
| … the gateway: a ring, the cipher and the socket | | 8 | |
| … receiving; packing, copying and storing checkpoints (one, and six) | 2 | 24 | |

That run of four hosts lost its leader for a moment, when the machine's load average was 800, and did some seconds again. Its start took 0.1 s and its end 0.5 s.
Frames and checkpoints alone add over a third, so the aim also needs cheaper checkpoints. The parcels that are not compressed have 1.4 times the bytes of the plain tables that they replace.

With 100 hosts on two cores, to 12 µs and with frames compressed, coding and sorting took 6.5 s in 24 rounds before. They now take 3.8 s in 30 rounds, and 5.7 s in 37, which is 0.47 and 0.57 of the time for a round.
That leaves out the sockets. The added rounds are recoveries: in the run that was looked into, a starved host did not answer in time. All three such runs of the new build recovered, and neither of two of the old.
The builds also differ in their recovery code, and the cause was not found.

## On 32 cores: one thread was the bottleneck

With eight workers, four hosts took 164 core-seconds over the main job against one host's 129, with no checkpoints. Of the difference, 16 went on the gateway and the sockets' threads (the cipher had 1.4), and 13 on workers.
The copies into and out of the rings, a word at a time, had 4.3 of those. So work alone explains 1.27. The rest was waiting: with 32 workers no mailbox holds 256 KiB in a round, so nothing left early, and all waited while one thread sent its host's bytes.

The whole job, on 32 quiet cores. Few runs were made of each, so differences under a second mean little.

| | wall time | workers' idle seconds | sent |
| --- | --- | --- | --- |
| one host, one checkpoint | 8.08 s | 33 | |
| four hosts, five checkpoints | 13.56 s | 176 | 9.8 GiB |
| … with no checkpoints | 12.25, 13.09 s | 152, 174 | 8.8 GiB |
| … and early frames of 64 KiB: kept | 10.99, 11.54, 11.56 s | 98 to 109 | |
| … of 24 KiB | 11.50 s | 102 | |
| … of 64 KiB, with five checkpoints | 11.67 s | 111 | |
| … of 64 KiB, compressed, with no checkpoints | 10.05 s | 62 | 2.7 GiB |

**Wrong guess:** that the two forms are level on one machine. They are in processor time, but workers compress side by side, and the bytes go through one thread. Parcels are now always compressed.
The last row, which is 1.24 times one host's time, also compressed envelopes and spun for less long, as on a slow network. A fast one still does neither, and that exact setting was not timed. Checkpoints should bring it to about 1.3.
All rows already copy through the rings in bulk, whose own gain was not measured.

## What is left with four hosts

The whole job on 32 quiet cores again, with settings taken from the environment ("Trial: settings of several hosts on one machine, from the environment"). Every run published the sequential result. Workers' seconds are means.

| | wall time, s | workers' seconds: events | messaging | idle |
| --- | --- | --- | --- | --- |
| one host, one checkpoint | 7.79, 6.93 | 157 | 35 | 23 |
| four hosts, five or six checkpoints | 11.50, 10.96 | 180 | 66 | 81 |
| … with no checkpoints, as in all rows below | 10.53, 10.54 | 182 | 65 | 65 |
| each worker pinned to a core: kept | 9.89 | 174 | 64 | 58 |
| each host's workers pinned to eight cores | 10.13, 10.08 | 177 | 65 | 62 |
| spinning for 5 ms in place of 0.1 | 10.23, 10.47 | 174 | 65 | 71 |
| … and pinned to a core | 9.62, 10.04 | 170 | 65 | 60 |
| … and pinned to eight | 9.87 | 169 | 64 | 62 |
| spinning for 15 µs | 10.54 | 182 | 65 | 68 |
| one channel to each peer in place of two; eight | 10.43; 10.89 | 172; 171 | 62; 77 | 76; 79 |
| early frames of 256 KiB | 10.92 | 165 | 65 | 98 |
| compressed envelopes | 10.48 | 180 | 68 | 65 |

**The aim of 1.25 is missed, and no one cause is large.** Of the 3.9 s between one host and four, about 1.0 is coding and sorting frames, 0.7 checkpoints, and 0.7 the thin rounds from 250 µs on, which take one host 0.1 s.
Another 0.8 is slower events, probably because the sockets' threads take the workers' cores, and the rest is waiting. The cipher is about 1% of all samples.
**Wrong guess:** that hosts wait for each other. A host had nothing to do but wait for 0.4 s in all.

A parcel's coder takes 59 ns for a packet and 26 for a credit, both ends together. Compiled for AVX2 and BMI2 it took 71 and 31, in one run on a crowded machine. Halving it needs another format, and would gain about 4%. That was not built.
