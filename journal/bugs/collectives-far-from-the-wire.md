# Collectives were several times slower than their links

**Found by** independent tests of the network model. Each test is in `crates/network/tests/network/collectives_near_the_wire.rs`, and was seen to fail first.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With r ranks on an endpoint, `multi-ring` took r times as long. | Gateways were ranks, so the rings had those of one NIC. | Rings are laid through endpoints, whose ranks follow each other. | `rings_use_every_nic_however_many_ranks_an_endpoint_has` |
| Scale-up switches made a `direct` all-to-all six times slower than its links. | All of a server's ranks sent to the same far rank first. | Each takes a server at a time, from its own place there. | `a_direct_alltoall_among_servers_takes_the_time_of_what_leaves_a_server` |
| The default all-to-all among servers was `pairwise`, and as slow. | Its estimate had local steps, though some rank crosses in each, and `direct` had a fitted penalty. | Every step counts as far, and the penalty is gone. | `the_default_alltoall_among_servers_takes_the_time_of_what_leaves_a_server` |
| Ranks that were dealt round their endpoints got a ring, five times too slow. | The estimate took ranks to be in blocks. | It counts the runs on an endpoint, and sees which swaps stay there. | `the_default_allreduce_suits_ranks_that_are_dealt_round_their_endpoints` |
| A tree with one fast uplink counted as tapered. | Crowding counted links. | One that is faster than an endpoint's counts for less. | `the_default_takes_no_tree_with_few_fast_uplinks_for_a_tapered_one` |

**Cost.** These figures move, and so may the default algorithm wherever tiers differ in bandwidth.
In `examples/simai.toml` the full tree now waits 400 µs and not 727, so a taper of 4:1 costs 3.6 times and not twice. Its test asks for that, within the same 5%.

**Checked independently.** Two defaults had become 1.6 times slower. Hops within a server that has no switch were taken to be free, and a slow link counted for more, which overstated the crowding of a small group.
Both are mended: `the_default_takes_no_hop_within_a_server_that_has_no_switch_for_free`, `the_default_of_two_ranks_overrates_no_slow_link_between_them`.
Random scenarios with several ranks on an endpoint gave three more defaults that are 1.5 to 1.7 times too slow. Those were not looked into.

## Two failed attempts at the double tree

[A third worked](double-tree-sent-whole-chunks.md). A large `double-tree` took 1.44 times its formula. One fix was tried: a chunk is waited for one or two steps after it is sent. These are times over the formula's, for 30 ranks on a switch:

| steps of slack | 15 MB, credits of 32 KiB | credits of 4 MiB | RoCE | 1.2 MB, RoCE |
| --- | --- | --- | --- | --- |
| 0, as now | 1.44 | 1.16 | 1.46 | 0.92 |
| 1 | 1.26 | 0.99 | 1.21 | 1.55 |
| 2 | 1.22 | 1.01 | 1.27 | 1.61 |

It misses the bound of 1.2, and makes middling vectors far worse under RoCE, so it was taken out.

A second try ordered each step's four sends so that no two ranks would have the same receiver at once. Sends upwards went first. A link's turn was the parity of the ones in its child's rank, and the opposite in the second tree.
These are for 30 ranks at 100 Gb/s, with the default packets:

| order of sends | 15 MB, credits of 32 KiB | credits of 4 MiB | RoCE | 1.2 MB, RoCE |
| --- | --- | --- | --- | --- |
| as now | 1.49 | 1.14 | 1.42 | 0.94 |
| by turns | 1.36 | 1.10 | 1.41 | 0.91 |

None of twelve cases got worse, but it misses the bound too, so it was taken out. The likely reason is that a NIC interleaves a step's messages.
Making each turn a step of its own is untried: it would cost four latencies where there is now one.

## `direct` above 128 ranks

It was left out then, since a large job would have p² messages under way. [It is now a candidate](defaults-went-by-crude-formulas.md).
