# A window that opens in the tail, and a bound on storms

**The problem.** A round among 100 eight-core VMs takes 4 to 10 ms however little it holds. From 250 µs on the main job has little left to do, and still took 225 to 273 rounds,
against 478 with no optimism. [The window of that time](window.md#fifth-try-timed-trials) found each width by a trial of its own, under 18 constants. It needed a dozen rounds for
each step, and a trial had to win in events a second too, which thinning traffic never does.

Unless it says otherwise, a figure is from one run on a busy 32-core machine, so trust the counts more than the seconds.

## The rule

- **The width moves in every round,** by a quarter. It grows while GVT keeps up with it and little is undone, and "little" is in proportion to the time that workers wait.
- **Trials decide only whether the window is open.** The setting under which GVT moves faster stays. The other is tried again after 64 times what that is expected to lose, or sooner if traffic has thinned.
- **There is no trial while rounds are full,** so the main job's dense phase never speculates.
- **A host finishes its window before it reports,** and repairs the rollbacks in it.

There are 11 named numbers, four of them in two pairs, and a few halves and thirds. That is fewer than 18, but not the handful that we hoped for. What did shrink is the state. There were three kinds of trial, each with its own
history and corrections, and there are now two records of speed.

## Repair before reporting

A host used to report as soon as its safe events were done. What a straggler made it send again then left with its next report, a whole round later. The main job from 250 µs, on eight hosts:

| window | reports when | rounds | events undone |
| --- | --- | --- | --- |
| 20 µs | its safe events are done | 281 | 6 M |
| 20 µs, six hosts | waiting longer can't raise this round's GVT | 213 | 8 M |
| 20 µs | **its window is done** | **78** | 8 M |
| 8 µs | the same | 123 | 2 M |
| 50 µs | the same | 58 | 35 M |

The second row was the wrong guess. It looks sufficient, since GVT can't pass a host's earliest export. But the tail is many chains of hops at once, and each of them needs its hop in every round.

To stand in for 800 workers, we ran those eight with the rule's counts of events multiplied by 100, and with each round held up until they waited for about four fifths of the time.
The default then took 76 rounds from 250 µs. [`WARPSIM_TIMELINE`](where-time-goes.md#the-rules-in-full) gives that count on a real cluster.

`--delay-messages` holds up each of a host's own rounds that has mail, so it made repairs look expensive: `rpc-chains` took 9.6 s with them and 5.3 s without.
A host's only worker sends nothing to another while it repairs, so those rounds are not held. All others are, as before.

## What failed

| tried | what happened |
| --- | --- |
| No trials: open whenever rounds are thin | The 5 ns dragonfly took 1.17 s against 0.65, and the quiet torus 2.50 against 0.78 (quiet machine). Whether a saved round is worth its snapshots depends on the model, and counts don't say. |
| Widen while workers wait, up to 16 strides of GVT, on any machine | `phold-remote` took over 2.2 s against 0.79. A wide window lets blocks drift apart, the workers wait more, and it widens again. |
| Three strides, on any machine | Not run: the best fixed windows are 2 to 4 strides wide on one host, and 5 to 9 among hosts. So each has its own pair of constants. |
| Start narrow again after each trial of shutting | With no lookahead the width never got back: over 3 s against 0.50. The width is now kept while the window is shut. |
| Time a window that has just been shut | GVT coasts through what was already speculated, so shutting looked nearly as fast, and `rpc-chains` switched about 15 times in a run. With such periods thrown away it switched 7 times. |
| No bound on a round's length | `shared-cluster` widened until it ran out of `--memory`: 7.9 s with 0.9 M events undone, against 5.7 s with none. |

**Dealing groups out to the hosts** cuts every job of `shared-cluster` into four, and no window then helps: it took over 20 s, and about 5 s with one range for each host.
So fewer than eight hosts begin with ranges.

## The debt for large states

A block that saved a state of over 8 KiB used to stop speculating until it had run enough safe events. The main job's routers are that large, and a tail has no safe events to pay with.
One such block holds GVT back for all, so the debt could only ever shut the whole window, which the trials now do by the clock. An incast into routers with 16 MiB buffers takes
1.3 to 1.4 s on four workers, against 0.9 to 1.2 s with `--optimism none`.

A bound went with the debt. The test of large states used to allow 10 items to be saved for each event, of a queue of 10,000 or more, and the trials save 89. It now bounds the time instead, at a quarter
more than with no speculation. Checked independently, that is the weaker test.
So the debt is back, but only for states of over 64 KiB, and both tests now stand. The main job's tail still speculates.

## Storms

`--optimism unbounded` has no window to narrow. A worker ran 4,096 events between two reads of its mail, and between hosts it went on until its memory was full.
Now, while more than a sixteenth of the run's events have been undone, a worker speculates on only 128 in a round of GVT. The first 65,536 undone events of each worker don't count, so small runs and tests are as reckless as ever.

| `unbounded` | seconds | events run | undone | |
| --- | --- | --- | --- | --- |
| `on-chip-mesh` with 1 ns links and 300 messages, four workers, at `47b31c8` | 1.4 | 16.3 M | 1.7 M | |
| … at `8592cfd` | 8.6 | 28.9 M | 14.3 M | |
| … now | 1.6 | 15.9 M | 1.3 M | |
| `corvane-19k`, 16 workers on 8 hosts | 8.8 | 164 M | 11.5 M | the default takes 3.9 s |
| … on 16 hosts, with `--memory 16MiB` | 9.9 | 164 M | 11.5 M | the default takes 6.0 s; a worker peaks at 25 MiB, and at 11 with `none` |

We first rationed every round by what the last had committed. With a ration as large as that, `corvane-19k` still used 3.7 times the default's processor time, and `unbounded` no longer meant what it says.

## The figures

The default on [the workloads of the last entry](window.md#the-table-at-8592cfd), in seconds with rounds in brackets: medians of three runs in turn on a quiet 32-core machine.
The builds differ in more than the window. Safe events have since been put in lanes, links have more lookahead, and speculative events no longer run in streaks.

| | `8592cfd` | now | ratio |
| --- | --- | --- | --- |
| `phold-remote` to 200 µs | 0.67 (3,908) | 1.04 (4,538) | **1.55** |
| the same, 8 workers | 1.25 (5,305) | 2.11 (6,314) | **1.69** |
| the same to 100 µs, no lookahead | 0.43 (1,926) | 0.67 (2,352) | **1.56** |
| `phold-local` to 200 µs, 1 ns of lookahead | 0.64 (2,277) | 1.13 (1,457) | **1.77** |
| `phold-local` to 400 µs | 0.55 (4,000) | 0.68 (3,985) | **1.24** |
| the same to 50 µs, messages delayed | 0.34 (159) | 0.38 (123) | **1.12** |
| the same to 50 µs, 4 hosts | 0.42 (150) | 0.53 (453) | **1.26** |
| 5 ns dragonfly | 0.55 (16,941) | 0.50 (26,030) | 0.91 |
| the same, 8 workers | 0.53 (44,927) | 0.42 (30,122) | 0.79 |
| quiet torus | 0.74 (33,610) | 0.64 (26,446) | 0.86 |
| the same, 8 workers | 0.88 (45,080) | 0.70 (32,696) | 0.80 |
| busy torus | 0.55 (13,986) | 0.47 (10,064) | 0.85 |
| hot spots | 0.68 (8,832) | 0.55 (8,563) | 0.81 |
| busy dragonfly | 0.61 (816) | 0.59 (849) | 0.97 |
| `corvane-1k` | 0.31 (4,438) | 0.26 (4,556) | 0.84 |
| the same, messages delayed | 1.46 (1,312) | 1.52 (1,493) | 1.04 |
| the same, 4 hosts | 0.68 (531) | 0.64 (473) | 0.94 |
| thin tail, messages delayed | 0.65 (603) | 0.54 (372) | 0.83 |
| thin tail, 4 hosts | 0.66 (625) | 0.65 (771) | 0.98 |

**The aim was that no row be a tenth slower, and all seven of PHOLD miss it.** Most of that is not the window's doing. With the old rule on the new engine, the first four rows took 1.11, over 2.5, 0.71 and 1.05 s,
and with an earlier form of the new rule 1.07, over 2.5, 0.79 and 1.26 s (both built without link-time optimisation). The fifth hardly speculates. On one worker with a fixed window, a speculative event of PHOLD costs
about a quarter more than it did. The row with four hosts is the rule's own loss: the window stays shut for most of that run, where the old rule kept it open.

The scenarios of `scenarios/optimism`, with the flags at their tops. These are medians of three runs:

| | default | the best fixed window of those tried | `47b31c8` | `8592cfd` |
| --- | --- | --- | --- | --- |
| `rpc-chains`, busy machine | 2.06 (857) | 1.85 (550) at 200 µs | 3.80 | 8.34 |
| `shared-cluster`, busy machine | 5.72 (529) | 4.92 (112) at 200 µs | | |
| the same, when it was busier | 5.99 (463) | 7.41 (82) at 300 µs | 15.35 | |
| `on-chip-mesh` with a tenth of its messages, quiet machine | 1.14 (55,540) | 1.00 (40,632) at 5 ns; 1.41 with `none` | not run | 0.87 |

Each default is within 25% of the best fixed window. `on-chip-mesh` speculates on most of its events, and is slower than it was. None of this has been timed on a real cluster.
