# Flows that are cut off retry for over a million events (open)

**How it showed.** Random scenario 3,343,311 found it. Four failed links cut off 220 messages under `uet`, and a million events passed with nothing delivered or given up. The run ended as it should.

**Cause.** By the figures, each flow has its 100 retries before it is given up, and they all do so at about the same time. The oracle allows for that only in a crowd of thousands.

**Fix.** None was tried. Fewer retries would change what the model says of a real NIC, and a wider allowance would weaken the oracle.

**Test.** `flows_that_are_cut_off_are_given_up_within_a_million_events`, which is expected to fail.
