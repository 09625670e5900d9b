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

**The answer.** By default the main job is 1.29 times as fast as in 0.2.3, and with `--workers 800` 1.13 times. It takes 6.3 s, and not 5. And the default is slower than half as many hosts.
So all four aims are missed, the first by less than the noise. Twice as many hosts, which is `--workers 800`, are slower than the default.

The new build was a candidate for 0.3.0, with `MOST_SENDERS` at 4. The VMs were held for under six minutes, which is 75 core-hours. They met before each run, and began it within 0.12 s of each other.
Times run from launch to the exit of host 0, and the last host ended within 0.1 s of it. No run was cut short, or had a recovery or a move, and each gave its build's sequential `result.json`, byte for byte.

These are all the runs, in their order. "25" is the new build with default flags and a list of only 25 VMs: the first, and the 24 others that had lost least time so far. "49" is such a list and the first 24 of the rest.

| | wall, s | hosts that worked | rounds | GB sent | workers' seconds: events | messaging | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new | 9.05 | 49 | 608 | 4.5 | 162 | 158 | 2,668 |
| 0.2.3 | 8.21 | 25 | 739 | 4.3 | 180 | 103 | 1,049 |
| new, `--workers 800` | 8.41 | 87 | 613 | 5.2 | 231 | 285 | 4,371 |
| 0.2.3, `--workers 800` | 9.83 | 83 | 715 | 8.7 | 265 | 199 | 5,090 |
| 25 | 5.54 | 25 | 597 | 4.0 | 146 | 98 | 677 |
| new | 6.18 | 49 | 608 | 4.3 | 162 | 157 | 1,600 |
| 0.2.3 | 8.16 | 26 | 921 | 4.5 | 168 | 101 | 1,105 |
| new, `--workers 800` | 12.08 | 80 | 622 | 5.1 | 238 | 271 | 6,208 |
| 0.2.3, `--workers 800` | 8.78 | 80 | 726 | 8.7 | 264 | 195 | 4,182 |
| 25 | 5.59 | 24 | 610 | 4.0 | 145 | 99 | 660 |
| new | 6.31 | 48 | 625 | 4.3 | 159 | 152 | 1,595 |
| 0.2.3 | 7.44 | 24 | 714 | 4.5 | 175 | 99 | 866 |
| new, `--workers 800` | 8.32 | 80 | 612 | 5.0 | 230 | 262 | 3,835 |
| 0.2.3, `--workers 800` | 9.51 | 80 | 730 | 8.7 | 262 | 195 | 4,619 |
| 25 | 5.75 | 24 | 602 | 4.0 | 145 | 98 | 669 |
| new † | 6.19 | 50 | 606 | 4.3 | 160 | 160 | 1,632 |
| 49 | 11.10 | 41 | 585 | 4.5 | 165 | 143 | 2,945 |
| 25 | 6.70 | 24 | 570 | 4.0 | 145 | 97 | 865 |
| 49 | 6.70 | 40 | 648 | 4.2 | 155 | 132 | 1,501 |
| 25 | 6.56 | 24 | 604 | 4.0 | 143 | 96 | 791 |
| 49 | 7.49 | 40 | 603 | 4.3 | 158 | 134 | 1,762 |
| 25 † | 5.95 | 23 | 609 | 3.9 | 142 | 96 | 662 |

The 25 were picked afresh for the last six runs. † It wrote a timeline.

**25 hosts beat more in all six pairs,** with medians of 5.6 against 6.3 s beside the default, and of 6.6 against 7.5 s beside the list of 49. That list was tried to take the 51 spares out of the comparison.
It did not do that cleanly: it held noisy VMs, of which the run set eight or nine aside. And the 25 were picked for being quiet, which the default does only for the worst VMs. So the true gap may be less than a tenth. Nothing suggests that 49 are better.

**Where the time went,** in the two runs with a timeline. Each cell has the seconds, and the median round.

| | 50 hosts of 100 | 23 hosts of 25 |
| --- | --- | --- |
| from launch to the first round | 0.46 | 0.42 |
| to 50 µs, 101 rounds | 1.30; 9.6 ms | 1.37; 12.7 ms |
| to 150 µs, 199 rounds | 1.50; 7.3 ms | 1.81; 7.8 ms |
| to 250 µs, about 200 rounds | 1.45; 6.2 ms | 1.28; 5.9 ms |
| the thin tail, about 110 rounds | 0.62; 4.9 ms | 0.43; 3.0 ms |
| from the last round to the exit | 0.86 | 0.64 |

**What stood in the way.**

- **The exchange.** A round with almost no events takes 4.9 ms among 50 hosts, and 3.0 among 23. Six hundred of those are 2.9 s against 1.8. Twice the cores save about as much in the dense rounds, and no more: both runs spent 4.9 s in rounds.
  Workers are idle for four fifths of their time or more on 40 hosts and up, and for three quarters on 25. So the guess that four senders make a peer a quarter as dear did not pay on these VMs, whose network runs in software on their own cores.
- **The start and the end** take 1.1 to 1.3 s, and the end is longer with more hosts.
- **One VM that begins to lose time.** In each of the new build's three worst runs, of 9.05, 12.08 and 11.10 s, one working VM lost 21, 29 and 34% of its time during the run, and no work was moved off it. Spares are chosen by what a VM has lost before the run. More hosts meet such a VM more often.
- **Spares under `--workers 800`.** Both builds set 13 to 20 VMs aside for stolen time, so 800 workers had 640 to 696 cores. Yet the mean VM lost only about 1% during those runs.
- **Direct links** cut the bytes with 800 workers from 8.7 to 5.1 GB, but raised the time in messaging from about 195 to 270 s. The new build was not run with relays, so what the links gain by themselves is not known.

## The main job, on half as many hosts

**The question.** The forecast again charges in full for each peer, so the default takes about 24 of 100 eight-core VMs, and not 49. Is that quicker, when the run picks those 24 by itself?
And is the main job then 1.3 times as fast as in 0.2.3, by default and with `--workers 800`?

The last trial can't say, since its 25 VMs were picked by hand for being quiet, and its runs on them had no spares to wait for.

**Where.** 100 eight-core VMs, for nine minutes at most. Five settings run five times each, in turn, and their order changes from turn to turn.
