# Finding a network's limit with short runs

Its rules for overloads were replaced by [one test](one-test-of-overload.md).

**The problem.** Finding where a network saturates took a hand-written loop over loads. Its overloaded points cost the most, because each drained a backlog that told
nothing new. On a dragonfly of 5,256 endpoints whose minimal routing carries 0.014, a run at a load of 0.5 takes 5.2 core-seconds to its end. Stopped after a quarter of its stream, it takes 0.8.

## What decides that a load is too high

| option | why it was, or was not, chosen |
| --- | --- |
| The accepted load of one run at full load | It is one run, but a network may carry less when it is overloaded than at its limit, and other traffic counts in it. Not built. |
| The warning `saturated` alone | It needs a finished run, and is silent within a few percent of the limit by design. It stays as a second test, since it finds one overloaded link. |
| The growth of the entry's backlog between two partial results | Chosen. It needs nothing new in the model or the engine: `--until` stops at a checkpoint, and the next stage goes on from there. |

A queue that is loaded exactly to its limit is a reflected random walk. After n messages it holds 0.8 √n on average, so it gains 0.33 √n during the next n.
The last test allows 0.3 √n for each source. The earlier ones allow four times that, so that they stop only clear overloads. Neither constant was tuned.

## Measured

The dragonfly has 73 groups of 12 routers with 6 endpoints each, and each group sends to the next. The machine had 32 cores and a load average of 60 to 165,
so wall times say little. The build was optimised, without link-time optimisation, and the dragonfly's runs had 8 workers.

| network | limit | found | core-s | wall s |
| --- | --- | --- | --- | --- |
| FIFO switch, 64 ports | 0.590, from a long run at full load | 0.590 | 6 | 7 and 17 |
| The same with virtual output queues | 0.956, likewise | 0.958 | 6 | 18 |
| Dragonfly, minimal | 1/72 = 0.0139 | 0.0143 | 77 and 94 | 83 and 62 |
| Dragonfly, Valiant | 0.491, from a long run at 0.52 | 0.488 | 75 and 66 | 71 and 51 |
| FIFO switch, 5,000 ports | 2 − √2 = 0.586 | 0.590 | 111 | 109 |

The goal was 0.02, within a minute for 5,000 endpoints. Every answer is within 0.005. The dragonfly should take well under a minute on 8 free cores, but that was not
measured. A single switch is one LP, so more cores can't help it, and it misses the minute.

**Measured again,** on 22 cores that other work was using too. The dragonfly took 13 s under minimal routing (0.0138), and 15 s under Valiant (0.488; with
acknowledgements 0.458, where a long overloaded run accepts 0.450). The 5,000-port switch took 74 s. So cores that one run can't use now try the seven loads that the next three steps may
need, and the bisection reads its answers from their folders. That took the switch to 37 s, for 1.6 times the processor time.

**Half as many messages** (`--messages 200`) halves the cost: 52, 38 and 53 core-seconds for the last three rows, with 19 and 17 s of wall time for the dragonfly.
But Valiant then comes out at 0.472, which is 0.019 too low. So the default is 400.

Under minimal routing `low` is 0.0141, above the true limit: 72 sources share one queue, which gains less than 72 separate ones would. The guide says that the bounds are not strict.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### When a load counts as saturated

A load is too much if any of these holds:

- Its backlog fails the test of overload after a quarter or a half of the run, which is then cut short. Or by the end it has grown faster
  than it would at the very limit. Messages that have failed stay in it.
- The finished run has [the warning `saturated`](../docs/results.md#outcomes-and-warnings), which also notices a single
  overloaded link. So under uneven traffic the answer is the load at which the *first* link fills up.
- The wait of its slowest flow fails that test, which finds a few flows that a link, a window or timeouts hold back. While the test is undecided, or one wait such as a timeout
  takes up over a quarter of the run, the load is run again, twice as long each time and up to 64 times as long. If links lose one packet in 10,000 or more, the wait at the slowest receiver is tested too.
- More of its messages failed than 2% of what one link can carry, although no link is lossy or goes down.
- The network deadlocked.

### How the answer is confirmed

A short run can see an overload by chance, or because lost packets still wait for their timeout. So a run that is twice as long, at a load a little above the upper bound, must be saturated too.
If packets were lost near the limit, that run warms up for two of the transport's timeouts and lasts for four more, and a second one a little below the lower bound must be carried.
If either disagrees, the search starts again from there with such runs. On a large network that loses packets, they take far longer than the short ones.

Two other seeds of the first entry must then be carried a little below the lower bound, and saturated a little above the upper one. Until they are, that bound moves out, and a note gives the bounds of the scenario's own seed.
A seed also draws the partners of a `permutation` and the favourites of `zipf`, so there the bounds can be wide although the runs are long enough.

The answer has a note if it could not be confirmed in full: where a timeout is over 1,024 times as long as a usual run, or a few flows set the limit of a large network that loses packets.

### Other traffic and faults

A network has a single limit only while nothing else in it changes. The answer has a note for each of these that applies:

- Another stream that runs when the first entry starts is made to last as long as each run, unless it is over within a thirty-second of that entry's own length. The answer is the limit beside it.
- A load is judged only after the last link has failed or been repaired, the last entry has started, and any later burst has drained. So the answer is
  the limit with the faults that stay, and without those that are repaired. The search waits for up to 16 times the default length of a run at full load.
  A later stream that would outlast that is kept on too, and any other change that late is refused. A burst gets twice its length, or up to 256 of those runs if it needs them.
- A job, such as a collective or RPCs, is left as it is. If it ends while a load is judged, the search is refused. Make it outlast the runs, or start the first entry after it.

### How exact the answer is

No finite run can tell a slight overload from a load that is only just carried. By default the error is about 2% of the
load, so the true limit may lie just outside the two bounds. To halve the error, give `--messages` four times its default.
That default is 400 for each endpoint, or 200,000 in all if that is more, and more again if sizes vary.
Where only a few flows meet the limit, only their messages count, so the loads near it are run up to 16 times as long.
[The journal](saturation.md) has the measurements.

A load at which fewer messages fail than that error counts as carried, and the `outcome` in
`results.csv` says whether any did. If the scenario's files are edited meanwhile, the search stops without an answer.
