# Flows that are cut off retried for over a million events (open for thousands of flows)

**How it showed.** Random scenario 3,343,311 found it. Four failed links cut off 220 messages under `uet`, and the answers to 129 more. A million events passed with nothing delivered or given up. The run ended as it should.

**Cause.** At each of its 100 timeouts a flow sent its whole window again, though it had heard nothing since the first. Those packets and their answers were over 80% of the events.

**Fix.** A flow that has had no answer of any kind to 8 retries keeps only its oldest packet in flight, until it has one. Eight is all that `roce` and `reliable` have by default. The scenario takes 493,650 events where it took 1,309,268, and the same number of messages arrives.

**Test.** `flows_that_are_cut_off_are_given_up_within_a_million_events`, and `an_ethernet_flow_that_hears_nothing_retries_one_packet_and_then_goes_on_at_full_speed` in the network suite.

**Cost.** Results move where an Ethernet flow hears nothing for nine timeouts. It sends fewer copies, may be given up one timeout later, and needs a round trip more to get going after a repair.

**Still open.** Each flow has its 100 retries of one packet, at some ten events each, and its first eight of a whole window. So over a thousand flows, or fewer with large windows, still pass a million: `so_are_thousands_that_are_cut_off_at_once` is expected to fail.
No rule can bound that for any number of flows while each has `max_retries` retries. Backing off would raise the number, but delay recovery from a repair by as long as the outage lasted, so it was not tried.
