# Utilisation in the measuring window, and warnings that can be trusted

Its rules for overloads were replaced by [one test](one-test-of-overload.md).

[A later entry](measuring.md) tightens `saturated`, `not_steady` and `window_limited`.

## Utilisation

A link's utilisation used to be its bytes divided by the time of the last real event, which is often an idle retransmission timer. In
`examples/ai-cluster.toml` the busiest link was given as 17.2%, and as 0.17% with `retransmit_after = "50ms"`. It is 70.1% in both.

A port fills its cache line exactly, so a second counter for the window did not fit. Three ways round that were considered, and only the last was built.

| option | verdict |
| --- | --- |
| Narrow another field of the port | The only candidate is the count of waiting bytes, which adaptive routing reads and large buffers could overflow. |
| An event at each edge of the window | It would change the digest and the count of events. |
| Read the port's one counter when a booking passes an edge | Chosen (`meter.rs`). It takes a few comparisons a packet, and 8 bytes a port that are touched twice in a run. A packet that straddles an edge counts in part. |

Its cost in time was not measured, since the machine was shared. The main job's digest is unchanged.

A window with no `to` ends at the last delivery, which no single router knows. The rows of links and endpoints then wait in the
statistics until the totals are in.

## `saturated`

The first version (271f75d, replaced in a4c29c7) cut the window into quarters, and asked whether the mean latency of the messages
created in each was higher than in the one before. It found the knee in three sweeps of load. But it missed a ring of 16 that carried
0.30 of an offered 0.6, with a mean latency of 152 µs and a median of 82 µs. The likely cause is that the ring starves some senders,
whose latency depends more on when the others stop than on when their message was created.

Now it counts messages: in every quarter, 1% more must be created than delivered. A network that is merely filling up could pass that
test in a short run, so the queues must also gain a message for each sender after the first quarter. Neither version needs any state
in an endpoint.

| network, under uniform traffic | last quiet load: offered, accepted | first `saturated`: offered, accepted |
| --- | --- | --- |
| 4×4 HyperX, minimal | 0.8, 0.800 | 0.9, 0.846 |
| 4×4 HyperX, Valiant | 0.3, 0.300 | 0.5, 0.488 |
| 8×8 torus | 0.55, 0.550 | 0.6, 0.579 |

## `not_steady`

When a stream's senders run out of messages follows from the scenario: a sum of exponential gaps. The drain is taken to begin at its
first decile. Only the entry that the window mostly measures is judged, because a burst amid steady traffic is deliberate.

A first quarter with clearly lower latency than the others counts as warm-up. "20% lower, and by two standard errors" raised a
false alarm on an 8-port switch at a load of 0.85, since successive latencies are far from independent. The rise must now also be 1% of a
quarter's length.

## `window_limited`

A full window proves nothing, since in an incast all windows are full. So the time for which a sender's link stood idle is added up by the
round trip of the acknowledgement that ended it. At the end of the run, each such round trip is compared with the empty network's for one of
its flows, and only those within 20% count against the window. Comparing while the run goes on would have made every worker build
every router's table in a graph.

A permutation of 2 MB messages in a three-tier fat tree at 400 Gbps, with adaptive routing:

| `transport.window` | mean message latency | warned |
| --- | --- | --- |
| 32KiB | 375 µs | yes |
| 128KiB, the default | 84 µs | yes, and it proposes 256KiB |
| 176KiB | 64 µs | yes |
| 256KiB | 57 µs | no |
| 1MiB | 58 µs | no |

An incast of 127 senders with 8KiB windows was blamed on the window at first, although it kept its last link full. The share had
left out of its divisor the time that senders lost to congestion.

The same incast takes 5.2 ms with 8KiB windows and 12.7 ms with the default, because the queues outlast `retransmit_after`. Nothing said so,
which is why there is now `spurious_retransmissions`.

## What they miss

- A trace that offers more than the network carries is not called `saturated`. It is treated as a finite job.
- The 3% of `window_limited` is a share of all senders' time, so one throttled flow among many healthy ones goes unremarked.
- `size_unit` is a guess from the median, and will query a distribution of truly tiny messages until it is given `unit = "1B"`.
