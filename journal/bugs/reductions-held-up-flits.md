# A reduction held up wormhole routers, and counted its packets early

**Found by** independent checks of [an earlier fix](reductions-disturbed-other-traffic.md).

**How it showed.** Across several wormhole routers, small messages took 34 µs beside a reduction, and 1.2 µs with whole packets.

**Cause.** A reduction took its link for a whole packet, though other channels share it flit by flit. That held up every FIFO whose head wanted the link, and the others' turn ended as soon as the next head wanted another.

**Fix.** While other traffic uses a link, a reduction's turn is one flit. Turns that the others can't use add up, to one packet's time. The messages take 1.15 µs, and 3.05 without the second rule. The reduction takes as long as with whole packets.

**Test.** `small_messages_in_flits_get_their_share_of_several_links_beside_a_reduction`. Its first form had a load of 0.3, at which the messages and their acknowledgements overload a leaf's input by themselves. A full FIFO can't make up for any wait,
so they take 21 µs there (before: 53), and 100 µs beside ordinary flows of the same size. The test now has that load with a speedup of 2, where they take 3.0 µs (before: 7.1), and a load of 0.2 with none. It allows 1.1 times the time of whole packets, and allowed 3.

**Cost.** On a shared wormhole link a reduction has an event or two for each flit, as other packets do.

## Packets that were counted before they left

A partial result counted a rank's next packet as sent while it waited for its turn. It is now counted when it gets that turn (`a_reductions_packet_is_not_sent_before_its_turn`). On busy links that can move a packet to the next row of the time series.
