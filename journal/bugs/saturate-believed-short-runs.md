# `saturate` believed runs that were too short

**Found by** independent tests of `saturate`.

**How it showed.** It gave 0.24 for 0.96 after an outage of 100 µs, 0.215 for over 0.8 on lossy links, and 0.103 for 0.27 after a burst. A service's limit was up to eight times too low, or twice too high with a late fault. A job beside the stream had no note.

**Cause.** A backlog also grows behind a burst, and until lost packets' first timeout, which is longer than a usual run. A service's search ended at the first doubling that happened to double the time, and never looked at faults.

**Fix.** The bounds are confirmed with longer runs, of several timeouts if packets were lost. If those disagree, the search goes on with them. An overload counts only once bursts have drained, and in those runs only if the backlog is greater after twice the warm-up. A service needs three agreeing doublings after its last change, and shares `Conditions` with streams. What chance can add to a wait goes by the slowest port.

**Test.** `packets_that_wait_for_a_timeout_do_not_set_the_limit`, `a_burst_that_is_slow_to_drain_does_not_set_the_limit`, `one_chance_verdict_at_a_light_load_does_not_set_the_limit`, `half_empty_batches_do_not_set_a_services_limit`, `a_services_limit_is_that_after_a_late_fault`.

**Cost.** On busy cores, searches of 16 endpoints whose first answer held took 1.1 to 1.6 times as long. Those whose first answer was wrong took 4 to 14 times as long, and one behind a burst far longer. A service's runs at once have four times the requests.

**What failed.** The first version only confirmed the bounds and waited for bursts. Thirteen generated scenarios were held against plain runs of 60 and 180 ms, at 12% on either side of the answer, and four were still too low.
In two, the stream's own backlog from the burst drained unevenly, so that some flows got slower while it shrank. In two, a lossy RoCE flow stalls for a whole timeout, so the backlog comes in lumps of hundreds of messages. `sweep/backlog.rs` is for both.
Allowing for lumps only between two warm-ups was not enough: nearly every run was cut short by one, however long it had warmed up. With the same allowance within a run, one of those scenarios is found to carry 0.11, where its answer was 0.025. Plain runs carry 0.1, and not 0.2.
That alone hid slight overloads, and gave 0.962 for 0.943. So growth that the allowance excuses is looked at again after a longer warm-up.

**What is left.** Behind many ports that are 20 times slower than the sources, the answer is 0.365 for 0.412, where it was 0.308. A large network that loses packets is not followed through enough timeouts to judge single flows, and its answer says so.

**Checked independently.** Warm-ups were counted from time zero, so a stream that starts at 10 s got 10 s more traffic. They count from its start.

Beside seven other suites, four of the longer searches passed the `folders` suite's limit of 240 s. Alone they take under 40 s, so that suite now has the machine to itself.
