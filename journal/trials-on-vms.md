# Trials on VMs

The questions were written before the runs. Hosts on one machine share its cores, and their round trip is 20 µs, where that between VMs is over 1 ms. So one machine can't answer any of them.
Each trial starts its hosts by hand, and was first rehearsed on a few network namespaces.

## The main job on 800 cores

**The question.** Is the main job quicker than in 0.1.0 with `--workers 800`, and do [parcels](parcels.md) halve the time in messaging? Does it publish the sequential result when one machine is killed, and when a rack of ten is paused?
The only runs of 100 hosts since 0.1.0 took turns on two cores, and all three had a recovery that was not explained.

**Where.** 100 eight-core VMs, the fewest of that size that give each worker a core, for nine minutes at most. Each build runs three times, in turn, and the new one also with default flags.

**The answer.** Both aims are missed. The time limits had been set for the 7 s of earlier trials, and both builds took over three times that, so five of the eight runs with 800 workers were cut short.

| | wall, s | workers' seconds: events | messaging | idle |
| --- | --- | --- | --- | --- |
| 0.1.0 | 28.0; two were cut at 29.5, at 252 and 501 µs of 529 | 375 | 335 | 20,311 |
| `61ab97f5` | 24.3; two were cut at 25.5, at 397 and 228 µs of 519 | 267 | 225 | 17,479 |
| … with default flags, on 26 hosts | 10.2 | 166 | 96 | 1,702 |
| … with a rack paused for 3 s | 38.3 | 261 | 236 | 26,844 |

All four that ended gave their sequential result. After a machine was killed, work resumed in 0.4 s, but that run was cut short too, at 421 µs. Workers wait for nine tenths of the time: a round takes 33 ms, and these VMs lost 7% of their time to others.
So the exchange bounds it, and not the coding of events. The next idea is to end the thin tail on fewer hosts.

## Slices of the step on 131,072 GPUs

**The question.** Do 25 machines run the step's rings, or its bursts, faster than one of 32 cores? [On paper they don't](whole-step.md), and that decided where the whole step runs.
Does a run with default flags choose a number of hosts that is no slower than all of them?

**Where.** 25 eight-core VMs, as in that estimate, for seven minutes at most. Each slice takes about 15 s on one machine, whose digest it must give.

**The answer** is no, in one run each. The default was better than all hosts in both slices.

| | one 32-core machine | default flags | `--workers 200` |
| --- | --- | --- | --- |
| the rings, to 14 ms | 14.2 s | 38.2 s on one host, with that machine's digest | 80% of the events in 58.5 s |
| the bursts, to 320 ms | 15 to 20 s, estimated | 86% in 58.5 s, on 14 hosts | 51% in 58.5 s |

The digests of the three that were cut short were not compared. Two hosts were set aside for stolen time, so 200 workers shared 184 cores. That may be why two more were evicted in the bursts.

## Machines that come and go

**The question.** Does `corvane-wide` give one result, and how long do its commits stop, when it loses its leader's rack, has another cut off for 10 s, loses a host every 4 s, and gains six machines?
[One authority](run-ids.md), [joining, and the watch by neighbours](churn.md) have run at this size only in the seeded simulation and on loopback, where most hosts were idle and no copy of a checkpoint held up a heartbeat.

**Where.** 250 two-core VMs in ten racks, and six more that join, for twelve minutes at most.

**This trial was not run.**

## The main job, once all cores send

**The question.** Is the main job 1.3 times as fast as in 0.2.3 on 100 eight-core VMs, by default and with `--workers 800`, and does it take 5 s by default? Is the default no slower than half or twice as many hosts?

Workers now [write](own-sockets.md) and [read](listening.md) their own sockets, so the forecast charges a quarter as much for each peer. The default should then take about 50 of the VMs, those that lose least time, where it took 25.
With `--workers 800`, all should be linked directly, where they relayed over a grid. That four of eight cores gain in full is a guess: a message costs these VMs 150 µs, of which some is their host's, and one machine can't show how much.

**Where.** 100 eight-core VMs, for ten minutes at most, with both builds in turn.

**The rehearsal.** Six hosts had a core each of a busy machine, and addresses that were 2 ms apart and sent 70 MB/s each. The main job took 49.4 s against 51.9 for 0.2.3, in one run each, and gave the sequential digest.
So few cores are bound by their events, and that says nothing of a hundred VMs. In shorter runs on three such hosts, both builds sometimes took a host for slow while it copied its last checkpoint.
