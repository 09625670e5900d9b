# Time and memory that do not grow with a run's length

All figures are from a shared 32-core machine, so the times are rough. "Before" is commit 47b31c8.

## The backlog of an overloaded source

**The problem.** In an incast of 15 sources, 4 workers took 0.5, 2.0 and 7.2 s for 2,000, 4,000 and 8,000 messages a source, and all of it was booked as useful.
Each source's queue was saved whole in every round. With 63 sources of 300,000 messages, the queues took 743 MiB.

**The constraint.** An LP has one stream of random numbers, which its traffic entries and its link's losses all draw from. Giving each entry a stream of its own
would make a backlog a counter and a cursor, but every result would move as if the seed had changed. We wanted every packet to do what it did.

**The design.** A queue stores eight messages. For the rest, a cursor runs the endpoint's open-loop entries again, in the order of their timers, from a copy of the
random state. The writer checks each prediction against the real message, and logs a correction of about a dozen bytes if it is wrong. So a wrong predictor can
cost memory, but can't change a result. Messages that wait for a full window use the same queue, with a cursor that passes over other destinations.
We considered plain runs of consecutive draws, and did not build them: two entries at one endpoint, or one hot destination, break every run.

**What is still logged.** A trace's or a collective's messages, and one message after each draw of a lossy link. How those draws fell between the messages is
information that only the network's history holds.

**Checked** on 300 random overloaded scenarios with mixed entries, windows, losses and failures: the digest and the table of messages were those of 47b31c8.
With the old and the new program sharing one core, `corvane-19k` took 9.26 and 9.24 s of processor time, and 10.25 and 9.21 s when saturated.

## Other large states

Short queues at the sources were not enough. With `router.buffer = "16MiB"` the routers' own queues are long, and the incast took 3.7 s for 2,000 messages and over 30 s
for 8,000. The window of that time counted saving as waste, but forgave waste up to the time that a worker waited, and workers were waiting for each other's saving.
So the part of a snapshot above 8 KiB became a debt, which only running events repaid. The same runs took 0.25 and 1.4 s.
That debt [has since gone](window-rule.md#the-debt-for-large-states), because the window's trials time saving along with everything else.

The plain incast was then linear, but at first missed its target of twice the sequential time on 4 workers: 9.2 s against 1.7 s, and 17.3 against 3.5 with acknowledgements.
It has 4.4 events in each lookahead, so there is nothing to share. At a fifth of the size, where the sequential run takes 0.37 s, no window helped:

| `--optimism` | `none` | `200ns` | `1us` | `5us` | `unbounded` |
| --- | --- | --- | --- | --- | --- |
| seconds | 1.26 | 2.10 | 2.55 | 1.73 | 1.45 |

Such a run is now left to one worker, in solo rounds, and [those were made cheaper](window.md#the-cost-of-a-thin-round). **It meets the target.** On a quiet machine it took 2.95 and 3.01 s on 4 workers against
1.78 and 1.79 s sequentially. With acknowledgements it took 4.47 and 4.60 s against 3.26 and 3.29 s.

## Lost transmissions

A sender kept every unanswered transmission, so as to tell a late acknowledgement from a duplicate. With 2% loss a small checkpoint tripled between 1 and 4 ms.
Now it keeps the last eight whose packets are settled, and counts the rest. The first version (c8f11d9) also kept the last few late acknowledgements, to catch a
duplicate soon after its twin. That made a miss unlikely and not impossible, so it gave way to a plain rule: a run with a planted duplicate forgets nothing.

A receiver kept each message that had lost a packet for good, since nothing told it so. With 10% loss and no retries, a small checkpoint grew from 43 to 166 kB between 1 and 4 ms.
The sender could say when it gives a packet up. But that packet may only be late, so results would change, and a sender with no transport knows nothing. So whoever drops a packet tells its
destination, which counts the drops: when they equal the transmissions that a packet may have, it will never come. These are maintenance events, so only their count and the digest change.
They are not sent with the default of 8 retries or more. The window then lets so few messages fail that it is not worth changing every such run's digest.

## A storm of rollbacks

**The problem.** With `--optimism unbounded --memory 16MiB`, a worker of `corvane-19k` with only its chains of requests took 222 MiB, against 23 with no optimism. The test of the limit paused a worker of a run that
never came near it, so it could not fail. The target is twice the limit above a run with no optimism.

There were two causes. Pages of the history counted the length of their lists and kept the capacity, and free pages counted nothing, so in time every page had the room of a router's snapshots.
Now a page counts its capacity, unconfirmed sends count their trees as half full, and free pages keep an eighth of the quota at most.

That was enough where each worker has a core. But a thief allocated a stolen block's history from its own arena, and an arena never shrinks, so on a busy machine each grew towards the whole host's quota.
A thief now allocates from the owner's arena while the block speculates. Turns that run only safe events keep their own, and so do not contend for a lock.

| a worker's peak in MiB, on `corvane-1k` with a limit of 6 | before | counting capacity | … and the owner's arena |
| --- | --- | --- | --- |
| 2 workers | 42 | not run | 10 |
| 6 workers on 2 cores | 116 | 24 | 10 |

The last column also counts each send once more, for the mail. Those two runs are now tests. The run of `corvane-19k` takes 40 MiB.

**What falls short.** An arena grows by huge pages of 2 MiB, and a calendar whose events are spread thinly has a page for each bucket. So under a limit of 1 MiB a worker took 2 to 4 MiB more than with no optimism.

## Creep

Every queue meets a burst sooner or later, and kept that capacity. Now a queue that is a quarter full moves to a smaller allocation. Apart from peak capacity, each
virtual output queue that had *ever* held a packet kept its first allocation and its place in a table, and each endpoint that had ever filled a window kept its lists.
Those now exist only while they hold something. We did not measure the causes apart.

On `corvane-19k` with fifty times its traffic and 4 workers, the workers together held, between checkpoints:

| virtual time | 1 ms | 2 ms | 3 ms | 4 ms | 7 ms |
| --- | --- | --- | --- | --- | --- |
| before, MiB | 176 | 183 | 204 | 217 | not reached |
| after | 168 | 166 | 166 | 166 | 166 |

A checkpoint adds up to 10 MiB for a moment. The earlier program ran on busier cores, and so took more checkpoints on the way.
The first 30% of `corvane-long` itself showed no trend after its second minute on 8 workers. But on 32 workers, the first 78% [still grew by 11%](../docs/performance.md), ever more slowly.

It is not the model: on `corvane-19k` with a hundred times its traffic and 6 workers, a checkpoint stays at 12 MiB from 1 to 8 ms. Most of the growth was in the host process, which holds no LP.
Checkpoints pass through its threads, and glibc keeps what each thread has freed, with limits that rise to fit the largest block so far.

| the host process, MiB between checkpoints | early | at the end |
| --- | --- | --- |
| before | 37 | 108 |
| `malloc_trim` after each commit, which spares the end of each thread's heap | 35 | 101 |
| fixed limits, of 2 MiB for mapping and 4 MiB for trimming (4 workers) | 37 | 69 |
| every block over 128 KiB mapped by itself | 10 | 11 |
| **`malloc_trim`, and limits of 4 MiB and 1 MiB** | 14 | 16 |

Mapping smaller blocks does best, but each large frame between hosts would then fault its pages in; we did not measure what that costs.
**The workers' shared heap still creeps**, from 123 to 153 MiB in that run on an overloaded machine. By inference, that is because each arena keeps its own peak while LPs move between workers.
`corvane-long` itself has not been run again. [Later](bugs/memory-grows-with-the-time-series.md), a process was given one heap, and zones were made to share their free room.

## The time series

With the backlog gone, the 63 sources still took 218 MiB: their run lasts 6 s, which is 630,000 intervals of the time series. Older intervals are now packed
into a few bytes each (`Series`). A worker peaks at 53 MiB and the sequential run at 174, mostly while the table is written. The series still grew with the run, until [it was sent to disk](bugs/memory-grows-with-the-time-series.md).

## Traces

Each worker was sent the file, parsed it and kept the graph. Now a host compiles it once, into tables of fixed-width entries in the order of ranks, in sealed shared
memory that workers map. A private copy that workers inherit would be shared too, but each would count all of it as resident. What a receiver needs of another
rank's send is in a table of 5 bytes an operation, so that it does not touch that rank's records.

For a ring of 10.75 million lines (258 MB):

| | a worker's peak | from starting workers to their first progress | from launch to that |
| --- | --- | --- | --- |
| 4 workers, before | 1,274 MiB | 5.7 s | 12.8 s |
| after | 120 MiB | under 0.1 s | 7.0 s |
| 5 hosts, before | 1,274 MiB | 6.8 s | 23.5 s |
| after | 110 MiB | under 0.1 s | 15.5 s |

The rest of the start is the launcher, which parses the trace, gives it a dry run and writes `job.json`, and then each host's own parse. Those processes still hold the text.
On 200 random scenarios with all three formats, the latencies, counts and reports of waits were those of 47b31c8.

### Reading the file

That left the text in memory twice, the operations both in a draft and in the tables, the tables both in a list and in shared memory, and `job.json` built whole to be written and parsed whole to be compared.
Now the parser borrows the text and fills the tables themselves, tables move in pieces, `job.json` and the hosts' configuration are streamed, and hosts on the launcher's machine map its compiled trace.

| to 1 µs, two runs each on a busy machine | 8592cfd | now |
| --- | --- | --- |
| a ring of 10.75 million lines (265 MB), one host: the largest process | 981 MiB | 682 MiB |
| … from launch to exit | 6.0, 6.0 s | 5.3, 5.0 s |
| with `--hosts 5`: the largest process | 1,132 MiB | 803 MiB |
| … from launch to exit | 14.6, 11.9 s | 8.4, 7.2 s |
| 10 million lines of CSV in the order of time (245 MB), one run to 5 µs | 1,166 MiB, 6.6 s | 1,092 MiB, 6.4 s |

The ring's peak is now its text and its tables, once each. The CSV file gains little, since its largest table is there twice while it is sorted by rank. The time that is left is parsing and the dry run.
A faster tokeniser and one search of a tree in place of two gained nothing that could be told from noise, and were dropped.

## What `check` predicts

It counts the program, the devices, the packets in flight by Little's law, waiting messages, routing tables, traces, the time series and rows.

| sequential run | peak, MiB | predicted before | predicted now |
| --- | --- | --- | --- |
| `corvane-19k` with no traffic | 38 | 83 | 37 |
| with 40 messages an endpoint | 90 | 83 | 74 |
| … and `records = ["messages"]` | 205 | 83 | 187 |
| with 64-byte packets | 571 | 83 | 564 |
| at a load of 1 | 260 | 83 | 102, and says that saturation fills the buffers |
| `corvane-1k`, all to all | 47 | 73 | 41 |
| `corvane-1k`, recording events | 391 | 5 | 395 |
| a graph of 6,000 routers | 83 | 56 | 73 |
| the 63 sources | 174 | 0.3 | 150 |
| the ring trace | 1,030 | 473 | 1,051 |

The constants were fitted to these same runs. Four workers held 60 to 450 MiB where one process held 38 to 260, the more the busier the machine was.
