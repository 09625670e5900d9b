# How many machines: the runs on 400 and 800 cores

The main job was planned for 800 workers, and the question was whether so many pay. These are all the figures that we have, each with its commit.
They are from before the last tidying, and were too costly to repeat after it; [performance](../docs/performance.md) has only what was measured on the present code.
Times run from launch to published result, with default flags and checkpoints on. From `44b6446` on, the commits give the same results.

## 100 eight-core VMs, 800 workers

Each VM ran `warpsim host scenarios/corvane.toml --out DIR --hosts FILE --index I --json`. Their processors differ, their traffic goes through tunnels, and
in every set one or two lost so much time to their neighbours that they were evicted. The main job's results were all the sequential one. At `594473a`:

| run | wall | core-seconds used | largest worker | target |
| --- | --- | --- | --- | --- |
| `corvane`, three runs | 18.3 s, worst 19.4 s | 1,200 | 33 MiB | 20 s and 512 MiB: met, narrowly |
| one VM and its disk destroyed 10 s in, one run | 24.6 s | 1,460 | 24 MiB | 30 s: met |
| 24 busy loops on one VM, one run | 17.2 s | 1,120 | 33 MiB | 1.5×: met |
| `corvane-wide`, 22.9 billion events, one run | 69.6 s | 9,390 | 111 MiB | 5 minutes: met |

**The set of VMs matters as much as the version.** On two other sets, nearly the same code took 14.6 s (worst 16.4 s, at `52229ef`) and 15.1 s (worst 17.1 s, at `44b6446`).
More from that last set:

| run | wall | target |
| --- | --- | --- |
| `first-version`, two runs in turn with those | stopped at 40 s, with 72% and 79% of the events done | |
| one VM and its disk destroyed 10.5 s in, one run | 22.1 s | 30 s: met |
| 24 busy loops on one VM: host 0, and host 37 | 14.9 s, 15.7 s | 1.5×: met, at 1.04× |
| one VM's processes stopped for 75 ms in each 100: likewise | 17.4 s, 15.9 s | 1.5×: met, at 1.15× |
| `corvane-long`, for two minutes | 255 M events a second | 123 M: met |

On a quiet set, the first version (`09e5b04`) took 9.5 s (worst 10.0 s, 1,460 core-seconds), which is less than any figure above. No later version has been timed on such a set, so
what is shown is a gain in bearing noisy VMs. A run holds all 800 cores while it lasts: 12,000 to 15,000 core-seconds for the main job, of which it uses a tenth or less.
All of `corvane-long` took 17.4 minutes and 49,500 core-seconds on just 20 VMs, at `52229ef`.

On 50 VMs, `corvane-wide` with `--until 5us` and `corvane-long` with `--until 60us` each committed the events and the digest of the sequential run. The whole result of
`corvane-wide` on 800 workers is byte for byte that of 16 on one machine.

### The curve, on VMs with busy neighbours

A slightly earlier version ran `corvane` on another 100 VMs. Their neighbours were so busy that the code from before the
[shorter events](wire.md) took 46 s on them, and 10 s on quiet ones, so compare within this table only. The smaller sizes ran side by side. Every run gave the sequential result.

| VMs | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| workers | 8 | 16 | 32 | 64 | 128 | 256 | 512 | 800 |
| runs | 2 | 3 | 3 | 3 | 3 | 2 | 3 | 3 |
| median, s | 76.8 | 50.8 | 31.0 | 17.6 | 15.7 | 14.2 | 20.2 | 16.1 |
| worst, s | 76.8 | 53.4 | 31.0 | 17.9 | 16.5 | 15.5 | 21.4 | 18.8 |
| core-seconds used | 572 | 525 | 535 | 527 | 574 | 563 | 908 | 879 |
| core-seconds held | 614 | 813 | 991 | 1,130 | 2,010 | 3,640 | 10,300 | 12,900 |
| before the shorter events, in turn, s | | | | 28.1 | | | | 46.5 |

From 16 VMs up, most runs moved work off a slow host. `run.json` then counted only the last epoch, so "used" is the most that any run reported, and too low.
On a quieter 100 VMs, with the shorter events alone, single runs with the settings that were kept, or nearly, took 8.5 to 10.6 s and 900 core-seconds,
where the code before them took 17.4 s.

**More machines stop paying at about eight.** Each of some 700 rounds waits for the slowest VM, and the more VMs there are, the slower that one is. Use up
to eight or sixteen, unless the scenario is as large as `corvane-wide`.

## 400 one-core VMs

At `44b6446`, by the same command, `corvane` took 40.3 s on cold machines, and then 33.1 s. Both runs gave the sequential result, in about 1,700 core-seconds,
with no worker above 40 MiB. The workers of the first were idle for nine tenths of the time: one 32-core machine is faster.

**Not measured:** 800 one-core machines, whose target is 60 s, since so many could not be had; and `--optimism none` on these clusters.

## The long job on one machine

**`corvane-long`**, 219 billion events, took 33 minutes and 58,500 core-seconds at `44b6446`, against a target of an hour. That was in three legs (`--until 6600us`,
`--until 13200us`, and the rest), each resuming from the last, so it is not one uninterrupted run. They ran at 149, 110 and 91 M events a second; we don't know whether the
host or the resuming slowed them. The disk held 350 MiB, and 520 MiB at moments. Memory was **not quite flat**: it crept from 3.1 to 3.6 GiB in each leg, ever more slowly,
and was once 3.9 GiB. The result is byte for byte that of 160 workers on 20 VMs.
