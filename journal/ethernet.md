# Ethernet: few events a packet, and one case that missed

**The problem.** A credit port books a packet's departure, its arrival and its credit at once, which a later pause or a more urgent packet can't undo. An
Ethernet switch needs real queues, and its transports need per-flow state that the credit NIC lacks. Neither was to slow the main job, whose `Event` is 36 bytes.

The model was written from notes on how uet-htsim and conweave-ns3 behave (*the description* below), and not from their code. It was then compared with 20 cases measured on them ([the comparison](../docs/ethernet.md#how-it-compares)).

## Events

| choice | what it saves | what it costs |
| --- | --- | --- |
| A data packet that finds its port idle is sent at once. | A wake-up at each idle hop. | It can't be marked for a burst that comes while it is leaving. |
| A packet is marked as it starts to leave, by its queue with itself in it. htsim marks at the last bit, by what is behind. | An event at the end of every transmission. | Under NSCC the counts of marks are within 7% of the reference's. |
| Control packets are booked ahead, as on a credit port, since nothing overtakes them. | A queue, and a wake-up for each. | A data packet behind them is woken twice. A pause frame overlaps them. |
| DCQCN's three clocks are run up to the present when the flow is touched. | A timer every microsecond for each flow. | Nothing: the rate matters only when a packet leaves. |
| One timer for each flow, which is not moved. | A timer for each packet. | A scan of the window when it goes off. |

A data packet then takes 13 to 14 events on three tiers (`halves8192`, `perm1024_oblivious`), with its share of the acknowledgements, and 11 under RoCE on two.

`ai-131k` takes 7.4 events a packet. Run side by side on 8 workers each, on a busy machine, it took 202 core-seconds and 2.5 GiB, and the main job at 8592cfd took 217 core-seconds. It has not been timed on 32 idle cores.

The main job's first 30 us took 23.9 core-seconds before Ethernet was added and 24.2 after, with the same digest: means of four runs side by side, which themselves ranged from 22.7 to 25.4.

## A frame in 34 bytes

An acknowledgement needs two ends, a sequence number, an entropy, a map of 64 packets, a cumulative number and a count of bytes, beside what routing keeps. It fits because:

- There is no flow id. The sequence number finds the flow, and the flow's identity in the hash is a random base for its entropies, as with a UDP source port.
- Endpoints take 24 bits, and the cumulative number is a 16-bit distance. That limits a flow to 32,767 packets past its first gap.
- The map's start follows from the flags, and it lies where a data packet has its time of sending.

A message's manifest goes ahead as it does between credit routers. A `close` follows it when the sender is done, so a receiver forgets every flow, failed or not, and knows when to write the row with `acknowledged_ps`.

## Bytes in flight are computed, not counted

The description raises and lowers a counter at five places. Here it is what has been sent once, less what waits to be sent again, less what the receiver has counted. It can't leak when a timeout was too early, so a window can't close for good.

## RCCC: three readings of one paragraph

The first run met 129 of 134 figures, and all five misses were of `poisson_rccc`. No constant was changed. The description had been read as what a sensible receiver would do, and not as what it says:

| reading, cumulative | `outcast_rccc`: the lone flow | `poisson_rccc`: mean, small flows' p99, end | retransmitted |
| --- | --- | --- | --- |
| first version | 185.6 us | 28.1, 46, 503 us | 11,829 |
| A flow that has ended keeps its turns for unasked grants. | 185.6 | 28.9, 49, 504 | 10,473 |
| The flow that is sending counts among those that wait for the link. | 178.0 | 29.3, 53, 503 | 9,548 |
| A flow joins the idle line each time that it is satisfied, even if it is in it already. | 177.8 | 32.7, 122, 596 | 10,515 |
| the reference | 177.8 | 32.6, 128, 590 | 10,535 |

The last was found from a figure that no tolerance covers. In `outcast_rccc` htsim sent 21,072 grants and warpsim 13,934, and the difference was one for each time that a flow had become active.
With that reading, one seed of each of the three cases gives 21,078, 21,794 and 221,469 grants, where the reference has 21,072, 21,781 and 221,746.

So over half of the small flows' p99 is an accident of htsim's pacer: a trimmed flow that has stopped asking waits behind stale turns. It is the default, since that is what users will compare with,
and `fair_idle_line` turns it off.

Wrong guesses on the way: the request that a waiting flow sends after a timeout, which htsim lacks (with a timeout of 10 ms the run was much the same); taking the total back to the target when a flow that is beyond it asks again
(the mean rose to 29.7 us, and `outcast_rccc` got worse); no rounding of demands, and empty grants that cost four times as much (29.7 and 29.4 us, on one seed).

## Not tried

Letting a busy port send several packets at one wake-up. A packet must be sent a whole lookahead before it arrives, which leaves slack for only one.

## A collapse that never ends

Random scenario 3219 floods one endpoint under `uet` with trimming and no congestion control. From 200 µs on nothing more is delivered: the link carries 781 headers a microsecond, which is all of its 400 Gb/s,
and each brings a retry that is trimmed again. That is what strict priority does, so the model was left as it is, and the pair of keys gets a warning. Ending such a run by itself would need a rule for progress, which was not built.
