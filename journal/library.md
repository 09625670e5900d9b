# Choosing as a library does, and what that costs

It replaces [the choice by an estimate of the fabric](choosing-algorithms.md).

## The problem

The default algorithm was the one that a sketch of the fabric found quickest. So the design under test chose its own workload: under `roce`, twice the spines made an allreduce 1.8 times slower,
and no output said why. Collectives also had no costs of their own. Against 169 published times of GPU collectives the median error was 66%, and 16 KiB among eight GPUs took 1.5 µs where 19 were measured.

## The choice

NCCL never sees the switches, and MPICH has fixed thresholds. Both are now copied, and the tuner is gone, with the laws that compared a default with the best named algorithm.
What is lost: a default can be far from the best. With ranks dealt round four endpoints it takes 2,077 µs for the best's 519, and a small allreduce among 128 ranks 15.6 µs for 4.7. A real library would do the same.

## Where to charge the costs

| option | why, or why not |
| --- | --- |
| A slower port, and a longer `scale_up.latency` | One pair of figures can't serve three protocols, and it would slow all other traffic. |
| Each hop pays its own delay, and rings share one rate | Eight rings hide each other's hops, so the time nears the greater of latency and transfer, where the fit has their sum. Not built. |
| One cap for all of a rank's collectives | A tensor group's small collective would wait behind a step of the gradients. Not built. |
| **A step takes a hop, and then the longer of its messages and its own capped sending** | It needs one time for each ring. On an idle fabric it gives the fitted formula, and a slow one still shows. |

The figures come from an analytic model of the same costs, which has a median error of 8% and a 90th percentile of 32%. Its hops include the wires, so 0.13 to 0.2 µs was taken from those in a server and 0.6 µs from those between servers,
and the protocols' factors were raised to match. Simulated, that gave 7.5% and 32% with a median bias under 1%, so nothing was fitted again.
The model's 9.25 µs for posting a message comes from Slingshot's rows alone. The machines assume 2 µs, which no row tests.

At first the hop came after a step's messages, and NVLS paid its cap afterwards too. The time was the same, but the last message of 1 GiB arrived after 2.7 ms of 4.1, and `completion_time_ps` said so.

Trees and NVLS send a message to each other rank of a server, and not along a chain or to the switch. The ports' load is the same, and every rank still waits for a straggler.

## Smaller decisions

- **Servers always forward.** It is a rule of the server, and not of all-to-alls, so idle latencies and the sharing of ports follow from it with no second path.
- **Planes.** Picking `direct` to reach them has p² messages and hashes unevenly. Instead `ecmp` has a connection for each plane, and a credit NIC never pins a flow: 16 MiB on eight planes of RoCE take 690 µs, for the wire's 650.
  Doing that for jobs alone would make a NIC's state depend on the traffic, which a what-if may change.
- **A line has one ring.** Two rings in opposite directions were tried first, as on a torus. On a mesh of eight they took 429 µs for one ring's 317, since each one's last hop crosses all of the other's links.
- **`double-tree` over connections.** Ranks with little to send ran ahead, and their later chunks took turns with those that were awaited. A step there now lasts as long as the busiest rank's NIC needs (among credit routers that cost 1%, and is not done):
  64 MiB among 30 ranks went from 4,137 µs to 3,422 under `roce`, for the formula's 3,007.

## The rules in full

These are the rules of release 0.3.0, in more detail than the manual gives.

### Machines

| | `dgx-a100` | `dgx-h100` | `dgx-b200` | `gb200-nvl72` |
| --- | --- | --- | --- | --- |
| `servers.endpoints` | 8 | 8 | 8 | 72 |
| `scale_up.bandwidth`, GB/s | 300 | 450 | 900 | 900 |
| `scale_up.reduction` | no | yes | yes | yes |
| `host.memory`, GiB | 80 | 80 | 180 | 186 |
| `host.memory_bandwidth`, GB/s | 2,000 | 3,350 | 8,000 | 8,000 |
| 16-bit peak, TFLOP/s | 312 | 989 | 2,250 | 2,500 |
| its shares for `flops`, `attention_flops` | 0.88, 0.31 | 0.71, 0.43 | 0.57, 0.41 | 0.57, 0.41 |
| `library.launch`, `hop`, µs | 5.29, 1.33 | 7.17, 0.56 | 7.74, 1.25 | 7.74, 1.25 |
| `library.share`, `reduction_share` | 0.68 | 0.74, 0.64 | 0.66, 0.50 | 0.66, 0.50 |
| usual NIC for each GPU, Gb/s | 200 | 400 | 400 | 400 |

All have a `scale_up.latency` of 200 ns, and in `library` a `nic_hop` of 3.5 µs, a `nic_share` of 0.935, a `post` of 2 µs and an `overlap_cost` of 0.45.

A machine never sets the fabric, so give the NIC's rate as `links.bandwidth`. Any key overrides it: an H200 is a `dgx-h100` with more `host.memory` and `memory_bandwidth`.
If you give `host.flops`, attention keeps its ratio to that, and `inf` makes memory traffic free too.

### How a library chooses

A choice reads the operation, the size, how the ranks lie in servers, and an endpoint's own ports. It never reads the switches, their routing, the transport or faults.
So two switched fabrics that you compare carry the same workload, though it may not be the quickest for either.

| `host.library` | the default | chooses |
| --- | --- | --- |
| `"gpu"` | with a machine, a `scale_up` switch, or any of its costs | as NCCL |
| `"axes"` | otherwise | `axes` for a group that fills a box of chips, if each part then has 4 KiB for each rank of the longest axis. Otherwise as `mpi`. |
| `"mpi"` | | as MPICH |

| operation | `mpi` | `gpu` |
| --- | --- | --- |
| `allreduce` | `recursive-doubling`* up to 2 KiB, and then `rabenseifner`, or `ring` if the ranks are no power of two | rings; `rail-tree` among servers; or `nvls` and `nvls-tree`, for five or more ranks on a switch that reduces |
| `allgather` | `bruck` up to 80 KiB, and then `ring` | rings |
| `reduce-scatter` | `recursive-halving`* up to 512 KiB, and then `pairwise` | rings |
| `alltoall` | `bruck` for blocks up to 256 B, `direct` up to 32 KiB, and then `pairwise` | `direct` |
| `broadcast`, `reduce` | `binomial` up to 12 KiB, and then `multi-ring` | `multi-ring` |
| `gather`, `scatter` | `binomial` | `direct` |
| `scan`, `barrier` | `bruck` | `bruck` |

Those with a star are `bruck` if the ranks are no power of two. "Rings" is `multi-ring` for a group that has several NICs in each of several servers, and otherwise `ring`.
The `gpu` library estimates each candidate with each protocol, as a latency plus a transfer, and takes the quickest. If it has no costs, it chooses by those of `dgx-h100`, and charges nothing.

### What the GPU library costs

The winner's messages are simulated, and so are those of an algorithm that you name. The library adds three costs:

- **A `launch`,** once for each collective.
- **Hops.** Each step begins with one. That is `hop` in a server and `nic_hop` between servers, on top of the wires' own latency.
- **A cap on a rank's rate:** `share` of its scale-up port, and `nic_share` of its NIC. A step lasts at least as long as its messages take at that rate.

| protocol | a hop in a server | between servers | of the port's cap | of the NIC's |
| --- | --- | --- | --- | --- |
| `ll` | `hop` | `nic_hop` | 0.49 | 0.037 |
| `ll128` | 3.9 × `hop` | 1.3 µs more | 0.94 | 0.30 |
| `simple` | 8.7 × `hop` | 14.4 µs more | 1 | 1 |

Rings and trees spread their hops and their transfer evenly over their steps. Trees reach 0.71 of the caps. A switch that reduces takes the vector at `reduction_share` of the port, after 17 × `hop`.
Filling either with chunks takes a further 1.69 × √(latency × transfer). A fabric shows once it is slower than all that.

An all-to-all takes 8 × `hop`, and 8 × `nic_hop` more if it leaves its server. It also pays `post` for each message to another server.
Those of experts don't, since their GPUs post their own: their protocol is `device`. Sends, such as a pipeline's, pay none of the library's costs.

### In the result

A collective's time is its job's `iteration_time_ps`. `completion_time_ps` is that of the last message, which may arrive before the cap lets its step end.

`warpsim check` prints each job's algorithms, and a run's summary has the six kinds of collective that took longest. In `result.json`, a job's `collectives` lists all kinds:

| key | meaning |
| --- | --- |
| `operation`, `ranks`, `algorithm` | |
| `protocol` | null if the library has no costs |
| `bytes` | The mean vector. Sizes that agree in their four leading bits are one kind. |
| `count` | how many finished, each counted once for its group |
| `bus_bandwidth_bps` | As in nccl-tests: the vector over its time, times 2(p − 1)/p for an allreduce, 1 for a broadcast, reduce or scan, and otherwise (p − 1)/p. The time is the mean of the rank that took longest, so it includes waiting for ranks that came late. |
