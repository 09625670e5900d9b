# An Ethernet fabric whose round trip passed 213 days made the program panic

**How it showed.** Found by the fuzzer of scenarios. On a mesh of millions of hops of 140 s each, `check` panicked and exited with status 1.

**Cause.** The delays of the longest path were added up before the sum was held to its limit.

**Fix.** The sum stops at the end of time, and is then refused as `transport.base_rtt`, with status 2.

**Test.** `a_round_trip_that_is_longer_than_virtual_time_is_refused`, in the network suite.

**Cost.** None. No result changes.
