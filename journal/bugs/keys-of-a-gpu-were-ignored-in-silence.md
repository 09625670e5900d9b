# Keys of a GPU were ignored in silence

**Found by** an independent test of figures.

**How it showed.** `host.memory_bandwidth` did nothing to a Chakra trace. It, `attention_flops`, `memory` and `library.overlap_cost` were accepted with any traffic, and so was `expert_skew` in a dense model.

**Cause.** Only `host.flops` was noted when an entry read it.

**Fix.** Entries note each of these keys that they read, and the others are reported. A trace takes the host's rate unless it has its own.

**Test.** `the_keys_of_a_gpu_that_no_entry_reads_are_reported`, and `a_computation_reads_its_bytes_at_the_hosts_rate_unless_its_entry_has_one`.
