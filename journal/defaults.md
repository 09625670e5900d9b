# The defaults, against their sources

**The problem.** Several defaults had turned out to be those of no real fabric. So each default of release 0.1.0's network model was read, independently, against what it comes from.
The verdicts are model-labelled, and are of that release. [The changelog](../CHANGELOG.md) says which defaults have changed since.

| source | what was opened |
| --- | --- |
| htsim | ultraethernet/uet-htsim at `65ea315`: `uec.cpp`, `main_uec.cpp`, `uec_mp.cpp`, `buffer_reps.*`, `compositequeue.cpp`, `eth_pause_packet.h` |
| HPCC | alibaba-edu/High-Precision-Congestion-Control at `9f4be2a`: `run.py`, `mix/config.txt`, `switch-mmu.cc`, `third.cc`, and its issue 21 |
| ConWeave | only the notes on conweave-ns3 that came with [the Ethernet comparison](ethernet.md), and not its code |
| ConnectX | three public listings of `mlxconfig`, which agree |
| BookSim | booksim/booksim2 at `28f4329`: `booksim_config.cpp`, `traffic.cpp`, `dragonfly.cpp` |
| NCCL, MPICH | excerpts of several public copies: `IB_TIMEOUT` and `IB_RETRY_CNT`; `MPIR_CVAR_ALLREDUCE_SHORT_MSG_SIZE` |
| LogGOPSim, ASTRA-sim | `loggopsim_cmdline.ggo`; see [Chakra](chakra.md) |

**The Ultra Ethernet specification, the DCQCN paper and Open MPI were not opened.** htsim stands in for the first, and HPCC's `dcqcn_paper` settings for the second.
A row that says "no source" was judged by reasoning alone.

## Wrong, and not known before

Each was run on release 0.1.0. The first three had a three-tier fat tree of radix 16 at 400 Gb/s, links of 100, 250 and 500 ns, routers of 300 ns and buffers of 256 KiB. The last
had two tiers at 100 Gb/s, links of 200 and 500 ns, and 32 MiB shared. Each is one seed.

| default | source | what it does | with a better value | the change |
| --- | --- | --- | --- | --- |
| `reliable`: `retransmit_after` = 100 µs | NCCL's timeout is 67 ms to 4 s, by version | 128 senders of 1 MiB to one endpoint take 8,061 µs, and resend 64,078 packets of which none was lost | 2,729 µs at 4 ms | 4 ms, as under `roce` |
| `reliable`: `window` = 32 packets | htsim has 1.5 round trips, and BookSim no window | One flow of 16 MiB on an idle fabric takes 829 µs | 344 µs with 1 MiB | 1.5 times what a link carries in the longest idle round trip, if that is more |
| a small allreduce is a `ring` | MPICH turns to its short-message algorithm at 2,048 B and below | 8 B among 256 ranks take 340 µs | 12.7 µs by recursive doubling, 25.4 by a tree | up to 2 KiB: recursive doubling in a power of two, and else `tree` |
| `uet` in a shared buffer marks at DCQCN's thresholds | htsim marks from 0.2 to 0.8 of a round trip's bytes, up to a chance of 1 | A permutation of 8 MiB takes 884 µs | 811 µs with 16 to 62 kB. At 800 Gb/s it is 109 for 105. | choose the thresholds by the transport, and not by the buffer |

The first two got a warning, but the figure was still that of a design which nobody would build. All four are now changed, as are `pause_frame` and `resume_offset` below, with two differences from this table:

- **The window** is what an endpoint sends in 15 µs. If it went by the longest round trip, a link that no packet takes would change it.
- **The timeout of 4 ms does not double.** At first it did, so a packet took 2 s to be given up. One dead router under an allreduce then cost over 380 million events of hellos, 40 times as many as before.

Fixed sizes for the algorithms made cliffs, so the default is now [chosen by an estimate](choosing-algorithms.md).

## Credit fabrics

| default | source | verdict |
| --- | --- | --- |
| `credit_delay` none; private buffers | BookSim has both | right |
| `speedup` 1 under `fifo` | BookSim has 1 | right |
| `queueing = "voq"`, with no limit to `speedup` | BookSim queues by channel, with a speed-up of 1 | An ideal switch, so an upper bound. It is a stated choice. |
| `virtual_channels`, as the routing needs | BookSim has 16 | A fair rule, but its count was known to be wrong for dragonflies and graphs. |
| `dynamic_threshold` 1 | no source | plausible |
| `routing.kind = "minimal"`; `via = "router"` | BookSim has no default rule | plausible |
| UGAL's `bias`, 8 packets | BookSim has 30 flits on a dragonfly and 2 on a flattened butterfly | within that range |
| `uniform` never sends to itself | BookSim's does | differs by one part in the number of endpoints |
| Poisson arrivals | BookSim's are Bernoulli in each cycle | right, in continuous time |
| `output.measure`: the whole run | BookSim warms up first | known to be wrong for streams |
| `reliable`: `max_retries` 8 | NCCL has 7 | near enough |
| `mtu` 4 KiB, `header` 64 B | htsim has both | Right. By arithmetic RoCE has 82 B with preamble and gap, which is 0.4% more. |

## Ultra Ethernet

| default | htsim | verdict |
| --- | --- | --- |
| `window` 1.5 round trips; `ack_every` 16 KiB; the NIC's `control_weight` 10 | the same | right |
| `queue`, one round trip; `target_delay`, three quarters of one | the same with trimming; five and one without | known to be wrong without trimming |
| marks from a fifth to four fifths of a private queue; none on the last hop under grants | the same, of one round trip | right |
| `ecn` off | on | known to be wrong |
| the switch's `control_weight` 100,000 | the same | known to let headers take a whole link |
| `retransmit_after`, 15 µs and six queues | the same | right |
| `base_rtt`, of the longest path | the same | known to be wrong beside one long link |
| `entropies` 64 | the same | known to be too few for spraying |
| `reps`, with 8 cached and `freeze_for` 10 ms | the same constants, but its default is `MIXED`: recycled entropies, and else a bitmap of penalties | A fair choice. Name the algorithm in any comparison. |
| `nscc`: `delay_gain` 0.0125; increases of 5, 4, 0.25 and 0.15; `idle_delay` 1 µs; `decrease` 0.8 and at most 0.5; `adjust_after` 8; quick adapt at 4 targets and an eighth | all the same | right |
| `rccc`: `grant_rate` 0.99, `grant` 16 KiB, `empty_grant` 1 KiB, `demand_unit` 256 B | all the same | right |
| `fair_idle_line` off | as its pacer | known to be an accident of that |
| `max_retries` 100; `max_trims` 1,000; `control_queue`, twice `queue`; `ack`, a header | no source | They bound a hopeless run, or are plausible. |

## RoCE

| default | source | verdict |
| --- | --- | --- |
| no PFC and no ECN | HPCC has both | known to be wrong |
| `alpha_every` 1 µs, `alpha_gain` 1/256, `decrease_every` 4 µs, `increase_every` 300 µs, `fast_recovery` 1, `clamp_target` off | HPCC and ConnectX agree; the latter's gain is 5/1024 | Right. The paper's timers are 50, 50 and 55 µs. |
| `additive_increase` 40 Mb/s, `hyper_increase` 100 Mb/s | ConWeave. ConnectX has 5 and 50, and HPCC that for each 25 Gb/s. | Within range at 100 Gb/s, and known not to grow with the link. |
| `min_rate` 100 Mb/s | ConnectX has 1, and HPCC 100 or 1,000 | Within range. Over 1,000 flows into 100 Gb/s then overload it, whatever is marked. |
| marks from 100 to 400 kB, up to 0.2 | ConWeave at 100 Gb/s. HPCC has that for each 25 Gb/s, from production. | They should grow with the link. Four flows at 400 Gb/s took 3,526 µs, and 3,393 with HPCC's. |
| `dynamic_threshold` 1/16 under PFC | ConWeave. HPCC has 1/8. | within range |
| `reserved` 8 packets | ConWeave, with packets of 1 kB. HPCC has 4 KiB. | harmless |
| `resume_offset` 1 B | ConWeave. HPCC has 3 KiB. | Doubtful: with no hysteresis, `pauses` is probably too high. Two packets would be better. Not measured. |
| `pause_frame` 43 B | ConWeave. htsim has 64 B. | Shorter than any Ethernet frame, but harmless. It should be 64 B. |
| `headroom`, the most that can arrive | HPCC has three times what the link holds | right, and tighter |
| `retransmit_after` 4 ms; `max_retries` 8 | ConWeave. NCCL has 67 ms to 4 s, and 7. | A lost tail costs far more on a real cluster. Set it when studying loss. |
| `load_balancing = "ecmp"`; an acknowledgement for each packet | ConWeave; HPCC has the second too | right |
| `forwarding = "store-and-forward"` | no source | the cautious choice |

## Jobs, traces and the rest

| default | source | verdict |
| --- | --- | --- |
| one `ring` for a large collective, and `binomial` for a broadcast | no source | known to be wrong across servers |
| `direct` for an all-to-all, a gather and a scatter | Chakra's converter says that NCCL's all-to-all is sends and receives | right for GPUs |
| `host` costs nothing | LogGOPSim has an overhead of 1,500 and a gap of 1,000 | a stated choice |
| no `host.flops` | ASTRA-sim's roofline needs a rate | Wrong. Chakra traces that need it are now refused. |
| `eager_limit` 65,535 B; GOAL in nanoseconds | LogGOPSim has the first, and no unit | right |
| a connection matrix in picoseconds | see [importing](../docs/importing.md#connection-matrices) | known to be ambiguous |
| Chakra's `element` 1 B | ASTRA-sim | right, though STAGE's traces need 2 B |
| training: `element` 2 B, `micro_batch` 1, `experts_per_token` 2 | no source | plausible |
| one plane, no oversubscription, no loss, no hellos, `cycle` 1 ns, `sample_every` 10 µs, and the zeros and ones of `[[traffic]]` | | They assume nothing. |
