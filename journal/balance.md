# Moving work

Every round waits for its slowest worker. A worker can be slow because its machine is slow, because its LPs are busy, or because other programs share its core.
The first two are cured in the same way, by starting a new epoch with the work divided afresh. Recovery from a failure does that already, so the only question is when it pays.

## A slow machine

One VM of 100, shared with 24 busy programs, made the main job five times as slow.

**What to measure.** These were weighed on paper, and only the last was built.

| sign | why not |
| --- | --- |
| who reports last in a round | So does a host with the hot LPs. On the grid, the slow host's whole row is late too. |
| the scheduler's count of time spent waiting for a core | It misses stop signals and a stalled VM, and a hot host waits for its own threads. |
| time awake, against time on a processor | Chosen. A thread checks 100 times a second whether each worker is awake, and counts its own oversleeping against them all. It knows nothing of rounds. |

**What to do.** A smaller share would not help: a host that is stopped for 75 ms in each 100 holds up every round that it is in, with any
share. So it is left out, and stays a member without workers only where commits need its disk.

`corvane-19k` on four hosts of two cores, on a machine whose load average was 40 from other work, so that the wall times say little. One run each.

| one host | noticed after | new epoch after a further | from | wall |
| --- | --- | --- | --- | --- |
| as fast as the rest | never | | | 14.2 s |
| stopped for 75 ms in each 100 | 0.9 s | 0.02 s | zero | 11.3 s |
| the leader, with six busy programs on its two cores | 0.85 s | 0.02 s | zero | 11.9 s |
| given a quota of a quarter, 3 s in | 0.9 s | 0.7 s | a fresh checkpoint | 14.1 s |

**What was wrong.** At first a host spoke up only when its starvation was costly. On one overloaded machine all hosts were just under that line, the one that crossed it
seemed alone, and was evicted: two cluster tests failed. Now a host also reports starvation that costs little, and no host is evicted while many are starving.

### On 100 eight-core VMs

We feared that ordinary noise would get hosts evicted, and only cause work to be redone. The main job at `44b6446`, with the sequential result every time:

| | wall, s | evicted |
| --- | --- | --- |
| nothing added (the third run with tracing) | 17.1, 15.1, 14.1, 13.9 | host 82 in each, after 11.9, 2.4, 2.1 and 4.5 s |
| a build that never moves work, one run among those | 15.0 | |
| 24 busy loops on host 0, or on host 37 | 14.9, 15.7 | that host and 82 together, after 3.1 and 5.6 s |
| host 0, or host 37, stopped for 75 ms in each 100 | 17.4, 15.9 | that host after 1.3 s; in the second, 82 later |

It picked the same host each time, and the right one: in the run without moves, 82 had 44 s of processor time stolen in 15 s, and the next worst had 20 s.
For so short a job, leaving it out gains about what the move loses, so the thresholds stayed. A higher bar was built, but not timed.
Busy loops take longer to notice than stop signals, probably because the kernel favours workers that have just slept.

Only one host, the leader, prints the `moving` line. The other hosts print `started` and `resumed` with no reason.

## A fixed partition, against moving by measured load

Moving won. The fixed partition is still how every run starts, so there is no losing code; `9e302a7` is the last commit that has only that.

LPs count what they send in any case, for their keys. Each worker reads those counts five times a second, so events pay nothing. The leader
keeps a better partition ready, tries each *new* measurement on it, and moves when the time that it would have saved exceeds the price of moving.

One quiet 32-core machine, one run each, with the same digest both ways. The first three are on the main job's dragonfly, with uniform traffic
of 16 KiB messages at a load of 0.4.

| traffic | fixed | moving | moves |
| --- | --- | --- | --- |
| among the first tenth of the endpoints, 80 messages each | 28.2 s | 7.4 s | 1, at 0.7 s |
| 3 messages from all, and then 80 among a tenth in the middle | 29.5 s | 11.1 s | 1 |
| four different tenths in turn, 20 messages each | 10.6 s | **12.6 s** | 3 |
| among the first tenth of a fat tree of radix 48 | 8.4 s | 2.7 s | 1 |
| `fat-tree-collectives` at radix 64 | 10.7 s | **12.0 s** | 2 |
| `hyperx-hot-spots` at 15 × 15 × 15 | 5.9 s | 5.9 s | 0 |
| the main job | | 19.4 s | 0 |

So it wins threefold or more on a lasting imbalance, and loses up to a fifth on one that shifts every few seconds.

**Wrong guesses.**

- Loads were smoothed as rates. But the run is fastest when it is balanced, so an old, balanced phase outweighed the new one, and a hot spot that had moved
  was followed 2 s late. They are now smoothed as shares, and the worse old measurements predict new ones, the faster they are forgotten.
- The price was the same for every move. The collectives on a fat tree then moved four times in their last 6 s, and took 15.5 s in place of 14.3. It now doubles with each.
- A checkpoint was guessed to cost what the start did. The main job starts in 0.1 s and takes 1.6 s for one, so the guess is now by the model's weight.
- Going back to zero was priced as if the new partition suited all the work before it. In the third row above that threw 3.6 s away. Going back over
  a change of load now counts threefold; the table is from before that.
- A move was judged by balance alone. The independent check found a dragonfly with 20 µs between groups and its traffic in two of them: the move cut inside the groups,
  where links take 50 ns, and the run became four times as slow in 356,000 rounds. The rounds that a move would add now count against it, at 20 µs each.

It can't help where one router is the hot spot, or where rounds and not events take the time.

## Busy programs on one machine

Moving LPs off a crowded worker is no use, because the kernel moves workers between cores, and because a worker with no LPs still holds up each round. So in `e198561` the
run went on with fewer workers, unless `--workers` was given. On eight cores, the first 100 µs of `corvane-19k` took 2.7 s alone, 4.1 s beside
one busy program, and 3.0 s beside it with seven workers. With two programs it was 4.2 s against 3.7, so past three tenths of the cores it is better to share.

| 32 cores, one run each | alone | busy programs | all workers | fewer |
| --- | --- | --- | --- | --- |
| the main job | 19.4 s | 4 | 23.9 s | 22.9 s, with 28 |
| `corvane-19k` | | 4 | 2.2 s | 2.0 s, with 28 |
| `corvane-19k` | | 1 | 1.8 s | 1.8 s, with 31 |

Sharing costs the main job less than the half that the rule assumed, so the gain is within the noise. It did not pay for 200 lines, nor for breaking the
rule of one worker a core, and was removed. Four busy programs cost the main job about a quarter.

Counting the workers' waits as the others' unmet demand was a mistake: four programs were taken for five or six.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### How many hosts work

`--workers N` is the number on all hosts together, and each host runs one at
least; by default there is one for each core, and none for a [tiny run](../docs/performance.md#tiny-runs). Where a host has more workers than cores, they take turns of 0.2 s: the work is divided for the cores, and
the workers that wait for a turn sleep. So more workers than cores gain nothing, and [cost little](seats.md). `run.json` has `workers_at_once`.

More machines are not always faster, and [one rule](../docs/performance.md#will-a-cluster-help) says whether they will be. Without `--workers`, a run measures the round trip between its hosts,
gives work to as many as should pay on that network, and says so. It then [corrects that number](#moves) by the rounds that it measures. The other hosts are *spares*: one takes over whenever a host is lost or evicted.
They keep copies of checkpoints only where the hosts that work span too few machines or racks. `run.json` lists them in `spare_hosts`. With `--workers` the run only says when fewer hosts would be quicker, and why.
But a scenario of 128 parts or more, such as groups of a dragonfly, is never given to more hosts than it has parts.

**VMs that lose time to their neighbours** hold up every round. Each host reports the *steal time* that its kernel has counted since it booted, and those with the most are the spares. A host
that has lost a tenth of its time or more, and four times what the median host has, is a spare even with `--workers`. That applies to a fifth of the hosts at most, never to the leader, and the run says so. The other hosts then start its workers.

### Moves

Work is also moved when nothing has failed. A `{"type":"moving","reason":…}` line says why, and `started` and `resumed` follow as after a failure.
The new epoch begins at a checkpoint taken for the purpose, or goes back to the last one if that is quicker. Each epoch that ends without a checkpoint
makes the next wait longer for one, so moves can't keep a run from its end. `run.json` counts these epochs in `moves`, and not in `recoveries`; so too those that admit a host.

**A slow host** (`"reason":"slow"`, with `hosts` and `why`) is *evicted* if:

- its workers run less than half of the time that they want to, until that has cost the run 0.6 s. A CPU quota, busy neighbours, a stalling VM and stop signals all
  show there, and hot LPs or a slower processor do not;
- all copies of checkpoints to it, or all from it, take over three times as long as others of their size, at three checkpoints in a row or once by 1.5 s. That is a slow disk or network;
- it takes over 3 s to list its disk, and commits can do without it;
- it falls silent twice within 30 s, without restarting; or
- it leads, and most hosts keep losing touch with it.

An evicted host gets no LPs, and if it led, it hands the lead over. It keeps copies only if commits can't do without it, and otherwise prints nothing until the run
ends. It ends like any other host, and `run.json` lists it in `relieved_hosts`. It is tried again (`"reason":"retry"`) after 30 s, and each further eviction doubles that,
up to 16 minutes. Of hosts that answer, no more than a quarter are out at once (one, among fewer than eight), and none is evicted for starving while more than a quarter starve or are [crowded](../docs/recovery.md#busy-hosts).

**Uneven load** (`"reason":"uneven"`). Hosts count their LPs' events and time them. The LPs are divided afresh, in proportion to the hosts' speeds, once the time that
this would have saved exceeds what a move costs. Each move doubles the price of the next, three times at most. A host gets one range of LPs if the load stays where it is. If it
wanders, as between the stages of a pipeline, every host gets a part of each phase that has been seen, and LPs that exchange many events stay together.
A group that is too hot for one host is cut only if that gains more than the shorter lookahead costs. A router stays with its endpoints. The workers of one host share its load with no new epoch.
In an Ethernet tree with private queues and hashed routing, the traffic may be known to stay within small sets of leaves, such as rails. Those sets are dealt to the hosts at the start, and moves try to keep them whole.

**Another number of hosts** (`"reason":"resize"`, with `working` and `why`). Without `--workers`, the work goes to fewer hosts when rounds are mostly waiting, and to more when they are mostly events, by the same
rule of price. A spare leaves its cores to a host that works on the same machine.

### What `run.json` counts

`wall_s` runs from the launch, or from the start of the first host that the last ones have heard of, through any
recoveries. The counts and times cover every epoch on the hosts that worked in the last, since those started, short of the moments before each epoch's end.
What a lost or evicted host did is missing, though `events_processed` is never less than what moves have kept. `cpu_s` also has what the last leader or its launcher has heard of idle and lost hosts, short of the workers that were lost with them. The memory is the most of any epoch, to within its last two seconds.
