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

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### GOAL

GOAL is the format of LogGOPSim. It lists each rank's sends, receives and computations, and what each must wait for.

```
num_ranks 2
rank 0 {
  ask: send 4096b to 1 tag 7
  answer: recv 64b from -1 tag -1     // -1 is a wildcard
}
rank 1 {
  hear: recv 4096b from 0 tag 7
  think: calc 1500 cpu 1
  reply: send 64b to 0 nic 1
  think requires hear                 /* once that has finished; irequires: once it has started */
  reply requires think
}
```

An operation is ready when all its dependencies are met, and starts when its `cpu` is free, and for a send its `nic` too. Both
serve in order of readiness. Of those that are ready at the same moment, computations go last: one holds up nothing else of that moment, except what waits for its own start. A send that waits for its nic holds no cpu, so a computation may start meanwhile,
and the send then waits for that too. `tag`, `cpu` and `nic` default to 0, and a tag has 64 bits.

**The order of lines means nothing.** Other ties go by the numbers in the labels and then by their text, as in `s1`, `r2`, `s2`, `r10`. Operations with no label come first: by their peer, counting from
the next rank, then by tag and by size. To fix an order, write `b irequires a`.

| operation | holds | finishes |
| --- | --- | --- |
| `calc` | its cpu, for its time | then |
| `send` up to `eager_limit` (default 65535B, as in LogGOPSim) | its nic, for the message's time on an idle link; or, inside a server, its port on the scale-up switch | as it starts |
| a larger `send` | the same | when a receive has taken its message, and a notification of that is back |
| `recv` | nothing | when all of a matching message has arrived |

Matching is MPI's. A message goes to the oldest receive that fits its source and tag, and a receive takes the oldest message. A
message that overtakes an earlier one from its source waits for it. A receive's size is not looked at, and a send of 0 bytes carries 1.
A large send's data leaves at once, with no handshake. LogGOPSim's overheads
(o, g, O) are left out: write them as `calc`. So is its compiled `.bin` format.

A schedule has a job's timeline, which shows when each rank computes, and when one of its receives waits.

#### Ranks with several nics

In ATLAHS's traces of AI jobs, a rank is a server and each `nic` is one of its GPUs. Give each an endpoint:

```toml
[[traffic]]
kind = "trace"
file = "run.goal"
nics = 4          # rank r's nic n is endpoint 4r + n
```

A send leaves by its `nic`, and arrives at the same nic of its peer. Nics beyond `nics` share the endpoints in turn.
A rank runs at its first endpoint, so a message on another takes a notification longer at each end. In [a server](../docs/jobs.md), that is the latency of its scale-up switch.

Without `nics`, all of a rank's nics share one endpoint's link, and a warning says so. `nics = 1` says that this is meant.

### Connection matrices

These are htsim's lists of flows. A flow starts at a given time, or when other flows set off its trigger.

```
Nodes 4
Connections 3
Triggers 1
0->1 id 1 start 0 size 100000 send_done_trigger 1
2->1 id 2 start 5000 size 100000 recv_done_trigger 1
1->3 id 3 trigger 1 size 200000
trigger id 1 barrier count 2
```

A flow is one message, and on Ethernet a connection of its own. It signals its `recv_done_trigger` when all of it has arrived, and its `send_done_trigger` when every packet
has been acknowledged (with `transport.kind = "none"`: when a notification of its arrival is back). `oneshot` starts all its flows at the first
signal, `barrier` at the `count`-th, and `multishot` starts one more at each, in the order of the file. Signals beyond those do nothing.

**A matrix in which any `start` is above zero needs a `time_unit`.** uet-htsim reads microseconds (`"us"`), and htsim's older programs picoseconds (`"ps"`).

An endpoint sends its flows in the order of their start, as far as their windows allow, with this model's transport and not htsim's.
`prio`, `addon`, `msg` and `failure` lines are left out, each with a warning. For priorities, give each its own file and `class`, and for failures use `[[faults]]`.

### ns-3's lists of flows

This is the `FLOW_FILE` of HPCC's simulator and its descendants, SimAI's among them:

```text
2
2 1 3 100 200000000 2.0      # source, destination, priority group, port, bytes, start in seconds
3 1 3 100 5000000 2.000001
```

Nodes have the numbers of their topology, even if its switches come first. Each flow is one message, and on Ethernet a connection of its own.
The port may be left out. All flows have the entry's `class`, with a warning if their priority groups differ. As in ns-3, only the declared number of flows is read, and any more get a warning.
A list is refused if it may have the columns of ns3-rdma, which end in packets, a start and a stop: if each flow's size is below its start.

### SimAI's workloads

These are the files that AICB writes, such as [the example's](../examples/simai-workload.txt). They begin with `HYBRID_TRANSFORMER_FWD_IN_BCKWD`, `HYBRID_TRANSFORMER` or `MICRO`.
A workload is [a job](../docs/jobs.md) of one iteration, with its figures, its timeline and its `algorithm`. It has `all_gpus` ranks, or else as many as fit.

Each layer has three phases: forward, the input's gradient and the weights' gradient. A phase computes for its nanoseconds, and then does its collective, whose size is the whole vector.
Every rank goes forward through the layers and then back, and recomputes from `checkpoints` where `checkpoint_initiates` says so. It waits for each collective and for the layer's update time after it,
except for those of the weights' gradients, which run one at a time beside the rest.

| a collective such as | is among | that are so far apart |
| --- | --- | --- |
| `ALLREDUCE`, in the first two phases | t = `model_parallel_NPU_group` ranks | 1 |
| `ALLREDUCE`, in the third | d = `all_gpus`/(t × `pp`) | t |
| `ALLTOALL_EP` | `ep` | t |
| `ALLGATHER_DP_EP` | d/`ep` | t × `ep` |

A file has the layers of one stage. All `pp` stages run them side by side, with no bubble and no messages between them, and a warning says so. SimAI's packet simulation does the same, but counts the stages as more replicas.
It also skips `BROADCAST`, rounds small forward collectives up to 4 KiB, and runs only the first line of a `MICRO` file. Here every line runs as it is written.

### Notifications between endpoints

Within an endpoint, a dependency or a trigger acts at once. Between endpoints it needs a notification, which takes no bandwidth, and is never lost.
It takes as long as the links and routers of an idle shortest path between the two, or their scale-up switch, and a picosecond at least.
A trigger lives at the source of the first flow that waits for it, so notifications go there from
the flow that signals it, and from there to the flows that it starts.

### Large traces

A trace of 2 GB runs on a host of 4 GB. Each host compiles the file once, on all its cores, and its workers share the result. So do entries that name the same file with the same keys,
unless it is Chakra's or SimAI's, whose collectives depend on where the ranks are. A large result is kept on disk, in `TMPDIR`, and a host needs in memory only the parts that its own ranks use.
[The journal](large-traces.md#measured) has the time and the memory for each format.

**A trace of over 256 MiB is not copied**, however small it is gzipped, into `job.json`, nor sent to other machines. Each of them needs it at the same full path, and so do `verify` and `explain` later. They check its hash.

One rank's block of a GOAL file, or its Chakra file, is held whole while it is compiled, in about ten times its size.
A rank's own state, which is what checkpoints and speculation save, has only the operations that are under way.
A gzipped file that is read whole, such as a topology or one of Chakra's, must unpack to less than 1 GiB.
A trace can have 2²⁹ operations, and last 20 hours.
