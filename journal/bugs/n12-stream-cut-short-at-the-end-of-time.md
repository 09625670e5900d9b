# N12: a stream was cut short at the end of virtual time

**How it showed.** A light stream on slowed links sent only some of its `messages`, and the run exited with 0 as
`completed`.

**Cause.** A stream with a count of messages has a period that ends at `Time::MAX`. The time of the next message
saturated at that same value, which was taken for the period's end.

**Fix.** Such a stream always sets its next timer. One that is past the end of virtual time stops the run with exit 1
and no result, as any other event does.

**Test.** `a_stream_that_outlasts_virtual_time_has_no_result`, in `crates/warpsim/tests/far_times.rs`.

**Cost.** None. Those runs now exit with 1.

**Checked independently.** Streams just within virtual time and just beyond it held, on both engines.
