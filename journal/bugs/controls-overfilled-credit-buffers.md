# Among credit routers, `nscc` and `rccc` did not spare a flood's victim

Its rule for waypoints has been [replaced](../fabric-defaults.md).

**Found by** [the comparison of controls](../transports-over-credits.md). With buffers of 64 KiB the victim took 339 and 546 µs, and needs 172.

**Cause.** `nscc` aimed for a queue that was larger than the buffer. Under `rccc` the first windows' queue, which Ethernet trims away, drained at 1% of the link's rate.

**Fix.** `nscc` aims for half a buffer at most, which is the middle of the marking range. Under `rccc` a marked packet puts off the next grant. The victim takes 209 and 173 µs.
Of ten floods, with 2 to 31 senders and buffers of 64 KiB to 1 MiB, the worst victim's slowdown fell from 1.99 to 1.23, and from 11.9 to 1.11. Every flood is within about 1% of its link's time.

**Tests.** `nscc_aims_for_a_queue_that_fits_a_credit_routers_buffer`, `rccc_spares_a_floods_victim_among_small_buffers`.

**Cost.** With buffers of 32 KiB, a shift across a tapered tree takes 792 µs under `nscc`, and took 703.

## The lower target stalled incasts at an outage

An independent test found that an incast over a link that fails then took 4,030 µs and not 140, for 9 seeds of 16, so the fix of `nscc` was taken back for a while.
The dead link lost all the acknowledgements of a small window, and the sender waited for its timeout of 4 ms.

**Fix.** Among credit routers, a `uet` connection that has heard nothing for 100 µs asks for an acknowledgement, and again whenever its silence is four times as long. The 16 seeds take 146 to 226 µs.
With only those requests left out, nine stall again. Lost data still waits for the timeout.

**Test.** `a_window_whose_acknowledgements_an_outage_loses_does_not_wait_for_a_timeout_among_credit_routers`.

**Cost.** Up to three bare headers and their answers, for a connection that waits out a whole timeout.

## It also kept `ugal` from its waypoints

Another independent test found that two groups of a dragonfly then swapped their data in 2,111 µs and not 523. The queue stayed near the one at which `ugal` begins to look elsewhere. So under a routing with waypoints, `nscc` keeps its usual target,
and a flood's victim may need a lower `target_delay` there. The test is `nscc_leaves_ugal_the_queues_by_which_it_finds_waypoints_among_credit_routers`. Under `minimal`, the lower target makes that swap 12% slower.

## `dcqcn` still leaves the link idle

These were tried on the same ten floods. The figures are slowdowns.

| constants | the flood, at 128 KiB | its victim | the victim at 64 KiB |
| --- | --- | --- | --- |
| the defaults | 1.67 | 1.01 | 1.01 |
| marking with a chance of 0.2 at most; of 0.01 | 1.55; 1.51 | 1.01 | 1.01; 6.85 |
| timers of 50 and 55 µs, five fast recoveries and a clamped target | 2.35 | 2.55 | 2.17 |
| cuts every 50 µs, increases every 55 | 1.22 | 3.20 | 4.02 |
| increases every 55 µs; every 10 | 1.47; 1.37 | 1.01 | 1.01 |
| increases every round trip | 1.29 | 1.01 | 2.48 |
| the same, with steps 50 times as large | 1.18 | 1.01 | 2.54 |

So the thresholds are not the cause. Senders start at full rate with no window, are halved every 4 µs while that backlog drains, and then wait for their clock. They do so on Ethernet too, where the model agrees with conweave-ns3.
Whatever filled the link cost some victim more, and other constants than Ethernet's would spoil a comparison of the two fabrics. Nothing was changed, and `dcqcn_keeps_a_floods_link_busy_among_credit_routers` is still expected to fail.

### A second attempt, with other rules

Three rules against marks that come from an old backlog were built, and run alone and together. A cell has the slowdowns of the flood and of its victim, with buffers of 128 KiB.

| rule | 2 senders | 7 | 15 | 31 |
| --- | --- | --- | --- | --- |
| none | 1.81, 1.0 | 1.67, 1.0 | 1.46, 4.6 | 1.28, 11.4 |
| A: ignore the marks of packets that left before the last cut | 1.50, 1.0 | 1.04, 5.5 | 1.00, 15.4 | 1.00, 31.7 |
| B: ignore marks while the round trip falls | 1.67, 1.0 | 1.42, 1.0 | 1.38, 4.6 | 1.20, 14.1 |
| C: a window of 50 kB besides the rate | 1.53, 1.0 | 1.45, 1.0 | 1.33, 1.0 | 1.25, 1.2 |
| A and C | 1.51, 1.0 | 1.12, 1.0 | 1.01, 13.0 | 1.00, 29.1 |
| all three | 1.32, 1.0 | 1.15, 1.0 | 1.04, 13.0 | 1.00, 29.1 |

A and C would pass the test, which has seven senders. With fifteen they spare no victim, and with two they still leave the link idle. None was kept, and none is DCQCN.

**The model has the hardware's clocks.** NVIDIA's [list of DCQCN parameters](https://networking-docs.nvidia.com/doca/archive/3-4-0/dcqcn-cc-parameters) gives a first alpha of 1023/1024, updated every 1 µs, and a cut of up to a half every 4 µs.
Published listings of those adapters' firmware settings have an increase every 300 µs (`RPG_TIME_RESET`) and one fast recovery (`RPG_THRESHOLD`). They also count bytes towards an increase, which the model does not.
In the reference runs of conweave-ns3, a flood of 32 takes 7,511 µs under DCQCN and 5,578 µs without it. No measurement of such a flood on hardware was found.

### A lone flow behind a small buffer

An independent test found that a lone `dcqcn` flow takes 689 µs, where its link's buffer allows 369, and then gets no `buffer_limited`. Its queue before that link is marked whenever a credit comes just as the link gets free.
Leaving those packets unmarked gave 369 µs and the warning. But no flood across such a link was then marked either, and its victim took up to 405 µs for 47. That was not kept.
`dcqcn_lets_a_lone_flow_have_all_that_small_buffers_allow` is expected to fail.

A narrower rule left them unmarked only while the whole queue had come by one input that is no faster than the output. A lone flow then took 461 µs and not 784, and floods of four were marked as before.
But a second flow from the lone sender, to another output, took 212 µs and not 55 under `dctcp` and `nscc`. That was not kept either.

## `nscc` under `valiant`

That routing needs no queues to find its waypoints, so the lower target was tried under it. With buffers of 64 KiB the victim took 241 µs and not 274, and needs 172.
Of 45 random scenarios, 16 got slower, by up to 27%, and five faster. It was not kept.
