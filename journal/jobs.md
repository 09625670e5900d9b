# Jobs, servers and planes

Its model of training has been [replaced](training.md).

To ask how long a training step takes, an architect had to write an edge list and a schedule of 84,000 operations. And with no costs outside the network, collectives on real
supercomputers were 70% off in the median. [docs/jobs.md](../docs/jobs.md) says what was built. This says why it has that shape.

## One way to run a job

Collectives, training and Chakra traces could each have been compiled to the schedule that GOAL traces use. That holds every message in memory: a ring allreduce among 1,024 ranks is two million
sends, for each iteration. So a job is a `Program` that hands out tasks as they become ready, and one executor runs computations, collectives, sends and receives for all three.
A collective is up to four phases, in each of which a rank finds its next step by formula. A rank's state is the tasks that it has under way.

The old `allreduce` and `alltoall` are cases of this. They keep their timers and tags, so that the check could be exact: `scenarios/bench/fat-tree-collectives.toml` has the same 1.6 billion real events
and the same figures as before. Each algorithm's time on an idle switch equals its formula to the picosecond, and a unit test follows each one's messages to see that every rank hears from all that it must.

Two choices were left open by the keys. A training job has tensor × pipeline × data × expert ranks, as STAGE's traces do; Megatron takes its expert groups out of the data group. And exposed communication
is all of an iteration in which the average rank does not compute, as in ASTRA-sim, so it includes a pipeline's bubble. The timeline tells the two apart.

Chakra's traps are all in what *not* to assume. Running a group's collectives in the order of the file deadlocks, so the order only gives each its tags, and any number run at once. The five sample traces from
ASTRA-sim and STAGE ran unchanged, on one process and on two hosts, and their collectives, sends and bytes equal totals that were counted independently. They are not ours to ship, so the tests write their own.

## The scale-up switch carries messages, and not packets

The benchmark below moves 2.3 times as many bytes within its servers as through its fabric. As packets through a router they would have cost about twice what all the rest does, by estimate, and told us little:
a crossbar of eight ports has no routing, and its only contention is at its ports. So a message is two events, and each port is a time at which it is free. Only that was built. The price is that two messages for one
port arrive one after the other and not interleaved: the last ends when it would, and the first ends early. That price proved too high, and [ports are now shared](scale-up-switch.md).

It sits between the traffic and the NIC, with the host's cost for each message, so both kinds of fabric share it. An endpoint that needs neither has a null pointer, in the place of a flag that moved into the NIC's padding.

With rails, a server's endpoints hang on eight leaves. To keep each server in one block would make those leaves and their 256 endpoints indivisible: 16 pieces in the benchmark, for 32 cores. So a server may be parted, and
a seam that parts one is cut down to the switch's latency, which is about a cable's.

## Planes

A topology is copied by a wrapper, so no topology or routing rule knows of planes, and faults, hellos and detours work unchanged. A router's twins come just before it, with its endpoints, since a link to an endpoint is too short to cut.

The credit NIC has one port in its first cache line, and the main job needs it to stay so. A NIC with several is therefore a second one, behind a trait that is resolved when it is compiled. A whole one-port NIC for each plane was
considered and not built: it would have given each plane a window of its own, and kept a retry on a dead plane.

A transmission is named by its start, which two ports could share. The first cure pushed a port's `free_at` on by a picosecond. The random scenarios failed on four seeds of 400, because the meter takes
`free_at` for the end of something sent. A port now waits its turn.

A second NIC also cost the main job 2.3% more instructions, though it never runs there: functions that had had one caller now had two, and were no longer inlined. They are marked now. With that, `corvane-1k` takes 0.7% more instructions
than before, by callgrind, and it and the main job have the same digests.

## Real machines

`scripts/compare-hardware --fit` finds each cost's effect on each row by one simulation, since steps follow each other and the time is nearly linear in the costs. It then fits them with a loss that forgives outliers.
Only the 273 rows of small jobs are fitted. The 176 others were scored twice:

| model | median error, fitted rows | on the others |
| --- | --- | --- |
| six costs | 8.6% | 20.8% |
| with `eager_rate`, and with halving touching half of its temporary buffer | 7.2% | 19.9% |

The fitted rows show the need for `eager_rate`: on Fugaku and Leonardo the time grows by a fifth or more between 32 B and 2 KiB, which no link's rate explains. But both changes were chosen after we had seen the first
scores, row by row, so the second figure is not quite that of a blind test. It beats the six-term formula's 23.9%, and misses our aim of 18%. We stopped there, since more tries would only have fitted the test.

What is left is mostly not a host's cost. Two of Leonardo's jobs take twice as long for a small step as the others, for no recorded reason. Fugaku's torus is too narrow for distant swaps, so its real wiring must be richer.
Large rings among hundreds of ranks take about twice as long as predicted on both. A handshake that really waits for the receiver, so that every step goes at the pace of the slowest link, might explain some of that, and was not tried.

## The benchmark

`scenarios/jobs/training-4096.toml` is one iteration of 10.6 ms. The aim is two thirds of the packets a second of an Ethernet fabric of 131,072 GPUs. Each was run twice, on 32 cores that other work was using too,
so the wall times are rough:

| | packets | routers a packet | wall | M packets a second | worker-seconds in events | idle | rounds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the Ethernet fabric | 134 M | 3.0 | 19.2 and 16.8 s | 7.0 and 8.0 | 349 and 330 | 20 and 25% | 454 |
| the training job | 206 M | 1.1 | 27.9 and 24.0 s | 7.4 and 8.6 | 143 and 144 | 82 and 79% | 13,800 |

That meets the aim, but flatters it: on rails most packets cross one credit router, and not three Ethernet switches. The job is bound by its rounds and not by its events. Time in which ranks only compute
takes no events, which a test checks.

On 32 idle cores the two took 12.3 and 5.4 s, which is 11 and 38 million packets a second.

**Optimism gains nothing here.** In turn on 32 idle cores, the default took 6.8, 6.3 and 7.2 s, and `--optimism none` 7.0, 7.7 and 6.4, with one digest. The default runs 0.3% of the events on speculation, and saves 3% of the rounds.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Host costs

On real machines much of a collective's time is spent in the hosts' software and memory. By default that costs nothing, and a `[host]` table adds
these costs. [`examples/machines`](../examples/machines) has values that were fitted to three supercomputers.

| `[host]` key | applies to | what it does |
| --- | --- | --- |
| `message_overhead` | all traffic | The sender works for this long on each message before it can leave, on one message at a time. |
| `eager_rate` | all traffic | It also copies each message that needs no rendezvous, at this rate. |
| `rendezvous` | all traffic | A message of the size `from` or larger waits a further `delay` for its handshake. Handshakes overlap, but messages keep their order. |
| `bandwidth` | all traffic | An endpoint's links into the fabric run no faster than this together. Their `load` and utilisation are shares of that rate. |
| `reduce_rate` | collectives | After a step that reduces, a rank works through what it has received at this rate. |
| `copy_rate`, `allocation` | collectives | Before its first step a rank copies data, and pays for touching a temporary buffer if that is of the size `from` or larger. Any message within an endpoint goes at `copy_rate` too. |
| `flops` | training, inference, Chakra | Operations a second, or `inf` if computing is to take no time. A job that counts operations is refused without it. |
| `attention_flops`, `memory_bandwidth`, `memory`, `library.overlap_cost` | training | See Training. Inference takes `memory_bandwidth` too. |

A message's latency includes the first three. Rates are bandwidths: 12 GB/s is `"96Gbps"`. What is copied follows the usual MPI libraries:

| | temporary buffer | copied |
| --- | --- | --- |
| a `ring`, `multi-ring` or `hierarchical` allreduce | a block | the vector |
| `rabenseifner`, `halving-doubling` | the vector, of which half is touched | the vector |
| any other reduction | the vector | the vector |
| `bruck` | the vector | twice the vector, and in an all-to-all also what each step receives |
| any other all-gather, all-to-all, gather or scatter | | a block |
| a broadcast | | |

### Collectives

```toml
[[traffic]]
kind = "collective"
operation = "allgather"
algorithm = "bruck"
size = "64MiB"
group_size = 64
```

`size` is the whole vector, n: all that is reduced, gathered or scattered, or that one rank sends in an all-to-all. Among p ranks a *block* is n/p, rounded up.

In each step a rank sends its messages at once, and waits for those that are sent to it in that step. It does not wait for its own to arrive. Each iteration ends with `compute`.
`kind = "allreduce"` is short for a collective with that operation, and `kind = "alltoall"` for a `direct` all-to-all whose `size` is one block.

**By default a library chooses the algorithm,** as NCCL or MPI would, and the same on any switched fabric. To choose yourself, give `algorithm` a name.
A job that has several operations also takes a table, as in `algorithm = { allreduce = "ring", alltoall = "hierarchical" }`.

Those with a star need p to be a power of two. The last column is the time on an idle switch, where a
message takes α to arrive and β for each byte, and L = ⌈log₂ p⌉.

| operation | algorithm | steps of rank r | time |
| --- | --- | --- | --- |
| `allreduce` | `ring` | 2(p − 1) of a block to r + 1. The first half reduce. | 2(p − 1)(α + βn/p) |
| | `recursive-doubling`* | For d = 1, 2, 4…: swap n with r xor d. | L(α + βn) |
| | `halving-doubling`* | `recursive-halving`, and then an all-gather by `recursive-doubling`. | 2Lα + 2βn(p − 1)/p |
| | `rabenseifner`* | For d = 1, 2, 4…: swap n/2d with r xor d. Then the same backwards. | the same |
| | `direct` | A `direct` reduce-scatter, and then a `direct` all-gather. | 2α + 2βn(p − 1)/p |
| | `bruck` | The same, by `bruck`. | 2Lα + 2βn(p − 1)/p |
| | `double-tree` | Each half goes up and down a binary tree of its own, in C = √(Hn / 16 KiB) chunks, where H = ⌊log₂ p⌋. No rank has children in both trees, which take no notice of servers. A step's chunks go to its peers in turn, in slices of whole packets. Each has at least 8 KiB and counts as a message, but the host pays for whole chunks. Under `uet` and `roce`, no rank runs ahead of the busiest one's NIC. | about (C + 2H − 1)(α + 2βn/C). |
| | `binomial`, `tree` | A `reduce`, and then a `broadcast`. | their sum |
| `allgather`, `reduce-scatter` | `ring`, `pairwise` | For k = 1 to p − 1: a block to r + 1, or to r + k. | (p − 1)(α + βn/p) |
| | `direct` | A block to each of r + 1, r + 2…, in one step. Among servers it takes them a server at a time, from its own place in each, and its own server last. | α + βn(p − 1)/p |
| `allgather` | `recursive-doubling`* | For d = 1, 2, 4…: swap d blocks with r xor d. | Lα + βn(p − 1)/p |
| | `bruck` | For d = 1, 2, 4…: min(d, p − d) blocks to r − d. | the same |
| `reduce-scatter` | `recursive-halving`* | For d = p/2, p/4…: swap d blocks with r xor d. | the same |
| | `bruck` | Its all-gather backwards. | the same |
| `alltoall` | `direct`, `pairwise` | As above. | as above |
| | `bruck` | For d = 1, 2, 4…: to r + d, the blocks whose numbers have the bit d. | L(α + βn/2) at most |
| `broadcast` | `binomial` | For d = 1, 2, 4…: ranks below d send n to r + d. | L(α + βn) at most |
| | `tree` | n to 2r + 1 and 2r + 2, in one piece. | ⌊log₂ p⌋(α + 2βn) at most |
| `reduce` | `binomial`, `tree` | A broadcast backwards. | the same |
| `gather`, `scatter` | `direct` | A block between rank 0 and each other. | α + βn(p − 1)/p |
| | `binomial` | Along a broadcast's tree, the blocks of all ranks beyond each link. | Lα + βn(p − 1)/p |
| `scan` | `bruck` | For d = 1, 2, 4…: n to r + d, if there is one. | L(α + βn) at most |
| `barrier` | `bruck`, `binomial`, `tree` | An all-gather, or else an allreduce, of single bytes. It needs no `size`. | Lα for `bruck` |

#### Among servers

**`multi-ring`** runs a ring through each NIC, as GPU libraries do. It is for a group that spans servers with `scale_up` switches, and has several ranks in each of them:

| operation | each of k rings, with n/k | time that the NICs need |
| --- | --- | --- |
| `allreduce` | as `ring` | 2βn(p − 1)/pk |
| `allgather`, `reduce-scatter` | as `ring` | βn(p − 1)/pk |
| `broadcast`, `reduce` | Chunks follow each other from rank 0, or to it, at the rate of a NIC. There are 8p, or fewer of at least 8 KiB. | βn/k |

k is the fewest endpoints that the group has in any of its servers, but no more than leaves each ring's blocks 4 KiB. A group in one server, or with a lone endpoint in some server, has one ring in the order of its ranks.
So `multi-ring` pipelines a broadcast without servers too.

Each ring visits all ranks, a server at a time, and goes at its own pace. It leaves each server by another NIC than the other rings, and enters the next on the same rail. It changes rails only if the servers have fewer than k rails in common, or once if k is 2 and
the servers are odd in number. With fast enough switches, large vectors come within a few percent of the time in the table: 1 GiB among 128 GPUs with NICs of 400 Gb/s has a bus bandwidth of 392 GB/s, and a `ring` has 48.

The first six operations also have **`hierarchical`**. Let s be the greatest number such that each run of s of a group's ranks is in one server. A *rail* is the ranks
that have the same place in their runs.

| operation | phases |
| --- | --- |
| `reduce-scatter` | A ring with n in each server, and then one with n/s on each rail. |
| `allgather` | The same backwards. An `allreduce` is the one and then the other. |
| `alltoall` | `direct` with n in each server, and then with n on each rail. |
| `broadcast` | `binomial` on the first rail, and then in each server. A `reduce` is that backwards. |

An allreduce also has three algorithms that give each rail a share of the vector, as `hierarchical` does, but in up to 64 chunks whose stages overlap.

| algorithm | in each server | on each rail |
| --- | --- | --- |
| `rail-tree` | Each rank sends every other its share, and later its own sum. A port carries 2n(s − 1)/s. | two binary trees |
| `nvls-tree` | The scale-up switch reduces, so a port carries n(s + 1)/s. That is simulated as a message to each other rank. It needs `scale_up.reduction`. | the same |
| `nvls` | The same for a group in one server, in one step. | |

#### Among chips

**`axes`** is for an allreduce, all-gather or reduce-scatter on a torus, mesh or HyperX with one endpoint at each router. The group must fill a box of up to four dimensions, in the order of the endpoints' numbers.
The vector is split among the box's axes, and among both ways round them if one wraps. Each part goes along one axis after another, beginning with its own: by a ring, or by `direct` in a HyperX.
So all of a chip's links are busy at once. Give its `endpoint` link the bandwidth of all of them.
