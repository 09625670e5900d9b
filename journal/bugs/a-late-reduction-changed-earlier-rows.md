# A late in-network job changed earlier rows of `messages`

**Found by** an independent test of what-ifs.

**How it showed.** A what-if that turned a late allreduce into an in-network one had another table than a run from zero.

**Cause.** Any message from an endpoint to itself was taken for a reduction, and got no idle latency, if any entry reduced in the network.

**Fix.** Only the messages of an entry that reduces are.

**Test.** `a_late_job_that_reduces_in_the_network_changes_no_earlier_row`. It uses Ethernet, since such a what-if starts from zero among credit routers.

**Cost.** None.
