# A window for each run, warnings that name the cause, and partial results

Its rules for overloads were replaced by [one test](one-test-of-overload.md).

In seven ordinary studies, `8592cfd` gave figures that were correct but would have misled an architect. This entry is about the warnings and the
measuring window that mend those. Each study was run before and after.

| study | before | now |
| --- | --- | --- |
| A ring allreduce over two pods, 4.69 ms with the default window and 2.83 ms with 1 MiB | no warning | `window_limited`: one sender waited for 42% of the time |
| One endpoint offered 1.1 of its link | no warning | `saturated`, naming the link, in the short run and the long |
| One 2 MiB flow from each endpoint, said to take 367 µs where the slowest takes 47 | "judge it by its completion time" | the warning gives both figures, and proposes `arrivals = "together"` |
| RPCs to a few busy servers | p99 of 2.4 µs | a response time with a mean of 652 µs |
| A suggested window, pasted into a sweep of loads | 0.30, 0.26, 0.25, 0.25 at loads of 0.3, 0.5, 0.7 and 1 | with `"steady"`, 0.30, 0.49, 0.51, 0.50 |
| Buffers of half a round trip | "Lower `traffic.0.load`" | `buffer_limited`, with the size that would do |
| A fault due after the traffic | no warning | `fault_after_end` |

## The steady window

A link's utilisation is read from its meter when a booking passes an edge of the window, so the edges must be known before the run.

| option | verdict |
| --- | --- |
| Choose the start afterwards, by a rule such as MSER | Every port would need a reading for each candidate: 8 bytes each, in every checkpoint and snapshot, also of runs that don't ask for it. Not built. |
| Run twice | Twice the cost, and a result that is no longer one run's. Not built. |
| Derive the window from the streams' own lengths, and let the run check it | Chosen. It costs nothing, and a run with those two times written out has the same result. |

So the warm-up is not measured: it is given a fixed share of the time at full load, and a run that needed more says so. The share was chosen from these runs of 500 messages.

| the window starts after | a dragonfly at 0.45: accepted, mean latency | a fat tree at 0.9 |
| --- | --- | --- |
| a tenth | 0.4495, 2.28 µs | 0.880, 3.62 µs |
| a quarter | 0.4493, 2.29 µs | 0.889, 3.67 µs |
| **a half** | 0.4493, 2.29 µs | 0.894, 3.71 µs |
| a half, of five times as many messages | 0.4498, 2.28 µs | 0.900, 3.77 µs |

## `saturated`

A fat tree at 0.95 carries 0.948 in a long run, and 0.932 from 25 to 70 µs. It was called saturated, because 1% more was created than delivered in every quarter.
Near its limit a queue grows as a random walk does, with the square root of the time. So growth now has to be twice that of one such walk for each source.

That alone silenced a true overload: an 8×8 torus at 0.6, which carries 0.58. A short run can't tell the two apart. Both now get `not_steady`, which says so and asks
for a longer run. With ten times the messages the torus is `saturated`, and with four times the fat tree has no warning.

One overloaded link among thousands does not show in the counts: the network above carried 0.200 of 0.2. But that link is never idle, and the slowest messages
took 37 µs in the first quarter and 130 µs in the last. Both signs are needed, since at 0.95 some link is always full for a while. The link is found from
the ports' counts at the end, and the run only keeps one maximum more for each message. In return, the quarters' edges are now worked out once, and not twice a message.

The first version called `corvane-19k` saturated. Its most popular server's link is indeed full, and messages behind it get slower, but the clients wait for
their responses, so that queue is bounded. The sign is now ignored while such a job runs throughout the window.

## `not_steady`

"Queues were still filling" was raised by faults, and by chance in a 4×4 mesh at 0.7. It is no longer given if a fault or other traffic starts in the window,
or if the stream had already run for over half of the window's length. Counting each source as one sample, and not each message, was not enough for the mesh.

## `buffer_limited`

Packets wait for credits behind any congestion, so stalls prove nothing. Timing each credit would have cost every hop. Instead, at the end, each link that
stalled often is given the time that its bytes need at the rate that its credits allow. Buffers are blamed only if that is longer than any link needed for its bytes
alone. That holds however much of a run is idle, and is false in an incast, where the last link is the slowest.

## `window_limited`

Its 3% was a share of all senders' time, and in a ring two senders of 128 pace the rest. Each sender now adds up its own stalls, in a box that exists only once it has
had one. Keeping them in the statistics instead would have put a row for each sender into every worker's ledger.

## Partial results

Having the workers finish their LPs at the last cut would have needed a new kind of ending in the recovery protocol, and would not have helped `report`. A checkpoint has
all that is needed, so both read one: each file is boiled down to a small ledger, on whichever machine holds it. The random scenarios compare it with the sequential run's at a random time.

For the main job at 30 µs on 8 workers, it adds 0.7 s after the run's `wall_s` of 5.7, and the report of that commit takes 1.5 s.

## The forecast

`check` used to take one router for each packet of a collective, an RPC or a trace. It now follows a sample of their flows.

| scenario | forecast, billions of events | real events |
| --- | --- | --- |
| the main job | 2.0 | 2.17 |
| `fat-tree-collectives` | 1.8 | 1.62 |
| `hyperx-hot-spots` | 1.2 | 1.39 |
| `torus-short-links` | 2.0 | 2.14 |

The number of machines follows from the same estimate, and so rose from 12 to 19 for `fat-tree-collectives`. That was not timed on a cluster.

## What they miss

- A link that a stream alone overloads goes unremarked if a job runs beside it throughout the window.
- `buffer_limited` assumes full packets on one virtual channel, and says nothing where a full link hides a short buffer.
- Closed-loop traffic has no steady window, and is measured whole.
