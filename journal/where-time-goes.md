# Where the main job's time goes

The summary's line "Workers' time" adds up all workers over the whole run. It can't say whether a round is long because everyone is busy or because one worker is late.
So with `WARPSIM_TIMELINE` set, each worker now logs its steps, and this prints the tables below:

```sh
scripts/where-time-goes target/release/warpsim scenarios/corvane.toml
```

The main job is quickest on one machine, so the "machines" here are its 32 workers. They meet at the end of each round. For each round the script finds when half of them had done their last work, when 29 had, and when all had.
It adds those times up over the rounds of a phase. The time from 90% to all is the long tail.

## The limit

| | core-seconds | on 32 cores | how it was counted |
| --- | --- | --- | --- |
| instructions | 28 | 0.9 s | A bare program for this one model has about 3,150 instructions for each of 113 million packets. A core can run 12.6 simple ones in a nanosecond. |
| memory | 7 to 37 | 0.2 to 1.2 s | A packet moves about 22 cache lines, at 3 ns for a streamed one and 15 for a random one. |
| that bare program | 66 | **2.1 s** | Measured on six cores, and divided as if 32 lost nothing. It has no faults, requests, checkpoint or tables. |

We take 2.1 s as the limit, since no program that we know of gets nearer the first row. On 32 threads beside other work, the bare program itself took 79 to 82 core-seconds.

## Before the work on speed for 0.3.0

At full size, on a 32-core AMD EPYC (Zen 5) virtual machine. Builds ran beside it at a far lower priority, and its folder was in memory. Three runs took 5.67, **6.14** and 6.61 s, and this is the middle one: **2.9 times the limit**.
Three more, with the folder on a busy disk, took 6.99, 7.01 and 7.80 s. On a machine that runs nothing else, it takes 6.8 s.

| phase | rounds | half done, s | 90% | all | to the next round | a round, ms: median; slowest 1% | workers' time up to the 90% | why the last was last, by the tail's time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | | | | | 0.10 | | one process reads the scenario and builds the model | |
| building LPs | 1 | 0.20 | 0.20 | 0.21 | 0.21 | | computing 94%, waiting for others 6% | no tail |
| dense rounds | 423 | 4.44 | 4.66 | 5.02 | 5.08 | 11.3; 37.8 | computing 78%, mail 16%, waiting for others 5%, waking 1% | slow events 62%, slow mail 32%, a usual step begun late 6% |
| thin rounds | 525 | 0.21 | 0.22 | 0.27 | 0.37 | 0.06; 6.3 | computing 84%, waiting for others 8%, mail 7% | slow events 79%, begun late 13%, slow mail 8% |
| saving, and finishing LPs | 2 | 0.13 | 0.14 | 0.15 | 0.15 | 73; 113 | saving 90%, waiting for others 9% | slow saving |
| publishing | | | | | 0.25 | | one process merges ledgers and writes tables. With the busy disk it was 0.35 to 0.38 | |

Nothing is sent over a network, and no worker waits for the disk: the host's process writes the checkpoint behind the run.

- **Workers are busy, so each needs less to do.** Events and mail in dense rounds are 4.4 s of the 6.1.
- **The tail is 0.4 to 0.7 s, and is no imbalance.** The last worker never had twice the usual events. A step of its own took over twice as long as the round's median, such as 12.8 ms for 0.7, with the same events.
  That looks like a core that was taken away. Stealing can't help, since the step has begun.
- **0.7 s lies outside the rounds of events:** launch, building, saving and publishing. That is a third of the limit.

## After it

Commit `8798a5b5` on the same machine, with nothing beside it and its folder in memory. With the timeline on, three runs took 6.32, **6.60** and 6.63 s, and this is the middle one.
The machine was slower than at the first table, so **the two tables' seconds can't be compared.** Five minutes later, with no timeline, it took 6.14, 5.81 and 6.11 s in turn with 9.17, 7.28 and 7.54 for 0.2.3.
On [another machine](timings-of-version-35.md#an-earlier-build-against-023) it took 5.3 s. So it takes **2.5 to 3.1 times the limit**, and the aim of twice is missed.

| phase | rounds | half done, s | 90% | all | to the next round | a round, ms: median; slowest 1% | workers' time up to the 90% | why the last was last, by the tail's time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | | | | | 0.09 | | | |
| building LPs | 1 | 0.03 | 0.04 | 0.05 | 0.05 | | computing 68%, waiting for others 18%, waking 14% | begun late |
| dense rounds | 423 | 5.13 | 5.30 | 5.63 | 5.74 | 13.7; 20.6 | computing 75%, mail 19%, waiting for others 6%, waking 1% | slow events 56%, slow mail 30%, a usual step begun late 14% |
| thin rounds | 454 | 0.14 | 0.15 | 0.16 | 0.18 | 0.05; 3.8 | computing 84%, waiting for others 10%, mail 4%, waking 2% | begun late 56%, slow events 25%, slow mail 17% |
| saving, and finishing LPs | 2 | 0.18 | 0.19 | 0.19 | 0.19 | 96; 162 | saving 91%, waiting for others 8% | slow saving |
| publishing | | | | | 0.34 | | | |

Building takes a quarter of its time and the thin rounds half. The slowest dense rounds are 1.5 times the median, where they were 3.3 times. Those were probably the ones in which arenas grew.

## With mail in pages, and cheaper checkpoints

Commit `f85f5ca1` on the same machine, with nothing beside it. With the timeline on, three runs took 6.81, 5.51 and **5.68** s, and this is the middle one: **2.7 times the limit.** The first came just after the tests.

| phase | rounds | half done, s | 90% | all | next round | a round, ms: median; 99th | workers' time up to the 90% | what the last one was at, by the tail's time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch |  |  |  |  | 0.09 |  |  |  |
| building LPs | 1 | 0.03 | 0.03 | 0.03 | 0.03 | 33.66; 33.66 | computing 71%, waking, and finding work 15%, waiting for others 14% | a usual step, begun late 100% |
| thin rounds | 423 | 0.11 | 0.12 | 0.14 | 0.16 | 0.05; 3.28 | computing 86%, waiting for others 9%, mail 3%, waking, and finding work 2% | slow events 69%, a usual step, begun late 27%, slow mail 2%, more events 2% |
| dense rounds | 423 | 4.60 | 4.74 | 4.91 | 4.98 | 12.34; 18.36 | computing 83%, mail 14%, waiting for others 3% | a usual step, begun late 47%, slow events 43%, slow mail 10% |
| saving | 2 | 0.12 | 0.13 | 0.14 | 0.14 | 68.67; 111.65 | saving 85%, waiting for others 14% | slow saving 100% |
| publishing |  |  |  |  | 0.27 |  |  |  |

Mail has fallen from 19% of the dense rounds to 14%, waiting from 6% to 3%, and their tail from 0.33 s to 0.17. In turn with 0.2.3 on [another machine](timings-of-version-35.md), none of that could be told from noise.

## What stands in the way

- **Dense rounds are 88% of the run, and workers are busy for 97% of those up to the 90%.** So only less work for each packet helps. No part is large, and [the next steps](stalls-and-the-end.md) should give 2 to 3% each.
- **Mail is a seventh of a dense round.**
- **The tail is 0.17 s,** and saving and publishing take 0.41 s. With launch and building, that is a third of the limit before any event is counted.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

To see what bounds a run, set `WARPSIM_TIMELINE` to a folder. Each host writes `RANK.csv` there, with a line for each round of GVT: the time of day, GVT, the
whole run's events and bytes so far, the time that its own workers have spent on safe events, and the time for which it has only waited for other hosts. The host whose last column grows slowest is the one that the rest wait for.
`RANK.steps` has a line for each step of its workers, which `scripts/where-time-goes --timeline FOLDER` sums up.
Thin traffic costs about one exchange for each round, so the rounds say how well optimism does there. This counts those from 250 µs on:

```sh
awk -F, 'NR > 1 && $2 >= 250e6' timeline/0.csv | wc -l
```
