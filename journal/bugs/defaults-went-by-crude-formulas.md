# Default algorithms went by formulas that could be several times out

[A library's rules](../library.md) have replaced the estimates that chose default algorithms.

**Found by** the law that a default takes at most 1.5 times the best algorithm, which four seeds of a thousand broke, and by independent tests of the collectives.

| the default | took | test |
| --- | --- | --- |
| small allreduce of 130 ranks | several times `direct` | `the_default_allreduce_of_a_small_vector_is_near_direct_among_130_ranks` |
| the law's cases | 1.5 to 1.8 times the best | the three that were expected to fail in `laws_of_algorithms.rs` |
| gather with a `message_overhead` | 4 to 5 times `direct` | `the_default_gather_has_each_sender_pay_its_own_overhead` |
| broadcast among servers without switches | 4 times `multi-ring` | `servers_that_have_no_switch_do_not_slow_the_default_broadcast` |
| reduce of ranks that are dealt round | 3.3 times `multi-ring` | `default_rooted_collectives_suit_shared_endpoints_on_rails` |

**Cause.** `direct` was no candidate above 128 ranks. And each exchange had a formula, which guessed from a few distances who shares which link. Every mend of one had broken another case.
So all estimates were compared with simulated times, on random trees like the law's:

| estimate over simulated time, least and greatest | formulas, 2,200 cases | first version of the fix, 4,000 cases |
| --- | --- | --- |
| `ring`, `multi-ring` | 0.24 to 6.7 | 0.67 to 1.56 |
| `tree`, `double-tree` | 1.15 to 34 | 0.66 to 1.63 |
| `hierarchical` | 0.31 to 3.5 | 0.58 to 1.66 |
| all others | 0.69 to 3.4 | 0.61 to 1.66 |

**Fix.** `traffic/job/tuner` plays each algorithm's own steps. Messages queue at hosts, NICs, scale-up ports, a router's share of the fabric, and the links that they can't avoid.
Above 128 ranks, `direct` is taken if it beats all others by 15%.

The first version kept the law in all 4,000 cases, but made two defaults on a mesh nearly three times slower: it knew no single links. It also played a tree step by step, and so missed that a root's messages all go first.
And it charged for acknowledgements that come after the last message has left. `the_default_on_a_mesh_knows_that_flows_meet_on_its_links` has the mesh.

The second saw only one of a job's groups, though the others share its links. `examples/rail-cluster.toml` without rails became 5% slower, and another case 30%. Now each message stands for theirs too:
`the_default_knows_that_a_jobs_other_groups_share_the_taper`. Before that last change, which leaves a lone group as it was, the law held for 4,700 new seeds.

In `examples/two-jobs.toml` the experts are now quicker, alone (824 µs for 838) and beside the solver (908 for 917). So the slowdowns are 1.10 and 1.29, for 1.09 and 1.30, and its text and test have those.

**Cost.** Defaults move. Where `direct` now wins, a run has far more messages: 2.1 million and not 10,000 for 64 KiB among 1,024 ranks, in 13 times the packets.
Choosing an allreduce takes about a second for 16,384 ranks and five for 131,072, in a development build on busy cores.
An independent test measured more. An allreduce of 8 B among 1,024 ranks takes 6.9 µs and not 12.0, but 18 s of a processor and not 0.07, in 388 MB and not 27. `check` of a mesh of 256 × 256 takes 12 s and not 0.07.
A named `algorithm` avoids both costs.

## Not fixed

With no limit at all, 1 MiB among 12,288 ranks became 302 million messages, half of them at once. So `direct` is still left out beyond 2²⁵ at once.
Closing that needs a new algorithm, with a bounded number of peers in each of a few steps. The expected failure is `the_default_allreduce_of_6000_ranks_on_long_links_is_near_direct`.
