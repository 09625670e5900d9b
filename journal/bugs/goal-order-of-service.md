# GOAL operations did not start in the documented order

**How it showed.** An independent check found two cases. A computation took the cpu ahead of a send that another operation made ready in the same picosecond, so that swapping two lines halved the running time.
And 99 sends that had waited for their nic started while a computation held their cpu, so that a schedule took 500 µs where it needs 985.

**Cause.** Computations went last only among what one event had made ready. A send passed through its cpu's queue once, and then waited only for its nic.

**Fix.** An operation waits in one line for all that it needs, and the oldest whose cpu and nic are both free starts (`trace/resources.rs`). A computation that has just become ready waits for a timer of no delay, which follows the other events of that moment.
One of no length goes ahead of it, since what that releases is ready at the same moment.

**Test.** `a_computation_goes_after_a_send_that_something_else_makes_ready_at_the_same_moment` and the test after it, in `traces.rs` of the network suite.

**Cost.** Up to one more event for each computation, so the digest of every schedule that has one moves. A schedule takes longer if its sends queue behind computations.

**Checked independently.** The fix broke twice.

- A computation still went ahead of a send that the start of another computation made ready, so the order of lines doubled a schedule's time. Now those whose start an operation on another cpu waits for start first. Each cpu keeps its own order.
  The test is `a_computation_goes_after_a_send_that_the_start_of_another_computation_makes_ready`.
- Each event looked at every pair of cpu and nic for which something waited, so 16,000 sends on as many cpus took 19.5 s to simulate, where they had taken 0.07. Now the head of a line is kept at the resource that blocks it, and is looked at only when that comes free.
  The test is `many_cpus_that_wait_for_one_nic_take_about_as_long_to_simulate_as_one`.

**Left open then,** and [since closed](../goal-ties.md):

- If other cpus wait for the starts of two computations, those start in the order of lines: `so_does_a_computation_whose_own_start_another_cpu_waits_for`. Each may release a send on the other's cpu, and then no order is right. The other cases need a search of all that each start would release, which was not tried.
- Word that crosses links of no latency can come just after a computation has started in the same picosecond: `a_computation_goes_after_a_send_that_word_over_links_of_no_latency_makes_ready`.
  A rank can't know that no more will come, since another rank's computation that starts in that picosecond may cause it. Starting every computation a picosecond late would move all times, so it was not tried.
