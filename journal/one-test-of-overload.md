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
Release 0.3.0 opened it at the fault after all, and counted the messages under way. [That was a bug](bugs/the-default-window-counted-earlier-messages.md), and it now opens a little before.

`mean_bytes` is divided by the window's length as it is published, like `utilisation`. A buffer that a deadlock never empties would need a second number, and is null. An endpoint's count of measured messages shares a word with their sum, so its state did not grow.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Measuring a steady state

A *stream* is a traffic entry that has a `load`. With `output.measure = "steady"`, a run measures the later half of the time
in which its streams offer their full load, and reports that window in `measuring_window_ps`. If there are several streams,
it takes the time that they have in common, and leaves out any that sends under a tenth of what the largest does. A scenario
with no stream is measured whole.

That is also the default, if all the traffic is streams of over 100 messages a sender that last throughout that window. Otherwise the default runs from when the first traffic begins to the last delivery. With `measure = {}` it runs from time zero.

A default window leaves out no fault, repair or change of circuits that comes while the streams create messages. If one comes before the steady window, the default opens at the first of them, and its latencies take in the messages that are then under way.
If one comes after it, the default lasts to the last delivery. A window that the scenario asks for, `"steady"` included, is never moved.

Every latency, rate and mean in `result.json` and in the tables `links`, `endpoints`, `buffers` and `latency` is of that one window. Counts and peaks are of the whole run.

#### Outcomes and warnings

`outcome` is the first of these that holds. All four are results, with exit status 0 unless an expectation is not met.

| `outcome` | meaning |
| --- | --- |
| `deadlocked` | Packets wait for each other in a cycle of buffers. |
| `unfinished` | A trace, a collective or an RPC client waits for something that will never come. |
| `lossy` | Some messages failed, and nothing waits for them. |
| `completed` | Every message was delivered. |

`warnings` is a list of `{code, text}`. Each text says what was found and what to change. The summary, a sweep's tables, Python and the report all show this one list. `warpsim check` can
give the first four without running. A key that is ignored changes no result, so it is reported only when the scenario is read.

| `code` | when |
| --- | --- |
| `may_deadlock` | The design is not [proved free of deadlock](../docs/network-model.md#the-verdict-on-deadlock), whether or not this run met one. |
| `doubtful_value` | A value is allowed but probably unwise, such as RoCE without PFC or a timeout that is shorter than a round trip. The text begins with its key. |
| `unused_ports` | A dragonfly leaves a tenth or more of its global ports unwired, or a fat tree of its leaves' ports for endpoints. |
| `size_unit` | A distribution of sizes has no `unit` and a median below 100, so it may count packets. |
| `too_few_channels` | A detour, or a path of 255 valleys or more, needed more virtual channels than the routers have, so the design may deadlock. |
| `window_limited` | Senders spent 3% or more of their sending time with a full `transport.window`, on paths whose round trip was within 20% of an empty network's, or within one packet's time on each link. In a lone job that kept no link busy for 80% of its time, any wait counts on a path whose idle round trip the window does not cover. Or a single sender spent a tenth of the measuring window like that, as happens when the longest paths set the pace of a ring. A window that is full because of congestion does not count, nor does one that covers both a slower link which its flow can't avoid and `transport.ack_every`, nor a lone job that no window could end 5% sooner, since its busiest link sends for all the rest of its time. It says what was measured: only another run can tell whether a larger window is faster or slower. |
| `buffer_limited` | A link's buffer covers less than 95% of its round trip, a quarter or more of its packets waited for credit, and at the rate that its credits allow, it was the slowest link in the network, or it ran at just that rate. A link with such a buffer is also named if it has marked packets. Buffers are not blamed if the virtual channels in use cover the round trip together. The text names the link, and the `router.buffer` that would do, in whole packets. |
| `spurious_retransmissions` | Packets arrived twice, because congestion and not loss set off `transport.retransmit_after`. If any were dropped, trimmed or stuck, or a link is lossy or has been down, that must be 1% of them or more. If full control queues dropped the acknowledgements, it says that instead. |
| `congestion_collapse` | Ethernet senders gave messages up because a packet was trimmed more than `transport.max_trims` times, as when [trimmed headers fill a link](../docs/ethernet.md#the-switch). |
| `gave_up` | Messages failed because a sender ran out of retries, or a job waits for ever for one that was lost. The text names what lost the packets: the link that was down for longest, lossy links, or full queues. |
| `not_steady` | The measuring window has no messages, or outlasts the traffic. Or it mostly measures a stream, and includes that stream's drain, or its warm-up for over 1% of its length. Or the test of overload is undecided, or the traffic is too short for it. |
| `saturated` | The test of overload has found one, for a stream, a timed list or an inference service. The text names any link that was never idle. The accepted load is sound, but latencies depend on the run's length. |
| `bug_never_struck` | A planted design bug was due in time, but its device had nothing more of that kind to send, or what it sent was lost. |
| `fault_after_end` | A fault was due after the last packet or acknowledgement had been sent, so it tested nothing. |

A stream's warm-up lasts for its median message latency. If waits grew or packets were lost, it lasts only until the first messages have crossed the network.
Its drain begins at the end of its `duration`, or when a tenth of its fastest senders can be expected to have run out of messages. So a stream that is
measured whole is always `not_steady`, and the warning proposes `"steady"`. Collectives, RPCs, traces and messages that start together are finite jobs, and are measured whole.

#### The test of overload

A queue that is offered too much falls behind in proportion to time. At its very limit it falls behind with the square root of time, and below that it levels off.
The warnings and [`saturate`](../docs/saturation.md) tell these apart by one test. A run reads two waits in the first eighth, the middle quarter and the last quarter of its traffic:

- a stream's backlog, as the time for which its mean source is behind;
- the latency of the slowest messages or requests, which shows one overloaded link or flow among many.

| the wait | verdict |
| --- | --- |
| It grew by under 1% of the time that passed, by less than a half, or by no more than noise. | no warning |
| It grew from each reading to the next, and by twice what queues at their very limit gain. | `saturated` |
| It did anything in between. | `not_steady` |

The last reading is the least of its quarter, since the queues of a load that is carried empty again and again. What longer paths, larger messages or a lost packet's timeout explain does not count.
The readings end with the measuring window. If other traffic begins meanwhile, the longest time without such a change is read, and for the slowest messages the same goes for faults that lose packets.

The test needs 100 messages. A stream is also `not_steady` if its hosts can't send it, or if it is so short that the busiest link carries under 300 of its messages, and it may have filled that link.

No finite run can tell a slight overload from a load that is only just carried, or warn of one that would set in after its end.
On [random small fabrics](one-test-of-overload.md#measured), 5% of the loads that are carried get `not_steady` (8 of 150), and none gets `saturated`. 2% of the overloads get neither (2 of 117).
