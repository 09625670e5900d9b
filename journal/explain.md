# Finding the root of a delay, from outside the model

**The problem.** With an incast planted, the report's ten most congested links were all victims of back-pressure. The link that caused it has no stalls,
because an endpoint needs no credits. Totals for each link can't say who waited for whom.

**The design.** `explain` replays the run on the sequential engine, and a tracer reads each event and what its handler sent. A packet's arrival says when it left and by which link,
so no handler had to change, except that the cold paths that drop a packet now say which one and where. One pass is enough: the packets that fill a buffer leave it before
the credit or resume that frees the link behind it, so their roots are known by the time that they are asked for. [The guide](../docs/explain.md#how-the-blame-is-found) has the rules.

The `events` table was considered and not used. It names no packet and no port, and the main job would write two billion rows.

**Planted causes** (`crates/warpsim/tests/explain/planted.rs`). Each case is a random network of 128 endpoints under uniform traffic at a load of 0.15 to 0.3: one of four topologies with
one of four credit routers, or a fat tree with one of four Ethernet designs. The first cause must be the planted link. Except for a slow router, it must also begin within 20 µs of the plant; and a flood must be named as its traffic.

| planted | right, of 200 | the right link, of 200 | right if every wait is blamed on its own link, of 50 |
| --- | --- | --- | --- |
| incast | 199 | 200 | 26 |
| a slow router, at 3% to 8% of its rate | 200 | 200 | 43 |
| a failed link | 197 | 199 | 50 |
| a PFC storm | 199 | 200 | 0 |

The one wrong link was a sprayed dragonfly, in which ordinary queueing at an endpoint outranked the failure. The other misses were of the time: two failed links lost their first packet late, and two floods were
dated from a burst of background traffic some 21 µs before them. Milder plants were not measured.

**A wrong guess.** A cause was first dated from its first wait that was a quarter as long as its longest. Ultra Ethernet keeps queues so short that background bursts passed that test, and only 90 incasts of 100 were
dated rightly. It is now dated by the stretch in which the sum of its waits most exceeds that of a queue of two packets, which gave 100 of the same 100. The first rule is in
"Add `warpsim explain`: the links at the root of a run's delays, and the events before an impossible state".

**Random scenarios.** The generator's first 550 were explained without a fault, but 5 of the next 3,000 divided by zero: in a FIFO, a packet that had not waited could be given a root.
With that mended, all pass but seed 3219, whose own run is too long to have been tried.

**What it costs other runs.** No digest changed. Under Cachegrind, sequential runs took 0.35% more instructions on `corvane-1k` (10.653 to 10.690 billion) and 1.0% fewer on `examples/ethernet.toml`.
Parallel runs were not counted.

## On all cores

The aim was at most three times the run's own time on the main job. The first replay was on one core, and took 160 s for `corvane-19k`, so the main job would have taken over half an hour.

| option | why it was, or was not, chosen |
| --- | --- |
| Trace the stretches between checkpoints side by side | Every event still costs a microsecond, ten times what it does in the run, and a message that spans two stretches is lost to both. Not built. |
| Keep the tracer's state in the LPs, and use the run's own engine | Every packet and credit would have to carry more, in a second model beside the first. Not built. |
| Give each part of the network a tracer, in a small engine that never speculates | Chosen. A packet's record travels with it and then back to its source, and blame is sent to the link that earns it. |

A tracer hears what blocks the far end of a link up to one lookahead late, but never later than the credit that makes it ask. The planted cases score just as they did above. The parts depend on the layout alone, so
the explanation is the same on any number of cores.

One run each, on 22 cores that other work was using too:

| | the run | `explain` | ratio |
| --- | --- | --- | --- |
| `corvane-19k`, processor time | 16 s | 56 s | 3.4 |
| the main job, processor time | 200 s | 877 s | 4.4 |
| the main job, wall time | 24.8 s | 95.6 s | 3.9 |
| the main job with `--keep-checkpoints` and its fault at 190 µs, and `--since 180us`, processor time | 203 s | 97 s | 0.5 |

**So the aim is still missed.** Fetching a part's state at the start of its turn, and using records again, cut `corvane-19k` from 71 s to 55. Mending a stalled read that had a tenth of the samples only moved them elsewhere.
What is left is spread evenly over cache misses, and about half of it is the replay itself, which has none of the main engine's lanes. A second aim was no more than the run's time with kept checkpoints. That holds only if the user
names a late stretch with `--since`. A wrong guess at the stretch would hide the cause, so it is not chosen for them. The replay that leads to an impossible state is still on one core.

**Perfetto.** The trace of the guide's example was opened in Perfetto's own interface (version 52) in Chromium. It had all 122 slices, and reported no errors of import.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### How the blame is found

**A wait** is blamed on the link that the packet waited for, if that link was busy for nine tenths of the time. If the link
stood idle because it had no credit or was paused, the blame passes to whatever held up the packets in the buffer at its far
end, and so on to the root. In a FIFO, it passes to whatever held up the packets ahead.
With flits, a packet's waits are those of its last flit. If its head finds a channel taken, the blame passes to whatever held up the packet that had it.

**A rank's part in a reduction in the network** is one message to itself. A sum waits for its last child, so each packet is followed up the tree by way of that child,
and then down. Its first hop may therefore be another rank's. No link is blamed for a rank that joins late.

**A loss** is blamed on the link that lost the packet, or whose queue dropped or trimmed it. The sender's wait to retransmit is blamed on no other link.

**A message's delay** is its latency, less what it would take on the same path in an idle network, with its host's costs and its window, and without `links.slow`. A message whose packets waited only for each other has none. The delay is shared among
the root causes that its packets met, in proportion to their waits. A loss counts as a wait until the message arrives, and a message that never
arrives is delayed until the run's end. So the time for which congestion control holds a sender back is charged to the queue that
provoked it, though never more than packets were seen to wait there. Causes are ranked by the delay of all messages, inside the measuring window or not.

`explain` does not follow lost acknowledgements, messages inside a server, or a job's dependencies. It blames nobody for
packets that are stuck in a deadlock, since the run's `deadlock_cycle` already names those buffers.
