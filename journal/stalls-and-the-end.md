# Shorter hops, three stalls, and the end of a run

**The problem.** The main job took [2.5 to 3 times its limit](where-time-goes.md), and the aim was twice. `bench/fat-tree-collectives` had gained nothing since 0.2.3, and `bench/hyperx-hot-spots` took a third more memory.

**The result** is about 5% on the main job, so the aim is still missed. `5c4de069` and `045b58c3` ran in pairs on 32 cores. The later one also has a change to how workers wait, which is why `hot-groups` gains.
The machine was slower than when [the main job took 5.3 s](timings-of-version-35.md#an-earlier-build-against-023). Results and tables were the same, byte for byte, but for the model's version.

| | before, s | after, s | core-seconds of events, before; after | GiB, before; after |
| --- | --- | --- | --- | --- |
| the main job | 7.13, 6.00, 6.75 | 6.21, 6.09, 6.52 | 144, 129, 146; 134, 131, 140 | 1.55; 1.65 |
| … with `--set seed=7451` | 6.49, 6.66, 6.58 | 6.19, 6.06, 6.41 | 142, 144, 142; 136, 131, 135 | 1.57; 1.63 |
| `bench/hyperx-hot-spots` | 15.46, 12.88, 14.02 | 12.40, 12.47, 13.48 | 204, 189, 209; 189, 188, 202 | 3.78; 3.13 |
| `bench/fat-tree-collectives` | 9.81, 10.03, 11.17 | 9.14, 9.51, 9.36 | 211, 210, 236; 195, 208, 200 | 3.00; 3.07 |
| `bench/torus-short-links` | 8.58, 9.35, 10.94 | 8.40, 8.76, 10.55 | 207, 227, 264; 202, 212, 254 | 1.46; 1.54 |
| `uneven/hot-groups` | 2.55, 2.57, 2.71 | 2.18, 2.15, 2.24 | 42, 41, 43; 40, 40, 42 | 0.30; 0.33 |
| a fifth of `optimism/on-chip-mesh` | 2.83, 2.59, 2.91 | 2.59, 2.61, 2.60 | 5; 5 | 0.06; 0.07 |

Where nothing else changed it, memory grew by about 0.1 GiB. That is probably the huge pages for the rows, which are whole however little of them is used.

## Method

*On a shared core:* two builds ran at once on one core, with one worker each, and `perf` counted the samples of each function. The machine was overloaded, so memory was slower than usual. Totals repeated within about a per cent.
*On 32 cores:* whole runs in turn, on a virtual machine that ran nothing else, and that had AVX2 but no AVX-512.

A core of these machines runs 12 simple instructions in a nanosecond, which is four a cycle, so it is probably half of a real one. The hop runs 9. It is bound by its instructions, and the rest of a turn mostly by memory.

## What each change gains by itself

| change | gain | how it was measured |
| --- | --- | --- |
| A hop in a hurry, with a shorter bound on credits and a rare test for a record queue | 245 to 220 instructions; 0.5 to 0.9% of the main job | by counting; on a shared core |
| Fetching the ports of charted packets in a loop of its own | 0.3% | on a shared core |
| Counting a credit, with the port's last mark kept as it was | 60 to 45 instructions; 0.5% | by counting; on a shared core |
| Not looking up an endpoint's port just to prefetch it | not timed by itself: 30 instructions for a quarter of the credits | by counting |
| The chart in words of one width, with one product for a division | not timed by itself; nothing with AVX-512 | |
| All of those | 3% | on a shared core, to 30 µs |
| Three values that no longer pass through the stack, and prefetching routers' heads before their ports | 1.6% | on a shared core, to 24 µs |
| Decoding small ledgers on one thread | 28 to 8 ms | on 32 cores, by the clock |
| Reading rows back while the conclusions are drawn | 25 ms are hidden | likewise |
| Growing the host's heap by 64 MiB at a time while it publishes | encoding the tables: 50 to 30 ms, in single runs | likewise |
| Huge pages for the rows that finishing adds | not timed by itself; workers had queued for small pages for 30 ms | from a profile |
| Thinning out a sender's attempts | 510 to 431 MB, where 0.2.3 takes 475 | the HyperX at an eighth of its size, on two workers |
| An adaptive packet's favourite port, and comparing loads by AVX2 | not timed by itself. With all the rest, the fat tree gained 7%, where the torus gained 4 | on 32 cores |

**A hop in a hurry.** The rare ways out of a hop were calls that needed the router, the packet and its way, so the compiler saved those on every hop. Now a charted hop's first try only declines, and the engine tries again out of line.
Topologies with no chart keep the single try, since most of their packets take the rare ways.

**The stalls.** A value that is written to the stack field by field, and read back in wider pieces, has to wait until all earlier writes have reached the cache. That happened to a settled piece, a new message and a manifest,
each because a rare call took its address. They were 1.5% of all samples, at four instructions. To find such places, list the instructions that follow a read from the stack, by their samples.

**The HyperX's memory.** Since answers [became bits](vectors-and-bits.md), an answered attempt stayed in its sender's list until all older ones had gone. Under congestion one slow answer kept hundreds there.
0.2.3 had closed the gaps in lists of up to 32. Now any list of over 24 is thinned out now and then, at sequence numbers that depend only on its length.

**The favourite.** A choice among a switch's uplinks first reads the port that wins all ties, and takes it if it has no load. That one read missed the cache, and was four fifths of the choice's time.
Which port it is depends on nothing that changes, so it is now found and prefetched with the other ways, some events early.

## What failed

| trial | outcome |
| --- | --- |
| One codegen unit in place of 16, on 32 cores | The quietest of three rounds: main job 5.93 s against 5.86, HyperX to 60 µs 3.13 against 3.21, a fifth of `on-chip-mesh` 2.22 against 2.28, `phold-remote` 1.33 against 1.42, `step-16k` to 400 ms 4.11 against 4.13. The rounds differed by up to a fifth. So 16 stay. |
| Functions aligned to 64 bytes and loops to 32 | 5.85, 3.25, 2.35, 1.33 and 3.89 s, which can't be told from noise |
| Fat LTO | It had not built after 400 s, where thin LTO took 200. |
| Checking a hop's two sends together, and then writing both with no call between (not committed) | 1.27 times the hop's time with its rare case as a call, and 1.07 in a hurry. More values were alive at once, and 45 instructions went to saving them. |
| Testing for a record queue by a choice between the wait and zero | The compiler made it a branch, which is guessed wrong. A subtraction that saturates has none. |
| Only keeping the host's heap from shrinking while it publishes; a larger cache of small blocks; 12 threads for 32 | nothing |

**Wrong guesses.** We suspected that these machines forbid a read to pass an earlier write, which would have explained the waits in the hop. A small program showed that they don't.
We took the fat tree's choice to be slow for its comparisons, and gave it AVX2 before we looked at which instruction had the samples. And we put the HyperX's memory down to the allocator.

## What stands in the way

No part is large. These are per cent of the workers' busy time on 32 cores, before these changes:

| | share | the most that we see to gain |
| --- | --- | --- |
| hops, with fetching and the chart | 24 | 2, with a port that holds its peer's address ready |
| mail, and the calendar's pages and copies | 19 | 3, by prefetching pages and the next block's ports a few lines at a time, among the hops |
| the endpoints' loops, and lining their events up | 11 | 2, with a hop for acknowledgements |
| sending, receiving and acknowledging | 9 | 1, with a sender's attempts in its own lines |
| what happens once for a message | 7 | |
| credits | 7 | |
| sorting; the digest | 5; 2 | 2, with a sorting network for each router |

Each of those estimates would need a new fast path or a new layout, and none is built. While tables are encoded, only about six threads of 32 run, since a host's threads share one heap. A heap for each would save about 20 ms.
