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
