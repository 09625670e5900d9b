# A fast link that no packet took changed results

**Found by** an independent test of the switches, and by the law on unused links in `laws.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| Under cut-through, a packet took 1.27 µs for 0.68. | It was held until the network's fastest link could not outrun it. | It is held for its own output, as in a credit router: `ethernet/switch/lag.rs`. |
| An idle endpoint with a fast link changed an allreduce's default algorithm. | The estimate went by the fastest endpoint. | It goes by the group's own. |

**Tests.** `an_unused_fast_link_does_not_delay_packets_that_cut_through`, `a_link_that_no_packet_takes_changes_nothing_whatever_its_rate_and_length`.
`a_packet_is_not_cut_through_faster_than_a_slow_link_brings_it` had the old rule's seven packet times. Two links at a quarter of the rate overlap, so it now asks for exactly four.

**Cost.** A frame that cuts through to a faster link takes one more event, and such a tree's switches are not cut into slices. Neither was timed.

An unused link's length could still redraw a graph's traffic, which was [fixed later](graphs-redrew-traffic-and-paths.md).
