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

## Keep-alives under unbounded optimism

Random small scenarios showed one more storm. A worker with nothing real to do ran greetings until its memory was full, the
next real event undid them all, and so on in every round: 5.2 s for 5,332 events. Maintenance events that are later than every
known real one are now limited to 256 a round, whatever the optimism, and that run takes 0.17 s.
