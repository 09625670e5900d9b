# A ring through each NIC

The algorithm stays, but [a library's rules](library.md) have replaced the way in which it is chosen.

## The problem

The default allreduce was one ring in the order of the ranks. Among servers of eight GPUs it left each server by one NIC, so 1 GiB among 128 GPUs with NICs of 400 Gb/s had a bus
bandwidth of 48 GB/s, where GPU libraries come close to 400. That hop also went from the last rail to the first, through the top tier, so rails looked four times worse than none.
No test noticed, since each compared an algorithm with its own formula. None asked what the hardware allows.

## Options

| | 1 GiB among 128 GPUs | |
| --- | --- | --- |
| one ring | 48 GB/s | |
| `hierarchical` as the default | 228 GB/s | The switches and the NICs take turns. |
| the same, in overlapping chunks | up to 423 GB/s, by arithmetic | Not built. Its NICs carry (s − 1)/s of the vector for s servers, less than a library's rings do, so it would flatter the fabric. |
| a ring for each NIC, fixed to its rail | | Not built. A ring can't leave by the GPU that it came in at, so each server needs a hop that only relays: 8 blocks a step at each port, and not 7. |
| **a ring for each NIC, which moves down a rail in each server** | **392 GB/s** | |

With 128 MiB on 8 servers and a top tier tapered 4:1, the default now takes 682 µs with rails and 2,726 µs without.

A ring that enters a server on rail r leaves it on rail r − 1, so every hop between servers is on a rail, and within a server every rank sends only to the next. That closes up only if the
servers are a multiple of the rings. Otherwise the last server, or the last two, take their ranks in another order. For two rings through an odd number of servers there is no solution, and one hop changes rails.

The rings need no chunks of their own: each has a block at every rank, so k blocks queue at each NIC, which is never idle. Each ring is a task of its own at a rank. In lockstep all would wait out a NIC's latency in every step.

Uneven groups get as many rings as their emptiest server has ranks, since that server's NICs are the bound. Without scale-up switches the default stays one ring, in which every hop takes a NIC already.

## What went wrong with broadcasts

A broadcast or a reduction goes along the same rings in chunks. The times are over that of the NICs, for 24 MB among 8 servers of 4:

| | broadcast | reduction |
| --- | --- | --- |
| the first rank sends one ring's chunks, and then the next ring's | 1.28 | |
| the rings take turns | under 1.1 | 1.19 |
| and the first rank sends at a NIC's rate | under 1.1 | under 1.1 |

Both faults were bursts in the scale-up switch, whose flows keep their order: one ring's first chunk waited behind all of another's.

Chunks also need a NIC that sends a peer's messages in order. One that gives each message a connection of its own serves them side by side, so they all end together and the pipeline is lost: the broadcast above took 3.3 times its bound, and uneven rings up to 1.4 times theirs.

The threshold of 32 KiB for each rank, and the least sizes of blocks and chunks, come from taking a hop's latency to be worth some tens of KiB. They were not tuned.

## The oracle

The random scenarios now run a collective on a fabric that blocks nothing, and ask for 90% of the NICs' bound, or 85% for a chain or on a rail-only fabric. Two guesses about it were wrong.
Random spraying over a tree with no spare links is not free of blocking, and lost up to 12%, so the oracle routes adaptively. And forwarding is not free: an all-gather of five steps with one stored hop loses 11%.

## The double tree

Its two trees go in lockstep, which makes it a formula like the other algorithms. The price is that up to four chunks meet at a rank. Among 30 ranks on one credit switch, 15 MB take 1.26 times what the wire needs with
deep buffers and 1.52 times with 32 KiB, and 149 MB take 1.75 times. To let each link of the trees go at its own pace should do better, and was not tried.
