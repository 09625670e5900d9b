# The default window counted earlier messages, and what-ifs had wrong latencies

**Found by.** An independent test of the engine, and one of the figures.

**How it showed.** With long streams and a fault before the steady window, a what-if or a sweep over the fault's time had other packet latencies than a run from zero, with status 0.
And any such run measured messages that were created before the window which its result states.

**Cause.** A window that was widened for a fault had a second, hidden start: it opened at the fault, but took in all that was then under way. What-ifs took that to change nothing before the fault.
But an Ethernet receiver noted whether a message is measured as soon as it was announced, so a checkpoint held the old window's verdict.

**Fix.** A window is two edges, and a latency is measured if it begins between them. A receiver keeps the time at which a message was created, and asks the window at each delivery.
So that a fault's victims still count, the default opens before it: by a round trip, and the time in which a source creates five messages.

| where else it could open | why not |
| --- | --- |
| at the fault | It leaves out the very messages that a short outage hits. |
| at the traffic's start | It misses nothing, but dilutes every rate, is always `not_steady`, and makes such a what-if start from zero. |
| halfway to the fault, or a tenth of the warm-up before it | The second was tried. A what-if lost a checkpoint 10 µs before its fault, in a network whose messages take 2 µs. How long messages are under way does not depend on a run's length. |

**Limit.** A message that has already waited for longer than that when the fault comes is not measured. Give `output.measure` to have it.

**Tests.** `a_what_if_that_moves_the_default_window_equals_its_run_from_zero`, in the random suite. On 0.3.0, 11 of its first 27 seeds fail: five by the what-if's figures, and six by the window's law, which every seed that records its messages now obeys.

**Cost.** Rates and latencies change where a default window opens for a fault. A what-if that adds such a fault starts a little earlier.

**Beside it.** The guide said that a what-if starts late if any entry gets more `requests`. That holds for `rpc`. An inference service plans for all its requests before the run, so it starts from zero, with the right result, and the guide now says `rpc`.
