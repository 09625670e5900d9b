# `saturate` is inexact where timeouts stall whole flows

This was closed by [one test of overload, and other seeds](../one-test-of-overload.md). The rest of this entry is as it stood before.

**Found by** independent tests of `saturate`.

**How it shows.** Searches with `--messages 400` on 2 to 16 endpoints, with losses of 1% or 3%, were held against what the same flows carry when they never run dry. The answers were from 11% too low to 8% too high.
Several searches of the default length were stopped after 330 s on a busy machine, with no answer.

**Cause.** Such a backlog walks at random in steps of a timeout. A confirming run has 64 timeouts or so, and an error of 2% takes about 5,000 stalls. The bounds for a flow's chance delays go by the step of one message.

**What was tried.** A last stage read the stalls from the latencies of the heaviest carried run. It sized its runs for them, and stepped away from the answer until it had a load on either side. The code is in the history, at `4d40133b`.

| flows that never run dry | before | with that stage |
| --- | --- | --- |
| 0.212 | 0.225, 0.222, 0.196 | 0.221, 0.217, 0.213 |
| 0.279 | 0.271 | 0.279 |
| 0.148 | 0.151, 0.151, 0.131 | 0.151, 0.148, 0.131 |

The worst case stayed as it was, since the stage did not begin. Its only carried run through timeouts was 16% below the limit, where stalls look harmless. The stage was left out: it was not tried on other kinds of search either.
A next attempt should also read the stalls from the run that was called saturated.

**Test.** `the_limit_of_flows_that_timeouts_stall_is_found_to_within_five_percent` is expected to fail.
