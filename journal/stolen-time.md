# What a round among VMs waits for: stolen time

**The problem.** A dense round of the main job takes 15 to 18 ms among 100 VMs, and a worker works for under 2 ms of it. We took the rest for the cost of our exchange: messages, relaying, and the threads
between a socket and a worker. That was mostly wrong. **A round waits for the few VMs whose processors are taken by their neighbours.** The kernel counts that as *steal time*.

Each table is from one set of VMs, with the runs in turn. A set drifts by half within a minute, so differences under a tenth mean nothing. Every run of one scenario gave the same digest.

## A bare exchange

A small C program sent only a round's messages, 200 times, among 100 four-core VMs. The main job's rounds there took 15 to 16 ms when dense, and 11 ms when nearly empty.

| mean round, ms | 64 B messages | the main job's bytes |
| --- | --- | --- |
| a 10 × 10 grid over TCP, as ours | 7.8, 6.8, 7.6 | 10.2, 9.7 |
| … over UDP | 7.8 | 8.4 |
| … with delayed acknowledgements | 6.6 | 7.9 |
| … spinning on the sockets | 7.1 | 9.3 |
| … with every core kept awake by an idle loop | 12.7 | 13.8, with delayed acknowledgements too |
| a 5 × 5 × 4 grid | 8.1 | 10.5 |
| direct links | 12.7 | 14.1 |
| a tree with ten inner hosts; a star | 8.9; 7.2 | |

No other shape or protocol is clearly better. Delayed acknowledgements sent no fewer segments with the job's bytes, and were slower among 25 hosts. Keeping cores awake, which should have hidden the cost of waking them, nearly doubled the time.
That pointed to the machines under the VMs. On 32 other VMs, **the 16 with least steal time took 1.7 and 1.9 ms for an exchange, and the 16 with most took 3.8.** Two more wake-ups of a thread in each step added 0.3 to 1.2 ms to a round among 25.

## Every host's timeline

The timeline now says how long a host has only waited for frames. The rest of a round is its own part. These are the dense rounds of one run on 100 eight-core VMs, which took 17.1 ms:

| hosts, in order of steal time | stolen, of the time that they wanted | their own part of a round, ms |
| --- | --- | --- |
| the first five | 42 to 47% | 6.9 to 8.5 |
| the next eleven | 19 to 35% | 4.4 to 6.0 |
| the median | 2% | 4.2 |

A bare exchange of the same bytes took 8.4 ms there, with 1 ms of work in it. So a round is about the worst host's part and one bare exchange. The skeleton that also computes, over direct links,
took 5.7 s for the dense phase, and we took 7.4 to 7.7 s. The exchanges alone would take 3.4 s.

**The evictions for starving were right.** In the four that we looked into, the host had lost 55 to 63% of its time. The detector did count sleeping workers as starved whenever its own sample was late, and no longer does.

## Choosing the hosts

On that set the same VMs were robbed in run after run, and their steal time since boot foretold it: of the sixteen above, twelve had a tenth or more before the first run. On a set of 48 it wandered, and after a minute only two of the worst six were the same.

| on those 48, mean dense round, ms | three runs each |
| --- | --- |
| the main job on the first 24 | 15.4, 14.7, 14.8 |
| … on the 24 with least steal time since boot | 11.1, 12.1, 15.2 |
| a job half its size on all 48, in a grid | 14.8, 13.5, 16.4 |
| … on the best 42 | 9.1, 9.9, 16.5 |

So each host reports its steal time since boot, and those with most are the spares. Outliers are spares even with `--workers`, and the others [run their workers](seats.md).
That gives up the rule that every host then works, and the run says so. The other way was to evict such hosts after a second of evidence. It would follow contention that wanders, but costs that second and a new epoch, and was not built.

| the main job on 100 four-core VMs, s | | on hosts | before |
| --- | --- | --- | --- |
| 400 workers | 11.1, 10.6, 8.7 | 90, 81, 80 | 11.9, 14.5, 10.0 |
| default flags | 8.7, 8.4 | 30, 31 | 9.1, 11.9, both on all 100 |
| 400 workers, one VM destroyed | 10.3 | 94 | |

The forecast for four-core VMs is nearly a tie between 30 hosts and 100, so the second row does not show the choice of hosts alone.

## What else was tried

| | outcome |
| --- | --- |
| Direct links where frames are large | **Kept.** A round of `corvane-wide` on 100 VMs took 54 ms, against 70 in the grid. The main job's took 20.6 against 17.5. The threshold between them is a guess. |
| Direct links up to 64 hosts | Kept. Among 48, rounds took 14.2, 12.2 and 9.3 ms, against 14.8, 13.5 and 16.4 in a grid. 64 was not compared again. |
| Hardly spinning on a slow network | Kept. It saves a fifth of the processor time, and the rounds were no slower. Spinning for 1 ms was slower in all three runs. |
| The gateway writes to the socket itself | Kept, since it needs no queue. It saves one wake-up in each step, which can't be told from noise. |
| Freeing large snapshots as soon as they are undone | Kept. See below. |
| One worker does all of a host's exchange | Slower in all three runs: 11.4, 17.4 and 15.6 ms against 10.2, 13.1 and 11.5. |
| One network thread; only five workers awake | No difference. |
| 36, 48 or 64 hosts by default | 11.0, 10.2 and 9.8 s, against 9.2 s on 24. Each had more robbed VMs among them. |

Before the choice of hosts, those that were kept left the main job with 800 workers where it was: 10.7, 10.2 and 10.3 s, against 10.8 and 10.3 s for `a61cfa7`. It used an eighth less processor time.

## The tail

From 250 µs on, a round takes 12 to 24 ms, and most of its events are hellos. The workers' memory more than doubled there, and clearing new pages was a fifth of the tail's processor time on one machine.
Three quarters of the growth was snapshots of routers: one step far ahead keeps all later pages of the history, and so the snapshot of every rollback meanwhile. Our first guess was idle room in those pages, and trimming it saved 4%.
Large snapshots are now freed one by one. With a window of 12 µs on eight hosts that took the memory from 4.9 to 3.0 GiB. On 100 VMs the tail went from 1.4 to 1.3 s, and the memory is still large.

## Four hosts on one machine

`--hosts 4` takes the main job 16.4 s on 32 cores, against 9.9 s on one host, so the aim of a quarter more is **missed**. `a61cfa7` took 17.5 s. These are medians of three.
It uses 400 core-seconds against 296, which alone is 12.5 s on 32 cores. And the workers are idle for a quarter of the time, since no frame is made until all blocks have run.

## The scenarios for optimism

Medians of three runs, with the flags at the top of each file, on six to eight cores of a quiet machine. The mesh's default and `47b31c8` have two runs.

| | default, s | the best fixed window | `47b31c8` |
| --- | --- | --- | --- |
| `rpc-chains` | 1.54 | 1.21 at 100 µs | 3.37 |
| `shared-cluster` | 3.58 | 2.98 at 300 µs | 5.34 |
| `on-chip-mesh` | 7.6 | 6.8 at 2 ns | 8.3 |

`rpc-chains` just misses the aim of a quarter more than the best.

## The last trial

On 100 eight-core VMs, with the choice of hosts and with [zones](locality.md), the main job took 7.4 s with 800 workers against 10.7 s for `8592cfd`, and `corvane-wide` 18 s against 86. [The table of 0.1.0](timings-of-version-29.md#the-figures-of-010) has every run.
A dense round took 9.5 to 10.9 ms, and a bare exchange of its bytes 6.8. The median host was not waiting for 28 to 34% of the time, and the worst for about 42%. So the exchange is now most of a round.
With default flags the tail took 452, 144 and 101 rounds, at no cost in time that we could see. In the first the window stayed all but shut.

## What to try next

- Relay frames as bytes, in the network's thread. Among 25 hosts a grid costs us about 3 ms more than direct links do, and a bare grid under 1 ms more. It would add about a fifth to the bytes.
- Let a robbed leader hand over at the start. It is the one host that must work.
- Measure steal time over the last seconds, and not since boot.
