# Flows that are cut off retry for over a million events

**How it showed.** Random scenario 3,343,311 found it. Four failed links cut off 220 messages under `uet`, and a million events passed with nothing delivered or given up. The run ended as it should.

**Cause.** Each flow has its 100 retries before it is given up, and sends its whole window at each. Those packets and their answers are over 80% of the events. The oracle allows for that only in a crowd of thousands.

**What failed.** A flow that had had no answer to 8 retries was made to keep only its oldest packet in flight. That cut the scenario's events from 1,309,268 to 493,650, though thousands of flows still passed a million.
An independent check found that it changed the results of flows that were not cut off. After an outage on links that lose 10% of packets, `roce` gave up 44 of 768 messages where it had given up 3, since one packet and its one answer both had to survive.
It also acted with no fault at all, in large incasts without trimming: one run with short timeouts delivered none of 255 messages where it had delivered 5, and times moved by up to 11%.

The rule was undone, since the old bug costs only events. It can't be narrowed: all that a flow sees is silence, which is the same for a cut, heavy loss and a full queue. Nor does the list of faults tell, since packets that go nowhere still load the links before the cut, and so delay other flows.
Fewer retries or a back-off would change what the model says of a real NIC, and a wider allowance would weaken the oracle.

**With [lasting connections](../connections.md)** a pair's messages share their retries, and that scenario stays under the limit. Hundreds of connections that are cut off still passed it,
until model version 28, in which [a packet takes fewer events](../ethernet-sweeps.md). The retries are as many as before, so enough connections will pass any fixed limit.

**Tests.** `messages_that_are_cut_off_share_the_retries_of_their_connections`; and `hundreds_of_connections_that_are_cut_off_are_given_up_within_a_million_events`.
