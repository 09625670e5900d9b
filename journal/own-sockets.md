# Workers' own sockets, on links that outlive epochs

**The problem.** The main job took 1.5 to 1.6 times as long with `--hosts 4` as on one host with the same cores. Every byte passed through a ring, one *gateway* thread, TLS and another thread on each side.
So [parcels](parcels.md) had to be sorted and compressed even on loopback, or that thread held everyone up. And each epoch made a TLS handshake for every link.

## The outcome

On a quiet 32-core machine, three runs of each in turn. *Before* is `82387bb5`, and *after* is `57561809`, which also leaves out needless greetings.

| the main job | wall time, s | over one host's | workers' seconds: events | messaging | idle | sent, GB |
| --- | --- | --- | --- | --- | --- | --- |
| one host, before | 8.51, 6.96, 7.22 | | 156 | 34 | 17 | |
| four, before | 11.63, 10.97, 10.95 | 1.52 | 185 | 65 | 72 | 3.1 |
| one host, after | 6.86, 6.97, 7.08 | | 151 | 33 | 15 | |
| **four, after** | **8.20, 8.31, 8.23** | **1.18** | 167 | 42 | 31 | 5.0 |
| … with no checkpoints, in place of two | 7.98, 8.17, 8.21 | 1.17 | 170 | 43 | 27 | |
| … a worker sends only lanes of 256 KiB, and the link the rest | 8.49, 8.66, 8.42 | 1.22 | 159 | 47 | 43 | |
| … it also sends at 64 KiB while it has blocks left | 8.23, 8.32, 8.16 | 1.18 | 167 | 43 | 31 | |

| change | what it gains by itself |
| --- | --- |
| Workers seal, write and poll, and parcels are not sorted | With the next row, from 10.5 s to 8.1 s without checkpoints. They were not timed apart: unsorted parcels through one thread had [already lost](parcels.md#on-32-cores-one-thread-was-the-bottleneck). |
| A worker sends its own lanes when it runs out of tasks | 0.26 s. It fills time in which the worker would wait for the round's last block. |
| Two checkpoints in place of five | 0.7 s by the earlier timing of five, less the 0.1 s that two cost. |
| Frames of 64 KiB in mid-round | Nothing any more, so they were removed. |
| Leaving out the greetings, which is no part of this | 0.5 s of the thin rounds at the end. |

**The limit.** A byte must be encrypted, copied twice by the kernel and decrypted: 0.45 s for each GB, by the profile. That is 1% of the job. Coding and checking the events takes another 2%.
What is left beyond that is not the links': events run a tenth slower, and a host can't steal another's blocks.

A slow network lost nothing. Six hosts ran `corvane-19k` through a delay of 1 ms each way and a shared 1 Gbit/s, on a crowded machine: 6.9 and 7.3 s before, and 5.4 and 6.0 s after, part of which is the greetings'. With one packet in 200 lost, no link failed.

## Parcels on a fast network

| | GB for the main job | core-seconds to write and read |
| --- | --- | --- |
| as they are | 8.8 | 0 |
| 32-bit columns, each in as many whole bytes as it needs (tried first) | 7.5 | 2.5 |
| **64-bit columns that lose their constant bits** | 5.0 | 2, in a prototype |
| sorted by link, then coded: kept for slow networks | 3.1 | 21 |

The same coder now serves envelopes. It uses `pext` and `pdep` where they are quick, and shifts elsewhere, with the same bytes.

A profile of three hosts against one showed something unforeseen: posting an event to its mailbox took 6.2 core-seconds where a lone host takes 2.4. Whether it leaves the host is a coin's toss, and two branches depended on that. They are gone.
Received parcels are now sorted for their blocks as they come, while they are in the cache. Decoding them straight into place would save one copy, or under 1%, and was not built.

## Who may write, and when

| question | chosen | the other way, and why not |
| --- | --- | --- |
| A socket for each worker, or for each channel? | For each channel, under a lock. | Reports must follow the events that they cover, so the order among workers matters. Eight workers use a socket for 6% of their time. |
| What if a socket is full? | The rest joins a backlog, which any worker flushes after a step. | A worker that blocked would hold its round up until the peer's had ended. |
| How are nonces kept apart? | Each record has its own key, from the epoch's key and its number. | One key would need renewing after some hundred GB, and a cache in each process. A new key costs about a microsecond. |
| Kernel TLS? | No. | It needs a module that many machines lack, and a killed worker would leave half a frame in the stream all the same. |
| When may a worker end? | Once its host's last report has left. | Waiting for the whole backlog could hang, since a peer that has ended reads no speculative events. |

## Keeping a link

Workers are killed at any byte, so a stream ends in half a record, and nobody knows how much of it the peer's workers have read. The next epoch begins with signed greetings, and each end skips all that comes before the other's.
Its keys depend on the epoch's id and on a random number from each end. So an old epoch's bytes are skipped, and could not be opened if they were not. An epoch gets a socket only once the last one's workers have been reaped, and dials afresh if that takes long.

A link is kept for one incarnation of its peer. After an edit of the hosts file, a host's number may be another machine's while the old one still runs.

| 64 hosts on six cores, one run each | dials, before | after | MB sent until all have resumed, before | after |
| --- | --- | --- | --- | --- |
| a follower is killed | 5,163 | 50 | 15.8 | 3.3 |
| the leader is killed | 6,487 | 2,404 | 23.5 | 4.6 |

The time to resume was about a second either way. What is left after the leader's death is the search for a new one.

Heartbeats on these links needed the host's process to write and read them. It now asks the kernel whether the peer's kernel still answers, and keepalive probes cover an idle link.
So a busy peer can't break a link. A frozen one is found by its leader, as it always was, and sooner than by a link. A second connection for heartbeats would have doubled the handshakes.

**A wrong guess:** that a live kernel answers every probe. A test whose peer read nothing was taken for unreachable. Linux answers only two probes of a closed window in a second, and the next one comes after twice the pause. So one such probe may now go unanswered.

**An old hang** showed when the seeded simulation's dice changed. A worker whose `finish` has panicked stops stealing. On several hosts a solo round can follow, whose other tasks nobody then ran. The rule now holds only in full rounds.

## A training step: missed

`step-16k` to 400 ms was to take at most 1.3 times as long on four hosts. These are on a quiet 32-core machine, at "Trial: hosts speculate as a lone one does". A *burst* is a round of over 5,000 events, of which there are 6,000.

| | wall time, s | in bursts | in thin rounds, checkpoints and moves |
| --- | --- | --- | --- |
| one host | 7.74 (a disturbed run), 5.00, 4.22 | 2.6 to 2.8 | 1.0 to 1.7 |
| four, before any of this, on another such machine | 11.11, 9.92, 9.94 | | |
| four | 8.52, 8.08, 8.47 | 3.9 to 4.3 | 3.3 to 3.8 |
| … whose workers spin for 5 ms, and not 0.1: removed | 8.73, 8.59, 6.70 | 3.4 to 4.5 | 2.5 to 3.5 |
| … and that speculate only where a lone host would | 7.57, 7.33, 6.86 | 3.5 to 3.6 | 2.5 to 3.2 |
| … or never | 6.54, 6.41, 6.92 | 3.0 to 3.1 | 2.6 to 3.1 |

In all but two of those runs, 6.70 and 6.86, the leader saw that one host would be quicker, and moved the run there. That came too late to pay within 400 ms.
Bursts can run at 1.15 times one host's time, if the window is shut. So on a fast network it now shuts at once in a burst, as a lone host's does. That rule alone has not been timed on a quiet machine. All these runs came before Ethernet's devices took whole windows in one call.

**What stands in the way** is the thin rounds. A lone host closes one in a few microseconds, or covers thousands in a long window. An exchange takes three of a host's rounds, a system call for each link and the loopback's TCP: 70 µs or more, 43,000 times.
The next thing to try is that the worker which closes a thin round serves the links itself, with no round in between. [Other things were done instead.](listening.md)
