# How far to run ahead

**The problem.** Too little optimism makes rounds too short to pay for themselves; too much causes storms. Figures are
from a 32-core machine with other programs running, so only the large ratios mean anything.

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

## Chosen: spend leisure, and watch the whole run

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

## Where optimism wins, and where it does not

Seconds on a quiet 32-core machine, with the chosen rule and lazy cancellation: medians of three runs, or one run if it took over 1.5 s. Each gave the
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

**The adaptive window still loses in three rows.** Round hot spots it is a quarter slower than `none` (it was 0.92 s before its stretches were rationed),
probably because LPs with long backlogs are dear to save even once. On four hosts it is too bold with `corvane-1k` and too shy with PHOLD.

**At full size there is one run of each, and it is not settled.** The main job took 27.0 s in 725 rounds, against 23.7 s in 982 with `none`, while the
machine's host was short of processors. `torus-short-links` took 31.6 s in 17,121 rounds, against 25.9 s in 22,201, with equal digests. Only 0.5% and 0.3% of
their events speculated, which seems too few to cost that much, and repeats of the main job differed by more that day. The new rule has not been timed on a real cluster.

## Keep-alives under unbounded optimism

Random small scenarios showed one more storm. A worker with nothing real to do ran greetings until its memory was full, the
next real event undid them all, and so on in every round: 5.2 s for 5,332 events. Maintenance events that are later than every
known real one are now limited to 256 a round, whatever the optimism, and that run takes 0.17 s.
