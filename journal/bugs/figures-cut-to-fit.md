# Figures were cut to fit, in silence

**Found by** independent tests of large and odd inputs.

**How it showed.** A reduction of 8,590 s was reported as 3,600, and a first token of 49,258 s as 7,200. A link that was always replaying had a utilisation of 0.21. A server of 32,770 endpoints
dropped a message. A Chakra trace of over 213 days made `check` panic.

**Cause.** A `min`, a `clamp`, a conversion to 32 bits, and a filter on relays that a manifest has no room for. The panic was a sum that came before the test of the trace's length.

**Fix.** The times and the count are whole, as is that of a Chakra send, which had the same `min`. A sum beyond virtual time is refused with the job's length, or stops the run as a limit.
Servers that would have to forward so far are refused.

**Elsewhere.** The other uses of `LONGEST_DELAY` in a `min` bound timeouts, round trips for sizing windows, and an estimate. `peak_queue_bytes` still stops at 2³² − 1, which is a known issue.

**Tests.** `long_delays.rs`, `servers_that_span_too_many_numbers_to_forward_are_refused` and `a_trace_that_outlasts_virtual_time_is_refused`. All failed before the fix.

**Cost.** None.
