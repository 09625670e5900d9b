# Mail in pages, and cheaper outputs

## The problem

The first 6.4 simulated seconds of `step-131k` took 1,359 s. Nearly all of that is the pipeline's bursts, in which 8,192 NICs each send 32 MiB over five switches. A burst is 540 million events, in about
1,000 rounds. An event took 636 instructions, of which 316 were at a switch, and 117 ns on 32 cores.

A packet for another block was written four times before its block could see it: to the quantum's list of what it had not filed, to the worker's mailbox, to [the sorted mail](sorted-mail.md), and to a page of the
receiver's calendar that had long left the cache. On this VM, with all cores busy, a cache line that misses costs 6 to 8 ns even in a long run of lines, and 16 ns alone. An event touched about five.

An output has 4.5 data packets in a quantum, or one acknowledgement. So what is done once for each output was 40% of a switch's instructions.

## The design

- **Packets and credits go into pages of 16, in a list for each block.** A worker takes its pages one after another from one stretch of memory, so it can fetch them ahead, whichever block is next. That is what
  the first mailboxes for each block lacked. Envelopes are still sorted, since they must keep their order with anti-messages.
- **A reader follows all senders' lists side by side,** and fetches each page while it files earlier ones. One list after another, each link was a miss in another core's cache.
- **A block borrows its worker's empty pages for its turn.** Most mail is run in the round in which it is read, so it then never leaves the cache.
- **A switch's outputs write to an outbox,** one packet after another, and the engine files or mails them when the stage ends.
- **What applies to an output is worked out once** for a run of outputs with one kind of link.
- **A track of up to 16 packets is sorted by AVX2,** as floating-point numbers, whose order is that of the words.
- **The queue's length is looked at only if one comparison says that it may matter:** whether the packet has come that would make it long enough.
- **With rails, an endpoint's leaf follows from two divisions.** Its table had 1 MB, and was read twice at each hop.
- **A call that is shorter than a packet deals nothing out.** Each frame goes straight to its output, and no heap of departures is kept. An output that has no frame and no departure is left alone.

No byte of any result changed.

## What each part gained

The machine's load was 100 to 270. Compared builds shared one core, or ran in turn with 32 threads, once each. Most figures are from a small program that links only the engine and the Ethernet model.

| change | measured on | before | after |
| --- | --- | --- | --- |
| pages, the sort by vectors, the formula for rails, and a first rewrite of the calm output | a burst of `step-131k`, one worker, ns an event | 140 | 137 |
| the outbox, and one comparison for the queue's length | the slice of bursts, instructions an event | 622 | 601 |
| [blocks of one leaf](step-blocks.md), for blocks of one pod | `step-131k`, one worker | 138 | 108 |
| once for each kind of link | `step-16k`, instructions an event | 672 | 633 |
| the same | `step-131k`, one worker, ns an event | 76.2 | 74.6 |
| lists side by side | `step-131k`, 32 threads | 90.0 | 84.4 |
| the worker's empty pages | `step-131k`, 32 threads | 89.3 | 84.4 |
| the same | `step-131k`, one worker | 73.4 | 73.4 |
| the order of time for calls that are shorter than a packet | a shift at 25 Gbit/s | 243 | 207 |
| then no heap of departures in those | the same, at another time | 327 | 308 |
| the same, against dealing out | a shift at 100 Gbit/s | 253 | 231 |

All of it, with [the balancer's changes](step-blocks.md), on a quiet 32-core machine with no AVX-512. 82387bb5 is as fast as 763513f2. The two ran in turn. These ratios include [the work in between](advance.md#what-it-gained), which gave 0.94 for `step-16k`, 1.06 for the slice of bursts, 1.15 for `rpc` and 1.13 for the main job.

| wall time, s | 82387bb5 | e625d66c | ratio of the medians |
| --- | --- | --- | --- |
| `step-131k` to 211.1 ms, which has three bursts | 16.4, 14.9, 15.5 | 13.7, 13.1, 14.2 | 1.14 |
| `step-16k` to 740 ms, which has 28 | 19.1, 22.7, 22.6 | 16.5, 15.3, 15.6 | 1.45 |
| the slice of bursts, one worker | 3.46, 3.62, 4.08 | 3.24, 3.21, 3.52 | 1.12 |
| the slice `rpc`, one worker | 2.99, 3.50, 3.79 | 2.46, 2.49, 2.70 | 1.41 |
| the main job | 7.6, 7.8, 10.0 | 6.9, 6.6, 7.4 | 1.13 |

The older build's later runs lost more time to other VMs. By the best runs the ratios are 1.14, 1.25, 1.08, 1.21 and 1.15. **So a burst's packet is not 1.3 times as fast, and is far from the bare program.**

## Calls with few packets

A shift among 512 NICs, on links of 100 and 200 ns, in processor seconds of one worker. The three shared one core, once. The last column is the small program, which has another allocator, so **the product itself is yet to be timed here.**

| Gbit/s | 763513f2 | before | after |
| --- | --- | --- | --- |
| 25 | 3.80 | 6.03 | 4.00 |
| 100 | 2.91 | 3.46 | 2.97 |
| 400 | 2.49 | 2.65 | 2.42 |

With an earlier state of these changes, the product's slice of rings took 1.67 s against 1.54, once. A leaf's packets for its NICs are copied once more, from the outbox.

## What failed, and wrong guesses

- **Wrong guess: that fewer instructions would be quicker in proportion.** Taking 6% of them away took 2% off the time. The profile is now flat: outputs have a quarter, NICs a sixth, dealing and sorting a tenth, and mail and the calendar a sixth.
- **Wrong guess: that a loop written with its values in local variables would keep them in registers.** The first rewrite had as many instructions as before. Only a count for each instruction, by `callgrind --dump-instr=yes`, showed
  650 of them for a visit with four packets.
- A sort by ranks in plain Rust, for the compiler to turn into vectors, came to 220 instructions for eight packets, with branches. The network in intrinsics has about 55.
- **Rounds of one quantum,** 551 ns, in place of two of 350: 120 ns an event against 108. An output has more packets in a call, but its state is fetched more often.
- Looking for slices in a second pass over an output's packets took 60 instructions for each packet. In the same pass it takes about 40.
- Dealing out from calls as long as three packets, in place of one: 201 ns against 165, at 400 Gbit/s.

## Not built

- **Whole rounds for switches that have no endpoints.** Their packets take 750 ns or more, so three of five hops could have half as many visits, for an estimated 8%. The model would have to promise that delay, and slices would need a stage of their own.
- **Queues in pages that a switch's outputs share.** A packet would be written where another has just been read, which would halve the queues' misses.
- The switch in the order of time, as under PFC, is unchanged. It is a quarter of `rpc`.
