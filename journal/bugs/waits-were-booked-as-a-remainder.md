# Waits were booked to whatever was left

**Found by** independent tests of designs, of figures and of the admitted limits.

**How it showed.** `pipeline` had 1.39 ms where its sends cost 0.004. With 16 stages, `data` and `pipeline` had nothing where the fabric cost 578 ms. A Chakra trace had 1.5 ms of its host's work as exposed communication.

**Cause.** `pipeline` was the remainder of the other kinds, and a trace's exposed time was all that its GPUs did not compute.

**Fix.** [The ideal pipeline is run again](../one-account-of-a-rank.md#dividing-exposed-time) with the measured waits. A trace is played once on a network that takes no time, and what that leaves idle is its bubble.

**Test.** `the_pipeline_gets_what_its_sends_cost_and_no_other_kinds_time`, and `only_what_a_perfect_network_would_save_is_exposed_communication`.
