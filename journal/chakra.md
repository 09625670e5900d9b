# Reading Chakra traces

**The problem.** The reader was written against five generated traces, and ignored whatever they did not use. Host and GPU nodes took turns, `involved_dim` was dropped, a group's
collectives all overlapped, and no recorded trace could be read at all. So every field was gone through, with the question whether to ignore it gives a wrong figure.

The sources were mlcommons/chakra at `9eed4e3` (the schema, the converter, the linter), ASTRA-sim at `4ce9ecf` (`Workload.cc`, `HardwareResource.cc`, `Sys.cc`), STAGE's
backend, and PyTorch's `ParamCommsUtils.hpp`. ASTRA-sim was read, and not run.

## Field by field

| field or attribute | what ASTRA-sim does | here |
| --- | --- | --- |
| `is_cpu_op` | A slot for the host beside that of the GPU. Exposed communication is all but the GPU's time. | The same. STAGE writes it as an integer, so either type is read. |
| type 0, invalid | skipped | Takes no time. It was refused. |
| types 2 and 3, load and store | Beside the GPU, for a time that the size and a model of remote memory give. | Beside the GPU. With a size and no duration they took no time; now they need `storage_bandwidth`. |
| types 8 and 9, `storage`, `data_op` | refused | As loads. Only a file operation's size counts: pages and blocks are its bytes seen again. |
| `num_ops`, `tensor_size` | A roofline of both. | The same, with `host.flops` and `memory_bandwidth`. A duration wins, if there is one. |
| `involved_dim` | Dimensions of the network, unless a group is named. | The same, of `dimensions`. A fabric here has no such grid, so it can't be guessed. |
| `pg_name` | From a file or the metadata node. `"0"` is all. | The same. Only the file was read. |
| `comm_group` | not read | STAGE's older name for it. Its collectives ran among all ranks. |
| `comm_size` | Bytes, of the rank's input. Members are not compared. | They must agree, except in an all-to-all. STAGE counts elements of a width that no file gives, so `element` stays the user's. |
| a send | Ends when the network has taken it, and holds the one slot for communication. | It ended at once, so what followed it overlapped it for nothing. Now it lasts for its time on an idle link. Congestion does not lengthen it, since a job hears no acknowledgements. |
| `comm_src` of a send, `comm_dst` of a receive | Must be the rank's own. | The same. It shows files that are numbered wrongly. |
| `stream` | not read | A stream's kernels keep their order. The converter leaves that out, so a collective could start before the kernel ahead of it. Computations of two streams still take turns, as in ASTRA-sim; Chakra's own trial run overlaps them. |
| `ctrl_deps` | Refuses the converter's node 0. | In a trace from PyTorch they are callers. One that is missing or comes later is not waited for. Elsewhere only node 0 may be missing. |
| `inputs` | The metadata node's groups. | Also the peer of a send or a receive, which the converter does not write. |
| sint, fixed, float and double values | | Read as numbers. They were refused. |
| `comm_priority` | Orders chunks, under one policy. | Not read: a group has one collective at a time. |
| `start_time_micros`, `tid`, `outputs`, a communication's duration | not used for time | not read |

Two differences are meant. ASTRA-sim has one slot for all of a rank's communication, while here different groups overlap, as NCCL's communicators do. And it gives a free GPU
the ready node with the lowest id, while here it goes to the one that has waited longest.

## One order for a group's collectives

| option | verdict |
| --- | --- |
| The order of the file | Deadlocks all three of STAGE's samples. |
| Each rank takes whichever is ready first, as in ASTRA-sim | Two ranks may pick different ones. ASTRA-sim then pairs them regardless; here they would wait for ever. Not built. |
| The group's first rank decides, and tells the others | Adds messages that no library sends. Not built. |
| Play the trace with communication that takes no time | A collective behind a long transfer would be put first, and hold up the rest. Not built, but a test has the case. |
| **Play it with each transfer's time on an idle link** | Chosen. The order becomes one more dependency of each collective, so the executor knows nothing of it. |

The order is fixed before the run, as a real program's is. It depends on the links' bandwidth, and not on congestion.

The samples, on one switch of 400 Gb/s with `host.flops = 4e14`. Their collectives, sends and bytes did not move. The changes were not timed one by one.

| trace | before | after |
| --- | --- | --- |
| `dense-dp2-tp2-pp2` | 4.396 ms | 4.779 ms |
| `dense-dp2-tp4-pp4` | 4.026 ms | 3.823 ms |
| `moe-dp2-ep4-pp2` | 2.218 ms | 2.222 ms |
| `all-reduce-8`; `ring-as-sends-8` | 55.76 µs; 104.8 µs | the same |

It was a wrong guess that turns could only lengthen a trace. The second got shorter, probably because a micro-batch that does not share its links leaves its stage sooner.

## Recorded traces

Chakra's history has one rank each of four recorded jobs. Each was given to eight ranks, outside the repository, and all four finish.

| trace | nodes | collectives | what it taught |
| --- | --- | --- | --- |
| `chakra.0.et`, 2023 | 3,664 | 7 | Many callers are missing, and the host's calls have the type of a collective but no size. |
| `llama_chakra.3.et`, 2023 | 27,855 | 99 | 13,218 control dependencies are on later nodes, some of which wait for the earlier one. |
| `chakra.0.et`, 2024 | 11,347 | 14 | Only node 0 is missing. It has no groups. |
| `linked.0.et`, 2026 | 592 | 0 | It has streams. |

A fifth is of the host alone. It would run and send nothing, so it is refused. **No recorded trace with sends was found,** so the reading of their peers rests on PyTorch's source alone.

## A missing last file

Three files of four are a whole trace of three ranks, so something else must tell. PyTorch's metadata does, and so do `dimensions` and a file of groups that lists every rank.

To refuse every other trace with fewer files than endpoints is the simplest rule. It would also refuse each released scenario that runs a small trace on a large network, such as
`a_what_if_notices_that_files_of_a_trace_have_come_or_gone` with its four ranks on eight endpoints. So a trace still runs, with the warning, if its files divide the endpoints evenly and
are more than one short. That misses the loss of exactly half of the files, and a loss such as that of one file in four on twelve endpoints.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Chakra traces

A [Chakra](https://github.com/mlcommons/chakra) trace records what each rank of a real or generated job does. Name rank 0's file:

```toml
[host]
flops = 4e14

[[traffic]]
kind = "trace"
file = "llama/trace.0.et"
element = "2B"   # STAGE counts elements, and ASTRA-sim's examples count bytes
```

Rank N's file is `trace.N.et`. A node starts when all its `data_deps` and `ctrl_deps` have finished, whatever the file's order. As in ASTRA-sim, a rank has
a GPU and a host, which work side by side. Each does one thing at a time, in the order in which those became ready, and then by id. Only the GPU's time counts as computing, and
the rest of what the trace takes on a perfect network is its bubble.

| node | what it does |
| --- | --- |
| compute | Takes its `duration_micros` on the GPU, or on the host if it has `is_cpu_op`. With no duration it takes `num_ops` / `host.flops`, or `tensor_size` / `memory_bandwidth` if that is given and longer. |
| load, store, storage, data operation, metadata | Takes its duration, or else its size / `storage_bandwidth`. These run one at a time beside the GPU, or on the host with `is_cpu_op`. |
| collective | Runs by `algorithm`, as in a training job. `comm_size` is a rank's input, so that of an all-gather is a block. In an all-to-all each rank may have its own, which it splits evenly, and the largest decides the default algorithm. A barrier is an empty `bruck` all-gather, and a root is its group's first rank. |
| send | Finishes when its message has arrived, as in ASTRA-sim, and word of that has come back. That takes the latency of an idle path. It does not wait for the receive to start. The k-th in its file with some `comm_dst` and `comm_tag` is for the k-th such receive. |
| receive | Finishes when all of that message has arrived. |

The recorded duration of a communication is not used, and nor are `start_time_micros`, `tid` and `comm_priority`.

#### Groups

| a collective has | its ranks |
| --- | --- |
| a `pg_name` (or `comm_group`) | Those that `trace.json` lists for it, as in `{"1": [0, 1]}`, or else those that the trace's own metadata does. `"0"` is all ranks by default. |
| an `involved_dim` that leaves a dimension out | Those that differ from its own only in the dimensions involved. Give the grid, as in `dimensions = [8, 4]`: the first varies fastest, as in ASTRA-sim's `npus_count`. |
| neither | All. |

The k-th collective of a group is the same one in each member's file. **A group's collectives run one at a time,** and those of different groups overlap. All members keep one order,
which is that in which the collectives become ready when the trace is played on an idle network before the run.

#### Traces from PyTorch

The output of `chakra_trace_link` and `chakra_converter` is read as it is. Groups come from its `process_group:init` node, and the peers of sends and receives from the arguments of
their calls. The kernels of one `stream` run in the order of their ids, as far as their dependencies allow. A trace of the host alone is refused, since it has none of its communication.

Mind two things that such a trace lacks. It seldom says that a kernel waits for one on another stream, so communication may overlap more than it really could. And a host's call that waited for
the network keeps its recorded duration. Both make the job look less sensitive to the network than it is, so a warning names the first node of either kind.

#### What is refused

A trace is refused, with the file, the node and the reason, if a file is damaged or missing, if a dependency, group, peer or counterpart is not there, if counterparts differ in size or type,
or if nodes wait for each other, even by way of other ranks. It is also refused if it needs `host.flops`, `storage_bandwidth` or `dimensions`, and the scenario lacks that key.

A trace that has lost its last file looks like a smaller job. So one with fewer files than there are endpoints needs `endpoints = { count = N }`, unless PyTorch's metadata, `dimensions`, or a
`trace.json` that lists every rank tells their number, or it is one file that never communicates. One with more files than PyTorch's metadata tells is refused too.
