# `verify --windows` failed a sound what-if

**Found by** an independent test of what-ifs.

**How it showed.** A what-if that added a fault had a right result, but its first window ended with "LP 28 is not as the replay has it".

**Cause.** An endpoint whose link will ever fail sends by the slow path from time zero. Only that path kept the queue's peak, which is never reported for an endpoint.

**Fix.** The slow path leaves that peak alone too, so the states are equal.

**Test.** `windows_of_a_what_if_that_adds_a_fault_match`. The random what-ifs that keep their checkpoints are now verified in windows too.

**Cost.** None.

**Checked independently.** It still happened on Ethernet. A connection sent its routine packets by the quick path only if its link would never fail, and two hints in its state showed which path it had taken.
Now only the port's own step depends on that. Test: `windows_of_an_ethernet_what_if_that_adds_a_fault_match`. The random what-ifs that have connections are verified in windows too.
