# Choosing a collective's algorithm

[Choosing as a library does](library.md) replaces this.

## The problem

Defaults changed at fixed sizes. On 128 GPUs an allreduce of 2,048 B took 3.3 µs and one of 2,049 B took 159, and a broadcast of 4,095 KiB took 400 µs where one of 4 MiB took 78.
No fixed size can be right, since two algorithms cross where a step's latency is worth its bytes, and that depends on the group and the fabric.

## Options

| | |
| --- | --- |
| more thresholds, by size and ranks | Not built. They would suit one fabric. |
| simulate each candidate before the run | Not built. It is exact, but a ring of 16,384 ranks costs half a billion messages, on every host. |
| **a formula for each exchange** | Its cost grows with the logarithm of the group. |

`tuner.rs` adds up a collective's phases, so a new algorithm that is made of existing exchanges needs no formula. Latencies come from a few shortest paths in the group.
A far message is slowed by the mean number of flows on a link if all endpoints sent as far, which is 4 on a tree that is tapered 4:1.

The usual algorithm is kept unless another is estimated to be 15% quicker. By the formulas alone a butterfly beats a ring at any size on a full tree, if only by a percent, and no library would take it for a gigabyte.
`direct` is a candidate up to 128 ranks. With hosts that cost nothing it wins at nearly any size, and it has p² messages under way at once.

## How near it comes

The test `default_algorithms` runs six operations at 16 sizes on five fabrics of 24 or 32 ranks, by default and by every algorithm. It asks that the default takes at most 1.5 times
the best, and that twice the size takes 0.9 to 2.4 times as long. The first formulas missed that in 3 of the 480 cases:

| case | over the best | what the formula lacked |
| --- | --- | --- |
| an all-to-all of 4 and 8 MiB in six servers | 1.58, 1.99 | A server's ranks pass over each other, so all begin with the same far peer. Once a block overflows a buffer, they block each other. The factor for that is fitted to this one case. |
| a reduction of 1 MiB with host costs | 1.26, and 2.40 times half the size | A chain's first chunk waits for other rings at each rank. |

## What it leaves out

It knows nothing of other traffic, hash collisions, windows, failed links or store-and-forward switches. [A later fix](bugs/collectives-far-from-the-wire.md) weighed links by their bandwidth, and removed the fitted factor above.
Above 128 ranks, a named `direct` can be several times quicker than the default for a small vector.
