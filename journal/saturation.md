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
