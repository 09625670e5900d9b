# A whole step on 131,072 GPUs

**The question,** written before the run. Does `step-131k` run to its end in 2 GiB a core while its host is killed every five minutes, how long does it take, and do its windows match the sequential engine?
Slices can't say whether memory or the cost of a checkpoint grows over 444 billion packets.

**Where.** On paper, one 32-core machine needs about 5,000 s: 1,400 for the bursts and 3,600 for the rings. 25 eight-core VMs need over 7,000 s, since the rings must be cut: 1.3 million exchanges of 3.5 ms, and the bursts' frames at 70 MB/s.
So it runs on one VM with 32 cores and 64 GiB that does nothing else, which costs about 60 core-hours.

## The run

**It took 4,468 s, or 74.5 minutes, so the hour is missed by a quarter.** That is one run, of the model's version 29 and from before [the last speed work](sprayed-misses.md), on an AMD EPYC VM that lost 0.13% of its time to others.
Every five minutes all its processes were killed, 14 times in all, and the same command was given again. It had `--keep-checkpoints` and 14 times in `--checkpoint-at`. A script removed the other old checkpoints, to spare the disk.

| | |
| --- | --- |
| packets, all delivered | 444,126,461,952, of which 628,655 were trimmed and sent again |
| events | 1,860,793,907,472 |
| digest | `e37cf757806a08b09f06f083ece07a3a` |
| the step | 9.571 s, of which 5.349 is exposed communication |
| the first 6.4 s, with the bursts | 1,359 s |
| the rest, with the rings | 3,109 s |
| the whole VM's memory, sampled each minute | 3.74 GiB at most |

In the last 267 s, events took 77% of the workers' time, waiting 20%, GVT 1.2% and checkpoints 0.5%. A commit came every 20 s or so in the rings, and a kill cost the work since then and about 2 s.

`verify --windows 8` was given eight minutes. Seven windows ended in that time, at 1, 2.025, 4, 5.8, 7, 8 and 9 s, and every LP's state and all figures matched. They have 3.0 billion events, a sixth of a percent of the run.
**The eighth, which ends with the result, was cut short,** since it has 2.4 billion.

Memory rose by 0.2 to 0.3 GiB a minute after each resume, so this run does not show that it levels off.

## What the hour needs

With no waiting at all it would take about 60 minutes. Only 128 leaves are busy at once, so each of 32 workers has four turns in a round, and blocks smaller than a leaf are the next thing to try.
After that comes a NIC that sends in hindsight, since NICs are 45% of the rings' time.

With no kill, six workers on `step-16k` took 333 MiB after one minute, 419 after four, and 406 to 438 from then until the fifteenth, at 6.5 s. So memory levels off in its bursts. Its rings were not watched.

## The run of 0.3.0

**It took 4,778 s, or 79.6 minutes. The aim was 30, and 50 at least, so both are missed by far.** That is one run of `403ada30`, on a 32-core AMD EPYC VM with AVX-512 that lost 1.1% of its time to others. Documents were edited beside it, and nothing was built.
A worker was killed every two minutes, 39 times in all, and the whole run after 15 and 35 minutes. It had `--keep-checkpoints --checkpoint-at 9.565s`, so that its last stretch would be short enough to replay.

| | |
| --- | --- |
| packets, all delivered | 444,126,461,952, of which 625,327 were trimmed and sent again |
| events | 1,297,313,859,320 |
| digest | `6890e237fa5cd08e6df4df239a16f4de` |
| the step | 9.676 s: 4.276 of computing, 4.223 of bubble, and 1.177 of exposed communication |
| to 6.44 s, with the bursts | 2,140 s |
| the rest, with the rings | 2,640 s |
| the processes' memory, sampled every 10 s | 2.81 GiB at most. The medians of each ten minutes were 1.7 to 2.3, and fell in the rings. |

None of its 638 `commit` and `resumed` lines went back. `verify --windows 5` replayed the stretches at 3.2, 5.6, 7.1 and 8.1 s and the last, which ends with the result, and all matched.
They have 14.5 billion events, about 1% of the run, and took 160 core-minutes. The checkpoint at 9.565 s was of no use, since the step ends later than it once did.

**It can't be compared with the 74.5 minutes above,** which were on another machine. On this one, the two builds ran in turn only to 310 ms, while it was noisy: 26.7 and 30.6 s against 35.8 and 37.0 for 0.2.3.
On a third, 0.2.3 had done 77% after 69 minutes. So the gain is probably a tenth to a quarter. The estimate before the run was 50 to 55 minutes, which was wrong: it took the bursts to cost what they had on the first machine.

**Where the time goes.**

- **A burst** is 67 million packets. While several are under way, all cores work, at about 180 million events a second. Nearly all of the first 36 minutes' packets are those, and they cost [only a tenth less](../docs/performance.md#ethernet) than in 0.2.3. A switch's outputs take a quarter of the samples, and mail and the calendar a fifth.
- **Between bursts,** servers reduce tensors among their own GPUs. Stragglers spread those events over [thousands of thin rounds](closing.md#between-a-steps-bursts), at 0.7 million events a second with a tenth of the cores busy. In a sample of 50 s, such stretches and thin bursts were half of the time.
- **The rings** ran at 330 to 600 million events a second. In the last 2,677 s, events took 68% of the workers' time, waiting 27%, GVT 3% and checkpoints 1.5%. A packet's events cost about 140 ns there, and 84 on one worker.
- **A kill** costs the work since the last commit, which came every 7 s or so, and about a second. That makes some 3 minutes in all, by estimate.

With no waiting and no kills it would still take about 50 minutes. So half an hour needs cheaper events. The next ideas are vectors over a switch's outputs for the bursts, and one event for a whole allreduce inside a server whose ports nothing else uses, which would remove the thin rounds.

In an earlier release, `step-16k` took 11.3 minutes on 32 cores while a worker was killed every two minutes, and the whole run once. Six of its 187 stretches were replayed sequentially, the last among them, and matched.
**Here `77fff2ec` took 14.4 minutes,** with seven workers killed and the whole run once, while a replay kept one core busy for seven minutes. The aim was 1.6 times as fast as 0.2.3.
The two machines differ, and 0.2.3 was not run whole on this one. So that may be the machine or a loss: in turn, its first 400 ms are 1.15 times as fast, and its rings were not compared.

### On a VM with busy neighbours

The first attempt was given up after five minutes, at 0.85 s. The VM was losing 15 to 18% of its time, and the step to 310 ms took 27 to 49 s. Ten minutes later, with 1% stolen, it took 12 to 14 s to 250 ms, which has the same bursts.

Workers then hardly spin. Stolen time looks to them like another program on their core, so they sleep between rounds, and a core that sleeps is slow to get back from a busy host.
With a loop of the lowest priority on every core, one run took 20.8 s against 27.9, and only 3% was stolen. But the neighbours may have gone by themselves.

A build that judged by the kernel's time in the run queue, which leaves stolen time out, was ready only once the machine was quiet. There it made no difference: 13.4 s against 14.1 and 12.6. Never counting as crowded and spinning for 50 ms gave 11.4, in one run.
Neither was kept, since the case that they are for could not be timed.
