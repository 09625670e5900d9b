# Reductions in the network were 4 to 50 times too slow, or gave up

**Found by** independent tests of the network model. Each test is in `crates/network/tests/network/in_network_beside_others.rs`, and was seen to fail first.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Under `uet`, a flap of 0.4 ms left the job unfinished. | It had the 8 retries of `reliable`. | It takes the NIC's resolved number. | `a_reduction_has_as_many_retries_as_its_transport` |
| An unused long link made a lossy one 53 times as slow. | It had the timeout of the network's longest path, with a back-off that `uet` lacks. | Each tree has that of a connection across its group. | `a_long_link_that_a_reduction_does_not_take_leaves_its_timeout_alone` |
| Beside a flood it took 8.5 times its time alone, and not twice. | With one class, a credit router books its whole backlog ahead. | In a run that reduces, routers keep egress queues, as they do with several classes. | `a_reduction_gets_every_other_turn_of_a_link_with_a_backlog` |
| Four trees took one of four spines. | The first two ranks chose it, by their own links. | Up to 32 trees are tried, and the one whose busiest link is least used is kept. | `trees_take_spines_of_their_own_in_whatever_order_their_ranks_are` |
| Four ranks on an endpoint each sent the whole vector. | Servers with no switch turned all sharing off. | An endpoint's ranks still share it out. | `the_ranks_of_an_endpoint_send_the_vector_over_its_link_once` |

**Cost.** In such a run credit routers leave the fast path, and planning a tree in a crowded fabric takes up to 32 times as long. Neither was timed.
A turn is one packet, so small messages beside a reduction now get little of a credit router's link, as on Ethernet: an independent test's thousand of 64 B took 342 µs, and had taken 16.
Trees are still planned one after another, so a later one may have to share a link that a joint plan would have left free.

**Checked independently.** The queues first went by `router.reduction` alone, so an unused key changed lossy runs: `routers_that_could_reduce_and_are_not_asked_to_change_nothing`.
They now go by whether there is a tree, so among credit routers a what-if that adds the first reduction starts from zero.
