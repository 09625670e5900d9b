# How far to run ahead

[A sixth rule](window-rule.md) has replaced these five.

**The problem.** Too little optimism makes rounds too short to pay for themselves; too much causes storms. Figures are
from a 32-core machine with other programs running, so only the large ratios mean anything. The rule in use is in [the next entry](window-rule.md).

## First try: watch the rollbacks

The window widened while less than a fifth of speculative work was undone. This is the textbook rule, and it was eleven
times slower than not speculating at all:

| `phold-local`, 32 workers | wall | events speculated | rolled back |
| --- | --- | --- | --- |
| window steered by rollbacks alone | 17.5 s | 239 M of 250 M | 5.2% |
| `--optimism none` | 1.6 s | 0 | 0 |

`phold-remote` did not finish in 100 s. The profile showed 45% of the time in fossil collection. Rollbacks were rare, so
the window grew until every LP had a history, and each round looked through all of them. The wrong guess was that
speculation is free unless it is undone. It never is: it buys longer rounds and nothing else.

## Second try: also cap the work in hand

Narrow the window when safe events plus speculating LPs exceed a threshold. This has two stable states. Once a worker was a
whole round ahead, it found no safe events, so it looked underfed and stayed ahead: 221 M events speculated, 4.9 s.

## Third try: ask what lookahead alone would give

Estimate the safe work of a round from the events run and from how far GVT moved, which does not depend on the window. If
that is ample, the window closes. If not, it opens until enough LPs are speculating, or until waste passes a fifth of the
speculative work. Waste counts saving and loading state as well as undone events, so that a model with large LPs speculates
only where it is cheap. `phold-local` then speculates on under a million events.

How many speculating LPs are enough, on `phold-remote` (two runs each, on an otherwise idle machine):

| LPs | wall | rounds |
| --- | --- | --- |
| 512 | 2.85, 2.76 s | 12,600 |
| 2,048 (chosen) | 2.19, 2.18 s | 4,100 |
| 8,192 | over 20 s, twice | |

A third set of runs, while the machine's host was starving it of processor time, took 8.5 s at 2,048 and over 20 s at the others.

## Fourth try: spend idle time, and watch the whole run

Once [speculation was cheap](state-saving.md), the third rule was timed against fixed windows, and lost. It was as much as 2.4 times slower than the best of them:

| workload, with seed 7 | | events | third rule | a fixed window |
| --- | --- | --- | --- | --- |
| 5 ns dragonfly | `corvane-1k` with every link 5 ns long | 9 M | 1.46 s | 0.61 s at 50 ns |
| quiet torus | `torus-short-links` at 32×16×16, a twelfth of the load and a fifth of the messages | 17 M | 1.26 s | 0.73 s at 100 ns |
| busy torus | `torus-short-links` at 16×16×16 | 37 M | 0.83 s | 0.79 s at 20 ns |
| hot spots | `hyperx-hot-spots` at 8×8×8, 8 endpoints a router, 128 in the incast | 26 M | | |
| busy dragonfly | `corvane-19k` with 40 uniform messages an endpoint | 53 M | | |
| thin tail | the same with one, so that mostly the RPCs are left | 4 M | | |

There were three faults.

- **Saving is dearest in a narrow window,** where each event needs its own snapshot, so a rule that counts saving as waste never finds out that a wider one
  is cheap. Now a worker may waste about as much time as it spends waiting. The runtime tells it how long that is, which also replaces the separate
  constants for clusters, and lets it notice slow messages.
- **Workers that each go by their own rollbacks drift apart.** One that is far ahead causes rollbacks in those behind, which then narrow their windows and
  hold GVT back. With an undo log, which made the third rule bolder, that undid 66 events for each 100 committed, where one window for all undid 6. Now all
  narrow when the whole run undoes more than an eighth, all widen by the same step, and none gets more than six of GVT's strides ahead.
- **Speculation that gains nothing still delayed the round,** by up to 256 events before the report and as many after. Until GVT's stride is twice the
  lookahead, it comes in sixteenths of that.

The constants are not delicate. Halving or doubling the eighth and the six, or allowing a third of the waste, moved the first three workloads by 7% or less,
except for 14% with twelve strides on the quiet torus.

## Where the fourth rule won, and where it did not

Seconds on a quiet 32-core machine, with the fourth rule and lazy cancellation: medians of three runs, or one run if it took over 1.5 s. Each gave the
sequential digest. There are 32 workers unless the row says otherwise, and hosts are on that one machine. A figure marked † is from `b499f67`, when the machine was less quiet.

| | lookahead | `none` | adaptive | `unbounded` |
| --- | --- | --- | --- | --- |
| `phold-remote` to 200 µs | 1 ns | | **0.75** | 2.31 |
| the same, 8 workers | 1 ns | over 3 | **2.21** | over 4 † |
| the same to 100 µs | 0 | a round for each event | **0.40** | 1.21 |
| `phold-local` to 200 µs | 1 ns | over 4 † | **0.61** | 0.75 |
| `phold-local` to 400 µs | 100 ns | **0.62** | **0.63** | 0.87 |
| the same to 50 µs, messages delayed by up to 1 ms | 100 ns | 0.65 | **0.31** | **0.32** |
| the same to 50 µs, 24 workers on 4 hosts | 100 ns | 0.43 | 0.44 | **0.32** |
| 5 ns dragonfly | 5 ns | 1.75 | **0.48** | 0.67 |
| the same, 8 workers | 5 ns | 0.91 | **0.59** | **0.58** |
| quiet torus | 3 ns | 1.15 | **0.72** | 1.20 |
| the same, 8 workers | 3 ns | 0.83 | **0.75** | |
| busy torus | 3 ns | 0.92 | **0.85** | 1.18 |
| hot spots | 100 ns | **0.50** | 0.63 | 1.58 |
| busy dragonfly | 500 ns | 0.69 | **0.63** | 0.82 |
| `corvane-1k` | 50 ns | **0.37** | **0.36** | 0.47 |
| the same, messages delayed by up to 1 ms | 50 ns | 5.66 | 1.21 | **1.14** |
| the same, 24 workers on 4 hosts | 500 ns between hosts | **0.61** | 0.75 | 2.88 |
| thin tail, messages delayed by up to 1 ms | 500 ns | 0.88 | **0.49** | 0.58 |
| thin tail, 24 workers on 4 hosts | 500 ns | **0.56** | **0.56** | 1.09 |

Optimism wins where one link delay holds less work than a round costs: with short links, light traffic, many workers or slow messages. It gains nothing
once lookahead gives each worker some hundreds of events a round, and it can't help a worker that is simply overloaded.

**That rule lost in three rows.** Round hot spots it is a quarter slower than `none` (it was 0.92 s before its stretches were rationed),
probably because LPs with long backlogs are dear to save even once. On four hosts it is too bold with `corvane-1k` and too shy with PHOLD.

**At full size there is one run of each, and it is not settled.** The main job took 27.0 s in 725 rounds, against 23.7 s in 982 with `none`, while the
machine's host was short of processors. `torus-short-links` took 31.6 s in 17,121 rounds, against 25.9 s in 22,201, with equal digests. Only 0.5% and 0.3% of
their events speculated, which seems too few to cost that much, and repeats of the main job differed by more that day. The rule was not timed on a real cluster.

## Fifth try: timed trials

The fourth rule counted waste in events, with prices that were constants. When safe events became twice as cheap and mail was read only once a round, the prices were wrong:
on 8 workers of a shared machine the 5 ns dragonfly took 1.19 s, against 0.39 s with `none`. That rule was last in `9d04ed8`.

Now the window measures what matters. It runs for a millisecond, or eight rounds, with another width: wider, narrower or shut. It keeps that width if the whole run was faster.
A trial that loses is put off for 8, 32 and then 128 times the time that it lost. The reports of GVT carry the elapsed time, so all hosts take the same decisions.
The first version of this was more than 5% slower than `none` in seven rows, by up to 85%. These changes followed, in groups, so their gains are not known one by one.

- **A trial must win in events a second and in virtual time a second.** A run's traffic grows at its start, so by events alone every early trial looks good.
- **The window stays shut until rounds have been thin for 8 ms,** and there is no trial while each worker has 128 events a round and waits less than 70% of the time.
- **A new width warms up before it is judged.** One early defeat kept the 5 ns dragonfly's window shut for the whole run. We blame the first touch of new memory, but did not prove it.
- **With next to no rollbacks, a wider window wins unless it is clearly slower.** Each step gains PHOLD a few per cent, which is less than the noise of a millisecond.
  With no lookahead it took 0.46 s in 11,000 rounds before, and 0.42 s in 2,400 after. The best fixed window takes 0.32 s.
- **A sudden storm shuts the window at once.** In a unit test in which thin traffic turns dense, stepping down from a wide window ran at 3% of the best rate.

## The cost of a thin round

On 32 workers a thin round took over 20 µs, and PHOLD was idle for half of the time. We guessed that the workers' reports or the stealing were to blame. But the median round took only
10 µs, and the mean came from long stalls. The likely cause is that the kernel woke two workers on one core, after which one of them sat out and had its only block stolen in every round.
Medians of three runs on a quiet 32-core machine, with the tasks stolen in a round:

| | as it was | nobody sits out | **each worker keeps to a core** | never yielding | four blocks a worker |
| --- | --- | --- | --- | --- | --- |
| `phold-local` to 400 µs, `none` | 0.86 s (2.7) | 0.78 s (0.7) | 0.67 s (0.3) | 0.89 s | 0.92 s |
| `phold-remote` to 200 µs, `200ns` | 1.03 s (2.0) | 0.73 s (0.6) | 0.69 s (0.1) | 1.09 s | 0.99 s |
| 5 ns dragonfly, `none` | 1.47 s (1.8) | 0.80 s (0.1) | 0.74 s (0.1) | 1.43 s | 1.38 s |

So where a lone host has exactly one core for each worker, each keeps to its own until it finds itself crowded. Blocks of a quarter of the weight did not help the hot spots either
(0.92 s against 0.72 s, with workers not yet kept to their cores), so their size stays.

A turn with a handful of events spent most of its instructions on finding the next bucket in two queues. Below 16 events a turn, passive events now go through the calendar like any other,
and the next bucket is found with no loop. A round of [the plain incast](memory.md#other-large-states) fell from about 15,000 instructions to 11,000.

## The table at `8592cfd`

`scripts/bench-optimism --rounds --against OLD` makes it. These are seconds from launch to exit on a quiet 32-core machine, with rounds of GVT in brackets: medians of five runs, or one
run if it was three times slower than the best. A row's three settings gave the same result.json. Repeats on another day differ by a tenth, and the busy torus by a factor of two.

| | `none` | default | `unbounded` | default of `47b31c8` | default over the better of the two |
| --- | --- | --- | --- | --- | --- |
| `phold-remote` to 200 µs | over 2 | 0.66 (3,550) | 1.95 (472) | 0.71 (1,570) | 0.34 |
| the same, 8 workers | over 2 | 1.26 (5,561) | over 2 | 1.72 (15,438) | under 0.63 |
| the same to 100 µs, no lookahead | over 2 | 0.42 (2,382) | 0.93 (242) | 0.40 (832) | 0.45 |
| `phold-local` to 200 µs, 1 ns of lookahead | 1.88 (199,378) | 0.56 (3,115) | 0.64 (431) | 0.56 (2,233) | 0.88 |
| `phold-local` to 400 µs | 0.50 (4,000) | 0.51 (4,000) | 0.93 (771) | 0.77 (4,001) | 1.03 |
| the same to 50 µs, messages delayed | 0.47 (500) | 0.30 (146) | 0.30 (99) | 0.33 (198) | 1.01 |
| the same to 50 µs, 4 hosts | 0.52 (500) | 0.44 (137) | 0.49 (50) | 0.56 (334) | 0.90 |
| 5 ns dragonfly | 0.50 (50,818) | 0.52 (36,296) | over 2 | 0.49 (3,688) | 1.04 |
| the same, 8 workers | 0.40 (50,818) | 0.41 (43,236) | over 2 | 0.60 (30,670) | 1.04 |
| quiet torus | 0.69 (63,554) | 0.65 (35,684) | over 2 | 0.66 (3,776) | 0.93 |
| the same, 8 workers | 0.69 (63,554) | 0.69 (43,434) | over 2 | 0.77 (30,353) | 1.00 |
| busy torus | 0.41 (17,848) | 0.47 (13,820) | over 2 | 0.80 (3,372) | **1.14** |
| hot spots | 0.47 (8,896) | 0.52 (8,805) | over 2 | 0.60 (7,622) | **1.10** |
| busy dragonfly | 0.43 (865) | 0.55 (860) | 1.69 (286) | 0.51 (765) | **1.29** |
| `corvane-1k` | 0.21 (5,433) | 0.23 (4,760) | over 2 | 0.36 (1,219) | **1.11** |
| the same, messages delayed | over 2 | 1.30 (1,328) | over 2 | 1.20 (805) | under 0.65 |
| the same, 4 hosts | 0.57 (587) | 0.62 (536) | over 2 | 0.89 (507) | **1.09** |
| thin tail, messages delayed | 0.59 (819) | 0.63 (583) | 1.13 (172) | 0.49 (290) | **1.07** |
| thin tail, 4 hosts | 0.58 (819) | 0.63 (658) | over 2 | 0.68 (490) | **1.08** |

**The default is within 5% of the better setting in 12 rows of 19, so the target is missed.** In the other seven it loses 0.02 to 0.12 s, in runs of about half a second. There it speculates little, and
the loss is that of its trials. The warm-up probably made that worse where routers are large: without it the busy dragonfly lost 2% and the hot spots 2%, but the busy torus 34% and `corvane-1k` on four hosts 25%.

**It is slower than `47b31c8` in five rows,** by 4 to 9% in four and by 30% in the delayed thin tail. That engine read its mail within a round, so a chain of stragglers could
cross several workers in one. Now each crossing takes a round. For the same reason `unbounded` has become much slower on networks than it was. The next things to try are reading mail
between two stretches of speculation, and absorbing a late credit with no rollback.

At full size both PHOLD scenarios are faster than they were (two runs each, on the same machine):

| | 32 workers | `47b31c8` | 8 workers | `47b31c8` |
| --- | --- | --- | --- | --- |
| `phold-local` | 0.94, 0.99 s | 1.40, 1.36 s | 2.06, 2.05 s | 2.52, 2.70 s |
| `phold-remote` | 0.90, 0.88 s | 1.05, 1.02 s | 1.91, 2.16 s | 2.62, 2.48 s |

## Keep-alives under unbounded optimism

Random small scenarios showed one more storm. A worker with nothing real to do ran greetings until its memory was full, the
next real event undid them all, and so on in every round: 5.2 s for 5,332 events. Maintenance events that are later than every
known real one are now limited to 256 a round, whatever the optimism, and that run takes 0.17 s.
