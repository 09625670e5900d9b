# Replaying traces

**The problem.** Traces come in three formats, with dependencies inside a rank (GOAL) and between ranks (htsim's triggers). They can have millions of lines, yet
a rank's state must stay small, because it is saved whenever it speculates. And a schedule that can't finish must not stop in silence.
Only the chosen options were built; the others are reasoning, not measurements.

**One graph for all formats.** Flows, sends, receives, computations and triggers are all operations that count inputs. The graph
belongs to the model, which is never saved, so a message's tag is just the number of its send, and `Event` did not grow.

**What a rank remembers.**

| option | state | at the end |
| --- | --- | --- |
| a counter for each operation | as long as the trace, in every snapshot | knows what finished |
| intervals of finished operations | small, until two chains interleave and one lags | knows what finished |
| **only what is under way** | as wide as the schedule, however long | must work it out |

Working it out is one pass. Whatever becomes ready does start, so all that happened follows from the roots and from four small
sets: waiting operations, and lost, held-back and unreceived messages. Those merge in any order, so the account is the same on any
number of workers. A rank that posts 100,000 receives at once does pay for them all.

**Telling before the run.** A search for cycles and a count of sends against receives would miss two large sends that face each
other, and a barrier that is one short. So the ranks' own code is run on an ideal network, and the same account is printed. It is a warning
and not a refusal, because with wildcards the ideal order is only one of many, and because a trace that was cut short is still of use. Workers
skip it.

**Triggers between endpoints.** In htsim a trigger acts everywhere at once, which would leave no lookahead. Packets for them would add
load that the file does not have. They travel as a manifest does: no bandwidth, and the least delay that the layout promises.

**When a flow is sent.** htsim's `send_done` means acknowledged. A notification from the receiver would have cost the main job nothing, but
comes too early and ignores lost acknowledgements. The real thing costs one test of a flag for each acknowledgement.

**Order.** Spraying and retries reorder messages, and a wildcard that takes the wrong one can strand a later receive. Each GOAL send
therefore tells its destination that it has started, one more event a message, and arrivals are matched in that order.

**Measured**, on a shared 32-core machine at a load of about 50, so the times are rough. Both ran on a fat tree of 1,024 endpoints, with the
same result sequentially, on 4 workers and on 2 hosts.

| file | `check` | peak memory of `check` | events | sequential | 4 workers |
| --- | --- | --- | --- | --- | --- |
| GOAL, 3.7 million lines, 82 MB | 1.9 s | 289 MB | 10.9 million | 10.3 s | 7.5 s |
| CSV, 2 million rows, 43 MB | 2.3 s | 233 MB | 47.0 million | 20.3 s | 8.1 s |

**The main job's code** is no slower. Eight sequential runs of `corvane-1k` in turn made it look 8% slower, but that was the machine:
with the old and the new program sharing one core at the same time, the ratio of their processor times was 0.99 to 1.01 in all of
30 pairs. The fuzzer ran 780,000 inputs in 150 s and found nothing.

**The weak spot** is that every worker reads the whole file and keeps the whole graph, though it runs only some of the ranks. That has [since been mended](memory.md#traces).
