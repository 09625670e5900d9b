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

## Parcels on a fast network

| | GB for the main job | core-seconds to write and read |
| --- | --- | --- |
| as they are | 8.8 | 0 |
| 32-bit columns, each in as many whole bytes as it needs (tried first) | 7.5 | 2.5 |
| **64-bit columns that lose their constant bits** | 5.0 | about 2 |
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

Heartbeats on these links needed the host's process to write and read them. It now asks the kernel whether the peer's kernel still answers, and keepalive probes cover an idle link.
So a busy peer can't break a link. A frozen one is found by its leader, as it always was, and sooner than by a link. A second connection for heartbeats would have doubled the handshakes.
