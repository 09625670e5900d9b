# One test of overload, and one measuring window

This replaces the detectors of [warnings](warnings.md), [measuring](measuring.md), [saturation](saturation.md) and [a backlog that grew unevenly](bugs/a-backlog-that-grew-unevenly-had-no-warning.md).

**The problem.** Each missed overload had got a detector of its own: quarters of the window, a least-squares line, a standing backlog, a link's offered load, and variants for jobs and scale-up ports.
`saturate` had another set. They disagreed. A shipped example ended in a false warning, and a dead link was called a warm-up.

## The test

All of them asked one thing: does a wait grow with time, with its square root, or not at all? `report/overload.rs` asks that of a few readings, and answers carried, undecided or overloaded.
Its callers differ only in the wait that they read, and in the step of its random walk.

| caller | wait | undecided means |
| --- | --- | --- |
| a run | a stream's backlog; the slowest messages or requests | `not_steady` |
| `saturate`, between two stops | the backlog | go on |
| `saturate`, between runs | the slowest flow; on lossy links the slowest receiver too | run twice as long |

A run counts by the age of its traffic, so the counts no longer depend on the window, and a what-if need not compare them.

| twelve files before, eleven after | before | after |
| --- | --- | --- |
| lines for the warnings | 1,045 | 627 |
| their named constants | 31 | 15 |
| lines for `saturate`, which now also has other seeds and expectations | 1,228 | 1,273 |
| its named constants | 35 | 33 |

Most of the constants left in `saturate` choose the lengths of runs round bursts and timeouts. Those were not redesigned.

## Measured

Random scenarios of 8 to 16 endpoints: six topologies, five pairs of router and transport, uniform, permutation, Zipf and incast traffic, three sizes, loads from 0.1 to 1 (less for the last two patterns), and 100 to 1,500 messages a source in a steady window.
The truth is the p99 with 12,000 messages over that with 3,000: carried below 1.3, and an overload above 2.8. Runs that lost messages, and 30 that lay between, are left out. No rule was changed after the second set was run.

| | first set: 763513f2, new, of | second set: 763513f2, new, of |
| --- | --- | --- |
| carried, with a warning | 5, 3, 118 | 10, 8, 150 |
| … which is `saturated` | 0, 0 | 1, 0 |
| overloads with no warning | 0, 0, 69 | 2, 2, 117 |
| overloads that are `saturated` | 58, 60 | 86, 95 |

So it is about as often right as all the old ones together. The differences are within chance. Lists, services and lossy links were not in these sets, and have only their tests.

| `saturate` | true limit | 763513f2 | new |
| --- | --- | --- | --- |
| two flows that timeouts stall | 0.151 | 0.131, between 0.129 and 0.133 | 0.151, between 0.137 and 0.155 |
| one slow flow of 1,152, on lossy links | 0.25 without losses | 0.143 | 0.223, between 0.219 and 0.245 |

The second took 380 core-seconds for 83, since it now gets as far as loads that need long runs. The other seeds took about a quarter of a like search without losses.

## What failed

- Asking a short stream to have queued before it is blamed for a full link hid a lone overload of 5%. That is now asked only beside other traffic.
- With noise of two walks, the law of warnings failed for one seed of 104, at 0.98 of the bound. It is one and a half.
- Growth from the first reading alone called a shortfall of 10% undecided, since congestion spreads and gathers pace. The later growth counts too.
- Cutting a run short by the chance of its sources' mean cut loads at 0.83 of the limit, while the wires filled. It goes by the chance of one queue.
- Three readings took a flow that one timeout had stalled for an overload, as the old rule did. The growth must be even from time zero.

## Other seeds

A seed also draws a permutation's partners, so other seeds can have another limit. The mean of their limits would be wrong for the scenario that the user has. So `load` stays that of its own seed, and only the bounds widen.

## The window

Measuring a faulty run whole would have been simplest, but it dilutes every rate and always earns `not_steady`. Opening the window at the fault leaves out the messages that were under way. So it opens halfway there, which is the steady window's own rule.
The cost is that a what-if which adds an early fault shares half as much of the run, unless the window is given.

`mean_bytes` is divided by the window's length as it is published, like `utilisation`. A buffer that a deadlock never empties would need a second number, and is null. An endpoint's count of measured messages shares a word with their sum, so its state did not grow.
