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

**The answer.** It gives one result. After the loss of a rack, the next commit comes in 5 to 8 s. But with a host lost every 4 s, this run all but stands still until the losses end.

The build was `403ada30`, with one constant changed in the program's file: guests listened from port 1100 up, since these VMs are to use no port above 16383, and no flag chooses a guest's.
The VMs were held for 14 minutes with their start, two more than planned, which is 118 core-hours. That includes a rehearsal of two minutes on nine one-core VMs.
The hosts met before each run, and none reached its limit of 420 s. These are all the runs, in their order. Times run from launch to the exit of the last host.

| | wall, s | hosts that worked, at first | rounds | recoveries | moves | GB sent |
| --- | --- | --- | --- | --- | --- | --- |
| no fault, `--workers 500` | 73.1 | 224 | 712 | 0 | 2 | 74 |
| the faults, as power cuts | 179.9 | 217 | 959 | 13 | 9 | 240 |
| no fault, `--workers 500` | 71.3 | 216 | 650 | 0 | 1 | 62 |
| no fault, default flags | 60.7 | 178 | 657 | 0 | 1 | 64 |
| the faults, with the VMs destroyed | 190.0 | 213 | 818 | 9 | 5 | 130 |

The runs with faults had `--workers 500`. With that flag, 26 to 37 VMs began as spares, for the time that they lost to others. After a power cut a VM refuses connections, and its host was not started again. A destroyed VM is silent.
Either way 37 of the 250 hosts were lost for good.

**What was checked.** All five runs published the same `result.json` and `summary.txt`, byte for byte. Every host that was left, the six guests too, printed the same digest and exited with status 0.
Of 22,043 `commit` lines, none came after a later commit on any host, and nor did a `resumed` line. Those of one virtual time all agreed, also at the seven times at which several runs had committed. The rack that was cut off announced nothing, and no committed work was computed again.
So the runs without faults are the oracle: `corvane-wide` was not run sequentially. The logs of the destroyed VMs went with them.

**How long commits stopped.** A fault's time is when its VMs' beacons ceased, of which another VM heard ten a second. Each cell has the power cuts' figure, and then that of the run with destroyed VMs, in seconds.

| fault | at | until work resumed | until the next commit | between the commits around it |
| --- | --- | --- | --- | --- |
| the leader's rack of 25 is lost | 13; 12 | 3.0; 5.2 | 5.0; 8.0 | 9.1; 12.0 |
| another rack is cut off for 10.5 s | 26; 25 | 4.2; 3.9 | 6.2; 7.0 | 7.1; 12.4 |
| it comes back, and gets work again | 37; 36 | 10.1; 7.0, while the others go on | | 3.0; 3.6 |
| six guests join | 48; 41 | work does not stop | | as usual |
| twelve hosts are lost, 4 s apart | 61 to 105; 61 to 106 | 1.5 to 3.5; 3.5 or more | one commit in all that time; none | 28.9 and 20.7; 61.8 |
| the last of those | 105; 106 | 2.6; 13.4 | 4.9; 15.7 | |

Without faults, commits were up to 20 s apart, by choice. The guests followed the run 4 s after their start. They were spares at first, since enough hosts had work, and got theirs when hosts were next lost.

**Why a loss every 4 s stops this run.** Every loss sends all hosts back to the last checkpoint. Even when the loss is seen at once, work resumes only after 1.5 to 3.5 s, and the epoch's first commit takes 2 s more.
So nearly every epoch ended before it. In those 44 s the run with power cuts gained 0.5 billion events, which is about a second's work. Eight hosts on one machine [keep half of their speed](cheap-losses.md) with a loss every 5 s, and so they say little of 250.

**A silent loss is found ever later.** Each epoch that ends with no commit makes the run more patient, in case its alarms are false, and it can't tell that they were not. A destroyed host was given up after 2.0 to 4.5 s at first, and the last after 12 s.
Three dead hosts were reported as `slow`, since their disks did not answer or the like, and so were counted as moves. This was not changed: it costs time only while losses come quicker than commits, and without that rule [busy hosts](../docs/recovery.md#busy-hosts) might never commit.
What would help is that survivors keep their state, so that a loss costs only its own share. That is not built.

**Where the time goes without faults.**

- **More hosts were slower.** The default's 178 beat 216 and 224, though that is one run against two. With 500 workers, events took 11% of the workers' time and messaging 16 or 17%, and they were idle for 70 or 71%.
- **The thin tail,** which has a thousandth of the events, took 9 or 10 s with 500 workers, and 5 by default. All hosts are linked directly, since that is chosen by the events of the mean round. Relays were not tried.
- **The end** took 9 or 10 s, from the last round to the exit. In the two leaders' logs that were kept, of the runs with faults, 1.3 s went to hearing the hosts' parts, and 3.2 and 5.3 s to making the result on one two-core VM. About 3.4 s more passed before `done`, and their cause was not looked for.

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

**The answer.** 24 hosts are as quick as 49, and no quicker: the guess of a tenth was wrong. The change stays, since it frees half of the machines.
By default the main job is 1.27 times as fast as in 0.2.3, and with `--workers 800` 1.14 times. So both aims of 1.3 are missed again, and so is that of 5 s.

"New" is `097cc7d9`, and "before" is `403ada30`, whose program differs from it only in that forecast.

| | hosts that worked | median, s | best and worst | times as fast as 0.2.3 |
| --- | --- | --- | --- | --- |
| new | 23 or 24 | 6.37 | 6.28, 6.66 | 1.27 |
| before | 48 to 51 | 6.46 | 6.21, 7.04 | 1.25 |
| 0.2.3 | 24 to 26 | 8.09 | 7.99, 9.74 | |
| new, `--workers 800` | 82 to 88 | 7.84 | 7.66, 9.90 | 1.14 |
| 0.2.3, `--workers 800` | 81 to 88 | 8.92 | 8.51, 12.53 | |

The VMs were held for six minutes with their start, which is 79 core-hours. They met before each run, and began it within 0.02 s by their own clocks. Times run from launch to the exit of host 0, and the last host ended within 0.03 s of it.
Each run gave its release's sequential `result.json`, byte for byte, and every host exited with status 0. None had a recovery. The run of 12.53 s evicted one host. These are all the runs, in their order.

| | wall, s | hosts that worked | rounds | GB sent | workers' seconds: events | messaging | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new | 6.66 | 23 | 613 | 3.9 | 150 | 99 | 700 |
| 0.2.3 | 8.75 | 24 | 812 | 4.5 | 192 | 109 | 1,054 |
| before | 7.04 | 49 | 617 | 4.3 | 165 | 156 | 1,845 |
| new, `--workers 800` | 7.66 | 88 | 602 | 5.1 | 229 | 278 | 3,906 |
| 0.2.3, `--workers 800` | 8.61 | 88 | 738 | 9.0 | 262 | 203 | 4,453 |
| 0.2.3 | 7.99 | 25 | 742 | 4.4 | 184 | 106 | 982 |
| before | 6.21 | 51 | 596 | 4.4 | 165 | 159 | 1,642 |
| new | 6.28 | 24 | 593 | 4.0 | 154 | 104 | 689 |
| 0.2.3, `--workers 800` | 8.51 | 86 | 726 | 8.9 | 268 | 204 | 4,312 |
| new, `--workers 800` | 9.90 | 86 | 677 | 5.2 | 236 | 298 | 5,147 |
| before | 6.46 | 48 | 602 | 4.3 | 167 | 157 | 1,598 |
| new | 6.37 | 24 | 614 | 4.0 | 152 | 102 | 721 |
| 0.2.3 | 9.74 | 24 | 746 | 4.6 | 210 | 116 | 1,213 |
| new, `--workers 800` | 9.29 | 85 | 622 | 5.2 | 238 | 279 | 4,716 |
| 0.2.3, `--workers 800` | 12.53 | 83 | 956 | 9.4 | 268 | 210 | 6,712 |
| new | 6.54 | 23 | 607 | 3.9 | 152 | 102 | 700 |
| before | 6.48 | 49 | 650 | 4.3 | 165 | 158 | 1,645 |
| 0.2.3 | 8.09 | 25 | 775 | 4.5 | 183 | 105 | 1,003 |
| 0.2.3, `--workers 800` | 9.19 | 81 | 724 | 8.9 | 276 | 199 | 4,462 |
| new, `--workers 800` | 7.80 | 82 | 627 | 5.0 | 237 | 269 | 3,570 |
| 0.2.3 | 8.04 | 26 | 756 | 4.5 | 188 | 108 | 1,051 |
| new | 6.32 | 24 | 620 | 4.0 | 152 | 102 | 720 |
| before | 6.34 | 51 | 601 | 4.4 | 166 | 160 | 1,688 |
| new, `--workers 800` | 7.84 | 82 | 609 | 5.1 | 235 | 265 | 3,629 |
| 0.2.3, `--workers 800` | 8.92 | 83 | 720 | 9.0 | 272 | 201 | 4,433 |

**What fewer hosts gain by themselves** is processor time. Workers spend 102 s in messaging against 158, and are idle for 700 s against 1,645. They may also meet a noisy VM less often: in the first 5 s of a run, the worst of 24 lost 2% of its time at most,
and the worst of 49 lost 13% in the run of 7.04 s. Five runs each can't show that.

**What was not tried** is the new forecast on a larger scenario. `warpsim check` says that `corvane-wide` can use about 1,000 machines in `097cc7d9`, 160 in `403ada30` and 256 in 0.2.3.
The forecast takes hosts to be linked directly up to 374 of them, and its best among those is now about 80. Beyond that it takes them to relay, which it holds to be far cheaper. No run supports the 1,000, and [on 250 two-core VMs](#machines-that-come-and-go) fewer hosts were quicker.
So the forecast now counts on one sender in choosing its grid too, which makes it that of 0.2.3 again. The main job's 24 hosts are linked directly in both.
That forecast is nearly flat from 256 hosts to 1,000 at this size, and by hand it tips to the latter at 36 million events in a round. No trial has gone that far.
