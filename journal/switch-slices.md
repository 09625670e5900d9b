# Switches in slices, and a first partition by islands

**The problem.** A spine was one LP, so a packet between two leaves of one host left that host whenever its spine lay elsewhere. Sprayed traffic then has no quiet cut below a pod.
`step-real2` (128 GPUs, four pods, 233 M events) took 13,338 and 14,300 exchanges on eight hosts, but only because a host kept a whole pod for most of the run, and one pod is busy at a time.
Of the 14,300, 13,994 were one lookahead long: 10.46 ms of pipeline bursts, and about 2 ms of rings. The other 200 ms took 300.

## Where a port goes

With private queues and a hashed route, a port depends on nothing else in its switch, and anybody can work the route out. So the sender routes the frame at the next switch, and sends it to the LP that has that output.

| option | |
| --- | --- |
| A copy of each spine on every host, each with some of the ports. | One machine would see no change. But sweeps are events, so the digest and the checkpoints would depend on the partition. Not built. |
| The ports that lead to a leaf join that leaf's own LP. | No new LPs. But the keys of its frames need up to 8,192 ports where the lane has 1,024, and leaves would then send straight to leaves, which leaves nothing for [skewed fronts](skewed-fronts.md). Not built. |
| **They are LPs of their own, in that switch's segment.** | Chosen, for every tier. A slice has as many outputs as fit in the lane's ten bits beside the input: 16 with switches of 64 ports, and 8 with 128. The layout has the same seams as before. |

- A port still names its true far end, and only the event is redirected. So faults, drop sites and a port's random numbers needed no change. **Wrong guess:** the first design took names to be most of the work. They took three functions of `Placement`.
- The sender reads dead ports from the verdicts that detours already foresee. So does the spine, or in the picosecond of a verdict the two could disagree.
- LPs are renumbered, but random streams go by an LP's place among those that are no slices, and the low bits of a slice's port are the input, so frames tie as before.
  `step-real2`'s result differs only in its digest and its counts of LPs and events. Five small trees give the same figures and tables as with whole switches, under trimming, losses, cut-through and detours.
  A frame that ties with another LP's manifest or scale-up message may still change places with it.

## What it costs on one machine

One build, with slicing on and off.

| | events, whole and sliced | instructions of a sequential run's first 60 to 100 µs | processor seconds of one worker: three runs each, in turn |
| --- | --- | --- | --- |
| `margay-256` | 17.2 M, 17.2 M | 5,268 M, 5,270 M | 0.95 to 1.16; 0.98 to 1.34 |
| `perm-uet` | 13.6 M, 13.8 M | | 1.27 to 1.56; 1.24 to 1.58 |
| spraying over three tiers | 9.6 M, 9.7 M | 4,672 M, 4,769 M | 0.71 to 0.86; 0.75 to 0.94 |
| one pod's rings, to 1 ms | 46.8 M, 46.8 M | 6,806 M, 6,807 M | 1.72 to 1.90; 2.26 to 2.53 |
| `step-16k`, to 200 ms | 78.8 M, 80.9 M | | 6.97 to 7.45; 5.94 to 8.08 |

The machine's load was 170, so the seconds say little. The rings' loss did not come again (3.41 and 2.95 s to 2 ms), and their two profiles have the same shares. **Whole and sliced switches were not timed against each other on 32 quiet cores.**

A leaf's segment now has a hop more, which might hurt where workers outnumber leaves. Giving slices segments of their own was tried once on 32 cores: `step-16k` to 400 ms took 3.99 s against 3.97 to 5.48, `step-256` to 1.5 s took 1.96 against 2.13 to 2.76, and
`margay-256` 0.24 against 0.25 to 0.31. That is a tenth at best, and hosts would need a second layout to keep them from cutting there. It was left out.

## The first partition

**Wrong guess:** that measured traffic would now find the rails in time. A pod's rings begin late, one pod after another, and the bursts before them tell nothing of rails. The run made five moves and took 27,703 exchanges, in 30 s.

So the model samples each traffic entry's flows, as it does for `check`, and the leader deals the connected parts of that graph to the hosts in turn. There are none if a flow climbs past the spines, or if the parts are too few.
Later moves count the same flows as ties.

Under a load of 110, where an exchange took 5 ms, the balancer left the rails for whole pods in the second burst. That suits bursts, but the rings have most of the events. A run with islands now tries only partitions that may cut pods.

Eight hosts of one worker each, on a quiet 32-core machine but for the last row:

| | exchanges | wall time | |
| --- | --- | --- | --- |
| `step-real2`, with slices and islands | 15,707 | 12.9 s | one run |
| … and skewed fronts | 9,874 to 9,934 | 11.1 to 13.0 s | six runs, with no move. The hosts' waits were within 0.7 s of each other. One host of eight workers takes 4.7 to 5.7 s. |
| a narrower step with two planes, no rails, and a server on each leaf | 9,183 and 9,212 | 9.9 s | One move. Its rings join all leaves of a pod, so it has only four islands. One host of eight workers takes 2.6 s. |
| one pod's rings of `step-16k`, to 2 ms | 40, for 2,857 lookaheads | | |

So the work is spread, but a step this small is still quicker on one host.

## Not built

- **Blocks smaller than a leaf.** Only about 42 leaves of `step-16k` are busy at once. A leaf's down ports could be slices beside their endpoints, with seams of 500 ns where there are now 700. That costs up to 1.4 times the rounds for at most 1.5 in balance,
  and since slicing may depend only on the scenario, every run would pay for the added sweeps. The other way is to share a quantum's endpoints among workers, with a barrier in each quantum.
- **Planes are no islands,** since they share their endpoints.
- A lost host's ranges are dealt to the others with no regard to islands, unless a spare takes them whole.
