# `saturate` missed an overload of a few flows

**How it showed.** Found by an independent check. Among 128 endpoints it said 0.59 where three share
a link, if an RPC client ran anywhere or the transport was RoCE without PFC; 0.71 where a window holds two flows to 0.25; and 11% too much under `rccc`.

**Cause.** The backlog may gain a random walk for every source, which hides a few flows. Those were left to the warning `saturated`,
which needs a link that is never idle, and no job.

**Fix.** The search judges by the slowest message, whatever held it back. If that waited for more than the search's error of the run, the load is
run twice and four times as long. It is too much if the wait grows both times, by more than that error, and either in proportion or beyond chance.
Those cases now give 0.340, 0.316, 0.262 and 0.332 for limits of 0.333, at most 0.333, 0.25 and 0.327. No run's result changes.

Three lengths alone would not do: RoCE's timeout of 4 ms is longer than the usual run, and the slowest message took just that at 0.28 and at 0.36.
So the doubling goes on while one wait is over a quarter of the run, up to 64 times. Beyond that the answer has a note.

Three first tries were wrong. Counting the wait from each run's own fastest message took a draining queue for a growing one. Allowing one random walk for
each source put Valiant 2.6% too low, and allowing two put a hot link 9% too high. Now two are allowed, for the sources that wait.

**Test.** `a_job_elsewhere_does_not_hide_a_hot_link` and the two after it, in `crates/warpsim/tests/queue/studies.rs`.

**Cost.** A search takes up to four times the processor time, and more with long timeouts. The longer runs stay in `runs/`. `saturation.json` gains `notes`.
The FIFO switch and the dragonfly under Valiant have the answers that they had.

**Plain runs.** One with an overloaded link had no warning beside a job either, however small. Now jobs count only if all that they send could take up 1% of the busiest link's time,
which raised [the model's version](../version-25.md). Test: `a_small_job_elsewhere_does_not_hide_an_overloaded_link`. A larger job still silenced the warning, wherever it ran.

**Checked independently.** On lossy links, one packet that was lost three times passed for an overload in 3 of 8 searches, and gave 0.496 for 0.92. Where packets are lost at any load, p99.9 is now used and not the slowest message:
`one_packet_that_is_lost_again_and_again_is_no_overload`. A flow with under a thousandth of the messages is then not seen. The fix for other streams also made a brief burst at time zero last for ever: `but_a_burst_at_the_start_does_not`.
And a job that sent in one burst counted as small, so that a light stream beside it was warned of. A job's bytes are now spread over ten of the stream's windows at most; that has no test of its own.

**Checked independently.** At first any fault switched to p99.9, which hid one slow flow among 1,152 (0.684 for 0.278). Now only a loss of 0.0001 or more does: `a_fault_does_not_hide_one_slow_flow_among_a_thousand`.
With such a loss the flow was still missed, which has [its own entry](saturate-misses-a-flow-on-lossy-links.md). The ten windows made a light job that lasts very long count again, which [is fixed](overload-beside-a-job.md).
