# A reduction held up wormhole routers, and counted its packets early

**Found by** independent checks of [an earlier fix](reductions-disturbed-other-traffic.md).

**How it showed.** Across several wormhole routers, small messages took 34 µs beside a reduction, and 1.2 µs with whole packets.

**Cause.** A reduction took its link for a whole packet, though other channels share it flit by flit. That held up every FIFO whose head wanted the link, and the others' turn ended as soon as the next head wanted another.

**Fix.** While other traffic uses a link, a reduction's turn is one flit. Turns that the others can't use add up, to one packet's time. The messages take 1.15 µs, and 3.05 without the second rule. The reduction takes as long as with whole packets.

**Test.** `small_messages_in_flits_get_their_share_of_several_links_beside_a_reduction`. It has a load of 0.2, and one of 0.3 with a speedup of 2, where the messages take 3.0 µs and took 7.1.

**Still open.** With no speedup they take 21 µs at a load of 0.3, where whole packets take 4.7. They took 53. At 0.25 it is 9.5 µs against 1.3, and was 44. The test's first form, with that load of 0.3, is still expected to fail, as `small_messages_in_flits_keep_up_beside_a_reduction_at_a_high_load`.
The messages and their acknowledgements then need 89% or more of a leaf's input, so probably its FIFO can't make up for any wait. Beside ordinary flows in place of the reduction they take 100 µs.

**Cost.** On a shared wormhole link a reduction has an event or two for each flit, as other packets do.

## Packets that were counted before they left

A partial result counted a rank's next packet as sent while it waited for its turn. It is now counted when it gets that turn (`a_reductions_packet_is_not_sent_before_its_turn`). On busy links that can move a packet to the next row of the time series.

## A NIC's packets then starved a reduction

An independent test found that two ranks took 88 µs for a reduction, and not 12, while each sent the other a large message. The first fix above caused it.

**Cause.** A NIC books all of a packet's flits at once, so the reduction got one flit for each of those packets.

**Fix.** Its turn has as many flits as others have booked ahead of it. At a router that is still one.

**Test.** `a_reduction_in_flits_gets_half_of_a_link_on_which_its_nic_sends_large_messages`.

**Cost.** Figures move where a reduction shares a NIC's wormhole link.
