# GOAL operations did not start in the documented order

**How it showed.** An independent tester found two cases. A computation took the cpu ahead of a send that another operation made ready in the same picosecond, so that swapping two lines halved the running time.
And 99 sends that had waited for their nic started while a computation held their cpu, so that a schedule took 500 µs where it needs 985.

**Cause.** Computations went last only among what one event had made ready. A send passed through its cpu's queue once, and then waited only for its nic.

**Fix.** An operation waits in one line for all that it needs, and the oldest whose cpu and nic are both free starts (`trace/resources.rs`). A computation that has just become ready waits for a timer of no delay, which follows the other events of that moment.
One of no length goes ahead of it, since what that releases is ready at the same moment.

**Test.** `a_computation_goes_after_a_send_that_something_else_makes_ready_at_the_same_moment` and the test after it, in `traces.rs` of the network suite.

**Cost.** Up to one more event for each computation, so the digest of every schedule that has one moves. A schedule takes longer if its sends queue behind computations. Each event looks at every pair of cpu and nic for which something waits.

**Left.** Word that crosses links of no latency at all can still come just after a computation has started in the same picosecond.
