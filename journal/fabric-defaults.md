# Fabrics that do what a user expects

Five figures depended on something that a user had no reason to think of. Each was found by an independent test of 763513f2.
The times are simulated ones, from sequential runs with the seed 1 unless it says otherwise.

## A dead link that nobody noticed

**Problem.** Without `[hello]`, routers sent into a dead link for ever. `examples/failing-link.toml` without that table, and with no repair, lost 511 messages and gave no warning.

| option | why, or why not |
| --- | --- |
| a warning | The default would still be a fabric that nobody builds. |
| a default `[hello]` | Every run would pay for greetings and three more channels, or else a what-if that adds the first fault would have to start from zero. |
| **loss of signal** | Routers already had an event at each failure and repair, and circuits already made ports dead by a timetable. It adds no event, and loses no message in that example. |

`silent = true` asks for the old behaviour. It is the default beside `[hello]`, so that scenarios with that table, the main job among them, keep their results.
Detection takes no time: `[hello]` is there for those who want a delay. No channels are set aside for these detours, since a fault must not change the hardware that it is compared on.
With the default channels they get as many as they need, as before.

## One link of seven

**Problem.** Eight chips in a full mesh, each with a link of 336 GB/s to its own router and seven of 48 GB/s from there, took 2,428 µs for an allreduce that needs 350.
Messages left in order, so the first filled the router's buffer, and the other six waited behind it.

| option | why, or why not |
| --- | --- |
| a smaller default window | 128 KiB gives 372 µs. But it does nothing for the transport `none`, and a long path needs the larger one. |
| step aside for want of credit | This was the first guess. With a deep buffer no credit is ever lacking, and the last message still starts after six sevenths of the time. Not built. |
| always take turns | It would move every figure of a multi-packet message, the main job's too, and put a map on the hottest path. Where all links are alike, it gains no throughput. Not built. |
| **take turns where a path narrows** | 362 µs. A network in which no link is slower than an endpoint's pays one test of a flag for each message. |

The turns are those that flows with a full window already took. At most 64 destinations have one, so that an overloaded stream's backlog stays compressed.

## Defaults that read the routing

**Problem.** On two routers with one link, where no packet can take a waypoint, `ugal` made a flood's victim twice as slow as `minimal`.
`nscc` fitted its target to the buffer only without waypoints, and every control had a larger first window with them. A sweep over routings compared two transports.

Now windows and targets go by a connection's own path until an answer tells of a waypoint. The victim takes 422, 395 and 422 µs under `minimal`, `valiant` and `ugal`.
This replaces the rules for waypoints in [two](bugs/controls-overfilled-credit-buffers.md) [entries](bugs/following-a-path-had-costs.md). Each had its reason:

**A short queue hid congestion from `ugal`,** whose `bias` was just the queue that `nscc` aims for. So the dependence now runs the other way: among credit routers with connections, the default `bias` is 1/64 of a buffer.
Two groups of a dragonfly swap 8 MiB each in these µs:

| buffers | 763513f2 | the fitted target | with a `bias` of 1/16 | of 1/64 |
| --- | --- | --- | --- | --- |
| 32 KiB | 434 | 929 | 575 | about 510 |
| 64 KiB | 264 | 990 | 367 | 317 |
| 128 KiB | 263 | 779 | 281 | 260 |

With 1/16, `dctcp` gained too (634 µs for 1,105 at 128 KiB), and the mean latency of uniform traffic moved by 5% at most. Keeping the unfitted target everywhere would have cost every victim under `minimal` 339 µs for 209.

**A first window that fills on a waypoint.** This cost is back. Five allreduces of 128 KiB whose waypoints lie behind links of 5 µs take 307 µs under `ugal`, and took 235. A larger `window` cures that, as it would on a real NIC.

Two things still follow the routing, since they would otherwise be wrong: a timeout allows for a waypoint, and selective RoCE takes a gap for a loss only where packets keep their order.

## `dcqcn` among credit routers

It leaves a flood's link idle, as it does in ns-3, and took 3,975 µs where `dctcp` takes 2,387. So `dctcp` is the default there.
A lone `dcqcn` flow behind too small a buffer waits for no credit, and so got no `buffer_limited`. Ports now count their marks, in four bytes that were padding, and a link that has marked counts as held back.

## `uet` still does not trim by default

On a tree of 64 endpoints that is tapered 2:1, in µs:

| | `nscc`, dropping | trimming | `rccc`, dropping | trimming |
| --- | --- | --- | --- | --- |
| incast of 1 MiB | 1,397 | 1,360 | 1,352 | 1,356 |
| permutation of 2 MiB | 103 | 102 | 95 | 97 |
| all-to-all of 64 KiB | 310 | 172 | 295 | 167 |

Trimming pays in an all-to-all. But it is a feature that a switch may lack, and the figures without it are right for those. The default would have changed the switches of every scenario that leaves the key out.
